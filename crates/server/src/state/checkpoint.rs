//! The stored form of the state: one object for each database, and one that refers to them all.
//! A backup is the object of one database.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_history::{Branch, IndexPartition, StoredWriteIndex};
use anabranch_protocol::DatabaseId;
use anabranch_store::{Chunk, ChunkHash};
use anabranch_tree::{LayeredTree, NodeStore, VisitTrees};
use serde::{Deserialize, Serialize};

use super::{
    BranchLog, BranchLogId, ChangeLog, CloneRegistry, Database, DatabaseReference, State, Tokens,
    Upgrades,
};
use crate::error::{Result, ServerError};

/// What the consensus module stores for a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub root: ChunkHash,
}

impl Record for Manifest {
    const NAME: &'static str = "checkpoint manifest";
    const FORMAT_VERSION: u8 = 1;
}

/// The write indexes that a checkpoint has turned into trees.
pub(crate) type FlushedIndexes = Vec<(BranchLogId, StoredWriteIndex)>;

#[derive(Serialize, Deserialize)]
struct StoredState {
    tokens: Arc<Tokens>,
    upgrades: Arc<Upgrades>,
    databases: BTreeMap<String, DatabaseReference>,
    changes: Arc<ChangeLog>,
    recovery_count: u64,
}

impl Record for StoredState {
    const NAME: &'static str = "checkpoint";
    const FORMAT_VERSION: u8 = 3;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let (changes, recovery_count) = Default::default();
        if version == 2 {
            let (tokens, upgrades, databases) = decode(Self::NAME, body)?;
            return Ok(Self { tokens, upgrades, databases, changes, recovery_count });
        }
        let (tokens, upgrades, roots): (_, _, BTreeMap<_, _>) = decode(Self::NAME, body)?;
        // Only the object of a database has its ID in version 1.
        let convert = |(name, root)| (name, DatabaseReference::new(DatabaseId::default(), root));
        Ok(Self {
            tokens,
            upgrades,
            databases: roots.into_iter().map(convert).collect(),
            changes,
            recovery_count,
        })
    }
}

impl VisitTrees for StoredState {
    fn visit_trees(&self, _: &mut dyn FnMut(&LayeredTree)) {}
}

#[derive(Serialize, Deserialize)]
struct StoredDatabase<Index = StoredWriteIndex, Resumptions = Vec<u64>> {
    id: DatabaseId,
    is_frozen: bool,
    branches: BTreeMap<String, (Branch, Index, Resumptions)>,
    clones: CloneRegistry,
}

/// Format version 1, in which a write index is one tree.
type LegacyDatabase = StoredDatabase<IndexPartition, ()>;
/// Format version 2, which has no resumption indexes.
type DatabaseVersion2 = StoredDatabase<StoredWriteIndex, ()>;

impl Record for StoredDatabase {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 3;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        match version {
            1 => decode::<LegacyDatabase>(Self::NAME, body).map(Self::from),
            _ => decode::<DatabaseVersion2>(Self::NAME, body).map(Self::from),
        }
    }
}

impl Record for DatabaseVersion2 {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for LegacyDatabase {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 1;
}

impl<Index: Into<StoredWriteIndex>> From<StoredDatabase<Index, ()>> for StoredDatabase {
    fn from(StoredDatabase { id, is_frozen, branches, clones }: StoredDatabase<Index, ()>) -> Self {
        let convert =
            |(name, (branch, index, ()))| (name, (branch, Index::into(index), Vec::new()));
        Self { id, is_frozen, branches: branches.into_iter().map(convert).collect(), clones }
    }
}

/// Decodes the uploaded `root` to at most `max_size` bytes. Returns `None` if it is no record of
/// type `T`, or does not refer to every tree that it names.
fn decode_backup<T: Record + VisitTrees>(
    nodes: &NodeStore,
    root: &Chunk,
    max_size: usize,
) -> Result<Option<T>> {
    match T::from_record_within(root.payload(), max_size) {
        Ok((stored, _)) => Ok((nodes.put_object(&stored, &[])? == root.hash()).then_some(stored)),
        Err(error @ DecodeError::TooLarge { .. }) => {
            let message = format!("{error}; raise `limits.request_memory_mib` on the nodes");
            Err(ServerError::refuse(ErrorCode::Limit, message))
        }
        Err(_) => Ok(None),
    }
}

impl<Index: VisitTrees, Resumptions> VisitTrees for StoredDatabase<Index, Resumptions> {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        for (branch, index, _) in self.branches.values() {
            branch.visit_trees(visit);
            index.visit_trees(visit);
        }
        self.clones.visit_trees(visit);
    }
}

impl Database {
    /// Writes the database without a sync, and returns the hash of its object.
    pub fn persist(&self, nodes: &NodeStore, flushed: &mut FlushedIndexes) -> Result<ChunkHash> {
        let mut branches = BTreeMap::new();
        for (name, log) in &self.branches {
            let index = log.index.flush(nodes)?;
            flushed.push((log.id, index.clone()));
            branches
                .insert(name.clone(), (log.branch.clone(), index, log.resumption_indexes.clone()));
        }
        let (id, is_frozen, clones) = (self.id, self.is_frozen, self.clones.clone());
        Ok(nodes.put_object(&StoredDatabase { id, is_frozen, branches, clones }, &[])?)
    }

    pub fn load(nodes: &NodeStore, root: &ChunkHash) -> Result<Self> {
        Ok(Self::from_stored(nodes.get_object(root)?))
    }

    fn from_stored(StoredDatabase { id, is_frozen, branches, clones }: StoredDatabase) -> Self {
        let create_log = |(name, (branch, index, resumption_indexes))| {
            (name, Arc::new(BranchLog { resumption_indexes, ..BranchLog::new(branch, index) }))
        };
        Self { id, is_frozen, branches: branches.into_iter().map(create_log).collect(), clones }
    }

    /// Loads an uploaded object that decodes to at most `max_size` bytes, and checks that its chunk
    /// refers to every tree that it names.
    pub fn load_backup(nodes: &NodeStore, root: &ChunkHash, max_size: usize) -> Result<Self> {
        let chunk = nodes.get_chunk_store().get_chunk(root)?;
        let stored = match chunk.payload().first() {
            Some(1) => decode_backup::<LegacyDatabase>(nodes, &chunk, max_size)?.map(Into::into),
            Some(2) => decode_backup::<DatabaseVersion2>(nodes, &chunk, max_size)?.map(Into::into),
            _ => decode_backup(nodes, &chunk, max_size)?,
        };
        stored.map(Self::from_stored).ok_or_else(|| {
            let message = format!("chunk {root} is not a backup that this release reads");
            ServerError::refuse(ErrorCode::InvalidInput, message)
        })
    }
}

impl State {
    /// Writes the state without a sync.
    pub fn persist(&self, nodes: &NodeStore, flushed: &mut FlushedIndexes) -> Result<Manifest> {
        let mut databases = self.suspended.clone();
        for (name, database) in &self.databases {
            let reference = DatabaseReference::new(database.id, database.persist(nodes, flushed)?);
            let suspended = databases.insert(name.clone(), reference);
            assert!(suspended.is_none(), "database {name:?} is both served and suspended");
        }
        let references: Vec<_> = databases.values().map(DatabaseReference::get_root).collect();
        let (tokens, upgrades) = (Arc::clone(&self.tokens), Arc::clone(&self.upgrades));
        let stored = StoredState {
            tokens,
            upgrades,
            databases,
            changes: Arc::clone(&self.changes),
            recovery_count: self.recovery_count,
        };
        let root = nodes.put_object(&stored, &references)?;
        Ok(Manifest { root })
    }

    pub fn load(nodes: &NodeStore, manifest: &Manifest) -> Result<Self> {
        let StoredState { tokens, upgrades, databases: references, changes, recovery_count } =
            nodes.get_object(&manifest.root)?;
        let (mut databases, mut suspended) = (BTreeMap::new(), BTreeMap::new());
        for (name, reference) in references {
            match reference.load_if_current(nodes)? {
                Some(database) => drop(databases.insert(name, Arc::new(database))),
                None => drop(suspended.insert(name, reference)),
            }
        }
        Ok(Self { tokens, databases, suspended, upgrades, changes, recovery_count, generation: 0 })
    }
}
