use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_table::{
    Key, Row, RowId, Snapshot, TableId, Value, Violation, add_ordinal, diff_rows,
    find_bulk_violations, find_free_ordinal, find_table_violations, find_violations,
};
use anabranch_tree::{BulkContext, Edit};
use rand::prelude::*;

use crate::{CHILDREN, EVENTS, PARENTS, create_database, list_rows, write_rows};

fn generate_row(random: &mut StdRng, table: TableId) -> Row {
    let (a, b) =
        (random.random_range(0..20).into(), (*["x", "y", "z"].choose(random).unwrap()).into());
    let code = random.random_bool(0.5).then(|| random.random_range(0..200)).into();
    match table {
        PARENTS => vec![a, b, code],
        _ => vec![
            random.random_range(0..80).into(),
            a,
            if random.random() { b } else { Value::Null },
            code,
        ],
    }
}

/// Returns each row that breaks a constraint, with the constraint's name, by comparing all pairs.
fn list_expected(context: &BulkContext, snapshot: &Snapshot) -> BTreeSet<(String, RowId)> {
    let (parents, mut expected) = (list_rows(context, snapshot, PARENTS), BTreeSet::new());
    let mut add = |name: &str, table, row: &Row| {
        expected.insert((
            name.to_owned(),
            RowId { table, key: snapshot.schema.tables[&table].encode_key(row) },
        ));
    };
    for row in &parents {
        if !row[2].is_null() && parents.iter().filter(|other| other[2] == row[2]).count() > 1 {
            add("parents_by_code", PARENTS, row);
        }
    }
    for row in &list_rows(context, snapshot, CHILDREN) {
        if !row[2].is_null() && !parents.iter().any(|parent| parent[..2] == row[1..3]) {
            add("key", CHILDREN, row);
        }
        if !row[3].is_null() && !parents.iter().any(|parent| parent[2] == row[3]) {
            add("code", CHILDREN, row);
        }
    }
    expected
}

fn list_actual(violations: &[Violation]) -> BTreeSet<(String, RowId)> {
    let rows = violations.iter().flat_map(|violation| {
        let rows = violation.rows.iter().filter(|row| row.table == violation.table);
        rows.map(|row| (violation.constraint_name.clone(), row.clone()))
    });
    rows.collect()
}

#[test]
fn random_changes_agree_with_a_naive_model() {
    let mut random = StdRng::seed_from_u64(1);
    let (context, mut snapshot) = create_database();
    let nodes = context.nodes();
    for _ in 0..300 {
        let (before, table) = (snapshot.clone(), *[PARENTS, CHILDREN].choose(&mut random).unwrap());
        let rows = (0..random.random_range(1..8))
            .map(|_| (generate_row(&mut random, table), random.random_bool(0.8)));
        let changes = write_rows(&context, &mut snapshot, table, rows);
        let (old_rows, new_rows) = (before.get_rows_tree(table), snapshot.get_rows_tree(table));
        let differences = diff_rows(nodes, &snapshot.schema.tables[&table], &old_rows, &new_rows);
        assert_eq!(differences.map(Result::unwrap).collect::<Vec<_>>(), changes);

        let mut replaced = before.clone();
        replaced.replace_rows(&context, table, new_rows.compact(nodes).unwrap()).unwrap();
        assert_eq!(replaced.compact(nodes).unwrap(), snapshot.compact(nodes).unwrap());

        let expected = list_expected(&context, &snapshot);
        let all = find_table_violations(&context, &snapshot, PARENTS, usize::MAX).unwrap();
        assert_eq!(list_actual(&all), expected);
        assert_eq!(snapshot.verify(&context, usize::MAX).unwrap(), all);
        assert_eq!(snapshot.verify(&context, 2).unwrap(), all[..all.len().min(2)]);
        let caused = find_violations(nodes, &snapshot, table, &changes).unwrap();
        assert!(list_actual(&caused).is_subset(&expected));
        assert!(list_actual(&caused).is_superset(&(&expected - &list_expected(&context, &before))));
        assert_eq!(
            find_bulk_violations(&context, &snapshot, table, &old_rows, usize::MAX).unwrap(),
            caused
        );
    }
}

#[test]
fn violation_names_the_children_and_then_the_absent_parent() {
    let (context, mut snapshot) = create_database();
    let parent: Row = vec![1.into(), "x".into(), 5.into()];
    write_rows(&context, &mut snapshot, PARENTS, [(parent.clone(), true)]);
    write_rows(
        &context,
        &mut snapshot,
        CHILDREN,
        [(vec![9.into(), 1.into(), "x".into(), 5.into()], true)],
    );
    let changes = write_rows(&context, &mut snapshot, PARENTS, [(parent, false)]);
    let violations = find_violations(context.nodes(), &snapshot, PARENTS, &changes).unwrap();
    let child = RowId { table: CHILDREN, key: Key::from_values([Value::from(9)]) };
    let expected = [child, RowId { table: PARENTS, key: changes[0].key.clone() }];
    assert_eq!([&violations[0].rows, &violations[1].rows], [&expected; 2]);
    let message = "FOREIGN KEY constraint failed: children (code) = (5) has no matching row in parents (code)";
    assert_eq!(violations[1].message, message);
}

#[test]
fn verify_reports_a_dangling_index_entry() {
    let (context, mut snapshot) = create_database();
    let rows: Vec<Row> = (0..5).map(|a| vec![a.into(), "x".into(), (10 - a).into()]).collect();
    write_rows(&context, &mut snapshot, PARENTS, rows.iter().map(|row| (row.clone(), true)));
    assert_eq!(snapshot.verify(&context, 1).unwrap(), []);

    let key = snapshot.schema.tables[&PARENTS].encode_key(&rows[2]);
    let trees = snapshot.tables.get_mut(&PARENTS).unwrap();
    trees.rows = trees.rows.apply(context.nodes(), &[Edit::delete(key.0)]).unwrap();
    assert_eq!(snapshot.verify(&context, 1).unwrap_err().get_code(), ErrorCode::Corrupt);
}

#[test]
fn root_hash_covers_the_chain_and_non_local_rows_only() {
    let (context, mut snapshot) = create_database();
    Arc::make_mut(&mut snapshot.schema).get_table_mut(EVENTS).unwrap().is_local = true;
    let empty_hash = snapshot.get_root_hash().unwrap();
    let parent: Row = vec![1.into(), "x".into(), Value::Null];
    write_rows(&context, &mut snapshot, PARENTS, [(parent.clone(), true)]);
    assert_ne!(snapshot.get_root_hash().unwrap(), empty_hash);
    write_rows(&context, &mut snapshot, PARENTS, [(parent, false)]);
    write_rows(
        &context,
        &mut snapshot,
        EVENTS,
        [(vec![Value::Uuid([1; 16]), Value::Null, Value::Null], true)],
    );
    assert_eq!(snapshot.get_root_hash().unwrap(), empty_hash);
    Arc::make_mut(&mut snapshot.schema).chain_hash.0[0] = 1;
    assert_ne!(snapshot.get_root_hash().unwrap(), empty_hash);
}

#[test]
fn smallest_free_ordinal_is_found() {
    let (context, mut snapshot) = create_database();
    let (first_uuid, is_taken) =
        (250_u128.to_be_bytes(), |ordinal| ![1, 4, 37, 100].contains(&ordinal));
    let create_row =
        |n| (vec![Value::Uuid(add_ordinal(first_uuid, n)), Value::Null, Value::Null], is_taken(n));
    write_rows(&context, &mut snapshot, EVENTS, (0..=100).map(create_row));
    for start in 0..=100 {
        let actual =
            find_free_ordinal(context.nodes(), &snapshot.get_rows_tree(EVENTS), first_uuid, start);
        assert_eq!(actual.ok(), (start..).find(|&ordinal| !is_taken(ordinal)));
    }
}
