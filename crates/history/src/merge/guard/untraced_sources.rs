//! Rules 3 and 5 for a copy without lineage: a write or a reference to it conflicts unless the copy is
//! proved to have the source that its author meant.
//!
//! A proof starts at a view in which the write was valid: that of its author, or an accepted log. It follows
//! the entries that have [confirmed](RedirectScope::Confirmed) the source, and ends at a view that
//! [agrees with the merged rows](PossibleSources::find_difference) on whatever can select another one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anabranch_table::{ForeignKey, Key, RowId, Schema, TableId, TableSchema};
use itertools::Itertools;

use super::path::View;
use super::possible_sources::{Evidence, PossibleSources, UntracedCopy};
use crate::base_view::BaseView;
use crate::effect::{Redirect, RedirectScope};
use crate::merge::amended::list_amended_writes;
use crate::merge::write_check::{TableWrite, WriteCheck};
use crate::stamp::Stamp;
use crate::{Conflict, Result, WriteTarget};

/// What one entry has recorded about the copies of the merged version.
#[derive(Default)]
struct Confirmation {
    end_position: u64,
    /// The tables in which every copy but `redirected_rows` has kept its source.
    tables: BTreeSet<TableId>,
    redirected_rows: BTreeSet<RowId>,
    /// Those of `redirected_rows` that are removed together with their sources.
    deleted_rows: BTreeSet<RowId>,
}

impl Confirmation {
    fn new(schema: &Schema, positions: &Range<u64>, redirects: &[Redirect]) -> Self {
        let mut result = Self { end_position: positions.end, ..Self::default() };
        let mut unlisted_tables = BTreeSet::new();
        for &Redirect { table, ref key, scope, .. } in redirects {
            // The cells of a unique key can be removed from a row that remains.
            let row = key.as_ref().map(|key| RowId { table, key: key.row.clone() });
            let is_deleted = scope == RedirectScope::Removed
                && key.as_ref().zip(schema.get_table(table)).is_some_and(|(key, table)| {
                    key.cells.iter().map(|it| &it.0).eq(&table.primary_key)
                });
            result.deleted_rows.extend(row.clone().filter(|_| is_deleted));
            match (row, scope) {
                (Some(row), _) => result.redirected_rows.insert(row),
                (None, RedirectScope::Confirmed) => result.tables.insert(table),
                (None, _) => unlisted_tables.insert(table),
            };
        }
        Self { tables: &result.tables - &unlisted_tables, ..result }
    }

    /// Returns whether the entry has left `row` with its source. `is_absent` states that the merged base lacks it.
    fn has_row(&self, row: &RowId, is_absent: bool) -> bool {
        self.tables.contains(&row.table)
            && (!self.redirected_rows.contains(row)
                || (is_absent && self.deleted_rows.contains(row)))
    }
}

/// Checks the writes and references to the copies of one version.
struct SourceCheck<'a> {
    check: &'a WriteCheck<'a>,
    sources: PossibleSources<'a>,
    /// By the first position of their entries, from `first_position` on.
    confirmations: BTreeMap<u64, Confirmation>,
    first_position: u64,
    conflicts: &'a mut Vec<Conflict>,
}

impl WriteCheck<'_> {
    /// Adds the conflicts of the rows that the incoming commits write, and of the copies that their
    /// `redirects` do not confirm.
    pub fn check_untraced_sources(
        &self,
        redirects: &[Redirect],
        conflicts: &mut Vec<Conflict>,
    ) -> Result<()> {
        let (rows, first_position) = (self.rows, self.entry.first_position);
        let has_amendments = self.entry.commits.iter().any(|it| !it.commit.amendments.is_empty());
        if self.find_unseen_position().is_none()
            && redirects.is_empty()
            && !(has_amendments && rows.older_write_end_position > 0)
        {
            return Ok(());
        }
        let incoming = Confirmation::new(
            &self.head.schema,
            &(first_position..self.entry.get_end_position()),
            redirects,
        );
        let (confirmed_tables, redirected_rows) =
            (incoming.tables.clone(), incoming.redirected_rows.clone());
        let (sources, confirmations) =
            (PossibleSources::new(self)?, [(first_position, incoming)].into());
        let tables = sources.list_tables();
        let mut check =
            SourceCheck { check: self, sources, confirmations, first_position, conflicts };
        for parent in tables.into_iter().filter_map(|it| self.head.schema.get_table(it)) {
            let includes_logged = !confirmed_tables.contains(&parent.id)
                && redirects.iter().any(|it| it.table == parent.id);
            let references = self.head.schema.list_references_to(parent.id);
            for (table, reference) in
                references.map(|it| (it.0, Some(it.1))).chain([(parent, None)])
            {
                let mut check_row = |key| check.check_row(table, key, reference);
                self.visit_written_keys(table.id, includes_logged, &mut check_row)?;
                for row in redirected_rows.iter().filter(|it| it.table == parent.id) {
                    match reference {
                        Some(reference) => {
                            self.list_children(parent, &row.key, table, reference)?
                        }
                        None => vec![row.key.clone()],
                    }
                    .into_iter()
                    .try_for_each(&mut check_row)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the merged rows of `child` whose `reference` leads to the row of `parent` with `key`.
    fn list_children(
        &self,
        parent: &TableSchema,
        key: &Key,
        child: &TableSchema,
        reference: &ForeignKey,
    ) -> Result<Vec<Key>> {
        let nodes = self.rows.reader.nodes;
        let Some(row) = self.head.get_row(nodes, parent.id, key)? else { return Ok(Vec::new()) };
        let values = parent
            .get_column_indexes(&reference.parent_columns)
            .map(|it| row[it].clone())
            .collect_vec();
        Ok(self.head.find_keys(nodes, child, &reference.columns, &values, usize::MAX)?)
    }
}

impl SourceCheck<'_> {
    /// Checks the newest writes to the row of `table` with `key`, or those of its `reference`.
    fn check_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        reference: Option<&ForeignKey>,
    ) -> Result<()> {
        let (check, rows) = (self.check, self.check.rows);
        let row = match reference {
            Some(reference) => check.find_base_parent(table, &key, reference)?,
            None => Some(RowId { table: table.id, key: key.clone() }),
        };
        let Some(row) = row.filter(|_| self.conflicts.len() < check.max_conflict_count) else {
            return Ok(());
        };
        let is_absent = rows.history.get_base_row(rows.branch, rows.version, &row)?.is_none();
        if reference.is_some() && is_absent {
            return Ok(());
        }
        // The log has accepted its newest writes, unless an amendment now makes other ones the newest.
        let position = check.entry.first_position;
        let amended = list_amended_writes(rows.reader, rows.version, table, &key, position)?;
        let is_accepted = !amended.iter().any(|it| it.has_changed_since(position));
        let is_confirmed = rows.older_write_end_position <= position
            || self.confirmations[&position].has_row(&row, is_absent);
        let first_position = match is_accepted && is_confirmed {
            true => position,
            false => rows.branch.get_first_position(rows.version),
        };
        for write in check.list_heads(table, &key, reference, first_position)? {
            let is_accepted = is_accepted && write.stamp.position < position;
            if (reference.is_some() || write.has_base_row())
                && write.stamp.ancestors.get_prefix() < rows.older_write_end_position
                && let evidence = self.read_evidence((table, &write), reference)?
                && let Some(causes) =
                    self.find_causes((&row, evidence), (table, &write), is_accepted)?
            {
                let mut conflict = check.create_conflict(table, &write, reference, None)?;
                conflict.causes.extend(causes);
                self.conflicts.push(conflict);
            }
        }
        Ok(())
    }

    /// Returns what `write` has recorded about its own row, or about the parent of its `reference`.
    fn read_evidence(
        &self,
        (table, write): TableWrite,
        reference: Option<&ForeignKey>,
    ) -> Result<Evidence> {
        let (rows, write) = (self.check.rows, &write.write);
        if reference.is_some() {
            let has_origins = write.metadata.as_ref().is_some_and(|it| !it.lacks_parents);
            return Ok(Evidence { has_origins, has_base_digest: false });
        }
        let base = BaseView::new(rows.history, rows.branch, rows.version, table)?;
        let pair = base.get_row(&write.key)?.zip(write.observed_base.as_ref());
        // A write to an absent row reaches no other one.
        let has_base_digest = pair.is_none_or(|((_, digest), seen)| digest == seen.digest);
        Ok(Evidence { has_origins: true, has_base_digest })
    }

    /// Unless the base row `row` is proved to be the one that the author of `write` meant, returns the
    /// written keys and cells that prevent that. `is_accepted` states that the write was valid in the log.
    fn find_causes(
        &mut self,
        row: (&RowId, Evidence),
        write: TableWrite,
        is_accepted: bool,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (check, author) = (self.check, &write.1.stamp);
        let position = check.entry.first_position;
        let mut log_causes = None;
        if is_accepted {
            log_causes =
                self.find_difference(row, author, position, &|it| it.position < position)?;
            if log_causes.is_none() {
                return Ok(None);
            }
        }
        let (prefix, view) = (author.ancestors.get_prefix(), |it: &Stamp| author.includes(it));
        let mut causes = None;
        for copy in self.sources.list_copies(row.0, row.1, prefix)? {
            let end_position = self.follow_confirmations(row.0, &copy, author)?;
            let extended = |it: &Stamp| it.position < end_position || view(it);
            causes = self.sources.find_difference(&copy, author, &extended)?;
            if causes.is_some() {
                break;
            }
        }
        if causes.is_none() || self.find_difference(row, author, prefix, &view)?.is_none() {
            return Ok(None);
        }
        if let Some(header) = check.find_accepting_header(write)?
            && self.find_difference(row, author, prefix, &|it| header.includes(it))?.is_none()
        {
            return Ok(None);
        }
        Ok(Some(log_causes.into_iter().chain(causes).flatten().collect()))
    }

    /// Like [`PossibleSources::find_difference`], for all copies behind the base row `row`. `view` has every
    /// commit below `first_position`.
    fn find_difference(
        &mut self,
        (row, evidence): (&RowId, Evidence),
        author: &Stamp,
        first_position: u64,
        view: View,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let copies = self.sources.list_copies(row, evidence, first_position)?;
        let mut results = copies.iter().map(|it| self.sources.find_difference(it, author, view));
        results.find_map(Result::transpose).transpose()
    }

    /// Returns the position up to which the log has confirmed the source that `copy` had for `author`.
    /// That requires a state of the log with the same changes as the author had.
    fn follow_confirmations(
        &mut self,
        row: &RowId,
        copy: &UntracedCopy,
        author: &Stamp,
    ) -> Result<u64> {
        let (rows, prefix) = (self.check.rows, author.ancestors.get_prefix());
        if prefix < self.first_position {
            for (positions, redirects) in rows.reader.list_redirects(rows.version, prefix)? {
                self.confirmations.insert(
                    positions.start,
                    Confirmation::new(&self.check.head.schema, &positions, &redirects),
                );
            }
            self.first_position = prefix;
        }
        let commits = self.sources.list_changing_commits(copy);
        let seen = commits.iter().filter(|it| author.includes(it));
        let start = seen.map(|it| it.position + 1).max().unwrap_or(0);
        let unseen = commits.iter().filter(|it| !author.includes(it)).map(|it| it.position);
        let mut end_position = 0;
        for position in unseen.sorted_unstable() {
            match self.confirmations.range(..=position).next_back() {
                Some((&first, entry))
                    if first >= start
                        && position < entry.end_position
                        && entry.has_row(row, copy.is_absent) =>
                {
                    end_position = entry.end_position
                }
                _ => break,
            }
        }
        Ok(end_position)
    }
}
