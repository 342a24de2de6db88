//! The records that an entry contributes to a timeline.
//!
//! | Subject                       | Value                                              |
//! |-------------------------------|----------------------------------------------------|
//! | `W` version table key         | The stamp and the write of a commit to that row    |
//! | `X` version table key         | The same, for an overwrite; it has no `W` record   |
//! | `E` version table key         | None: that write removes a row, and is not 0.1.0's |
//! | `I` table                     | The position of a commit that may delete rows of it |
//! | `B` version table             | The stamp and the bulk write of a commit           |
//! | `F`                           | The tables of a commit's key updates, resolutions and amendments |
//! | `C` commit ID                 | The stamp of the commit, or of a graft for it      |
//! | `Z` commit ID                 | The stamp of a commit that replaces it, and how    |
//! | `G`                           | None: the commit at this position is a graft       |
//! | `L`                           | The stamp of that graft, if its commit is lost     |
//! | `M` version table digest      | A graft's stamp and its omitted writes of that key |
//! | `N`                           | A source, and the range of its commits from here   |
//! | `A` version table key         | The stamp and a commit's amendments of that row    |
//! | `D` version table             | The same for its amendments of whole bulk writes   |
//! | `H` version table             | The same, for bulk writes that list key updates    |
//! | `K` version identity          | The stamp and the key of a copy of that row        |
//! | `S` sequence                  | None: the sequence has a commit at this position   |
//! | `O` version table key         | The written rows that had that row as an origin    |
//! | `P` version table key         | The same for bulk writes, once that row is absent  |
//! | `R` version table key         | The rows that the migration now maps that row to   |
//! | `T` version                   | The entry's positions and the keys that it redirects |
//! | `U` version                   | None: the entry's relocations are too many to list |
//!
//! No subject is a prefix of another, because primary keys of one table are prefix-free.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_base::{compute_hash, encode};
use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, TableId};
use anabranch_tree::Tree;

use super::copies::list_copied_ranges;
use super::layer::RecordBlock;
use crate::effect::Observer;
use crate::stamp::Stamp;
use crate::{
    Amendment, AmendmentKind, BulkWrite, Commit, CommitId, CommitKind, Entry, RowDelta, RowWrite,
    TableWrites, WriteKind,
};

/// The target, the kind and [`crate::RowWrite::list_amendable_parts`] of an amendment of one row.
pub(super) type RowAmendment = (CommitId, AmendmentKind, Vec<Option<ColumnId>>);

/// The target, the kind and the trees before and after an amended bulk write.
pub(super) type BulkAmendment = (CommitId, AmendmentKind, Tree, Tree);

/// The target, the kind and the amended bulk write.
pub(super) type AmendedBulkWrite = (CommitId, AmendmentKind, BulkWrite);

/// The written rows, with their versions, for each observer subject.
type ObserverLists = BTreeMap<Vec<u8>, Vec<(SchemaVersion, RowId)>>;

pub(super) const KEY_CHANGE_SUBJECT: &[u8] = b"F";
pub(super) const GRAFT_SUBJECT: &[u8] = b"G";
pub(super) const RECOVERY_GRAFT_SUBJECT: &[u8] = b"L";
pub(super) const COPIED_RANGE_SUBJECT: &[u8] = b"N";

fn encode_subject(tag: u8, version: SchemaVersion, table: TableId, key: &[u8]) -> Vec<u8> {
    [&[tag][..], &version.0.to_be_bytes(), &table.0.to_be_bytes(), key].concat()
}

pub(super) fn encode_write_subject(
    version: SchemaVersion,
    table: TableId,
    key: &Key,
    is_overwrite: bool,
) -> Vec<u8> {
    encode_subject(if is_overwrite { b'X' } else { b'W' }, version, table, &key.0)
}

pub(super) fn encode_delete_subject(version: SchemaVersion, table: TableId, key: &Key) -> Vec<u8> {
    encode_subject(b'E', version, table, &key.0)
}

pub(super) fn encode_table_delete_subject(table: TableId) -> Vec<u8> {
    [&b"I"[..], &table.0.to_be_bytes()].concat()
}

/// Returns the row in the subject of a write or of a delete.
pub(super) fn find_written_row(subject: &[u8]) -> Option<RowId> {
    let (_, rest) = subject.split_first().filter(|(tag, _)| b"WXE".contains(tag))?;
    let (table, key) = rest.get(size_of::<SchemaVersion>()..)?.split_first_chunk()?;
    Some(RowId { table: TableId(u32::from_be_bytes(*table)), key: Key(key.to_vec().into()) })
}

pub(super) fn encode_bulk_subject(version: SchemaVersion, table: TableId) -> Vec<u8> {
    encode_subject(b'B', version, table, &[])
}

/// Without `key`, the subject is that of the amendments of whole bulk writes.
pub(super) fn encode_amendment_subject(
    version: SchemaVersion,
    table: TableId,
    key: Option<&Key>,
) -> Vec<u8> {
    match key {
        Some(key) => encode_subject(b'A', version, table, &key.0),
        None => encode_subject(b'D', version, table, &[]),
    }
}

pub(super) fn encode_key_update_amendment_subject(
    version: SchemaVersion,
    table: TableId,
) -> Vec<u8> {
    encode_subject(b'H', version, table, &[])
}

/// Without `key`, the subject is that of bulk writes. No schema has validated `key`, so it is hashed.
pub(super) fn encode_omission_subject(
    version: SchemaVersion,
    table: TableId,
    key: Option<&Key>,
) -> Vec<u8> {
    encode_subject(b'M', version, table, &compute_hash(&encode(&key)))
}

pub(super) fn encode_copy_subject(version: SchemaVersion, identity: &[u8; 16]) -> Vec<u8> {
    [&b"K"[..], &version.0.to_be_bytes(), identity].concat()
}

pub(super) fn encode_commit_subject(id: &CommitId) -> Vec<u8> {
    [&b"C"[..], &id.0].concat()
}

pub(super) fn encode_replacement_subject(original: &CommitId) -> Vec<u8> {
    [&b"Z"[..], &original.0].concat()
}

/// `sequence` identifies a sequence; its records are at the positions of its later commits.
pub(super) fn encode_sequence_subject(sequence: u64) -> Vec<u8> {
    [&b"S"[..], &sequence.to_be_bytes()].concat()
}

/// `source` is a row of the version before `version`.
pub(super) fn encode_observer_subject(
    version: SchemaVersion,
    source: &RowId,
    is_bulk: bool,
) -> Vec<u8> {
    encode_subject(if is_bulk { b'P' } else { b'O' }, version, source.table, &source.key.0)
}

/// `source` is a row of the version before `version`.
pub(super) fn encode_relocation_subject(version: SchemaVersion, source: &RowId) -> Vec<u8> {
    encode_subject(b'R', version, source.table, &source.key.0)
}

pub(super) fn encode_redirect_subject(version: SchemaVersion) -> Vec<u8> {
    [&b"T"[..], &version.0.to_be_bytes()].concat()
}

pub(super) fn encode_unlisted_subject(version: SchemaVersion) -> Vec<u8> {
    [&b"U"[..], &version.0.to_be_bytes()].concat()
}

/// Appends the records of one commit.
pub(crate) fn list_commit_records(stamp: &Stamp, commit: &Commit, records: &mut RecordBlock) {
    select_commit_records(stamp, commit, None, records);
}

/// With `selected_rows`, this omits the records for which [`find_written_row`] returns another row.
fn select_commit_records(
    stamp: &Stamp,
    commit: &Commit,
    selected_rows: Option<&HashSet<RowId>>,
    records: &mut RecordBlock,
) {
    let position = stamp.position;
    records.add_record(&encode_commit_subject(&stamp.id), position, stamp);
    if let CommitKind::Graft { missing } = &commit.kind {
        records.add_record(&encode_commit_subject(missing), position, stamp);
        records.add_record(GRAFT_SUBJECT, position, &());
        if commit.omitted_writes.is_empty() {
            records.add_record(RECOVERY_GRAFT_SUBJECT, position, stamp);
        }
        list_omission_records(stamp, commit, records);
    }
    for (original, replacement) in commit.list_replacements() {
        records.add_record(&encode_replacement_subject(&original), position, &(stamp, replacement));
    }
    if stamp.sequence.first != position {
        records.add_record(&encode_sequence_subject(stamp.sequence.first), position, &());
    }
    list_amendment_records(stamp, commit, records);
    let written = commit.changesets.iter().flat_map(|changeset| &changeset.tables);
    let amended = commit.amendments.iter().flat_map(|amendment| &amendment.writes.tables);
    let is_choice = |it: &RowWrite| it.kind.is_resolution() && it.kind != WriteKind::Provisional;
    let has_key_change = |writes: &TableWrites| {
        writes.has_former_keys()
            || matches!(writes, TableWrites::Rows(rows) if rows.iter().any(is_choice))
    };
    let deleting = written.clone().filter(|(_, writes)| match writes {
        TableWrites::Rows(rows) => {
            rows.iter().any(|it| matches!(it.delta, RowDelta::Delete(_)) || it.is_replacement())
        }
        TableWrites::Bulk(write) => !write.before.is_empty(),
    });
    let deleting = BTreeSet::from_iter(deleting.map(|(table, _)| *table));
    for table in deleting {
        records.add_record(&encode_table_delete_subject(table), position, &position);
    }
    let changed = written.filter(|(_, writes)| has_key_change(writes)).chain(amended);
    let tables = Vec::from_iter(changed.map(|(table, _)| *table));
    if !tables.is_empty() {
        records.add_record(KEY_CHANGE_SUBJECT, position, &tables);
    }
    let (mut observers, mut copies) = (ObserverLists::new(), BTreeMap::new());
    for changeset in &commit.changesets {
        let version = changeset.version;
        for &(table, ref writes) in &changeset.tables {
            let writes = match writes {
                TableWrites::Rows(writes) => writes,
                TableWrites::Bulk(write) => {
                    let subject = encode_bulk_subject(version, table);
                    records.add_record(&subject, position, &(stamp, write));
                    continue;
                }
            };
            for write in writes {
                if selected_rows
                    .is_none_or(|it| it.contains(&RowId { table, key: write.key.clone() }))
                {
                    list_write_records(stamp, (version, table), write, records);
                }
                if let WriteKind::Copy(identity) = write.kind {
                    copies.insert(
                        encode_copy_subject(version, &identity),
                        RowId { table, key: write.key.clone() },
                    );
                }
                for origin in write.observed_base.iter().flat_map(|base| &base.origins) {
                    let subject = encode_observer_subject(origin.version, &origin.source, false);
                    let row = RowId { table, key: write.key.clone() };
                    observers.entry(subject).or_default().push((version, row));
                }
            }
        }
    }
    for amendment in commit.amendments.iter().filter(|it| it.kind == AmendmentKind::Confirm) {
        for (row, write) in amendment.writes.list_row_writes() {
            if let WriteKind::Copy(identity) = write.kind {
                copies.insert(encode_copy_subject(amendment.writes.version, &identity), row);
            }
        }
    }
    observers.iter().for_each(|(subject, rows)| records.add_record(subject, position, rows));
    copies.iter().for_each(|(subject, row)| records.add_record(subject, position, &(stamp, row)));
}

fn list_write_records(
    stamp: &Stamp,
    (version, table): (SchemaVersion, TableId),
    write: &RowWrite,
    records: &mut RecordBlock,
) {
    let subject = encode_write_subject(version, table, &write.key, write.is_overwrite());
    records.add_record(&subject, stamp.position, &(stamp, write));
    if (matches!(write.delta, RowDelta::Delete(_)) && !write.kind.is_legacy())
        || matches!(write.kind, WriteKind::FormerKey | WriteKind::Reinsert)
    {
        records.add_record(&encode_delete_subject(version, table, &write.key), stamp.position, &());
    }
}

fn list_omission_records(stamp: &Stamp, graft: &Commit, records: &mut RecordBlock) {
    let mut summaries: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for write in &graft.omitted_writes {
        let subject = encode_omission_subject(write.version, write.table, write.key.as_ref());
        summaries.entry(subject).or_default().push(&write.summary);
    }
    for (subject, summaries) in summaries {
        records.add_record(&subject, stamp.position, &(stamp, summaries));
    }
}

fn list_amendment_records(stamp: &Stamp, commit: &Commit, records: &mut RecordBlock) {
    let mut listed: BTreeMap<_, Vec<RowAmendment>> = BTreeMap::new();
    let mut bulk: BTreeMap<_, Vec<BulkAmendment>> = BTreeMap::new();
    let mut with_key_updates: BTreeMap<_, Vec<AmendedBulkWrite>> = BTreeMap::new();
    for &Amendment { target, kind, ref writes } in &commit.amendments {
        for (table, table_writes) in &writes.tables {
            let encode_subject = |key| encode_amendment_subject(writes.version, *table, key);
            match table_writes {
                TableWrites::Rows(row_writes) => {
                    for write in row_writes {
                        let amendment = (target, kind, write.list_amendable_parts());
                        listed.entry(encode_subject(Some(&write.key))).or_default().push(amendment);
                    }
                }
                TableWrites::Bulk(write) if write.has_listed_keys() => {
                    let subject = encode_key_update_amendment_subject(writes.version, *table);
                    with_key_updates.entry(subject).or_default().push((
                        target,
                        kind,
                        write.clone(),
                    ));
                }
                TableWrites::Bulk(write) => {
                    let amendment = (target, kind, write.before.clone(), write.after.clone());
                    bulk.entry(encode_subject(None)).or_default().push(amendment);
                }
            }
        }
    }
    listed
        .iter()
        .for_each(|(subject, it)| records.add_record(subject, stamp.position, &(stamp, it)));
    bulk.iter().for_each(|(subject, it)| records.add_record(subject, stamp.position, &(stamp, it)));
    for (subject, amendments) in &with_key_updates {
        records.add_record(subject, stamp.position, &(stamp, amendments));
    }
}

/// Appends the records of one entry.
pub(crate) fn list_entry_records(entry: &Entry, records: &mut RecordBlock) {
    select_entry_records(entry, None, records);
}

/// Like [`select_commit_records`], for one entry.
pub(super) fn select_entry_records(
    entry: &Entry,
    selected_rows: Option<&HashSet<RowId>>,
    records: &mut RecordBlock,
) {
    for (stamp, commit) in entry.list_stamped_commits() {
        select_commit_records(&stamp, commit, selected_rows, records);
    }
    list_effect_records(entry, records);
}

/// Appends the records of one entry that are not those of its commits.
pub(crate) fn list_effect_records(entry: &Entry, records: &mut RecordBlock) {
    for (source, range) in list_copied_ranges(entry) {
        records.add_record(COPIED_RANGE_SUBJECT, range.start, &(source, range));
    }
    // Only an entry with commits relocates rows, so it has a last position.
    let position = entry.get_end_position().saturating_sub(1);
    let mut observers = ObserverLists::new();
    for effect in &entry.effects {
        for Observer { version, source, row } in &effect.observers {
            let subject = encode_observer_subject(*version, source, true);
            observers.entry(subject).or_default().push((effect.version, row.clone()));
        }
        let Some(base) = &effect.base else { continue };
        if !base.redirects.is_empty() {
            let value = (entry.first_position..entry.get_end_position(), &base.redirects);
            records.add_record(&encode_redirect_subject(effect.version), position, &value);
        }
        if base.relocations.is_none() {
            records.add_record(&encode_unlisted_subject(effect.version), position, &());
        }
        for (source, targets) in base.relocations.iter().flatten() {
            let subject = encode_relocation_subject(effect.version, source);
            records.add_record(&subject, position, targets);
        }
    }
    observers.iter().for_each(|(subject, rows)| records.add_record(subject, position, rows));
}
