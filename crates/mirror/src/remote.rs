//! The requests for a remote branch's log.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anabranch_history::{Entry, EntryReference};
use anabranch_protocol::{DatabaseId, RemoteClient, RemoteError, Response, SyncReply, SyncRequest};
use anabranch_store::ChunkStore;

use crate::receipt::ReceiptFile;
use crate::{MirrorError, MirrorStore, Result};

/// The log of one remote branch.
#[derive(Clone)]
pub struct RemoteLog {
    /// The client of the branch's database.
    pub client: Arc<RemoteClient>,
    /// The branch's name.
    pub branch_name: String,
    /// If set, a database with another ID is a history mismatch.
    pub database_id: Option<DatabaseId>,
}

impl RemoteLog {
    /// Fails if `actual_id`, which the remote has reported, is not the ID of this log's database.
    pub fn require_database(&self, actual_id: DatabaseId) -> Result<()> {
        match self.database_id.is_none_or(|expected_id| expected_id == actual_id) {
            true => Ok(()),
            false => Err(MirrorError::OtherDatabase(self.client.get_url().to_string())),
        }
    }

    /// Sends `request` with the database's ID and the receipt of `store`, and keeps the new receipt.
    /// `source` has the chunks of the request's commits.
    pub fn send_request(
        &self,
        store: &MirrorStore,
        request: SyncRequest,
        source: &dyn ChunkStore,
    ) -> Result<Response<SyncReply>, RemoteError> {
        let file = self.database_id.and_then(|id| ReceiptFile::open(&store.chunks, id));
        let receipt = file.as_ref().map(|file| file.receipt.clone()).unwrap_or_default();
        let request = SyncRequest { database_id: self.database_id, receipt, ..request };
        let response = self.client.sync_with_attempts(&self.branch_name, request, source)?;
        let reply = &response.reply;
        if let Some(file) = file.or_else(|| ReceiptFile::open(&store.chunks, reply.database_id)) {
            file.replace_receipt(&reply.receipt);
        }
        if self.branch_name == anabranch_protocol::DEFAULT_BRANCH {
            crate::verdicts::write_verdicts(store, reply);
        }
        Ok(response)
    }

    /// Yields the entries with `indexes`, not yet verified. It requests one page at a time.
    pub(crate) fn stream_entries(
        &self,
        indexes: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Result<Entry>> {
        let (last_index, mut page) = (*indexes.end(), Vec::new().into_iter());
        indexes.map(move |index| {
            loop {
                match page.next() {
                    Some(entry) => return Ok(entry),
                    None => {
                        let entries =
                            self.client.get_entries(&self.branch_name, index..=last_index);
                        page = entries?.into_iter();
                    }
                }
            }
        })
    }

    /// Returns the entries from `first_index` to `last_index`, not yet verified.
    pub fn fetch_entries(&self, first_index: u64, last_index: u64) -> Result<Vec<Entry>> {
        self.stream_entries(first_index..=last_index).collect()
    }

    /// Returns the ID of the entry with `index`, which must exist.
    pub fn fetch_entry_reference(&self, index: u64) -> Result<EntryReference> {
        // Every log starts from the same empty entry, which has index 0 and is not stored.
        let entry = self.stream_entries(index.max(1)..=index).next().transpose()?;
        Ok(entry.map(|entry| entry.compute_reference()).unwrap_or_default())
    }
}
