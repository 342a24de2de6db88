//! The stored form of a database, which is also its backup: an object that refers to one object for
//! each branch. One object for all branches could exceed the size limit of a chunk.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::{DecodeError, ErrorCode, Record};
use anabranch_history::{Branch, IndexPartition, StoredWriteIndex, WriteIndex};
use anabranch_protocol::{BranchId, DatabaseId};
use anabranch_store::{Chunk, ChunkHash};
use anabranch_tree::{LayeredTree, NodeStore, VisitTrees};
use serde::{Deserialize, Serialize};

use super::checkpoint::FlushedIndexes;
use super::{BranchLog, CloneRegistry, Database, RequestTable};
use crate::error::{Result, ServerError};

#[derive(Serialize, Deserialize)]
struct StoredDatabase<B = ChunkHash> {
    id: DatabaseId,
    is_frozen: bool,
    branches: BTreeMap<String, B>,
    clones: CloneRegistry,
}

/// Format version 1, in which a write index is one tree.
type DatabaseVersion1 = StoredDatabase<(Branch, IndexPartition)>;
/// Format version 2, which holds its branches.
type DatabaseVersion2 = StoredDatabase<(Branch, StoredWriteIndex)>;

#[derive(Serialize, Deserialize)]
struct StoredBranch<Id = Option<BranchId>, Requests = RequestTable> {
    branch: Branch,
    index: StoredWriteIndex,
    resumption_indexes: Vec<u64>,
    id: Id,
    requests: Requests,
}

/// Format version 1, which has no ID and no requests.
type BranchVersion1 = StoredBranch<(), ()>;

impl<Id, Requests> StoredBranch<Id, Requests> {
    fn into_log(self) -> BranchLog {
        let resumption_indexes = self.resumption_indexes;
        BranchLog { resumption_indexes, ..BranchLog::new(self.branch, self.index) }
    }
}

impl Record for StoredDatabase {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 3;
}

impl Record for DatabaseVersion2 {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for DatabaseVersion1 {
    const NAME: &'static str = "database";
    const FORMAT_VERSION: u8 = 1;
}

impl Record for StoredBranch {
    const NAME: &'static str = "branch of a database";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for BranchVersion1 {
    const NAME: &'static str = "branch of a database";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for StoredDatabase {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.clones.visit_trees(visit);
    }
}

impl<Index: VisitTrees> VisitTrees for StoredDatabase<(Branch, Index)> {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        for (branch, index) in self.branches.values() {
            branch.visit_trees(visit);
            index.visit_trees(visit);
        }
        self.clones.visit_trees(visit);
    }
}

impl VisitTrees for StoredBranch {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.branch.visit_trees(visit);
        self.index.visit_trees(visit);
        self.requests.visit_trees(visit);
    }
}

impl VisitTrees for BranchVersion1 {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.branch.visit_trees(visit);
        self.index.visit_trees(visit);
    }
}

impl<B> StoredDatabase<B> {
    fn into_database(self, mut load_log: impl FnMut(B) -> Result<BranchLog>) -> Result<Database> {
        let Self { id, is_frozen, branches, clones } = self;
        let branches = branches.into_iter().map(|(name, it)| Ok((name, Arc::new(load_log(it)?))));
        Ok(Database { id, is_frozen, branches: branches.collect::<Result<_>>()?, clones })
    }
}

/// Reads the objects of one database.
struct ObjectReader<'a> {
    nodes: &'a NodeStore,
    /// For an upload, which is not trusted, the memory that its remaining objects may decode to.
    remaining_size: Option<usize>,
}

impl ObjectReader<'_> {
    fn read_database(&mut self, root: &ChunkHash) -> Result<Database> {
        let store = self.nodes.get_chunk_store();
        let chunk = store.get_chunk(root)?;
        match chunk.payload().first() {
            Some(1) => (self.decode_object::<DatabaseVersion1>(&chunk, |_| Vec::new())?)
                .into_database(|(branch, index)| self.complete_index(branch, index.into())),
            Some(2) => (self.decode_object::<DatabaseVersion2>(&chunk, |_| Vec::new())?)
                .into_database(|(branch, index)| self.complete_index(branch, index)),
            _ => self.decode_object(&chunk, list_branch_objects)?.into_database(|hash| {
                let chunk = store.get_chunk(&hash)?;
                if chunk.payload().first() == Some(&1) {
                    let stored: BranchVersion1 = self.decode_object(&chunk, |_| Vec::new())?;
                    if !stored.branch.has_legacy_entries(self.nodes) {
                        return Ok(stored.into_log());
                    }
                    let log = self.complete_index(stored.branch, stored.index)?;
                    return Ok(BranchLog { resumption_indexes: stored.resumption_indexes, ..log });
                }
                let stored: StoredBranch = self.decode_object(&chunk, |_| Vec::new())?;
                let requests = stored.requests.clone();
                Ok(BranchLog { branch_id: stored.id, requests, ..stored.into_log() })
            }),
        }
    }

    /// Returns the log of `branch`, whose `index` an earlier release has built. That index lacks records by
    /// which a merge finds deletes, amendments, or the choices and key updates of format versions 1 and 2, so it is derived again.
    fn complete_index(&self, branch: Branch, index: StoredWriteIndex) -> Result<BranchLog> {
        match WriteIndex::rebuild(self.nodes, &branch).map_err(ServerError::from) {
            // A damaged log must fail only the requests that need it.
            Err(error) if !error.is_transient() => {
                tracing::error!(%error, "cannot rebuild the write index of an earlier release");
                Ok(BranchLog::new(branch, index))
            }
            rebuilt => {
                Ok(BranchLog { has_rebuilt_index: true, ..BranchLog::new(branch, rebuilt?) })
            }
        }
    }

    /// An uploaded `chunk` must refer to every tree that it names, and to the result of `list_objects`.
    fn decode_object<T: Record + VisitTrees>(
        &mut self,
        chunk: &Chunk,
        list_objects: fn(&T) -> Vec<ChunkHash>,
    ) -> Result<T> {
        let Some(remaining_size) = &mut self.remaining_size else {
            return Ok(T::from_record(chunk.payload())?);
        };
        match T::from_record_within(chunk.payload(), *remaining_size) {
            Ok((object, size))
                if self.nodes.put_object(&object, &list_objects(&object))? == chunk.hash() =>
            {
                *remaining_size = remaining_size.saturating_sub(size);
                Ok(object)
            }
            Err(error @ DecodeError::TooLarge { .. }) => {
                let message = format!("{error}; raise `limits.request_memory_mib` on the nodes");
                Err(ServerError::refuse(ErrorCode::Limit, message))
            }
            _ => {
                let message =
                    format!("chunk {} is not a backup that this release reads", chunk.hash());
                Err(ServerError::refuse(ErrorCode::InvalidInput, message))
            }
        }
    }
}

fn list_branch_objects(database: &StoredDatabase) -> Vec<ChunkHash> {
    database.branches.values().copied().collect()
}

impl BranchLog {
    fn persist(&self, nodes: &NodeStore, flushed: &mut FlushedIndexes) -> Result<ChunkHash> {
        let index = self.index.flush(nodes)?;
        flushed.indexes.insert(self.id, index.clone());
        let (branch, resumption_indexes) = (self.branch.clone(), self.resumption_indexes.clone());
        let (id, requests) = (self.branch_id, self.requests.clone());
        let stored = StoredBranch { branch, index, resumption_indexes, id, requests };
        Ok(nodes.put_object(&stored, &[])?)
    }
}

impl Database {
    /// Writes the database without a sync, and returns the hash of its object.
    pub fn persist(&self, nodes: &NodeStore, flushed: &mut FlushedIndexes) -> Result<ChunkHash> {
        let mut branches = BTreeMap::new();
        for (name, log) in &self.branches {
            let address = Arc::downgrade(log);
            let object = match flushed.previous_objects.remove(&log.id) {
                Some((previous, object))
                    if previous.ptr_eq(&address)
                        && nodes.get_chunk_store().contains_chunk(&object)? =>
                {
                    object
                }
                _ => log.persist(nodes, flushed)?,
            };
            flushed.objects.insert(log.id, (address, object));
            branches.insert(name.clone(), object);
        }
        let (id, is_frozen, clones) = (self.id, self.is_frozen, self.clones.clone());
        let stored = StoredDatabase { id, is_frozen, branches, clones };
        Ok(nodes.put_object(&stored, &list_branch_objects(&stored))?)
    }

    pub fn load(nodes: &NodeStore, root: &ChunkHash) -> Result<Self> {
        ObjectReader { nodes, remaining_size: None }.read_database(root)
    }

    /// Loads uploaded objects that decode to at most `max_size` bytes together, and checks that each
    /// chunk refers to everything that it names.
    pub fn load_backup(nodes: &NodeStore, root: &ChunkHash, max_size: usize) -> Result<Self> {
        ObjectReader { nodes, remaining_size: Some(max_size) }.read_database(root)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_store::MemoryStore;

    use super::*;

    #[test]
    fn checkpoint_encodes_only_the_branches_that_have_changed_or_lost_their_object() {
        let create_nodes = || NodeStore::new(Arc::new(MemoryStore::default()));
        let create_log = |index| BranchLog {
            resumption_indexes: vec![index],
            ..BranchLog::new(Branch::default(), StoredWriteIndex::default())
        };
        let branches =
            (0..10).map(|index| (index.to_string(), Arc::new(create_log(index)))).collect();
        let (id, clones) = Default::default();
        let mut database = Database { id, is_frozen: false, branches, clones };
        let (nodes, mut flushed) = (create_nodes(), FlushedIndexes::default());
        let mut count_encoded = |database: &Database, nodes: &NodeStore| {
            let objects = std::mem::take(&mut flushed).into_objects();
            flushed = FlushedIndexes::from_previous_objects(objects);
            let root = database.persist(nodes, &mut flushed).unwrap();
            assert_eq!(root, database.persist(&create_nodes(), &mut Default::default()).unwrap());
            flushed.indexes.len()
        };
        assert_eq!(count_encoded(&database, &nodes), 10);
        assert_eq!(count_encoded(&database, &nodes), 0);
        Arc::make_mut(database.branches.get_mut("3").unwrap()).resumption_indexes.push(1);
        assert_eq!(count_encoded(&database, &nodes), 1);
        assert_eq!(count_encoded(&database, &create_nodes()), 10);
    }
}
