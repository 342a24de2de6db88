use anabranch_transfer::Format::JsonLines;

use crate::Database;

const DDL: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT DEFAULT 'none', data JSON, is_open BOOLEAN)";

#[test]
fn values_keep_their_exact_meaning() {
    let mut database = Database::new(DDL);
    let input = "\u{feff}{\"id\": 9007199254740993, \"data\": {\"b\": 1.50, \"a\": []}}\r\n\r\n\
        {\"Title\": null, \"ID\": \"2\", \"data\": \"[1]\", \"isOpen\": \"yes\"}\r\
        {\"id\": 3.0, \"title\": \"\\u00e9\\n\", \"data\": 7, \"is_open\": false}";
    database.import(input, JsonLines).unwrap();
    let expected = "2,NULL,'[1]',true;3,'é\n','7',false;9007199254740993,'none','{\"b\": 1.50, \"a\": []}',NULL";
    assert_eq!(database.query_literals("SELECT * FROM t"), expected);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (input, expected) in [
        ("[{\"id\": 1}]", "line 1: expected a JSON object"),
        ("{\"id\": 1}\n\n{\"id\": 2,}", "line 3: invalid JSON"),
        ("{\"id\": 1} {\"id\": 2}", "line 1: invalid JSON: trailing characters"),
        ("{\"id\": 1, \"owner\": 2}", "line 1: 'owner' is not one of the columns"),
        ("{\"id\": 1, \"Id\": 2}", "line 1: column id is given twice"),
        ("{\"id\": 1.5}", "line 1: column t.id: '1.5' is not a valid INTEGER"),
        ("{\"id\": 1, \"data\": \"{\"}", "line 1: column t.data: '{' is not a valid JSON"),
        ("{\"title\": \"a\"}", "line 1: NOT NULL constraint failed: t.id"),
    ] {
        let message = Database::new(DDL).describe_rejection(input, JsonLines);
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
#[ignore = "needs the data sets in the directory ANABRANCH_TEST_DATA"]
fn data_set_real_events_keep_their_duplicates() {
    let path = anabranch_manual::get_data_set_path("tracker/events.jsonl");
    let input = std::fs::read_to_string(path).unwrap();
    let columns = "issue_id TEXT, event_type TEXT, actor TEXT, old_value TEXT, new_value TEXT, \
        comment TEXT, created_at TIMESTAMP";
    let mut database =
        Database::new(&format!("CREATE TABLE t (id INTEGER PRIMARY KEY, {columns})"));
    assert_eq!(database.import(&input, JsonLines).unwrap().row_count, 2123);

    let without_ids: String =
        input.lines().map(|line| format!("{{{}\n", line.split_once(',').unwrap().1)).collect();
    let mut database = Database::new(&format!(
        "CREATE TABLE t (id UUID PRIMARY KEY, {columns}, CONTENT KEY id ORDERED BY created_at ON DUPLICATE KEEP)"
    ));
    assert_eq!(database.import(without_ids, JsonLines).unwrap().row_count, 2123);
    let distinct = "SELECT DISTINCT issue_id, event_type, actor, old_value, new_value, comment, created_at FROM t";
    assert_eq!(database.query(distinct).len(), 2101);
}
