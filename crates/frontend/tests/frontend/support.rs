//! One set of tables, as a schema and as a plain SQLite database.

use anabranch_frontend::quote_identifier;
use anabranch_table::{ColumnType, Schema, View};
use rusqlite::Connection;
use rusqlite::config::DbConfig;

type Columns = [(&'static str, ColumnType); 3];

/// The tables share column names with different types, and one column is named like a keyword.
const TABLES: [(&str, Columns, &str); 3] = {
    use ColumnType::{Integer, Real, Text};
    [
        (
            "t",
            [("a", Integer), ("b", Text), ("c", Integer)],
            "(1, 'x', 2), (2, '1', NULL), (0, 'X', 2)",
        ),
        ("u", [("a", Integer), ("b", Integer), ("d", Real)], "(2, 1, 0.5), (3, NULL, 2.0)"),
        (
            "w",
            [("a", Integer), ("e", Text), ("true", Integer)],
            "(3, 'x', 0), (4, '2', 7), (1, NULL, 0)",
        ),
    ]
};
const VIEW: &str = "WITH u AS (SELECT c, a FROM t) SELECT c AS a, a AS b, 1 AS f FROM u";

pub fn create_schema() -> Schema {
    let mut schema = Schema::default();
    for (name, columns, _) in TABLES {
        let table = schema.add_table(name);
        for (name, column_type) in columns {
            table.add_column(name, column_type);
        }
    }
    schema.views.push(View { name: "v".into(), column_names: Vec::new(), query: VIEW.into() });
    schema
}

pub fn open_sqlite() -> Connection {
    let sqlite = Connection::open_in_memory().unwrap();
    sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false).unwrap();
    for (name, columns, rows) in TABLES {
        let columns = columns.map(|(name, known)| format!("{} {known}", quote_identifier(name)));
        let columns = columns.join(", ");
        let script = format!(
            "CREATE TABLE {name} ({columns}, PRIMARY KEY (a)) WITHOUT ROWID;
            INSERT INTO {name} VALUES {rows}"
        );
        sqlite.execute_batch(&script).unwrap();
    }
    sqlite.execute_batch(&format!("CREATE VIEW v AS {VIEW}")).unwrap();
    sqlite
}
