//! What a commit records about its statements: kinds, operations and parents.

use std::collections::BTreeMap;

use anabranch_history::{
    Changeset, CommitContent, Operation, RowDelta, RowWrite, TableWrites, WriteKind, WriteMetadata,
};
use anabranch_sql::{Engine, ReadLog, Transaction};
use anabranch_table::{Key, RowId, Snapshot, Value};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Database, execute};

const SCHEMA: &str = "CREATE TABLE p (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, token INTEGER);
    CREATE TABLE c (id INTEGER PRIMARY KEY, token INTEGER,
        p_id INTEGER REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE,
        code INTEGER REFERENCES p (code) ON DELETE SET NULL ON UPDATE CASCADE);
    CREATE TABLE g (id INTEGER PRIMARY KEY REFERENCES c ON DELETE CASCADE ON UPDATE CASCADE, token INTEGER);";

const ROWS: &str = "INSERT INTO p VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
    INSERT INTO c VALUES (1, 4, 1, NULL), (2, 5, 2, 3), (3, 6, 2, NULL); INSERT INTO g VALUES (1, 7);";

fn create_database() -> Database {
    Database::new(SCHEMA).execute(ROWS)
}

fn format_row(rows: &Snapshot, RowId { table, key }: &RowId) -> String {
    let table = rows.schema.get_table(*table).unwrap();
    format!("{}{}", table.name, format_key(key))
}

fn format_key(key: &Key) -> String {
    key.to_values().unwrap().iter().map(Value::to_sql_literal).join(",")
}

/// Returns the writes of `changeset`, without the fields that a bulk write does not have.
fn list_writes(database: &Database, changeset: &Changeset) -> BTreeMap<RowId, RowWrite> {
    let schema = database.history.get_schema(&database.branch, changeset.version).unwrap();
    let mut all = BTreeMap::new();
    for &(table, ref writes) in &changeset.tables {
        let table_schema = schema.get_table(table).unwrap();
        for write in writes.list_writes(database.history.get_nodes(), table_schema) {
            let mut write = write.unwrap().into_owned();
            let metadata = write.metadata.as_mut().unwrap();
            (metadata.parents, metadata.lacks_parents) = Default::default();
            (write.relative_columns, write.observed_base) = Default::default();
            all.insert(RowId { table, key: write.key.clone() }, write);
        }
    }
    all
}

fn format_writes(database: &Database, sql: &str) -> String {
    let (changeset, Transaction { snapshot, .. }) = database.record_writes(sql);
    let format_write = |(row, write): (RowId, RowWrite)| {
        let table = snapshot.schema.get_table(row.table).unwrap();
        let change = match (write.kind, &write.delta) {
            (WriteKind::Edit, RowDelta::Insert(_)) => "insert".to_owned(),
            (WriteKind::Edit, RowDelta::Delete(_)) => "delete".to_owned(),
            (WriteKind::Edit, RowDelta::Update(cells)) => {
                table.get_column_names(&cells.iter().map(|it| it.column).collect_vec()).join("+")
            }
            (kind, _) => format!("{kind:?}"),
        };
        let source = write.original_key.map(|key| format!(" from {}", format_key(&key)));
        format!("{} {change}{}", format_row(&snapshot, &row), source.unwrap_or_default())
    };
    changeset.iter().flat_map(|it| list_writes(database, it)).map(format_write).join(", ")
}

fn format_operations(database: &Database, sql: &str) -> String {
    format_commit_operations(database, &database.commit(sql))
}

/// Returns the operations of `commit`. A question mark follows one that is not recorded.
fn format_commit_operations(database: &Database, commit: &CommitContent) -> String {
    let rows = database.history.get_head(&database.branch).unwrap();
    let format_operation = |Operation { targets, is_recorded, .. }| {
        let mut names = targets.iter().map(|target| {
            let table = rows.schema.get_table(target.row.table).unwrap();
            let columns = table.get_column_names(target.column.as_slice());
            [format_row(&rows, &target.row)].iter().chain(&columns).join(".")
        });
        names.join(" ") + if is_recorded { "" } else { "?" }
    };
    let operations = database.history.list_operations(&database.branch, commit).unwrap();
    operations.into_iter().map(format_operation).sorted().join(", ")
}

#[track_caller]
fn assert_recorded(sql: &str, writes: &str, operations: &str) {
    for database in [create_database(), create_database().with_bulk_writes()] {
        assert_eq!(format_writes(&database, sql), writes);
        if !writes.is_empty() {
            assert_eq!(format_operations(&database, sql), operations);
        }
    }
}

#[test]
fn an_action_belongs_to_the_operation_of_its_cause() {
    assert_recorded(
        "DELETE FROM p WHERE id IN (1, 3)",
        "p1 delete, p3 delete, c1 delete, c2 code, g1 delete",
        "p1 c1 g1, p3 c2.code",
    );
    assert_recorded(
        "UPDATE p SET code = 9, token = 0 WHERE id = 3",
        "p3 code+token, c2 code",
        "p3.code c2.code",
    );
}

#[test]
fn a_later_assignment_is_separate_from_the_cause_of_an_action() {
    let assignment = "UPDATE c SET code = 1 WHERE id = 2";
    assert_recorded(&format!("DELETE FROM p WHERE id = 3; {assignment}"), "p3 delete, c2 code", "");
    assert_recorded(
        &format!("UPDATE p SET code = 9 WHERE id = 3; {assignment}"),
        "p3 code, c2 code",
        "",
    );
}

#[test]
fn a_direct_delete_is_separate_from_the_delete_of_its_parent() {
    assert_recorded(
        "DELETE FROM c WHERE id = 3; DELETE FROM p WHERE id = 2",
        "p2 delete, c2 delete, c3 delete",
        "p2 c2",
    );
}

#[test]
fn a_moved_child_belongs_to_the_delete_of_its_new_parent() {
    assert_recorded(
        "UPDATE c SET id = 8, p_id = 1 WHERE id = 3; UPDATE p SET id = 9 WHERE id = 1; DELETE FROM p WHERE id = 9",
        "p1 delete, c1 delete, c3 delete, g1 delete",
        "p1 c1 c3 g1",
    );
}

#[test]
fn a_cascade_continues_through_a_parent_that_its_commit_has_inserted() {
    let cascade = |parent| {
        format!(
            "INSERT INTO c VALUES (8, 0, {parent}, NULL); UPDATE g SET id = 8; DELETE FROM p WHERE id = {parent};"
        )
    };
    assert_recorded(&cascade(3), "p3 delete, c2 code, g1 delete", "p3 c2.code g1");
    // The row that had the key before belongs to another delete.
    let earlier = "INSERT INTO c VALUES (8, 0, 2, NULL); DELETE FROM p WHERE id = 2;";
    assert_recorded(
        &format!("{earlier} {}", cascade(3)),
        "p2 delete, p3 delete, c2 delete, c3 delete, g1 delete",
        "p2 c2 c3, p3 g1",
    );
    // `SET NULL` does not delete the inserted parent.
    assert_recorded(
        "INSERT INTO c VALUES (8, 0, 1, 3); UPDATE g SET id = 8; DELETE FROM p WHERE id = 3; DELETE FROM c WHERE id = 8",
        "p3 delete, c2 code, g1 delete",
        "p3 c2.code",
    );
}

#[test]
fn the_keys_of_a_key_change_are_one_operation() {
    assert_recorded(
        "UPDATE c SET id = 7 WHERE id = 1; UPDATE c SET id = 8 WHERE id = 7; UPDATE c SET id = 9 WHERE id = 3",
        "c1 FormerKey, c3 FormerKey, c8 KeyUpdate from 1, c9 KeyUpdate from 3, g1 FormerKey, g8 KeyUpdate from 1",
        "c1 c8 g1 g8, c3 c9",
    );
    assert_recorded("UPDATE c SET id = 7 WHERE id = 1; UPDATE c SET id = 1 WHERE id = 7", "", "");
    assert_recorded(
        "INSERT INTO p VALUES (5, 5, 5); UPDATE p SET id = 6 WHERE id = 5",
        "p6 insert",
        "",
    );
}

#[test]
fn a_delete_and_an_insert_make_another_row_unless_they_are_identical() {
    let delete = "DELETE FROM c WHERE id = 3;";
    assert_recorded(&format!("{delete} INSERT INTO c VALUES (3, 0, 2, NULL)"), "c3 Reinsert", "");
    assert_recorded(&format!("{delete} INSERT INTO c VALUES (3, 6, 2, NULL)"), "", "");
    assert_recorded("REPLACE INTO c VALUES (3, 0, 2, NULL)", "c3 token", "");
    assert_recorded(
        "INSERT INTO c (id) VALUES (3) ON CONFLICT DO UPDATE SET token = 0",
        "c3 token",
        "",
    );
}

#[test]
fn the_actions_of_a_replace_belong_to_its_update() {
    assert_recorded(
        "REPLACE INTO p VALUES (1, 1, 0)",
        "p1 token, c1 delete, g1 delete",
        "p1.token c1 g1",
    );
}

#[test]
fn a_reference_to_another_parent_is_written_even_with_the_same_value() {
    assert_recorded(
        "DELETE FROM p WHERE id = 3; INSERT INTO p VALUES (4, 3, 0); UPDATE c SET code = 3 WHERE id = 2",
        "p3 delete, p4 insert, c2 code",
        "",
    );
    assert_recorded(
        "DELETE FROM c WHERE id = 1; INSERT INTO c VALUES (1, 0, 1, NULL); INSERT INTO g VALUES (1, 7)",
        "c1 Reinsert, g1 FormerKey from 1",
        "c1 g1",
    );
}

#[test]
fn rows_with_equal_cells_can_exchange_their_keys() {
    let database = create_database().execute("UPDATE c SET token = 0, code = NULL");
    for database in [database.with_bulk_writes(), database] {
        let sql = "UPDATE c SET id = 5 - id WHERE id > 1";
        assert_eq!(format_writes(&database, sql), "c2 FormerKey from 3, c3 FormerKey from 2");
    }
}

#[test]
fn operations_above_the_limit_become_one_that_is_not_recorded() {
    let sql = "DELETE FROM p WHERE id IN (1, 3); UPDATE c SET token = 0";
    let format_within = |count| {
        let database = create_database();
        let history = database.history.clone().with_max_linked_count(count);
        format_operations(&Database { history, ..database }, sql)
    };
    assert_eq!(format_within(5), "p1 c1 g1, p3 c2.code");
    assert_eq!(format_within(4), "p1 p3 c1 c2.code g1?");
}

#[test]
fn an_earlier_release_has_one_operation_for_the_writes_that_actions_can_connect() {
    let database = create_database().execute("INSERT INTO p VALUES (4, 4, 4), (5, 5, 5)");
    let format_unrecorded = |database: &Database, sql| {
        let mut content = CommitContent::clone(&database.commit(sql));
        for (_, writes) in &mut content.changesets[0].tables {
            match writes {
                TableWrites::Rows(writes) => writes.iter_mut().for_each(|it| it.metadata = None),
                TableWrites::Bulk(write) => write.metadata = None,
            }
        }
        format_commit_operations(database, &content)
    };
    for database in [&database.with_bulk_writes(), &database] {
        let sql = "DELETE FROM p WHERE id IN (1, 3); UPDATE c SET token = 0";
        assert_eq!(format_unrecorded(database, sql), "p1 p3 c1 c2.code g1?");
        assert_eq!(format_unrecorded(database, "DELETE FROM p WHERE id > 3"), "");
    }
    assert_eq!(format_unrecorded(&database, "UPDATE p SET id = 9 WHERE id = 4"), "p4 p9");
}

fn list_parents(database: &Database, sql: &str) -> Vec<String> {
    let commit = database.commit(sql);
    let writes = commit.changesets[0].list_row_writes();
    let parents = writes.flat_map(|(_, write)| write.metadata.clone().unwrap().parents);
    let format_parent = |parent: anabranch_history::ObservedParent| {
        let sources = parent.origins.iter().map(|origin| format_key(&origin.source.key)).join(",");
        let key = parent.key.as_ref().map(format_key).unwrap_or_default();
        format!("{}:{key}:{sources}", parent.foreign_key_index)
    };
    parents.map(format_parent).collect()
}

#[test]
fn a_reference_records_its_parent_only_if_its_value_does_not_identify_it() {
    let database = create_database().execute("UPDATE p SET code = 10 WHERE id = 1");
    assert_eq!(list_parents(&database, "INSERT INTO c VALUES (9, 0, 2, NULL)"), [""; 0]);
    assert_eq!(list_parents(&database, "INSERT INTO c VALUES (9, 0, 2, 10)"), ["1:1:"]);
    assert_eq!(list_parents(&database, "UPDATE c SET token = 0"), [""; 0]);
}

#[test]
fn a_reference_records_the_origins_of_a_migrated_parent() {
    let database =
        Database::new("CREATE TABLE p (id INTEGER PRIMARY KEY, code INTEGER NOT NULL, note TEXT);");
    let database = database.execute("INSERT INTO p VALUES (1, 10, NULL)").migrate(
        "ALTER TABLE p SET PRIMARY KEY (code); CREATE TABLE c (id INTEGER PRIMARY KEY, code INTEGER REFERENCES p);",
    );
    let insert = "INSERT INTO c VALUES (1, 10)";
    assert_eq!(list_parents(&database, insert), ["0::1"]);
    let reinsert = format!("DELETE FROM p; INSERT INTO p VALUES (2, 10, NULL); {insert}");
    assert_eq!(list_parents(&database, &reinsert), [""; 0]);
}

#[test]
fn ordinary_writes_take_no_more_bytes_than_unrecorded_ones() {
    let sql = "INSERT INTO c VALUES (9, 0, 1, NULL); UPDATE p SET token = token + 1; DELETE FROM c WHERE id = 3";
    let commit = create_database().commit(sql);
    let mut content = CommitContent::clone(&commit);
    for (_, writes) in &mut content.changesets[0].tables {
        let TableWrites::Rows(writes) = writes else { panic!("{writes:?}") };
        for write in writes {
            assert_eq!(write.metadata.take(), Some(WriteMetadata::default()));
        }
    }
    let unrecorded = anabranch_history::Commit::new(content);
    assert_eq!(commit.as_bytes().len(), unrecorded.as_bytes().len());
    assert_ne!(commit.id(), unrecorded.id());
}

/// Returns a statement that gives each inserted row the new `token`, and changes no token.
fn generate_statement(random: &mut StdRng, token: i64) -> String {
    let [a, b, c] = [(); 3].map(|()| random.random_range(1..=4));
    let table = ["p", "p", "c", "g"][random.random_range(0..4)];
    match random.random_range(0..12) {
        0 | 1 => format!("DELETE FROM {table} WHERE id = {a}"),
        2 => format!("UPDATE {table} SET id = {b} WHERE id = {a}"),
        3 => format!("UPDATE OR REPLACE {table} SET id = {b} WHERE id = {a}"),
        4 => format!("UPDATE {table} SET id = (id + {a}) % 4 + 1"),
        5 => format!("UPDATE p SET code = (code + {a}) % 4 + 1"),
        6 | 7 => format!("INSERT INTO p VALUES ({a}, {b}, {token})"),
        8 => format!("INSERT INTO c VALUES ({a}, {token}, {b}, nullif({c}, 4))"),
        9 => format!("INSERT INTO g VALUES ({a}, {token})"),
        10 => format!("UPDATE c SET p_id = {b} WHERE id = {a}"),
        _ => format!("UPDATE c SET code = {b} WHERE id = {a}"),
    }
}

/// Checks `writes` against the tokens of the rows in `start` and `end`.
fn check_tokens(
    database: &Database,
    [start, end]: [&Snapshot; 2],
    writes: &BTreeMap<RowId, RowWrite>,
) {
    let nodes = database.history.get_nodes();
    for (table, id) in start.schema.tables.values().cartesian_product(1..=4) {
        let key = Key::from_values([&Value::Integer(id)]);
        let find_token = |rows: &Snapshot, table: &anabranch_table::TableSchema, key: &Key| {
            let row = rows.get_row(nodes, table.id, key).unwrap()?;
            Some(row[table.find_column_index("token").unwrap()].clone())
        };
        let find_key = |rows: &Snapshot, token: &Option<Value>| {
            let mut keys = (1..=4).map(|id| Key::from_values([&Value::Integer(id)]));
            keys.find(|key| token.is_some() && find_token(rows, table, key) == *token)
        };
        let [before, after] = [start, end].map(|rows| find_token(rows, table, &key));
        let write = writes.get(&RowId { table: table.id, key: key.clone() });
        if before != after {
            let (write, source) = (write.unwrap(), find_key(start, &after));
            let is_moved = source.is_some() || find_key(end, &before).is_some();
            assert!(write.is_structural() && write.kind.is_key_update() == is_moved, "{write:?}");
            assert_eq!(write.original_key, source);
            assert_eq!(write.get_inserted_bytes().is_some(), after.is_some());
            continue;
        }
        let find_parent = |rows: &Snapshot, foreign_key: &anabranch_table::ForeignKey| {
            let row = rows.get_row(nodes, table.id, &key).unwrap()?;
            let values = table.select_non_null_cells(&foreign_key.columns, &row)?;
            let parent = rows.schema.get_table(foreign_key.parent_table).unwrap();
            let keys = rows.find_keys(nodes, parent, &foreign_key.parent_columns, &values, 1);
            Some((Key::from_values(&values), find_token(rows, parent, &keys.unwrap()[0])))
        };
        for foreign_key in &table.foreign_keys {
            let is_written = write.is_some_and(|write| {
                write.is_structural()
                    || write.delta.list_amendable_parts().contains(&Some(foreign_key.columns[0]))
            });
            let is_changed = find_parent(start, foreign_key) != find_parent(end, foreign_key);
            assert_eq!(is_written, is_changed, "{} {id}: {write:?}", table.name);
        }
    }
}

#[test]
fn recorded_writes_follow_the_rows_however_the_statements_are_grouped() {
    let database = create_database();
    let (history, branch) = (&database.history, &database.branch);
    let (nodes, start) = (history.get_nodes(), history.get_head(branch).unwrap());
    let mut engine = Engine::new(nodes.clone());
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let begin = |rows: &Snapshot| Transaction::with_start_time(rows.clone(), 0, b"");
        let (mut whole, mut part, mut part_start) = (begin(&start), begin(&start), start.clone());
        let (mut appended, mut statements) = (ReadLog::default(), Vec::new());
        for token in 100..112 {
            let sql = generate_statement(&mut random, token);
            if execute(&mut engine, &mut whole, &sql).is_ok() {
                execute(&mut engine, &mut part, &sql).unwrap();
                statements.push(sql);
            }
            if token == 111 || random.random_bool(0.3) {
                let snapshots = [&start, &part_start, &part.snapshot];
                appended.append_log(nodes, &part.reads, snapshots).unwrap();
                (part_start, part) = (part.snapshot.clone(), begin(&part.snapshot));
            }
        }
        println!("seed {seed}: {}", statements.join("; "));
        let record = |database: &Database, reads: &ReadLog| {
            database.history.record_changeset(branch, &whole.snapshot, reads).unwrap()
        };
        let Some(changeset) = record(&database, &whole.reads) else { continue };
        let writes = list_writes(&database, &changeset);
        check_tokens(&database, [&start, &whole.snapshot], &writes);
        let bulk = record(&database.with_bulk_writes(), &whole.reads).unwrap();
        assert_eq!(list_writes(&database, &bulk), writes);
        assert_eq!(list_writes(&database, &record(&database, &appended).unwrap()), writes);
        for changeset in [&changeset, &bulk] {
            let mut replayed = ReadLog::default();
            history.replay_operations(branch, changeset, &mut replayed.operations).unwrap();
            assert_eq!(list_writes(&database, &record(&database, &replayed).unwrap()), writes);
        }
    }
}
