//! The part of a sync that runs without the clone: one request, and its entries for the mirror.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, VersionInfo};
use anabranch_mirror::{Mirror, Mirrors, PreparedPull, VersionRange};
use anabranch_protocol::{PushStatus, RootRequest, SyncReply, SyncRequest, WarmPath};
use anabranch_store::WriteGuard;

use crate::Result;
use crate::remote::{RemoteBranch, create_version_error, require_common_chain};
use crate::storage::{Stores, Workspace};

/// The most edited keys whose paths a lazy clone asks for together with a root.
const MAX_WARM_PATH_COUNT: usize = 256;

/// The mirror that a request brings up to date.
#[derive(Clone)]
pub(super) struct PullTarget {
    pub range: VersionRange,
    /// The clone's branch. If the remote has other migrations, the store does not build them.
    pub head: Option<Branch>,
    /// The paths of a lazy clone that merging its work with the new root reads.
    pub warm_paths: Vec<WarmPath>,
    /// Whether the clone expects to take the result as it is, without merging work of its own.
    pub is_clean: bool,
}

impl PullTarget {
    /// Returns the target for `range` of `workspace`. `has_pending_commits` says whether the pull will merge commits.
    pub fn new(
        workspace: &Workspace,
        range: VersionRange,
        has_pending_commits: bool,
    ) -> Result<Self> {
        let mut warm_paths = Vec::new();
        let is_clean = !has_pending_commits && !workspace.get_working_set().is_dirty();
        if workspace.state.mode.is_lazy && !is_clean {
            let (nodes, rows) = (workspace.stores.get_nodes(), workspace.get_snapshot()?);
            let tables = rows.schema.tables.values().filter(|table| !table.is_local);
            let tables = Vec::from_iter(tables.filter_map(|table| rows.tables.get(&table.id)));
            let indexes = tables.iter().flat_map(|trees| trees.indexes.values());
            for edited in tables.iter().map(|trees| &trees.rows).chain(indexes) {
                let Some(tree) = edited.get_canonical_layer().root_hash() else { continue };
                let keys =
                    edited.list_edited_keys(nodes, MAX_WARM_PATH_COUNT - warm_paths.len())?;
                warm_paths.extend(keys.into_iter().map(|key| WarmPath { tree, key }));
            }
        }
        Ok(Self { range, head: Some(workspace.get_head().clone()), warm_paths, is_clean })
    }

    fn require_common_chain(&self, chain: &[VersionInfo]) -> Result<()> {
        self.head.iter().try_for_each(|head| require_common_chain(head, chain, "the remote"))
    }

    /// Returns the mirror that `write_mirror` makes of `reply`.
    fn receive_mirror(
        &self,
        stores: &Stores,
        reply: &SyncReply,
        write_mirror: impl FnOnce() -> Result<Mirror>,
    ) -> Result<Box<FetchedMirror>> {
        self.require_common_chain(&reply.chain)?;
        let guard = Some(stores.shared.begin_write()?);
        let (mirror, chain) = (write_mirror()?, reply.chain.clone());
        Ok(Box::new(FetchedMirror { mirror, range: self.range, chain, guard, unstored: None }))
    }

    /// Returns the store's mirror with the entries of `reply`, which answers `pull`.
    fn receive_entries(
        &self,
        stores: &Stores,
        mirrors: &Mirrors,
        pull: PreparedPull,
        reply: &SyncReply,
    ) -> Result<Box<FetchedMirror>> {
        let mut unstored = None;
        let fetched = self.receive_mirror(stores, reply, || {
            if self.is_clean
                && is_accepted(reply)
                && let Some((stored, branch)) =
                    mirrors.extend_privately(&pull, reply, &stores.history)?
            {
                unstored =
                    (branch.get_tip() != stored.branch.get_tip()).then(|| (pull, reply.clone()));
                return Ok(Mirror { branch, ..stored });
            }
            Ok(mirrors.complete_pull(pull, reply)?)
        })?;
        Ok(Box::new(FetchedMirror { unstored, ..*fetched }))
    }
}

/// A mirror with everything that the remote had acknowledged before a request.
pub(super) struct FetchedMirror {
    pub mirror: Mirror,
    pub range: VersionRange,
    /// The remote's migrations, including those above `range`.
    pub chain: Vec<VersionInfo>,
    /// Keeps the chunks of `mirror` until the locked clone takes it over.
    pub guard: Option<WriteGuard>,
    /// The pull whose entries only `mirror.branch` has, as private deltas. `mirror.hash` then names the
    /// stored mirror under them. A merge needs a stored state, so it first completes this pull.
    pub unstored: Option<(PreparedPull, SyncReply)>,
}

/// The answer to a request.
pub(super) struct ReceivedReply {
    pub reply: SyncReply,
    /// `None` if the store has no valid mirror to continue, and after a refusal that needs another pull.
    pub fetched: Option<Result<Box<FetchedMirror>>>,
}

/// Sends `request` together with the pull for `target`, and gives the entries to the mirror.
/// Sets `has_unanswered_attempt` if an attempt may still reach the remote.
pub(super) fn make_round_trip(
    remote: &mut RemoteBranch,
    stores: &Stores,
    request: SyncRequest,
    target: Option<&PullTarget>,
    has_unanswered_attempt: &mut bool,
) -> Result<ReceivedReply> {
    if let (Some(source), Some(target)) = (stores.get_lazy_source(), target) {
        let root = source.create_root_request(remote.get_name(), target.range);
        let root = Some(RootRequest { warm_paths: target.warm_paths.clone(), ..root });
        let reply =
            send_request(remote, stores, SyncRequest { root, ..request }, has_unanswered_attempt)?;
        let fetched = is_accepted(&reply).then(|| {
            target.receive_mirror(stores, &reply, || match (&reply.root, &target.head) {
                // A retired version has no root, so the clone cannot pull up to the upgrade.
                (None, Some(head)) => Err(create_version_error(head, &reply.chain)),
                _ => Ok(remote.open_mirrors(stores)?.accept_root(source, &reply, target.range)?),
            })
        });
        return Ok(ReceivedReply { reply, fetched });
    }
    let mut prepared = None;
    if let Some(target) = target {
        let mirrors = remote.open_mirrors(stores)?;
        target.head.iter().for_each(|head| stores.mirror_store.warn_of_wrong_rows(head));
        prepared = mirrors.prepare_pull(target.range)?.map(|pull| (target, mirrors, pull));
    }
    let reply = loop {
        let pull = prepared.as_ref().map(|(.., pull)| pull.request.clone());
        let request = SyncRequest { pull, ..request.clone() };
        match send_request(remote, stores, request, has_unanswered_attempt) {
            // The mirror may have entries that the remote lost while the clone has none of them.
            Err(error) if error.get_code() == ErrorCode::HistoryMismatch && prepared.is_some() => {
                prepared = None;
            }
            result => break result?,
        }
    };
    // A lazy clone asks again, for the paths that the merge of its commits reads.
    let is_conflicted = matches!(reply.push_status, Some(PushStatus::Conflicted(_)));
    let fetched = prepared
        .filter(|_| is_accepted(&reply) || is_conflicted)
        .map(|(target, mirrors, pull)| target.receive_entries(stores, &mirrors, pull, &reply));
    Ok(ReceivedReply { reply, fetched })
}

fn send_request(
    remote: &mut RemoteBranch,
    stores: &Stores,
    request: SyncRequest,
    has_unanswered_attempt: &mut bool,
) -> Result<SyncReply> {
    let result = remote.send_request(stores, request);
    *has_unanswered_attempt |= match &result {
        Ok(response) => response.has_unanswered_attempt,
        Err(error) => error.may_have_been_delivered(),
    };
    Ok(result?.reply)
}

fn is_accepted(reply: &SyncReply) -> bool {
    matches!(reply.push_status, None | Some(PushStatus::Accepted(_)))
}

/// Brings the mirror of `target` up to date. Fails if the remote's log lacks `required_entry`.
pub(super) fn fetch_mirror(
    remote: &mut RemoteBranch,
    stores: &Stores,
    target: &PullTarget,
    required_entry: Option<EntryReference>,
) -> Result<Box<FetchedMirror>> {
    let request = SyncRequest { required_entry, ..SyncRequest::default() };
    let ReceivedReply { reply, fetched } =
        make_round_trip(remote, stores, request, Some(target), &mut false)?;
    fetched.unwrap_or_else(|| {
        target.require_common_chain(&reply.chain)?;
        let guard = Some(stores.shared.begin_write()?);
        let (mirror, reply) = remote.open_mirrors(stores)?.fetch_mirror(target.range)?;
        Ok(Box::new(FetchedMirror {
            mirror,
            range: target.range,
            chain: reply.chain,
            guard,
            unstored: None,
        }))
    })
}
