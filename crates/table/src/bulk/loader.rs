//! Inserts any number of unsorted rows, from many threads, all or nothing.
//!
//! Each row carries a tag, such as its line number, by which it is named if it is rejected. A sort
//! record is the primary key, then a value of one byte of [`KeySource`], the tag and the encoded
//! row. Records with one key therefore arrive with supplied keys first, in tag order.

use std::collections::BTreeMap;

use anabranch_tree::bulk::{Job, RecordStream, SortedRecords, Stage, StreamWriter, TaskOutput};
use anabranch_tree::{BulkContext, LayeredTree, NodeStore};
use serde::{Deserialize, Serialize};

use super::{IndexEmitter, build_index_trees, find_bulk_violations};
use crate::content_key::has_ordinal_of;
use crate::key::{create_key_error, decode_key_cell};
use crate::{
    DuplicateRule, Key, KeyDeriver, Result, Snapshot, TableError, TableId, TableSchema, TableTrees,
    Value, ValueRef, Violation, ViolationKind, encode_content_key, find_free_ordinal,
    list_ordinal_rows,
};

const HEADER_LENGTH: usize = 9;
/// The tag and first eight bytes of a content key, which no ordinal changes.
const ORDINAL_GROUP_LENGTH: usize = 9;

/// How the key of a sort record was obtained.
enum KeySource {
    /// The key is final.
    Fixed,
    /// The key has ordinal 0, and the row takes the smallest free ordinal.
    FirstOrdinal,
}

/// A row that cannot be inserted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RejectedRow {
    /// The tag of the row.
    pub tag: u64,
    /// The tag of an earlier loaded row with the same primary or unique key, if there is one.
    pub earlier_tag: Option<u64>,
    /// The constraint and the values.
    pub message: String,
}

/// The result of a load.
#[derive(Debug)]
pub enum LoadOutcome {
    /// The snapshot with all the rows.
    Loaded(Snapshot),
    /// Some of the rows that break a constraint, ordered by tag.
    Rejected(Vec<RejectedRow>),
}

/// Loads rows into one table. It enforces types, NOT NULL, the primary key, UNIQUE and foreign
/// keys; defaults and CHECK constraints are the caller's.
pub struct BulkLoader<'a> {
    job: Job,
    snapshot: &'a Snapshot,
    table: &'a TableSchema,
}

/// Takes the rows of one thread.
pub struct RowWriter<'a> {
    table: &'a TableSchema,
    writer: StreamWriter,
    /// The position of the content key column, and its deriver.
    content_key: Option<(usize, KeyDeriver)>,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl RowWriter<'_> {
    /// Adds `row`. A content key that is NULL is derived and written to `row`, with ordinal 0. Any
    /// other is kept.
    ///
    /// Any error but [`TableError::LayeredTree`] concerns only this row, and the writer remains usable.
    pub fn add_row(&mut self, row: &mut [Value], tag: u64) -> Result<()> {
        let mut source = KeySource::Fixed;
        if let Some((index, deriver)) = &mut self.content_key
            && row.len() == self.table.columns.len()
            && row[*index].is_null()
        {
            row[*index] = Value::Uuid(deriver.derive_uuid(row, 0));
            source = KeySource::FirstOrdinal;
        }
        self.table.validate_row(row)?;
        self.key.clear();
        self.table.append_key(row, &mut self.key);
        self.value.clear();
        self.value.push(source as u8);
        self.value.extend_from_slice(&tag.to_be_bytes());
        self.table.append_row(row, &mut self.value);
        Ok(self.writer.emit(0, &self.key, &self.value)?)
    }

    /// Sorts the remaining rows, and returns the input of [`BulkLoader::finish`].
    pub fn finish(self) -> Result<RecordStream> {
        Ok(self.writer.finish()?.swap_remove(0))
    }
}

impl<'a> BulkLoader<'a> {
    /// Returns a loader that adds to the rows of `table` in `snapshot`.
    pub fn new(context: &BulkContext, snapshot: &'a Snapshot, table: TableId) -> Result<Self> {
        Ok(Self {
            job: context.start_job(),
            snapshot,
            table: snapshot.schema.require_table(table)?,
        })
    }

    /// Returns a writer. Each takes the memory of one of the context's threads.
    pub fn create_writer(&self) -> RowWriter<'a> {
        let table = self.table;
        let content_key = table.content_key.as_ref().and_then(|key| {
            Some((table.get_column_index(key.column)?, KeyDeriver::new(table, key)))
        });
        let writer = self.job.create_stream_writer(1);
        RowWriter { table, writer, content_key, key: Vec::new(), value: Vec::new() }
    }

    /// Builds the trees from the rows of finished writers, or returns at most `limit` rejected rows.
    pub fn finish(mut self, streams: Vec<RecordStream>, limit: usize) -> Result<LoadOutcome> {
        let (table, context) = (self.table, self.job.context().clone());
        let base = self.snapshot.get_table_trees(table.id).compact(context.nodes())?;
        let (existing_rows, index_ids) = (base.rows.clone().into(), table.list_index_ids());
        let mut records = RecordStream::default();
        streams.into_iter().for_each(|stream| records.append(stream));

        // Stream 0 maps keys to tags. The others hold index entries.
        let stage = Stage::new(format!("build {}", table.name))
            .with_base_tree(&base.rows)
            .with_streams(1 + index_ids.len());
        let group_length =
            if table.content_key.is_some() { ORDINAL_GROUP_LENGTH } else { usize::MAX };
        let get_group_length = |key: &[u8]| key.len().min(group_length);
        let mut output =
            self.job.reduce_groups(&stage, records, get_group_length, |records, output| {
                let content_key = table.content_key.as_ref();
                let unique_content_key =
                    content_key.filter(|key| key.on_duplicate != DuplicateRule::Keep);
                let inserter = Inserter {
                    unique_content: unique_content_key.map(|key| KeyDeriver::new(table, key)),
                    table,
                    nodes: context.nodes(),
                    existing_rows: &existing_rows,
                    emitter: IndexEmitter::new(table, &index_ids)?,
                    records_tags: table.has_key_constraints(),
                    output,
                };
                inserter.insert_records(records, limit)
            })?;
        let duplicates: Vec<_> = output.results.into_iter().flatten().collect();
        if !duplicates.is_empty() {
            return Ok(LoadOutcome::Rejected(select_first(duplicates, limit)));
        }

        let tags = output.streams.remove(0);
        let indexes = build_index_trees(&mut self.job, table, &index_ids, &base, output.streams)?;
        let mut loaded = self.snapshot.clone();
        loaded.set_table_trees(
            table.id,
            TableTrees::new(output.trees.swap_remove(0), indexes).into(),
        );
        let violations =
            find_bulk_violations(&context, &loaded, table.id, &existing_rows, limit.max(1))?;
        if violations.is_empty() {
            return Ok(LoadOutcome::Loaded(loaded));
        }
        Ok(LoadOutcome::Rejected(select_first(self.name_rows(&violations, tags)?, limit)))
    }

    /// Returns the loaded rows that `violations` involve. `tags` maps their keys to their tags.
    fn name_rows(
        &mut self,
        violations: &[Violation],
        tags: RecordStream,
    ) -> Result<Vec<RejectedRow>> {
        let mut violations_by_key = BTreeMap::<&[u8], Vec<usize>>::new();
        for (position, violation) in violations.iter().enumerate() {
            for row in violation.rows.iter().filter(|row| row.table == self.table.id) {
                violations_by_key.entry(&row.key).or_default().push(position);
            }
        }
        let output = self.job.reduce(&Stage::new("find rejected rows"), tags, |records, _| {
            let mut matches = Vec::new();
            while let Some((key, header)) = records.next()? {
                let positions = violations_by_key.get(key).into_iter().flatten();
                matches.extend(positions.map(|&position| (position, read_tag(header))));
            }
            Ok::<_, TableError>(matches)
        })?;
        let mut matches: Vec<_> = output.results.into_iter().flatten().collect();
        matches.sort_unstable();
        let mut rejected = Vec::new();
        for group in matches.chunk_by(|left, right| left.0 == right.0) {
            let (violation, first_tag) = (&violations[group[0].0], group[0].1);
            // Unless an existing row has the unique value, the first loaded row keeps it.
            let is_first_valid =
                violation.kind == ViolationKind::Unique && group.len() == violation.rows.len();
            rejected.extend(group[usize::from(is_first_valid)..].iter().map(|&(_, tag)| {
                RejectedRow {
                    tag,
                    earlier_tag: is_first_valid.then_some(first_tag),
                    message: violation.message.clone(),
                }
            }));
        }
        Ok(rejected)
    }
}

fn decode_uuid(key: &[u8]) -> Result<[u8; 16]> {
    match decode_key_cell(key)? {
        ValueRef::Uuid(uuid) => Ok(uuid),
        _ => Err(create_key_error("a content key is not a UUID")),
    }
}

fn read_tag(value: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| value[1 + index]))
}

/// Returns the `limit` rows with the smallest tags, and at least one.
fn select_first(mut rows: Vec<RejectedRow>, limit: usize) -> Vec<RejectedRow> {
    rows.sort_unstable();
    rows.truncate(limit.max(1));
    rows
}

/// Identical rows whose first ordinal is taken, and that have no key yet.
struct WaitingRows {
    first_uuid: [u8; 16],
    next_ordinal: u64,
    count: u64,
    /// The sort value of the first of them.
    value: Vec<u8>,
}

/// Inserts the records of one task.
struct Inserter<'a> {
    table: &'a TableSchema,
    nodes: &'a NodeStore,
    existing_rows: &'a LayeredTree,
    emitter: IndexEmitter<'a>,
    records_tags: bool,
    /// Present if the table has a content key under which equal content is a duplicate.
    unique_content: Option<KeyDeriver>,
    output: &'a mut TaskOutput,
}

impl Inserter<'_> {
    /// Returns the rows whose primary key is taken.
    fn insert_records(
        mut self,
        records: &mut SortedRecords<'_>,
        limit: usize,
    ) -> Result<Vec<RejectedRow>> {
        let (mut previous_key, mut previous_tag) = (Vec::new(), None);
        let (mut duplicates, mut waiting) = (Vec::new(), None::<WaitingRows>);
        let (mut previous_value, mut is_content_present) = (Vec::new(), false);
        let mut last_derived = None;
        while let Some((key, value)) = records.next()? {
            let (is_repeat, tag) = (key == previous_key, read_tag(value));
            let is_derived = value[0] == KeySource::FirstOrdinal as u8;
            if is_derived && self.unique_content.is_some() {
                last_derived = Some((decode_uuid(key)?, tag));
            } else if let Some((first_uuid, derived_tag)) = last_derived
                && !is_repeat
                && has_ordinal_of(key, first_uuid)
                && self.derives_uuid(key, value, first_uuid)?
            {
                // A record with a supplied key can have the content under any ordinal.
                let (name, key) = (&self.table.name, self.table.format_key(&Key::from_slice(key)));
                let message =
                    format!("UNIQUE constraint failed: {name} has this content under {key}");
                duplicates.push(RejectedRow { tag: derived_tag, earlier_tag: Some(tag), message });
                last_derived = None;
            }
            is_content_present |= is_repeat && self.has_unique_content(key, &previous_value)?;
            if self.unique_content.is_some() {
                value.clone_into(&mut previous_value);
            }
            if !is_repeat {
                self.insert_waiting_rows(&mut waiting, Some(key))?;
                key.clone_into(&mut previous_key);
                let is_taken;
                (is_taken, is_content_present) = self.check_existing_rows(key, is_derived)?;
                previous_tag = (!is_taken && !is_content_present).then_some(tag);
                if previous_tag.is_some() {
                    self.insert_row(key, value)?;
                    continue;
                }
            }
            if !is_derived || is_content_present {
                let (name, key) = (&self.table.name, self.table.format_key(&Key::from_slice(key)));
                let message =
                    format!("UNIQUE constraint failed: {name} already has a row with {key}");
                duplicates.push(RejectedRow { tag, earlier_tag: previous_tag, message });
                if duplicates.len() / 2 > limit {
                    duplicates = select_first(duplicates, limit);
                }
                continue;
            }
            let first_uuid = decode_uuid(key)?;
            match &mut waiting {
                Some(rows) if rows.first_uuid == first_uuid => rows.count += 1,
                Some(_) => {
                    return Err(create_key_error("the ordinals of two content keys overlap"));
                }
                None => {
                    let value = value.to_vec();
                    waiting = Some(WaitingRows { first_uuid, next_ordinal: 1, count: 1, value });
                }
            }
        }
        self.insert_waiting_rows(&mut waiting, None)?;
        Ok(duplicates)
    }

    /// Returns whether an existing row holds `key`, and whether one has the content that derives it.
    fn check_existing_rows(&mut self, key: &[u8], is_derived: bool) -> Result<(bool, bool)> {
        let Some(deriver) =
            self.unique_content.as_mut().filter(|_| is_derived && !self.existing_rows.is_empty())
        else {
            return Ok((self.existing_rows.contains_key(self.nodes, key)?, false));
        };
        let first_uuid = decode_uuid(key)?;
        let rows = list_ordinal_rows(self.nodes, self.table, self.existing_rows, first_uuid)?;
        let is_taken = rows.first().is_some_and(|(first, _)| **first == *key);
        Ok((is_taken, rows.iter().any(|(_, row)| deriver.derive_uuid(row, 0) == first_uuid)))
    }

    /// Returns whether the record makes a later one that derives the same `key` a duplicate.
    fn has_unique_content(&mut self, key: &[u8], value: &[u8]) -> Result<bool> {
        Ok(self.unique_content.is_some() && self.derives_uuid(key, value, decode_uuid(key)?)?)
    }

    /// Returns whether the content of the record is unique and has the content key `first_uuid`.
    fn derives_uuid(&mut self, key: &[u8], value: &[u8], first_uuid: [u8; 16]) -> Result<bool> {
        let Some(deriver) = &mut self.unique_content else { return Ok(false) };
        let row = self.table.decode_row(key, &value[HEADER_LENGTH..])?;
        Ok(deriver.derive_uuid(&row, 0) == first_uuid)
    }

    /// Gives waiting rows the free ordinals below `next_key`, which the next record takes.
    fn insert_waiting_rows(
        &mut self,
        waiting: &mut Option<WaitingRows>,
        next_key: Option<&[u8]>,
    ) -> Result<()> {
        while let Some(rows) = waiting {
            let ordinal = find_free_ordinal(
                self.nodes,
                self.existing_rows,
                rows.first_uuid,
                rows.next_ordinal,
            )?;
            let key = encode_content_key(rows.first_uuid, ordinal);
            if next_key.is_some_and(|next_key| next_key <= &*key) {
                rows.next_ordinal = ordinal + u64::from(next_key == Some(&*key));
                break;
            }
            self.insert_row(&key, &rows.value)?;
            (rows.next_ordinal, rows.count) = (ordinal + 1, rows.count - 1);
            waiting.take_if(|rows| rows.count == 0);
        }
        Ok(())
    }

    fn insert_row(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let (header, row) = value.split_at(HEADER_LENGTH);
        self.output.append(0, key, row)?;
        if self.records_tags {
            self.output.emit(0, key, header)?;
        }
        self.emitter
            .emit_entries(key, row, |position, entry| self.output.emit(1 + position, entry, &[]))
    }
}
