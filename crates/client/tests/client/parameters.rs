//! The parameters of scripts.

use anabranch_client::{ErrorCode, Result, ResultSet, ScriptOptions, Value};

use crate::support::{Remote, TRACKER_ROWS, TestClone, assert_fails, format_rows};

fn run_with_texts(clone: &TestClone, script: &str, texts: &[&str]) -> Result<String> {
    let parameters = Vec::from_iter(texts.iter().map(|text| Value::from(*text)));
    let options = ScriptOptions {
        parameters: &parameters,
        infers_parameter_types: true,
        ..Default::default()
    };
    let mut result = ResultSet::default();
    clone.connect_sql()?.execute_script(script, options, &mut result)?;
    Ok(format_rows(&result))
}

#[test]
fn text_parameter_takes_the_type_that_its_statement_implies() {
    let remote = Remote::start_tracker();
    let clone = remote.init("clone");
    clone.migrate_to(1);
    clone.run_sql(TRACKER_ROWS);
    for (script, texts, expected) in [
        ("SELECT id FROM issues ORDER BY id LIMIT $1", &["1"][..], "a"),
        ("SELECT count(*) > $1 FROM issues", &["1"], "1"),
        ("SELECT $2 || $1", &["007", "it's "], "it's 007"),
        ("SELECT ? || ?", &["a", "b"], "ab"),
        // Each statement has its own type for a parameter.
        (
            "UPDATE issues SET view_count = $1; UPDATE issues SET title = $1 WHERE id = $2;
             SELECT view_count + 1, title FROM issues WHERE id = $2",
            &["007", "b"],
            "8|007",
        ),
        (
            "CREATE TABLE flags (is_set BOOLEAN, data BLOB); INSERT INTO flags VALUES ($1, $2);
             SELECT is_set, length(data) FROM flags",
            &["true", "00ff"],
            "true|2",
        ),
    ] {
        assert_eq!(run_with_texts(&clone, script, texts).unwrap(), expected, "{script}");
    }
}

#[test]
fn missing_unused_invalid_and_ambiguous_parameters_change_nothing() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for (script, texts, code) in [
        ("UPDATE issues SET title = $1 WHERE id = $2", &["x"][..], ErrorCode::Sql),
        ("UPDATE issues SET title = ''", &["x"], ErrorCode::Sql),
        ("UPDATE issues SET view_count = $1", &["many"], ErrorCode::Constraint),
        ("UPDATE issues SET title = 'x' WHERE title ->> 'n' > $1", &["9"], ErrorCode::Sql),
        (
            "UPDATE issues SET title = 'x' WHERE view_count = $1 OR title = $1",
            &["007"],
            ErrorCode::Sql,
        ),
    ] {
        assert_fails(run_with_texts(&clone, script, texts), code);
        assert_eq!(clone.query("SELECT max(title), max(view_count) FROM issues"), "|0");
    }
}

#[test]
fn stale_claim_runs_again_with_its_parameters() {
    let remote = Remote::start_tracker();
    let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
    other.claim("INSERT INTO issues (id) VALUES ('0')").unwrap();
    let script = "UPDATE issues SET assignee = $1 WHERE id = (SELECT min(id) FROM issues)";
    let options = ScriptOptions {
        commit_message: Some("Claim"),
        is_claim: true,
        parameters: &["o'brien".into()],
        ..Default::default()
    };
    assert_eq!(clone.run_script(script, options).unwrap().rerun_count, 1);
    other.sync();
    assert_eq!(other.query("SELECT id, assignee FROM issues"), "0|o'brien, a|NULL, b|NULL");
}

#[test]
fn nullable_blob_parameter_is_decoded_and_ambiguous_values_are_refused() {
    let remote = Remote::start_tracker();
    let clone = remote.init("clone");
    clone.run_sql("CREATE TABLE files (size INTEGER, digest BLOB)");
    for text in ["00ff", ""] {
        run_with_texts(&clone, "INSERT INTO files VALUES (8, nullif($1, ''))", &[text]).unwrap();
    }
    for (condition, text, expected) in [
        ("digest IS nullif($1, '')", "00ff", Some("00FF")),
        ("digest IS nullif($1, '')", "", Some("NULL")),
        ("digest = coalesce(nullif($1, ''), digest)", "00FF", Some("00FF")),
        ("$1 = '' OR digest = $1", "00ff", Some("00FF")),
        ("digest IS NOT nullif($1, '')", "not hexadecimal", None),
        ("$1 = 'all' OR digest = $1", "00ff", None),
        ("$1 / size = 12.5", "100.0", None),
        ("$1 / size = 12.5", "1e2", None),
        ("$1 / size = 12 AND digest IS NOT NULL", "100", Some("00FF")),
    ] {
        let script = format!("SELECT nullif(hex(digest), '') FROM files WHERE {condition}");
        assert_eq!(run_with_texts(&clone, &script, &[text]).ok().as_deref(), expected, "{script}");
    }
}

#[test]
fn json_parameter_is_a_document() {
    let remote = Remote::start_tracker();
    let clone = remote.init("clone");
    let parameters = [Value::Json(r#"["bug"]"#.into())];
    for (expression, expected) in [
        ("jsonb_typeof(jsonb_build_object('labels', $1) -> 'labels')", "array"),
        ("json_type(json_set('{}', '$.labels', $1), '$.labels')", "array"),
        ("json_array_length($1 || $1)", "2"),
        ("(SELECT value FROM json_each($1))", "bug"),
    ] {
        let options = ScriptOptions { parameters: &parameters, ..Default::default() };
        let (script, mut result) = (format!("SELECT {expression}"), ResultSet::default());
        clone.connect_sql().unwrap().execute_script(&script, options, &mut result).unwrap();
        assert_eq!(format_rows(&result), expected, "{expression}");
    }
}
