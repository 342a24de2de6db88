//! The changes of an entry at the newest schema version, divided among its commits.
//!
//! An entry records only the net effect of its commits. Applying the changes of all commits in order
//! gives exactly that effect, and each change starts from the row that the previous one has left. The
//! division depends on the entry alone, so all nodes agree on it.

mod row;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_table::{Key, RowId, Schema, SchemaVersion, TableId, TableSchema};
use anabranch_tree::{Difference, NodeStore, Tree};
use bytes::Bytes;
use itertools::{Either, Itertools};

use self::row::{RowCause, divide_row_change};
use crate::effect::TreeEffect;
use crate::{AmendmentKind, Entry, Result, RowDelta, TableWrites};

/// What each commit of one entry changed. Commits are named by their offsets in the entry.
pub struct EntryChanges {
    schema: Arc<Schema>,
    commits: Vec<CommitChanges>,
    replaced_tables: BTreeMap<TableId, ReplacedTable>,
}

#[derive(Clone, Default)]
struct CommitChanges {
    /// Ordered by row.
    listed: Vec<(RowId, RowDelta)>,
    /// The tables that the commit writes or changes.
    tables: BTreeSet<TableId>,
}

/// A table whose changes are too many to keep in memory.
struct ReplacedTable {
    before: Tree,
    after: Tree,
    /// The keys whose changes are in [`CommitChanges::listed`].
    listed_keys: BTreeSet<Key>,
    bulk_writes: Vec<BulkCause>,
    default_offset: usize,
}

#[derive(Clone)]
struct BulkCause {
    offset: usize,
    writes: TableWrites,
}

/// The commits that can have caused the changes of an entry.
#[derive(Default)]
struct Causes<'a> {
    rows: BTreeMap<RowId, Vec<RowCause<'a>>>,
    bulk_writes: BTreeMap<TableId, Vec<BulkCause>>,
    /// For each table, the last commit that writes it.
    last_offsets: BTreeMap<TableId, usize>,
    /// The last commit that amends a write or writes at an older version.
    last_indirect_offset: Option<usize>,
    /// For each table, the last commit that does so with a bulk write.
    last_indirect_bulk_offsets: BTreeMap<TableId, usize>,
}

impl EntryChanges {
    /// Divides the effect of `entry`. `schema` is that of the newest version at the entry.
    pub fn compute(nodes: &NodeStore, entry: &Entry, schema: Arc<Schema>) -> Result<Self> {
        let mut commits = vec![CommitChanges::default(); entry.commits.len()];
        let mut causes = Causes::collect(entry, schema.version, &mut commits);
        let (mut net_deltas, mut replaced_tables) = (BTreeMap::new(), BTreeMap::new());
        if let Some(effect) = entry.get_effect(schema.version).filter(|_| !commits.is_empty()) {
            for (table, key, delta) in effect.list_head_deltas(&entry.commits) {
                let row = RowId { table, key: key.clone() };
                causes.rows.entry(row.clone()).or_default();
                net_deltas.insert(row, delta.clone());
            }
            for (&table, effect) in &effect.head {
                let TreeEffect::Replace { before, after } = effect else { continue };
                let replaced = ReplacedTable {
                    before: before.clone(),
                    after: after.clone(),
                    listed_keys: BTreeSet::new(),
                    bulk_writes: causes.bulk_writes.get(&table).cloned().unwrap_or_default(),
                    default_offset: causes.get_default_offset(table, entry),
                };
                commits[replaced.default_offset].tables.insert(table);
                replaced_tables.insert(table, replaced);
            }
        }
        for (row, mut row_causes) in std::mem::take(&mut causes.rows) {
            let Some(table) = schema.get_table(row.table) else { continue };
            let net_delta = match replaced_tables.get_mut(&row.table) {
                Some(replaced) => {
                    replaced.listed_keys.insert(row.key.clone());
                    let before = replaced.before.get(nodes, &row.key)?;
                    let after = replaced.after.get(nodes, &row.key)?;
                    compute_delta(table, &row.key, before, after)?
                }
                None => net_deltas.remove(&row),
            };
            let bulk_writes = causes.bulk_writes.get(&row.table).map_or(&[][..], Vec::as_slice);
            row_causes.extend(find_bulk_causes(nodes, table, &row.key, bulk_writes)?);
            row_causes.sort_by_key(|cause| cause.offset);
            let default_offset = causes.get_default_offset(row.table, entry);
            for (offset, delta) in
                divide_row_change(table, &row.key, &row_causes, net_delta, default_offset)?
            {
                commits[offset].tables.insert(row.table);
                commits[offset].listed.push((row.clone(), delta));
            }
        }
        Ok(Self { schema, commits, replaced_tables })
    }

    /// Returns whether the commit at `offset` writes or changes `table`.
    pub fn affects_table(&self, offset: usize, table: TableId) -> bool {
        self.commits[offset].tables.contains(&table)
    }

    /// Returns whether the commit at `offset` writes or changes any table.
    pub fn affects_any_table(&self, offset: usize) -> bool {
        !self.commits[offset].tables.is_empty()
    }

    /// Yields the changes of the commit at `offset` in row order: those of `table` if it is set, and
    /// those after the row `after`. A row without a delta was examined and belongs to another commit,
    /// so the work between two items is bounded.
    pub fn list_changes<'a>(
        &'a self,
        nodes: &'a NodeStore,
        offset: usize,
        table: Option<TableId>,
        after: Option<&'a RowId>,
    ) -> impl Iterator<Item = Result<(RowId, Option<RowDelta>)>> + 'a {
        let is_selected = move |id: TableId| table.is_none_or(|table| table == id);
        let listed = &self.commits[offset].listed;
        let listed = listed[listed.partition_point(|(row, _)| Some(row) <= after)..]
            .iter()
            .filter(move |(row, _)| is_selected(row.table))
            .map(|(row, delta)| Ok((row.clone(), Some(delta.clone()))));
        let replaced = (self.replaced_tables.iter())
            .filter(move |(id, _)| is_selected(**id) && after.is_none_or(|row| row.table <= **id))
            .filter(move |(_, replaced)| replaced.has_rows_of(offset))
            .flat_map(move |(&id, replaced)| match self.schema.require_table(id) {
                Ok(table) => {
                    let start = after.filter(|row| row.table == id).map(|row| row.key.clone());
                    Either::Left(replaced.list_changes(nodes, table, offset, start))
                }
                Err(error) => Either::Right([Err(error.into())].into_iter()),
            });
        listed.merge_by(replaced, |left: &Result<(RowId, _)>, right| match (left, right) {
            (Ok(left), Ok(right)) => left.0 <= right.0,
            _ => false,
        })
    }
}

impl ReplacedTable {
    fn has_rows_of(&self, offset: usize) -> bool {
        offset == self.default_offset || self.bulk_writes.iter().any(|it| it.offset == offset)
    }

    fn list_changes<'a>(
        &'a self,
        nodes: &'a NodeStore,
        table: &'a TableSchema,
        offset: usize,
        after: Option<Key>,
    ) -> impl Iterator<Item = Result<(RowId, Option<RowDelta>)>> + 'a {
        let is_sole_cause =
            offset == self.default_offset && self.bulk_writes.iter().all(|it| it.offset == offset);
        let differences = self.before.diff(nodes, &self.after).start_after(after.map(|key| key.0));
        differences.map(move |difference| {
            let Difference { key, before, after } = difference?;
            let key = Key(key);
            let mut delta = None;
            if !self.listed_keys.contains(&key) {
                delta = compute_delta(table, &key, before, after)?;
            }
            if delta.is_some() && !is_sole_cause {
                let causes = find_bulk_causes(nodes, table, &key, &self.bulk_writes)?;
                let parts = divide_row_change(table, &key, &causes, delta, self.default_offset)?;
                delta = parts.into_iter().find(|part| part.0 == offset).map(|part| part.1);
            }
            Ok((RowId { table: table.id, key }, delta))
        })
    }
}

impl<'a> Causes<'a> {
    /// Also adds the written tables to `commits`.
    fn collect(entry: &'a Entry, version: SchemaVersion, commits: &mut [CommitChanges]) -> Self {
        let mut causes = Self::default();
        let relocations: Vec<_> = (entry.effects.iter())
            .filter_map(|effect| {
                Some((effect.version, effect.base.as_ref()?.relocations.as_ref()?))
            })
            .map(|(version, rows)| (version, BTreeMap::from_iter(rows.iter().map(|(a, b)| (a, b)))))
            .collect();
        let trace_row = |row: RowId, written_version: SchemaVersion| {
            let steps = relocations.iter().filter(|(version, _)| *version > written_version);
            steps.fold(vec![row], |rows, (_, targets)| {
                let find_targets = |row| targets.get(&row).map_or(vec![row], |rows| rows.to_vec());
                rows.into_iter().flat_map(find_targets).collect()
            })
        };
        for (accepted, offset) in entry.commits.iter().zip(list_owner_offsets(entry)) {
            let commit = &accepted.commit;
            let has_seen_log = accepted.ancestors.get_prefix() >= entry.first_position;
            let amended = commit.amendments.iter().filter(|it| it.kind != AmendmentKind::Confirm);
            let amended = amended.map(|amendment| (&amendment.writes, false));
            let written = commit.changesets.iter().map(|it| (it, it.version == version));
            for (changeset, is_direct) in amended.chain(written) {
                for (table, writes) in &changeset.tables {
                    commits[offset].tables.insert(*table);
                    causes.last_offsets.insert(*table, offset);
                    let is_bulk = matches!(writes, TableWrites::Bulk(_));
                    if !is_direct {
                        causes.last_indirect_offset = Some(offset);
                        causes
                            .last_indirect_bulk_offsets
                            .extend(is_bulk.then_some((*table, offset)));
                    } else if is_bulk {
                        let cause = BulkCause { offset, writes: writes.clone() };
                        causes.bulk_writes.entry(*table).or_default().push(cause);
                    }
                }
                for (row, write) in changeset.list_row_writes() {
                    let delta = Cow::Borrowed(&write.delta);
                    let cause = RowCause { offset, delta, is_direct, has_seen_log };
                    for row in trace_row(row, changeset.version) {
                        causes.rows.entry(row).or_default().push(cause.clone());
                    }
                }
            }
        }
        causes
    }

    /// Returns the commit that has the changes of `table` which no write to their row explains.
    fn get_default_offset(&self, table: TableId, entry: &Entry) -> usize {
        let last_bulk_write = self.bulk_writes.get(&table).and_then(|writes| writes.last());
        (self.last_indirect_bulk_offsets.get(&table).copied())
            .or(self.last_indirect_offset)
            .or(last_bulk_write.map(|write| write.offset))
            .or(self.last_offsets.get(&table).copied())
            .unwrap_or(entry.commits.len().saturating_sub(1))
    }
}

/// Returns, for each commit, the offset of the commit that its writes count for. That is its own,
/// unless it is a part of the user's commit that follows it.
fn list_owner_offsets(entry: &Entry) -> Vec<usize> {
    let mut offsets = Vec::from_iter(0..entry.commits.len());
    for offset in (0..entry.commits.len().saturating_sub(1)).rev() {
        let (part, owner) = (&entry.commits[offset], &entry.commits[offsets[offset + 1]]);
        let position = entry.first_position + offset as u64;
        if !part.commit.is_visible()
            && owner.commit.is_visible()
            && owner.descends_from(part, position)
        {
            offsets[offset] = offsets[offset + 1];
        }
    }
    offsets
}

fn find_bulk_causes(
    nodes: &NodeStore,
    table: &TableSchema,
    key: &Key,
    bulk_writes: &[BulkCause],
) -> Result<Vec<RowCause<'static>>> {
    let find_cause = |BulkCause { offset, writes }: &BulkCause| {
        let delta = writes.find_delta(nodes, table, key)?.map(Cow::Owned);
        let offset = *offset;
        Ok(delta.map(|delta| RowCause { offset, delta, is_direct: true, has_seen_log: false }))
    };
    bulk_writes.iter().map(find_cause).filter_map(Result::transpose).collect()
}

fn compute_delta(
    table: &TableSchema,
    key: &Key,
    before: Option<Bytes>,
    after: Option<Bytes>,
) -> Result<Option<RowDelta>> {
    Ok(match (before, after) {
        (Some(before), Some(after)) => {
            let (before, after) = (table.decode_row(key, &before)?, table.decode_row(key, &after)?);
            RowDelta::compute(table, Some(&before), Some(&after))
        }
        (before, after) => before.map(RowDelta::Delete).or(after.map(RowDelta::Insert)),
    })
}
