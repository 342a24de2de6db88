//! The payloads of the Raft log.
//!
//! The leader makes every decision before it proposes. A command therefore holds results, times
//! and random IDs, and applying it to the state that the leader saw cannot be refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::{DecodeError, ErrorCode, Record, decode_prefix};
use anabranch_history::{Branch, Entry, History, StoredWriteIndex, run_both};
use anabranch_migrate::MigrationRun;
use anabranch_protocol::{
    BranchId, BranchPath, CloneId, DEFAULT_BRANCH, DatabaseId, TokenHash, TokenRecord,
};
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_tree::Tree;
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use super::clones::{LastSeenUpdate, LegacyCloneRecord};
use super::tokens::{LegacyTokenRecord, convert_legacy_record};
use super::{
    BranchLog, ChangeRecord, CloneRegistry, Database, PendingUpgrade, RequestRecord, State,
    UpgradeId,
};
use crate::error::{Result, ServerError};

/// One Raft entry. Without commands it only proves that its leader still leads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// A random number by which the leader finds the state that it has already computed.
    pub id: u128,
    pub commands: Vec<Command>,
}

impl Record for Proposal {
    const NAME: &'static str = "proposal";
    const FORMAT_VERSION: u8 = 1;
}

/// One change of the state. The variant order is part of the log's format: append only.
#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    /// Appends entries, none of which is an upgrade.
    AppendEntries {
        path: BranchPath,
        entries: EncodedEntries,
    },
    /// Appends the entry of the pending upgrade `id`, which ends.
    SwitchVersion {
        path: BranchPath,
        id: UpgradeId,
        entry: Entry,
    },
    SetUpgrade {
        path: BranchPath,
        upgrade: Option<PendingUpgrade>,
    },
    CreateDatabase {
        database: String,
        id: DatabaseId,
    },
    RestoreDatabase {
        database: String,
        root: ChunkHash,
    },
    DeleteDatabase {
        database: String,
    },
    SetFrozen {
        database: String,
        is_frozen: bool,
    },
    CreateBranch {
        path: BranchPath,
        source: String,
        entry_index: u64,
    },
    DeleteBranch {
        path: BranchPath,
    },
    /// Only release 0.1.0 proposed this.
    UpdateLegacyLastSeen {
        database: String,
        updates: Vec<LegacyCloneRecord>,
    },
    SetPushEpoch {
        database: String,
        clone: CloneId,
        epoch: u64,
    },
    /// Only releases up to 0.2.0 proposed this.
    PutLegacyToken {
        hash: TokenHash,
        record: LegacyTokenRecord,
    },
    UpdateLastSeen {
        database: String,
        updates: Vec<LastSeenUpdate>,
    },
    RecordChange(ChangeRecord),
    MarkResumption {
        database: String,
    },
    SetRecoveryCount(u64),
    /// Follows each `CreateBranch`, except those of releases up to 0.2.0. A second one says that an earlier
    /// branch had the ID, and that its requests are lost. Unlike a new command, older nodes can apply that.
    SetBranchId {
        path: BranchPath,
        id: BranchId,
    },
    PutToken {
        hash: TokenHash,
        record: TokenRecord,
    },
    /// Removes the records of the clones whose last contact was before `time`.
    ForgetClones {
        database: String,
        time: u64,
    },
    /// Follows the entries that have the commits of the scripts.
    RecordRequests {
        path: BranchPath,
        records: Vec<RequestRecord>,
    },
    /// Precedes an entry whose trees consist of `chunks` and of the chunks under `base_roots`. Only the
    /// latter are dependencies, so no node syncs its store while later entries wait.
    PutChunks {
        base_roots: Vec<ChunkHash>,
        /// The hashes of `chunks`.
        hashes: Vec<ChunkHash>,
        chunks: PackedChunks,
    },
}

/// Log entries that are serialized as their records, which the leader has encoded already.
#[derive(Deserialize)]
#[serde(try_from = "Vec<Bytes>")]
pub(crate) struct EncodedEntries {
    pub decoded: Vec<Entry>,
    pub records: Vec<Bytes>,
}

impl TryFrom<Vec<Bytes>> for EncodedEntries {
    type Error = DecodeError;

    fn try_from(records: Vec<Bytes>) -> Result<Self, DecodeError> {
        let decoded = records.iter().map(|record| Entry::from_record(record));
        Ok(Self { decoded: decoded.collect::<Result<_, _>>()?, records })
    }
}

impl Serialize for EncodedEntries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records.serialize(serializer)
    }
}

impl Command {
    /// Returns whether no background work has to see the states before and after this command.
    pub fn is_batchable(&self) -> bool {
        matches!(
            self,
            Self::AppendEntries { .. }
                | Self::RecordRequests { .. }
                | Self::UpdateLastSeen { .. }
                | Self::SetPushEpoch { .. }
        )
    }

    /// Returns the database whose contents this command reads or edits.
    pub fn get_edited_database(&self) -> Option<&str> {
        match self {
            Self::AppendEntries { path, .. }
            | Self::SwitchVersion { path, .. }
            | Self::CreateBranch { path, .. }
            | Self::SetBranchId { path, .. }
            | Self::RecordRequests { path, .. }
            | Self::DeleteBranch { path } => Some(&path.database),
            Self::RestoreDatabase { database, .. }
            | Self::SetFrozen { database, .. }
            | Self::MarkResumption { database }
            | Self::ForgetClones { database, .. }
            | Self::UpdateLegacyLastSeen { database, .. }
            | Self::UpdateLastSeen { database, .. }
            | Self::SetPushEpoch { database, .. } => Some(database),
            Self::SetUpgrade { .. }
            | Self::CreateDatabase { .. }
            | Self::DeleteDatabase { .. }
            | Self::PutLegacyToken { .. }
            | Self::PutToken { .. }
            | Self::PutChunks { .. }
            | Self::RecordChange(_)
            | Self::SetRecoveryCount(_) => None,
        }
    }

    /// Returns the roots of the chunks that a node needs before it acknowledges this command.
    pub fn list_dependencies(&self) -> Vec<ChunkHash> {
        match self {
            Self::AppendEntries { entries, .. } => {
                let trees = entries.decoded.iter().flat_map(Entry::list_trees);
                trees.filter_map(|tree: Tree| tree.root_hash()).collect()
            }
            Self::RestoreDatabase { root, .. } => vec![*root],
            Self::PutChunks { base_roots, .. } => base_roots.clone(),
            _ => Vec::new(),
        }
    }

    /// Appends this command to `commands`, as a part of the last one if both extend the same log.
    /// Replaying many entries at once edits each tree once.
    pub fn append_to(self, commands: &mut Vec<Self>) {
        match (commands.last_mut(), self) {
            (
                Some(Self::AppendEntries { path: last_path, entries: last }),
                Self::AppendEntries { path, entries },
            ) if *last_path == path => {
                last.decoded.extend(entries.decoded);
                last.records.extend(entries.records);
            }
            (_, command) => commands.push(command),
        }
    }
}

impl Proposal {
    /// Decodes a Raft entry. Its checksum has been verified, so a failure means that a later release
    /// proposed it. The node then waits for its own upgrade, and must not discard its state as damaged.
    pub fn decode(record: &[u8]) -> Result<Self> {
        Self::from_record(record).map_err(|error| {
            let message = format!("a Raft entry needs a later release on this node: {error}");
            ServerError::refuse(ErrorCode::UnsupportedFormat, message)
        })
    }

    /// Decodes `id` alone, in time independent of the proposal's size.
    pub fn decode_id(record: &[u8]) -> Result<u128> {
        let (_format_version, id): (u8, u128) = decode_prefix(Self::NAME, record)?;
        Ok(id)
    }

    /// Returns the dependencies of the commands, apart from the chunks that this proposal carries.
    pub fn list_dependencies(&self) -> Vec<ChunkHash> {
        let mut roots = Vec::new();
        let mut carried: &[ChunkHash] = &[];
        for command in &self.commands {
            roots
                .extend(command.list_dependencies().into_iter().filter(|it| !carried.contains(it)));
            carried = if let Command::PutChunks { hashes, .. } = command { hashes } else { &[] };
        }
        roots
    }
}

/// Returns a run, on any input, from which the entry of an upgrade can be applied to the branch.
pub(super) type RunSource<'a> = &'a dyn Fn(UpgradeId, &Branch, &Entry) -> Result<MigrationRun>;

impl State {
    /// Applies `command`. After an error the state must be discarded.
    pub fn apply_command(
        &mut self,
        history: &History,
        command: &Command,
        get_run: RunSource,
    ) -> Result<()> {
        let nodes = history.get_nodes();
        match command {
            Command::AppendEntries { path, entries } => {
                let log = self.get_log_mut(path)?;
                let apply = || history.apply_entries(&log.branch, &entries.decoded);
                let index = || entries.decoded.iter().for_each(|entry| log.index.add_entry(entry));
                log.branch = run_both(apply, index).0?;
            }
            Command::SwitchVersion { path, id, entry } => {
                let branch = &self.get_log(path)?.branch;
                let run = get_run(*id, branch, entry)?;
                let upgraded = history.apply_upgrade(branch, entry, &run)?;
                self.switch_version(path, upgraded, entry)?;
            }
            Command::SetUpgrade { path, upgrade } => self.set_upgrade(path, upgrade.clone()),
            Command::CreateDatabase { database, id } => {
                let log = BranchLog::new(Branch::default(), StoredWriteIndex::default());
                let branches = BTreeMap::from([(DEFAULT_BRANCH.to_owned(), Arc::new(log))]);
                let clones = CloneRegistry::default();
                let created = Database { id: *id, is_frozen: false, branches, clones };
                assert!(self.find_database_id(database).is_none(), "{database:?} exists already");
                self.databases.insert(database.clone(), Arc::new(created));
            }
            Command::RestoreDatabase { database, root } => {
                let mut restored = Database::load(nodes, root)?;
                restored.mark_resumption();
                self.databases.insert(database.clone(), Arc::new(restored));
            }
            Command::MarkResumption { database } => {
                self.get_database_mut(database)?.mark_resumption()
            }
            Command::SetRecoveryCount(count) => self.recovery_count = *count,
            Command::DeleteDatabase { database } => {
                self.databases.remove(database);
                self.suspended.remove(database);
                Arc::make_mut(&mut self.upgrades).retain(|path, _| path.database != *database);
            }
            Command::SetFrozen { database, is_frozen } => {
                self.get_database_mut(database)?.is_frozen = *is_frozen;
            }
            Command::CreateBranch { path, source, entry_index } => {
                let source = BranchPath { database: path.database.clone(), branch: source.clone() };
                let log = self.get_log(&source)?.fork(history, *entry_index)?;
                self.insert_log(path, log)?;
            }
            Command::SetBranchId { path, id } => {
                let log = self.get_log_mut(path)?;
                if log.branch_id.replace(*id) == Some(*id) {
                    log.requests.mark_resumption(log.branch.get_tip().index);
                }
            }
            Command::RecordRequests { path, records } => {
                let log = self.get_log_mut(path)?;
                log.requests.put_records(nodes, records, log.branch.get_tip().index)?;
            }
            Command::DeleteBranch { path } => {
                self.get_database_mut(&path.database)?.branches.remove(&path.branch);
                self.set_upgrade(path, None);
            }
            Command::UpdateLegacyLastSeen { database, updates } => {
                let updates: Vec<_> = updates.iter().cloned().map(LastSeenUpdate::from).collect();
                self.get_database_mut(database)?.clones.update_last_seen(nodes, &updates)?;
            }
            Command::UpdateLastSeen { database, updates } => {
                self.get_database_mut(database)?.clones.update_last_seen(nodes, updates)?;
            }
            Command::SetPushEpoch { database, clone, epoch } => {
                self.get_database_mut(database)?.clones.set_push_epoch(nodes, clone, *epoch)?;
            }
            Command::ForgetClones { database, time } => {
                self.get_database_mut(database)?.clones.forget_inactive(nodes, *time)?;
            }
            Command::PutLegacyToken { hash, record } => {
                let record = convert_legacy_record(record.clone());
                Arc::make_mut(&mut self.tokens).put_record(*hash, record);
            }
            Command::PutToken { hash, record } => {
                Arc::make_mut(&mut self.tokens).put_record(*hash, record.clone());
            }
            Command::PutChunks { chunks, .. } => {
                nodes.get_chunk_store().put_chunks(&chunks.unpack(usize::MAX)?)?;
            }
            Command::RecordChange(record) => Arc::make_mut(&mut self.changes).add_record(*record),
        }
        Ok(())
    }

    /// Completes [`Command::SwitchVersion`], given the branch with `entry` appended.
    pub fn switch_version(
        &mut self,
        path: &BranchPath,
        branch: Branch,
        entry: &Entry,
    ) -> Result<()> {
        let log = self.get_log_mut(path)?;
        assert_eq!(entry.previous, log.branch.get_tip(), "a switch must continue its log");
        log.branch = branch;
        log.index.add_entry(entry);
        self.set_upgrade(path, None);
        Ok(())
    }

    /// Completes [`Command::CreateBranch`], given the forked log.
    pub fn insert_log(&mut self, path: &BranchPath, log: BranchLog) -> Result<()> {
        let branches = &mut self.get_database_mut(&path.database)?.branches;
        let replaced = branches.insert(path.branch.clone(), Arc::new(log));
        assert!(replaced.is_none(), "{path} exists already");
        Ok(())
    }

    pub(super) fn set_upgrade(&mut self, path: &BranchPath, upgrade: Option<PendingUpgrade>) {
        let upgrades = Arc::make_mut(&mut self.upgrades);
        upgrades.remove(path);
        upgrades.extend(upgrade.map(|upgrade| (path.clone(), upgrade)));
    }
}

#[cfg(test)]
mod tests {
    use anabranch_base::encode;
    use anabranch_consensus::ApplicationError;

    use super::*;

    #[test]
    fn proposal_of_a_later_release_is_retried_and_not_treated_as_damage() {
        let (version, id, command_count) = (Proposal::FORMAT_VERSION, 7_u128, 1_u8);
        let later_entry = vec![Bytes::from(vec![Entry::FORMAT_VERSION + 1])];
        for record in [
            encode(&(version, id, command_count, 1000_u32)),
            encode(&(version, id, command_count, 0_u32, ("tracker", "main"), later_entry)),
            encode(&(version + 1, id)),
        ] {
            let error = ApplicationError::from(Proposal::decode(&record).err().unwrap());
            assert!(matches!(error, ApplicationError::Transient(_)), "{error}");
        }
    }
}
