//! The migration results of a lazy clone, which are the remote's.
//!
//! The root at an upgrade entry holds the migration's run. Its user propagates that to its own rows, so the
//! clone fetches only the paths in which its rows differ from the remote's before the upgrade.

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::Plan;
use anabranch_protocol::{
    DEFAULT_BRANCH, ExpectedHistory, RemoteClient, RemoteError, Root, RootId, RootRequest,
};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use super::LazySource;
use crate::{CachedRun, MirrorStore, Result};

impl LazySource {
    /// Returns the run of `plan` that the last call of [`Self::fetch_run`] has received.
    pub(crate) fn find_run(&self, store: &MirrorStore, plan: &Plan) -> Result<Option<CachedRun>> {
        let Some((id, root)) = self.upgraded_root.lock().clone() else { return Ok(None) };
        let run = root.get_run(plan.schema().version).filter(|run| plan.is_current(run));
        let Some(run) = run.cloned() else { return Ok(None) };
        self.add_root(id);
        Ok(Some(CachedRun { run, pin: Some(store.history.get_nodes().put_object(&root, &[])?) }))
    }

    /// Returns the run of `plan` of the clone's remote branch or of the default one. There is none if the
    /// migration is unpublished or irreproducible, or if its input version is retired.
    pub(crate) fn fetch_run(&self, store: &MirrorStore, plan: &Plan) -> Result<Option<CachedRun>> {
        let roots = self.list_roots();
        let names = roots.iter().take(1).map(|root| root.branch.as_str());
        for name in names.chain([DEFAULT_BRANCH]).dedup() {
            let request_root =
                |client: &RemoteClient| match request_upgraded_root(client, name, plan) {
                    Err(error)
                        if matches!(
                            error.get_code(),
                            ErrorCode::NotFound | ErrorCode::SchemaVersion
                        ) =>
                    {
                        Ok(None)
                    }
                    result => result,
                };
            if let Some(root) = self.call_remote(request_root)? {
                return self.accept_upgraded_root(store, plan, name, &root);
            }
        }
        Ok(None)
    }

    /// Returns the run of `plan` in `root`, which the remote has sent for its branch `branch_name`.
    pub(crate) fn accept_upgraded_root(
        &self,
        store: &MirrorStore,
        plan: &Plan,
        branch_name: &str,
        root: &Root,
    ) -> Result<Option<CachedRun>> {
        self.cache_root_chunks(root);
        *self.upgraded_root.lock() =
            Some((RootId::new(branch_name, &root.branch), Branch::clone(&root.branch)));
        self.find_run(store, plan)
    }
}

/// Returns the request for the root at the upgrade entry with `entry_index`, which creates `version`.
pub(crate) fn create_upgrade_request(version: SchemaVersion, entry_index: u64) -> RootRequest {
    let oldest_version = Some(SchemaVersion(version.0.saturating_sub(1)));
    RootRequest { max_entry_index: Some(entry_index), oldest_version, ..RootRequest::default() }
}

fn request_upgraded_root(
    client: &RemoteClient,
    branch_name: &str,
    plan: &Plan,
) -> Result<Option<Root>, RemoteError> {
    let (version, chain_hash) = (plan.schema().version, plan.schema().chain_hash);
    let chain = client.get_migration_page(branch_name, version)?.chain;
    let info = chain.into_iter().find(|info| info.chain_hash == chain_hash);
    let request = info.map(|info| create_upgrade_request(version, info.entry_index));
    request.map(|it| client.get_root(branch_name, ExpectedHistory::default(), it)).transpose()
}
