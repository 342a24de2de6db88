//! The precondition of a claim: what it read, in a form that the remote can check.
//!
//! A guard is sent beside its commit and is not a part of it. The log does not store it, and no
//! merge evaluates it again once a remote has accepted the claim.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_sql::{ReadLog, ReadSet, Scan, TableReads};
use anabranch_table::{ColumnId, DuplicateRule, Key, KeyRange, RowId, TableId, TableSchema, Value};
use serde::{Deserialize, Serialize};

use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::{Branch, Changeset, Commit, History, ObservedBase, Result, RowDelta, RowWrite};

/// What must still be current for the remote to accept a claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimGuard {
    /// The rows that the claim matched, or read by their primary keys.
    pub rows: BTreeMap<RowId, RowGuard>,
    /// Its other reads. A scan without a range stands for the log, and earlier releases ignore it.
    pub scans: BTreeMap<TableId, TableReads>,
    /// Whether it matched or wrote a synced row. If not, the remote checks the guard but does not
    /// add the commit to its log, so that polling for work leaves no trace.
    pub has_matched_rows: bool,
}

/// The guard of one row, which need not exist. Its existence is always guarded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowGuard {
    /// Whether an unseen insert or delete loses the claim. Otherwise it makes the claim stale.
    pub is_matched: bool,
    /// An unseen write to one of these columns loses the claim.
    pub matched_columns: BTreeSet<ColumnId>,
    /// An unseen write to one of these columns makes the claim stale.
    pub read_columns: BTreeSet<ColumnId>,
    /// The digests of all those cells in the migrated row underneath, if the author had one.
    pub base_cells: Option<BTreeMap<ColumnId, [u8; 16]>>,
}

/// Returns the form in which [`RowGuard::base_cells`] holds `value`.
pub(crate) fn compute_cell_digest(value: &Value) -> [u8; 16] {
    ObservedBase::compute_digest(&Key::from_values([value]))
}

impl ClaimGuard {
    /// Returns the guard of a claim whose `commits` were written on `branch` by a transaction
    /// that read `read_set` and matched the rows of `matches`. Local tables are not guarded.
    pub fn new(
        history: &History,
        branch: &Branch,
        commits: &[Commit],
        matches: &ReadLog,
        read_set: ReadSet,
    ) -> Result<Self> {
        let (mut guard, version) = (Self::default(), branch.get_version());
        let schema = history.get_schema(branch, version)?;
        // Under KEEP, a concurrent insert of the same key takes nothing: it is another row.
        let is_exclusive = |(row, write): &(RowId, &RowWrite)| {
            let content_key = schema.get_table(row.table).and_then(|it| it.content_key.as_ref());
            !matches!(write.delta, RowDelta::Insert(_))
                || content_key.is_none_or(|it| it.on_duplicate != DuplicateRule::Keep)
        };
        let written_rows =
            commits.iter().flat_map(list_row_writes).filter(is_exclusive).map(|(row, _)| row);
        for row in matches.list_rows().chain(written_rows) {
            let (table, read) = (get_table(&schema, row.table)?, matches.get_read_columns(&row));
            // A merge rule declares that others write the column without taking the row.
            let has_no_rule =
                |id: &ColumnId| table.get_column(*id).is_some_and(|it| it.merge_rule.is_none());
            let columns = read.assignment.into_iter().filter(has_no_rule).chain(read.filter);
            let matched_columns = columns.filter(|id| !table.primary_key.contains(id)).collect();
            guard
                .rows
                .insert(row, RowGuard { is_matched: true, matched_columns, ..RowGuard::default() });
        }
        for (table_id, mut reads) in read_set.tables {
            let table = get_table(&schema, table_id)?;
            for scan in reads.scans.iter_mut().filter(|scan| scan.index.is_none()) {
                guard.take_point_reads(table, scan);
            }
            reads.scans.retain(|scan| scan.keys.count_ranges() > 0);
            if !reads.scans.is_empty() && !table.is_local {
                reads.apply_range_limit();
                guard.scans.insert(table_id, reads);
            }
        }
        if read_set.has_read_log
            && let Some(table) = schema.tables.values().find(|table| !table.is_local)
        {
            let mut reads = ReadSet::default();
            reads.record_whole_rows(table, &[]);
            guard.scans.extend(reads.tables);
            guard.scans.entry(table.id).or_default().scans.push(Scan::default());
        }
        guard.rows.retain(|row, _| schema.get_table(row.table).is_some_and(|it| !it.is_local));
        guard.has_matched_rows = commits.iter().any(|it| !it.changesets.is_empty())
            || guard.rows.values().any(|it| it.is_matched);
        for (row, row_guard) in &mut guard.rows {
            let Some(base_row) = history.get_base_row(branch, version, row)? else { continue };
            let (table, cells) =
                (get_table(&schema, row.table)?, row_guard.base_cells.insert([].into()));
            for &column in row_guard.matched_columns.union(&row_guard.read_columns) {
                cells.insert(
                    column,
                    compute_cell_digest(&base_row[get_column_index(table, column)?]),
                );
            }
        }
        Ok(guard)
    }

    /// Returns whether every unseen commit makes the claim stale, also one without writes.
    pub(crate) fn has_read_log(&self) -> bool {
        self.scans.values().flat_map(|reads| &reads.scans).any(|it| it.keys.count_ranges() == 0)
    }

    /// Returns the guard of a claim of release 0.1.0, which stored it in the commit's writes.
    pub fn from_guarded_columns(claim: &Commit) -> Self {
        let mut guard = Self { has_matched_rows: true, ..Self::default() };
        for (row, RowWrite { guarded_columns, observed_base, .. }) in list_row_writes(claim) {
            let get_digests = |base: &ObservedBase| {
                base.cells
                    .iter()
                    .map(|(column, value)| (*column, compute_cell_digest(value)))
                    .collect()
            };
            let row_guard = RowGuard {
                is_matched: true,
                matched_columns: guarded_columns.iter().copied().collect(),
                read_columns: BTreeSet::new(),
                base_cells: observed_base.as_ref().map(get_digests),
            };
            guard.rows.insert(row, row_guard);
        }
        guard
    }

    /// Moves each range of `scan` that is one whole primary key to [`Self::rows`]. The remote checks
    /// such a row with an index lookup, however many commits the claim has missed.
    fn take_point_reads(&mut self, table: &TableSchema, scan: &mut Scan) {
        for range in std::mem::take(&mut scan.keys).into_ranges() {
            let key = Key::from_slice(&range.start);
            if range == KeyRange::from_encoded_prefix(&key) && table.decode_key(&key).is_ok() {
                let row_guard = self.rows.entry(RowId { table: table.id, key }).or_default();
                let columns = scan.columns.iter().filter(|id| !table.primary_key.contains(id));
                row_guard.read_columns.extend(columns);
            } else {
                scan.keys.add_range(range);
            }
        }
    }
}

fn list_row_writes(commit: &Commit) -> impl Iterator<Item = (RowId, &RowWrite)> {
    commit.changesets.iter().flat_map(Changeset::list_row_writes)
}
