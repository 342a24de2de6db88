//! A client service that can accept the pushes of outdated clients.

use std::sync::Arc;

use anabranch_base::Record;
use anabranch_protocol::Request;
use anabranch_transport::{Refusal, Service};
use bytes::Bytes;
use tokio::sync::watch;

use super::is_fault_selected;
use crate::state::State;

pub(crate) struct FaultyService<S> {
    pub service: S,
    pub applied: watch::Receiver<Arc<State>>,
}

impl<S> FaultyService<S> {
    /// With `accept-old-client`, returns the push `encoded` as if from the newest schema version.
    fn rewrite_push(&self, encoded: &[u8]) -> Option<Bytes> {
        if !is_fault_selected("accept-old-client") {
            return None;
        }
        let Ok(Request::Sync(path, mut request)) = Request::from_record(encoded) else {
            return None;
        };
        let state = Arc::clone(&self.applied.borrow());
        let (branch, clone) = (&state.get_log(&path).ok()?.branch, request.clone.as_mut()?);
        if request.commits.is_empty() || clone.version >= branch.get_version() {
            return None;
        }
        (clone.version, clone.chain_hash) = (branch.get_version(), branch.get_chain_hash());
        Some(Request::Sync(path, request).to_record().into())
    }
}

impl<S: Service> Service for FaultyService<S> {
    type Session = S::Session;

    async fn authenticate(&self, credential: &str) -> Result<S::Session, Refusal> {
        self.service.authenticate(credential).await
    }

    async fn handle_request(&self, session: &S::Session, request: Bytes) -> Bytes {
        self.service.handle_request(session, self.rewrite_push(&request).unwrap_or(request)).await
    }

    async fn wait_until_revoked(&self, session: &S::Session) -> Refusal {
        self.service.wait_until_revoked(session).await
    }
}
