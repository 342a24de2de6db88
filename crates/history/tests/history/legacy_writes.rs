//! Writes of release 0.1.0 merge with each other as they did, so that its histories keep their rows.

use anabranch_base::Record;
use anabranch_history::{
    Commit, CommitContent, ConflictKind, Push, PushResult, RowDelta, TableWrites, WriteKind,
};

use crate::fixture::Database;

fn create_commit(database: &Database, sql: &str, kind: WriteKind, nonce: u64) -> Commit {
    let mut content = CommitContent { nonce, ..CommitContent::clone(&database.commit(sql)) };
    // Release 0.1.0 also recorded the key columns that a statement read.
    let rows = database.history.get_head(&database.branch).unwrap();
    let primary_key = &rows.schema.tables.values().next().unwrap().primary_key;
    let writes = match &mut content.changesets[0].tables[0].1 {
        TableWrites::Rows(writes) => writes,
        TableWrites::Bulk(write) => {
            (write.is_legacy, write.metadata) = (true, None);
            write.read_columns.extend(primary_key);
            return Commit::new(content);
        }
    };
    for write in writes {
        write.kind = kind;
        if kind == WriteKind::LegacyEdit {
            let is_written =
                |column: &_| write.delta.list_amendable_parts().contains(&Some(*column));
            write.relative_columns =
                write.relative_columns.iter().copied().filter(is_written).collect();
            if matches!(write.delta, RowDelta::Insert(_)) && write.original_key.is_some() {
                write.relative_columns.extend(primary_key);
            }
            (write.original_key, write.metadata) = (None, None);
        }
    }
    Commit::new(content)
}

#[test]
fn only_a_new_delete_conflicts_after_a_reinsert() {
    for (kind, expected) in
        [(WriteKind::LegacyEdit, vec![]), (WriteKind::Edit, vec![ConflictKind::Existence])]
    {
        let insert = "INSERT INTO t VALUES (1, 0)";
        let start =
            Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER NOT NULL MERGE SUM)")
                .execute(insert);
        let reinserted =
            start.merge(create_commit(&start, "DELETE FROM t", kind, 1)).execute(insert);
        let update = create_commit(&start, "UPDATE t SET n = 1", kind, 2);
        assert_eq!(reinserted.list_conflict_kinds(&[update]), expected);
    }
}

#[test]
fn identical_inserts_are_two_rows_whichever_release_wrote_them() {
    use WriteKind::{Edit, LegacyEdit};
    for kinds in [[LegacyEdit, LegacyEdit], [LegacyEdit, Edit], [Edit, LegacyEdit]] {
        let remote =
            Database::new("CREATE TABLE t (id UUID, n INTEGER, CONTENT KEY id ON DUPLICATE KEEP)");
        let pushes = [0, 1].map(|index| Push {
            commits: vec![create_commit(
                &remote,
                "INSERT INTO t (n) VALUES (1)",
                kinds[index],
                index as u64,
            )],
            ..Push::default()
        });
        let outcome = remote.history.merge_pushes(
            &remote.branch,
            &remote.build_write_index(),
            &pushes,
            None,
            0,
        );
        let [PushResult::Accepted { .. }, PushResult::Conflicted(conflicts)] = &outcome.results[..]
        else {
            panic!("unexpected {:?}", outcome.results);
        };
        assert_eq!(
            Vec::from_iter(conflicts.iter().map(|it| it.kind)),
            [ConflictKind::KeyCollision]
        );
        let pulled =
            Database { branch: outcome.branch, ..remote }.merge_and_renumber(&pushes[1].commits);
        assert_eq!(pulled.branch.get_end_position(), 3);
        assert_eq!(pulled.history.get_head(&pulled.branch).unwrap().count_rows(), 2);
    }
}

#[test]
fn identical_inserts_stay_one_row_if_the_first_release_has_built_on_their_merge() {
    let remote =
        Database::new("CREATE TABLE t (id UUID, n INTEGER, CONTENT KEY id ON DUPLICATE KEEP)");
    let create_insert = |value: u64, nonce| {
        let sql = format!("INSERT INTO t (n) VALUES ({value})");
        create_commit(&remote, &sql, WriteKind::LegacyEdit, nonce)
    };
    let mut commits = vec![create_insert(1, 1), create_insert(1, 2)];
    let parents = commits.iter().map(Commit::to_parent).collect();
    commits
        .push(Commit::new(CommitContent { parents, ..CommitContent::clone(&create_insert(2, 3)) }));
    let pushes = [Push { commits, ..Push::default() }];
    let outcome =
        remote.history.merge_pushes(&remote.branch, &remote.build_write_index(), &pushes, None, 0);
    assert_eq!(outcome.branch.get_end_position(), 3);
    assert_eq!(remote.history.get_head(&outcome.branch).unwrap().count_rows(), 2);
}

#[test]
fn key_update_of_the_first_release_conflicts_with_a_write_to_a_reused_key() {
    let start = Database::new(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, n INTEGER, note TEXT);
         CREATE TABLE grants (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users)",
    )
    .execute("INSERT INTO users (id, name, n) VALUES (5, 'Ann', 1), (6, 'Bob', 2)");
    for (sql, is_conflict) in [
        ("UPDATE users SET id = 11 - id", true),
        ("UPDATE users SET id = id + 1", true),
        ("UPDATE users SET id = 11 - id, n = 7", true),
        ("DELETE FROM users WHERE id = 6; UPDATE users SET id = 6", true),
        ("UPDATE users SET id = 7 WHERE id = 6; INSERT INTO users VALUES (6, 'Cy', 3, NULL)", true),
        ("UPDATE users SET n = n + 1", false),
        ("UPDATE users SET n = 5 WHERE id = 6; INSERT INTO users VALUES (7, 'Cy', 3, NULL)", false),
        ("UPDATE users SET name = upper(name)", false),
        ("DELETE FROM users WHERE id = 5; UPDATE users SET name = 'Bo'", false),
    ] {
        for (author, other) in itertools::iproduct!(
            [&start, &start.with_bulk_writes()],
            ["UPDATE users SET note = 'x' WHERE id = 6", "INSERT INTO grants VALUES (1, 6)"]
        ) {
            let legacy = create_commit(author, sql, WriteKind::LegacyEdit, 1);
            assert_eq!(Commit::from_record(&legacy.to_record()).unwrap().id(), legacy.id());
            for [first, second] in
                [[legacy.clone(), start.commit(other)], [start.commit(other), legacy.clone()]]
            {
                let kinds = start.merge(first).list_conflict_kinds(&[second]);
                assert_eq!(!kinds.is_empty(), is_conflict, "{sql}; {other}: {kinds:?}");
            }
        }
    }
}
