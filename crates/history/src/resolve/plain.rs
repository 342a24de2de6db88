//! The resolution that the remote makes for a push, so that a contended cell needs no second push.
//!
//! It is the resolution that the pushing clone would make, and covers only *plain* conflicts: both sides
//! have written a key or a cell, and the losing writes to it are all that is discarded. The resolving commit
//! directly follows the pushed ones, and its amendments are exactly its report. The log alone therefore
//! answers a repeated request, on any node.

use std::collections::HashSet;

use anabranch_base::Hasher;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::sides::Sides;
use super::{ConflictedMerge, Resolution, Side, WriteReport};
use crate::history::get_table;
use crate::timeline::TimelineReader;
use crate::{
    AmendmentKind, Branch, Commit, CommitContent, CommitId, Conflict, ConflictKind, Conflicted,
    Entry, EntryReference, History, HistoryError, MergeOutcome, MergeRequest, Merged, Parent,
    Result, Timeline, WriteId, find_tips,
};

/// The remote resolves a push with at most this many conflicts, because its reply has the resolving commit.
const MAX_RESOLVED_CONFLICT_COUNT: usize = 1000;

/// Asks the remote to resolve the plain conflicts of a push.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushPolicy {
    /// The side that wins. The pushed commits are [`Side::Ours`].
    pub winner: Side,
    /// The author of the resolving commit.
    pub author: String,
    /// Its time, in microseconds since the Unix epoch.
    pub time: i64,
    /// The last entry that the clone has pulled. Both sides have the commits up to it.
    pub pulled_entry: EntryReference,
}

/// What the remote does if its resolution would write to an older version than the push. That happens when the
/// other side is a late commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LateResolution {
    /// It leaves the conflicts to the clone.
    #[default]
    Refused,
    /// The push fails with [`HistoryError::DeferredResolution`], so that it can be repeated as a late one.
    Deferred,
    /// It makes the resolution. The push counts as late.
    Allowed,
}

impl WriteReport {
    /// Returns the report of `commit`, which the remote has made for a [`PushPolicy`].
    pub fn from_plain_resolution(commit: &Commit) -> Self {
        let mut report = Self::default();
        for amendment in &commit.amendments {
            let writes = match amendment.kind {
                AmendmentKind::Retract => &mut report.discarded,
                AmendmentKind::Restore | AmendmentKind::Confirm => &mut report.kept,
            };
            for (row, write) in amendment.writes.list_row_writes() {
                let targets = write.list_targets(amendment.writes.version, row.table);
                writes.extend(targets.map(|target| WriteId { commit: amendment.target, target }));
            }
        }
        report.sort_writes()
    }

    /// Returns the number of rows with a discarded write. A plain resolution has one for each conflict.
    pub fn count_discarded_rows(&self) -> usize {
        self.discarded.iter().map(|it| (it.target.version, &it.target.row)).unique().count()
    }

    fn sort_writes(mut self) -> Self {
        for writes in [&mut self.discarded, &mut self.kept] {
            writes.sort_by(|a, b| (&a.target, a.commit).cmp(&(&b.target, b.commit)));
        }
        self
    }
}

impl History {
    /// Merges the commits of `request`, which have the conflicts `conflicted`, together with a commit that
    /// resolves those by `policy`. Returns `None` if a conflict is not plain, or if there are too many.
    pub(crate) fn resolve_plain_conflicts(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
        conflicted: &Conflicted,
        (policy, late_resolution): (&PushPolicy, LateResolution),
    ) -> Result<Option<Box<Merged>>> {
        if !self.are_plain(branch, &conflicted.conflicts)? {
            return Ok(None);
        }
        let Some(pulled_position) =
            branch.find_position_after(self.get_nodes(), &policy.pulled_entry)?
        else {
            return Ok(None);
        };
        let mut commits = self.list_missing_commits(branch, timeline, request.commits)?;
        let Some(header) = create_header(branch, &commits, policy) else { return Ok(None) };
        let oldest_version = commits.iter().filter_map(Commit::get_oldest_written_version).min();
        let incoming_count = commits.len();
        let token_ids = vec![request.token_ids.first().copied().flatten(); incoming_count + 1];
        let request = MergeRequest { token_ids: &token_ids, ..request };

        let (mut resolution, mut later) = (Resolution::default(), None);
        let (mut causes, mut conflict_count) = (HashSet::new(), 0);
        loop {
            let conflicted = later.as_deref().unwrap_or(conflicted);
            let round_request = MergeRequest { commits: &commits, staged: None, ..request };
            let merge = ConflictedMerge {
                resolving_commit: commits.get(incoming_count).map(Commit::id),
                pulled_position,
                allows_late_trials: late_resolution == LateResolution::Allowed,
                ..ConflictedMerge::new(self, branch, timeline, round_request, conflicted)
            };
            let conflicts = &conflicted.conflicts;
            if conflict_count + conflicts.len() > MAX_RESOLVED_CONFLICT_COUNT
                || !self.are_plain(branch, &conflicted.conflicts)?
                || Sides::run(&merge, |it| Ok(!it.writes.reader.recovery_grafts.is_empty()))?
                || resolution.choose_unattended(&merge, conflicts, policy.winner)? < conflicts.len()
            {
                return Ok(None);
            }
            conflict_count += conflicts.len();
            causes.extend(conflicts.iter().flat_map(|conflict| &conflict.causes).cloned());
            let mut content = resolution.to_commit_content(header.clone());
            self.compact_amendments(branch, &mut content.amendments)?;
            let commit = Commit::new(content);
            let report = WriteReport::from_plain_resolution(&commit);
            if commit.get_oldest_written_version() < oldest_version {
                match late_resolution {
                    LateResolution::Refused => return Ok(None),
                    LateResolution::Deferred => return Err(HistoryError::DeferredResolution),
                    LateResolution::Allowed => {}
                }
            }
            if report != resolution.create_report().sort_writes()
                || report.count_discarded_rows() != conflict_count
                || !report.discarded.iter().all(|write| causes.contains(&write.target))
            {
                return Ok(None);
            }
            commits.splice(incoming_count.., [commit]);
            match self.merge(branch, timeline, MergeRequest { commits: &commits, ..request })? {
                MergeOutcome::Merged(merged) => return Ok(Some(merged)),
                MergeOutcome::Conflicted(conflicted) => later = Some(conflicted),
                MergeOutcome::Unchanged => return Ok(None),
            }
        }
    }

    /// Returns whether each of `conflicts` is between writes to one key or cell, and needs a side. The
    /// clone could instead give an insert another content key.
    fn are_plain(&self, branch: &Branch, conflicts: &[Conflict]) -> Result<bool> {
        for conflict in conflicts {
            if !matches!(conflict.kind, ConflictKind::Cell | ConflictKind::Existence)
                || !conflict.consequences.is_empty()
            {
                return Ok(false);
            }
            for key in conflict.causes.iter().filter(|cause| cause.column.is_none()) {
                let schema = self.get_schema(branch, key.version)?;
                if get_table(&schema, key.row.table)?.content_key.is_some() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns the commits with which the remote has resolved pushes that ended with one of `commits`,
    /// given ancestors first, or with one of `earlier_ids`.
    pub fn list_plain_resolutions(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        commits: &[Commit],
        earlier_ids: &[CommitId],
    ) -> Result<Vec<Commit>> {
        let nodes = self.get_nodes();
        let first_position = match commits.first().and_then(|commit| commit.parents.first()) {
            Some(Parent::Entry(entry)) => branch.find_position_after(nodes, entry)?.unwrap_or(0),
            _ => 0,
        };
        let (reader, mut positions) = (TimelineReader::new(self, branch, timeline), Vec::new());
        let ids = Vec::from_iter(commits.iter().map(Commit::id).chain(earlier_ids.iter().copied()));
        for (index, id) in ids.iter().enumerate() {
            let first_position = if index < commits.len() { first_position } else { 0 };
            positions.extend(reader.find_commit(id, first_position)?.map(|it| it.position));
        }
        positions.sort_unstable();
        let (mut resolutions, mut searched_position) = (Vec::new(), 0);
        for position in positions {
            if position < searched_position || position + 1 == branch.end_position {
                continue;
            }
            let entry = branch.find_entry_at(nodes, position)?;
            searched_position = entry.get_end_position();
            // The push can have the resolution of an earlier one, if the clone has merged it since.
            let find = |ids: &[CommitId]| entry.find_plain_resolution(|id| ids.contains(&id));
            resolutions.extend(find(earlier_ids).or_else(|| find(&ids[..commits.len()])).cloned());
        }
        Ok(resolutions)
    }
}

impl Entry {
    /// Returns the last commit, if the remote has made it for a push whose commits `is_pushed` accepts.
    pub(crate) fn find_plain_resolution(
        &self,
        is_pushed: impl Fn(CommitId) -> bool,
    ) -> Option<&Commit> {
        let [.., pushed, last] = &self.commits[..] else { return None };
        // A push can also copy such a commit from another log.
        let is_resolution = last.commit.nonce == derive_nonce(pushed.commit.id())
            && is_pushed(pushed.commit.id())
            && !is_pushed(last.commit.id());
        is_resolution.then_some(&last.commit)
    }
}

/// Returns the resolving commit of `incoming` without its amendments.
fn create_header(
    branch: &Branch,
    incoming: &[Commit],
    policy: &PushPolicy,
) -> Option<CommitContent> {
    Some(CommitContent {
        parents: [vec![Parent::Entry(branch.get_tip())], find_tips(incoming)].concat(),
        schema_version: branch.get_version(),
        chain_hash: branch.get_chain_hash(),
        author: policy.author.clone(),
        time: policy.time,
        nonce: derive_nonce(incoming.last()?.id()),
        message: Commit::RESOLUTION_MESSAGE.to_owned(),
        ..CommitContent::default()
    })
}

/// Returns the nonce that marks a commit as the remote's resolution of a push ending with `last_pushed`.
fn derive_nonce(last_pushed: CommitId) -> u64 {
    let hash = Hasher::with_domain("plain resolution").update(&last_pushed.0).finalize();
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}
