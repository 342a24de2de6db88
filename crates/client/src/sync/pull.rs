//! Moving the clone to the remote's state.

use anabranch_history::{Commit, Conflict};
use anabranch_mirror::VersionRange;
use anabranch_table::SchemaVersion;

use super::{Exchange, PulledEntries};
use crate::merging::keep_undeliverable_commits;
use crate::merging::{MergeSource, Merging};
use crate::remote::{require_common_chain, require_same_version};
use crate::storage::{BranchState, Workspace};
use crate::{ConflictPolicy, Result};

impl Workspace {
    /// Returns the versions that merging `pending` and the working set with the remote needs.
    pub(crate) fn get_pull_range<'a>(
        &'a self,
        pending: impl IntoIterator<Item = &'a Commit>,
    ) -> VersionRange {
        let commits = pending.into_iter().chain(self.get_working_set().get_carried_commits());
        let newest = self.get_version();
        let oldest = commits.filter_map(Commit::get_oldest_written_version).fold(newest, Ord::min);
        VersionRange { oldest, newest }
    }
}

impl Exchange<'_> {
    /// Pulls, using `pulled` if a push already brought the entries. `refusals` are the conflicts
    /// for which the remote refused the clone's commits.
    pub(super) fn pull(
        &mut self,
        pulled: Option<Box<PulledEntries>>,
        policy: ConflictPolicy,
        refusals: Vec<Conflict>,
    ) -> Result<()> {
        let pending = self.update.list_unacknowledged_commits()?;
        let pending: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
        let mut range = self.update.get_pull_range(&pending);
        range.oldest =
            refusals.iter().map(|conflict| conflict.version).fold(range.oldest, Ord::min);
        let mirrors = self.open_mirrors()?;
        let (mirror, reply) = match pulled.filter(|pulled| pulled.range == range) {
            Some(pulled) => {
                let PulledEntries { pull, reply, .. } = *pulled;
                require_common_chain(self.update.get_head(), &reply.chain, "the remote")?;
                (mirrors.complete_pull(pull, &reply)?, reply)
            }
            None => {
                let chain = self.remote.request_status(&self.update.stores)?.chain;
                require_common_chain(self.update.get_head(), &chain, "the remote")?;
                mirrors.fetch_mirror(range)?
            }
        };
        let remote_version = SchemaVersion(reply.chain.len() as u32);
        require_common_chain(self.update.get_head(), mirror.branch.get_chain(), "the remote")?;
        let state = &self.update.state.branch;
        if let Some(entry) = state.get_last_upstream_entry() {
            match mirror.branch.find_entry_reference(self.update.stores.get_nodes(), entry.index) {
                Ok(Some(found)) if found == entry => {}
                _ => self.remote.require_entry(&self.update.stores, entry)?,
            }
        }

        keep_undeliverable_commits(self.update, &mirror.branch, &pending)?;
        let state = &self.update.state.branch;
        let known_count = state.progress.pushed_commit_count;
        let is_same_version = mirror.branch.get_version() == self.update.get_version();
        let mut delivered_count = 0;
        if pending.is_empty() && is_same_version && !self.update.get_working_set().is_dirty() {
            let state =
                BranchState::from_published(&mirror.branch, mirror.hash, state.upstream.clone());
            self.update.set_stored_branch(state, mirror.branch.clone());
            self.update.state.stopped_merge = None;
        } else {
            let source =
                MergeSource::Remote { mirror: mirror.hash, refusals, checks_late_commits: true };
            let unpushed_count = pending.iter().filter(|commit| commit.is_visible()).count() as u64;
            let report = Merging::new(self.update, self.connections, source).run(policy)?;
            self.report.resolved_conflict_count += report.resolved_conflict_count;
            delivered_count = unpushed_count.saturating_sub(report.merged_commit_count);
        }
        let pulled_count =
            mirror.branch.get_commit_count().saturating_sub(known_count + delivered_count);
        self.report.pulled_commit_count += pulled_count;
        self.update.state.branch.progress.upstream_version = remote_version;
        self.update.release_unused_local_tables()?;
        match self.update.get_version() < remote_version {
            true => require_same_version(self.update.get_head(), &reply.chain),
            false => Ok(()),
        }
    }
}
