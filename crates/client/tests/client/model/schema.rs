//! The model's tables, its migrations, and a view of the rows that no migration changes.
//!
//! Every row has a unique `name`, by which it is followed through rekeys and splits. A comment's name
//! starts with that of its issue. Each transaction also inserts its number into `receipts`, so the
//! rows of a clone show which transactions it has.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{Connection, Value};

pub const INITIAL_SCHEMA: &str = "
    CREATE TABLE issues (
      id TEXT PRIMARY KEY, name TEXT NOT NULL, title INTEGER, owner INTEGER, note INTEGER,
      views INTEGER NOT NULL DEFAULT 0 MERGE SUM, priority INTEGER MERGE MAX);
    CREATE TABLE comments (
      id TEXT PRIMARY KEY, name TEXT NOT NULL, body INTEGER, is_spam BOOLEAN NOT NULL DEFAULT FALSE,
      issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE);
    CREATE TABLE receipts (id INTEGER PRIMARY KEY);";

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
                "ALTER TABLE issues REKEY id FROM (name, title);"
            }
            Self::RekeyComments => "ALTER TABLE comments REKEY id FROM (name, body);",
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
        let issues = match has_notes_table(connection) {
            true => "issues LEFT JOIN notes USING (name)",
            false => "issues",
        };
        let mut query =
            |sql: &str| connection.query(sql, &[]).map_err(|error| format!("{sql}: {error}"));
        let mut contents = Self::default();
        for row in query("SELECT id FROM receipts")?.rows {
            contents.receipts.insert(row[0].to_string().parse().unwrap());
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
