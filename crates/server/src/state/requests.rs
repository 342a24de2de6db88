//! The outcomes of each clone's last request for scripts, by which a repeated one runs nothing twice.

use std::collections::BTreeMap;

use anabranch_base::{decode, encode};
use anabranch_protocol::{RequestId, ScriptOutcome, ScriptRequest};
use anabranch_tree::{Edit, LayeredTree, NodeStore, Tree, VisitTrees};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::Result;

/// The number of records, and their total length, at which a generation is full.
const MAX_RECORD_COUNT: u64 = 250_000;
const MAX_BYTE_COUNT: u64 = 256 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RequestRecord {
    pub id: RequestId,
    /// Those of the scripts that have run, which are the first ones of the request.
    pub outcomes: Vec<ScriptOutcome>,
}

/// What a [`RequestTable`] knows of a request.
#[derive(Debug, PartialEq)]
pub(crate) enum RequestProgress {
    /// Exactly the scripts with these outcomes have run.
    Known(Vec<ScriptOutcome>),
    /// See [`anabranch_protocol::ScriptStatus::Forgotten`].
    Forgotten { next_sequence: u64 },
}

/// The records of one branch, by clone ID. When the newer of its two generations is full, the older
/// one is dropped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RequestTable {
    newer: Tree,
    older: Tree,
    newer_byte_count: u64,
    /// The index of the branch's tip when `older` was full.
    older_end_index: u64,
    /// No dropped record names a commit after the entry with this index.
    dropped_end_index: u64,
    /// The index of the entry at which the log last continued from a backup.
    restored_index: Option<u64>,
}

impl RequestTable {
    /// `is_same_log` tells whether the branch is the one of `request`, and has its [`ScriptRequest::last_entry`].
    pub fn find_progress(
        &self,
        nodes: &NodeStore,
        request: &ScriptRequest,
        is_same_log: bool,
    ) -> Result<RequestProgress> {
        let (key, index) = (&request.id.clone.0, request.last_entry.index);
        let value = self
            .newer
            .get(nodes, key)?
            .map_or_else(|| self.older.get(nodes, key), |it| Ok(Some(it)))?;
        let record = value.map(|it| decode::<RequestRecord>("request record", &it)).transpose()?;
        let next_sequence = record.as_ref().map_or(0, |it| it.id.sequence.saturating_add(1));
        let outcomes = match record {
            Some(record) if record.id == request.id => Some(record.outcomes),
            Some(_) => (request.id.sequence >= next_sequence).then(Vec::new),
            None => (index >= self.dropped_end_index).then(Vec::new),
        };
        // A restore loses records, and `push --recover` returns their commits without them.
        let may_be_lost = !is_same_log
            || request.is_repeated && self.restored_index.is_some_and(|restored| index <= restored);
        let outcomes = outcomes.filter(|it| it.len() >= request.scripts.len() || !may_be_lost);
        Ok(outcomes.map_or(RequestProgress::Forgotten { next_sequence }, RequestProgress::Known))
    }

    /// Stores `records`, whose commits are in the entries up to `tip_index`.
    pub fn put_records(
        &mut self,
        nodes: &NodeStore,
        records: &[RequestRecord],
        tip_index: u64,
    ) -> Result<()> {
        let encode_record =
            |it: &RequestRecord| (Bytes::copy_from_slice(&it.id.clone.0), Bytes::from(encode(it)));
        let mut edits = Vec::new();
        for (key, value) in BTreeMap::from_iter(records.iter().map(encode_record)) {
            let replaced_length = self.newer.get(nodes, &key)?.map_or(0, |it| it.len() as u64);
            self.newer_byte_count += value.len() as u64;
            self.newer_byte_count = self.newer_byte_count.saturating_sub(replaced_length);
            edits.push(Edit { key, value: Some(value) });
        }
        self.newer = self.newer.apply(nodes, &edits)?;
        if self.newer.len() >= MAX_RECORD_COUNT || self.newer_byte_count >= MAX_BYTE_COUNT {
            self.start_generation(tip_index);
        }
        Ok(())
    }

    fn start_generation(&mut self, tip_index: u64) {
        self.dropped_end_index = std::mem::replace(&mut self.older_end_index, tip_index);
        (self.older, self.newer_byte_count) = (std::mem::take(&mut self.newer), 0);
    }

    /// Records that the requests after the entry with `tip_index` may have been lost.
    pub fn mark_resumption(&mut self, tip_index: u64) {
        self.restored_index = Some(tip_index);
    }
}

impl VisitTrees for RequestTable {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.newer.visit_trees(visit);
        self.older.visit_trees(visit);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use anabranch_history::EntryReference;
    use anabranch_protocol::CloneId;
    use anabranch_sql::Script;
    use anabranch_store::MemoryStore;

    use super::RequestProgress::{Forgotten, Known};
    use super::*;

    fn create_request(clone: u8, sequence: u64, index: u64) -> ScriptRequest {
        let script = Script { statements: Vec::new(), expected_row_count: None };
        ScriptRequest {
            id: RequestId { clone: CloneId([clone; _]), sequence, nonce: 0 },
            last_entry: EntryReference { index, ..EntryReference::default() },
            branch_id: None,
            is_repeated: true,
            version: Default::default(),
            chain_hash: Default::default(),
            author: String::new(),
            scripts: vec![(script, String::new())],
        }
    }

    #[test]
    fn request_that_may_have_run_is_never_new() {
        let (nodes, mut table) =
            (NodeStore::new(Arc::new(MemoryStore::default())), RequestTable::default());
        let (request, outcomes) = (create_request(1, 5, 10), vec![Ok(Default::default())]);
        let find =
            |table: &RequestTable, request| table.find_progress(&nodes, &request, true).unwrap();
        assert_eq!(find(&table, request.clone()), Known(Vec::new()));
        let record = RequestRecord { id: request.id, outcomes: outcomes.clone() };
        table.put_records(&nodes, &[record], 11).unwrap();
        table.start_generation(11);
        assert_eq!(find(&table, request.clone()), Known(outcomes));
        assert_eq!(find(&table, create_request(1, 4, 10)), Forgotten { next_sequence: 6 });
        assert_eq!(find(&table, create_request(1, 6, 10)), Known(Vec::new()));

        table.start_generation(20);
        assert_eq!(find(&table, request), Forgotten { next_sequence: 0 });
        assert_eq!(find(&table, create_request(2, 1, 11)), Known(Vec::new()));

        table.mark_resumption(30);
        let request = create_request(2, 1, 30);
        assert_eq!(find(&table, request.clone()), Forgotten { next_sequence: 0 });
        assert_eq!(
            find(&table, ScriptRequest { is_repeated: false, ..request }),
            Known(Vec::new())
        );
        assert_eq!(find(&table, create_request(2, 1, 31)), Known(Vec::new()));
    }
}
