//! The calls that a clone makes to push, pull and upgrade.

use std::ops::RangeInclusive;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{Entry, Parent};
use anabranch_migrate::MigrationFile;
use anabranch_store::ChunkStore;
use anabranch_table::{ChainHash, SchemaVersion};

use super::{RemoteClient, Response, Result, Target};
use crate::{
    BranchLease, Change, CloneId, EntryBlock, ExpectedHistory, FeedPage, FeedRequest, Migrations,
    RemoteError, Request, Settlement, SyncReply, SyncRequest, UpgradeProgress, UpgradeState,
};

/// The most commits that one request settles. Other pushes wait while the leader looks them up.
const SETTLEMENT_PAGE_LENGTH: usize = 1024;

/// Where [`RemoteClient::upgrade`] ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeGoal {
    /// The remote builds the version and keeps accepting the current one.
    Stage,
    /// The remote builds the version and switches to it.
    Switch {
        /// The longest wait for stores that build the version. The default is 30 minutes.
        store_timeout: Option<Duration>,
    },
}

impl RemoteClient {
    /// Pushes and pulls in one round trip. A request without commits goes to any node.
    ///
    /// The trees of bulk commits must be persisted in `source`. Their chunks that the leader lacks
    /// are uploaded first.
    pub fn sync(
        &self,
        branch: &str,
        request: SyncRequest,
        source: &dyn ChunkStore,
    ) -> Result<SyncReply> {
        Ok(self.sync_with_attempts(branch, request, source)?.reply)
    }

    /// Like [`Self::sync`], for a caller that must know whether a refusal covers all its attempts.
    pub fn sync_with_attempts(
        &self,
        branch: &str,
        request: SyncRequest,
        source: &dyn ChunkStore,
    ) -> Result<Response<SyncReply>> {
        let target = match &request.pull {
            _ if request.is_write() => Target::Leader,
            Some(pull) if pull.should_wait => self.prepare_background_target()?,
            _ => Target::AnyNode,
        };
        let trees = request.commits.iter().flat_map(|commit| commit.list_trees());
        let roots = trees.filter_map(|tree| tree.root_hash()).collect();
        let request = Request::Sync(self.create_path(branch)?, Box::new(request));
        let response = self.call_with_chunks::<SyncReply>(&request, target, source, roots)?;
        response.reply.leader_address.iter().for_each(|it| self.router.lock().adopt_leader(it));
        Ok(response)
    }

    /// Returns one page of entries: a non-empty prefix of `indexes`, unless `indexes` is empty.
    pub fn get_entries(&self, branch: &str, indexes: RangeInclusive<u64>) -> Result<Vec<Entry>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let (first, last) = indexes.into_inner();
        let request = Request::GetEntries { path: self.create_path(branch)?, first, last };
        let entries = EntryBlock::decode_entries(&self.call_any_node::<Vec<_>>(&request)?)?;
        if entries.first().map(Entry::get_index) != Some(first) {
            let message = format!("the remote's reply does not start with log entry {first}");
            return Err(RemoteError::new(ErrorCode::Corrupt, message));
        }
        Ok(entries)
    }

    /// Returns one page of the change feed of `branch`.
    pub fn read_feed(&self, branch: &str, request: FeedRequest) -> Result<FeedPage> {
        self.call_background_node(&Request::ReadFeed(self.create_path(branch)?, Box::new(request)))
    }

    /// Returns the branch at `version`, or at its newest version. Until the next such call, this
    /// client's [`anabranch_store::ChunkFetcher`] serves the chunks of its trees.
    ///
    /// If the serving node fails, fetching fails as `unavailable`. The caller then repeats this
    /// call and resumes the copy, for which the chunks that it already has remain useful.
    pub fn get_branch(&self, branch: &str, version: Option<SchemaVersion>) -> Result<BranchLease> {
        self.get_branch_versions(branch, None, version)
    }

    /// Like [`Self::get_branch`], together with the live versions from `oldest_version` on.
    pub fn get_branch_versions(
        &self,
        branch: &str,
        oldest_version: Option<SchemaVersion>,
        version: Option<SchemaVersion>,
    ) -> Result<BranchLease> {
        let request =
            Request::GetBranch { path: self.create_path(branch)?, version, oldest_version };
        let reply: BranchLease = self.call_background_node(&request)?;
        *self.download_lease.lock() = Some(reply.lease);
        Ok(reply)
    }

    /// Returns the published migrations above version `after`, and the staged one.
    pub fn get_migrations(&self, branch: &str, after: SchemaVersion) -> Result<Migrations> {
        let mut migrations = self.get_migration_page(branch, after)?;
        loop {
            let last = after.0.saturating_add(migrations.published.len() as u32);
            if last as usize >= migrations.chain.len() {
                return Ok(migrations);
            }
            let mut page = self.get_migration_page(branch, SchemaVersion(last))?;
            if page.published.is_empty() || !page.chain.starts_with(&migrations.chain) {
                let message = format!("the remote's branch {branch:?} has just been replaced");
                return Err(RemoteError::new(ErrorCode::Unavailable, message));
            }
            page.published.splice(..0, migrations.published);
            page.irreproducible_versions.extend(migrations.irreproducible_versions);
            page.irreproducible_versions.sort();
            page.irreproducible_versions.dedup();
            migrations = page;
        }
    }

    /// Like [`Self::get_migrations`], but ends after a few megabytes. The chain is always complete.
    pub fn get_migration_page(&self, branch: &str, after: SchemaVersion) -> Result<Migrations> {
        self.call_any_node(&Request::GetMigrations { path: self.create_path(branch)?, after })
    }

    /// Decides the outcome of `commits`, which `clone` sent with at most `push_epoch`.
    pub fn settle_commits(
        &self,
        branch: &str,
        clone: CloneId,
        push_epoch: u64,
        commits: &[Parent],
    ) -> Result<Settlement> {
        let settle_page = |page: &[Parent]| -> Result<Settlement> {
            let (path, commits) = (self.create_path(branch)?, page.to_vec());
            self.call_leader(&Request::SettleCommits { path, clone, push_epoch, commits })
        };
        let mut pages = commits.chunks(SETTLEMENT_PAGE_LENGTH);
        let mut settlement = settle_page(pages.next().unwrap_or_default())?;
        for page in pages {
            settlement.accepted.extend(settle_page(page)?.accepted);
        }
        Ok(settlement)
    }

    /// Makes the remote build the version that `migration` creates and reach `goal`.
    /// Returns when the state is no longer [`UpgradeState::Building`]. The upgrade goes on
    /// if the caller stops, and a repeated call waits for the same upgrade.
    pub fn upgrade(
        &self,
        branch: &str,
        history: ExpectedHistory,
        migration: MigrationFile,
        chain_hash: ChainHash,
        goal: UpgradeGoal,
        report_progress: &mut dyn FnMut(&UpgradeProgress),
    ) -> Result<UpgradeState> {
        let path = self.create_path(branch)?;
        let (should_switch, store_timeout) = match goal {
            UpgradeGoal::Stage => (false, None),
            UpgradeGoal::Switch { store_timeout } => (true, store_timeout),
        };
        let poll = Request::PollUpgrade { path: path.clone(), chain_hash, store_timeout };
        let start = Change::StartUpgrade { path, history, migration, chain_hash, should_switch };
        self.make_change::<()>(start.clone())?;
        loop {
            match self.call_leader(&poll)? {
                UpgradeState::Building(progress) => report_progress(&progress),
                // A freeze has withdrawn the switch. This fails unless the freeze has ended.
                UpgradeState::Staged if should_switch => self.make_change(start.clone())?,
                state => return Ok(state),
            }
        }
    }

    /// Discards the staged or running upgrade of `branch`, if there is one.
    pub fn cancel_upgrade(&self, branch: &str) -> Result<()> {
        self.make_change(Change::CancelUpgrade { path: self.create_path(branch)? })
    }
}
