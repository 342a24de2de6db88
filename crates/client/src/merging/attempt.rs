//! One attempt at a merge. It is repeated as long as it can proceed without a user's choice.

use std::collections::HashSet;
use std::mem::discriminant;

use anabranch_base::ErrorCode;
use anabranch_history::HistoryError;
use anabranch_mirror::{Mirror, MissingHistory};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::SchemaVersion;

use super::stages::StageMerger;
use super::stop::Stop;
use super::widening::{convert_to_pull, widen_merge_target};
use super::{ConflictPolicy, MergeReport, MergeSource, Merging};
use crate::merging::undeliverable::{
    has_pulled_further, keep_undeliverable_commits, keep_undeliverable_source,
};
use crate::revisions::RevisionReader;
use crate::{Error, Result, VersionError};

/// The outcome of an attempt.
pub(super) enum Attempt {
    /// The workspace has moved to the merged state.
    Merged(MergeReport),
    /// The workspace is unchanged.
    Stopped(Box<Stop>),
}

impl Merging<'_> {
    /// Runs `operation`, fetching older versions and entries as it turns out to need them.
    pub(super) fn fetch_and_retry<T>(
        &mut self,
        operation: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut missing = MissingHistory::default();
        loop {
            let source_kind = discriminant(&self.source);
            let result = operation(self);
            // A merge that has become a pull starts from another branch.
            if discriminant(&self.source) != source_kind {
                missing = MissingHistory::default();
            }
            match result {
                Ok(result) => return Ok(result),
                // The branch learns of a retirement when it is widened to that version.
                Err(Error::History(HistoryError::RetiredVersion(version)))
                    if version >= self.oldest_live_version =>
                {
                    self.oldest_live_version = SchemaVersion(version.0 + 1);
                    self.drafts.clone_from(&self.resumed_drafts);
                    continue;
                }
                Err(Error::History(HistoryError::IrreproducibleMigration { .. }))
                    if self.check_mirror_runs()? =>
                {
                    continue;
                }
                Err(error) if self.restart_without_renumbering(&error) => continue,
                Err(error) if !self.fetches_history => return Err(error),
                Err(error) => error.record_missing_history(&mut missing)?,
            }
            widen_merge_target(self.update, self.connections, &mut self.source, missing)?;
        }
    }

    /// A refusal stays open until its own rows are resolved, even if another resolution removes its
    /// cause. So the clone's merge alone decides about those that it has reproduced.
    fn remove_reproduced_refusals(&mut self, stop: &Stop) {
        if let MergeSource::Remote { refusals, .. } = &mut self.source
            && !stop.is_refusal
        {
            let reproduced: HashSet<_> =
                stop.conflicts.iter().map(|it| (it.version, &it.rows)).collect();
            refusals.retain(|it| !reproduced.contains(&(it.version, &it.rows)));
        }
    }

    /// Marks the irreproducible migrations of a mirror that was copied from a node before that had
    /// checked them, and keeps the commits that cannot pass them. Returns whether any were unchecked.
    fn check_mirror_runs(&mut self) -> Result<bool> {
        let MergeSource::Remote { mirror, .. } = &mut self.source else { return Ok(false) };
        let store = self.update.stores.mirror_store.clone();
        let branch = store.history.get_nodes().get_object(mirror)?;
        if !store.history.has_outdated_runs(&branch)? {
            return Ok(false);
        }
        let checked = Mirror::write(&store, &store.history.refresh_runs(&branch)?)?;
        let pending = self.update.list_unacknowledged_commits()?.into_iter().map(|it| it.commit);
        keep_undeliverable_commits(self.update, &checked.branch, &Vec::from_iter(pending))?;
        *mirror = checked.hash;
        Ok(true)
    }

    /// Pulls the remote branch of a pushed branch, which can have the commits of retired versions
    /// that the merge lacks. Returns whether there was anything to pull.
    fn pull_own_remote_branch(&mut self) -> Result<bool> {
        let upstream = self.update.state.branch.upstream.as_ref();
        let Some(upstream) = upstream.filter(|it| it.branch != DEFAULT_BRANCH) else {
            return Ok(false);
        };
        let name = format!("{}/{}", upstream.remote, upstream.branch);
        let state = RevisionReader::new(self.update, self.connections).check_out(&name)?.state;
        if state.published.index <= self.update.state.branch.published.index
            || state.published_version > self.update.get_version()
        {
            return Ok(false);
        }
        let source = convert_to_pull(self.update, self.connections, &state)?;
        Merging::new(self.update, self.connections, source).run(ConflictPolicy::Stop).map(|_| true)
    }

    /// Merges with the resolutions so far.
    pub(super) fn attempt_merge(&mut self) -> Result<Attempt> {
        loop {
            let merger = StageMerger {
                update: self.update,
                connections: self.connections,
                uncommitted_refusals: &self.uncommitted_refusals,
                drafts: &self.drafts,
                timelines: &self.timelines,
                signature: &self.signature,
                lists_all_conflicts: self.lists_all_conflicts,
                checks_late_commits: !matches!(
                    self.source,
                    MergeSource::Remote { checks_late_commits: false, .. }
                ),
            };
            let mut result = merger.merge_stages(&self.source);
            if let (Err(error), MergeSource::Branch { state, .. }) = (&mut result, &self.source) {
                if matches!(error, Error::SchemaVersion(VersionError::Undeliverable { .. }))
                    && state.tips.is_empty()
                    && has_pulled_further(state, &self.update.state.branch)
                {
                    self.source = convert_to_pull(self.update, self.connections, state)?;
                    continue;
                }
                keep_undeliverable_source(self.update, state, error)?;
                if matches!(error, Error::Refused { code: ErrorCode::SchemaVersion, .. })
                    && self.pull_own_remote_branch()?
                {
                    continue;
                }
            }
            let stop = match result? {
                Ok((workspace, report)) => {
                    **self.update = workspace;
                    self.update.state.stopped_merge = None;
                    return Ok(Attempt::Merged(report));
                }
                Err(stop) => stop,
            };
            self.remove_reproduced_refusals(&stop);
            if !self.decide_automatically(&stop)? {
                return Ok(Attempt::Stopped(stop));
            }
        }
    }
}
