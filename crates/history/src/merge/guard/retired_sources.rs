//! The conservative rule for a row whose lineage a retirement has released, if its author recorded no
//! origins: every row of a source table may be its source.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anabranch_table::{ColumnId, SchemaVersion, TableId};
use itertools::Itertools;

use super::path::{Cells, PathReader, View};
use crate::merge::row::RowMerger;
use crate::merge::visit_entries;
use crate::omitted_write::WriteSummary;
use crate::stamp::Stamp;
use crate::{Commit, Entry, Result, TableWrites};

/// For each table of each version, the columns from which later migrations derive some cells and keys.
type InputColumns = BTreeMap<(SchemaVersion, TableId), Vec<ColumnId>>;

/// The commits that may take a key or a value from a row of a retired version.
struct RetiredCommits {
    delivered: Vec<Stamp>,
    /// The grafts of undeliverable commits, whose writes only their descendants had.
    grafts: Vec<Stamp>,
}

/// Caches the scans of the log, which do not depend on the row.
#[derive(Default)]
pub(super) struct RetiredSources {
    by_inputs: RefCell<BTreeMap<(u64, InputColumns), RetiredCommits>>,
}

impl RetiredSources {
    /// Returns whether another row may have had the key and the values of the base's `cells` in `view`.
    pub fn may_differ(&self, paths: PathReader, cells: &Cells, view: View) -> Result<bool> {
        let (key, mut cache) =
            ((paths.first_position, list_inputs(paths, cells)?), self.by_inputs.borrow_mut());
        if !cache.contains_key(&key) {
            cache.insert(key.clone(), scan_commits(paths, &key.1)?);
        }
        let RetiredCommits { delivered, grafts } = &cache[&key];
        Ok(!delivered.iter().all(view) || grafts.iter().any(view))
    }
}

fn list_inputs(paths: PathReader, cells: &Cells) -> Result<InputColumns> {
    let (rows, mut inputs) = (paths.rows, InputColumns::new());
    let mut tables = BTreeMap::from([(cells.row.table, cells.columns.clone())]);
    for version in (2..=cells.version.0).rev().map(SchemaVersion) {
        let previous = rows.history.get_schema(rows.branch, SchemaVersion(version.0 - 1))?;
        let lineage_map = &rows.history.get_record(rows.branch, version)?.lineage_map;
        for (table, columns) in std::mem::take(&mut tables) {
            let sources = lineage_map.find_distinct_source_tables([table].into());
            for &source in previous
                .tables
                .keys()
                .filter(|it| sources.as_ref().is_none_or(|all| all.contains(it)))
            {
                tables.entry(source).or_default().extend(rows.list_input_columns(
                    version,
                    [table, source],
                    &columns,
                )?);
            }
        }
        inputs.extend(
            tables.iter().map(|(&table, columns)| ((previous.version, table), columns.clone())),
        );
    }
    Ok(inputs)
}

fn scan_commits(paths: PathReader, inputs: &InputColumns) -> Result<RetiredCommits> {
    let (reader, mut found) =
        (paths.rows.reader, RetiredCommits { delivered: Vec::new(), grafts: Vec::new() });
    visit_entries(reader.nodes, reader.branch, paths.first_position, |entry| {
        for (stamp, commit) in entry.list_stamped_commits() {
            if may_release_value(commit, inputs) {
                found.delivered.push(stamp);
            }
        }
        found.grafts.extend(list_grafts(entry, paths.first_position, inputs));
    })?;
    for graft in list_grafts(paths.rows.entry, paths.first_position, inputs) {
        if may_have_omitted_writes(paths.rows, &graft)? {
            found.grafts.push(graft);
        }
    }
    Ok(found)
}

/// Returns whether the author of a write may have had the writes that the incoming `graft` omits. One who had
/// pulled the entry that made them undeliverable had only the graft.
fn may_have_omitted_writes(rows: &RowMerger, graft: &Stamp) -> Result<bool> {
    let omitted = &rows.entry.commits[(graft.position - rows.entry.first_position) as usize];
    let versions = omitted.commit.omitted_writes.iter().map(|it| it.version).unique().collect_vec();
    for (stamp, commit) in rows.entry.list_stamped_commits() {
        if stamp.descends_from(graft) && commit.list_affected_changesets().next().is_some() {
            for &version in &versions {
                if rows.is_after_barrier(commit, version)? != Some(true) {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

fn list_grafts(entry: &Entry, first_position: u64, inputs: &InputColumns) -> Vec<Stamp> {
    let is_affecting = |(stamp, commit): &(Stamp, &Commit)| {
        stamp.position >= first_position
            && commit.omitted_writes.iter().any(|write| {
                inputs
                    .get(&(write.version, write.table))
                    .is_some_and(|it| write.summary.may_write(it))
            })
    };
    entry.list_stamped_commits().filter(is_affecting).map(|(stamp, _)| stamp).collect()
}

/// Returns whether `commit` may remove a row of `inputs` or update one of their columns.
fn may_release_value(commit: &Commit, inputs: &InputColumns) -> bool {
    commit.list_affected_changesets().enumerate().any(|(index, changeset)| {
        let is_amendment = index >= commit.changesets.len();
        changeset.tables.iter().any(|(table, writes)| {
            let Some(columns) = inputs.get(&(changeset.version, *table)) else { return false };
            match writes {
                TableWrites::Bulk(write) => is_amendment || !write.before.is_empty(),
                TableWrites::Rows(writes) => {
                    writes.iter().any(|write| match WriteSummary::from_delta(&write.delta) {
                        WriteSummary::Insert => is_amendment,
                        summary => write.is_structural() || summary.may_write(columns),
                    })
                }
            }
        })
    })
}
