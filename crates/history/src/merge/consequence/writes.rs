//! The rows that the late commits of a merge change.

use std::collections::{BTreeSet, HashSet};

use anabranch_table::{Key, Row, RowId, SchemaVersion, TableId};
use itertools::Itertools;

use super::{ConsequenceCheck, VersionedRow};
use crate::changeset::read_row;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, WriteStatus};
use crate::merge::writes::WriteReader;
use crate::timeline::TimelineReader;
use crate::{Branch, BulkWrite, CommitId, Entry, EntryKind, Parent, Result, TableWrites};

/// The writes to versions before the checked migration that no remote has passed through it yet.
pub(super) struct LateWrites<'a> {
    check: ConsequenceCheck<'a>,
    /// Present if an incoming commit has amendments.
    amending_reader: Option<&'a TimelineReader<'a>>,
    listed_rows: BTreeSet<VersionedRow>,
    bulk_writes: Vec<(SchemaVersion, TableId, &'a BulkWrite)>,
}

impl<'a> LateWrites<'a> {
    pub fn new(
        check: ConsequenceCheck<'a>,
        reader: &'a TimelineReader<'a>,
        entry: &'a Entry,
    ) -> Result<Self> {
        let commits = entry.commits.iter().map(|accepted| &accepted.commit);
        let amending_reader = commits.clone().any(|it| !it.amendments.is_empty()).then_some(reader);
        let acknowledged = list_acknowledged_commits(check, entry)?;
        let changesets = commits
            .filter(|commit| !acknowledged.contains(&commit.id()))
            .flat_map(|commit| commit.list_affected_changesets());
        let (mut listed_rows, mut bulk_writes) = (BTreeSet::new(), Vec::new());
        for changeset in changesets.filter(|changeset| changeset.version < check.version) {
            for &(table, ref writes) in &changeset.tables {
                match writes {
                    TableWrites::Rows(writes) => {
                        listed_rows.extend(writes.iter().map(|write| {
                            (changeset.version, RowId { table, key: write.key.clone() })
                        }))
                    }
                    TableWrites::Bulk(write) => bulk_writes.push((changeset.version, table, write)),
                }
            }
        }
        Ok(Self { check, amending_reader, listed_rows, bulk_writes })
    }

    pub fn is_empty(&self) -> bool {
        self.listed_rows.is_empty() && self.bulk_writes.is_empty()
    }

    /// Returns the written rows that the merge changes or deletes, some perhaps more than once.
    pub fn list_changed_rows(&self) -> impl Iterator<Item = Result<VersionedRow>> {
        let bulk_rows = self.bulk_writes.iter().flat_map(|&(version, table, write)| {
            let differences = write.before.diff(self.check.history.get_nodes(), &write.after);
            differences.map(move |item| Ok((version, RowId { table, key: Key(item?.key) })))
        });
        let select_changed = |row: Result<VersionedRow>| {
            let row = row?;
            Ok(self.is_changed(&row)?.then_some(row))
        };
        self.listed_rows.iter().cloned().map(Ok).chain(bulk_rows).map(select_changed).flatten_ok()
    }

    /// Returns whether `row` is one of the changed rows, or a copy of one.
    pub fn is_written(&self, row: &VersionedRow) -> Result<bool> {
        Ok(self.find_written_source(row)?.is_some())
    }

    /// Returns the oldest version that has a write.
    pub fn get_oldest_version(&self) -> Option<SchemaVersion> {
        let listed = self.listed_rows.first().map(|row| row.0);
        self.bulk_writes.iter().map(|write| write.0).chain(listed).min()
    }

    /// Returns the newest changed row that `row` is, or is a copy of.
    pub fn find_written_source(&self, row: &VersionedRow) -> Result<Option<VersionedRow>> {
        let ConsequenceCheck { history, after, .. } = self.check;
        let (version, id) = row;
        let mut is_named = self.listed_rows.contains(row);
        for (.., write) in self.bulk_writes.iter().filter(|it| (it.0, it.1) == (*version, id.table))
        {
            let nodes = history.get_nodes();
            is_named |= write.before.get(nodes, &id.key)? != write.after.get(nodes, &id.key)?;
        }
        if is_named && self.is_changed(row)? {
            return Ok(Some(row.clone()));
        }
        if *version > after.get_oldest_held_version() {
            for source in self.check.create_tracer(after).list_sources(row)? {
                let found =
                    self.find_written_source(&(SchemaVersion(version.0 - 1), source.row))?;
                if found.is_some() {
                    return Ok(found);
                }
            }
        }
        Ok(None)
    }

    /// Returns whether the merge updates `row` only in columns that a migration drops unread.
    pub fn changes_only_discarded_columns(&self, (version, id): &VersionedRow) -> Result<bool> {
        let ConsequenceCheck { history, before, after, .. } = self.check;
        let schema = history.get_schema(before, *version)?;
        let table = get_table(&schema, id.table)?;
        let read_head_row = |branch: &Branch| -> Result<Option<Row>> {
            let rows = branch.get_state(*version)?.get_head_tree(id.table);
            read_row(history.get_nodes(), table, &rows, &id.key)
        };
        let Some((old_row, new_row)) = read_head_row(before)?.zip(read_head_row(after)?) else {
            return Ok(false);
        };
        for (column, old_value, new_value) in itertools::izip!(&table.columns, old_row, new_row) {
            if old_value != new_value
                && !history.is_column_discarded(before, *version, id.table, column.id)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the merge changes the written `row`, and does not itself undo those writes.
    fn is_changed(&self, row @ (version, id): &VersionedRow) -> Result<bool> {
        let ConsequenceCheck { history, before, after, .. } = self.check;
        let read_value = |branch| self.check.create_tracer(branch).read_head_value(row);
        if read_value(before)? == read_value(after)? {
            return Ok(false);
        }
        let Some(reader) = self.amending_reader else { return Ok(true) };
        let (schema, end_position) = (history.get_schema(before, *version)?, before.end_position);
        let (table, writes) =
            (get_table(&schema, id.table)?, WriteReader { history, branch: after, reader });
        let (live, amended) = writes.list_live(*version, table, &id.key, end_position, |_| true)?;
        let is_reversed = |write: &AmendedWrite| {
            let statuses =
                [write.get_status_in_view(|it| it.position < end_position), write.get_status()];
            let [was_retracted, is_retracted] = statuses.map(|it| it == WriteStatus::Retracted);
            write.target.position < end_position && was_retracted != is_retracted
        };
        Ok(!live.is_empty() || amended.iter().any(is_reversed))
    }
}

/// Returns the commits of `entry` that another log has passed through the checked migration. Those that
/// were late there count only if this log has copied the migration, and the other has had all of this one.
fn list_acknowledged_commits(check: ConsequenceCheck, entry: &Entry) -> Result<HashSet<CommitId>> {
    let (ConsequenceCheck { before, version, .. }, nodes) = (check, check.history.get_nodes());
    let headers = entry.list_stamped_commits().filter(|(_, it)| it.is_header()).collect_vec();
    let includes_late = match before.get_version_info(version).map(|it| it.entry_index) {
        Some(index)
            if headers.iter().any(|it| it.0.ancestors.get_prefix() >= before.end_position) =>
        {
            before.holds_entry(nodes, index)?
                && before.get_entry(nodes, index)?.kind == EntryKind::CopiedUpgrade
        }
        _ => false,
    };
    let acknowledging = headers.iter().filter(|(_, header)| {
        header.is_acknowledged_through(version)
            || (includes_late && header.schema_version >= version)
    });
    Ok(acknowledging.flat_map(|(_, header)| &header.parents).map(Parent::get_id).collect())
}
