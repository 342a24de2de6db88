//! The tables of the token model, and a view of their rows that no migration changes.
//!
//! Every row has an immutable `token`. Keys and references change, so a snapshot finds each row by
//! its token and replaces each reference with the token of the row that it leads to.

use std::collections::BTreeMap;

use anabranch_client::{Connection, Value};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub type Token = i64;

pub const INITIAL_SCHEMA: &str = "
    CREATE TABLE projects (id INTEGER PRIMARY KEY, token INTEGER NOT NULL, slug INTEGER UNIQUE,
      title INTEGER, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE users (id INTEGER PRIMARY KEY, token INTEGER NOT NULL, slug INTEGER UNIQUE,
      title INTEGER, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, token INTEGER NOT NULL, slug INTEGER UNIQUE,
      title INTEGER, views INTEGER NOT NULL DEFAULT 0 MERGE SUM,
      project INTEGER NOT NULL REFERENCES projects ON DELETE CASCADE ON UPDATE CASCADE,
      owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE);
    CREATE TABLE watches (
      issue INTEGER NOT NULL REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
      watcher INTEGER NOT NULL REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE,
      token INTEGER NOT NULL, title INTEGER, views INTEGER NOT NULL DEFAULT 0 MERGE SUM,
      PRIMARY KEY (issue, watcher));
    CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY);
    CREATE LOCAL TABLE note_totals (id INTEGER PRIMARY KEY, total INTEGER NOT NULL MERGE SUM);";

pub const INITIAL_ROWS: &str = "
    INSERT INTO projects (id, token, slug) VALUES (1, 101, 1), (2, 102, NULL);
    INSERT INTO users (id, token, slug) VALUES (1, 201, 1), (2, 202, 2);
    INSERT INTO issues (id, token, slug, project, owner)
      VALUES (1, 301, 1, 1, 1), (2, 302, NULL, 1, NULL), (3, 303, 2, 2, 2);
    INSERT INTO watches (issue, watcher, token) VALUES (1, 1, 401), (1, 2, 402), (3, 1, 403);";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Projects,
    Users,
    Issues,
    Watches,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Column {
    Id,
    Slug,
    Title,
    Project,
    Owner,
    Issue,
    Watcher,
}

impl Table {
    /// Parents come before their children.
    pub const ALL: [Self; 4] = [Self::Projects, Self::Users, Self::Issues, Self::Watches];

    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// Returns the columns other than `token` and `views`.
    pub fn list_columns(self) -> &'static [Column] {
        use Column::*;
        match self {
            Self::Projects | Self::Users => &[Id, Slug, Title],
            Self::Issues => &[Id, Slug, Title, Project, Owner],
            Self::Watches => &[Issue, Watcher, Title],
        }
    }

    pub fn list_key_columns(self) -> &'static [Column] {
        if self == Self::Watches { &[Column::Issue, Column::Watcher] } else { &[Column::Id] }
    }
}

impl Column {
    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn get_parent_table(self) -> Option<Table> {
        match self {
            Self::Project => Some(Table::Projects),
            Self::Owner | Self::Watcher => Some(Table::Users),
            Self::Issue => Some(Table::Issues),
            Self::Id | Self::Slug | Self::Title => None,
        }
    }

    pub fn cascades_deletes(self) -> bool {
        self.get_parent_table().is_some() && self != Self::Owner
    }
}

/// [`Migration::OffsetKeys`] adds this to each key, and a snapshot removes it.
pub const KEY_OFFSET: i64 = 1000;

/// A migration that changes no snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Migration {
    AddColumns,
    /// Rewrites the keys of a table that has an `id`, and the references to them.
    OffsetKeys(Table),
    RebuildWatches,
}

impl Migration {
    pub fn format_text(self) -> String {
        match self {
            Self::AddColumns => "ALTER TABLE issues ADD COLUMN unused TEXT;
                 ALTER TABLE notes ADD COLUMN unused TEXT;"
                .into(),
            Self::OffsetKeys(table) => {
                format!("UPDATE {} SET id = id + {KEY_OFFSET};", table.get_name())
            }
            Self::RebuildWatches => "CREATE TABLE rebuilt (
                   issue INTEGER NOT NULL REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
                   watcher INTEGER NOT NULL REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE,
                   token INTEGER NOT NULL, title INTEGER,
                   views INTEGER NOT NULL DEFAULT 0 MERGE SUM, PRIMARY KEY (issue, watcher));
                 INSERT INTO rebuilt SELECT issue, watcher, token, title, views FROM watches;
                 DROP TABLE watches;
                 ALTER TABLE rebuilt RENAME TO watches;"
                .into(),
        }
    }
}

/// A table and the values of a primary key.
pub type RowKey = (Table, Vec<i64>);

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub key: RowKey,
    /// The values as they are stored.
    pub stored_cells: BTreeMap<Column, Option<i64>>,
    /// The same, with the parent's token for each reference.
    pub cells: BTreeMap<Column, Option<i64>>,
    pub views: i64,
}

pub type Snapshot = BTreeMap<Token, Row>;

pub fn to_integer(value: &Value) -> Option<i64> {
    if let Value::Integer(integer) = value { Some(*integer) } else { None }
}

/// Fails if two rows have one token, or if a row violates a constraint.
pub fn read_snapshot(connection: &mut Connection) -> Result<Snapshot, String> {
    let mut snapshot = Snapshot::new();
    for table in Table::ALL {
        let names = table.list_columns().iter().map(|column| column.get_name()).join(", ");
        let sql = format!("SELECT token, views, {names} FROM {}", table.get_name());
        let result = connection.query(&sql, &[]).map_err(|error| format!("failed read: {error}"));
        for values in result?.rows {
            let values = values.iter().map(to_integer).collect_vec();
            let (token, views) = (values[0].unwrap(), values[1].unwrap());
            let row = create_row(&snapshot, table, &values[2..], views)
                .map_err(|column| format!("property 2, dangling reference: {token} {column:?}"))?;
            let slug = row.cells.get(&Column::Slug).copied().flatten();
            let has_slug = |it: &Row| it.key.0 == table && it.cells[&Column::Slug] == slug;
            if slug.is_some() && snapshot.values().any(has_slug) {
                return Err(format!("property 1, duplicate slug: {token}"));
            }
            if snapshot.insert(token, row).is_some() {
                return Err(format!("property 1, duplicate token: {token}"));
            }
        }
    }
    Ok(snapshot)
}

/// Returns the column whose parent is not in `parents` as the error.
fn create_row(
    parents: &Snapshot,
    table: Table,
    values: &[Option<i64>],
    views: i64,
) -> Result<Row, Column> {
    let (mut stored_cells, mut cells) = (BTreeMap::new(), BTreeMap::new());
    for (&column, &value) in table.list_columns().iter().zip(values) {
        let value = value.map(|it| if column == Column::Title { it } else { it % KEY_OFFSET });
        stored_cells.insert(column, value);
        let cell = match column.get_parent_table().zip(value) {
            Some((parent_table, id)) => {
                let parent = parents.iter().find(|(_, row)| row.key == (parent_table, vec![id]));
                Some(*parent.ok_or(column)?.0)
            }
            None => value,
        };
        cells.insert(column, cell);
    }
    let key = table.list_key_columns().iter().map(|column| stored_cells[column].unwrap());
    Ok(Row { key: (table, key.collect()), stored_cells, cells, views })
}

pub fn format_snapshot(snapshot: &Snapshot) -> String {
    let format_row = |(token, row): (&Token, &Row)| {
        let cells = row.cells.iter().filter_map(|(column, value)| {
            value.map(|value| format!("{}={value}", column.get_name()))
        });
        let views = (row.views != 0).then(|| format!("views={}", row.views));
        format!("{token}({})", cells.chain(views).join(" "))
    };
    snapshot.iter().map(format_row).join(" ")
}
