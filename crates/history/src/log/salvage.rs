//! Keeps what a clone has added to a branch after the chunks of the remote's part are lost.

use std::collections::BTreeMap;

use anabranch_base::Record;
use anabranch_table::SchemaVersion;
use anabranch_tree::{Edit, NodeStore, Tree};

use crate::log_records::{encode_first_key, encode_part_key};
use crate::{Branch, Entry, EntryReference, HistoryError, Result};

impl Branch {
    /// Returns a value without rows or entries for the state at `tip` and `version`, which has
    /// `commit_count` users' commits below `end_position`. `donor` supplies the migrations.
    pub fn create_placeholder(
        nodes: &NodeStore,
        donor: &Self,
        (tip, version): (EntryReference, SchemaVersion),
        (end_position, commit_count): (u64, u64),
    ) -> Result<Self> {
        let mut placeholder = Self {
            tip,
            end_position,
            visible_commit_count: commit_count,
            chain: donor.chain.iter().take(version.0 as usize).copied().collect(),
            versions: BTreeMap::new(),
            ..Self::default()
        };
        placeholder.restore_version_records(nodes, donor).map(|()| placeholder)
    }

    /// Returns whether this value is a result of [`Branch::create_placeholder`].
    pub fn is_placeholder(&self) -> bool {
        self.versions.is_empty()
    }

    /// Returns whether every chunk of the log is readable.
    pub fn has_intact_log(&self, nodes: &NodeStore) -> bool {
        self.log.validate(nodes).is_ok()
    }

    /// Returns whether the record of every schema version is readable.
    pub fn has_intact_version_records(&self, nodes: &NodeStore) -> bool {
        self.version_records.validate(nodes, &Tree::default()).is_ok()
    }

    /// Releases the entries up to `index`. It reads only chunks that were written with a later one.
    pub fn release_entries_through(&mut self, nodes: &NodeStore, index: u64) -> Result<()> {
        let mut kept = Self { log: Default::default(), ..self.clone() };
        kept.bulk_trees.retain(|&entry_index, _| entry_index > index);
        let entries = (index + 1..=self.tip.index).map(|index| self.look_up_entry(nodes, index));
        kept.insert_log_records(nodes, &entries.collect::<Result<Vec<_>>>()?)?;
        *self = kept;
        Ok(())
    }

    /// Like [`Branch::get_entry`], without a scan, which also reads the tree below the deltas.
    fn look_up_entry(&self, nodes: &NodeStore, index: u64) -> Result<Entry> {
        let first_part = self.log.get(nodes, &encode_first_key(index))?;
        let mut record = first_part.ok_or(HistoryError::EntryNotHeld(index))?.to_vec();
        let mut part_number = 0;
        loop {
            part_number += 1;
            match self.log.get(nodes, &encode_part_key(index, part_number)) {
                Ok(Some(part)) => record.extend_from_slice(&part),
                Ok(None) => return Ok(Entry::from_record(&record)?),
                // Only that tree shows that a part is absent, but an incomplete record is invalid.
                Err(error) => return Entry::from_record(&record).map_err(|_| error.into()),
            }
        }
    }

    /// Rebuilds the records of the schema versions, with those of `donor` for the common chain.
    pub fn restore_version_records(&mut self, nodes: &NodeStore, donor: &Self) -> Result<()> {
        let mut edits = Vec::new();
        for (version, info) in (1..).map(SchemaVersion).zip(&self.chain) {
            let source = if donor.has_version(version, info.chain_hash) { donor } else { &*self };
            let key = version.0.to_be_bytes();
            let record = source.version_records.get(nodes, &key)?;
            edits.push(Edit::put(
                key.to_vec(),
                record.ok_or(HistoryError::VersionNotHeld(version))?,
            ));
        }
        self.version_records = Tree::default().apply(nodes, &edits)?;
        Ok(())
    }
}
