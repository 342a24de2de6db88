//! A late commit crosses each shape of data migration, through a remote that has already upgraded.

use anabranch_client::{ConflictPolicy, Side};

use crate::support::{Remote, assert_converged};

const SCHEMA: &str = "
    CREATE TABLE issues (
      id TEXT PRIMARY KEY, status TEXT NOT NULL DEFAULT 'open', kind TEXT, priority INTEGER,
      parent_id TEXT, tags JSON, title VARCHAR(20)
    );
    CREATE TABLE comments (
      id INTEGER PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE, body TEXT
    );
    CREATE TABLE labels (issue_id TEXT, label TEXT, PRIMARY KEY (issue_id, label));
    CREATE TABLE dependencies (id INTEGER PRIMARY KEY, issue_id TEXT, target TEXT);
    CREATE TABLE events (id INTEGER PRIMARY KEY, issue_id TEXT, kind TEXT, created_at TIMESTAMP);
    CREATE TABLE config (key TEXT PRIMARY KEY, value TEXT);";

const ROWS: &str = r#"
    INSERT INTO issues (id, status, kind, priority, parent_id, tags) VALUES
      ('a', 'open', 'bug', 1, NULL, '["x","y"]'), ('b', 'closed', 'task', 2, 'a', '[]'),
      ('c', 'open', 'agent', 3, 'b', NULL);
    INSERT INTO comments VALUES (1, 'a', 'one'), (2, 'a', 'two'), (3, 'c', 'three');
    INSERT INTO labels VALUES ('a', 'red');
    INSERT INTO dependencies VALUES (1, 'a', 'b'), (2, 'c', 'external:1');
    INSERT INTO events VALUES (1, 'a', 'created', '2026-01-01'), (2, 'a', 'created', '2026-01-01'),
      (3, 'c', 'created', '2026-01-02'), (4, 'gone', 'closed', '2026-01-03');
    INSERT INTO config VALUES ('statuses', '["review","parked"]')"#;

/// One migration, with a commit on each side of it.
struct Crossing {
    migration: &'static str,
    /// Written at version 1, and pushed after `concurrent`.
    late: &'static str,
    /// Written at version 2.
    concurrent: &'static str,
    query: &'static str,
    expected: &'static str,
}

impl Crossing {
    /// Checks that the late commit gives the same root hash as it does when it is pushed before
    /// the upgrade, and when it was uncommitted during the migration.
    #[track_caller]
    fn check(self) {
        self.check_accepting(0);
    }

    /// Like [`Self::check`], where the writer accepts that the migration drops some of its rows.
    #[track_caller]
    fn check_accepting(self, dropped_row_count: usize) {
        let roots = [(false, true), (true, true), (true, false)].map(|(is_late, is_committed)| {
            let remote = Remote::start(&[SCHEMA, self.migration], ROWS);
            let remote = Remote { shares_store: !is_committed, ..remote };
            let [writer, admin, reader] =
                ["writer", "admin", "reader"].map(|name| remote.create_clone(name));
            writer.run_sql(self.late);
            if is_committed {
                writer.commit("late").unwrap();
            }
            if !is_late {
                writer.sync();
            }
            remote.upgrade_to(2);
            admin.migrate_to(2);
            if is_late {
                admin.sync();
            }
            admin.commit_sql(self.concurrent);
            admin.sync();
            for (clone, conflict_count) in [(&reader, 0), (&writer, dropped_row_count)] {
                clone.migrate_from_remote();
                let report = clone.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
                assert_eq!(
                    report.resolved_conflict_count,
                    if is_late { conflict_count } else { 0 }
                );
            }
            assert_eq!(writer.query(self.query), self.expected, "before the late push");
            writer.commit("late").unwrap();
            assert_converged(&remote, &[&writer, &admin, &reader]);
            assert_eq!(reader.query(self.query), self.expected);
            reader.get_root()
        });
        assert_eq!(roots, [roots[0]; 3]);
    }
}

#[test]
fn late_commit_crosses_added_widened_renamed_and_dropped_columns() {
    Crossing {
        migration: "ALTER TABLE issues ADD COLUMN rank INTEGER NOT NULL DEFAULT 7,
              ALTER COLUMN title TYPE TEXT, RENAME COLUMN kind TO category, DROP COLUMN tags,
              ALTER COLUMN status DROP DEFAULT;
            ALTER TABLE issues RENAME TO tickets;",
        late: "UPDATE issues SET kind = 'epic', tags = '[1]', title = 'late' WHERE id = 'a';
            INSERT INTO issues (id) VALUES ('d')",
        concurrent: "UPDATE tickets SET rank = 1 WHERE id = 'a'",
        query: "SELECT id, status, category, title, rank FROM tickets WHERE id IN ('a', 'd')",
        expected: "a|open|epic|late|1, d|open|NULL|NULL|7",
    }
    .check();
}

#[test]
fn late_commit_crosses_new_tables_indexes_views_and_constraints() {
    Crossing {
        migration: "CREATE TABLE routes (prefix TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues);
            CREATE UNIQUE INDEX issues_by_priority ON issues (priority);
            CREATE VIEW ready AS SELECT id FROM issues WHERE status = 'open' AND priority > 2;
            ALTER TABLE issues ADD CONSTRAINT positive CHECK (priority > 0);
            ALTER TABLE labels ADD FOREIGN KEY (issue_id) REFERENCES issues;
            DROP TABLE config;",
        late: "INSERT INTO issues (id, priority) VALUES ('d', 4);
            INSERT INTO labels VALUES ('d', 'new'); UPDATE config SET value = NULL",
        concurrent: "INSERT INTO routes VALUES ('p', 'c')",
        query: "SELECT id, prefix FROM ready LEFT JOIN routes ON issue_id = id ORDER BY id",
        expected: "c|p, d|NULL",
    }
    .check_accepting(1);
}

#[test]
fn late_commit_crosses_constant_rows() {
    Crossing {
        migration: "INSERT OR IGNORE INTO config VALUES ('limit', '10'), ('mode', 'fast');",
        late: "INSERT INTO config VALUES ('limit', '20')",
        concurrent: "UPDATE config SET value = 'safe' WHERE key = 'mode'",
        query: "SELECT * FROM config WHERE key <> 'statuses' ORDER BY key",
        expected: "limit|20, mode|safe",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_row_local_transform() {
    Crossing {
        migration: "UPDATE issues SET status = 'done', priority = priority * 10
            WHERE status = 'closed';",
        late: "UPDATE issues SET status = iif(id = 'a', 'closed', 'open') WHERE id <> 'c'",
        concurrent: "UPDATE issues SET title = 'new'",
        query: "SELECT id, status, priority, title FROM issues",
        expected: "a|done|10|new, b|open|2|new, c|open|3|new",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_type_change() {
    Crossing {
        migration: "ALTER TABLE issues ALTER COLUMN priority TYPE TEXT USING 'P' || priority;",
        late: "UPDATE issues SET priority = 0 WHERE id = 'a'",
        concurrent: "UPDATE issues SET priority = 'none' WHERE id = 'b'",
        query: "SELECT priority FROM issues",
        expected: "P0, none, P3",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_filter() {
    Crossing {
        migration: "DELETE FROM events WHERE kind = 'created';",
        late: "UPDATE events SET kind = 'edited' WHERE id = 1;
            INSERT INTO events (id, kind) VALUES (5, 'created')",
        concurrent: "INSERT INTO events (id, kind) VALUES (6, 'created')",
        query: "SELECT id FROM events",
        expected: "1, 4, 6",
    }
    .check_accepting(1);
}

#[test]
fn late_commit_crosses_a_move_between_tables() {
    Crossing {
        migration: "CREATE TABLE wisps (id TEXT PRIMARY KEY, status TEXT, title TEXT);
            CREATE TABLE wisp_comments (id INTEGER PRIMARY KEY, wisp_id TEXT REFERENCES wisps, body TEXT);
            INSERT INTO wisps SELECT id, status, title FROM issues WHERE kind = 'agent';
            INSERT INTO wisp_comments SELECT * FROM comments
              WHERE issue_id IN (SELECT id FROM issues WHERE kind = 'agent');
            DELETE FROM issues WHERE kind = 'agent';",
        late: "UPDATE issues SET kind = 'agent', status = 'late' WHERE id <> 'b'",
        concurrent: "UPDATE wisps SET title = 'new' WHERE id = 'c'",
        query: "SELECT body, status, title FROM wisp_comments JOIN wisps ON wisps.id = wisp_id
            ORDER BY body",
        expected: "one|late|NULL, three|late|new, two|late|NULL",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_synced_table_that_becomes_local() {
    Crossing {
        migration: "CREATE LOCAL TABLE local_events (id INTEGER PRIMARY KEY, kind TEXT);
            INSERT INTO local_events SELECT id, kind FROM events; DROP TABLE events;",
        late: "DELETE FROM events WHERE id = 4; UPDATE issues SET title = 'late' WHERE id = 'a'",
        concurrent: "DELETE FROM local_events; UPDATE issues SET priority = 9 WHERE id = 'a'",
        query: "SELECT title, priority, (SELECT count(*) FROM local_events WHERE id < 4)
            FROM issues WHERE id = 'a'",
        expected: "late|9|3",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_rekey_that_keeps_identical_rows() {
    Crossing {
        migration: "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP;",
        late: "INSERT INTO events VALUES (5, 'a', 'created', '2026-01-01');
            UPDATE events SET kind = 'edited' WHERE id = 3",
        concurrent: "DELETE FROM events WHERE issue_id = 'gone'",
        query: "SELECT issue_id, kind FROM events",
        expected: "a|created, a|created, a|created, c|edited",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_rekey_that_collapses_duplicates() {
    Crossing {
        migration: "ALTER TABLE dependencies REKEY id FROM (issue_id, target) ON DUPLICATE COLLAPSE;",
        late: "INSERT INTO dependencies VALUES (3, 'a', 'b'), (4, 'b', 'c')",
        concurrent: "INSERT INTO dependencies (issue_id, target) VALUES ('b', 'c'), ('c', 'a')",
        query: "SELECT issue_id, target FROM dependencies ORDER BY 1, 2",
        expected: "a|b, b|c, c|a, c|external:1",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_rekey_of_a_referenced_table() {
    Crossing {
        migration: "ALTER TABLE issues REKEY id FROM (kind, priority);",
        late: "INSERT INTO issues (id, kind) VALUES ('d', 'epic');
            INSERT INTO comments VALUES (4, 'd', 'four'); UPDATE issues SET title = 'T' WHERE id = 'a'",
        concurrent: "INSERT INTO comments SELECT 5, id, 'five' FROM issues WHERE kind = 'bug'",
        query: "SELECT body, kind, title FROM comments JOIN issues ON issues.id = issue_id
            WHERE comments.id > 3 ORDER BY comments.id",
        expected: "four|epic|NULL, five|bug|T",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_new_primary_key_with_another_column_name() {
    Crossing {
        migration: "ALTER TABLE comments SET PRIMARY KEY (issue_id, id);
            ALTER TABLE comments RENAME COLUMN id TO number;
            ALTER TABLE comments ADD COLUMN author TEXT;",
        late: "UPDATE comments SET body = 'late' WHERE id = 1; DELETE FROM comments WHERE id = 2",
        concurrent: "UPDATE comments SET author = 'me' WHERE number = 1;
            INSERT INTO comments VALUES (1, 'b', 'new', NULL)",
        query: "SELECT issue_id, number, body, author FROM comments",
        expected: "a|1|late|me, b|1|new|NULL, c|3|three|NULL",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_key_lookup() {
    Crossing {
        migration: "ALTER TABLE dependencies ADD COLUMN internal TEXT;
            UPDATE dependencies SET internal = CASE WHEN target LIKE 'external:%' THEN NULL
              WHEN target IN (SELECT id FROM issues) THEN target ELSE 'missing' END;",
        late: "DELETE FROM issues WHERE id = 'b'; INSERT INTO dependencies VALUES (3, 'a', 'c')",
        concurrent: "UPDATE dependencies SET issue_id = 'c' WHERE id = 1",
        query: "SELECT issue_id, internal FROM dependencies",
        expected: "c|missing, c|NULL, a|c",
    }
    .check();
}

#[test]
fn late_commit_crosses_the_deletion_of_orphans() {
    Crossing {
        migration: "DELETE FROM events WHERE issue_id NOT IN (SELECT id FROM issues);
            ALTER TABLE events ADD FOREIGN KEY (issue_id) REFERENCES issues;",
        late: "INSERT INTO issues (id) VALUES ('gone'); DELETE FROM issues WHERE id = 'c'",
        concurrent: "INSERT INTO events (id, issue_id) VALUES (5, 'b')",
        query: "SELECT id FROM events",
        expected: "1, 2, 4, 5",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_correlated_aggregate_and_merges_with_increments() {
    Crossing {
        migration: "ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
            UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id);",
        late: "INSERT INTO comments VALUES (4, 'a', 'late'); DELETE FROM comments WHERE id = 3",
        concurrent: "INSERT INTO comments VALUES (5, 'a', 'new');
            UPDATE issues SET comment_count = comment_count + 1 WHERE id = 'a'",
        query: "SELECT comment_count FROM issues",
        expected: "4, 0, 0",
    }
    .check();
}

#[test]
fn late_commit_crosses_grouped_and_global_aggregates() {
    Crossing {
        migration: "CREATE TABLE totals (kind TEXT PRIMARY KEY, total INTEGER, note TEXT);
            INSERT INTO totals (kind, total) SELECT kind, count(*) FROM events GROUP BY kind;
            INSERT INTO totals (kind, total) SELECT 'sequence', max(id) FROM events;",
        late: "INSERT INTO events (id, kind) VALUES (70, 'edited'); DELETE FROM events WHERE id = 1",
        concurrent: "UPDATE totals SET note = 'new' WHERE kind = 'created'",
        query: "SELECT * FROM totals",
        expected: "closed|1|NULL, created|2|new, edited|1|NULL, sequence|70|NULL",
    }
    .check();
}

#[test]
fn late_commit_recomputes_a_recursively_derived_flag() {
    Crossing {
        migration: "ALTER TABLE issues ADD COLUMN is_blocked BOOLEAN NOT NULL DEFAULT false;
            WITH RECURSIVE blocked (id) AS (
              SELECT d.issue_id FROM dependencies d JOIN issues t ON t.id = d.target WHERE t.status = 'open'
              UNION SELECT child.id FROM issues child JOIN blocked ON child.parent_id = blocked.id)
            UPDATE issues SET is_blocked = true WHERE id IN (SELECT id FROM blocked);",
        late: "UPDATE issues SET status = 'open' WHERE id = 'b'",
        concurrent: "UPDATE issues SET title = 'new' WHERE id = 'c'",
        query: "SELECT id, title FROM issues WHERE is_blocked",
        expected: "a|NULL, b|NULL, c|new",
    }
    .check();
}

#[test]
fn late_commit_crosses_one_row_that_becomes_many() {
    Crossing {
        migration: "INSERT INTO labels SELECT issues.id, tag.value FROM issues, json_each(tags) AS tag;
            ALTER TABLE issues DROP COLUMN tags;",
        late: r#"UPDATE issues SET tags = '["y","z"]' WHERE id = 'a'"#,
        concurrent: "DELETE FROM labels WHERE label = 'red'; INSERT INTO labels VALUES ('a', 'new')",
        query: "SELECT label FROM labels",
        expected: "new, y, z",
    }
    .check();
}

#[test]
fn late_commit_crosses_the_removal_of_duplicates_by_smallest_key() {
    Crossing {
        migration: "DELETE FROM events WHERE id > (SELECT min(id) FROM events AS twin
              WHERE twin.issue_id = events.issue_id AND twin.kind = events.kind);
            CREATE UNIQUE INDEX one_event ON events (issue_id, kind);",
        late: "DELETE FROM events WHERE id = 1; INSERT INTO events VALUES (5, 'c', 'created', NULL)",
        concurrent: "INSERT INTO events VALUES (6, 'b', 'created', NULL)",
        query: "SELECT id FROM events ORDER BY id",
        expected: "2, 3, 4, 6",
    }
    .check_accepting(1);
}

#[test]
fn late_commit_crosses_a_renamed_value_that_writes_events() {
    Crossing {
        migration: "ALTER TABLE events REKEY id ON DUPLICATE KEEP;
            INSERT INTO events (issue_id, kind) SELECT id, 'renamed' FROM issues WHERE status = 'open';
            UPDATE issues SET status = 'todo' WHERE status = 'open';",
        late: "UPDATE issues SET status = iif(id = 'a', 'closed', 'open') WHERE id <> 'c'",
        concurrent: "UPDATE issues SET status = 'done' WHERE id = 'c'",
        query: "SELECT issue_id, status FROM events JOIN issues ON issues.id = issue_id
            WHERE events.kind = 'renamed' ORDER BY 1",
        expected: "b|todo, c|done",
    }
    .check();
}

#[test]
fn late_commit_crosses_a_table_rebuild() {
    Crossing {
        migration: "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, kind TEXT, issue_id TEXT);
            INSERT INTO rebuilt SELECT id, kind, upper(issue_id) FROM events;
            DROP TABLE events; ALTER TABLE rebuilt RENAME TO events;",
        late: "UPDATE events SET issue_id = 'b' WHERE id = 1; DELETE FROM events WHERE id > 1",
        concurrent: "UPDATE events SET kind = 'new' WHERE id = 1",
        query: "SELECT * FROM events",
        expected: "1|new|B",
    }
    .check();
}
