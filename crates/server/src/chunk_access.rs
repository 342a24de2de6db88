//! Confines a token that is restricted to a database to the chunks of that database.
//!
//! All databases share one store, and a hash says nothing about its owner. A node therefore keeps, for
//! each database that such tokens use, the hashes that it has proven to belong to it: its roots, the
//! references of proven chunks, and uploads whose references are proven. A download from a root proves
//! its chunks as it goes. Only a request for an unproven chunk makes the node walk the database.
//!
//! To the token, any other chunk is absent. It cannot read it, test for it, or name it in a commit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_protocol::{Failure, TokenRecord};
use anabranch_store::{Chunk, ChunkHash, ChunkStore};
use anabranch_tree::{ChunkKind, VisitTrees, classify_chunk};
use parking_lot::Mutex;

use crate::error::Result;
use crate::state_store::StateStore;
use crate::storage::{LeasePurpose, Storage};

/// The proofs of a database are discarded at this age, because most of its old chunks are garbage.
const MAX_AGE: Duration = Duration::from_secs(600);
/// They are kept while an upload is this recent, since only a new upload would prove its chunks again.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// How much of a proven chunk's subtree has been entered. All of it belongs to the database.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Depth {
    Chunk,
    /// All but the long values, which would take reading every leaf.
    Leaves,
    Values,
}

struct Proofs {
    /// By the first half of the hash.
    depths: HashMap<[u8; 16], Depth>,
}

struct DatabaseProofs {
    proofs: Arc<Mutex<Proofs>>,
    expiry: Instant,
}

pub(crate) struct ChunkProofs {
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    databases: Mutex<HashMap<String, DatabaseProofs>>,
}

/// The chunks that one token may use. Its methods read the disk.
#[derive(Clone)]
pub(crate) struct ChunkAccess(Option<(Arc<ChunkProofs>, String)>);

fn get_key(hash: &ChunkHash) -> [u8; 16] {
    std::array::from_fn(|index| hash.0[index])
}

impl Proofs {
    fn contains(&self, hash: &ChunkHash) -> bool {
        self.depths.contains_key(&get_key(hash))
    }

    fn insert<'a>(&mut self, hashes: impl IntoIterator<Item = &'a ChunkHash>) {
        hashes
            .into_iter()
            .for_each(|hash| _ = self.depths.entry(get_key(hash)).or_insert(Depth::Chunk));
    }

    /// Enters the subtrees of `roots` to `depth`, and skips those that an earlier call has entered.
    fn insert_subtrees(
        &mut self,
        disk: &dyn ChunkStore,
        mut pending: Vec<ChunkHash>,
        depth: Depth,
    ) {
        while let Some(hash) = pending.pop() {
            let known_depth = self.depths.entry(get_key(&hash)).or_insert(Depth::Chunk);
            if *known_depth >= depth {
                continue;
            }
            let Ok(chunk) = disk.get_chunk(&hash) else { continue };
            *known_depth = depth;
            match (classify_chunk(&chunk), depth) {
                (ChunkKind::ParentOfLeaves, Depth::Leaves) => self.insert(chunk.references()),
                _ => pending.extend(chunk.references()),
            }
        }
    }
}

impl ChunkProofs {
    pub fn new(storage: Arc<Storage>, states: Arc<StateStore>) -> Self {
        Self { storage, states, databases: Mutex::default() }
    }

    pub fn get_access(self: &Arc<Self>, token: &TokenRecord) -> ChunkAccess {
        ChunkAccess(token.restrictions.database.clone().map(|name| (Arc::clone(self), name)))
    }

    /// Returns the proofs of `database`, which then last for at least `min_lifetime`.
    fn get_proofs(&self, database: &str, min_lifetime: Duration) -> Arc<Mutex<Proofs>> {
        let (mut databases, now) = (self.databases.lock(), Instant::now());
        databases.retain(|_, database| database.expiry > now);
        let database = databases.entry(database.to_owned()).or_insert_with(|| DatabaseProofs {
            proofs: Arc::new(Mutex::new(Proofs { depths: HashMap::new() })),
            expiry: now + MAX_AGE,
        });
        database.expiry = database.expiry.max(now + min_lifetime);
        Arc::clone(&database.proofs)
    }

    /// Returns the roots of the database `name` and of its downloads. With `should_persist`, the
    /// nodes below them are on the disk.
    fn list_roots(&self, name: &str, should_persist: bool) -> Result<Vec<ChunkHash>> {
        let state = self.states.get_applied();
        let Some(database) = state.find_database(name)? else { return Ok(Vec::new()) };
        let mut roots = self.storage.leases.list_roots_with(|purpose| match purpose {
            LeasePurpose::Branch(id, _) => database.branches.values().any(|log| log.id == *id),
            LeasePurpose::Backup(id) => *id == database.id,
            _ => false,
        });
        for log in database.branches.values() {
            match should_persist {
                true => roots.extend(self.storage.persist_trees(&log.branch)?),
                false => log.branch.visit_trees(&mut |tree| roots.extend(tree.list_references())),
            }
        }
        Ok(roots)
    }

    /// Returns whether each of `hashes` belongs to `database`, as far as a walk to `max_depth` shows.
    fn prove(&self, database: &str, hashes: &[ChunkHash], max_depth: Depth) -> Result<Vec<bool>> {
        let (proofs, disk) = (self.get_proofs(database, Duration::ZERO), self.storage.get_disk());
        let mut proofs = proofs.lock();
        for depth in [Depth::Chunk, Depth::Leaves, Depth::Values] {
            let may_find = |hash: &&ChunkHash| match depth {
                Depth::Chunk => true,
                Depth::Leaves => disk.find_chunk(hash).is_some(),
                Depth::Values => {
                    disk.find_chunk(hash).is_some_and(|it| classify_chunk(&it) == ChunkKind::Value)
                }
            };
            if depth > max_depth
                || !hashes.iter().filter(|it| !proofs.contains(it)).any(|it| may_find(&it))
            {
                break;
            }
            let _guard = disk.begin_write()?;
            proofs.insert_subtrees(&disk, self.list_roots(database, depth > Depth::Chunk)?, depth);
        }
        Ok(hashes.iter().map(|hash| proofs.contains(hash)).collect())
    }
}

impl ChunkAccess {
    /// Returns whether the token may use only some chunks.
    pub fn is_restricted(&self) -> bool {
        self.0.is_some()
    }

    /// Returns the length of the longest prefix of `hashes` that the token may read.
    pub fn count_readable(&self, hashes: &[ChunkHash]) -> Result<usize> {
        let Some((owner, database)) = &self.0 else { return Ok(hashes.len()) };
        Ok(owner.prove(database, hashes, Depth::Values)?.into_iter().take_while(|it| *it).count())
    }

    /// Lets the token read the references of `chunks`, which it may read, without a walk.
    pub fn record_download(&self, chunks: &[Chunk]) {
        if let Some((owner, database)) = &self.0 {
            let proofs = owner.get_proofs(database, Duration::ZERO);
            proofs.lock().insert(chunks.iter().flat_map(Chunk::references));
        }
    }

    /// Returns those of `hashes` that the token must upload before it can name them.
    pub fn list_unproven(&self, hashes: &[ChunkHash]) -> Result<Vec<ChunkHash>> {
        let Some((owner, database)) = &self.0 else { return Ok(Vec::new()) };
        owner.get_proofs(database, UPLOAD_TIMEOUT);
        let is_proven = owner.prove(database, hashes, Depth::Leaves)?;
        Ok(hashes.iter().zip(is_proven).filter(|(_, it)| !it).map(|(hash, _)| *hash).collect())
    }

    /// Fails with [`Failure::MissingChunks`] unless the token may name all of `roots`.
    pub fn require_proven(&self, roots: &[ChunkHash]) -> Result<()> {
        let unproven = self.list_unproven(roots)?;
        if unproven.is_empty() { Ok(()) } else { Err(Failure::MissingChunks(unproven).into()) }
    }

    /// Lets the token name each of the uploaded `chunks` whose references it may name.
    pub fn record_upload(&self, chunks: &[Chunk]) {
        let Some((owner, database)) = &self.0 else { return };
        let proofs = owner.get_proofs(database, UPLOAD_TIMEOUT);
        let mut proofs = proofs.lock();
        for chunk in chunks {
            if chunk.references().iter().all(|hash| proofs.contains(hash)) {
                proofs.insert([&chunk.hash()]);
            }
        }
    }
}
