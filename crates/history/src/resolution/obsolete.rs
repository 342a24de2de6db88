//! Resolves the conflicts of an old version that a newer version has made obsolete.
//!
//! One side updates a row, migrates and deletes it, while the other side deletes it. Without the
//! migration the two deletes merge. With it, the old version has an update and a delete. It needs a
//! row all the same, and since the newest writes agree, no user has to choose that row.
//!
//! The choice is a [`crate::WriteKind::Provisional`] write, which must not outlive those writes.

mod migrated_deletes;

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, MergeRule, Row, RowId, SchemaVersion, TableSchema, Value};
use itertools::{Itertools, izip};

use super::sides::{Cells, Sides};
use super::{ConflictedMerge, Resolution, Side};
use crate::base_view::BaseView;
use crate::history::get_table;
use crate::merge::{
    AmendedWrite, DecodedWrite, KeyWrites, VersionedWrite, WriteReader, WriteStatus,
    add_difference, index_commits, list_amended_writes,
};
use crate::{
    AmendmentKind, Branch, Commit, CommitContent, Conflict, ConflictKind, History, MergeOutcome,
    MergeRequest, Result, Timeline, WriteKind,
};

impl History {
    /// Returns the commit of `content`, which descends from all of `branch`, with the resolutions of
    /// the obsolete conflicts that its amendments cause.
    pub fn create_reverting_commit(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        content: CommitContent,
    ) -> Result<Commit> {
        let (mut resolution, mut commit) = (Resolution::default(), Commit::new(content.clone()));
        while commit.get_oldest_written_version().is_some_and(|it| it < branch.get_version()) {
            let request = MergeRequest {
                commits: std::slice::from_ref(&commit),
                keeps_conflicted_rows: true,
                lists_all_conflicts: true,
                ..MergeRequest::default()
            };
            let MergeOutcome::Conflicted(conflicted) = self.merge(branch, timeline, request)?
            else {
                break;
            };
            let merge = ConflictedMerge::new(self, branch, timeline, request, &conflicted);
            if !resolution.resolve_obsolete_conflicts(&merge, &conflicted.conflicts)? {
                break;
            }
            let mut resolved = resolution.to_commit_content(content.clone());
            resolved.amendments.extend_from_slice(&content.amendments);
            commit = Commit::new(resolved);
        }
        Ok(commit)
    }
}

impl Resolution {
    /// Resolves those of `conflicts` on whose rows the newest writes of all versions agree. Returns
    /// whether there were any.
    pub fn resolve_obsolete_conflicts(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<bool> {
        let ConflictedMerge { history, branch, timeline, request, merged, .. } = *merge;
        let is_older = |conflict: &Conflict| conflict.version < merged.get_version();
        if !conflicts.iter().any(|it| is_older(it) || it.kind == ConflictKind::Moved) {
            return Ok(false);
        }
        let version = conflicts[0].version;
        let (reader, entry) = index_commits(history, branch, timeline, request)?;
        let search = AgreementSearch {
            merge,
            sides: Sides::new(merge, &reader, &entry),
            writes: WriteReader { history, branch: merged, reader: &reader },
        };
        let previous = self.writes.clone();
        for conflict @ Conflict { kind, rows, .. } in conflicts {
            if *kind == ConflictKind::Moved && search.is_removed_by_both_sides(conflict)? {
                self.writes.set_row(history, merged, version, &rows[0], None, None)?;
            }
            for row in rows.iter().filter(|_| is_older(conflict)) {
                let agreement = match kind {
                    ConflictKind::Cell | ConflictKind::Existence | ConflictKind::ForeignKey => {
                        search.find_agreement(conflict, row)?
                    }
                    _ => None,
                };
                let (kept, indexes, heads) = match agreement {
                    Some(Agreement { kept, indexes, heads }) => {
                        (kept, indexes, heads.into_iter().map(|it| (row.clone(), it)).collect())
                    }
                    None if *kind == ConflictKind::ForeignKey
                        && rows.last().is_some_and(|parent| {
                            parent != row && previous.is_provisional_delete(version, parent)
                        }) =>
                    {
                        let Some(deletes) = search.find_deletes_of_child(version, row)? else {
                            continue;
                        };
                        (None, None, deletes)
                    }
                    None => match search.find_prevailing_deletes(conflict, row)? {
                        Some(deletes) => (None, None, deletes),
                        None => continue,
                    },
                };
                self.writes.set_row(
                    history,
                    merged,
                    version,
                    row,
                    kept.as_ref(),
                    indexes.as_deref(),
                )?;
                self.writes.mark_provisional(version, row);
                // A concurrent retraction cannot name the provisional write, so it must conflict.
                for (row, (version, head)) in heads {
                    for (column, delta) in head.write.delta.split() {
                        let part = (version, head.stamp.id, row.clone(), column);
                        self.amendments.entry(part).or_insert((AmendmentKind::Confirm, delta));
                    }
                }
            }
        }
        Ok(self.writes != previous)
    }
}

/// The resolution of an obsolete conflict on one row.
struct Agreement {
    /// The row that the version of the conflict gets.
    kept: Option<Row>,
    /// The cells of `kept` to write, or `None` for the whole row.
    indexes: Option<Vec<usize>>,
    /// The newest writes, which agree.
    heads: Vec<VersionedWrite>,
}

struct AgreementSearch<'a> {
    merge: &'a ConflictedMerge<'a>,
    sides: Sides<'a>,
    writes: WriteReader<'a>,
}

impl AgreementSearch<'_> {
    fn find_agreement(&self, conflict: &Conflict, row: &RowId) -> Result<Option<Agreement>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let (version, rows) = (conflict.version, history.get_head_at(merged, conflict.version)?);
        let (table, writes) =
            (get_table(&rows.schema, row.table)?, self.read_writes(version, row)?);
        let indexes =
            conflict.columns.iter().filter_map(|it| table.find_column_index(it)).collect_vec();
        // Where both sides have the row, it stays, because migrations may derive others from it.
        let kept = rows.get_row(history.get_nodes(), row.table, &row.key)?;
        let is_parent =
            conflict.kind == ConflictKind::ForeignKey && conflict.rows.last() == Some(row);
        let is_absent = kept.is_none();
        let kept = kept.filter(|_| conflict.kind == ConflictKind::Cell);
        let heads = writes.find_heads(|_| true).into_iter().cloned().collect_vec();
        let is_opposed = |(_, head): &VersionedWrite| {
            (head.is_delete() && writes.amended.iter().any(|it| it.has_existence_conflict(head)))
                || (head.write.kind == WriteKind::FormerKey && heads.len() > 1)
        };
        let agreement = if heads.iter().all(|it| it.0 == version) || heads.iter().any(is_opposed) {
            None
        } else if is_parent {
            restore_parent(table, &writes, version).filter(|_| is_absent)
        } else if heads.iter().all(|(_, head)| head.is_delete()) {
            if conflict.kind == ConflictKind::ForeignKey
                && self.has_derived_values(conflict, row, &heads)?
            {
                return Ok(None);
            }
            let has_unseen_write = self.has_unseen_older_write(version, row, &heads)?
                || self.has_unseen_uncopied_update(version, row, &writes, &heads)?;
            (!has_unseen_write).then_some(Agreement {
                kept,
                indexes: Some(indexes),
                heads: select_required_deletes(&writes, version, &heads),
            })
        } else {
            // A change of the base row is a further write, which newer versions cannot judge.
            let base = BaseView::new(history, merged, version, table)?.get_row(&row.key)?;
            let has_seen_base = |it: &DecodedWrite| {
                it.write.observed_base.as_ref().map(|it| it.digest) == base.as_ref().map(|it| it.1)
            };
            if conflict.kind == ConflictKind::ForeignKey
                || !writes.list_writes_at(version).all(has_seen_base)
            {
                return Ok(None);
            }
            let inserts = merge_inserts(table, &writes, version);
            if let Some(Agreement { heads, .. }) = &inserts
                && self.has_unseen_uncopied_update(version, row, &writes, heads)?
            {
                return Ok(None);
            }
            inserts.or_else(|| {
                let find_updates =
                    |&index: &usize| find_equal_updates(&writes, version, table.columns[index].id);
                let heads = indexes.iter().map(find_updates).collect::<Option<Vec<_>>>()?.concat();
                Some(Agreement { kept: Some(kept?), indexes: Some(indexes), heads })
            })
        };
        Ok(agreement.filter(|it| self.can_confirm(&it.heads)))
    }

    /// Returns whether a migration between `conflict` and `deletes` computes other rows from the table of
    /// `row` or of its descendants. The deleting side may have adjusted such a value, as it would a
    /// count, and deleting `row` before the migration would change it again.
    fn has_derived_values(
        &self,
        conflict: &Conflict,
        row: &RowId,
        deletes: &[VersionedWrite],
    ) -> Result<bool> {
        let (ConflictedMerge { history, merged, .. }, version) = (*self.merge, conflict.version);
        let schema = history.get_schema(merged, version)?;
        let (mut tables, mut pending) = (BTreeSet::new(), vec![row.table]);
        while let Some(table) = pending.pop() {
            if tables.insert(table) {
                pending.extend(schema.list_references_to(table).map(|(child, _)| child.id));
            }
        }
        let newest = deletes.iter().map(|it| it.0).fold(version, Ord::max);
        for next in (version.0 + 1..=newest.0).map(SchemaVersion) {
            let (plan, mut dependent) = (history.get_plan(merged, next)?, tables.clone());
            let data_flow = plan.get_data_flow();
            data_flow.add_dependent_tables(&mut dependent);
            if !dependent.is_subset(&tables) || tables.iter().any(|&it| data_flow.is_looked_up(it))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The resolving commit can confirm only the writes of its ancestors.
    fn can_confirm(&self, heads: &[VersionedWrite]) -> bool {
        let ConflictedMerge { separating_commits, resolving_commit, .. } = *self.merge;
        let mut automatic = separating_commits.iter().chain(&resolving_commit);
        !automatic.any(|id| heads.iter().any(|(_, head)| head.stamp.id == *id))
    }

    /// Returns whether a side has a write before `version` that keeps `row`, and no delete saw it.
    fn has_unseen_older_write(
        &self,
        version: SchemaVersion,
        row: &RowId,
        deletes: &[VersionedWrite],
    ) -> Result<bool> {
        for side in [Side::Ours, Side::Theirs] {
            let mut writes = self.sides.list_writes(
                side,
                version,
                &Cells { row: row.clone(), columns: None },
            )?;
            writes.retain(|it| !deletes.iter().any(|(_, delete)| delete.stamp.includes(&it.stamp)));
            let last = writes.iter().max_by_key(|it| (it.version, it.stamp.position));
            if last.is_some_and(|it| it.version < version && !it.is_removal()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether none of `heads` saw an update at `version` of a column that a migration computes,
    /// or drops after reading it or after `heads`. No newer version inherits such an update.
    fn has_unseen_uncopied_update(
        &self,
        version: SchemaVersion,
        row: &RowId,
        writes: &KeyWrites,
        heads: &[VersionedWrite],
    ) -> Result<bool> {
        let unseen = writes.uncopied_updates.iter().filter(|(other, update)| {
            *other == version && !heads.iter().any(|(_, head)| head.stamp.includes(&update.stamp))
        });
        let parts = unseen.flat_map(|(_, update)| update.write.delta.list_amendable_parts());
        let mut columns = parts.flatten().collect_vec();
        let newest = heads.iter().map(|it| it.0).max().filter(|_| !columns.is_empty());
        for next in (version.0 + 1..=newest.unwrap_or(version).0).map(SchemaVersion) {
            let plan = self.merge.history.get_plan(self.merge.merged, next)?;
            if columns.iter().any(|&id| plan.get_data_flow().is_reading_column(row.table, id)) {
                return Ok(true);
            }
            let table = plan.schema().get_table(row.table);
            columns.retain(|&id| table.is_some_and(|it| it.get_column(id).is_some()));
        }
        Ok(!columns.is_empty())
    }

    /// Reads the writes to `row` from `version` on that can be concurrent with those of a side, with a
    /// write that a side has amended, or with one of the newest writes.
    fn read_writes(&self, version: SchemaVersion, row: &RowId) -> Result<KeyWrites> {
        let WriteReader { history, branch, reader } = self.writes;
        let first_position = self.sides.get_first_position(self.merge.incoming_side.to_opposite());
        let (mut newest, mut position) = (version, first_position);
        for other in (version.0..=branch.get_version().0).map(SchemaVersion) {
            let record = history.get_record(branch, other)?;
            let keeps_keys = other == version || record.lineage_map.is_identity(row.table);
            let Some(table) = record.schema.get_table(row.table).filter(|_| keeps_keys) else {
                break;
            };
            let amended = list_amended_writes(reader, other, table, &row.key, first_position)?;
            let prefixes = amended.iter().map(|it| it.target.ancestors.get_prefix());
            (newest, position) = (other, prefixes.fold(position, u64::min));
        }
        let read_from = |first| KeyWrites::read(self.writes, row, version..=newest, newest, first);
        let writes = read_from(position)?;
        // A retraction can expose a write that both sides have, and that the other heads did not see.
        match writes.find_heads(|_| true).iter().map(|it| it.1.stamp.ancestors.get_prefix()).min() {
            Some(prefix) if prefix < position => read_from(prefix),
            _ => Ok(writes),
        }
    }
}

/// Finds a row for a parent that was deleted at `version` and inserted again after it, so that its late
/// children reach the new row. Its counters are 0, because the newer version adds them to that row's.
fn restore_parent(
    table: &TableSchema,
    writes: &KeyWrites,
    version: SchemaVersion,
) -> Option<Agreement> {
    let heads = writes.find_heads(|write| !write.is_update()).into_iter().cloned().collect_vec();
    let deletes = writes.list_writes_at(version).filter(|it| !it.write.kind.is_resolution());
    let mut kept = deletes.filter_map(DecodedWrite::get_deleted_row).last()?.clone();
    for (column, cell) in table.columns.iter().zip(&mut kept) {
        if column.merge_rule == Some(MergeRule::Sum) {
            *cell = Value::Integer(0);
        }
    }
    let is_reinserted = heads.iter().all(|(other, head)| *other > version && !head.is_delete());
    (is_reinserted && table.validate_row(&kept).is_ok()).then_some(Agreement {
        kept: Some(kept),
        indexes: None,
        heads,
    })
}

/// Finds the agreement of sides that all inserted the row again, one of them after `version`. The
/// inserts at `version` form its row, which the newer version merges with its own insert.
fn merge_inserts(
    table: &TableSchema,
    writes: &KeyWrites,
    version: SchemaVersion,
) -> Option<Agreement> {
    let heads = writes.find_heads(|write| !write.is_update());
    let is_replaced =
        |write: &DecodedWrite| heads.iter().any(|it| it.1.stamp.includes(&write.stamp));
    let is_stale = |write: &AmendedWrite| {
        write.get_status() == WriteStatus::Disputed
            || heads.iter().any(|(_, head)| write.has_existence_conflict(head))
    };
    if heads.iter().all(|it| it.0 == version)
        || heads.iter().any(|(_, head)| head.is_delete() || head.write.kind.is_resolution())
        || !writes.list_writes_at(version).all(is_replaced)
        || writes.amended.iter().any(is_stale)
    {
        return None;
    }
    let mut rows =
        heads.iter().filter(|it| it.0 == version).filter_map(|it| it.1.get_inserted_row());
    let mut kept = rows.next().cloned();
    for row in rows {
        for (column, sum, value) in izip!(&table.columns, kept.as_mut()?, row) {
            match column.merge_rule {
                Some(MergeRule::Sum) => *sum = add_difference(sum, &Value::Integer(0), value)?,
                _ if sum != value => return None,
                _ => {}
            }
        }
    }
    Some(Agreement { kept, indexes: None, heads: heads.into_iter().cloned().collect() })
}

/// Returns the `deletes` after `version`, and those that hide a write which the former did not see.
/// Reverting any other one is no conflict.
fn select_required_deletes(
    writes: &KeyWrites,
    version: SchemaVersion,
    deletes: &[VersionedWrite],
) -> Vec<VersionedWrite> {
    let is_unseen = |write: &&DecodedWrite| {
        !write.is_delete()
            && !deletes.iter().any(|it| it.0 > version && it.1.stamp.includes(&write.stamp))
    };
    let unseen = writes.list_writes().filter(is_unseen).collect_vec();
    let is_required = |it: &&VersionedWrite| {
        it.0 > version || unseen.iter().any(|write| it.1.stamp.includes(&write.stamp))
    };
    deletes.iter().filter(is_required).cloned().collect()
}

/// Returns the newest writes to `column`, if they are updates that merge and one follows `version`.
fn find_equal_updates(
    writes: &KeyWrites,
    version: SchemaVersion,
    column: ColumnId,
) -> Option<Vec<VersionedWrite>> {
    let heads = writes.find_heads(|write| write.is_writing(column));
    let cells = heads.iter().map(|(_, head)| head.find_cell_change(column).map(|it| &it.after));
    let readers = heads.iter().filter(|(_, head)| head.write.relative_columns.contains(&column));
    let has_seen = |stamp: &_| heads.iter().any(|(_, head)| head.stamp.includes(stamp));
    let is_merged = writes.copied_columns.contains(&column)
        && heads.iter().any(|it| it.0 > version)
        && matches!(cells.clone().all_equal_value(), Ok(Some(_)))
        && readers.count() <= 1
        && !writes.amended.iter().any(|it| it.is_writing(column) && it.is_stale_in_view(has_seen));
    is_merged.then(|| heads.into_iter().cloned().collect())
}
