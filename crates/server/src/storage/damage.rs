//! What a node knows about damage to its store.

use std::collections::BTreeSet;

use anabranch_store::ChunkHash;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct DamageRegistry(Mutex<Findings>);

#[derive(Default)]
struct Findings {
    /// The chunks that this node needs and that no peer had when it last asked.
    lost_chunks: BTreeSet<ChunkHash>,
    /// The number of signs of damage, and how many of them preceded the last complete scrub.
    request_count: u64,
    served_request_count: u64,
    /// The value of `request_count` after the last loss of a file that could not be restored.
    lost_file_request_count: u64,
    /// The same for a file whose records the node cannot read through a descriptor either.
    unreadable_file_request_count: u64,
}

/// Identifies the requests for a scrub that were made up to some moment.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct RequestCount(u64);

impl DamageRegistry {
    /// Has the whole store checked soon, since damage is rarely confined to one chunk.
    pub fn request_scrub(&self) {
        self.0.lock().request_count += 1;
    }

    /// Requests a scrub because the store's files lack an unknown set of chunks. `is_readable` tells whether the
    /// node still has all of those open.
    pub fn report_lost_file(&self, is_readable: bool) {
        let mut findings = self.0.lock();
        findings.request_count += 1;
        findings.lost_file_request_count = findings.request_count;
        if !is_readable {
            findings.unreadable_file_request_count = findings.request_count;
        }
    }

    /// Returns whether a call of [`Self::report_lost_file`] has followed the first `request_count` requests.
    pub fn has_lost_file_after(&self, request_count: RequestCount) -> bool {
        request_count.0 < self.0.lock().lost_file_request_count
    }

    /// Returns whether no complete scrub has followed the last report of a lost file that is not readable.
    pub fn has_unreadable_file(&self) -> bool {
        let findings = self.0.lock();
        findings.served_request_count < findings.unreadable_file_request_count
    }

    /// Requests a scrub if there are lost chunks, which a state that was replaced may not need.
    pub fn recheck_lost_chunks(&self) {
        let mut findings = self.0.lock();
        findings.request_count += u64::from(!findings.lost_chunks.is_empty());
    }

    pub fn is_scrub_requested(&self) -> bool {
        let findings = self.0.lock();
        findings.served_request_count < findings.request_count
    }

    pub fn get_request_count(&self) -> RequestCount {
        RequestCount(self.0.lock().request_count)
    }

    /// Records the result of a scrub that started after `request_count` requests.
    pub fn record_scrub(&self, request_count: RequestCount, lost_chunks: BTreeSet<ChunkHash>) {
        let mut findings = self.0.lock();
        assert!(request_count.0 >= findings.served_request_count, "two scrubs overlapped");
        (findings.served_request_count, findings.lost_chunks) = (request_count.0, lost_chunks);
    }

    pub fn add_lost_chunk(&self, hash: ChunkHash) {
        let mut findings = self.0.lock();
        findings.request_count += u64::from(findings.lost_chunks.insert(hash));
    }

    pub fn is_lost(&self, hash: &ChunkHash) -> bool {
        self.0.lock().lost_chunks.contains(hash)
    }

    pub fn count_lost_chunks(&self) -> u64 {
        self.0.lock().lost_chunks.len() as u64
    }

    /// Returns up to `count` lost chunks, starting at a random one.
    pub fn sample_lost_chunks(&self, count: usize) -> Vec<ChunkHash> {
        let (lost_chunks, start) = (&self.0.lock().lost_chunks, ChunkHash(rand::random()));
        lost_chunks.range(start..).chain(lost_chunks.range(..start)).take(count).copied().collect()
    }
}
