//! Decides whether the authors of one reference meant the row that it leads to.

use std::collections::BTreeMap;

use anabranch_table::Key;
use itertools::Itertools;

use super::{Reference, ReferenceCheck, TableChanges, select_values};
use crate::history::get_table;
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::merge::consequence::is_same_key;
use crate::merge::guard::affected_keys::AffectedKeys;
use crate::merge::guard::path::{Cells, PathReader, PathWrite, View};
use crate::merge::guard::retired_sources::RetiredSources;
use crate::merge::write_check::WriteCheck;
use crate::resolve::ExpectedParent;
use crate::stamp::{Stamp, find_heads};
use crate::{Result, WriteTarget};

impl WriteCheck<'_> {
    /// Implements [`crate::resolve::ConflictedMerge::find_unproved_reference`].
    pub fn find_unproved_reference<'r>(
        &self,
        references: &'r [ExpectedParent],
    ) -> Result<Option<&'r ExpectedParent>> {
        let (rows, schema) = (self.rows, &self.head.schema);
        let keys = AffectedKeys { rows, migrated: None, unchecked_rows: None };
        let (first_position, retired_sources) =
            (self.find_window(keys)?.0, &RetiredSources::default());
        for expected @ ExpectedParent { child, foreign_key_index, parent } in references {
            let (children, parents) =
                (get_table(schema, child.table)?, get_table(schema, parent.table)?);
            let foreign_key = &children.foreign_keys[*foreign_key_index];
            let cells = self.head.get_row(rows.reader.nodes, child.table, &child.key)?;
            let values = cells.and_then(|it| select_values(children, &it, &foreign_key.columns));
            let Some(values) = values else { continue };
            // The filters apply only to a parent whose key is the referring value.
            let has_key = is_same_key(&foreign_key.parent_columns, &parents.primary_key)
                && self.head.find_keys(
                    rows.reader.nodes,
                    parents,
                    &foreign_key.parent_columns,
                    &values,
                    1,
                )? == [parent.key.clone()];
            let changes = TableChanges { has_deletes: true, has_key_changes_or_amendments: true };
            let mut check = ReferenceCheck {
                check: self,
                keys,
                paths: PathReader { rows, retired_sources, first_position },
                child: children,
                parent: parents,
                foreign_key,
                foreign_key_index: *foreign_key_index,
                table_changes: has_key.then_some(changes),
                conflicts: BTreeMap::new(),
                max_conflict_count: 1,
            };
            let reference = Reference {
                child: check.create_cells(child.table, &child.key, &foreign_key.columns),
                parent: check.create_cells(parent.table, &parent.key, &foreign_key.parent_columns),
                values,
            };
            if check.can_merge_writes() && check.find_mixed_writes(&reference.child)?.is_some() {
                return Ok(Some(expected));
            }
            // That the reference was valid at the start of the window says nothing about another parent.
            if !check.has_referenced_values(&reference)? {
                let version_position = rows.branch.get_first_position(rows.version);
                check.paths.first_position = first_position.min(version_position);
            }
            if check.find_causes(&reference)?.is_some() {
                return Ok(Some(expected));
            }
        }
        Ok(None)
    }
}

impl ReferenceCheck<'_> {
    /// If an author of `reference` meant another parent, returns [`Conflict::causes`].
    pub(super) fn find_causes(&self, reference: &Reference) -> Result<Option<Vec<WriteTarget>>> {
        let (Reference { child, parent, .. }, mut paths) = (reference, self.paths);
        let version_position = paths.rows.branch.get_first_position(child.version);
        let (mut authors, mut older_writes) =
            (self.list_authors(paths, reference)?, paths.list_source_writes(child)?);
        // An earlier reference was valid at the start of the window, so its author is rarely needed.
        if authors.is_empty() && version_position < paths.first_position {
            let view = |stamp: &Stamp| stamp.position < self.paths.first_position;
            if (!older_writes.iter().any(|write| write.differs_in(&view))
                && paths.is_unchanged(parent.clone(), &view)?)
                || self.is_settled(paths, reference)?
            {
                return Ok(None);
            }
            paths.first_position = version_position;
            (authors, older_writes) =
                (self.list_authors(paths, reference)?, paths.list_source_writes(child)?);
        }
        for author in &authors {
            let Some(mut changes) = self.list_parent_writes(reference, author)? else { continue };
            if !self.is_accepted(paths, child, &changes)? && !self.is_settled(paths, reference)? {
                changes.retain(|write| write.differs_in(&|stamp| author.stamp.includes(stamp)));
                let key = WriteTarget::from_key(child.version, child.row.clone());
                let columns = [None].into_iter().chain(child.columns.iter().copied().map(Some));
                let written =
                    columns.filter(|&it| author.has_target(it)).map(|it| key.with_column(it));
                return Ok(Some(
                    written.chain(changes.into_iter().map(|it| it.target)).unique().collect(),
                ));
            }
        }

        let is_superseded =
            |write: &PathWrite| authors.iter().any(|it| it.stamp.includes(&write.stamp));
        older_writes.retain(|write| write.is_effective(&|_| true) && !is_superseded(write));
        if (!authors.is_empty() && older_writes.is_empty())
            || self.read_base_values(paths.rows.branch, self.child, child)?.as_ref()
                != Some(&reference.values)
            || self.is_base_parent(reference)?
        {
            return Ok(None);
        }
        paths.first_position = paths.first_position.min(version_position);
        let mut changes = paths.list_writes(parent)?;
        if self.is_accepted(paths, child, &changes)? || self.is_settled(paths, reference)? {
            return Ok(None);
        }
        changes.retain(|it| it.target.version == parent.version && it.is_effective(&|_| true));
        older_writes.sort_by_key(|write| std::cmp::Reverse(write.stamp.position));
        Ok(Some(
            older_writes.into_iter().chain(changes).map(|write| write.target).unique().collect(),
        ))
    }

    /// Returns the newest writes of this version that give the child the values of `reference`.
    fn list_authors(&self, paths: PathReader, reference: &Reference) -> Result<Vec<DecodedWrite>> {
        let Reference { child, values, .. } = reference;
        let history =
            paths.rows.get_writes().read_key(child.version, &child.row, paths.first_position)?;
        let columns = [None].into_iter().chain(child.columns.iter().copied().map(Some));
        let targets = columns.map(|column| history.select_target(self.child, column)).collect_vec();
        let mut writes = targets.iter().flat_map(|it| it.list_effective(|_| true)).collect_vec();
        writes.sort_by_key(|write| write.stamp.position);
        writes.dedup_by_key(|write| write.stamp.position);
        writes.retain(|write| !write.is_provisional());
        let has_values = |write: &&DecodedWrite| {
            self.child.get_column_indexes(&child.columns).zip(values).all(|(index, value)| {
                let at = ColumnReference { column: &self.child.columns[index], index };
                write.get_written_value(at).is_none_or(|written| written == value)
            })
        };
        // An update also supersedes the reference of an equal insert that its author lacked.
        let heads = find_heads(writes.into_iter(), |write| &write.stamp);
        let is_updated =
            heads.iter().any(|it| child.columns.iter().all(|&id| it.has_target(Some(id))));
        let heads = heads.into_iter().filter(|it| !(is_updated && it.is_plain_insert()));
        let heads = heads.filter(|write| !write.is_delete()).filter(has_values).cloned();
        heads
            .map(|write| {
                paths.rows.get_writes().find_moved_insert(child.version, self.child, write)
            })
            .collect()
    }

    /// If `author` meant another parent, returns the writes to the two rows that it may lack or had with
    /// another status.
    fn list_parent_writes(
        &self,
        reference: &Reference,
        author: &DecodedWrite,
    ) -> Result<Option<Vec<PathWrite>>> {
        let (parent, view) = (&reference.parent, |stamp: &Stamp| author.stamp.includes(stamp));
        let paths =
            PathReader { first_position: author.stamp.ancestors.get_prefix(), ..self.paths };
        let metadata = author.write.metadata.as_ref().filter(|it| !it.lacks_parents);
        let observed = author.find_observed_parent(self.foreign_key_index);
        let origins = observed.map_or(&[][..], |it| &it.origins);
        let key = (observed.and_then(|it| it.key.clone()))
            .or_else(|| self.table_changes.map(|_| parent.row.key.clone()))
            .or_else(|| metadata.map(|_| Key::from_values(&reference.values)));
        let seen = key.map(|key| self.create_cells(parent.row.table, &key, &parent.columns));
        let is_same = match &seen {
            Some(seen) => {
                paths.is_same_row(parent.version, [&seen.row, &parent.row], origins, &view)?
                    || paths.has_yielded_to_equal_insert(self.parent, [seen, parent], &view)?
            }
            None => paths.is_unchanged(parent.clone(), &view)?,
        };
        if is_same {
            return Ok(None);
        }
        let mut changes = Vec::new();
        if let Some(seen) = seen.filter(|seen| seen.row != parent.row) {
            changes = paths.list_writes(&seen)?;
        }
        for origin in origins.iter().rev() {
            let target =
                Cells { version: origin.version, row: origin.target.clone(), columns: Vec::new() };
            changes.extend(paths.list_writes(&paths.find_source_cells(&target, &origin.source)?)?);
        }
        changes.extend(paths.list_writes(parent)?);
        changes.sort_by_key(|write| {
            (write.target.column.is_some(), std::cmp::Reverse(write.target.version))
        });
        Ok(Some(changes))
    }

    /// Returns whether a log that is being merged had the writes to `child` and the `parent_writes` of its
    /// parent as they are now. An earlier release may have accepted them.
    pub(super) fn is_accepted(
        &self,
        paths: PathReader,
        child: &Cells,
        parent_writes: &[PathWrite],
    ) -> Result<bool> {
        let logs = &self.check.rows.reader.merged_commits;
        if logs.is_empty() || parent_writes.is_empty() {
            return Ok(false);
        }
        let child_writes = paths.list_writes(child)?;
        // A log that lacked a late commit may have had other base rows.
        let mut logs =
            logs.iter().filter(|log| child.version.0 <= 1 || paths.rows.has_all_older_writes(log));
        Ok(logs.any(|log| {
            !child_writes
                .iter()
                .chain(parent_writes)
                .any(|it| it.differs_in(&|stamp| log.includes(stamp)))
        }))
    }

    /// Returns whether a commit has given the child to its present parent without writing the reference.
    fn is_settled(&self, paths: PathReader, reference: &Reference) -> Result<bool> {
        let Reference { child, parent, .. } = reference;
        for write in paths.list_writes(parent)?.iter().rev() {
            let view: View = &|stamp| write.stamp.includes(stamp);
            let paths = PathReader { first_position: write.stamp.ancestors.get_prefix(), ..paths };
            if write.has_unlisted_children
                && write.is_effective(&|_| true)
                && paths.is_unchanged(child.clone(), view)?
                && paths.is_unchanged(parent.clone(), view)?
            {
                return self.has_referenced_values(reference);
            }
        }
        Ok(false)
    }

    /// Only the parent of an [`ExpectedParent`] can lack the values of its reference.
    fn has_referenced_values(&self, Reference { parent, values, .. }: &Reference) -> Result<bool> {
        let nodes = self.check.rows.reader.nodes;
        let row = self.check.head.get_row(nodes, parent.row.table, &parent.row.key)?;
        Ok(row.and_then(|it| select_values(self.parent, &it, &parent.columns)).as_ref()
            == Some(values))
    }
}
