//! Migrations give the results that release 0.1.0 stored, because late commits still pass through them.

use anabranch_base::Hasher;

use crate::fixture::{Database, Migration};

/// Generated migrations that release 0.1.0 compiled correctly, with the digests that it computed.
/// Each paragraph has a schema, its rows and a late change on one line each, and then lines of
/// `digest => migration`.
const VECTORS: &str = include_str!("release_0_1_vectors.txt");

fn hash_text(text: &str) -> String {
    let mut hasher = Hasher::with_domain("test");
    hasher.update(text.as_bytes());
    hasher.finalize()[..4].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Returns the root hash and a hash of the lineage.
fn digest_run(Migration { plan, run, .. }: &Migration) -> String {
    let trees = run.get_lineage().iter();
    let lineage: String =
        trees.map(|(index, tree)| format!("{index}:{}", tree.root_hash().unwrap())).collect();
    format!("{:.8} {}", run.get_output(plan).get_root_hash().unwrap(), hash_text(&lineage))
}

#[test]
fn rows_lineage_and_steps_equal_those_of_the_first_release() {
    let mut migration_count = 0;
    for paragraph in VECTORS.split("\n\n") {
        let lines: Vec<_> = paragraph.lines().collect();
        let mut database = Database::default().migrate_applied(lines[0]).get_output();
        database.execute(lines[1]);
        for (expected, sql) in lines[3..].iter().map(|line| line.split_once(" => ").unwrap()) {
            let mut migration = database.migrate_applied(sql);
            let digests =
                [digest_run(&migration), digest_run(migration.apply_late_change(lines[2]))];
            let plan = &migration.plan;
            let lineage_map = hash_text(&serde_json::to_string(plan.lineage_map()).unwrap());
            let steps: Vec<_> = plan.describe_steps().iter().map(ToString::to_string).collect();
            let actual =
                format!("{} {lineage_map} {}", digests.join(" "), hash_text(&steps.join("; ")));
            assert_eq!((actual.as_str(), plan.is_refused()), (expected, false), "{sql}");
            migration_count += 1;
        }
    }
    assert_eq!(migration_count, 194);
}

#[test]
fn existing_rows_read_the_default_that_the_first_release_gave_them() {
    let database =
        Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    for (default, expected, replacement) in [
        ("1e18", "1e18", "'1.0e+18'"),
        ("TRUE::text", "1", "'true'"),
        ("CAST('7 kg' AS NUMERIC) / 2", "3", "'3.5'"),
    ] {
        let sql = format!("ALTER TABLE t ADD size TEXT DEFAULT ({default})");
        assert_eq!(database.migrate_applied(&sql).query("SELECT size FROM t"), expected);
        assert!(database.get_compile_error(&sql).to_string().ends_with(replacement), "{sql}");
    }
    let sql = "ALTER TABLE t ADD size INTEGER DEFAULT (CAST(9007199254740993 AS NUMERIC))";
    assert_eq!(database.migrate_applied(sql).query("SELECT size FROM t"), "9007199254740993");
    let migration = database.migrate("ALTER TABLE t ADD size TEXT DEFAULT 1.0");
    assert_eq!(migration.query("SELECT size FROM t"), "1.0");
}
