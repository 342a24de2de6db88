//! What a graft records about the undeliverable or repeated commit that it replaces.
//!
//! The descendants of that commit wrote rows under keys that a migration derived from its writes. A
//! merge needs to know which rows and columns those were, but not their values.

use anabranch_table::{ColumnId, Key, SchemaVersion, TableId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Commit, CommitContent, CommitId, CommitKind, RowDelta, TableWrites, WriteKind};

/// The nonce of a graft that has [`WriteSummary::KeyChange`] for its key changes. Release 0.2.0 left it 0.
const MARKING_GRAFT_NONCE: u64 = 1;

/// The start of the message of [`Commit::to_concurrent_graft`]. The ID of the repeated commit follows.
const REPETITION_MESSAGE_PREFIX: &str = "Repeats ";

/// One write of the commit that a graft replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedWrite {
    pub(crate) version: SchemaVersion,
    pub(crate) table: TableId,
    /// `None` for a bulk write, which may have written any row.
    pub(crate) key: Option<Key>,
    pub(crate) summary: WriteSummary,
}

/// A write without its values. The variant order is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WriteSummary {
    Insert,
    /// Without columns, any write that the log has in another commit.
    Update(Vec<ColumnId>),
    /// Any other change, which may affect every column.
    Other,
    /// Brings a row from another key, under which a branch without this write still has it.
    KeyChange,
}

impl WriteSummary {
    /// Returns whether the write may insert or remove its row, or update one of `columns`.
    pub fn may_write(&self, columns: &[ColumnId]) -> bool {
        match self {
            Self::Update(updated) => updated.iter().any(|column| columns.contains(column)),
            Self::Insert | Self::Other | Self::KeyChange => true,
        }
    }

    /// Returns whether the commit that the omitted one repeats has the same write.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Update(columns) if columns.is_empty())
    }

    pub fn from_delta(delta: &RowDelta) -> Self {
        match delta {
            RowDelta::Insert(_) => Self::Insert,
            RowDelta::Update(cells) => Self::Update(cells.iter().map(|it| it.column).collect()),
            RowDelta::Delete(_) => Self::Other,
        }
    }
}

impl Commit {
    /// Returns the graft that replaces this commit on a branch that can never accept it.
    pub fn to_graft(&self) -> Self {
        let mut omitted_writes = Vec::new();
        for (index, changeset) in self.list_affected_changesets().enumerate() {
            let (version, is_amendment) = (changeset.version, index >= self.changesets.len());
            for &(table, ref writes) in &changeset.tables {
                let mut add_write = |key, summary| {
                    omitted_writes.push(OmittedWrite { version, table, key, summary })
                };
                let TableWrites::Rows(writes) = writes else {
                    add_write(None, WriteSummary::Other);
                    continue;
                };
                for write in writes {
                    let summary = match WriteSummary::from_delta(&write.delta) {
                        WriteSummary::Insert | WriteSummary::Update(_)
                            if write.kind.is_key_update() =>
                        {
                            WriteSummary::KeyChange
                        }
                        WriteSummary::Insert if is_amendment => WriteSummary::Other,
                        WriteSummary::Update(_) if write.is_structural() => WriteSummary::Other,
                        summary => summary,
                    };
                    add_write(Some(write.key.clone()), summary);
                }
            }
        }
        Self::new(CommitContent {
            kind: CommitKind::Graft { missing: self.id() },
            parents: self.parents.clone(),
            omitted_writes,
            nonce: MARKING_GRAFT_NONCE,
            ..CommitContent::default()
        })
    }

    /// Returns the graft that replaces this commit because it repeats `other`. The descendants of this
    /// commit stay concurrent with `other`, whose further writes and ancestors they have not seen.
    pub fn to_concurrent_graft(&self, other: &Self) -> Self {
        let mut graft = CommitContent::clone(&self.to_graft());
        // An amendment can change the same rows as a write.
        for write in graft.omitted_writes.iter_mut().filter(|_| self.amendments.is_empty()) {
            let [own, others] = [self, other].map(|it| it.find_writes(write.version, write.table));
            let is_shared = match &write.key {
                Some(key) => {
                    find_edit(own, key).is_some_and(|it| Some(it) == find_edit(others, key))
                }
                None => own == others,
            };
            if is_shared {
                write.summary = WriteSummary::Update(Vec::new());
            }
        }
        graft.message = format!("{REPETITION_MESSAGE_PREFIX}{}", other.id());
        Self::new(graft)
    }

    /// If this is a result of [`Self::to_concurrent_graft`], returns the ID of the other commit.
    pub(crate) fn find_repeated_id(&self) -> Option<CommitId> {
        self.message.strip_prefix(REPETITION_MESSAGE_PREFIX)?.parse().ok()
    }

    fn find_writes(&self, version: SchemaVersion, table: TableId) -> Option<&TableWrites> {
        let changeset = self.changesets.iter().find(|it| it.version == version)?;
        changeset.tables.iter().find(|it| it.0 == table).map(|it| &it.1)
    }

    /// Returns the tables in which this graft of an earlier release may omit key changes that it does not
    /// mark. A key change is two updates, or a removal and another write.
    pub(crate) fn list_unmarked_tables(&self) -> Vec<(SchemaVersion, TableId)> {
        let writes = self.omitted_writes.iter().filter(|_| self.nonce != MARKING_GRAFT_NONCE);
        let by_table = writes.into_group_map_by(|it| (it.version, it.table)).into_iter();
        let may_change_key = |writes: &[&OmittedWrite]| {
            let count = |is_counted: fn(&WriteSummary) -> bool| {
                writes.iter().filter(|it| is_counted(&it.summary)).count()
            };
            let removal_count = count(|it| *it == WriteSummary::Other);
            count(|it| matches!(it, WriteSummary::Update(_))) > 1
                || (1..writes.len()).contains(&removal_count)
        };
        by_table.filter(|it| may_change_key(&it.1)).map(|it| it.0).collect()
    }
}

/// Returns the delta of the row with `key`, if `writes` list a plain insert, update or delete of it.
fn find_edit<'a>(writes: Option<&'a TableWrites>, key: &Key) -> Option<&'a RowDelta> {
    let TableWrites::Rows(writes) = writes? else { return None };
    let write = &writes[writes.binary_search_by(|write| write.key.cmp(key)).ok()?];
    (write.kind == WriteKind::Edit).then_some(&write.delta)
}
