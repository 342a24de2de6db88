//! Temporary garbage collection roots.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anabranch_history::Branch;
use anabranch_protocol::{DatabaseId, LeaseId};
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;
use parking_lot::Mutex;

use crate::state::BranchLogId;

/// How long a lease lasts after its last use.
const LEASE_DURATION: Duration = Duration::from_secs(120);
/// Beyond this number the lease that expires first is dropped, and its holder starts again.
const MAX_LEASE_COUNT: usize = 4096;

pub(crate) enum LeasePurpose {
    /// The chunks were copied or uploaded for a proposal or a checkpoint.
    Copy,
    /// A client downloads a backup of this database.
    Backup(DatabaseId),
    /// A scrub reads the chunks, some of which may be absent.
    Scrub,
    /// A client downloads this state of a log.
    Branch(BranchLogId, Box<Branch>),
}

struct Lease {
    purpose: LeasePurpose,
    roots: Vec<ChunkHash>,
    expiry: Instant,
}

#[derive(Default)]
pub(crate) struct Leases {
    leases: Mutex<HashMap<LeaseId, Lease>>,
    last_upload_time: Mutex<Option<Instant>>,
}

impl Leases {
    pub fn grant(&self, purpose: LeasePurpose, roots: Vec<ChunkHash>) -> LeaseId {
        let (id, now) = (LeaseId(rand::random()), Instant::now());
        let mut leases = self.leases.lock();
        leases.retain(|_, lease| lease.expiry > now);
        if leases.len() >= MAX_LEASE_COUNT {
            let oldest = leases.iter().min_by_key(|(_, lease)| lease.expiry).map(|(&id, _)| id);
            leases.retain(|&id, _| Some(id) != oldest);
        }
        leases.insert(id, Lease { purpose, roots, expiry: now + LEASE_DURATION });
        id
    }

    /// Extends the lease with `id`, and returns whether it still existed.
    pub fn renew(&self, id: LeaseId) -> bool {
        let mut leases = self.leases.lock();
        leases.get_mut(&id).map(|lease| lease.expiry = Instant::now() + LEASE_DURATION).is_some()
    }

    pub fn release(&self, id: LeaseId) {
        self.leases.lock().remove(&id);
    }

    /// Extends and returns the lease of the log `log_id` at `entry_index`, if there is one.
    pub fn renew_branch(
        &self,
        log_id: BranchLogId,
        entry_index: u64,
        oldest_version: SchemaVersion,
    ) -> Option<(LeaseId, Branch)> {
        self.leases.lock().iter_mut().find_map(|(&id, lease)| match &lease.purpose {
            LeasePurpose::Branch(leased_id, branch)
                if *leased_id == log_id
                    && branch.get_tip().index == entry_index
                    && branch.get_oldest_held_version() == oldest_version =>
            {
                lease.expiry = Instant::now() + LEASE_DURATION;
                Some((id, Branch::clone(branch)))
            }
            _ => None,
        })
    }

    /// Drops the expired leases and returns the roots of the others.
    pub fn list_roots(&self) -> Vec<ChunkHash> {
        let mut leases = self.leases.lock();
        leases.retain(|_, lease| lease.expiry > Instant::now());
        leases.values().flat_map(|lease| &lease.roots).copied().collect()
    }

    pub fn list_copied_roots(&self) -> Vec<ChunkHash> {
        self.list_roots_with(|purpose| matches!(purpose, LeasePurpose::Copy))
    }

    pub fn list_roots_with(&self, is_selected: impl Fn(&LeasePurpose) -> bool) -> Vec<ChunkHash> {
        let leases = self.leases.lock();
        let selected = leases.values().filter(|lease| is_selected(&lease.purpose));
        selected.flat_map(|lease| &lease.roots).copied().collect()
    }

    /// Forgets all leases, because their chunks may be damaged.
    pub fn clear(&self) {
        self.leases.lock().clear();
    }

    /// Notes that a client is uploading chunks to which no root refers yet.
    pub fn record_upload(&self) {
        *self.last_upload_time.lock() = Some(Instant::now());
    }

    /// Returns whether a collection now could make a client upload its chunks again.
    pub fn has_recent_upload(&self) -> bool {
        self.last_upload_time.lock().is_some_and(|time| time.elapsed() < LEASE_DURATION / 8)
    }
}
