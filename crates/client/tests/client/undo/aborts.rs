//! `migrate abort` replays each write whole or keeps it whole, and keeps the order of writes.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, legacy TEXT, peak INTEGER MERGE MAX)";
const ROW: &str = "INSERT INTO t VALUES (1, 'old', 3)";
const INSERT_MANY: &str = "INSERT INTO t (id) WITH RECURSIVE s (n) AS \
    (SELECT 10 UNION ALL SELECT n + 1 FROM s WHERE n < 12000) SELECT n FROM s";

#[test]
fn a_delete_of_a_row_that_the_migration_inserted_stays_on_the_kept_branch() {
    for insert in ["INSERT INTO t (id) VALUES (10)", INSERT_MANY] {
        let script = format!(
            "a apply INSERT INTO t (id) VALUES (2)
             a commit DELETE FROM t WHERE id = 2; {insert}
             a abort
             a publish
             a merge aborted-migration-2
             a sync
             remote SELECT id FROM t WHERE id <= 10 => 1, 10"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn an_uncommitted_write_still_follows_a_skipped_commit() {
    let small = ["INSERT INTO t (id) VALUES (2)", "DELETE FROM t WHERE id > 1"];
    for [insert, delete] in [small, [INSERT_MANY, small[1]], [INSERT_MANY, "SELECT 1"]] {
        let script = format!(
            "a apply ALTER TABLE t ADD team TEXT
             a commit UPDATE t SET team = 'core', peak = 9; {insert}
             a edit UPDATE t SET peak = 5 WHERE id = 1; {delete}
             a abort
             a publish
             a commit
             a merge aborted-migration-2
             a sync
             remote SELECT peak, team FROM t WHERE id = 1 => 5|core"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn a_conflict_that_only_the_migration_hid_returns_with_the_next_sync() {
    let script = "
        a commit UPDATE t SET legacy = 'a'; INSERT INTO t (id) VALUES (2)
        b push UPDATE t SET legacy = 'b'
        a apply ALTER TABLE t DROP COLUMN legacy
        a pull
        a commit INSERT INTO t (id) VALUES (3)
        a edit INSERT INTO t (id) VALUES (4)
        a abort
        a sync => conflict
        a choose theirs
        remote SELECT id, legacy FROM t => 1|b, 2|NULL
        a publish
        a merge aborted-migration-2
        a sync
        remote SELECT id FROM t => 1, 2, 3, 4";
    run_scenario(SCHEMA, ROW, script);
}
