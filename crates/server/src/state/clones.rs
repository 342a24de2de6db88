//! What a database knows about its clones.

use std::collections::BTreeMap;
use std::ops::Bound;

use anabranch_base::{decode, encode};
use anabranch_protocol::{CloneId, CloneRecord, FormerId, PushRefusal};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, Edit, LayeredTree, NodeStore, Tree, VisitTrees};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::Result;

/// Further clones are served but not recorded.
const MAX_CLONE_COUNT: u64 = 250_000;

/// What one request told about its clone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LastSeenUpdate {
    pub record: CloneRecord,
    pub former_ids: Vec<FormerId>,
}

impl LastSeenUpdate {
    /// Adds what an `earlier` request of the same clone told.
    pub fn merge(self, earlier: Option<Self>) -> Self {
        Self { record: merge_records(earlier.map(|update| update.record), self.record), ..self }
    }
}

/// The fields of a [`CloneRecord`] that release 0.1.0 stored.
pub(crate) type LegacyCloneRecord =
    (CloneId, String, String, SchemaVersion, u64, Option<PushRefusal>);

impl From<LegacyCloneRecord> for LastSeenUpdate {
    fn from((id, name, branch, version, contact_time, last_refusal): LegacyCloneRecord) -> Self {
        let record = CloneRecord {
            id,
            name,
            branch,
            version,
            contact_time,
            last_refusal,
            work_versions: None,
            generation: 0,
        };
        Self { record, former_ids: Vec::new() }
    }
}

/// Two trees keyed by clone ID.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CloneRegistry {
    records: Tree,
    /// The smallest epoch that a push must carry, for each clone that has settled commits.
    push_epochs: Tree,
}

impl CloneRegistry {
    pub fn get_push_epoch(&self, nodes: &NodeStore, clone: &CloneId) -> Result<u64> {
        let value = self.push_epochs.get(nodes, &clone.0)?;
        Ok(value.map_or(Ok(0), |value| decode("push epoch", &value))?)
    }

    pub fn set_push_epoch(&mut self, nodes: &NodeStore, clone: &CloneId, epoch: u64) -> Result<()> {
        self.push_epochs = self.push_epochs.apply(nodes, &[create_edit(clone, Some(&epoch))])?;
        Ok(())
    }

    /// Returns whether an update would add a record of `clone`.
    pub fn is_new_clone(&self, nodes: &NodeStore, clone: &CloneId) -> Result<bool> {
        Ok(self.records.len() < MAX_CLONE_COUNT && self.records.get(nodes, &clone.0)?.is_none())
    }

    pub fn update_last_seen(
        &mut self,
        nodes: &NodeStore,
        updates: &[LastSeenUpdate],
    ) -> Result<()> {
        let mut records = BTreeMap::<CloneId, Option<CloneRecord>>::new();
        let take_record = |records: &mut BTreeMap<_, _>, id: &CloneId| match records.remove(id) {
            Some(record) => Ok(record),
            None => self.records.get(nodes, &id.0)?.map(|value| decode_record(&value)).transpose(),
        };
        for LastSeenUpdate { record, .. } in updates {
            let known = take_record(&mut records, &record.id)?;
            if known.is_some() || self.records.len() < MAX_CLONE_COUNT {
                records.insert(record.id, Some(merge_records(known, record.clone())));
            }
        }
        // A later generation under a former ID shows that a copy of the clone still uses that ID.
        for FormerId { id, last_generation } in updates.iter().flat_map(|it| &it.former_ids) {
            let record = take_record(&mut records, id)?;
            records.insert(*id, record.filter(|record| record.generation > *last_generation));
        }
        let create_edit = |(id, record): (&CloneId, &Option<_>)| create_edit(id, record.as_ref());
        let edits: Vec<_> = records.iter().map(create_edit).collect();
        self.records = self.records.apply(nodes, &edits)?;
        Ok(())
    }

    pub fn has_equal_records(&self, other: &Self) -> bool {
        self.records == other.records
    }

    /// Takes the records of `updated`, if this registry still has those of `original`.
    pub fn adopt_records(&mut self, original: &Self, updated: Self) -> bool {
        let is_unchanged = self.has_equal_records(original);
        if is_unchanged {
            self.records = updated.records;
        }
        is_unchanged
    }

    /// Removes the records whose last contact was before `time`. The push epochs stay, because they
    /// still fence the delayed pushes of those clones.
    pub fn forget_inactive(&mut self, nodes: &NodeStore, time: u64) -> Result<()> {
        let records = self.list_records(nodes)?.into_iter().filter(|it| it.contact_time < time);
        let mut edits = Vec::from_iter(records.map(|record| create_edit(&record.id, None::<&()>)));
        edits.sort_by(|left, right| left.key.cmp(&right.key));
        self.records = self.records.apply(nodes, &edits)?;
        Ok(())
    }

    /// Returns all records, ordered by name.
    pub fn list_records(&self, nodes: &NodeStore) -> Result<Vec<CloneRecord>> {
        let all = Bound::Unbounded;
        let mut cursor = self.records.range(nodes, all, all, Direction::Forward);
        let mut records = Vec::<CloneRecord>::new();
        while let Some((_, value)) = cursor.next()? {
            records.push(decode_record(value)?);
        }
        records.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(records)
    }
}

impl VisitTrees for CloneRegistry {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.records.visit_trees(visit);
        self.push_epochs.visit_trees(visit);
    }
}

/// Returns the later of two records of one clone, with the later of their refusals.
fn merge_records(known: Option<CloneRecord>, update: CloneRecord) -> CloneRecord {
    let Some(known) = known else { return update };
    let refusals = known.last_refusal.into_iter().chain(update.last_refusal);
    let last_refusal = refusals.max_by_key(|refusal| refusal.time);
    let get_order = |record: &CloneRecord| (record.generation, record.contact_time, record.version);
    CloneRecord { last_refusal, ..std::cmp::max_by_key(known, update, get_order) }
}

/// A stored record has no version byte. Those of release 0.1.0 end earlier.
fn decode_record(value: &[u8]) -> Result<CloneRecord> {
    const NAME: &str = "clone record";
    let decode_legacy =
        |_| Ok(LastSeenUpdate::from(decode::<LegacyCloneRecord>(NAME, value)?).record);
    decode(NAME, value).or_else(decode_legacy)
}

fn create_edit(clone: &CloneId, value: Option<&impl Serialize>) -> Edit {
    Edit { key: Bytes::copy_from_slice(&clone.0), value: value.map(|value| encode(value).into()) }
}
