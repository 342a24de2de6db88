//! The stored form of the state: one object that refers to the object of each database.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use anabranch_base::{DecodeError, Record, decode};
use anabranch_history::StoredWriteIndex;
use anabranch_protocol::DatabaseId;
use anabranch_store::ChunkHash;
use anabranch_tree::{LayeredTree, NodeStore, VisitTrees};
use serde::{Deserialize, Serialize};

use super::tokens::LegacyTokens;
use super::{BranchLog, BranchLogId, ChangeLog, DatabaseReference, State, Tokens, Upgrades};
use crate::error::Result;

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
#[derive(Default)]
pub(crate) struct FlushedIndexes {
    pub(super) indexes: HashMap<BranchLogId, StoredWriteIndex>,
    /// The object of each log in this checkpoint.
    pub(super) objects: LogObjects,
    /// The objects of the previous checkpoint, which this one reuses for the logs that have not changed.
    pub(super) previous_objects: LogObjects,
}

/// The object that a checkpoint has for each log. An edit of a log gives it another address.
pub(crate) type LogObjects = HashMap<BranchLogId, (Weak<BranchLog>, ChunkHash)>;

impl FlushedIndexes {
    /// The caller must keep `previous_objects` from being collected.
    pub fn from_previous_objects(previous_objects: LogObjects) -> Self {
        Self { previous_objects, ..Self::default() }
    }

    pub fn into_objects(self) -> LogObjects {
        self.objects
    }
}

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
    const FORMAT_VERSION: u8 = 4;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        if version == 3 {
            let (tokens, upgrades, databases, changes, recovery_count) = decode(Self::NAME, body)?;
            let tokens = LegacyTokens::into(tokens);
            return Ok(Self { tokens, upgrades, databases, changes, recovery_count });
        }
        let (changes, recovery_count) = Default::default();
        if version == 2 {
            let (tokens, upgrades, databases) = decode(Self::NAME, body)?;
            let tokens = LegacyTokens::into(tokens);
            return Ok(Self { tokens, upgrades, databases, changes, recovery_count });
        }
        let (tokens, upgrades, roots): (_, _, BTreeMap<_, _>) = decode(Self::NAME, body)?;
        // Only the object of a database has its ID in version 1.
        let convert = |(name, root)| (name, DatabaseReference::new(DatabaseId::default(), root));
        Ok(Self {
            tokens: LegacyTokens::into(tokens),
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

    /// Frees what [`Self::persist`] has written for this state or an earlier one. It copies only the
    /// logs that have changed since their previous checkpoint, because pushes wait meanwhile.
    pub fn adopt_flushed(&mut self, nodes: &NodeStore, flushed: &FlushedIndexes) {
        let is_changed =
            |log: &Arc<BranchLog>| log.has_rebuilt_index || log.index.has_unflushed_entries();
        for database in
            self.databases.values_mut().filter(|it| it.branches.values().any(is_changed))
        {
            for log in Arc::make_mut(database).branches.values_mut().filter(|it| is_changed(it)) {
                let Some(index) = flushed.indexes.get(&log.id) else { continue };
                let log = Arc::make_mut(log);
                log.index.adopt_flushed(index);
                log.has_rebuilt_index = false;
                log.branch.release_written_nodes(nodes);
            }
        }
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
