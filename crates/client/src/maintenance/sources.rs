//! Finds the state of a remote on which a branch's own work can be rebuilt.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference};
use anabranch_mirror::{Mirror, MissingHistory};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::SchemaVersion;

use crate::connections::ConnectionCache;
use crate::remote::{RemoteBranch, require_common_chain};
use crate::storage::{BranchState, CloneState, Stores, Upstream, Workspace};
use crate::{Error, Result};

/// Returns whether repeating the download that failed with `error` would fail again.
pub(super) fn is_permanent(error: &Error) -> bool {
    use ErrorCode::{Conflict, Constraint, Corrupt, HistoryMismatch, Missing, NotFound, Sql};
    matches!(
        error.get_code(),
        Conflict
            | Constraint
            | Corrupt
            | HistoryMismatch
            | Missing
            | NotFound
            | Sql
            | ErrorCode::SchemaVersion
    )
}

/// A downloaded state.
#[derive(Clone)]
pub(super) struct Base {
    pub mirror: Mirror,
    /// The remote branch that has it, unless it is the empty database.
    pub source: Option<Upstream>,
}

pub(super) struct SourceFinder<'a> {
    pub connections: &'a ConnectionCache,
    pub stores: &'a Stores,
    pub state: &'a CloneState,
}

impl SourceFinder<'_> {
    pub fn connect(&self, source: &Upstream) -> Result<RemoteBranch> {
        self.connections.get_anonymous_branch(self.stores, self.state, source.clone())
    }

    /// Returns the state of `source` at `entry`, when its newest version was `version`. It has no
    /// deltas, because the clone's bulk writes refer to the chunks of its canonical trees.
    pub fn load_state(
        &self,
        source: Option<&Upstream>,
        entry: EntryReference,
        version: SchemaVersion,
        missing: MissingHistory,
    ) -> Result<Mirror> {
        let Some(source) = source.filter(|_| entry.index > 0) else {
            return Ok(Mirror::write(&self.stores.mirror_store, &Branch::default())?);
        };
        let mut remote = self.connect_to_log_with(source, entry)?;
        let mirrors = remote.open_mirrors(self.stores)?;
        Ok(mirrors.compact_state(mirrors.load_state(entry, version, missing)?)?)
    }

    /// Fails before any download unless the log of `source` has `entry`.
    fn connect_to_log_with(
        &self,
        source: &Upstream,
        entry: EntryReference,
    ) -> Result<RemoteBranch> {
        let mut remote = self.connect(source)?;
        remote.require_entry(self.stores, entry).map(|()| remote)
    }

    /// Returns the state at the last published entry of `branch`. If its upstream does not serve
    /// that, a branch that forked after it or another remote may.
    pub fn find_published(&self, branch: &BranchState) -> Result<Base> {
        // The entries that the upstream lacks are still to be pushed.
        let first_index = Some(branch.progress.common_index + 1);
        let missing = MissingHistory { first_index, ..MissingHistory::default() };
        let load = |source: Option<Upstream>| {
            let mirror = self.load_state(
                source.as_ref(),
                branch.published,
                branch.published_version,
                missing,
            )?;
            Ok(Base { mirror, source })
        };
        let upstream = branch.upstream.clone();
        if upstream.is_none() && branch.published.index > 0 {
            return Err(Error::refuse(ErrorCode::Missing, "the branch has no remote"));
        }
        let error = match load(upstream) {
            Err(error) if is_permanent(&error) => error,
            result => return result,
        };
        for source in self.connections.list_remote_branches(self.stores, self.state) {
            match load(Some(source)) {
                Err(error) if is_permanent(&error) => {}
                result => return result,
            }
        }
        Err(error)
    }

    /// Returns `base` with the entries that the current branch of `workspace` held. Damaged ones are
    /// downloaded again, if the log still shows where it starts.
    pub fn continue_own_log(&self, workspace: &Workspace, base: &Base) -> Result<Base> {
        let Base { mut mirror, source } = base.clone();
        if let Some(source) = &source {
            let mirrors = self.connect(source)?.open_mirrors(self.stores)?;
            mirror = workspace.continue_own_log(&mirrors, mirror)?;
            let (nodes, branch) = (self.stores.get_nodes(), &mirror.branch);
            let first_index = workspace.get_head().find_first_held_index(nodes).ok();
            if first_index
                .is_some_and(|it| branch.find_first_held_index(nodes).is_ok_and(|first| it < first))
            {
                let missing = MissingHistory { first_index, ..MissingHistory::default() };
                let missing = missing.with_held_versions(branch);
                match self.load_state(Some(source), branch.get_tip(), branch.get_version(), missing)
                {
                    // The rows are still restored.
                    Err(error) if is_permanent(&error) => {}
                    extended => mirror = extended?,
                }
            }
        }
        Ok(Base { mirror, source })
    }

    /// Returns the upstream's state at the upgrade to a version that `head` has migrated to by
    /// itself, if the versions before that one are retired or cannot be migrated again.
    pub fn find_upgraded(&self, branch: &BranchState, head: &Branch) -> Result<Option<Base>> {
        let source =
            branch.upstream.as_ref().filter(|_| head.get_version() > branch.published_version);
        let Some(source) = source else { return Ok(None) };
        let remote = self.connect_to_log_with(source, branch.published)?;
        let migrations = remote.client.get_migrations(&source.branch, branch.published_version)?;
        require_common_chain(head, &migrations.chain, "the remote")?;
        let copied = migrations.irreproducible_versions.iter().copied();
        let copied = copied.filter(|&version| version <= head.get_version());
        let version = copied.fold(migrations.first_live_version, Ord::max);
        if version <= branch.published_version || version > head.get_version() {
            return Ok(None);
        }
        let info = migrations.chain.get(version.0 as usize - 1).copied().unwrap_or_default();
        let entry = remote.to_log().fetch_entry_reference(info.entry_index)?;
        let mirror = self.load_state(Some(source), entry, version, MissingHistory::default())?;
        Ok(Some(Base { mirror, source: Some(source.clone()) }))
    }

    /// Returns a current state of the upstream of `branch`, or else of its remote's default branch.
    pub fn fetch_any_state(&self, branch: &BranchState) -> Result<Branch> {
        let upstream =
            self.connections.get_origin_branch(self.stores, self.state, branch)?.upstream;
        let fetch = |source: &Upstream| -> Result<Branch> {
            let mut remote = self.connect(source)?;
            let version = remote.find_newest_version()?;
            Ok(remote.open_mirrors(self.stores)?.fetch_version(version)?.branch)
        };
        match fetch(&upstream) {
            Err(error) if error.get_code() == ErrorCode::NotFound => {
                fetch(&Upstream::new(&upstream.remote, DEFAULT_BRANCH))
            }
            result => result,
        }
    }
}
