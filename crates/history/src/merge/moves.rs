//! Detects writes to rows that an older-version commit has given another key.
//!
//! A write lists the origins of its row. The run of a migration tells where an origin's source is
//! now. A clone that lacks the run learns the same from the relocations in the log.

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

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
            let is_kept =
                found.iter().eq([source]) && self.has_only_lost_copy(head, *version, source)?;
            is_moved |= !(found.is_empty() || is_kept) || *is_one_of_identical;
            if (found.is_empty() || is_kept) && head.is_bulk {
                let (version, source, row) = (*version, source.clone(), row.clone());
                self.observers.lock().insert(Observer { version, source, row });
            }
            targets.extend(found);
        }
        // A row that collapses several is the same while one of its author's sources remains. But a
        // source that has left it would outlive a delete.
        remains &= !head.is_row_removal();
        let has_other_source = self.has_other_source(head, origins)?;
        let is_moved = has_other_source.unwrap_or(is_moved && !remains);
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
        let has_returned = has_other_source.is_none()
            && !is_identical
            && targets.contains(row)
            && self.has_same_base_row(row, head)?;
        #[cfg(debug_assertions)]
        let has_returned = has_returned
            || (*version < self.version
                && self.history.mutation == Some(crate::Mutation::IgnoreIntermediateMove));
        Ok((!has_returned).then_some(targets))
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
