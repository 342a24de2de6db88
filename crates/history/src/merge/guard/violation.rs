//! Violations of the guard's rules, and whether a merge has already accepted them.
//!
//! The guard reads only the end of a key's history, and earlier releases had weaker rules. So it
//! reports a violation only if it is new: if no merged state had all of its witnesses as they are now.

use anabranch_table::{ColumnId, RowId, SchemaVersion};

use super::key_check::KeyCheck;
use super::target_history::{KeyHistory, TargetWrite};
use crate::base_view::BaseView;
use crate::merge::amended::{AmendedWrite, WriteStatus};
use crate::merge::cell::DecodedWrite;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::{Origin, Result, WriteTarget};

/// The rule that a row violates. A conflict reports the first one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rule {
    /// Authors disagree on whether a write to the key is in effect.
    DisputedKey,
    /// Concurrent writes put different rows under the key, or removed different ones.
    DifferentRows,
    /// A write is concurrent with a change of its row's key.
    KeyChange,
    /// A write is concurrent with a delete of its row.
    Delete,
    /// A write depends on one that has been discarded.
    DiscardedWrite,
    /// The writes to this cell do not merge.
    Cell(ColumnId),
}

/// A commit, or one of its writes, without which a violation would not exist.
#[derive(Clone, Copy)]
pub(super) struct Witness<'a> {
    pub stamp: &'a Stamp,
    pub amended: Option<&'a AmendedWrite>,
}

impl<'a> Witness<'a> {
    pub fn from_commit(stamp: &'a Stamp) -> Self {
        Self { stamp, amended: None }
    }

    pub fn from_amended(amended: &'a AmendedWrite) -> Self {
        Self { stamp: &amended.target, amended: Some(amended) }
    }

    /// Returns the status in the view `has_seen`. An unseen write counts as retracted.
    pub fn get_status(&self, has_seen: impl Fn(&Stamp) -> bool) -> WriteStatus {
        match self.amended {
            _ if !has_seen(self.stamp) => WriteStatus::Retracted,
            Some(amended) => amended.get_status_in_view(has_seen),
            None => WriteStatus::Live,
        }
    }
}

impl<'a> From<TargetWrite<'a>> for Witness<'a> {
    fn from(write: TargetWrite<'a>) -> Self {
        Self { stamp: write.get_stamp(), amended: write.amended }
    }
}

/// One violation of one rule.
pub(super) struct Violation<'a> {
    pub rule: Rule,
    pub witnesses: Vec<Witness<'a>>,
    /// The targets that follow the violating key or cell in [`crate::Conflict::causes`].
    pub causes: Vec<WriteTarget>,
    /// Whether the base row is evidence too, in addition to the writes.
    pub depends_on_base: bool,
}

impl<'a> Violation<'a> {
    pub fn new(rule: Rule, witnesses: impl IntoIterator<Item = Witness<'a>>) -> Self {
        let witnesses = witnesses.into_iter().collect();
        Self { rule, witnesses, causes: Vec::new(), depends_on_base: false }
    }

    pub fn with_causes(self, causes: impl IntoIterator<Item = WriteTarget>) -> Self {
        Self { causes: causes.into_iter().collect(), ..self }
    }
}

impl KeyCheck<'_> {
    /// Returns whether `violation` exists in the log, in a log that is being merged, or for a resolving
    /// write that supersedes it.
    pub(super) fn is_accepted(&self, violation: &Violation) -> Result<bool> {
        // A retracted write to a key of the row may have hidden the violation.
        let older = self.older_histories.iter().flat_map(|history| history.list_key_writes());
        let older = Vec::from_iter(older.filter(|write| !write.is_effective()));
        let retracted = self.retracted_key_writes.iter().chain(&older).copied().map(Witness::from);
        let witnesses = violation.witnesses.iter().copied().chain(retracted);
        let exists_in = |has_seen: &dyn Fn(&Stamp) -> bool| {
            witnesses.clone().all(|witness| {
                let status = witness.get_status(has_seen);
                status != WriteStatus::Disputed && status == witness.get_status(|_| true)
            })
        };
        // The writes of older versions reach a row only while the base has it.
        let needs_base_row = violation.depends_on_base || !self.older_histories.is_empty();
        let end_position = self.rows.reader.branch.end_position;
        if exists_in(&|stamp| stamp.position < end_position)
            && !(needs_base_row && self.is_base_changed(violation.depends_on_base)?)
            && !self.has_new_source(violation)?
        {
            return Ok(true);
        }
        let resolutions = self.resolving_writes.iter().filter(|write| match violation.rule {
            Rule::Cell(column) => write.is_writing(column),
            _ => true,
        });
        if resolutions.map(|write| &write.stamp).any(|it| exists_in(&|stamp| it.includes(stamp))) {
            return Ok(true);
        }
        let mut merged = self.rows.reader.merged_commits.iter();
        Ok(merged.any(|commit| {
            exists_in(&|stamp| commit.includes(stamp))
                && (!needs_base_row || self.rows.has_all_older_writes(commit))
        }) && !self.rows.has_graft(violation.witnesses.iter().map(|it| it.stamp))?
            && !self.has_omitted_cause(violation)?)
    }

    /// Returns whether `violation` concerns the identity of the base row, and this merge has derived that
    /// row from another source. Both can be equal in every cell.
    fn has_new_source(&self, violation: &Violation) -> Result<bool> {
        let (rows, WriteTarget { version, row, .. }) = (self.rows, &self.key);
        let is_of_identity = violation.depends_on_base && violation.rule == Rule::DifferentRows;
        let previous = rows.reader.refreshed_branch.as_ref();
        let Some(branch) = previous.filter(|it| is_of_identity && *version <= it.get_version())
        else {
            return Ok(false);
        };
        Ok(rows.list_exact_sources(*version, row)?
            != RowMerger { branch, ..*rows }.list_exact_sources(*version, row)?)
    }

    /// Returns whether a witness of `violation` had an undeliverable write to a source of the base row.
    /// The log that has accepted it then had another base.
    fn has_omitted_cause(&self, violation: &Violation) -> Result<bool> {
        let is_source =
            |it: &&WriteTarget| violation.depends_on_base && it.version < self.key.version;
        for WriteTarget { version, row, .. } in violation.causes.iter().filter(is_source) {
            let position = self.rows.branch.get_first_position(SchemaVersion(version.0 + 1));
            for (graft, _) in self.rows.reader.list_omitted_writes(*version, row, position)? {
                if violation.witnesses.iter().any(|it| it.stamp.descends_from(&graft)) {
                    return Ok(true);
                }
            }
        }
        // Without lineage, any graft may have freed the key of an insert that cannot join the base row.
        let is_colliding = |it: &TargetWrite| {
            violation.witnesses.iter().any(|witness| witness.stamp == it.get_stamp())
                && !it.write.has_base_row()
                && self.base.is_some_and(|(row, _)| !self.is_equal_insert(it.write, row))
        };
        Ok(violation.depends_on_base
            && self.key_writes.iter().any(is_colliding)
            && self.rows.get_lineage().has_retired_lineage(&self.key.row)?
            && self
                .rows
                .reader
                .has_grafts(self.rows.branch.get_first_position(SchemaVersion(2)))?)
    }

    /// Returns whether this merge has added or removed the base row or, with `compares_cells`, changed it.
    fn is_base_changed(&self, compares_cells: bool) -> Result<bool> {
        let (rows, version) = (self.rows, self.key.version);
        if !rows.reader.branch.versions.contains_key(&version) {
            return Ok(true);
        }
        let base = BaseView::new(rows.history, rows.reader.branch, version, self.table)?;
        let previous = base.get_row(&self.key.row.key)?;
        Ok(previous.is_some() != self.base.is_some()
            || (compares_cells && previous.as_ref() != self.base))
    }
}

impl RowMerger<'_> {
    /// Returns whether the log, or one that is being merged, has accepted `write` although its row had
    /// moved. `history` has the amendments of its key.
    pub(in crate::merge) fn is_accepted_move(
        &self,
        row: &RowId,
        write: &DecodedWrite,
        history: &KeyHistory,
    ) -> Result<bool> {
        let (reader, stamp) = (self.reader, &write.stamp);
        let mut sources = Vec::new();
        for Origin { version, source, .. } in write.list_origins() {
            // A migration that keeps the keys of a table leaves no origin.
            for version in (1..version.0).rev().map(SchemaVersion) {
                let (writes, history, branch) = (self.get_writes(), self.history, self.branch);
                if history.get_schema(branch, version)?.get_table(source.table).is_none() {
                    break;
                }
                sources.push(writes.read_key(version, source, stamp.ancestors.get_prefix())?);
                if !history.get_record(branch, version)?.lineage_map.is_identity(source.table) {
                    break;
                }
            }
        }
        let has_same_writes = |has_seen: &dyn Fn(&Stamp) -> bool| {
            let older =
                sources.iter().flat_map(|it| &it.amended).filter(|it| it.is_replacing_row());
            let has_status = |it: Witness| it.get_status(has_seen) == it.get_status(|_| true);
            has_seen(stamp)
                && history.amended.iter().chain(older).map(Witness::from_amended).all(has_status)
        };
        if has_same_writes(&|it| it.position < reader.branch.end_position)
            && (Self { branch: reader.refreshed_branch.as_ref().unwrap_or(self.branch), ..*self })
                .find_move(row, &[write])?
                .is_some()
        {
            return Ok(true);
        }
        let mut merged = reader.merged_commits.iter();
        Ok(merged.any(|commit| {
            has_same_writes(&|it| commit.includes(it)) && self.has_all_older_writes(commit)
        }) && !self.has_graft([stamp])?)
    }

    /// Returns whether `commit` includes every write to the older versions, and so had the present base.
    pub(super) fn has_all_older_writes(&self, commit: &Stamp) -> bool {
        let branch = self.reader.branch;
        // Each commit of a log that only now reaches this version writes to an older one.
        let end_position = if self.version > branch.get_version() {
            branch.end_position
        } else {
            branch.late_end_position
        };
        commit.ancestors.get_prefix() >= end_position
            && self.entry.list_stamped_commits().all(|(stamp, other)| {
                commit.includes(&stamp)
                    || other.get_oldest_written_version().is_none_or(|it| it >= self.version)
            })
    }

    /// Returns whether one of `commits` has a graft. Another log may then descend from it without its writes.
    fn has_graft<'b>(&self, commits: impl IntoIterator<Item = &'b Stamp>) -> Result<bool> {
        for commit in commits {
            let stamps =
                self.reader.list_commit_and_grafts(&commit.id, commit.ancestors.get_prefix())?;
            if stamps.iter().any(|stamp| stamp.id != commit.id) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
