//! The replicated state: an immutable value that each committed [`Command`] replaces.
//!
//! Cloning shares everything that a command does not change, so readers, the checkpoint writer and
//! the speculative head each hold a version without a lock.

mod changes;
mod checkpoint;
mod clones;
mod command;
mod requests;
mod stored_database;
mod suspension;
mod table_locks;
mod tokens;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, History, StoredWriteIndex, WriteIndex};
use anabranch_migrate::MigrationFile;
use anabranch_protocol::{
    BranchId, BranchPath, DatabaseId, ExpectedHistory, TokenHash, UpgradeFailure,
};
use anabranch_table::ChainHash;
use anabranch_tree::{LayeredTree, NodeStore, VisitTrees};
use serde::{Deserialize, Serialize};

pub(crate) use self::changes::{ChangeLog, ChangeOutcome, ChangeRecord, Subject};
pub(crate) use self::checkpoint::{FlushedIndexes, LogObjects, Manifest};
pub(crate) use self::clones::{CloneRegistry, LastSeenUpdate};
pub(crate) use self::command::{Command, EncodedEntries, Proposal};
pub(crate) use self::requests::{RequestProgress, RequestRecord, RequestTable};
pub(crate) use self::suspension::{DatabaseReference, replay_command};
pub(crate) use self::table_locks::TableLocks;
pub(crate) use self::tokens::Tokens;
use crate::error::{Result, ServerError};

#[derive(Clone)]
pub(crate) struct State {
    pub tokens: Arc<Tokens>,
    pub databases: BTreeMap<String, Arc<Database>>,
    /// The databases that damage keeps this node from serving. None of them is in `databases`.
    pub suspended: BTreeMap<String, DatabaseReference>,
    pub upgrades: Arc<Upgrades>,
    pub changes: Arc<ChangeLog>,
    /// The number of forced recoveries whose resumptions are marked.
    pub recovery_count: u64,
    /// How often this process has replaced its state by a checkpoint, which may be an older one.
    pub generation: u64,
}

pub(crate) type Upgrades = BTreeMap<BranchPath, PendingUpgrade>;

#[derive(Clone)]
pub(crate) struct Database {
    pub id: DatabaseId,
    pub is_frozen: bool,
    pub branches: BTreeMap<String, Arc<BranchLog>>,
    pub clones: CloneRegistry,
}

/// Identifies a [`BranchLog`] and its successors within this process. Of two committed values with
/// the same ID, one log is a prefix of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BranchLogId(u64);

/// A branch with the index that merging needs.
#[derive(Clone)]
pub(crate) struct BranchLog {
    pub id: BranchLogId,
    pub branch_id: Option<BranchId>,
    pub branch: Branch,
    pub index: WriteIndex,
    /// Whether `index` was rebuilt from the log, and no checkpoint has it yet.
    pub has_rebuilt_index: bool,
    /// See [`anabranch_protocol::BranchStatus::resumption_indexes`].
    pub resumption_indexes: Vec<u64>,
    pub requests: RequestTable,
    /// A preparation of late or bulk pushes holds those of its related tables. Another one would invalidate it.
    pub preparation_locks: Arc<TableLocks>,
    /// Held while a script is prepared, because each one would invalidate the preparation of the next.
    pub script_lock: Arc<tokio::sync::Mutex<()>>,
    /// Shared by all pushes. A switch that needs recomputation, or a preparation that cannot catch up,
    /// holds it exclusively, so that the head stays unchanged while the pipeline serves other branches.
    pub switch_lock: Arc<tokio::sync::RwLock<()>>,
}

/// Identifies one attempt of an upgrade throughout the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct UpgradeId(pub u64);

/// An upgrade that has neither switched nor been cancelled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingUpgrade {
    pub id: UpgradeId,
    pub migration: MigrationFile,
    pub chain_hash: ChainHash,
    pub should_switch: bool,
    /// Whether a quorum has reported that it holds the new version durably.
    pub is_built: bool,
    /// Once set, the upgrade is kept only to report this.
    pub failure: Option<UpgradeFailure>,
}

impl BranchLog {
    pub fn new(branch: Branch, stored_index: StoredWriteIndex) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: BranchLogId(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
            branch_id: None,
            branch,
            index: stored_index.into(),
            has_rebuilt_index: false,
            resumption_indexes: Vec::new(),
            requests: RequestTable::default(),
            preparation_locks: Arc::default(),
            script_lock: Arc::default(),
            switch_lock: Arc::default(),
        }
    }

    /// Fails with `history_mismatch` unless this log, which is that of `path`, has `entry`.
    pub fn require_entry(
        &self,
        nodes: &NodeStore,
        path: &BranchPath,
        entry: &EntryReference,
    ) -> Result<()> {
        if self.branch.contains_entry(nodes, entry)? {
            return Ok(());
        }
        let message = format!(
            "the remote's {path} lacks log entry {} ({:.12}) and ends at entry {}; it may have \
             been restored from a backup",
            entry.index,
            entry.id,
            self.branch.get_tip().index
        );
        Err(ServerError::refuse(ErrorCode::HistoryMismatch, message))
    }

    /// Returns a new log with the entries of this one up to `entry_index`.
    pub fn fork(&self, history: &History, entry_index: u64) -> Result<Self> {
        if entry_index == 0 {
            return Ok(Self::new(Branch::default(), StoredWriteIndex::default()));
        }
        let nodes = history.get_nodes();
        let branch = history.rewind(&self.branch, entry_index)?;
        let index = self.index.rewind(nodes, &self.branch, entry_index)?.flush(nodes)?;
        let earlier = self.resumption_indexes.iter().filter(|&&index| index < entry_index);
        let resumption_indexes = earlier.copied().chain([entry_index]).collect();
        Ok(Self { resumption_indexes, ..Self::new(branch, index) })
    }
}

impl Database {
    /// Records that entries after the present end of each log may have been lost.
    fn mark_resumption(&mut self) {
        for log in self.branches.values_mut().map(Arc::make_mut) {
            log.resumption_indexes.push(log.branch.get_tip().index);
            log.resumption_indexes.dedup();
            log.requests.mark_resumption(log.branch.get_tip().index);
        }
    }
}

impl State {
    /// Returns the state before the first command.
    pub fn new(initial_token_hash: TokenHash) -> Self {
        let tokens = Arc::new(Tokens::new(initial_token_hash));
        Self {
            tokens,
            databases: BTreeMap::new(),
            suspended: BTreeMap::new(),
            upgrades: Arc::default(),
            changes: Arc::default(),
            recovery_count: 0,
            generation: 0,
        }
    }

    /// Returns the ID of the database `name`, also if it is suspended.
    pub fn find_database_id(&self, name: &str) -> Option<DatabaseId> {
        let suspended_id = self.suspended.get(name).map(|reference| reference.id);
        suspended_id.or(self.databases.get(name).map(|database| database.id))
    }

    /// Returns the database `name` if it exists, and fails if it is suspended.
    pub fn find_database(&self, name: &str) -> Result<Option<&Arc<Database>>> {
        if self.suspended.contains_key(name) {
            let message = format!(
                "database {name:?} is suspended, because its data is damaged or its last upgrade \
                 cannot be computed again; the node's log has the cause"
            );
            return Err(ServerError::create_unavailable(message));
        }
        Ok(self.databases.get(name))
    }

    pub fn get_database(&self, name: &str) -> Result<&Arc<Database>> {
        self.find_database(name)?.ok_or_else(|| create_not_found(format_args!("database {name:?}")))
    }

    pub fn get_database_mut(&mut self, name: &str) -> Result<&mut Database> {
        self.find_database(name)?;
        let database = self.databases.get_mut(name).map(Arc::make_mut);
        database.ok_or_else(|| create_not_found(format_args!("database {name:?}")))
    }

    pub fn check_unfrozen(&self, database: &str) -> Result<()> {
        if self.get_database(database)?.is_frozen {
            let message = format!("database {database:?} is frozen and accepts no pushes");
            return Err(ServerError::refuse(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    /// Fails with `history_mismatch` unless the branch `path` continues `history`.
    pub fn require_history(
        &self,
        nodes: &NodeStore,
        path: &BranchPath,
        history: &ExpectedHistory,
    ) -> Result<()> {
        let database_id = self.get_database(&path.database)?.id;
        if history.database_id.is_some_and(|expected| expected != database_id) {
            let message = format!(
                "database {:?} of the remote is not the one that was cloned, but has the same name",
                path.database
            );
            return Err(ServerError::refuse(ErrorCode::HistoryMismatch, message));
        }
        let log = self.get_log(path)?;
        history.entry.iter().try_for_each(|entry| log.require_entry(nodes, path, entry))
    }

    pub fn get_log(&self, path: &BranchPath) -> Result<&Arc<BranchLog>> {
        let log = self.get_database(&path.database)?.branches.get(&path.branch);
        log.ok_or_else(|| create_not_found(path))
    }

    pub fn get_log_mut(&mut self, path: &BranchPath) -> Result<&mut BranchLog> {
        let log = self.get_database_mut(&path.database)?.branches.get_mut(&path.branch);
        log.map(Arc::make_mut).ok_or_else(|| create_not_found(path))
    }

    /// Returns the upgrade of `path` unless there is none or it has failed.
    pub fn find_active_upgrade(&self, path: &BranchPath) -> Option<&PendingUpgrade> {
        self.upgrades.get(path).filter(|upgrade| upgrade.failure.is_none())
    }

    pub fn list_active_upgrades(&self) -> impl Iterator<Item = (&BranchPath, &PendingUpgrade)> {
        self.upgrades.iter().filter(|(_, upgrade)| upgrade.failure.is_none())
    }

    pub fn list_logs(&self) -> impl Iterator<Item = &Arc<BranchLog>> {
        self.databases.values().flat_map(|database| database.branches.values())
    }

    /// Edits the log with `id`, if this state has it.
    pub fn amend_log(&mut self, id: BranchLogId, amend: &dyn Fn(&mut BranchLog)) {
        for database in self.databases.values_mut() {
            if database.branches.values().any(|log| log.id == id) {
                let logs = Arc::make_mut(database).branches.values_mut();
                logs.filter(|log| log.id == id).for_each(|log| amend(Arc::make_mut(log)));
            }
        }
    }

    /// Returns an estimate of the memory that a checkpoint would release.
    pub fn get_unpersisted_bytes(&self) -> u64 {
        let mut byte_count =
            self.list_logs().map(|log| log.index.get_unflushed_size() as u64).sum();
        // Versions and runs share whole trees, which count once.
        let mut seen = std::collections::HashSet::new();
        self.visit_trees(&mut |tree| {
            if seen.insert(tree.list_references()) {
                byte_count += tree.get_unpersisted_bytes();
            }
        });
        byte_count
    }
}

impl VisitTrees for State {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.databases.values().for_each(|database| database.clones.visit_trees(visit));
        for log in self.list_logs() {
            log.branch.visit_trees(visit);
            log.requests.visit_trees(visit);
            log.index.get_stored().visit_trees(visit);
        }
    }
}

fn create_not_found(subject: impl std::fmt::Display) -> ServerError {
    ServerError::refuse(ErrorCode::NotFound, format!("the remote has no {subject:.300}"))
}
