//! Finds the inserts whose primary key now belongs to a different row that another commit inserted.

use std::collections::BTreeMap;

use anabranch_table::{ColumnId, Key, SchemaVersion, Value};
use itertools::Itertools;

use super::ReferenceCheck;
use crate::merge::amended::{AmendedWrite, WriteStatus};
use crate::merge::cell::ColumnReference;
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{Result, WriteKind};

/// An insert that was retracted or superseded, and the different insert that has its key.
pub(super) struct ReplacedInsert {
    pub loser: Stamp,
    pub winner: Stamp,
    /// The retractions of `loser`, and the resolutions that wrote the row of both inserts.
    pub decisions: Vec<Stamp>,
    /// Whether an incoming commit inserts the key, resolves a conflict on it or amends a write to it.
    pub is_incoming: bool,
}

/// An insert or an update, with the cells that it writes in columns without a rule.
struct CellWrite {
    stamp: Stamp,
    kind: WriteKind,
    is_insert: bool,
    cells: BTreeMap<ColumnId, Value>,
}

impl CellWrite {
    fn differs_from(&self, other: &Self) -> bool {
        self.cells.iter().any(|(id, value)| other.cells.get(id).is_some_and(|it| it != value))
    }
}

#[derive(Default)]
struct KeyHistory {
    live: Vec<CellWrite>,
    retracted_inserts: Vec<(CellWrite, AmendedWrite)>,
    is_incoming: bool,
}

impl ReferenceCheck<'_> {
    /// Returns the replaced inserts of the parent's `key`. Content keys have their own rule.
    pub(super) fn list_replaced_inserts(&self, key: &Key) -> Result<Vec<ReplacedInsert>> {
        let mut history = self.read_key_history(key, self.first_position)?;
        let inserts = history.live.iter().chain(history.retracted_inserts.iter().map(|it| &it.0));
        let prefixes = inserts.filter(|it| it.is_insert).map(|it| it.stamp.ancestors.get_prefix());
        if let Some(prefix) = prefixes.min().filter(|&prefix| prefix < self.first_position) {
            history = self.read_key_history(key, prefix)?;
        }
        let KeyHistory { live, retracted_inserts, is_incoming } = history;
        let inserts = live.iter().filter(|it| it.is_insert && !it.kind.is_resolution());
        let retracted = retracted_inserts.iter().map(|it| (&it.0, it.1.list_retractions()));
        let mut replaced = Vec::new();
        for (loser, retractions) in retracted.chain(inserts.clone().map(|it| (it, Vec::new()))) {
            for winner in inserts.clone().filter(|it| !loser.stamp.includes(&it.stamp)) {
                let later = live.iter().filter(|it| it.stamp.includes(&winner.stamp));
                let (mut resolutions, winning): (Vec<_>, Vec<_>) =
                    later.partition(|it| it.stamp.includes(&loser.stamp));
                resolutions.retain(|it| it.kind == WriteKind::Resolution);
                let is_first = |write: &&&CellWrite| {
                    !resolutions.iter().any(|it| write.stamp.descends_from(&it.stamp))
                };
                // A resolution with any other value has made one row of both inserts.
                let mut cells = resolutions.iter().filter(is_first).flat_map(|it| &it.cells);
                let is_replaced = match resolutions.is_empty() {
                    true => {
                        !retractions.is_empty() && inserts.clone().all(|it| it.differs_from(loser))
                    }
                    false => cells
                        .all(|(id, cell)| winning.iter().any(|it| it.cells.get(id) == Some(cell))),
                };
                if is_replaced && winner.differs_from(loser) {
                    let resolutions = resolutions.iter().map(|it| &it.stamp);
                    replaced.push(ReplacedInsert {
                        loser: loser.stamp.clone(),
                        winner: winner.stamp.clone(),
                        decisions: resolutions.chain(retractions.clone()).cloned().collect(),
                        is_incoming,
                    });
                }
            }
        }
        Ok(replaced)
    }

    /// Reads the writes to the parent's `key` that were made or amended at `first_position` or later,
    /// back to the last migration that changed keys.
    fn read_key_history(&self, key: &Key, first_position: u64) -> Result<KeyHistory> {
        let (rows, mut history) = (self.check.rows, KeyHistory::default());
        let (reader, entry_position) = (rows.get_writes(), self.check.entry.first_position);
        for version in (1..=rows.version.0).rev().map(SchemaVersion) {
            let record = rows.history.get_record(rows.branch, version)?;
            let table = record.schema.get_table(self.parent.id);
            let Some(table) = table.filter(|it| it.content_key.is_none()) else { break };
            let convert_write = |write: &super::DecodedWrite| {
                let columns = table.columns.iter().enumerate();
                let columns = columns.filter(|(_, column)| column.merge_rule.is_none());
                let cells = columns.filter_map(|(index, column)| {
                    let value = write.get_written_value(ColumnReference { column, index })?;
                    Some((column.id, value.clone()))
                });
                CellWrite {
                    stamp: write.stamp.clone(),
                    kind: write.write.kind,
                    is_insert: write.get_inserted_row().is_some(),
                    cells: cells.collect(),
                }
            };
            let (live, amended) =
                reader.list_live(version, table, key, first_position, |_| true)?;
            let live = live.iter().filter(|it| !it.is_delete()).map(convert_write).collect_vec();
            history.is_incoming |= amended.iter().any(|it| it.is_amended_since(entry_position))
                || live.iter().any(|it| {
                    it.stamp.position >= entry_position && (it.is_insert || it.kind.is_resolution())
                });
            history.live.extend(live);
            for write in amended {
                if write.column.is_some() || write.get_status() != WriteStatus::Retracted {
                    continue;
                }
                let filter = WriteFilter {
                    includes_overwrites: false,
                    is_included: &|position, _| position == write.target.position,
                    ..WriteFilter::from_position(write.target.position)
                };
                let target = reader.select_all(version, table, key, filter)?.pop();
                let insert =
                    target.filter(|it| it.get_inserted_row().is_some() && !it.is_provisional());
                history.retracted_inserts.extend(insert.map(|it| (convert_write(&it), write)));
            }
            if !record.lineage_map.is_identity(table.id) {
                break;
            }
        }
        Ok(history)
    }
}
