//! Finds the incoming writes that build on a commit which was left out as a repetition of another one.
//!
//! The author of such a write had the left-out commit, and not the other one. Where the two differ, a key
//! may belong to another row than the author saw. This check decides only whether commits are accepted.

use std::cell::RefCell;
use std::collections::HashMap;

use anabranch_table::{ColumnId, ForeignKey, Key, MergeRule, RowId, SchemaVersion, TableSchema};

use super::cell::{CellHeads, ColumnReference, DecodedWrite};
use super::row::RowMerger;
use super::write_check::WriteCheck;
use crate::omitted_write::WriteSummary;
use crate::stamp::Stamp;
use crate::{Conflict, ConflictKind, Origin, Result, WriteTarget};

struct RepetitionCheck<'a> {
    check: &'a WriteCheck<'a>,
    /// No graft below this position concerns an incoming write.
    first_position: u64,
    /// For the graft at each position, the commit that the left-out one repeats.
    repeated_commits: RefCell<HashMap<u64, Option<Stamp>>>,
}

impl WriteCheck<'_> {
    /// Returns the conflicts of the incoming writes and references with the writes of left-out commits.
    pub fn find_repetition_conflicts(&self) -> Result<Vec<Conflict>> {
        // The repeated commit precedes the graft, so the prefix of an author who lacks it ends before both.
        let writers = self.entry.commits.iter().filter(|it| it.commit.has_writes());
        let ancestors = writers.map(|it| &it.ancestors).filter(|it| it.is_sparse());
        let first_position = match ancestors.map(|it| it.get_prefix()).min() {
            Some(position) if self.rows.reader.has_grafts(position)? => position,
            _ => return Ok(Vec::new()),
        };
        let check =
            RepetitionCheck { check: self, first_position, repeated_commits: RefCell::default() };
        let mut conflicts = Vec::new();
        for table in self.head.schema.tables.values() {
            self.visit_written_keys(table.id, false, |key| {
                if conflicts.len() < self.max_conflict_count {
                    conflicts.extend(check.check_row(table, key)?);
                }
                Ok(())
            })?;
        }
        Ok(conflicts)
    }
}

impl RepetitionCheck<'_> {
    fn check_row(&self, table: &TableSchema, key: Key) -> Result<Option<Conflict>> {
        let (check, row) = (self.check, RowId { table: table.id, key });
        let (version, position) = (check.rows.version, check.entry.first_position);
        for write in check.list_heads(table, &row.key, None, position)? {
            let origins = Vec::from_iter(write.list_origins());
            if self.has_omitted_input(&write.stamp, &origins, version, &row, &[])? {
                return self.create_conflict(table, &write, None).map(Some);
            }
        }
        for (index, reference) in table.foreign_keys.iter().enumerate() {
            let writes = check.list_heads(table, &row.key, Some(reference), position)?;
            let Some(parent) = check.find_parent(table, &row.key, reference)? else { continue };
            for write in writes {
                let observed = write.find_observed_parent(index);
                let origins = Vec::from_iter(observed.iter().flat_map(|it| &it.origins));
                let key = observed.and_then(|it| it.key.as_ref()).unwrap_or(&parent.key).clone();
                let (seen, columns) = (RowId { key, ..parent }, &reference.parent_columns);
                if self.has_omitted_input(&write.stamp, &origins, version, &seen, columns)? {
                    return self.create_conflict(table, &write, Some(reference)).map(Some);
                }
            }
        }
        self.check_merge_rules(table, row)
    }

    /// Returns whether, for `author`, a left-out commit had decided the key or `columns` of `row` or of a source.
    fn has_omitted_input(
        &self,
        author: &Stamp,
        origins: &[&Origin],
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<bool> {
        if self.find_unseen_commit(author, version, row, |it| it.may_write(columns))?.is_some() {
            return Ok(true);
        }
        for (source, columns) in self.check.list_observed_inputs(origins, version, row, columns)? {
            let previous = SchemaVersion(version.0 - 1);
            if self.has_omitted_input(author, origins, previous, &source, &columns)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `author` had a write to an older-version source of `row` from a left-out commit, and
    /// lacked the repeated commit, which has the same write.
    fn has_shared_source(
        &self,
        author: &Stamp,
        origins: &[&Origin],
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<bool> {
        for (source, _) in self.check.list_observed_inputs(origins, version, row, &[])? {
            let previous = SchemaVersion(version.0 - 1);
            if self
                .find_unseen_commit(author, previous, &source, WriteSummary::is_shared)?
                .is_some()
                || self.has_shared_source(author, origins, previous, &source)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the conflict of the updates of `row` that a merge rule replaces by a value of the repeated
    /// commit, although their author had that value from the left-out one.
    fn check_merge_rules(&self, table: &TableSchema, row: RowId) -> Result<Option<Conflict>> {
        let WriteCheck { rows, entry, head, .. } = *self.check;
        let Some(merged) = head.get_row(rows.reader.nodes, table.id, &row.key)? else {
            return Ok(None);
        };
        let read_writes = |position| rows.list_writes(rows.version, table, &row.key, position);
        let (incoming, mut columns) = (read_writes(entry.first_position)?, Vec::new());
        for (index, column) in table.columns.iter().enumerate() {
            if column.merge_rule.is_none_or(|rule| rule == MergeRule::Sum) {
                continue;
            }
            let at = ColumnReference { column, index };
            let has_value = |it: &DecodedWrite| it.get_written_value(at) == Some(&merged[index]);
            for write in
                CellHeads::find(&incoming, at).heads.into_iter().filter(|it| !has_value(it))
            {
                let (author, origins) = (&write.stamp, Vec::from_iter(write.list_origins()));
                let has_repeated_value = match self.find_unseen_commit(
                    author,
                    rows.version,
                    &row,
                    WriteSummary::is_shared,
                )? {
                    Some(repeated) => (read_writes(repeated.position)?.first())
                        .is_some_and(|it| it.stamp.id == repeated.id && has_value(it)),
                    None => false,
                };
                if has_repeated_value
                    || (write.get_observed_value(at) == Some(&merged[index])
                        && self.has_shared_source(author, &origins, rows.version, &row)?)
                {
                    columns.push(column.id);
                    break;
                }
            }
        }
        Ok((!columns.is_empty()).then(|| {
            let (key, names) = (
                WriteTarget::from_key(rows.version, row.clone()),
                table.get_column_names(&columns),
            );
            let reason = format!("has concurrent writes to {}", names.join(", "));
            let causes = columns.iter().map(|&it| key.with_column(Some(it))).collect();
            let conflict =
                rows.create_conflict(table, ConflictKind::Cell, vec![row], names, &reason);
            Conflict { causes, ..conflict }
        }))
    }

    /// Returns a commit that `author` lacked, and had a left-out repetition of whose write to `row`
    /// `is_selected` accepts.
    fn find_unseen_commit(
        &self,
        author: &Stamp,
        version: SchemaVersion,
        row: &RowId,
        is_selected: impl Fn(&WriteSummary) -> bool,
    ) -> Result<Option<Stamp>> {
        let reader = self.check.rows.reader;
        for (graft, writes) in reader.list_omitted_writes(version, row, self.first_position)? {
            if author.descends_from(&graft)
                && writes.iter().any(&is_selected)
                && let Some(repeated) = self.find_repeated_commit(&graft)?
                && !author.descends_from(&repeated)
            {
                return Ok(Some(repeated));
            }
        }
        Ok(None)
    }

    fn find_repeated_commit(&self, graft: &Stamp) -> Result<Option<Stamp>> {
        if let Some(found) = self.repeated_commits.borrow().get(&graft.position) {
            return Ok(found.clone());
        }
        let found = self.check.rows.read_repeated_commit(graft)?;
        self.repeated_commits.borrow_mut().insert(graft.position, found.clone());
        Ok(found)
    }

    fn create_conflict(
        &self,
        table: &TableSchema,
        write: &DecodedWrite,
        reference: Option<&ForeignKey>,
    ) -> Result<Conflict> {
        let cause = "a commit that was left out because it repeats another";
        self.check.create_key_conflict(table, write, reference, None, cause)
    }
}

impl RowMerger<'_> {
    /// Returns whether `author` had the write of `commit` to `row` in a left-out repetition of that commit.
    pub(super) fn has_seen_repetition(
        &self,
        author: &Stamp,
        commit: &Stamp,
        (version, row): (SchemaVersion, &RowId),
    ) -> Result<bool> {
        if author.ancestors.get_upper_bound() <= commit.position {
            return Ok(false);
        }
        for (graft, writes) in self.reader.list_omitted_writes(version, row, commit.position)? {
            if author.descends_from(&graft)
                && writes.iter().all(WriteSummary::is_shared)
                && self.read_repeated_commit(&graft)?.is_some_and(|it| it.id == commit.id)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the commit that the left-out commit of `graft` repeats, if the two are concurrent.
    fn read_repeated_commit(&self, graft: &Stamp) -> Result<Option<Stamp>> {
        let Self { reader, entry, .. } = *self;
        let commit = match graft.position.checked_sub(entry.first_position) {
            Some(index) => entry.commits[index as usize].commit.clone(),
            None => reader.branch.get_commit_at(reader.nodes, graft.position)?,
        };
        commit
            .find_repeated_id()
            .map_or(Ok(None), |id| reader.find_commit_near(&id, graft.position))
    }
}
