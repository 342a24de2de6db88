//! Detects writes to rows that an older-version commit has given another key.
//!
//! A write lists the origins of its row. The run of a migration tells where an origin's source is
//! now. A clone that lacks the run learns the same from the relocations in the log.

use std::collections::BTreeSet;

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

use super::amended::list_amended_writes;
use super::cell::DecodedWrite;
use super::row::RowMerger;
use crate::effect::Observer;
use crate::history::get_table;
use crate::stamp::{Stamp, find_heads};
use crate::{Origin, Result};

impl RowMerger<'_> {
    /// If the row that the author of one of `heads` saw underneath `row` now has another key, or another
    /// row has its key, returns the other rows of this version that it has become.
    pub fn find_move(&self, row: &RowId, heads: &[&DecodedWrite]) -> Result<Option<Vec<RowId>>> {
        let mut moved_to: Option<Vec<RowId>> = None;
        for head in heads {
            let origins = head.list_origins().into_group_map_by(|it| (it.version, &it.target));
            for origins in origins.values() {
                if let Some(targets) = self.find_move_of_sources(row, head, origins)? {
                    moved_to.get_or_insert_default().extend(targets);
                }
            }
        }
        if moved_to.is_none()
            && !self.history.uses_guard()
            && self.has_deletes_of_different_rows(row, heads)?
        {
            return Ok(Some(Vec::new()));
        }
        if let Some(targets) = &mut moved_to {
            let schema = self.history.get_schema(self.branch, self.version)?;
            targets.retain(|target| target != row && schema.get_table(target.table).is_some());
            targets.sort();
            targets.dedup();
        }
        Ok(moved_to)
    }

    /// Like [`Self::find_move`], for those `origins` of `head` that have one target.
    fn find_move_of_sources(
        &self,
        row: &RowId,
        head: &DecodedWrite,
        origins: &[&Origin],
    ) -> Result<Option<Vec<RowId>>> {
        let (Origin { version, target, .. }, first_position) =
            (origins[0], head.stamp.ancestors.get_prefix());
        let (mut targets, mut is_moved, mut remains) = (Vec::new(), false, false);
        for Origin { source, is_one_of_identical, .. } in origins {
            let found = self.find_targets(*version, source, first_position)?;
            let Some(found) = found.filter(|it| !it.contains(target)) else {
                remains |= !is_one_of_identical;
                continue;
            };
            is_moved |= !found.is_empty() || *is_one_of_identical;
            if found.is_empty() && head.is_bulk {
                let (version, source, row) = (*version, source.clone(), row.clone());
                self.observers.lock().insert(Observer { version, source, row });
            }
            targets.extend(found);
        }
        let mut is_replaced = false;
        if self.history.uses_guard() {
            // A row that collapses several is the same while one of its author's sources remains.
            is_moved &= !remains;
            if let Some(has_other_source) = self.has_other_source(head, origins)? {
                (is_moved, is_replaced) = (has_other_source, has_other_source);
            }
        }
        if !is_moved || !self.is_migrated_into(head, *version, target, row)? {
            return Ok(None);
        }
        for version in (version.0 + 1..=self.version.0).map(SchemaVersion) {
            // The log has no relocations from before the upgrade to `version`.
            if first_position < self.branch.get_first_position(version) {
                self.branch.require_held_unless_retired(SchemaVersion(version.0 - 1))?;
            }
            for source in std::mem::take(&mut targets) {
                let next = self.find_targets(version, &source, first_position)?;
                targets.extend(next.unwrap_or_else(|| vec![source]));
            }
        }
        // A later migration can give a copy of the moved row the key that it had before.
        let is_identical = origins.iter().any(|origin| origin.is_one_of_identical);
        let has_returned = !is_replaced
            && !is_identical
            && targets.contains(row)
            && self.has_same_base_row(row, head)?;
        Ok((!has_returned).then_some(targets))
    }

    /// Returns whether two of `heads` delete `row`, and each author had one of the identical rows underneath
    /// it that the other lacked. One key then stands for two rows, and only one of them would be deleted.
    fn has_deletes_of_different_rows(&self, row: &RowId, heads: &[&DecodedWrite]) -> Result<bool> {
        let deletes = heads.iter().copied().filter(|head| head.is_counted_delete());
        let deletes = deletes.filter(|head| head.list_origins().next().is_some()).collect_vec();
        let [first, ..] = deletes[..] else { return Ok(false) };
        if deletes.iter().all(|head| head.list_origins().eq(first.list_origins()))
            || self.history.get_base_row(self.branch, self.version, row)?.is_none()
        {
            return Ok(false);
        }
        let origins = deletes.iter().flat_map(|head| head.list_origins());
        for (version, target) in BTreeSet::from_iter(origins.map(|it| (it.version, &it.target))) {
            let sources = self.get_lineage().list_sources(version, target)?.into_iter();
            let identical_rows =
                BTreeSet::from_iter(sources.filter(|it| it.is_one_of_identical).map(|it| it.row));
            let mut seen_sets = Vec::new();
            for head in &deletes {
                let seen =
                    head.list_origins().filter(|it| it.version == version && it.target == *target);
                let seen = seen.map(|it| &it.source).filter(|it| identical_rows.contains(it));
                let seen = BTreeSet::from_iter(seen);
                if !seen.is_empty() && self.is_migrated_into(head, version, target, row)? {
                    seen_sets.push((&head.stamp, seen));
                }
            }
            for ((left, left_rows), (right, right_rows)) in seen_sets.iter().tuple_combinations() {
                if !left_rows.is_subset(right_rows)
                    && !right_rows.is_subset(left_rows)
                    && !self.are_accepted_deletes(row, left, right)?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether a log has accepted the deletes `left` and `right` of `row` together, as earlier
    /// releases did. In the branch's own log they count again once an incoming commit amends the row.
    fn are_accepted_deletes(&self, row: &RowId, left: &Stamp, right: &Stamp) -> Result<bool> {
        let position = self.entry.first_position;
        if left.position.max(right.position) >= position {
            return Ok(self.share_merged_log(left, right));
        }
        let schema = self.history.get_schema(self.branch, self.version)?;
        let table = get_table(&schema, row.table)?;
        Ok(list_amended_writes(self.reader, self.version, table, &row.key, position)?.is_empty())
    }

    /// Returns whether the author of `head` saw the base row `target` of `version` migrated into
    /// `row`. The lineage alone cannot tell: it also traces a row that a commit at `version`
    /// inserted under a key that the migration had left unused.
    fn is_migrated_into(
        &self,
        head: &DecodedWrite,
        version: SchemaVersion,
        target: &RowId,
        row: &RowId,
    ) -> Result<bool> {
        if version == self.version {
            return Ok(target == row);
        }
        if self.is_independent_row(head, version, target)? {
            return Ok(false);
        }
        let version = SchemaVersion(version.0 + 1);
        if self.history.get_record(self.branch, version)?.lineage_map.is_identity(target.table) {
            return self.is_migrated_into(head, version, target, row);
        }
        for next in head.list_origins().filter(|next| next.version == version) {
            if next.source == *target && self.is_migrated_into(head, version, &next.target, row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether, for the author of `head`, `row` of `version` was written without a base row.
    pub fn is_independent_row(
        &self,
        head: &DecodedWrite,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<bool> {
        let schema = self.history.get_schema(self.branch, version)?;
        let (table, first_position) =
            (get_table(&schema, row.table)?, self.branch.get_first_position(version));
        let has_seen = |stamp: &Stamp| head.stamp.includes(stamp);
        let (writes, _) =
            self.get_writes().list_live(version, table, &row.key, first_position, has_seen)?;
        let seen = writes.iter().filter(|write| has_seen(&write.stamp));
        Ok(find_heads(seen, |write| &write.stamp).iter().any(|w| w.write.observed_base.is_none()))
    }

    /// Returns the base rows of `version` that `source` maps to. Without that migration's run, it
    /// returns `None` if no commit at `first_position` or later has affected them.
    fn find_targets(
        &self,
        version: SchemaVersion,
        source: &RowId,
        first_position: u64,
    ) -> Result<Option<Vec<RowId>>> {
        if let Some((plan, run)) = self.history.find_current_run(self.branch, version)? {
            return Ok(Some(
                plan.get_passage(self.history.get_context(), run)?.find_targets(source)?,
            ));
        }
        if first_position >= self.reader.branch.late_end_position {
            return Ok(None);
        }
        let targets = self.reader.find_relocation(version, source, first_position)?;
        let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
        // The log does not record that a row which keeps its key is back in the base.
        if (targets.is_some() && lineage_map.is_identity(source.table))
            || self.reader.has_unlisted_relocations(version, first_position)?
        {
            self.branch.require_held_unless_retired(SchemaVersion(version.0 - 1))?;
        }
        Ok(targets)
    }
}
