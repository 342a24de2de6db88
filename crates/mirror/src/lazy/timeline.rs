//! The remote of a lazy clone, as the source of its history records.

use anabranch_history::{EntryReference, TimelineQuery, TimelineRecords, TimelineSource};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_tree::TreeError;

use super::LazySource;

impl TimelineSource for LazySource {
    fn scan_timeline(
        &self,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>, TreeError> {
        let roots = self.list_roots();
        let branch = roots.first().map_or(DEFAULT_BRANCH, |root| &root.branch);
        Ok(self.call_remote(|client| client.scan_timeline(branch, entry, queries))?)
    }
}
