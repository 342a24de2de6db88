//! The rows that an amendment changes, as they were before the amended commit was merged.
//!
//! The current row does not tell what a retracted write had superseded. All of the row's writes do,
//! but a clone would have to fetch the log of the whole version to find them. So it undoes the
//! recorded effects of the last entries instead, and merges their writes to the row again. The remote does
//! that only where a retirement has released some of the row's writes.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{Key, Row, RowId, SchemaVersion, TableId, TableSchema};
use anabranch_tree::{LayeredTree, NodeStore};

use super::amended::list_amended_writes;
use super::window::{Window, visit_entries};
use crate::changeset::read_row;
use crate::effect::TreeEffect;
use crate::history::get_table;
use crate::timeline::TimelineReader;
use crate::{AmendmentKind, Entry, History, Result, RowDelta, TableWrites};

/// The amended rows of one version before the entry that starts at `position`.
pub(crate) struct RewoundRows {
    pub position: u64,
    version: SchemaVersion,
    tables: BTreeMap<TableId, RewoundTable>,
}

#[derive(Default)]
struct RewoundTable {
    amended_keys: BTreeSet<Key>,
    has_bulk_amendment: bool,
    /// Whether a migration can have given the table's rows other keys.
    is_traced: bool,
    rows: LayeredTree,
    /// The deltas to apply to `rows`, in order.
    deltas: BTreeMap<Key, Vec<RowDelta>>,
    /// The rows that an older version may have changed since, so that they cannot be rewound.
    rebased_keys: BTreeSet<Key>,
}

impl RewoundTable {
    fn is_amended(&self, key: &Key) -> bool {
        self.has_bulk_amendment || self.amended_keys.contains(key)
    }
}

impl RewoundRows {
    /// Returns `None` if `incoming` amends no commit of the log at `version`, or if evaluating all
    /// writes of a row costs no more.
    pub fn compute(
        history: &History,
        reader: &TimelineReader,
        incoming: &Entry,
        version: SchemaVersion,
    ) -> Result<Option<Self>> {
        let branch = reader.branch;
        let amendments = incoming.commits.iter().flat_map(|accepted| &accepted.commit.amendments);
        let amendments = amendments.filter(|it| it.kind != AmendmentKind::Confirm);
        let mut amendments = amendments.filter(|it| it.writes.version == version).peekable();
        if version > branch.get_version() || amendments.peek().is_none() {
            return Ok(None);
        }
        let (mut first_position, mut tables) = (branch.end_position, BTreeMap::new());
        for amendment in amendments {
            let target = reader.find_commit_near(&amendment.target, branch.end_position)?;
            let Some(target) = target.filter(|it| it.position < branch.end_position) else {
                continue;
            };
            first_position = first_position.min(target.position);
            for (table_id, writes) in &amendment.writes.tables {
                let table: &mut RewoundTable = tables.entry(*table_id).or_default();
                match writes {
                    TableWrites::Rows(writes) => {
                        table.amended_keys.extend(writes.iter().map(|write| write.key.clone()))
                    }
                    TableWrites::Bulk(_) => table.has_bulk_amendment = true,
                }
            }
        }
        let head = history.get_head_at(branch, version)?;
        for (&table_id, table) in &mut tables {
            table.rows = head.get_rows_tree(table_id);
            table.is_traced =
                history.get_record(branch, version)?.traced_tables.contains(&table_id);
            let schema = get_table(&head.schema, table_id)?;
            for key in &table.amended_keys {
                let amended = list_amended_writes(reader, version, schema, key, first_position)?;
                let positions = amended.iter().map(|write| write.target.position);
                first_position = positions.fold(first_position, u64::min);
            }
        }
        let mut rewound = Self { position: branch.end_position, version, tables };
        visit_entries(reader.nodes, branch, first_position, |entry| rewound.undo_entry(entry))?;
        Ok((rewound.position > branch.get_first_position(version)).then_some(rewound))
    }

    fn undo_entry(&mut self, entry: &Entry) {
        self.position = entry.first_position;
        let Some(effect) = entry.get_effect(self.version) else { return };
        for (table_id, key, delta) in effect.list_head_deltas(&entry.commits) {
            if let Some(table) = self.tables.get_mut(&table_id).filter(|it| it.is_amended(key)) {
                table.deltas.entry(key.clone()).or_default().push(delta.clone().invert());
            }
        }
        for (table_id, table) in &mut self.tables {
            if let Some(TreeEffect::Replace { before, .. }) = effect.head.get(table_id) {
                (table.rows, table.deltas) = (before.clone().into(), BTreeMap::new());
            }
        }
        if effect.base.is_some() {
            self.remove_rebased_rows(entry);
        }
    }

    /// Forgets the rows that the late commits of `entry` may have affected.
    fn remove_rebased_rows(&mut self, entry: &Entry) {
        self.tables.retain(|_, table| !table.is_traced);
        let mut older = Window::default();
        for effect in entry.effects.iter().filter(|effect| effect.version <= self.version) {
            if effect.version < self.version {
                older.add_entry(entry, effect.version);
            }
            for (&table, effect) in effect.base.iter().flat_map(|base| &base.tables) {
                match effect {
                    TreeEffect::Keys(deltas) => older
                        .rows
                        .extend(deltas.iter().map(|(key, _)| RowId { table, key: key.clone() })),
                    TreeEffect::Replace { .. } => drop(self.tables.remove(&table)),
                }
            }
        }
        older.bulk_writes.iter().for_each(|(table, _)| drop(self.tables.remove(table)));
        for RowId { table, key } in older.rows {
            if let Some(table) = self.tables.get_mut(&table).filter(|it| it.is_amended(&key)) {
                table.rebased_keys.insert(key);
            }
        }
    }

    /// Returns the row with `key` or its absence, or `None` if that row was not rewound.
    pub fn find_row(
        &self,
        nodes: &NodeStore,
        schema: &TableSchema,
        key: &Key,
    ) -> Result<Option<Option<Row>>> {
        let is_rewound = |it: &&RewoundTable| it.is_amended(key) && !it.rebased_keys.contains(key);
        let Some(table) = self.tables.get(&schema.id).filter(is_rewound) else { return Ok(None) };
        let row = read_row(nodes, schema, &table.rows, key)?;
        let mut deltas = table.deltas.get(key).into_iter().flatten();
        deltas.try_fold(row, |row, delta| delta.apply(schema, key, row)).map(Some)
    }
}
