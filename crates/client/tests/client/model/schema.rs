//! The model's tables, its migrations, and a view of the rows that no migration changes.
//!
//! Every row has a unique `name`, by which it is followed through rekeys and splits. A comment's name
//! starts with that of its issue. Each transaction also inserts its number into `receipts`, so the
//! rows of a clone show which transactions it has. Some also insert one of many identical rows into an
//! event table, which must then have exactly one row for each of them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{ColumnType, Connection, Value};

pub const INITIAL_SCHEMA: &str = "
    CREATE TABLE issues (
      id TEXT PRIMARY KEY, name TEXT NOT NULL, title INTEGER, owner INTEGER, note INTEGER,
      views INTEGER NOT NULL DEFAULT 0 MERGE SUM, priority INTEGER MERGE MAX);
    CREATE TABLE comments (
      id TEXT PRIMARY KEY, name TEXT NOT NULL, body INTEGER, is_spam BOOLEAN NOT NULL DEFAULT FALSE,
      issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE);
    CREATE TABLE rekeyed_events (id TEXT PRIMARY KEY, kind TEXT);
    CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
    CREATE TABLE receipts (id INTEGER PRIMARY KEY);";

const EVENT_TABLES: [&str; 2] = ["events", "rekeyed_events"];

pub const INITIAL_ROWS: &str = "
    INSERT INTO issues (id, name) VALUES ('a', 'a'), ('b', 'b'), ('c', 'c');
    INSERT INTO comments VALUES ('a/0', 'a/0', NULL, FALSE, 'a'), ('b/0', 'b/0', NULL, FALSE, 'b');";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Migration {
    /// With `uses_title`, a late change of the title moves the row.
    RekeyIssues {
        uses_title: bool,
    },
    RekeyComments,
    SplitNotes,
    DeleteSpam,
    AddTable,
    AddColumn,
}

impl Migration {
    pub fn get_text(self) -> &'static str {
        match self {
            Self::RekeyIssues { uses_title: false } => "ALTER TABLE issues REKEY id FROM (name);",
            Self::RekeyIssues { uses_title: true } => {
                // Without the index, an issue that is inserted again could exist beside its former self.
                "ALTER TABLE issues REKEY id FROM (name, title);
                 CREATE UNIQUE INDEX issues_by_name ON issues (name);"
            }
            Self::RekeyComments => {
                "ALTER TABLE comments REKEY id FROM (name, body);
                 ALTER TABLE rekeyed_events REKEY id ON DUPLICATE KEEP;"
            }
            Self::SplitNotes => {
                "CREATE TABLE notes (name TEXT PRIMARY KEY, note INTEGER);
                 INSERT INTO notes SELECT name, note FROM issues;
                 ALTER TABLE issues DROP COLUMN note;"
            }
            Self::DeleteSpam => "DELETE FROM comments WHERE is_spam;",
            Self::AddTable => "CREATE TABLE unrelated (id INTEGER PRIMARY KEY);",
            Self::AddColumn => "ALTER TABLE issues ADD COLUMN unused TEXT;",
        }
    }
}

/// The number of a transaction. It is also the value that the transaction writes.
pub type WriteId = i64;

/// The rows of a clone, independent of its schema version.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub receipts: BTreeSet<WriteId>,
    /// The integer cells of each row, by the row's name and the column's.
    pub rows: BTreeMap<String, BTreeMap<String, i64>>,
    /// The values in `notes` whose issue is deleted.
    pub orphaned_notes: BTreeSet<WriteId>,
    /// Whether the notes have their own table.
    pub has_notes: bool,
}

/// Returns the table into which the transaction `id` inserts an event, if it does.
pub fn get_event_table(id: WriteId) -> Option<&'static str> {
    EVENT_TABLES.get(id as usize % 4).copied()
}

/// Returns the value that an insert gives the column `id` of `table`: NULL if that is derived.
pub fn format_key(connection: &mut Connection, table: &str, name: &str) -> String {
    let result = connection.query(&format!("SELECT id FROM {table} LIMIT 0"), &[]).unwrap();
    let is_derived = result.columns[0].column_type == Some(ColumnType::Uuid);
    if is_derived { "NULL".to_owned() } else { format!("'{name}'") }
}

pub fn has_notes_table(connection: &mut Connection) -> bool {
    connection.query("SELECT 1 FROM notes LIMIT 0", &[]).is_ok()
}

impl Contents {
    /// Also adds the name for each key to `names_by_key`. Fails if two rows have one name.
    pub fn read(
        connection: &mut Connection,
        names_by_key: &mut BTreeMap<String, String>,
    ) -> Result<Self, String> {
        let has_notes = has_notes_table(connection);
        let issues = match has_notes {
            true => "issues LEFT JOIN notes USING (name)",
            false => "issues",
        };
        let mut query =
            |sql: &str| connection.query(sql, &[]).map_err(|error| format!("{sql}: {error}"));
        let mut contents = Self { has_notes, ..Self::default() };
        for row in query("SELECT id FROM receipts")?.rows {
            contents.receipts.insert(row[0].to_string().parse().unwrap());
        }
        for table in EVENT_TABLES {
            let expected =
                contents.receipts.iter().filter(|&&id| get_event_table(id) == Some(table));
            let (expected, actual) =
                (Vec::from_iter(expected), query(&format!("SELECT 1 FROM {table}"))?.rows.len());
            if actual != expected.len() {
                return Err(format!(
                    "wrong event count: {table} has {actual} rows for {expected:?}"
                ));
            }
        }
        if has_notes {
            let sql =
                "SELECT note FROM notes WHERE note > 0 AND name NOT IN (SELECT name FROM issues)";
            for row in query(sql)?.rows {
                contents.orphaned_notes.insert(row[0].to_string().parse().unwrap());
            }
        }
        for sql in [
            &format!("SELECT id, name, title, owner, note, views, priority FROM {issues}"),
            "SELECT id, name, body, is_spam + 0 AS is_spam FROM comments",
        ] {
            let result = query(sql)?;
            for row in result.rows {
                let cells =
                    result.columns.iter().zip(&row).filter_map(|(column, value)| match value {
                        Value::Integer(integer) => Some((column.name.clone(), *integer)),
                        _ => None,
                    });
                names_by_key.insert(row[0].to_string(), row[1].to_string());
                if contents.rows.insert(row[1].to_string(), cells.collect()).is_some() {
                    return Err(format!("duplicate row: two rows have the name {}", row[1]));
                }
            }
        }
        Ok(contents)
    }
}
