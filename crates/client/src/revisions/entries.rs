//! Reads a branch's log from its end, fetching what the clone does not hold.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Entry, EntryReference};
use anabranch_tree::Direction;

use crate::connections::ConnectionCache;
use crate::storage::{BranchState, Workspace};
use crate::{Error, Result};

/// The number of entries that one request fetches.
const PAGE_ENTRY_COUNT: u64 = 4096;

/// Yields every entry of a branch, newest first. Fetched entries are verified and not stored.
pub(super) struct EntryReader {
    connections: ConnectionCache,
    workspace: Arc<Workspace>,
    branch: Branch,
    state: BranchState,
    held: Box<dyn Iterator<Item = anabranch_history::Result<Entry>>>,
    /// Oldest first.
    fetched: Vec<Entry>,
    next: EntryReference,
}

impl EntryReader {
    pub fn new(
        connections: &ConnectionCache,
        workspace: &Workspace,
        branch: &Branch,
        state: &BranchState,
    ) -> Result<Self> {
        let nodes = workspace.stores.get_nodes();
        let indexes = branch.find_first_held_index(nodes)?..=branch.get_tip().index;
        Ok(Self {
            connections: connections.clone(),
            workspace: Arc::new(workspace.clone()),
            branch: branch.clone(),
            state: state.clone(),
            held: Box::new(branch.read_entries(nodes, indexes, Direction::Backward)?),
            fetched: Vec::new(),
            next: branch.get_tip(),
        })
    }

    /// Returns another reader of the entries that this one has yet to yield.
    pub fn fork(&self) -> Result<Self> {
        let nodes = self.workspace.stores.get_nodes();
        let indexes = self.branch.find_first_held_index(nodes)?..=self.next.index;
        Ok(Self {
            connections: self.connections.clone(),
            workspace: Arc::clone(&self.workspace),
            branch: self.branch.clone(),
            state: self.state.clone(),
            held: match indexes.is_empty() {
                true => Box::new(std::iter::empty()),
                false => Box::new(self.branch.read_entries(nodes, indexes, Direction::Backward)?),
            },
            fetched: self.fetched.clone(),
            next: self.next,
        })
    }

    fn fetch_next(&mut self) -> Result<Entry> {
        if self.fetched.is_empty() {
            let remote = self.connections.find_published_branch(
                &self.workspace.stores,
                &self.workspace.state,
                &self.state,
            )?;
            let first_index = self.next.index.saturating_sub(PAGE_ENTRY_COUNT) + 1;
            self.fetched = remote.to_log().fetch_entries(first_index, self.next.index)?;
        }
        self.fetched.pop().filter(|entry| entry.compute_reference() == self.next).ok_or_else(|| {
            let message = format!(
                "the remote's log entry {} is not the one that this clone pulled",
                self.next.index
            );
            Error::refuse(ErrorCode::HistoryMismatch, message)
        })
    }
}

impl Iterator for EntryReader {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        if self.next.index == 0 {
            return None;
        }
        let entry = match self.held.next() {
            Some(entry) => entry.map_err(Error::from),
            None => self.fetch_next(),
        };
        self.next = entry.as_ref().map_or(EntryReference::default(), |entry| entry.previous);
        Some(entry)
    }
}
