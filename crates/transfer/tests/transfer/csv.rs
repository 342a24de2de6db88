use std::fmt::Write;

use anabranch_base::ErrorCode;
use anabranch_transfer::Format::Csv;
use anabranch_transfer::{DateOrder, ImportOptions, TransferError};

use crate::Database;

const DDL: &str = "CREATE TABLE t (
    id INTEGER PRIMARY KEY, title TEXT, score REAL, is_open BOOLEAN, created_at TIMESTAMP)";
const HEADER: &str = "id,title,score,is_open,created_at\n";
const ROWS: &str =
    "1,\"a, b\",1.5,true,2026-02-03T00:00:00.000000Z\n2,,,false,2026-02-28T00:00:00.000000Z\n";

#[test]
fn files_as_people_save_them_give_the_same_rows() {
    let clean = format!("{HEADER}{ROWS}");
    let variants = [
        clean.clone(),
        format!("\u{feff}{clean}"),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.trim_end().to_owned(),
        clean.replace('\n', "\n\n  \n") + ",,,,\n",
        clean.replace('\n', ",\n"),
        format!("Open issues, February\n\n{clean}"),
        format!("sep=;\n{}", clean.replace(',', ";").replace("a; b", "a, b")),
        clean.replace(',', "\t").replace("a\t b", "a, b"),
        clean.replace(',', ", ").replace("a,  b", "a, b"),
        format!("ID ,Title ,SCORE,Is Open,createdAt\n{ROWS}"),
        "created_at,is_open,score,title,id\n3 Feb 2026,YES,15e-1,\"a, b\",1.0\n28.02.2026,0,\"\",,\"2\"".into(),
    ];
    for variant in variants {
        let mut database = Database::new(DDL);
        assert_eq!(database.import(&variant, Csv).unwrap().row_count, 2, "{variant:?}");
        assert_eq!(database.export(Csv), clean, "{variant:?}");
    }
}

#[test]
fn skipped_input_is_reported() {
    let options = ImportOptions { ignores_unknown_columns: true, ..ImportOptions::default() };
    let input = "Report\nid,title,score,is_open,owner\n1,a,1,t,me\n";
    let expected = [
        "skipped line 1 above the header: 'Report'",
        "ignored the column 'owner'",
        "the file has no column created_at, so it takes its default",
    ];
    assert_eq!(Database::new(DDL).import_with(input, &options).unwrap().notices, expected);
}

#[test]
fn only_the_unquoted_spelling_of_null_is_null() {
    let mut database = Database::new(DDL);
    database.import("id,title\n1,\n2,\"\"\n3,NA\n", Csv).unwrap();
    assert_eq!(database.query_literals("SELECT title FROM t"), "NULL;'';'NA'");

    let mut database = Database::new(DDL);
    let options = ImportOptions { null_text: Some("NA".into()), ..ImportOptions::default() };
    database.import_with("id,title\n1,\n2,\"\"\n3,NA\n4,\"NA\"\n5, 5\" disk \n", &options).unwrap();
    assert_eq!(database.query_literals("SELECT title FROM t"), "'';'';NULL;'NA';' 5\" disk '");
}

#[test]
fn errors_name_the_line_the_value_and_the_fix() {
    let cases: [(&[u8], &[&str]); 13] = [
        (b"", &["line 1: expected a header with the columns id, title"]),
        (b"1,a\n", &["line 1: expected a header"]),
        (b"\nid,owner\n", &["line 2: 'owner' is not one of", "--ignore-unknown-columns"]),
        (b"id,ID\n", &["line 1: column id is given twice"]),
        (b"title\na\n", &["line 1: the header lacks column id"]),
        (
            b"id,title\n1\n2,a,b\n",
            &["line 2: expected 2 fields, but found 1", "line 3: field 3, 'b'"],
        ),
        (b"id,title\n1,\"a\nb\"\n2,\"c\n", &["line 4: the quote that opens field 2 is not closed"]),
        (b"id,title\n1,\"a\"b\n", &["line 2: field 2 continues after its closing quote"]),
        (b"id,title\r\n1,a\r\n2,caf\xe9\r\n", &["line 3: the byte 0xe9 is not valid UTF-8"]),
        (
            b"id,created_at\n1,01/02/2026\n",
            &["line 2", "'01/02/2026'", "ambiguous", "--date-order"],
        ),
        (b"id;score\n1;12,5\n", &["line 2: column t.score: '12,5'", "--decimal-comma"]),
        (b"id,score\n1,n/a\n1.000,1\n", &["line 2", "'n/a'", "--null", "line 3", "'1.000'"]),
        (b"id,title\n7,a\n8,b\n7,c\n", &["line 4: UNIQUE", "id = 7 (see line 2)"]),
    ];
    for (input, fragments) in cases {
        let message = Database::new(DDL).describe_rejection(input, Csv);
        assert!(fragments.iter().all(|fragment| message.contains(fragment)), "{message}");
    }
}

#[test]
fn options_decide_ambiguous_values() {
    for (date_order, expected) in [(DateOrder::DayFirst, "02-01"), (DateOrder::MonthFirst, "01-02")]
    {
        let options = ImportOptions {
            date_order: Some(date_order),
            has_decimal_comma: true,
            ..Default::default()
        };
        let mut database = Database::new(DDL);
        database.import_with("id;score;created_at\n1;12,5;01/02/2026\n", &options).unwrap();
        let expected = format!("12.5,'2026-{expected}T00:00:00.000000Z'");
        assert_eq!(database.query_literals("SELECT score, created_at FROM t"), expected);
        assert!(database.import_with("id;score\n2;1.234\n", &options).is_err());
    }
}

#[test]
fn defaults_and_constraints_apply() {
    let mut database = Database::new(
        "CREATE TABLE p (id TEXT PRIMARY KEY);
         CREATE TABLE t (
           id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE CHECK (name <> 'x'), p TEXT REFERENCES p,
           status TEXT DEFAULT 'open', at TIMESTAMP DEFAULT CURRENT_TIMESTAMP,
           token BLOB DEFAULT (randomblob(16)))",
    );
    database.query("INSERT INTO p VALUES ('a')");
    database.import("id,name,p\n1,one,a\n2,two,\n", Csv).unwrap();
    let summary =
        database.query_literals("SELECT min(status), min(at), count(DISTINCT token) FROM t");
    assert_eq!(summary, "'open','2023-11-14T22:13:20.000000Z',2");

    for (rows, expected) in [
        ("3,,\n", "line 2: NOT NULL constraint failed: t.name"),
        ("3,c,\n4,x,\n", "line 3: CHECK constraint"),
        ("3,c,\n1,d,\n", "line 3: UNIQUE constraint failed: t already has a row with id = 1"),
        ("3,c,\n4,two,\n", "line 3: UNIQUE constraint failed: 2 rows of t have (name) = ('two')"),
        (
            "4,c,\n3,c,\n",
            "line 3: UNIQUE constraint failed: 2 rows of t have (name) = ('c') (see line 2)",
        ),
        ("3,c,a\n4,d,b\n", "line 3: FOREIGN KEY constraint failed: t (p) = ('b')"),
    ] {
        let input = format!("id,name,p\n{rows}");
        let message = database.describe_rejection(&input, Csv);
        assert!(message.starts_with(expected) && message.lines().count() == 1, "{message}");
        assert_eq!(database.import(&input, Csv).unwrap_err().get_code(), ErrorCode::Constraint);
    }
}

#[test]
fn rows_without_a_key_keep_their_order_across_imports_and_inserts() {
    let mut database = Database::new("CREATE TABLE t (n INTEGER)");
    database.import("n\n3\n\n1\n", Csv).unwrap();
    database.query("INSERT INTO t VALUES (9)");
    database.import("n\n3\n", Csv).unwrap();
    assert_eq!(database.query_literals("SELECT n FROM t"), "3;NULL;1;9;3");
}

#[test]
fn import_derives_the_content_keys_of_insert() {
    let ddl = "CREATE TABLE t (id UUID PRIMARY KEY, body TEXT, CONTENT KEY id ON DUPLICATE KEEP)";
    let (mut imported, mut inserted) = (Database::new(ddl), Database::new(ddl));
    imported.import("body\na\nb\na\n", Csv).unwrap();
    imported.import("id,body\n,a\n", Csv).unwrap();
    inserted.query("INSERT INTO t (body) VALUES ('a'), ('a'), ('a'), ('b')");
    assert_eq!(imported.export(Csv), inserted.export(Csv));
}

/// Each record spans two lines, so most block boundaries fall inside quotes.
#[test]
fn large_file_gives_the_same_rows_and_errors_on_any_thread_count() {
    let create_input = |get_id: fn(u64) -> String| {
        let mut input = String::from("id,title\r\n");
        for number in 0..30_000 {
            write!(input, "{},\"{:60}\"\"\r\n{number:60}\"\r\n", get_id(number), ',').unwrap();
        }
        input
    };
    let valid = create_input(|number| (number * 7919 % 30_000).to_string());
    let invalid =
        create_input(|number| if number % 1000 == 999 { "x".into() } else { number.to_string() });
    let exports = [1, 4].map(|thread_count| {
        let mut database = Database::new(DDL);
        database.context = database.context.with_thread_count(thread_count);
        let Err(TransferError::RowsRejected { errors, .. }) = database.import(&invalid, Csv) else {
            panic!("the import must be rejected");
        };
        assert!(errors.iter().map(|error| error.line).eq((1..=20).map(|index| index * 2000)));
        assert_eq!(database.import(&valid, Csv).unwrap().row_count, 30_000);
        database.export(Csv)
    });
    assert!(exports[0] == exports[1]);
}

#[test]
fn empty_field_is_empty_text_when_null_has_a_spelling() {
    let mut database =
        Database::new("CREATE TABLE t (required TEXT NOT NULL, optional TEXT, n INTEGER)");
    let options = ImportOptions { null_text: Some("\\N".into()), ..ImportOptions::default() };
    database.import_with("required,optional,n\n,,\na,\\N,\\N\n", &options).unwrap();
    assert_eq!(database.query_literals("SELECT * FROM t"), "'','',NULL;'a',NULL,NULL");
}

#[test]
fn record_with_too_many_fields_is_refused() {
    let mut database = Database::new(DDL);
    database.import(format!("id,title\n1{}\n", ",".repeat(16_383)), Csv).unwrap();
    for field in [",", ",\"\""] {
        let message = database
            .describe_rejection(format!("id,title\n2{}\n3,c\n", field.repeat(3_000_000)), Csv);
        assert_eq!(message, "line 2: the record has more than 16384 fields");
    }
}

#[test]
fn integer_that_a_real_would_round_is_refused() {
    let mut database = Database::new("CREATE TABLE t (r REAL)");
    let inputs = [
        ("r\n-9007199254740993\n", Csv),
        ("{\"r\": 9007199254740993}", anabranch_transfer::Format::JsonLines),
    ];
    for (input, format) in inputs {
        let message = database.describe_rejection(input, format);
        assert!(
            message.contains("9007199254740993' is not a valid REAL: it would be rounded"),
            "{message}"
        );
    }
    database
        .import("r\n9007199254740992\n123456789012345680000\n0.12345678901234567890\n", Csv)
        .unwrap();
}

#[test]
fn header_with_one_name_has_the_delimiter_of_its_unnamed_columns() {
    for input in ["Mail To;;\nada;;\n;;\n", "\tmail_to\n\tada\n", "mail_to|\nada|\n"] {
        let mut database = Database::new("CREATE TABLE t (mail_to TEXT PRIMARY KEY)");
        database.import(input, Csv).unwrap();
        assert_eq!(database.export(Csv), "mail_to\nada\n", "{input:?}");
    }
    let mut database = Database::new(r#"CREATE TABLE t ("a;" TEXT PRIMARY KEY)"#);
    database.import("a;\nb;c\n", Csv).unwrap();
    assert_eq!(database.query_literals("SELECT * FROM t"), "'b;c'");
}

#[test]
fn delimiter_inside_an_unknown_name_loses_a_tie() {
    let options = ImportOptions { ignores_unknown_columns: true, ..ImportOptions::default() };
    let mut database = Database::new("CREATE TABLE t (email TEXT PRIMARY KEY)");
    database.import_with("Contact (name;email;phone),E-mail\na;b;c,d\n", &options).unwrap();
    assert_eq!(database.query_literals("SELECT * FROM t"), "'d'");
}

#[test]
fn padded_header_can_end_with_a_delimiter() {
    let mut database = Database::new(DDL);
    database.import("id, title,\n1, a,\n", Csv).unwrap();
    assert_eq!(database.query_literals("SELECT title FROM t"), "'a'");
}

#[test]
fn line_without_a_key_is_a_duplicate_of_a_line_with_any_ordinal() {
    let ddl = "CREATE TABLE t (id UUID, name TEXT, CONTENT KEY id FROM (name))";
    for change in ["SELECT 1", "DELETE FROM t WHERE name = 'bob'"] {
        let mut original = Database::new(ddl);
        let insert = "INSERT INTO t (name) VALUES ('ada')";
        for sql in [insert, "UPDATE t SET name = 'bob'", insert, change] {
            original.query(sql);
        }
        let mut copy = Database::new(ddl);
        let error = copy.import(original.export(Csv) + ",ada\n", Csv).unwrap_err();
        assert!(error.to_string().contains("UNIQUE constraint failed"), "{error}");
        copy.import(original.export(Csv) + ",cy\n", Csv).unwrap();
    }
}

#[test]
fn utf16_without_a_byte_order_mark_is_refused() {
    let input: Vec<u8> = "login\nada\n".encode_utf16().flat_map(u16::to_be_bytes).collect();
    let mut database = Database::new("CREATE TABLE t (login TEXT PRIMARY KEY)");
    let error = database.import(input, Csv).unwrap_err();
    assert!(error.to_string().contains("UTF-16"), "{error}");
}

#[test]
fn blank_line_is_no_row_of_a_table_with_further_columns() {
    for ddl in [
        "CREATE TABLE t (name TEXT, note TEXT)",
        "CREATE TABLE t (id UUID, name TEXT, CONTENT KEY id ON DUPLICATE KEEP)",
        "CREATE TABLE t (id UUID, name TEXT, CONTENT KEY id)",
        "CREATE TABLE t (id BLOB PRIMARY KEY DEFAULT (randomblob(16)), name TEXT)",
    ] {
        for line_end in ["\n", "\r\n", "\r"] {
            for null_text in [None, Some("NA".to_owned())] {
                let input = "name\n\nada\n \n\nbob\n\n".replace('\n', line_end);
                let (mut database, options) =
                    (Database::new(ddl), ImportOptions { null_text, ..ImportOptions::default() });
                database.import_with(&input, &options).unwrap();
                let names = database.query_literals("SELECT name FROM t ORDER BY name");
                assert_eq!(names, "'ada';'bob'", "{ddl}: {input:?}");
            }
        }
    }
}

#[test]
fn null_of_a_table_with_one_column_survives_an_export() {
    let ddl = "CREATE TABLE t (name TEXT)";
    let mut source = Database::new(ddl);
    source.query("INSERT INTO t VALUES (NULL), (''), (' '), (NULL)");
    assert_eq!(source.export(Csv), "name\n\n\"\"\n\" \"\n\n");
    for format in [Csv, anabranch_transfer::Format::Tsv] {
        let mut database = Database::new(ddl);
        database.import(source.export(format), format).unwrap();
        assert_eq!(database.query_literals("SELECT * FROM t"), "NULL;'';' ';NULL");
    }
}
