//! Finds surplus copies. A moved row must have one live copy, or none if it was reverted.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anabranch_table::{RowId, TableSchema};

use crate::compute_copy_identity;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, list_amended_writes};
use crate::merge::cell::DecodedWrite;
use crate::merge::row::RowMerger;
use crate::merge::visit_entries;
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, CommitId, Entry, Result, WriteKind};

/// Copies of one row, each with the commit that made it.
type Copies = Vec<(Stamp, RowId)>;

/// The row that a copy was made of, and the commits whose writes make up the copy.
type CopySource = (RowId, BTreeSet<CommitId>);

/// The source of each copy, by its separating commit and its identity.
#[derive(Default)]
pub(super) struct MovedWrites(HashMap<CommitId, HashMap<[u8; 16], CopySource>>);

impl MovedWrites {
    /// Returns whether `other` is a copy of the same row as `copy`, whose commit had all of the same
    /// writes and amendments of that row, and more. `incoming` is the entry that is being merged.
    pub fn is_outdated(
        &mut self,
        rows: &RowMerger,
        incoming: &Entry,
        copy: &DecodedWrite,
        other: &DecodedWrite,
    ) -> Result<bool> {
        let WriteKind::Copy(identity) = copy.write.kind else { return Ok(false) };
        for stamp in [&copy.stamp, &other.stamp] {
            self.index_commit(rows, incoming, stamp)?;
        }
        let sources = [copy, other].map(|it| self.0[&it.stamp.id].get(&identity));
        let [Some((row, writers)), Some((_, other_writers))] = sources else { return Ok(false) };
        let schema = rows.history.get_schema(rows.branch, rows.version)?;
        let (table, position) =
            (get_table(&schema, row.table)?, copy.stamp.position.min(other.stamp.position));
        let mut moved = list_amended_writes(rows.reader, rows.version, table, &row.key, position)?;
        moved.retain(|it| writers.contains(&it.target.id) || other_writers.contains(&it.target.id));
        let has_missed = |first: &Stamp, second: &Stamp| {
            let mut stamps = moved.iter().flat_map(AmendedWrite::list_commits);
            stamps.any(|it| second.descends_from(it) && !first.includes(it))
        };
        Ok(has_missed(&copy.stamp, &other.stamp) && !has_missed(&other.stamp, &copy.stamp))
    }

    fn index_commit(&mut self, rows: &RowMerger, incoming: &Entry, stamp: &Stamp) -> Result<()> {
        if self.0.contains_key(&stamp.id) {
            return Ok(());
        }
        let mut writers = BTreeMap::<RowId, BTreeSet<CommitId>>::new();
        let mut add_entry = |entry: &Entry| {
            let commits = entry.commits.iter().filter(|it| it.commit.id() == stamp.id);
            for amendment in commits.flat_map(|it| &it.commit.amendments) {
                if (amendment.kind, amendment.writes.version)
                    == (AmendmentKind::Retract, rows.version)
                {
                    for (row, _) in amendment.writes.list_row_writes() {
                        writers.entry(row).or_default().insert(amendment.target);
                    }
                }
            }
        };
        visit_entries(rows.reader.nodes, rows.reader.branch, stamp.position, &mut add_entry)?;
        add_entry(incoming);
        // Only the identity that the row's insert gives is ever looked up.
        let copies = writers.iter().flat_map(|(row, ids)| {
            ids.iter().map(|&id| (compute_copy_identity(row, id), (row.clone(), ids.clone())))
        });
        self.0.insert(stamp.id, copies.collect());
        Ok(())
    }
}

/// If `write` is a copy, returns the other live copies of its row that its commit did not have.
pub(super) fn list_other_copies(
    rows: &RowMerger,
    table: &TableSchema,
    write: &DecodedWrite,
) -> Result<Copies> {
    let WriteKind::Copy(identity) = write.write.kind else { return Ok(Vec::new()) };
    let mut copies =
        rows.reader.list_copies(rows.version, &identity, write.stamp.ancestors.get_prefix())?;
    copies.retain(|(stamp, _)| !write.stamp.includes(stamp));
    select_live_copies(rows, table, copies)
}

/// Returns the live copies of the `amended` inserts of `row` that are concurrent with a revert.
pub(super) fn list_reverted_copies(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    amended: &[AmendedWrite],
) -> Result<Copies> {
    let RowMerger { reader, version, .. } = *rows;
    let mut reverted = Vec::new();
    for insert in amended.iter().filter(|it| it.is_amended_since(reader.branch.end_position)) {
        if insert.column.is_some() || insert.list_retractions().len() < 2 {
            continue;
        }
        let identity = read_identity(rows, table, row, &insert.target)?;
        let copies =
            reader.list_copies(version, &identity, insert.target.ancestors.get_prefix())?;
        let mut reverts = Vec::from_iter(insert.list_retractions().into_iter().cloned());
        for (copy, row) in &copies {
            let amended = list_amended_writes(reader, version, table, &row.key, copy.position)?;
            let amended = amended.iter().filter(|it| it.target == *copy);
            reverts.extend(amended.flat_map(AmendedWrite::list_retractions).cloned());
        }
        // Unlike a revert, a separating commit makes or confirms another copy.
        reverts.retain(|revert| copies.iter().all(|(stamp, _)| stamp != revert));
        reverted.extend(copies.into_iter().filter(|(copy, _)| {
            reverts.iter().any(|revert| !revert.includes(copy) && !copy.includes(revert))
        }));
    }
    select_live_copies(rows, table, reverted)
}

/// Returns the identity of the row that the commit `insert` inserted as `row`.
fn read_identity(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    insert: &Stamp,
) -> Result<[u8; 16]> {
    let filter = WriteFilter {
        is_included: &|position, _| position == insert.position,
        ..WriteFilter::from_position(insert.position)
    };
    let write = rows.get_writes().select_all(rows.version, table, &row.key, filter)?.pop();
    Ok(match write.map(|it| it.write.kind) {
        Some(WriteKind::Copy(identity)) => identity,
        _ => compute_copy_identity(row, insert.id),
    })
}

fn select_live_copies(rows: &RowMerger, table: &TableSchema, copies: Copies) -> Result<Copies> {
    let mut live = Vec::new();
    for (stamp, row) in copies {
        let writes = rows.list_writes(rows.version, table, &row.key, stamp.position)?;
        if writes.first().is_some_and(|it| it.stamp == stamp) {
            live.push((stamp, row));
        }
    }
    Ok(live)
}
