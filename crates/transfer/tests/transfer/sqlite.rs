use anabranch_base::ErrorCode;
use anabranch_transfer::SqliteDatabase;

use crate::Database;

/// Returns the imported database and the notices.
fn import_script(script: &str) -> (Database, Vec<String>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection
        .execute_batch(&format!("PRAGMA foreign_keys = OFF; PRAGMA synchronous = OFF; {script}"))
        .unwrap();
    let mut source = SqliteDatabase::open(&path).unwrap();
    let mut database = Database::new(&source.get_migration().text);
    let reports = source.import_rows(&database.context, &mut database.transaction).unwrap();
    assert_eq!(database.transaction.snapshot.verify(&database.context, 1).unwrap(), []);
    let view_notices =
        source.compare_views(database.context.nodes(), &database.transaction, &reports);
    (database, [source.get_notices(), &view_notices].concat())
}

#[test]
fn supported_schema_is_imported_whole() {
    let (mut database, notices) = import_script(
        "CREATE TABLE issues (
           id VARCHAR(20) PRIMARY KEY, title TEXT NOT NULL UNIQUE CHECK (length(title) < 9), -- short
           status TEXT DEFAULT 'open', is_done BOOL DEFAULT 0, created_at DATETIME DEFAULT CURRENT_TIMESTAMP,
           last_comment TEXT REFERENCES \"my comments\");
         CREATE TABLE \"my comments\" (
           id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues (id) ON DELETE CASCADE) WITHOUT ROWID;
         CREATE TABLE log (line TEXT);
         CREATE INDEX by_status ON issues (status, created_at DESC);
         CREATE VIEW titles AS SELECT title FROM issues;
         INSERT INTO issues VALUES ('a', 'First', 'open', 1, '2026-02-28 10:00:00', 'c');
         INSERT INTO \"my comments\" VALUES ('c', 'a');
         INSERT INTO log VALUES ('z'), ('a'), ('z');",
    );
    assert_eq!(notices, [""; 0]);
    let issue = "'a','First','open',true,'2026-02-28T10:00:00.000000Z','c'";
    assert_eq!(database.query_literals("SELECT * FROM issues"), issue);
    assert_eq!(database.query_literals("SELECT * FROM log"), "'z';'a';'z'");
    assert_eq!(database.query_literals("SELECT * FROM titles"), "'First'");
    let issues = database.transaction.snapshot.schema.find_table("issues").unwrap().clone();
    assert_eq!((issues.checks.len(), issues.foreign_keys.len(), issues.indexes.len()), (1, 1, 3));
    database.query("DELETE FROM issues");
    assert_eq!(database.query_literals("SELECT count(*) FROM \"my comments\""), "0");
}

#[test]
fn unsupported_definitions_are_explained_and_no_cell_is_dropped() {
    let (mut database, notices) = import_script(
        "CREATE TABLE t (
           id INTEGER PRIMARY KEY AUTOINCREMENT, n INTEGER, code, at DATETIME, name TEXT COLLATE NOCASE,
           twice INTEGER AS (id * 2), parent INTEGER REFERENCES t);
         CREATE TABLE u (k TEXT PRIMARY KEY, v TEXT);
         CREATE INDEX partial ON t (n) WHERE n > 0;
         CREATE INDEX lowered ON t (lower(name));
         CREATE TRIGGER audit AFTER DELETE ON t BEGIN DELETE FROM u; END;
         CREATE VIRTUAL TABLE search USING fts5 (body);
         INSERT INTO t VALUES (1, 5, '007', 1700000000, 'a', NULL), (2, 'many', 8, NULL, 'b', 99);
         INSERT INTO u VALUES (NULL, X'ff'), ('k', 'a');",
    );
    let expected = [
        "column t.n is TEXT, because 'many' is not a valid INTEGER",
        "column t.code is TEXT, because it has no supported declared type",
        "column t.at is INTEGER, because 1700000000 is not a valid TIMESTAMP",
        "generated column t.twice is an ordinary column",
        "column t.id is not assigned automatically",
        "COLLATE NOCASE in table t is left out",
        "column u.v is BLOB",
        "the primary key of table u is a UNIQUE constraint",
        "virtual table search is left out",
        "index partial is left out: a partial index",
        "index lowered is left out: an index on an expression",
        "trigger audit is left out",
        "the foreign key from t (\"parent\") to t is left out: 1 rows have no parent",
    ];
    assert_eq!(notices.len(), expected.len(), "{notices:#?}");
    assert!(
        notices.iter().zip(expected).all(|(notice, start)| notice.starts_with(start)),
        "{notices:#?}"
    );
    let rows = "1,'5','007',1700000000,'a',2,NULL;2,'many','8',NULL,'b',4,99";
    assert_eq!(database.query_literals("SELECT * FROM t"), rows);
    assert_eq!(database.query_literals("SELECT * FROM u"), "NULL,X'ff';'k',X'61'");
}

#[test]
fn carriage_return_in_a_literal_is_never_changed_silently() {
    let (mut database, notices) = import_script(
        "CREATE TABLE t (\r\n id INTEGER PRIMARY KEY,\r\n a TEXT DEFAULT '\r\n',\r\n b TEXT DEFAULT (char(13)));
         INSERT INTO t (id) VALUES (1);",
    );
    let is_explained =
        |notice: &String| notice.starts_with("the default of column t.a is left out");
    assert!(notices.iter().any(is_explained), "{notices:#?}");
    assert!(!notices.iter().any(|notice| notice.contains("t.b")), "{notices:#?}");
    assert_eq!(database.query_literals("SELECT hex(a), hex(b) FROM t"), "'0D0A','0D'");
}

#[test]
fn columns_that_views_and_checks_use_keep_their_spelling() {
    let (mut database, notices) = import_script(
        "CREATE TABLE t (
           id TEXT PRIMARY KEY, day DATE CHECK (length(day) = 10), due_on DATE, closed_at DATETIME,
           created_at DATETIME DEFAULT CURRENT_TIMESTAMP, is_urgent BOOLEAN, seen_at DATETIME);
         INSERT INTO t VALUES
           ('a', '2025-11-02', '2025-06-01', '', '2025-05-01 09:00:00', 'yes', '2025-01-01'),
           ('b', NULL, '2025-12-31', '2025-05-02 15:00:00', '2025-05-02 10:00:00', 'no', NULL);
         CREATE VIEW closed AS SELECT * FROM t WHERE closed_at > \"Created_At\";
         CREATE VIEW hourly AS SELECT * FROM t WHERE created_at LIKE '2025-05-01 09:%';
         CREATE VIEW due AS SELECT id FROM t WHERE due_on >= datetime('2025-06-01');
         CREATE VIEW urgent AS SELECT id FROM t WHERE is_urgent LIKE 'y%';",
    );
    assert!(notices.iter().all(|notice| notice.contains(" is TEXT, because ")), "{notices:#?}");
    for (view, expected) in
        [("closed", "'b'"), ("hourly", "'a'"), ("due", "'b'"), ("urgent", "'a'")]
    {
        assert_eq!(database.query_literals(&format!("SELECT id FROM {view}")), expected, "{view}");
    }
    let row = database.query_literals("SELECT day, seen_at FROM t WHERE day = '2025-11-02'");
    assert_eq!(row, "'2025-11-02','2025-01-01T00:00:00.000000Z'");
    let default = database.query_literals("INSERT INTO t (id) VALUES ('c') RETURNING created_at");
    assert_eq!(default, "'2023-11-14 22:13:20'");
}

#[test]
fn numeric_column_keeps_its_integers_and_its_foreign_key() {
    let (mut database, _) = import_script(
        "CREATE TABLE items (id NUMERIC PRIMARY KEY, quantity DECIMAL(9, 0), price DECIMAL(9, 2));
         CREATE TABLE tags (item_id INTEGER REFERENCES items (id));
         INSERT INTO items VALUES (1, 7, 7);",
    );
    let row = database.query_literals("SELECT 'item-' || id, quantity / 2, price FROM items");
    assert_eq!(row, "'item-1',3,7.0");
    let schema = &database.transaction.snapshot.schema;
    assert_eq!(schema.find_table("tags").unwrap().foreign_keys.len(), 1);
}

#[test]
fn view_or_check_whose_meaning_changes_has_a_notice() {
    let (_, notices) = import_script(
        "CREATE TABLE t (name TEXT COLLATE NOCASE CHECK (name IN ('a', 'b')), amount NUMERIC);
         INSERT INTO t VALUES ('A', 7), ('b', 0.5);
         CREATE VIEW named AS SELECT 1 AS one FROM t WHERE name = 'a';
         CREATE VIEW halves AS SELECT amount / 2 AS half FROM t;
         CREATE VIEW same AS SELECT name, amount > 1 AS is_large FROM t;
         CREATE VIEW endless AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n;",
    );
    let expected = [
        "column t.amount spells some values differently as REAL",
        "COLLATE NOCASE in table t is left out",
        "CHECK (name IN ('a', 'b')) of table t is left out",
        "view named returns other values than in SQLite, in 0 rows instead of 1",
        "view halves returns other values",
        "view endless could not be compared",
    ];
    assert_eq!(notices.len(), expected.len(), "{notices:#?}");
    assert!(notices.iter().zip(expected).all(|(it, start)| it.starts_with(start)), "{notices:#?}");
}

#[test]
fn other_file_is_invalid_input() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "id,title\n".repeat(100)).unwrap();
    let error = SqliteDatabase::open(file.path()).err().unwrap();
    assert_eq!(error.get_code(), ErrorCode::InvalidInput);
    assert!(error.to_string().contains("not a database"), "{error}");
}

#[test]
fn columns_of_a_foreign_key_get_one_type() {
    let (mut database, _) = import_script(
        "CREATE TABLE days (day DATE PRIMARY KEY);
         CREATE TABLE sizes (size NUMERIC PRIMARY KEY);
         CREATE TABLE items (id NUMERIC PRIMARY KEY);
         CREATE TABLE sales (
           day DATE REFERENCES Days CHECK (day = date(day)), size NUMERIC REFERENCES sizes (SIZE),
           item_id NUMERIC REFERENCES items, discount NUMERIC DEFAULT 0.5);
         INSERT INTO days VALUES ('2026-03-01');
         INSERT INTO sizes VALUES (1), (1.5);
         INSERT INTO items VALUES (7);
         INSERT INTO sales VALUES ('2026-03-01', 1, NULL, 1);",
    );
    let schema = &database.transaction.snapshot.schema;
    assert_eq!(schema.find_table("sales").unwrap().foreign_keys.len(), 3);
    let insert = "INSERT INTO sales VALUES ('2026-03-01', 1.5, 7, DEFAULT) RETURNING *";
    assert_eq!(database.query_literals(insert), "'2026-03-01',1.5,7,0.5");
}

#[test]
fn quoted_collations_sparse_rowids_and_collated_references_have_notices() {
    let (mut database, notices) = import_script(
        "CREATE TABLE users (name TEXT COLLATE \"NOCASE\" PRIMARY KEY, a TEXT COLLATE 'rtrim', b TEXT COLLATE [binary]);
         CREATE TABLE grants (name TEXT REFERENCES users);
         CREATE TABLE notes (name TEXT REFERENCES users (name));
         INSERT INTO users (name) VALUES ('Ada');
         INSERT INTO grants VALUES ('ada'), (NULL);
         INSERT INTO notes (rowid, name) VALUES (4711, 'Ada');",
    );
    let subjects: Vec<_> =
        notices.iter().filter_map(|it| it.split(" is left out").next()).collect();
    let expected = [
        "COLLATE NOCASE in table users",
        "COLLATE RTRIM in table users",
        "the rowid of table notes",
        "the foreign key from grants (\"name\") to users",
    ];
    assert_eq!(subjects, expected);
    assert_eq!(database.query_literals("SELECT count(*) FROM grants"), "2");
}

#[test]
fn file_that_ends_inside_a_page_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    let script = "CREATE TABLE t (body TEXT); INSERT INTO t VALUES ('some text')";
    rusqlite::Connection::open(&path).unwrap().execute_batch(script).unwrap();
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 3).unwrap();
    let message = SqliteDatabase::open(&path).err().unwrap().to_string();
    assert!(message.contains("truncated"), "{message}");
}

#[test]
fn external_content_table_and_view_of_a_later_view_are_imported() {
    let (mut database, notices) = import_script(
        "CREATE TABLE notes_content (body TEXT);
         CREATE VIRTUAL TABLE notes USING fts5 (body, content = 'notes_content');
         CREATE VIEW a AS SELECT * FROM b; CREATE VIEW b AS SELECT * FROM c;
         CREATE VIEW c AS SELECT body FROM notes_content;
         INSERT INTO notes_content VALUES ('Hello');",
    );
    assert!(
        matches!(&notices[..], [only] if only.starts_with("virtual table notes ")),
        "{notices:?}"
    );
    assert_eq!(database.query_literals("SELECT * FROM a"), "'Hello'");
}

#[test]
fn table_that_is_named_like_the_storage_of_an_index_is_imported() {
    for (table, module) in [
        ("page_stat", "fts3 (body)"),
        ("Page_docsize", "fts5 (body, columnsize = 0)"),
        ("page_content", "fts4 (content=page_content)"),
    ] {
        let (mut database, notices) = import_script(&format!(
            "CREATE TABLE {table} (body TEXT); INSERT INTO {table} VALUES ('Hello');
             CREATE VIRTUAL TABLE page USING {module}"
        ));
        assert_eq!(notices.len(), 1, "{notices:?}");
        assert_eq!(database.transaction.snapshot.schema.tables.len(), 1);
        assert_eq!(database.query_literals(&format!("SELECT * FROM {table}")), "'Hello'");
    }
}

#[test]
fn column_without_values_takes_the_type_of_its_affinity() {
    let (database, _) = import_script(
        "CREATE TABLE t (a integer unsigned, b double unsigned, c longblob, d tinytext, e money, f)",
    );
    let table = database.transaction.snapshot.schema.find_table("t").unwrap();
    let types = table.list_visible_columns().map(|(_, column)| column.column_type.as_str());
    assert_eq!(Vec::from_iter(types), ["INTEGER", "REAL", "BLOB", "TEXT", "TEXT", "TEXT"]);
}

#[test]
fn column_with_a_carriage_return_in_its_name_keeps_its_cells() {
    let (mut database, notices) = import_script(
        "CREATE TABLE t (item TEXT, \"Unit\r\nPrice\" TEXT); INSERT INTO t VALUES ('bolt', '12')",
    );
    assert_eq!(database.query_literals("SELECT * FROM t"), "'bolt','12'");
    assert_eq!(notices, [r#"the name of column t."Unit\r\nPrice" has LF in place of CR"#]);
}

#[test]
fn default_whose_value_does_not_fit_its_column_is_left_out() {
    let (_, notices) = import_script(
        "CREATE TABLE t (id TEXT PRIMARY KEY, seconds DATETIME DEFAULT (strftime('%s', 'now')),
         time DATETIME DEFAULT CURRENT_TIMESTAMP, day DATE DEFAULT CURRENT_DATE,
         count INTEGER DEFAULT (strftime('%s', 'now')), flag BOOLEAN DEFAULT TRUE)",
    );
    assert!(
        matches!(&notices[..], [it] if it.starts_with("the default of column t.seconds is left out")),
        "{notices:?}"
    );
}
