//! Builds indexes from a primary tree, or updates them from the difference of two.

use std::collections::BTreeMap;

use anabranch_base::{Hasher, encode};
use anabranch_tree::bulk::{Job, RecordStream, Stage};
use anabranch_tree::{BulkContext, Edit, Tree};
use bytes::Bytes;

use crate::{
    AccessPath, Index, IndexId, Result, RowReader, Snapshot, TableError, TableId, TableSchema,
    TableTrees,
};

/// An update is abandoned for a rebuild once this fraction of the rows has changed: the difference
/// is read by one thread, and scattered edits rewrite most nodes of an index anyway.
const REBUILD_DIVISOR: u64 = 16;
/// The most changed rows whose index edits are applied in memory.
const MAX_IN_MEMORY_CHANGE_COUNT: u64 = 16_384;
/// The value of a spilled edit that deletes its entry. An inserted entry has an empty value.
const DELETION: &[u8] = &[0];

/// Computes the index entries of stored rows without allocating. Create one for each task.
pub struct IndexEmitter<'a> {
    reader: RowReader,
    /// Each index, with the positions of its columns.
    indexes: Vec<(&'a Index, Vec<usize>)>,
    entry: Vec<u8>,
}

impl<'a> IndexEmitter<'a> {
    /// Returns an emitter for `indexes` of `table`.
    pub fn new(table: &'a TableSchema, indexes: &[IndexId]) -> Result<Self> {
        let indexes = indexes.iter().map(|&id| {
            let index = table.get_index(id)?;
            Ok((index, table.get_column_indexes(&index.columns).collect()))
        });
        let indexes = indexes.collect::<Result<_>>()?;
        Ok(Self { reader: RowReader::new(table), indexes, entry: Vec::new() })
    }

    /// Calls `emit` with the position of each index and the row's entry in it.
    #[inline]
    pub fn emit_entries(
        &mut self,
        key: &[u8],
        value: &[u8],
        mut emit: impl FnMut(usize, &[u8]) -> anabranch_tree::Result<()>,
    ) -> Result<()> {
        if self.indexes.is_empty() {
            return Ok(());
        }
        let row = self.reader.read_row(key, value)?;
        for (position, (index, column_indexes)) in self.indexes.iter().enumerate() {
            self.entry.clear();
            row.append_key_cells(column_indexes, &mut self.entry)?;
            self.entry.extend_from_slice(key);
            index.validate_entry(&self.entry)?;
            emit(position, &self.entry)?;
        }
        Ok(())
    }

    /// Returns the row's entry in each index, or no entries for an absent row.
    fn list_entries(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<Vec<Bytes>> {
        let mut entries = Vec::new();
        if let Some(value) = value {
            self.emit_entries(key, value, |_, entry| {
                entries.push(Bytes::copy_from_slice(entry));
                Ok(())
            })?;
        }
        Ok(entries)
    }
}

/// Sorts one stream of entries for each of `indexes`, and adds them to the indexes in `base`.
///
/// A stage that produces rows emits these streams through an [`IndexEmitter`], with empty values,
/// which saves the scan of [`build_indexes`].
pub fn build_index_trees(
    job: &mut Job,
    table: &TableSchema,
    indexes: &[IndexId],
    base: &TableTrees<Tree>,
    streams: impl IntoIterator<Item = RecordStream>,
) -> Result<BTreeMap<IndexId, Tree>> {
    let trees = indexes.iter().zip(streams).map(|(&id, stream)| {
        let stage = Stage::new(format!("build index {}", table.get_index(id)?.name))
            .with_base_tree(&base.get_tree(AccessPath::Index(id)));
        let mut output = job.reduce(&stage, stream, |records, output| {
            while let Some((entry, value)) = records.next()? {
                output.append_edit(0, entry, (value != DELETION).then_some(value))?;
            }
            Ok::<_, TableError>(())
        })?;
        Ok((id, output.trees.swap_remove(0)))
    });
    trees.collect()
}

/// Builds `indexes` of the primary tree `rows` in one scan. The job is resumable.
pub fn build_indexes(
    context: &BulkContext,
    table: &TableSchema,
    indexes: &[IndexId],
    rows: &Tree,
) -> Result<BTreeMap<IndexId, Tree>> {
    if indexes.is_empty() || rows.is_empty() {
        return Ok(indexes.iter().map(|&id| (id, Tree::default())).collect());
    }
    let inputs = encode(&(table, indexes, rows));
    context.run_job(Hasher::with_domain("build indexes").update(&inputs).finalize(), |job| {
        let stage = Stage::new(format!("scan {}", table.name)).with_streams(indexes.len());
        let output = job.scan_tree(&stage, rows, |rows, output| {
            let mut emitter = IndexEmitter::new(table, indexes)?;
            while let Some((key, value)) = rows.next()? {
                emitter
                    .emit_entries(key, value, |stream, entry| output.emit(stream, entry, &[]))?;
            }
            Ok::<_, TableError>(())
        })?;
        build_index_trees(job, table, indexes, &TableTrees::default(), output.streams)
    })
}

/// Returns `indexes` of the primary tree `rows`, given those of other rows of the same table in
/// `previous`. The cost follows the difference, up to that of [`build_indexes`].
pub fn update_indexes(
    context: &BulkContext,
    table: &TableSchema,
    indexes: &[IndexId],
    previous: &TableTrees<Tree>,
    rows: &Tree,
) -> Result<BTreeMap<IndexId, Tree>> {
    let max_change_count = (rows.len() / REBUILD_DIVISOR).max(MAX_IN_MEMORY_CHANGE_COUNT);
    if indexes.is_empty() || rows.len().abs_diff(previous.rows.len()) > max_change_count {
        return build_indexes(context, table, indexes, rows);
    }
    let mut emitter = IndexEmitter::new(table, indexes)?;
    let mut edits = vec![Vec::new(); indexes.len()];
    let mut spill = None;
    for (change_count, difference) in (1..).zip(previous.rows.diff(context.nodes(), rows)) {
        if change_count > max_change_count {
            drop(spill);
            return build_indexes(context, table, indexes, rows);
        }
        let difference = difference?;
        let before = emitter.list_entries(&difference.key, difference.before.as_deref())?;
        let after = emitter.list_entries(&difference.key, difference.after.as_deref())?;
        for (position, edits) in edits.iter_mut().enumerate() {
            if before.get(position) != after.get(position) {
                edits.extend(before.get(position).cloned().map(Edit::delete));
                edits.extend(after.get(position).map(|entry| Edit::put(entry.clone(), "")));
            }
        }
        if change_count > MAX_IN_MEMORY_CHANGE_COUNT {
            let (_, writer) = spill.get_or_insert_with(|| {
                let job = context.start_job();
                let writer = job.create_stream_writer(indexes.len());
                (job, writer)
            });
            for (stream, edits) in edits.iter_mut().enumerate() {
                for Edit { key, value } in edits.drain(..) {
                    writer.emit(stream, &key, value.as_deref().unwrap_or(DELETION))?;
                }
            }
        }
    }
    if let Some((mut job, writer)) = spill {
        return build_index_trees(&mut job, table, indexes, previous, writer.finish()?);
    }
    let trees = indexes.iter().zip(edits).map(|(&id, mut edits)| {
        edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok((id, previous.get_tree(AccessPath::Index(id)).apply(context.nodes(), &edits)?))
    });
    trees.collect()
}

impl Snapshot {
    /// Makes `rows` the primary tree of `table`, and brings its indexes in line.
    pub fn replace_rows(
        &mut self,
        context: &BulkContext,
        table: TableId,
        rows: Tree,
    ) -> Result<()> {
        let schema = self.schema.require_table(table)?;
        let previous = self.get_table_trees(table).compact(context.nodes())?;
        let indexes = update_indexes(context, schema, &schema.list_index_ids(), &previous, &rows)?;
        self.set_table_trees(table, TableTrees::new(rows, indexes).into());
        Ok(())
    }
}
