//! The remote of a lazy clone, as the source of its history records.

use anabranch_history::{
    EntryReference, TimelineQuery, TimelineRecords, TimelineSource, TracedMerge,
};
use anabranch_protocol::{DEFAULT_BRANCH, TracedWork};
use anabranch_tree::TreeError;

use super::LazySource;

impl TimelineSource for LazySource {
    fn scan_timeline(
        &self,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>, TreeError> {
        let branch = self.get_likely_branch();
        Ok(self.call_remote(|client| client.scan_timeline(&branch, entry, queries))?)
    }

    fn trace_merge(
        &self,
        mut merge: TracedMerge,
    ) -> Result<Vec<(TimelineQuery, TimelineRecords)>, TreeError> {
        // The remote lacks the trees of a bulk commit, and the later commits descend from it.
        let bulk_index = merge.commits.iter().position(|commit| !commit.list_trees().is_empty());
        merge.commits.truncate(bulk_index.unwrap_or(usize::MAX));
        if merge.commits.is_empty() {
            return Ok(Vec::new());
        }
        Ok(self.request_trace(&self.get_likely_branch(), TracedWork::Merge(merge))?.0.lookups)
    }
}

impl LazySource {
    /// Returns the remote's branch that most likely has the clone's entries.
    fn get_likely_branch(&self) -> String {
        self.list_roots().into_iter().next().map_or(DEFAULT_BRANCH.to_owned(), |root| root.branch)
    }
}
