//! Reads a branch's log from its end, fetching what the clone does not hold.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Entry, EntryReference};
use anabranch_tree::NodeStore;

use crate::connections::ConnectionCache;
use crate::storage::{BranchState, Workspace};
use crate::{Error, Result};

/// The number of entries that one request fetches.
const PAGE_ENTRY_COUNT: u64 = 4096;

/// Returns the held entries of `branch`, which `state` describes, up to `last_index`, newest first.
pub(super) fn read_held_entries(
    nodes: &NodeStore,
    branch: &Branch,
    state: &BranchState,
    last_index: u64,
) -> impl Iterator<Item = anabranch_history::Result<Entry>> + use<> {
    // A lazy clone retains the chunks for looking up its own entries. A backward scan also needs the remote's last leaf.
    let scan_index = if nodes.get_fetcher().is_some() {
        last_index.min(state.published.index)
    } else {
        last_index
    };
    let older = branch.read_held_entries_backward(nodes, scan_index);
    let (nodes, branch) = (nodes.clone(), branch.clone());
    (scan_index + 1..=last_index).rev().map(move |it| branch.get_entry(&nodes, it)).chain(older)
}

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
        Ok(Self {
            connections: connections.clone(),
            workspace: Arc::new(workspace.clone()),
            branch: branch.clone(),
            state: state.clone(),
            held: Box::new(read_held_entries(nodes, branch, state, branch.get_tip().index)),
            fetched: Vec::new(),
            next: branch.get_tip(),
        })
    }

    /// Returns another reader of the entries that this one has yet to yield.
    pub fn fork(&self) -> Result<Self> {
        let nodes = self.workspace.stores.get_nodes();
        Ok(Self {
            connections: self.connections.clone(),
            workspace: Arc::clone(&self.workspace),
            branch: self.branch.clone(),
            state: self.state.clone(),
            held: Box::new(read_held_entries(nodes, &self.branch, &self.state, self.next.index)),
            fetched: self.fetched.clone(),
            next: self.next,
        })
    }

    /// Returns the next entry, unless the clone's log ends before it. That of a lazy clone ends where it needs
    /// a chunk of an expired root, because the remote still serves the entries of a retired version.
    fn read_held_entry(&mut self) -> Result<Option<Entry>> {
        let entry = match self.workspace.stores.get_lazy_source() {
            Some(source) if self.next.index <= self.state.published.index => {
                source.get_failures().run_unless_expired(|| self.held.next())?.flatten()
            }
            _ => self.held.next(),
        };
        if entry.is_none() {
            self.held = Box::new(std::iter::empty());
        }
        Ok(entry.transpose()?)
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
        let entry = self.read_held_entry().transpose().unwrap_or_else(|| self.fetch_next());
        self.next = entry.as_ref().map_or(EntryReference::default(), |entry| entry.previous);
        Some(entry)
    }
}
