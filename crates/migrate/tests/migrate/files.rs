//! Migration directories and chain hashes.

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrationFile, Plan, compute_chain_hash, read_migration_directory};
use anabranch_table::{ChainHash, SchemaVersion};

use crate::fixture::Database;

const TEXT: &str = "CREATE TABLE t (id TEXT PRIMARY KEY);\nINSERT INTO t VALUES ('a\nb');\n";

fn hash_text(text: &str) -> ChainHash {
    let file = MigrationFile {
        version: SchemaVersion(1),
        name: text.len().to_string(),
        text: text.into(),
    };
    compute_chain_hash(&ChainHash::default(), &file).unwrap()
}

#[test]
fn formatting_changes_neither_the_chain_hash_nor_the_rows() {
    let expected = Database::new(TEXT, "").snapshot.get_root_hash().unwrap();
    for variant in [
        format!("\u{feff}{TEXT}"),
        TEXT.replace('\n', "\r\n"),
        format!("-- comment\n{TEXT}").replace('\n', "\r"),
        format!("-- comment; 'quote\n/* another */ {TEXT};;"),
        "create table T(id text primary key);insert into T values('a\nb')".into(),
    ] {
        assert_eq!(hash_text(&variant), hash_text(TEXT), "{variant}");
        assert_eq!(
            Database::new(&variant, "").snapshot.get_root_hash().unwrap(),
            expected,
            "{variant}"
        );
    }
}

#[test]
fn tokens_and_predecessors_change_the_chain_hash() {
    for variant in [
        TEXT.replace("'a", "'A"),
        TEXT.replace("a\nb", "a b"),
        TEXT.replace(";\nINSERT", " INSERT"),
    ] {
        assert_ne!(hash_text(&variant), hash_text(TEXT), "{variant}");
    }
    let file = MigrationFile { version: SchemaVersion(1), name: String::new(), text: TEXT.into() };
    assert_ne!(compute_chain_hash(&hash_text(""), &file).unwrap(), hash_text(TEXT));
}

/// The name and the contents of each file.
type Files<'a> = &'a [(&'a str, &'a [u8])];

fn read_files(files: Files<'_>) -> anabranch_migrate::Result<Vec<MigrationFile>> {
    let directory = tempfile::tempdir().unwrap();
    files
        .iter()
        .for_each(|(name, bytes)| std::fs::write(directory.path().join(name), bytes).unwrap());
    read_migration_directory(directory.path())
}

#[test]
fn directory_is_read_in_version_order() {
    let files = read_files(&[
        ("10_c_d.sql", b"c"),
        ("0009_b.SQL", b"b"),
        ("README.md", b""),
        (".#0001_a.sql", b""),
    ])
    .unwrap();
    let names: Vec<_> = files.iter().map(MigrationFile::get_file_name).collect();
    assert_eq!(
        (names.join(" ").as_str(), files[0].text.as_str()),
        ("0009_b.sql 0010_c_d.sql", "b")
    );
}

#[test]
fn invalid_directories_name_the_cause() {
    let cases: [(Files<'_>, &str); 5] = [
        (
            &[("0004_a.sql", b""), ("0004_b.sql", b"")],
            "0004_a.sql and 0004_b.sql have the same version",
        ),
        (
            &[("0001_a.sql", b""), ("0003_b.sql", b"")],
            "between 0001_a.sql and 0003_b.sql are missing",
        ),
        (&[("create.sql", b"")], "NNNN_name.sql"),
        (&[("0000_a.sql", b"")], "at least 1"),
        (&[("0001_a.sql", b"\xff\xfeC\0")], "not UTF-8"),
    ];
    for (files, cause) in cases {
        let error = read_files(files).unwrap_err();
        assert!(
            error.get_code() == ErrorCode::InvalidInput && error.to_string().contains(cause),
            "{error}"
        );
    }
}

#[test]
fn new_file_must_be_small_enough_to_publish() {
    let database = Database::new(TEXT, "");
    let statement = "DELETE FROM t --";
    let largest = statement.to_owned() + &" ".repeat((16 << 20) - statement.len() - "test".len());
    assert_eq!(database.migrate(&largest).query("SELECT count(*) FROM t"), "0");
    let oversized = largest + " ";
    let error = database.get_compile_error(&oversized);
    assert_eq!(error.get_code(), ErrorCode::Limit);
    assert!(error.to_string().contains("0002_test.sql has 16777217 bytes"), "{error}");
    assert!(!database.migrate_applied(&oversized).plan.is_refused());
}

#[test]
fn a_huge_file_is_refused_before_it_is_read() {
    let directory = tempfile::tempdir().unwrap();
    let file = std::fs::File::create(directory.path().join("0001_dump.sql")).unwrap();
    file.set_len(1 << 30).unwrap();
    let error = anabranch_migrate::read_migration_directory(directory.path()).unwrap_err();
    assert!(error.to_string().contains("0001_dump.sql has 1073741824 bytes"), "{error}");
}

const STATES: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT)";
const UP: &str = "UPDATE t SET state = 'done' WHERE state = 'closed';";
const DOWN: &str = "UPDATE t SET state = 'closed' WHERE state = 'done';";

#[test]
fn down_section_is_refused_unless_it_is_published() {
    let database = Database::new(STATES, "INSERT INTO t VALUES (1, 'closed'), (2, 'done')");
    for (up_marker, down_marker) in [
        ("-- +goose Up", "-- +goose Down"),
        ("-- +goose up", "  --+goose DOWN  "),
        ("-- migrate:up", "--migrate:down transaction:false"),
        ("-- +migrate Up", "-- +migrate Down notransaction"),
        ("", "---- create above / drop below ----"),
        ("", "-- //@UNDO"),
        ("-- !Ups", "-- !Downs"),
        ("-- Up Migration", "-- Down Migration"),
        ("-- Up", "-- Down"),
        ("", "/* Rollback: */"),
    ] {
        for line_ending in ["\n", "\r\n"] {
            let text = [up_marker, UP, down_marker, "-- A note", DOWN].join(line_ending);
            let error = database.get_compile_error(&text);
            let expected = format!("0002_test.sql:5: a statement after `{}`", down_marker.trim());
            assert!(error.to_string().starts_with(&expected), "{error}");
            assert!(error.get_hint().unwrap().starts_with("delete that section"));
            let applied = database.migrate_applied(&text);
            assert!(!applied.plan.is_refused());
            assert_eq!(applied.query("SELECT count(*) FROM t WHERE state = 'closed'"), "2");
        }
    }
}

#[test]
fn statements_that_another_tool_would_skip_or_expand_are_refused() {
    let database = Database::new(STATES, "");
    for (text, cause) in [
        (format!("-- +migrate Down\n{DOWN}\n-- +migrate Up\n{UP}"), ":2: a statement after"),
        (format!("{DOWN}\n-- +migrate Up\n{UP}"), ":1: a statement before `-- +migrate Up`"),
        (format!("-- +goose Up\n-- +goose ENVSUB ON\n{UP}"), "`-- +goose ENVSUB ON`"),
    ] {
        let error = database.get_compile_error(&text);
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn file_without_undo_statements_is_applied() {
    let database = Database::new(STATES, "INSERT INTO t VALUES (1, 'closed'), (2, 'done')");
    for text in [
        format!("-- +goose Up\n-- +goose StatementBegin\n{UP}\n-- +goose StatementEnd"),
        format!("-- migrate:up\n{UP}\n-- migrate:down\n-- {DOWN}\n;"),
        format!("-- migrate:up\n{UP}\n-- migrate:down\n-- migrate:up\n{UP}"),
        format!("-- Rollback:\n-- {DOWN}\n{UP}"),
        format!("{UP}\n--rollback {DOWN}\n-- Round down\n{UP}"),
        format!("DELETE FROM t WHERE state = '\n-- +goose Down\n';\n{UP}"),
    ] {
        let migrated = database.migrate(&text);
        assert_eq!(migrated.query("SELECT count(*) FROM t WHERE state = 'done'"), "2", "{text}");
    }
}

#[test]
fn undo_file_is_never_applied() {
    let files = read_files(&[
        ("0001_a.up.sql", b""),
        ("0001_a.down.sql", b""),
        ("0002_scale_down.sql", b""),
        ("0002_scale_down.ROLLBACK.sql", b""),
        ("0003_c.down.sql", b""),
    ])
    .unwrap();
    let mut schema = std::sync::Arc::default();
    for (file, name) in files.iter().zip(["a.up", "scale_down"]) {
        assert_eq!(file.name, name);
        schema = Plan::compile(&schema, file).unwrap().schema().clone();
    }
    let error = Plan::compile(&schema, &files[2]).unwrap_err();
    assert!(error.to_string().contains("0003_c.down.sql: a file whose name marks it"), "{error}");
    assert!(!Plan::compile_applied(&schema, &files[2]).unwrap().is_refused());
}
