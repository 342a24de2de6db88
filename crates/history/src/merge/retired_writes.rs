//! Finds the incoming writes that would merge differently if no version had been retired.
//!
//! A retirement releases the lineage, so a cell no longer inherits the writes of the retired version.
//! It also leaves out undeliverable commits, on which a write may have built. The merge then judges
//! by values alone. This check decides only whether commits are accepted.

use anabranch_table::{
    ColumnId, MergeRule, Row, RowChange, RowId, SchemaVersion, Snapshot, TableSchema,
};
use anabranch_tree::Direction;

use super::cell::{CellHeads, ColumnReference, DecodedWrite};
use super::inheritance::list_observed_sources;
use super::row::RowMerger;
use super::write_check::{TableWrite, WriteCheck};
use crate::base_view::BaseView;
use crate::history::get_table;
use crate::stamp::Stamp;
use crate::{Commit, Conflict, ConflictKind, Origin, Parent, Result};

impl WriteCheck<'_> {
    /// Returns the conflicts of the incoming writes with writes that the merge cannot follow.
    pub fn find_retired_conflicts(&self) -> Result<Vec<Conflict>> {
        let (branch, mut conflicts) = (self.rows.branch, Vec::new());
        if branch.first_live_version.0 <= 1
            && branch.list_irreproducible_versions().next().is_none()
        {
            return Ok(conflicts);
        }
        if self.rows.reader.has_grafts(branch.get_first_position(SchemaVersion(2)))? {
            self.check_references(&mut conflicts)?;
            self.check_selected_copies(&mut conflicts)?;
        }
        let has_unseen_writes = self.find_unseen_position().is_some();
        for table in self.head.schema.tables.values() {
            let row = RowId { table: table.id, key: Default::default() };
            let is_untraced =
                has_unseen_writes && self.rows.get_lineage().has_retired_lineage(&row)?;
            if !is_untraced && !table.columns.iter().any(|it| is_extremum(it.merge_rule)) {
                continue;
            }
            let base = BaseView::new(self.rows.history, branch, self.rows.version, table)?;
            self.visit_written_keys(table.id, false, |key| {
                if conflicts.len() < self.max_conflict_count
                    && let Some((base_row, _)) = base.get_row(&key)?
                {
                    let row = RowId { table: table.id, key };
                    conflicts.extend(self.check_row(table, &row, &base_row, is_untraced)?);
                }
                Ok(())
            })?;
        }
        Ok(conflicts)
    }

    /// Adds the conflicts of the incoming references to a row that an undeliverable commit has given its key.
    fn check_references(&self, conflicts: &mut Vec<Conflict>) -> Result<()> {
        for table in self.head.schema.tables.values() {
            for (index, reference) in table.foreign_keys.iter().enumerate() {
                self.visit_written_keys(table.id, false, |key| {
                    let parent = self.find_base_parent(table, &key, reference)?;
                    let Some(parent) = parent.filter(|_| conflicts.len() < self.max_conflict_count)
                    else {
                        return Ok(());
                    };
                    for write in
                        self.list_heads(table, &key, Some(reference), self.entry.first_position)?
                    {
                        let parents = write.write.metadata.iter().flat_map(|it| &it.parents);
                        let observed = parents.filter(|it| it.foreign_key_index as usize == index);
                        let origins = Vec::from_iter(observed.flat_map(|it| &it.origins));
                        if self.has_omitted_source(
                            (table, &write),
                            &origins,
                            self.rows.version,
                            &parent,
                            &reference.parent_columns,
                        )? {
                            conflicts.push(self.create_conflict(
                                table,
                                &write,
                                Some(reference),
                                None,
                            )?);
                            break;
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Returns whether, for the author of `write`, an undeliverable commit had decided the key or `columns` of `row`.
    fn has_omitted_source(
        &self,
        (table, write): TableWrite,
        origins: &[&Origin],
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<bool> {
        for (source, columns) in self.list_observed_inputs(origins, version, row, columns)? {
            let previous = SchemaVersion(version.0 - 1);
            if self.has_omitted_input((table, write), origins, previous, &source, &columns)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the rows of the version before `version` from which `row` came for an author who recorded
    /// `origins`, each with the columns that decide the key and `columns` of `row`.
    pub(super) fn list_observed_inputs(
        &self,
        origins: &[&Origin],
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<Vec<(RowId, Vec<ColumnId>)>> {
        let RowMerger { history, branch, .. } = *self.rows;
        if version.0 <= 1 {
            return Ok(Vec::new());
        }
        let observed = origins.iter().filter(|it| it.version == version && it.target == *row);
        let mut sources = Vec::from_iter(observed.map(|origin| &origin.source));
        let previous = SchemaVersion(version.0 - 1);
        if history.get_record(branch, version)?.lineage_map.is_identity(row.table)
            && history.get_schema(branch, previous)?.get_table(row.table).is_some()
        {
            sources.push(row);
        }
        let find_inputs = |source: &RowId| {
            let tables = [row.table, source.table];
            Ok((source.clone(), self.rows.list_input_columns(version, tables, columns)?))
        };
        sources.into_iter().map(find_inputs).collect()
    }

    /// Like [`Self::has_omitted_source`], including the undeliverable writes to `row` itself.
    pub(super) fn has_omitted_input(
        &self,
        write: TableWrite,
        origins: &[&Origin],
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<bool> {
        let position = self.rows.branch.get_first_position(SchemaVersion(version.0 + 1));
        for (graft, writes) in self.rows.reader.list_omitted_writes(version, row, position)? {
            if writes.iter().any(|it| it.may_write(columns))
                && self.is_built_on(write, &graft, version)?
            {
                return Ok(true);
            }
        }
        self.has_omitted_source(write, origins, version, row, columns)
    }

    /// Returns whether the author of the incoming `write` had the writes to `version` that `graft` omits.
    pub(super) fn is_built_on(
        &self,
        write: TableWrite,
        graft: &Stamp,
        version: SchemaVersion,
    ) -> Result<bool> {
        Ok(write.1.stamp.descends_from(graft)
            && (!self.is_acknowledged(graft, write)?
                || self.has_source_omitted_writes(write, graft, version)?)
            && !self.has_pulled_barrier(write.1, version)?)
    }

    /// Returns whether the remote branch that has brought `graft`, or the one that has accepted `write`, began
    /// while `version` was still deliverable. It has then accepted the later writes together with the omitted ones.
    fn has_source_omitted_writes(
        &self,
        write: TableWrite,
        graft: &Stamp,
        version: SchemaVersion,
    ) -> Result<bool> {
        let (reader, first_position) = (self.rows.reader, self.entry.first_position);
        let mut commits = self.entry.list_stamped_commits();
        let header = commits.find(|it| it.1.is_header() && it.0.descends_from(graft));
        let header = header.filter(|_| graft.position >= first_position);
        let graft_source = header.map(|it| it.0.sequence.first).or(graft.sequence.source);
        let write_source = self.find_accepting_header(write)?.map(|it| it.sequence.first);
        for source in graft_source.into_iter().chain(write_source) {
            let first_header = match source.checked_sub(first_position) {
                Some(index) => self.entry.commits[index as usize].commit.clone(),
                None => reader.branch.get_commit_at(reader.nodes, source)?,
            };
            if self.rows.is_after_barrier(&first_header, version)? == Some(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the author of the incoming `write` had pulled the entry that made the commits of
    /// `version` undeliverable, and so no longer had their writes.
    fn has_pulled_barrier(&self, write: &DecodedWrite, version: SchemaVersion) -> Result<bool> {
        // A write that is in the log has passed this check.
        let Some(index) = write.stamp.position.checked_sub(self.entry.first_position) else {
            return Ok(true);
        };
        let commit = &self.entry.commits[index as usize].commit;
        Ok(self.rows.is_after_barrier(commit, version)? == Some(true))
    }

    fn check_row(
        &self,
        table: &TableSchema,
        row: &RowId,
        base_row: &Row,
        is_untraced: bool,
    ) -> Result<Option<Conflict>> {
        let (rows, first_position) = (self.rows, self.entry.first_position);
        let writes = rows.list_writes(rows.version, table, &row.key, first_position)?;
        let merged = self.head.get_row(rows.reader.nodes, table.id, &row.key)?;
        let mut columns = Vec::new();
        for (index, column) in table.columns.iter().enumerate() {
            let at = ColumnReference { column, index };
            let heads = CellHeads::find(&writes, at);
            let Some(&head) = heads.heads.first().filter(|_| !table.is_key_column(index)) else {
                continue;
            };
            let (base_cell, merged_cell) = (&base_row[index], merged.as_ref().map(|it| &it[index]));
            let observed = head.write.observed_base.as_ref();
            let mut is_lost = is_extremum(column.merge_rule)
                && head.is_update()
                && merged_cell == Some(base_cell)
                && head.get_written_value(at) != merged_cell
                && !heads.has_observed(base_cell)
                && self.has_omitted_write(head, rows.version, row)?;
            if let Some(observed) = observed.filter(|_| is_untraced && !is_lost) {
                let prefix = heads.get_seen_prefix();
                let mut inherited =
                    rows.list_inherited_by_origins(row, column.id, prefix, &observed.origins)?;
                for candidate in std::mem::take(&mut inherited.candidates) {
                    if let Some(stamp) = candidate.stamp.as_ref().filter(|it| !heads.has_seen(it))
                        && !self.is_acknowledged(stamp, (table, head))?
                    {
                        inherited.candidates.push(candidate);
                    }
                }
                let is_replaced =
                    writes.iter().any(|it| !it.is_update() && !it.write.kind.is_resolution());
                if is_replaced && inherited.candidates.iter().any(|it| it.is_update) {
                    let (kind, reason) = (
                        ConflictKind::Existence,
                        "was deleted on one side and written on the other",
                    );
                    return Ok(Some(rows.create_conflict(
                        table,
                        kind,
                        vec![row.clone()],
                        Vec::new(),
                        reason,
                    )));
                }
                if !inherited.is_empty()
                    && merged.is_some()
                    && column.merge_rule != Some(MergeRule::Sum)
                {
                    // Writes of this version that are in the log are candidates too.
                    let all = rows.list_writes(
                        rows.version,
                        table,
                        &row.key,
                        prefix.min(first_position),
                    )?;
                    is_lost = CellHeads::find(&all, at).merge(Some(base_cell), inherited).as_ref()
                        != merged_cell;
                }
            }
            if is_lost
                && !rows.history.is_column_discarded(
                    rows.branch,
                    rows.version,
                    table.id,
                    column.id,
                )?
            {
                columns.push(column.name.clone());
            }
        }
        let reason = format!("has concurrent writes to {}", columns.join(", "));
        Ok((!columns.is_empty()).then(|| {
            rows.create_conflict(table, ConflictKind::Cell, vec![row.clone()], columns, &reason)
        }))
    }

    /// Returns whether the author of `write` had an undeliverable write to a source of `row`.
    fn has_omitted_write(
        &self,
        write: &DecodedWrite,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<bool> {
        if version.0 <= 1 {
            return Ok(false);
        }
        let (previous, position) =
            (SchemaVersion(version.0 - 1), self.rows.branch.get_first_position(version));
        for source in list_observed_sources(self.rows, write, version, row)? {
            let omitted = self.rows.reader.list_omitted_writes(previous, &source, position)?;
            if omitted.iter().any(|(graft, _)| write.stamp.descends_from(graft))
                || self.has_omitted_write(write, previous, &source)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl RowMerger<'_> {
    /// Returns whether the parent entry of `commit` is or follows the entry that made the commits of `version`
    /// undeliverable. Returns `None` unless the log has both.
    pub(super) fn is_after_barrier(
        &self,
        commit: &Commit,
        version: SchemaVersion,
    ) -> Result<Option<bool>> {
        let (branch, nodes) = (self.reader.branch, self.reader.nodes);
        let pulled = commit.parents.iter().find_map(|parent| match parent {
            Parent::Entry(entry) => Some(*entry),
            Parent::Commit(_) => None,
        });
        let Some(pulled) = pulled.filter(|it| it.index <= branch.tip.index) else {
            return Ok(None);
        };
        let (mut next_retired, mut reference) = (None, branch.tip);
        for entry in branch.read_entries(nodes, pulled.index + 1..=u64::MAX, Direction::Backward)? {
            let entry = entry?;
            next_retired = entry.get_retired_version().filter(|&it| it >= version).or(next_retired);
            reference = entry.previous;
        }
        let mut was_retired = version < branch.first_live_version && next_retired.is_none();
        // An entry that retires a newer version does not tell whether an earlier one has retired this one.
        let next_upgrade = branch.get_version_info(SchemaVersion(version.0 + 1));
        if let Some(upgrade) =
            next_upgrade.filter(|_| next_retired > Some(version) && reference == pulled)
        {
            for entry in branch.read_entries(
                nodes,
                upgrade.entry_index..=pulled.index,
                Direction::Backward,
            )? {
                if let Some(retired) = entry?.get_retired_version() {
                    was_retired = retired >= version;
                    break;
                }
            }
        }
        let irreproducible = branch.list_irreproducible_versions().find(|&it| it > version);
        let upgrade = irreproducible.and_then(|it| branch.get_version_info(it));
        // The index of another log tells nothing.
        let has_barrier = version < branch.first_live_version || upgrade.is_some();
        Ok((reference == pulled && has_barrier)
            .then(|| was_retired || upgrade.is_some_and(|it| it.entry_index <= pulled.index)))
    }
}

/// Gives the cells and rows of `conflicts` in `head` the values of the branch, as any conflict does.
pub(super) fn restore_conflicting_cells(
    rows: &RowMerger,
    head: &mut Snapshot,
    conflicts: &[Conflict],
) -> Result<()> {
    let nodes = rows.reader.nodes;
    for Conflict { rows: conflicting, columns, .. } in conflicts {
        let RowId { table: id, key } = conflicting[0].clone();
        let current = rows.history.get_head_at(rows.branch, rows.version)?;
        let (before, mut after) =
            (head.get_row(nodes, id, &key)?, current.get_row(nodes, id, &key)?);
        if let Some((merged, restored)) =
            before.as_ref().zip(after.as_mut()).filter(|_| !columns.is_empty())
        {
            let table = get_table(&current.schema, id)?;
            for (index, _) in
                table.columns.iter().enumerate().filter(|it| !columns.contains(&it.1.name))
            {
                restored[index] = merged[index].clone();
            }
        }
        if before != after {
            head.apply_changes(nodes, &[(id, [RowChange { key, before, after }])])?;
        }
    }
    Ok(())
}

/// Returns whether a base cell that an author did not see can win against that author's write.
fn is_extremum(rule: Option<MergeRule>) -> bool {
    matches!(rule, Some(MergeRule::Max | MergeRule::Min))
}
