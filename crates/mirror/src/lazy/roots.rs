//! The mirrors of a lazy clone. Each is a root that the remote has sent, and no reference names it.

use anabranch_history::{EntryReference, HistoryError};
use anabranch_migrate::Plan;
use anabranch_protocol::{ExpectedHistory, Root, RootId, RootRequest, SyncReply, SyncRequest};

use super::LazySource;
use super::runs::create_upgrade_request;
use crate::{Mirror, MirrorError, Mirrors, Result, VersionRange};

impl LazySource {
    /// Returns the request for the newest root of the remote's branch `branch_name` that holds `range`.
    pub fn create_root_request(&self, branch_name: &str, range: VersionRange) -> RootRequest {
        RootRequest {
            max_version: Some(range.newest),
            oldest_version: Some(range.oldest),
            previous: self.list_roots().into_iter().find(|root| root.branch == branch_name),
            ..RootRequest::default()
        }
    }
}

impl Mirrors {
    /// Stores the root of `reply`. It is durable after the next sync of the store.
    pub fn accept_root(
        &self,
        source: &LazySource,
        reply: &SyncReply,
        range: VersionRange,
    ) -> Result<Mirror> {
        let root = reply.root.as_ref().ok_or(match range.newest < reply.first_live_version {
            true => HistoryError::RetiredVersion(range.newest).into(),
            false => MirrorError::UnansweredPull(reply.tip.index),
        })?;
        self.write_root(source, root)
    }

    fn write_root(&self, source: &LazySource, root: &Root) -> Result<Mirror> {
        source.cache_root_chunks(root);
        let branch = &root.branch;
        source.add_root(RootId::new(&self.get_remote_log().branch_name, branch));
        let hash = self.get_store().history.get_nodes().put_object(branch, &[])?;
        Ok(Mirror { branch: branch.clone(), hash })
    }

    /// Implements [`Mirrors::fetch_mirror`].
    pub(crate) fn fetch_root(
        &self,
        source: &LazySource,
        range: VersionRange,
    ) -> Result<(Mirror, SyncReply)> {
        let (store, remote) = (self.get_store(), self.get_remote_log());
        let root = Some(source.create_root_request(&remote.branch_name, range));
        let request = SyncRequest { root, ..SyncRequest::default() };
        let reply = remote.send_request(store, request, &*store.chunks)?.reply;
        Ok((self.accept_root(source, &reply, range)?, reply))
    }

    /// Makes the remote's run of `plan` the result of the [`crate::RunCache`]. `previous` is the state before
    /// its upgrade entry.
    pub fn fetch_published_run(
        &self,
        source: &LazySource,
        plan: &Plan,
        previous: &Mirror,
    ) -> Result<()> {
        let (remote, entry) = (self.get_remote_log(), previous.branch.get_tip());
        let request = create_upgrade_request(plan.schema().version, entry.index + 1);
        let history = ExpectedHistory { database_id: remote.database_id, entry: Some(entry) };
        let root = remote.client.get_root(&remote.branch_name, history, request)?;
        source.accept_upgraded_root(self.get_store(), plan, &remote.branch_name, &root).map(drop)
    }

    /// Implements [`Mirrors::load_state`].
    pub(crate) fn fetch_root_at(
        &self,
        source: &LazySource,
        entry: EntryReference,
        range: VersionRange,
    ) -> Result<Mirror> {
        let remote = self.get_remote_log();
        let request = RootRequest {
            max_entry_index: Some(entry.index),
            ..source.create_root_request(&remote.branch_name, range)
        };
        let history = ExpectedHistory { database_id: remote.database_id, entry: Some(entry) };
        let root = remote.client.get_root(&remote.branch_name, history, request)?;
        if root.branch.get_tip() != entry {
            return Err(MirrorError::LostEntry(entry));
        }
        self.write_root(source, &root)
    }
}
