//! The state machine that the consensus module drives.

mod apply;
mod checkpoint;
mod startup;

use std::sync::Arc;

use anabranch_base::Record;
use anabranch_consensus::{ApplicationError, CheckpointWriter, Peer, StateMachine};
use anabranch_store::ChunkHash;
use bytes::Bytes;

pub(crate) use self::apply::ProposalApplier;
pub(crate) use self::checkpoint::Checkpointer;
use crate::error::{Result, ServerError};
use crate::peer::{CopyScope, PeerFetcher};
use crate::peer_service::PeerService;
use crate::state::{Manifest, Proposal};
use crate::storage::Storage;

pub(crate) struct Machine {
    pub applier: ProposalApplier,
    pub checkpointer: Arc<Checkpointer>,
    pub peer_service: PeerService,
    pub storage: Arc<Storage>,
}

impl Machine {
    /// The source's failure to deliver a chunk says nothing about this node's state.
    fn fetch_roots(&self, roots: Vec<ChunkHash>, source: &Peer) -> Result<(), ApplicationError> {
        let result = self.storage.copy_chunks(&PeerFetcher(source), roots, CopyScope::NewChunks);
        result.map_err(|error| ApplicationError::Transient(error.to_string()))
    }
}

impl StateMachine for Machine {
    fn apply(&self, proposals: &[(u64, &Bytes)]) -> Result<usize, ApplicationError> {
        Ok(self.applier.apply_proposals(proposals)?)
    }

    fn try_apply(&self, _index: u64, payload: &Bytes) -> bool {
        self.applier.try_apply_proposal(payload)
    }

    fn capture_checkpoint(&self) -> CheckpointWriter {
        Arc::clone(&self.checkpointer).capture_checkpoint()
    }

    fn restore_checkpoint(&self, manifest: Option<&Bytes>) -> Result<(), ApplicationError> {
        let _guard = self.storage.get_disk().begin_write().map_err(ServerError::from)?;
        self.storage.get_disk().discard_lost_puts();
        self.applier.replace_state(self.checkpointer.load_checkpoint(manifest)?);
        self.storage.repairer.damage.recheck_lost_chunks();
        Ok(())
    }

    fn fetch_checkpoint(&self, manifest: &Bytes, source: &Peer) -> Result<(), ApplicationError> {
        let manifest = Manifest::from_record(manifest).map_err(ServerError::from)?;
        self.fetch_roots(vec![manifest.root], source)
    }

    fn fetch_dependencies(&self, payload: &Bytes, source: &Peer) -> Result<(), ApplicationError> {
        let proposal = Proposal::decode(payload)?;
        self.fetch_roots(proposal.list_dependencies(), source)
    }

    fn handle_peer_call(&self, request: Bytes) -> Bytes {
        self.peer_service.handle_peer_request(&request)
    }
}
