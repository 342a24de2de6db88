//! Rules 3, 4 and 6 on the keys that a row had at older versions, and the rules on its base row.
//!
//! A migrated row is the same row as its source. So the writes to each key on its path count as if they
//! were to its present key.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_table::{Column, ColumnId, MergeRule};
use itertools::Itertools;

use super::key_check::KeyCheck;
use super::older_keys::{OlderKey, OlderKeyReader, RowChange};
use super::target_history::TargetWrite;
use super::violation::{Rule, Violation, Witness};
use crate::merge::cell::ColumnReference;
use crate::stamp::{Stamp, find_heads};
use crate::{Result, WriteTarget};

impl<'a> KeyCheck<'a> {
    /// Checks the writes at `first_position` or later against the older versions.
    pub(super) fn check_older_versions(&mut self, first_position: u64) -> Result<()> {
        if self.key.version.0 <= 1 {
            return Ok(());
        }
        let is_unchecked = |write: &TargetWrite| {
            let observed = write.write.write.observed_base.as_ref().map(|base| &base.digest);
            let (stamp, digest) = (write.get_stamp(), self.base.map(|(_, digest)| digest));
            stamp.position >= first_position
                && (observed != digest
                    || (digest.is_some()
                        && stamp.ancestors.get_prefix() < self.rows.older_write_end_position))
        };
        let key_writes = self.key_writes.iter().copied().filter(is_unchecked).collect_vec();
        let mut updates = self.list_present_updates();
        let newest = list_newest_by_cell(&updates);
        let is_newest =
            |write: &TargetWrite| newest.contains(&(write.get_stamp().position, write.column));
        updates.retain(|it| match it.write.has_base_row() {
            // A restored increment counts although a later one descends from it.
            true => is_unchecked(it) && (is_newest(it) || it.amended.is_some()),
            false => is_unchecked(it) && is_newest(it) && self.is_content_column(it.column),
        });
        let prefixes =
            key_writes.iter().chain(&updates).map(|it| it.get_stamp().ancestors.get_prefix());
        let Some(first_position) = prefixes.min() else { return Ok(()) };

        let mut reader = OlderKeyReader::new(self.rows, first_position);
        let columns = self.table.columns.iter().map(|column| (column.id, column.id)).collect();
        let present = OlderKey { key: self.key.clone(), columns, history: Arc::default() };
        let mut base_path = Vec::new();
        if !key_writes.is_empty() || updates.iter().any(|it| !it.write.has_base_row()) {
            reader.trace_base_row(&present, &mut base_path)?;
            self.older_histories = base_path.iter().map(|older| older.history.clone()).collect();
        }
        for write in key_writes.iter().chain(&updates).copied() {
            let mut path = Vec::new();
            let change = reader.trace_seen_row(write.write, &present, &mut path)?;
            match write.column {
                // A late insert that meets edited content is another row.
                Some(_) if !write.write.has_base_row() => {
                    self.report_base_row(Rule::DifferentRows, write, &base_path)?
                }
                Some(_) if self.base.is_none() || change > RowChange::Inserted => {
                    self.report_base_row(Rule::Delete, write, &path)?
                }
                Some(column) if is_newest(&write) => self.check_update(write, column, &path)?,
                Some(_) => {}
                None if write.write.has_base_row() => {
                    self.check_key_write(write, change, &path, &base_path)?
                }
                None => self.check_late_insert(write, &base_path)?,
            }
        }
        if key_writes.iter().any(|write| write.write.is_row_removal() || write.write.is_delete()) {
            self.check_removed_base_row(&base_path)?;
        }
        Ok(())
    }

    /// Returns the updates in effect of the row that has the key.
    fn list_present_updates(&self) -> Vec<TargetWrite<'a>> {
        let updates = self.history.list_cell_writes().filter(TargetWrite::is_effective);
        updates.filter(|it| self.list_later_removals(*it).is_empty()).collect()
    }

    /// Reports that the base row is not the one that the author of `write` had, or lacked.
    fn report_base_row<'b>(
        &mut self,
        rule: Rule,
        write: TargetWrite<'b>,
        path: impl IntoIterator<Item = &'b OlderKey>,
    ) -> Result<()> {
        let mut violation =
            Violation::new(rule, [write.into()]).with_causes([self.key.with_column(write.column)]);
        violation.depends_on_base = true;
        for older in path {
            let changed = older.list_changed_key_writes(write.get_stamp());
            violation.causes.push(older.key.clone());
            violation.witnesses.extend(changed.into_iter().map(Witness::from));
        }
        self.report(violation)
    }

    /// Rule 6: the older writes that `update` overwrote have the status that they had for its author.
    fn check_update(
        &mut self,
        update: TargetWrite,
        column: ColumnId,
        path: &[OlderKey],
    ) -> Result<()> {
        let rule = self.table.get_column(column).and_then(|column| column.merge_rule);
        for older in path.iter().filter(|_| rule != Some(MergeRule::Sum)) {
            let cell = older.columns.iter().find(|it| it.0 == column).map(|it| it.1);
            for amended in
                older.history.amended.iter().filter(|it| cell.is_some() && it.column == cell)
            {
                // Under a merge rule, a revert may retract a write that the update has superseded.
                let is_superseded =
                    |stamp: &Stamp| rule.is_some() && stamp.includes(update.get_stamp());
                let is_kept = amended.is_at_amendment_limit()
                    && update.amended.is_some_and(|it| it.is_kept_over(amended));
                if amended.is_stale_for(update.write)
                    && !is_kept
                    && !amended.list_retractions().into_iter().any(is_superseded)
                {
                    let witnesses = [update.into(), Witness::from_amended(amended)];
                    self.report(Violation::new(Rule::Cell(column), witnesses))?;
                }
            }
        }
        if rule.is_none() && self.table.foreign_keys.iter().any(|it| it.columns.contains(&column)) {
            self.check_reference_update(update, column, path)?;
        }
        Ok(())
    }

    /// Rule 1 for a reference. If a migration computes it, an unseen older update can leave the base cell
    /// as it was and still mean another parent, which `update` would overwrite.
    fn check_reference_update(
        &mut self,
        update: TargetWrite,
        column: ColumnId,
        path: &[OlderKey],
    ) -> Result<()> {
        let base_value =
            self.base.zip(self.table.get_column_index(column)).map(|(base, index)| &base.0[index]);
        if update.write.find_cell_change(column).map(|cell| &cell.after) == base_value {
            return Ok(());
        }
        let own = self.history.list_cell_writes().filter(|it| it.column == Some(column));
        let older = path
            .iter()
            .flat_map(|key| key.list_updates().filter(|it| key.find_column(it) == Some(column)));
        let older = older.filter(TargetWrite::is_effective).collect_vec();
        let all = own.filter(TargetWrite::is_effective).chain(older.iter().copied()).collect_vec();
        for write in older {
            if !all.iter().any(|it| it.get_stamp().descends_from(write.get_stamp()))
                && write.get_stamp() != update.get_stamp()
            {
                self.report(Violation::new(Rule::Cell(column), [update.into(), write.into()]))?;
            }
        }
        Ok(())
    }

    /// The base row is the one that the author of the insert, delete or key change `write` had, which
    /// has `path`. Only a delete also merges with the removal of that row.
    fn check_key_write(
        &mut self,
        write: TargetWrite,
        change: RowChange,
        path: &[OlderKey],
        base_path: &[OlderKey],
    ) -> Result<()> {
        let stamp = write.get_stamp();
        let is_plain_delete = write.write.is_delete() && !write.write.is_key_change();
        let is_same_row = match self.base {
            Some(_) => {
                change == RowChange::None && base_path.iter().all(|it| !has_new_row(it, stamp))
            }
            None => is_plain_delete && matches!(change, RowChange::None | RowChange::Deleted),
        };
        if !is_same_row {
            let rule =
                if write.write.is_key_change() { Rule::KeyChange } else { Rule::DifferentRows };
            return self.report_base_row(rule, write, base_path.iter().chain(path));
        }
        for older in if self.base.is_none() { path } else { &[] } {
            let discarded = older.history.list_cell_writes().filter(|it| !it.is_effective());
            for update in discarded.filter(|it| older.find_column(it).is_some()) {
                self.check_removals_of(update, &older.key.with_column(update.column), &[write])?;
            }
        }
        Ok(())
    }

    /// The author of `write` had no base row, so `write` must be an insert that can join it. That row must
    /// come from unseen inserts into the same table, and have no update that a merge rule cannot combine.
    fn check_late_insert(&mut self, write: TargetWrite, base_path: &[OlderKey]) -> Result<()> {
        let Some((base_row, _)) = self.base else { return Ok(()) };
        let (mut has_insert, mut can_join) = (false, true);
        let mut updates = Vec::new();
        for older in base_path {
            for insert in older.history.list_newest_key_writes() {
                has_insert = true;
                if write.write.is_computed_insert && insert.write.is_computed_insert {
                    self.record_computed_inserts([write.write, insert.write]);
                    can_join = false;
                }
                can_join &= older.key.row.table == self.table.id
                    && !insert.write.is_key_change()
                    && !write.get_stamp().includes(insert.get_stamp())
                    && self.has_same_parents(write.write, insert.get_stamp())?;
            }
            // A row that has returned because its delete is discarded is no late insert.
            let mut discarded = older.list_changed_key_writes(write.get_stamp());
            discarded.retain(|it| !it.is_effective());
            can_join &= discarded.is_empty() || discarded.iter().any(|it| !it.write.is_delete());
            let lacks_rule = |update: &TargetWrite| {
                let column = older.find_column(update).and_then(|id| self.table.get_column(id));
                update.is_effective() && column.is_some_and(|it| it.merge_rule.is_none())
            };
            updates.extend(older.list_updates().filter(lacks_rule));
        }
        if !(has_insert && can_join && self.is_equal_insert(write.write, base_row)) {
            let rule =
                if write.write.is_key_change() { Rule::KeyChange } else { Rule::DifferentRows };
            return self.report_base_row(rule, write, base_path);
        }
        for update in updates {
            let violation = Violation::new(Rule::DifferentRows, [write.into(), update.into()]);
            self.report(violation.with_causes(base_path.iter().map(|it| it.key.clone())))?;
        }
        Ok(())
    }

    /// Rule 4: those who removed the base row must together have had its updates, and its computed cells.
    fn check_removed_base_row(&mut self, base_path: &[OlderKey]) -> Result<()> {
        let Some((base_row, digest)) = self.base else { return Ok(()) };
        let removals =
            self.removals.iter().copied().filter(|it| it.write.has_base_row()).collect_vec();
        let has_digest = |removal: &TargetWrite| {
            removal.write.write.observed_base.as_ref().is_some_and(|base| base.digest == *digest)
        };
        // The columns whose writes explain a changed cell, and whether a write to another column may.
        let (mut written_columns, mut has_unseen_input) = (Vec::new(), false);
        for older in base_path {
            for update in older.list_updates() {
                let is_unseen = |it: &TargetWrite| {
                    update.is_effective_for(it.get_stamp()) != update.is_effective()
                };
                let Some(column) = older.find_column(&update) else {
                    has_unseen_input |= removals.iter().all(is_unseen);
                    continue;
                };
                written_columns.extend(removals.iter().any(is_unseen).then_some(column));
                // The author of a resolving update has had the removal, which therefore stands. The
                // update must not pass to another row under the key, though.
                let is_later = |it: &TargetWrite| update.get_stamp().includes(it.get_stamp());
                if !(update.write.write.kind.is_resolution()
                    && removals.iter().any(is_later)
                    && self.key_writes.iter().all(|it| it.write.is_delete()))
                {
                    self.check_removals_of(
                        update,
                        &older.key.with_column(update.column),
                        &removals,
                    )?;
                }
            }
        }
        if removals.is_empty() || removals.iter().any(has_digest) {
            return Ok(());
        }
        let is_unexplained = |&(index, column): &(usize, &Column)| {
            let at = ColumnReference { column, index };
            let differs = |it: &TargetWrite| {
                it.write.get_observed_value(at).is_some_and(|it| *it != base_row[index])
            };
            !written_columns.contains(&column.id) && removals.iter().all(differs)
        };
        // A count or a converted reference follows other rows, whose writes a delete does not lose.
        let is_derived = |(_, column): (usize, &Column)| {
            column.merge_rule == Some(MergeRule::Sum)
                || self.table.foreign_keys.iter().any(|key| key.columns.contains(&column.id))
        };
        let computed = self.table.columns.iter().enumerate().filter(is_unexplained).collect_vec();
        let mut violating = Vec::new();
        if !computed.is_empty()
            && (has_unseen_input
                || !computed.into_iter().all(is_derived)
                || !self.has_inserted_source(base_path)?)
        {
            violating.extend(removals.iter().map(|removal| (Rule::Delete, *removal)));
        }
        // A key change has copied every cell.
        for write in self.key_writes.iter().filter(|it| it.write.is_former_key()) {
            if write.write.has_base_row() && !has_digest(write) && self.is_first_removal(*write)? {
                violating.push((Rule::KeyChange, *write));
            }
        }
        for (rule, removal) in violating {
            self.report(Violation {
                depends_on_base: true,
                ..Violation::new(rule, [removal.into()])
            })?;
        }
        Ok(())
    }

    /// Returns whether `base_path` leads to inserted rows, and not to one that a migration has produced.
    fn has_inserted_source(&self, base_path: &[OlderKey]) -> Result<bool> {
        let (branch, nodes) = (self.rows.branch, self.rows.reader.nodes);
        let oldest_version = base_path.iter().map(|older| older.key.version).min();
        for OlderKey { key: WriteTarget { version, row, .. }, .. } in base_path {
            branch.require_held_unless_retired(*version)?;
            let Some(state) = branch.versions.get(version) else { return Ok(false) };
            if !state.get_head_tree(row.table).contains_key(nodes, &row.key)?
                || (Some(*version) == oldest_version
                    && state.get_base_tree(row.table).contains_key(nodes, &row.key)?)
            {
                return Ok(false);
            }
        }
        Ok(oldest_version.is_some())
    }

    /// Returns whether `removal` removes the base row, and not a row that has taken its key.
    fn is_first_removal(&self, removal: TargetWrite) -> Result<bool> {
        let (position, stamp) =
            (self.rows.branch.get_first_position(self.key.version), removal.get_stamp());
        let history = self.rows.get_writes().read_key_for_guard(&self.key, position)?;
        let mut earlier = history.list_key_writes().filter(|it| it.get_stamp() != stamp);
        Ok(!earlier.any(|it| it.write.is_row_removal() && it.is_effective_for(stamp)))
    }
}

/// Returns whether `older` has a row from an insert that the author `stamp` did not have in effect, or one
/// that has returned because a removal which that author had is discarded.
fn has_new_row(older: &OlderKey, stamp: &Stamp) -> bool {
    let newest = older.history.list_newest_key_writes();
    newest.iter().any(|it| !it.write.is_delete() && !it.is_effective_for(stamp))
        || (older.list_changed_key_writes(stamp).iter())
            .any(|it| !it.is_effective() && it.write.is_row_removal())
}

/// Returns the position and the column of each of `updates` that no other one of its cell descends from.
fn list_newest_by_cell(updates: &[TargetWrite]) -> BTreeSet<(u64, Option<ColumnId>)> {
    let cells = updates.iter().into_group_map_by(|it| it.column).into_values();
    let heads = cells.flat_map(|cell| find_heads(cell.into_iter(), |it| it.get_stamp()));
    heads.map(|it| (it.get_stamp().position, it.column)).collect()
}
