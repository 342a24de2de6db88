//! Finds the content keys under which two sides hold different rows.

use std::collections::BTreeMap;

use anabranch_table::{DuplicateRule, Row, RowId, TableSchema};
use itertools::{Itertools, iproduct};
use parking_lot::Mutex;

use super::copies::{list_other_copies, list_reverted_copies};
use crate::base_view::BaseView;
use crate::merge::amended::AmendedWrite;
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::merge::reinsert::{has_unseen_removal_of_sources, is_reinsert};
use crate::merge::row::RowMerger;
use crate::stamp::{Stamp, find_heads};
use crate::{Entry, Result, TableWrites, WriteKind};

/// Two rows that have one key.
pub(super) enum Collision<'a> {
    /// Two concurrent inserts, in position order.
    Inserts([&'a DecodedWrite; 2]),
    /// An insert, and a migrated row that its author did not have.
    Base(&'a DecodedWrite),
}

/// The keys that one merge of a version has found to collide.
pub(crate) struct Collisions {
    max_count: usize,
    /// For each key, the position of the first write that the merge evaluated.
    first_positions: Mutex<BTreeMap<RowId, u64>>,
    /// The incoming log entries, and the incoming commits that release 0.1.0 wrote.
    headers: Vec<Stamp>,
    legacy_commits: Vec<Stamp>,
}

impl Collisions {
    /// Returns a collector that stops after one key more than `max_count`, for the merge of `entry`.
    pub fn new(max_count: usize, entry: &Entry) -> Self {
        let is_legacy = |(_, writes): &(_, TableWrites)| match writes {
            TableWrites::Rows(writes) => writes.first().is_some_and(|it| it.kind.is_legacy()),
            TableWrites::Bulk(write) => write.is_legacy,
        };
        let (mut headers, mut legacy_commits) = (Vec::new(), Vec::new());
        for (stamp, commit) in entry.list_stamped_commits() {
            if commit.is_header() {
                headers.push(stamp);
            } else if commit.changesets.iter().flat_map(|it| &it.tables).any(is_legacy) {
                legacy_commits.push(stamp);
            }
        }
        Self { max_count, first_positions: Mutex::default(), headers, legacy_commits }
    }

    /// Returns a collision among the live `writes` to `row`. A write whose author had both rows has
    /// accepted them as one, and so has release 0.1.0 if it has merged them.
    pub(super) fn find_collision<'a>(
        &self,
        rows: &RowMerger,
        table: &TableSchema,
        row: &RowId,
        writes: &'a [DecodedWrite],
        has_base_row: bool,
    ) -> Result<Option<Collision<'a>>> {
        let branch = rows.reader.branch;
        let is_logged = |write: &DecodedWrite| write.stamp.position < branch.end_position;
        let had_base_row = has_base_row
            && writes.iter().any(|it| it.write.kind.is_legacy() && is_logged(it))
            && BaseView::new(rows.history, branch, rows.version, table)?
                .get_row(&row.key)?
                .is_some();
        let is_fused = |collision: &Collision| match *collision {
            Collision::Base(insert) => {
                insert.write.kind.is_legacy()
                    && ((is_logged(insert) && had_base_row)
                        || self.headers.iter().any(|it| it.includes(&insert.stamp)))
            }
            Collision::Inserts(pair) => {
                let has_both = |commit: &Stamp| pair.iter().all(|it| commit.includes(&it.stamp));
                pair.iter().all(|it| it.write.kind.is_legacy())
                    && (pair.into_iter().all(is_logged)
                        || self.headers.iter().chain(&self.legacy_commits).any(has_both))
            }
        };
        let late_inserts = match has_base_row {
            true => list_late_inserts(rows, table, row, writes)?,
            false => Vec::new(),
        };
        Ok(find_unfused_collision(writes, has_base_row, &late_inserts, is_fused))
    }

    pub fn is_empty(&self) -> bool {
        self.first_positions.lock().is_empty()
    }

    pub fn take_rows(&self) -> BTreeMap<RowId, u64> {
        std::mem::take(&mut self.first_positions.lock())
    }

    /// Adds `row` if its live `writes` collide. It reads storage only for a moved or retracted row.
    pub fn check_row(
        &self,
        rows: &RowMerger,
        table: &TableSchema,
        row: &RowId,
        base_row: Option<&Row>,
        writes: &[DecodedWrite],
        amended: &[AmendedWrite],
    ) -> Result<()> {
        let Some(content_key) = &table.content_key else { return Ok(()) };
        let has_different_content = || {
            table.get_column_indexes(&content_key.source_columns).any(|index| {
                let at = ColumnReference { column: &table.columns[index], index };
                let written = writes.iter().filter_map(|write| write.get_written_value(at));
                !written.chain(base_row.map(|row| &row[index])).all_equal()
            })
        };
        let mut is_colliding =
            self.find_collision(rows, table, row, writes, base_row.is_some())?.is_some()
                && (content_key.on_duplicate == DuplicateRule::Keep || has_different_content());
        let end_position = rows.reader.branch.end_position;
        for write in writes.iter().filter(|it| matches!(it.write.kind, WriteKind::Copy(_))) {
            if write.stamp.position >= end_position
                || amended
                    .iter()
                    .any(|it| it.target == write.stamp && it.is_amended_since(end_position))
            {
                is_colliding |= !list_other_copies(rows, table, write)?.is_empty();
            }
        }
        is_colliding |= !list_reverted_copies(rows, table, row, amended)?.is_empty();
        if is_colliding {
            let mut first_positions = self.first_positions.lock();
            if first_positions.len() <= self.max_count {
                first_positions.insert(
                    row.clone(),
                    writes.first().map_or(end_position, |it| it.stamp.position),
                );
            }
        }
        Ok(())
    }
}

/// Under `ON DUPLICATE KEEP`, returns the older-version inserts that have replaced the base row which
/// the author of an insert among `writes` had underneath `row`. It omits those that a merged log has
/// accepted with that insert, as earlier releases did.
fn list_late_inserts(
    rows: &RowMerger,
    table: &TableSchema,
    row: &RowId,
    writes: &[DecodedWrite],
) -> Result<Vec<Stamp>> {
    let mut late_inserts = Vec::new();
    if table.content_key.as_ref().is_none_or(|key| key.on_duplicate != DuplicateRule::Keep) {
        return Ok(late_inserts);
    }
    for insert in writes.iter().filter(|it| is_reinsert(it)) {
        let is_removal = DecodedWrite::is_row_removal;
        if !has_unseen_removal_of_sources(rows, insert, rows.version, row, is_removal)? {
            continue;
        }
        for column in &table.columns {
            let prefix = insert.stamp.ancestors.get_prefix();
            let inherited = rows.list_inherited(row, column.id, prefix)?.candidates.into_iter();
            let inserts = inherited.filter(|it| !it.is_update && !it.is_resolution);
            let stamps = inserts.filter_map(|it| it.stamp);
            late_inserts.extend(stamps.filter(|it| !rows.share_merged_log(it, &insert.stamp)));
        }
    }
    Ok(late_inserts)
}

/// A write whose author lacked one of `late_inserts` observed a former base row, not the current one.
fn find_unfused_collision<'a>(
    writes: &'a [DecodedWrite],
    has_base_row: bool,
    late_inserts: &[Stamp],
    is_fused: impl Fn(&Collision) -> bool,
) -> Option<Collision<'a>> {
    let inserts = writes
        .iter()
        .filter(|it| it.get_inserted_row().is_some() && !it.write.kind.is_resolution());
    if has_base_row {
        let observers = writes.iter().filter(|it| {
            it.write.observed_base.is_some()
                && late_inserts.iter().all(|late| it.stamp.includes(late))
        });
        let is_colliding = |insert: &&DecodedWrite| {
            !is_fused(&Collision::Base(insert))
                && !observers.clone().rev().any(|it| it.stamp.includes(&insert.stamp))
        };
        if let Some(insert) = inserts.clone().find(is_colliding) {
            return Some(Collision::Base(insert));
        }
    }
    inserts.clone().nth(1)?;
    let heads = find_heads(writes.iter(), |write| &write.stamp);
    let one_sided = inserts.filter(|it| !heads.iter().all(|head| head.stamp.includes(&it.stamp)));
    let one_sided = one_sided.collect_vec();
    let is_colliding = |&[first, second]: &[&DecodedWrite; 2]| {
        let has_both = |head: &&DecodedWrite| {
            head.stamp.includes(&first.stamp) && head.stamp.includes(&second.stamp)
        };
        let is_one_row = match (first.write.kind, second.write.kind) {
            (WriteKind::Copy(first), WriteKind::Copy(second)) => first == second,
            _ => is_fused(&Collision::Inserts([first, second])),
        };
        !is_one_row && !heads.iter().any(has_both)
    };
    let mut pairs = iproduct!(&one_sided, &one_sided).map(|(&first, &second)| [first, second]);
    pairs.find(is_colliding).map(Collision::Inserts)
}
