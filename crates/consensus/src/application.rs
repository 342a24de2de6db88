//! The interface that the replicated application implements.

use anabranch_base::ErrorCode;
use bytes::Bytes;

use crate::Peer;

/// The failure of a [`StateMachine`] method.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplicationError {
    /// Local data is corrupt or missing. The node stops, and once a quorum of the other nodes has
    /// agreed, it discards its log and rejoins under a new ID.
    #[error("local data is damaged: {0}")]
    Damaged(String),
    /// The call had no effect and may succeed later, as with a full disk or an unreachable peer.
    #[error("{0}")]
    Transient(String),
}

impl ApplicationError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Damaged(_) => ErrorCode::Corrupt,
            Self::Transient(_) => ErrorCode::Unavailable,
        }
    }
}

/// Makes a captured state durable and returns its manifest: a small value from which
/// [`StateMachine::restore_checkpoint`] finds that state.
pub type CheckpointWriter = Box<dyn FnOnce() -> Result<Bytes, ApplicationError> + Send>;

/// The replicated state.
///
/// The state is a checkpoint plus the entries after it, and the node stores both, so `apply` does
/// not need to write anything. Every method but `try_apply` may block for as long as it needs:
/// none runs on a thread that sends or answers heartbeats. `apply`, `try_apply`,
/// `capture_checkpoint` and `restore_checkpoint` never overlap each other.
pub trait StateMachine: Send + Sync + 'static {
    /// Applies a non-empty prefix of the committed `proposals`, entirely or not at all, and returns
    /// its length. Each payload is given with its index. Indexes increase, with gaps.
    fn apply(&self, proposals: &[(u64, &Bytes)]) -> Result<usize, ApplicationError>;

    /// Applies a committed proposal of this node if that takes neither time nor a contended lock, and
    /// returns whether it did. Otherwise the proposal is passed to [`Self::apply`].
    fn try_apply(&self, _index: u64, _payload: &Bytes) -> bool {
        false
    }

    /// Captures the current state. The writer runs while later proposals are applied.
    fn capture_checkpoint(&self) -> CheckpointWriter;

    /// Replaces the state with that of `manifest`, or with the initial state. The result may be
    /// older than the current state; the node then applies the later entries again.
    fn restore_checkpoint(&self, manifest: Option<&Bytes>) -> Result<(), ApplicationError>;

    /// Durably copies from `source` whatever `manifest` refers to and this node lacks.
    fn fetch_checkpoint(&self, manifest: &Bytes, source: &Peer) -> Result<(), ApplicationError>;

    /// Durably copies from `source` whatever `payload` refers to and this node lacks. It is called
    /// for a proposal with dependencies before this node acknowledges it, in log order, and
    /// possibly before earlier proposals are applied. The proposal may never be committed.
    fn fetch_dependencies(&self, payload: &Bytes, source: &Peer) -> Result<(), ApplicationError>;

    /// Answers [`Peer::call`] from another node. It is also called while the node is recovering.
    fn handle_peer_call(&self, request: Bytes) -> Bytes;
}
