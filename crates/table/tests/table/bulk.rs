use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_store::OsFileSystem;
use anabranch_table::{
    BulkLoader, DuplicateRule, KeyDeriver, LoadOutcome, Row, Snapshot, TableId, Value,
    build_indexes,
};
use anabranch_tree::{BulkContext, Edit};
use rand::prelude::*;

use crate::{CHILDREN, EVENTS, PARENTS, create_database, write_rows};

/// Loads `rows` through three writers. The tag of a row is its position.
fn load_rows(
    context: &BulkContext,
    snapshot: &Snapshot,
    table: TableId,
    rows: &[Row],
) -> LoadOutcome {
    let loader = BulkLoader::new(context, snapshot, table).unwrap();
    let mut writers = [(); 3].map(|()| loader.create_writer());
    for (position, row) in rows.iter().enumerate() {
        writers[position % 3].add_row(&mut row.clone(), position as u64).unwrap();
    }
    loader.finish(writers.map(|writer| writer.finish().unwrap()).into(), 3).unwrap()
}

fn list_rejections(outcome: LoadOutcome) -> Vec<(u64, Option<u64>)> {
    match outcome {
        LoadOutcome::Loaded(_) => Vec::new(),
        LoadOutcome::Rejected(rows) => rows.iter().map(|row| (row.tag, row.earlier_tag)).collect(),
    }
}

/// Existing rows and supplied keys take some ordinals, and the derived keys must fill the gaps.
#[test]
fn load_equals_row_by_row_inserts() {
    let directory = tempfile::tempdir().unwrap();
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let (context, mut base) = create_database();
        let context = context.with_scratch_directory(Arc::new(OsFileSystem), directory.path());
        let context = context.with_memory_limit(if seed % 4 == 0 { 32 << 10 } else { 1 << 30 });
        let table = base.schema.tables[&EVENTS].clone();
        let mut deriver = KeyDeriver::new(&table, table.content_key.as_ref().unwrap());
        let (mut existing, mut supplied, mut derived) = (Vec::new(), Vec::new(), Vec::new());
        let mut taken = BTreeSet::new();
        for _ in 0..600 {
            let (time, body) =
                (random.random_range(0..20) * 700, random.random_range(0..3).to_string());
            let mut row = vec![Value::Null, Value::Timestamp(time), body.into()];
            let uuid = deriver.derive_uuid(&row, random.random_range(0..12));
            if random.random() && taken.insert(uuid) {
                row[0] = Value::Uuid(uuid);
                if random.random() { &mut existing } else { &mut supplied }.push(row);
            } else {
                derived.push(row);
            }
        }
        write_rows(&context, &mut base, EVENTS, existing.into_iter().map(|row| (row, true)));
        let outcome = load_rows(&context, &base, EVENTS, &[&derived[..], &supplied].concat());
        let LoadOutcome::Loaded(actual) = outcome else { panic!("seed {seed}: {outcome:?}") };

        for row in &mut derived {
            let mut uuids = (0..).map(|ordinal| deriver.derive_uuid(row, ordinal));
            row[0] = Value::Uuid(uuids.find(|&uuid| taken.insert(uuid)).unwrap());
        }
        write_rows(
            &context,
            &mut base,
            EVENTS,
            derived.into_iter().chain(supplied).map(|row| (row, true)),
        );
        assert_eq!(
            actual.compact(context.nodes()).unwrap(),
            base.compact(context.nodes()).unwrap(),
            "seed {seed}"
        );
    }
}

#[test]
fn only_unedited_rows_are_duplicates_of_loaded_content() {
    let (context, mut empty) = create_database();
    let table = Arc::make_mut(&mut empty.schema).get_table_mut(EVENTS).unwrap();
    table.content_key.as_mut().unwrap().on_duplicate = DuplicateRule::Fail;
    let mut deriver = KeyDeriver::new(table, table.content_key.as_ref().unwrap());
    let derived = vec![Value::Null, Value::Timestamp(0), "x".into()];
    let [edited, second] = [(0, "edited"), (1, "x")].map(|(ordinal, body)| {
        vec![Value::Uuid(deriver.derive_uuid(&derived, ordinal)), Value::Timestamp(0), body.into()]
    });
    let create_snapshot = |rows: &[&Row]| {
        let mut snapshot = empty.clone();
        write_rows(&context, &mut snapshot, EVENTS, rows.iter().map(|&row| (row.clone(), true)));
        snapshot
    };
    let load_over = |existing: &[&Row], loaded: &[&Row]| {
        let loaded: Vec<_> = loaded.iter().copied().cloned().collect();
        load_rows(&context, &create_snapshot(existing), EVENTS, &loaded)
    };
    for outcome in [load_over(&[&edited], &[&derived]), load_over(&[], &[&derived, &edited])] {
        let LoadOutcome::Loaded(actual) = outcome else { panic!("{outcome:?}") };
        assert_eq!(
            actual.compact(context.nodes()).unwrap(),
            create_snapshot(&[&edited, &second]).compact(context.nodes()).unwrap()
        );
    }
    assert_eq!(list_rejections(load_over(&[], &[&derived, &derived])), [(1, Some(0))]);
    assert_eq!(list_rejections(load_over(&[&edited], &[&derived, &derived])), [(1, None)]);
    assert_eq!(list_rejections(load_over(&[&second], &[&derived])), [(0, None)]);
}

#[test]
fn rejected_rows_are_named_by_tag() {
    let (context, mut base) = create_database();
    let create_parent = |a: i32, code: i32| vec![a.into(), "x".into(), code.into()];
    write_rows(&context, &mut base, PARENTS, [(create_parent(-1, -1), true)]);
    // The two sizes are checked by difference and by a scan.
    for row_count in [100, 5000] {
        let load_parents = |replacements: &[(usize, Row)]| {
            let mut rows: Vec<_> = (0..row_count).rev().map(|a| create_parent(a, a)).collect();
            replacements.iter().for_each(|(position, row)| rows[*position] = row.clone());
            list_rejections(load_rows(&context, &base, PARENTS, &rows))
        };
        assert_eq!(load_parents(&[]), []);
        let repeats = [7, 20, 21, 90].map(|position| (position, create_parent(-5, -9)));
        let keys = [&repeats[..], &[(3, create_parent(-1, -2))]].concat();
        assert_eq!(load_parents(&keys), [(3, None), (20, Some(7)), (21, Some(7))]);
        let codes =
            [(4, create_parent(-2, -1)), (9, create_parent(-3, -7)), (60, create_parent(-4, -7))];
        assert_eq!(load_parents(&codes), [(4, None), (60, Some(9))]);

        let create_child = |id: i32| {
            vec![id.into(), Value::from(if id == 42 { 8 } else { -1 }), "x".into(), Value::Null]
        };
        let children: Vec<_> = (0..row_count).map(create_child).collect();
        assert_eq!(list_rejections(load_rows(&context, &base, CHILDREN, &children)), [(42, None)]);
    }
}

/// The change counts select edits in memory, spilled edits, and a rebuild.
#[test]
fn replaced_rows_have_the_indexes_of_a_rebuild() {
    let (context, mut base) = create_database();
    let (context, table) =
        (context.with_records_per_task(4096), base.schema.tables[&PARENTS].clone());
    let create_edit = |a: i32, code: Option<i32>| {
        let row = [a.into(), "x".into(), Value::from(code)];
        Edit { key: table.encode_key(&row).0, value: code.map(|_| table.encode_row(&row)) }
    };
    let edits: Vec<_> = (0..320_000).map(|a| create_edit(a, Some(a))).collect();
    let rows = base
        .get_rows_tree(PARENTS)
        .compact(context.nodes())
        .unwrap()
        .apply(context.nodes(), &edits)
        .unwrap();
    base.replace_rows(&context, PARENTS, rows.clone()).unwrap();
    for change_count in [100, 18_000, 30_000] {
        let edits: Vec<_> =
            (0..change_count).map(|n| create_edit(n * 11, (n % 10 > 0).then_some(-n))).collect();
        let (mut snapshot, rows) = (base.clone(), rows.apply(context.nodes(), &edits).unwrap());
        snapshot.replace_rows(&context, PARENTS, rows.clone()).unwrap();
        let expected = build_indexes(&context, &table, &table.list_index_ids(), &rows).unwrap();
        assert_eq!(snapshot.tables[&PARENTS].compact(context.nodes()).unwrap().indexes, expected);
        assert_eq!(snapshot.verify(&context, 1).unwrap(), []);
    }
}
