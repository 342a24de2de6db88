//! The expected final rows, from a replay of the run in plain SQLite.
//!
//! A commit written at version `v` applies before migration `v + 1`, whenever it arrived, so the
//! replay is: commits of version 1, migration 2, commits of version 2, and so on. SQLite holds only
//! the rows that the run touched; the others come from the generator. Tables are compared as
//! multisets, without content keys, through order-independent checksums.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use rayon::prelude::*;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use crate::dataset::Dataset;
use crate::dataset::row::Row;
use crate::dataset::schema::{FINAL_VERSION, Table, remove_merge_rules};
use crate::workload::edit::Edit;

const SCHEMA: &str = "
    CREATE TABLE issues (
      id TEXT PRIMARY KEY, title TEXT, description TEXT, status TEXT DEFAULT 'open',
      priority INTEGER, assignee TEXT, created_at TEXT, updated_at TEXT,
      view_count INTEGER DEFAULT 0);
    CREATE TABLE dependencies (issue_id, depends_on_id, kind, created_by, created_at);
    CREATE TABLE comments (issue_id TEXT, author, body, created_at);
    CREATE INDEX comments_by_issue ON comments (issue_id);
    CREATE TABLE events (id, issue_id, kind, actor, old_value, new_value, created_at TEXT);
    CREATE INDEX events_by_time ON events (created_at);
    CREATE TABLE agents (
      id INTEGER PRIMARY KEY, last_sequence INTEGER, commit_count INTEGER, finished_count INTEGER);";

/// Rows are divided by hash into this many checksums, so that a mismatch is narrowed to few rows.
const BUCKET_COUNT: usize = 1024;
const EXAMPLE_ROW_COUNT: usize = 3;

/// Calls its argument for each row of a table.
pub type RowSource<'a> = &'a dyn Fn(&mut dyn FnMut(&Row)) -> Result<()>;

/// The sum of the row hashes in each bucket.
struct Checksums(Vec<u128>);

impl Checksums {
    fn new() -> Self {
        Self(vec![0; BUCKET_COUNT])
    }

    fn hash_row(row: &Row) -> (usize, u128) {
        let hash = xxhash_rust::xxh3::xxh3_128(row.get_bytes());
        ((hash >> 64) as usize % BUCKET_COUNT, hash)
    }

    fn add_row(&mut self, row: &Row) {
        let (bucket, hash) = Self::hash_row(row);
        self.0[bucket] = self.0[bucket].wrapping_add(hash);
    }

    fn merge_checksums(self, other: Self) -> Self {
        Self(self.0.iter().zip(other.0).map(|(sum, other)| sum.wrapping_add(other)).collect())
    }
}

pub struct Replay<'a> {
    connection: Connection,
    untouched: UntouchedRows<'a>,
}

/// The generated rows that SQLite does not hold.
struct UntouchedRows<'a> {
    dataset: &'a Dataset,
    touched_issues: BTreeSet<u64>,
    touched_events: BTreeSet<u64>,
    comment_counts: Vec<u32>,
}

impl UntouchedRows<'_> {
    fn is_touched(&self, table: Table, index: u64) -> bool {
        match table {
            Table::Issues => self.touched_issues.contains(&index),
            Table::Dependencies => false,
            // Migration 3 counts the comments of a touched issue.
            Table::Comments => {
                self.touched_issues.contains(&self.dataset.get_commented_issue(index))
            }
            Table::Events => self.touched_events.contains(&index),
            Table::Agents => true,
        }
    }

    /// Replaces `row` with generated row `index` at the final version, if it is untouched.
    fn generate_final_row(&self, table: Table, index: u64, row: &mut Row) -> bool {
        if self.is_touched(table, index) {
            return false;
        }
        self.dataset.generate_row(table, index, row);
        match table {
            Table::Events => row.remove_first_cell(),
            Table::Issues if self.dataset.profile.has_merge_rules() => {
                row.push_value(self.comment_counts[index as usize]);
            }
            Table::Issues => {
                let title_length = row.iter_cells().nth(1).flatten().map_or(0, <[u8]>::len);
                row.push_value(title_length);
            }
            _ => {}
        }
        true
    }
}

impl<'a> Replay<'a> {
    /// Replays `edits`, each with the version at which it was written, in each agent's order.
    pub fn run(dataset: &'a Dataset, edits: &[(u32, &Edit)]) -> Result<Self> {
        let untouched = UntouchedRows {
            dataset,
            touched_issues: edits.iter().map(|(_, edit)| edit.issue).collect(),
            touched_events: edits.iter().flat_map(|(_, edit)| &edit.events).copied().collect(),
            comment_counts: dataset.count_comments(),
        };
        let connection =
            create_database(dataset, |table, index| untouched.is_touched(table, index))?;
        for version in 1..=FINAL_VERSION {
            apply_migration(&connection, dataset, version)?;
            for (_, edit) in edits.iter().filter(|(edit_version, _)| *edit_version == version) {
                connection.execute_batch(&edit.sql)?;
            }
        }
        Ok(Self { connection, untouched })
    }

    /// Fails, with example rows, unless `actual` yields exactly the expected rows of `table`.
    pub fn compare_table(&self, table: Table, actual: RowSource) -> Result<()> {
        let untouched = &self.untouched;
        let indexes = 0..untouched.dataset.get_row_count(table);
        let add_generated_row = |(mut checksums, mut row): (Checksums, Row), index| {
            if untouched.generate_final_row(table, index, &mut row) {
                checksums.add_row(&row);
            }
            (checksums, row)
        };
        let mut expected_sums = (indexes.clone().into_par_iter())
            .fold(|| (Checksums::new(), Row::default()), add_generated_row)
            .map(|(checksums, _)| checksums)
            .reduce(Checksums::new, Checksums::merge_checksums);
        visit_table(&self.connection, table, &mut |row| expected_sums.add_row(row))?;
        let mut actual_sums = Checksums::new();
        actual(&mut |row| actual_sums.add_row(row))?;

        let differing_buckets =
            (0..BUCKET_COUNT).filter(|&i| expected_sums.0[i] != actual_sums.0[i]);
        let buckets: Vec<usize> = differing_buckets.take(2 * EXAMPLE_ROW_COUNT).collect();
        if buckets.is_empty() {
            return Ok(());
        }
        // A second pass counts each row of those buckets: -1 if expected, +1 if present.
        let mut balances = std::collections::BTreeMap::<Row, i64>::new();
        let mut count_row = |row: &Row, change: i64| {
            if buckets.contains(&Checksums::hash_row(row).0) {
                *balances.entry(row.clone()).or_default() += change;
            }
        };
        let mut row = Row::default();
        for index in indexes {
            if untouched.generate_final_row(table, index, &mut row) {
                count_row(&row, -1);
            }
        }
        visit_table(&self.connection, table, &mut |row| count_row(row, -1))?;
        actual(&mut |row| count_row(row, 1))?;
        let list_examples = |sign: i64| -> Vec<String> {
            let rows = balances.iter().filter(|(_, balance)| balance.signum() == sign);
            rows.take(EXAMPLE_ROW_COUNT).map(|(row, _)| row.format_csv()).collect()
        };
        let (missing, unexpected) = (list_examples(-1), list_examples(1));
        bail!("{} lacks {missing:?} and has unexpected {unexpected:?}", table.get_name())
    }
}

/// Returns a temporary database at version 1, with the generated rows that `is_loaded` selects.
pub fn create_database(
    dataset: &Dataset,
    is_loaded: impl Fn(Table, u64) -> bool,
) -> Result<Connection> {
    let connection = Connection::open("")?;
    connection.execute_batch("PRAGMA journal_mode = OFF; PRAGMA cache_size = -1000000; BEGIN")?;
    connection.execute_batch(SCHEMA)?;
    let mut row = Row::default();
    for table in Table::ALL {
        let placeholders = vec!["?"; table.get_generated_columns().split(',').count()].join(",");
        let sql = format!("INSERT INTO {} VALUES ({placeholders})", table.get_name());
        let mut statement = connection.prepare(&sql)?;
        for index in (0..dataset.get_row_count(table)).filter(|&index| is_loaded(table, index)) {
            dataset.generate_row(table, index, &mut row);
            let cells = row.iter_cells().map(|cell| cell.map(String::from_utf8_lossy));
            statement.execute(params_from_iter(cells))?;
        }
    }
    Ok(connection)
}

pub fn apply_migration(connection: &Connection, dataset: &Dataset, version: u32) -> Result<()> {
    let sql = match version {
        1 => return Ok(()),
        // Content keys are not compared, so the rekey amounts to dropping the old key.
        2 => "ALTER TABLE events DROP COLUMN id".to_owned(),
        _ => remove_merge_rules(&dataset.profile.list_migrations()[version as usize - 1].1),
    };
    Ok(connection.execute_batch(&sql)?)
}

pub fn visit_table(
    connection: &Connection,
    table: Table,
    visit: &mut dyn FnMut(&Row),
) -> Result<()> {
    let mut statement = connection.prepare(&format!("SELECT * FROM {}", table.get_name()))?;
    let column_count = statement.column_count();
    let (mut results, mut row) = (statement.query([])?, Row::default());
    while let Some(result) = results.next()? {
        row.clear();
        for column in 0..column_count {
            match result.get_ref(column)? {
                ValueRef::Null => row.push_null(),
                ValueRef::Integer(value) => row.push_value(value),
                ValueRef::Text(text) => row.push_with(|cell| cell.extend_from_slice(text)),
                value => bail!("the replay has a value of type {}", value.data_type()),
            }
        }
        visit(&row);
    }
    Ok(())
}
