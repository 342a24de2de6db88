//! A read-only handle to one state of a clone.

use std::sync::Arc;

use super::checkout::RevisionReader;
use crate::connections::ConnectionCache;
use crate::storage::Workspace;

/// One state of a clone, and the means to fetch the history that it lacks. It cannot change the
/// clone.
pub(crate) struct ReadView {
    pub workspace: Arc<Workspace>,
    pub connections: ConnectionCache,
}

impl ReadView {
    pub fn get_revision_reader(&self) -> RevisionReader<'_> {
        RevisionReader::new(&self.workspace, &self.connections)
    }
}
