//! The calls that manage databases, branches, nodes and tokens.

use std::time::Duration;

use anabranch_history::EntryReference;
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_table::SchemaVersion;

use super::{RemoteClient, Result, Target};
use crate::{
    BackupLease, BranchId, Change, CloneRecord, ClusterStatus, DatabaseId, DatabaseStatus, Fence,
    NodeStatus, Request, Role, TokenRecord, TokenRestrictions, compute_token_hash, generate_token,
};

impl RemoteClient {
    /// Creates the URL's database, with an empty default branch, unless it exists. Returns its ID.
    pub fn create_database(&self) -> Result<DatabaseId> {
        let id = DatabaseId(rand::random());
        self.make_change(Change::CreateDatabase { database: self.get_database()?, id })
    }

    /// Creates the URL's database again with `id` and an empty default branch, unless it exists. It fails
    /// with `not_found` unless a forced recovery may have lost that database.
    pub fn recover_database(&self, id: DatabaseId) -> Result<()> {
        self.make_change(Change::RecoverDatabase { database: self.get_database()?, id })
    }

    /// Deletes the URL's database with all of its history, if its ID is `id`.
    pub fn delete_database(&self, id: DatabaseId) -> Result<()> {
        self.make_change(Change::DeleteDatabase { database: self.get_database()?, id })
    }

    /// Creates `branch` with the log of `source` up to `entry`. Succeeds without effect if `branch`
    /// exists and has `entry`. The default `entry` gives an empty branch.
    pub fn create_branch(&self, branch: &str, source: &str, entry: EntryReference) -> Result<()> {
        self.create_branch_with_id(branch, source, entry, None)
    }

    /// Like [`Self::create_branch`]. With an `id`, the branch is the one that a restore has lost.
    pub fn create_branch_with_id(
        &self,
        branch: &str,
        source: &str,
        entry: EntryReference,
        id: Option<BranchId>,
    ) -> Result<()> {
        let (path, source) = (self.create_path(branch)?, source.to_owned());
        self.make_change(match id {
            Some(id) => Change::RecoverBranch { path, source, entry, id },
            None => Change::CreateBranch { path, source, entry, id: BranchId(rand::random()) },
        })
    }

    /// Deletes `branch` if it exists. The default branch cannot be deleted.
    pub fn delete_branch(&self, branch: &str) -> Result<()> {
        self.make_change(Change::DeleteBranch { path: self.create_path(branch)? })
    }

    /// Returns the state of the URL's database and its branches.
    pub fn get_database_status(&self) -> Result<DatabaseStatus> {
        self.call_any_node(&Request::GetDatabaseStatus { database: self.get_database()? })
    }

    /// Returns the clones that have contacted the URL's database, ordered by name.
    pub fn list_clones(&self) -> Result<Vec<CloneRecord>> {
        self.call_leader(&Request::ListClones { database: self.get_database()? })
    }

    /// Removes the records of the clones that have not contacted the URL's database for `inactive_for`.
    pub fn forget_clones(&self, inactive_for: Duration) -> Result<()> {
        self.make_change(Change::ForgetClones { database: self.get_database()?, inactive_for })
    }

    /// Makes the URL's database refuse pushes, upgrades and retirements as `unavailable`, or accept them again.
    pub fn set_frozen(&self, is_frozen: bool) -> Result<()> {
        self.make_change(Change::SetFrozen { database: self.get_database()?, is_frozen })
    }

    /// Retires `version` and all older ones. Unless `is_forced`, this fails while known clones of
    /// `branch` are on one of them.
    pub fn retire_version(
        &self,
        branch: &str,
        version: SchemaVersion,
        is_forced: bool,
    ) -> Result<()> {
        let path = self.create_path(branch)?;
        self.make_change(Change::RetireVersion { path, version, is_forced })
    }

    /// Returns a consistent state of the URL's database. Its chunks are served as after
    /// [`RemoteClient::get_branch`].
    pub fn get_backup(&self) -> Result<BackupLease> {
        let request = Request::GetBackup { database: self.get_database()? };
        let reply: BackupLease = self.call_background_node(&request)?;
        *self.download_lease.lock() = Some(reply.lease);
        Ok(reply)
    }

    /// Creates the URL's database from the backup object `root` in `source`.
    pub fn restore_database(&self, root: ChunkHash, source: &dyn ChunkStore) -> Result<()> {
        let change = Change::RestoreDatabase { database: self.get_database()?, root };
        let request = Request::Change(Fence::default(), change);
        self.call_with_chunks::<()>(&request, Target::Leader, source, vec![root]).map(drop)
    }

    /// Returns the state of all nodes and databases.
    pub fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.call_any_node(&Request::GetClusterStatus)
    }

    /// Returns the state of whichever listed node answers, even if it has no quorum.
    pub fn get_node_status(&self) -> Result<NodeStatus> {
        self.call_any_node(&Request::GetNodeStatus)
    }

    /// Adds the node at `address` as a voter or a replica, or changes which of them it is.
    pub fn add_node(&self, address: &str, is_voter: bool) -> Result<()> {
        self.make_change(Change::AddNode { address: address.to_owned(), is_voter })
    }

    /// Removes the node at `address` from the cluster.
    pub fn remove_node(&self, address: &str) -> Result<()> {
        self.make_change(Change::RemoveNode { address: address.to_owned() })
    }

    /// Creates a token and returns it with its record. Only its hash reaches the remote.
    pub fn create_token(
        &self,
        role: Role,
        name: &str,
        lifetime: Option<Duration>,
    ) -> Result<(String, TokenRecord)> {
        self.create_restricted_token(role, name, lifetime, TokenRestrictions::default())
    }

    /// Like [`Self::create_token`], with `restrictions`.
    pub fn create_restricted_token(
        &self,
        role: Role,
        name: &str,
        lifetime: Option<Duration>,
        restrictions: TokenRestrictions,
    ) -> Result<(String, TokenRecord)> {
        let token = generate_token();
        let record = self.make_change(Change::CreateToken {
            hash: compute_token_hash(&token),
            role,
            name: name.to_owned(),
            lifetime_seconds: lifetime.map(|lifetime| lifetime.as_secs()),
            restrictions,
        })?;
        Ok((token, record))
    }

    /// Returns all tokens, revoked and expired ones too, ordered by ID.
    pub fn list_tokens(&self) -> Result<Vec<TokenRecord>> {
        self.call_any_node(&Request::ListTokens)
    }

    /// Revokes the token with `id` and closes its connections.
    pub fn revoke_token(&self, id: u64) -> Result<()> {
        self.make_change(Change::RevokeToken { id })
    }
}
