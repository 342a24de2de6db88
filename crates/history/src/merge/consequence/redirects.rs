//! Finds the keys of a base that late commits give to another row, where no write's origins tell.
//!
//! A write records the origins of its own row only, and only as far as the lineage has them. That
//! leaves references, identical rows, rows that are keyed by a position, and [`UnconfirmedCopies`].

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::encode;
use anabranch_migrate::PositionalKey;
use anabranch_table::{
    ColumnId, Key, KeyDeriver, Row, RowId, SchemaVersion, TableId, TableSchema, Value,
    list_ordinal_rows,
};
use anabranch_tree::Difference;
use itertools::Itertools;

use super::bystanders::Bystanders;
use super::unconfirmed_copies::UnconfirmedCopies;
use super::untraced_copies::UntracedCopy;
use super::{ConsequenceCheck, VersionedRow};
use crate::effect::{Redirect, RedirectScope, RedirectedKey};
use crate::history::get_table;
use crate::merge::key_writes::KeyWrites;
use crate::merge::writes::WriteReader;
use crate::record::BULK_BYTE_COUNT;
use crate::timeline::TimelineReader;
use crate::{Branch, Entry, History, Result};

/// A merge lists at most this many times the rows of the largest write that is not a bulk write.
const LISTED_ROW_FACTOR: usize = 10;

/// The redirects of the versions that one merge has passed.
#[derive(Clone, Default)]
pub(in crate::merge) struct RedirectedRows {
    /// The rows whose primary key is redirected, each with its causes.
    rows: BTreeMap<VersionedRow, (RedirectScope, Vec<VersionedRow>)>,
    /// The tables in which they are too many to list.
    unlisted_tables: BTreeSet<((SchemaVersion, TableId), RedirectScope)>,
    /// The copies without lineage of the last version.
    pub(super) copies: UnconfirmedCopies,
}

/// Finds the redirects of the base of the checked version.
pub(in crate::merge) struct RedirectFinder<'a> {
    pub check: ConsequenceCheck<'a>,
    pub reader: &'a TimelineReader<'a>,
    pub entry: &'a Entry,
    /// The oldest version that `entry` writes.
    pub oldest_version: SchemaVersion,
    pub found: &'a mut RedirectedRows,
}

impl RedirectFinder<'_> {
    pub fn find_redirects(mut self) -> Result<Vec<Redirect>> {
        let ConsequenceCheck { history, before, after, version } = self.check;

        if before.get_run(version).is_none() || after.get_run(version).is_none() {
            return Ok(Vec::new());
        }
        self.add_inherited_rows()?;
        let replaced_rows = self.list_replaced_sources()?;
        self.add_untraced_rows(&replaced_rows)?;
        self.add_returning_keys()?;
        self.add_traced_rows()?;
        self.add_rows_of_reused_keys()?;
        self.add_renumbered_rows()?;

        let (schema, mut redirects) = (history.get_schema(after, version)?, Vec::new());
        for ((_, row), (scope, causes)) in self.found.rows.iter().filter(|it| it.0.0 == version) {
            let table = get_table(&schema, row.table)?;
            let cells = history.get_base_row(before, version, row)?;
            let Some(cells) = cells.or(history.get_base_row(after, version, row)?) else {
                continue;
            };
            let key = Some(create_key(table, row, &cells, &table.primary_key));
            let (scope, causes) = (*scope, causes.clone());
            redirects.push(Redirect { table: row.table, key, scope, causes });
        }
        for table in schema.tables.values() {
            self.add_unique_values(table, &mut redirects)?;
        }
        for &((_, table), scope) in self.found.unlisted_tables.iter().filter(|it| it.0.0 == version)
        {
            redirects.push(Redirect { table, key: None, scope, causes: Vec::new() });
        }
        self.found.copies.pass_migration(self.check, replaced_rows)?;
        self.found.copies.append_redirects(history, &mut redirects);
        Ok(redirects)
    }

    fn get_previous_version(&self) -> SchemaVersion {
        SchemaVersion(self.check.version.0 - 1)
    }

    fn get_max_row_count(&self) -> usize {
        self.check.history.bulk_row_count.saturating_mul(LISTED_ROW_FACTOR)
    }

    fn add_row(&mut self, row: RowId, scope: RedirectScope, causes: Vec<VersionedRow>) {
        let version = self.check.version;
        if self.found.rows.len() >= self.get_max_row_count() {
            self.add_unlisted_table(row.table, scope);
            return;
        }
        let listed = self.found.rows.entry((version, row)).or_default();
        listed.0 = listed.0.max(scope);
        listed.1 = listed.1.drain(..).chain(causes).sorted().dedup().collect();
    }

    fn add_unlisted_table(&mut self, table: TableId, scope: RedirectScope) {
        self.found.unlisted_tables.insert(((self.check.version, table), scope));
    }

    /// Adds the copies of the previous version's redirected rows.
    fn add_inherited_rows(&mut self) -> Result<()> {
        let ConsequenceCheck { history, before, version, .. } = self.check;
        let (previous, plan) = (self.get_previous_version(), history.get_plan(before, version)?);
        for ((_, table), scope) in
            self.found.unlisted_tables.clone().into_iter().filter(|it| it.0.0 == previous)
        {
            let mut tables = BTreeSet::from([table]);
            plan.get_data_flow().add_dependent_tables(&mut tables);
            tables.into_iter().for_each(|table| self.add_unlisted_table(table, scope));
        }
        let sources = self.found.rows.iter().filter(|it| it.0.0 == previous);
        for (source, (scope, causes)) in
            sources.map(|it| (it.0.1.clone(), it.1.clone())).collect_vec()
        {
            for row in self.find_targets(before, version, &source)? {
                if scope != RedirectScope::References {
                    self.add_row(row, scope, causes.clone());
                } else {
                    self.add_replaced_row(row)?;
                }
            }
        }
        Ok(())
    }

    /// Adds the changed groups that are not known to have kept a member, and the copies without lineage
    /// that are removed with their sources. [`UnconfirmedCopies`] has the other copies.
    fn add_untraced_rows(&mut self, replaced_rows: &BTreeSet<RowId>) -> Result<()> {
        let (check, previous) = (self.check, self.get_previous_version());
        let plan = check.history.get_plan(check.after, check.version)?;
        let find_sources =
            |&table| Some((table, plan.get_data_flow().find_untraced_sources(table)?));
        let copy_tables = BTreeMap::from_iter(plan.schema().tables.keys().filter_map(find_sources));
        check.visit_untraced_copies(replaced_rows, |copy| {
            let sources = copy_tables.get(&copy.row.table);
            if has_same_source(&copy, replaced_rows) || sources.is_some_and(|it| it.has_ranking) {
                return Ok(());
            }
            let is_known = copy.old_sources.as_ref().is_some_and(|sets| !sets.is_empty());
            let (mut is_vacated, mut causes) = (copy.is_removed && is_known, Vec::new());
            for source in copy.old_sources.or(copy.new_sources).into_iter().flatten().flatten() {
                let source = (previous, source);
                let remains = check.create_tracer(check.after).read_head_value(&source)?.is_some();
                is_vacated =
                    is_vacated && !(remains && sources.is_some()) && !self.is_moved(&source)?;
                causes.extend(self.list_causes(&source, &source)?);
            }
            match (is_vacated, sources) {
                (true, _) => self.add_row(copy.row, RedirectScope::Removed, causes),
                (false, None) => self.add_row(copy.row, RedirectScope::Writes, causes),
                (false, Some(_)) => {}
            }
            Ok(())
        })
    }

    /// Adds the new rows without lineage under the keys of earlier ones that a commit has written.
    fn add_returning_keys(&mut self) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let (plan, position) =
            (history.get_plan(after, version)?, before.get_first_position(version));
        let inputs = plan.previous_schema().tables.keys();
        let tables = inputs.flat_map(|&table| plan.get_data_flow().list_untraced_targets(table));
        for table in tables.filter(|&it| plan.schema().get_table(it).is_some()).sorted().dedup() {
            let scope = match plan.get_data_flow().find_untraced_sources(table) {
                Some(_) => RedirectScope::Unconfirmed,
                None => RedirectScope::Writes,
            };
            let old_rows = before.get_state(version)?.get_base_tree(table);
            for difference in
                old_rows.diff(history.get_nodes(), &after.get_state(version)?.get_base_tree(table))
            {
                let Difference { key, before: None, .. } = difference? else { continue };
                let row = RowId { table, key: Key(key) };
                let written = self.get_writes().read_key(version, &row, position)?;
                if written
                    .writes
                    .iter()
                    .any(|it| it.has_base_row() && it.stamp.position < before.end_position)
                {
                    self.add_row(row, scope, Vec::new());
                }
            }
        }
        Ok(())
    }

    /// Returns the rows of the previous version that have untraced copies, and whose keys have passed to
    /// other rows. Their cells can be equal, so no difference of the heads lists them.
    fn list_replaced_sources(&self) -> Result<BTreeSet<RowId>> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let (plan, previous) = (history.get_plan(after, version)?, self.get_previous_version());
        let mut tables = BTreeSet::from_iter(plan.previous_schema().tables.keys().copied());
        tables.retain(|&table| !plan.get_data_flow().list_untraced_targets(table).is_empty());
        let mut replaced_rows = BTreeSet::new();
        if tables.is_empty() {
            return Ok(replaced_rows);
        }
        let mut check_copies = |(first_version, row): VersionedRow| -> Result<()> {
            let mut copies = vec![row];
            for version in (first_version.0 + 1..=previous.0).map(SchemaVersion) {
                let targets = copies.iter().map(|row| self.find_targets(before, version, row));
                copies = targets.flatten_ok().try_collect()?;
            }
            for copy in copies.into_iter().filter(|copy| tables.contains(&copy.table)) {
                let copy = (previous, copy);
                if self.check.create_tracer(after).read_head_value(&copy)?.is_some()
                    && self.check.create_tracer(before).read_head_value(&copy)?.is_some()
                    && self.is_replaced(&copy)?
                {
                    replaced_rows.insert(copy.1);
                }
            }
            Ok(())
        };
        self.found
            .rows
            .keys()
            .filter(|it| it.0 == previous)
            .cloned()
            .try_for_each(&mut check_copies)?;
        let commits = self.entry.commits.iter();
        let changesets = commits.flat_map(|accepted| accepted.commit.list_affected_changesets());
        for changeset in changesets.filter(|changeset| changeset.version < version) {
            let schema = history.get_schema(after, changeset.version)?;
            for &(table, ref writes) in &changeset.tables {
                for write in writes.list_writes(history.get_nodes(), get_table(&schema, table)?) {
                    let write = write?;
                    if write.is_structural() {
                        check_copies((changeset.version, RowId { table, key: write.key.clone() }))?;
                    }
                }
            }
        }
        Ok(replaced_rows)
    }

    /// Returns whether `source`, whose copy is removed, has another one instead.
    fn is_moved(&self, source: &VersionedRow) -> Result<bool> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let is_vacated =
            self.found.rows.get(source).is_some_and(|it| it.0 == RedirectScope::Removed);
        if self.has_other_key(source)?
            || (self.found.copies.rows.contains(&source.1) && !is_vacated)
        {
            return Ok(true);
        }
        if self.check.create_tracer(after).read_head_value(source)?.is_none() {
            return Ok(!Bystanders(self.check).list_survivors(source.clone())?.is_empty());
        }
        let plan = history.get_plan(after, version)?;
        let list_rows = |branch: &Branch| match branch.get_run(version) {
            Some(run) => plan.get_passage(history.get_context(), run)?.find_derived_rows(&source.1),
            None => Ok(Vec::new()),
        };
        let old_rows = list_rows(before)?;
        Ok(list_rows(after)?.iter().any(|row| !old_rows.contains(row)))
    }

    /// Returns whether `source`, or a row that it is a copy of, lives on under another key.
    fn has_other_key(&self, source: &VersionedRow) -> Result<bool> {
        self.has_matching_origin(source, &|row, writes| {
            self.found.rows.get(row).is_some_and(|(scope, _)| *scope == RedirectScope::Writes)
                || writes.list_writes().any(|write| write.is_former_key())
        })
    }

    /// Returns whether the key of `source` has passed to another row, or an incoming commit has
    /// written that key or the key of a row that it is a copy of, or has undone such a write.
    fn is_replaced(&self, source: &VersionedRow) -> Result<bool> {
        let position = self.reader.branch.end_position;
        self.has_matching_origin(source, &|row, writes| {
            self.found.rows.contains_key(row)
                || writes.list_writes().any(|write| write.is_structural())
                || writes.amended.iter().any(|it| {
                    it.is_replacing_row() && it.is_stale_in_view(|it| it.position < position)
                })
        })
    }

    /// Returns whether `predicate` accepts `row` or a row that it was a copy of, given the incoming
    /// writes to that row.
    fn has_matching_origin(
        &self,
        row: &VersionedRow,
        predicate: &impl Fn(&VersionedRow, &KeyWrites) -> bool,
    ) -> Result<bool> {
        let (versions, position) = (self.oldest_version..=row.0, self.reader.branch.end_position);
        let writes = KeyWrites::read(self.get_writes(), &row.1, versions, row.0, position)?;
        if predicate(row, &writes) {
            return Ok(true);
        }
        for older in self.list_sources(self.check.before, row)? {
            if self.has_matching_origin(&older, predicate)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds the rows with lineage that have another source, or another element of their source.
    fn add_traced_rows(&mut self) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let (nodes, plan) = (history.get_nodes(), history.get_plan(after, version)?);
        let (Some(old_run), Some(run)) = (before.get_run(version), after.get_run(version)) else {
            return Ok(());
        };
        let mut has_referenced_table = false;
        for (&table, old_rows) in &before.get_state(version)?.base {
            let positional_key = plan.get_data_flow().find_positional_key(table);
            let is_referenced = (!plan.lineage_map().is_identity(table)
                || plan.get_data_flow().has_sourceless_insert(table))
                && self.may_be_referenced(table)?;
            has_referenced_table |= is_referenced;
            if positional_key.is_none() && !is_referenced {
                continue;
            }
            for difference in old_rows.diff(nodes, &after.get_state(version)?.get_base_tree(table))
            {
                let difference = difference?;
                let row = RowId { table, key: Key(difference.key) };
                if difference.before.is_none() {
                    continue;
                }
                if let Some(key) = &positional_key {
                    self.add_shifted_row(&row, key)?;
                }
                if is_referenced {
                    self.add_replaced_row(row)?;
                }
            }
        }
        if has_referenced_table {
            let (old_lineage, lineage) = (old_run.get_lineage(), run.get_lineage());
            // Identical rows share their targets.
            let mut previous_rows = Vec::new();
            for source in plan.lineage_map().stream_remapped_sources(nodes, old_lineage, lineage) {
                let rows = self.find_targets(before, version, &source?)?;
                if !rows.is_empty() && rows != previous_rows {
                    rows.iter().try_for_each(|row| self.add_replaced_row(row.clone()))?;
                    previous_rows = rows;
                }
            }
        }
        Ok(())
    }

    /// Adds the copies of the rows whose key an incoming key update, or its amendment, has given to a
    /// row with equal cells. No base differs for those.
    fn add_rows_of_reused_keys(&mut self) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let lineage_map = &history.get_record(after, version)?.lineage_map;
        let commits = self.entry.commits.iter();
        let changesets = commits.flat_map(|accepted| accepted.commit.list_affected_changesets());
        for changeset in changesets.filter(|it| it.version < version) {
            let schema = history.get_schema(after, changeset.version)?;
            for (table, writes) in
                changeset.tables.iter().filter(|it| !lineage_map.is_identity(it.0))
            {
                for key in writes
                    .list_keys_of_equal_rows(history.get_nodes(), get_table(&schema, *table)?)?
                {
                    for row in self.find_targets(before, version, &RowId { table: *table, key })? {
                        self.add_replaced_row(row)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether an incoming commit makes or amends a key update that takes a row from the key
    /// of `row`, at its version.
    fn is_former_key(&self, (version, row): &VersionedRow) -> Result<bool> {
        let schema = self.check.history.get_schema(self.check.after, *version)?;
        let (table, position) = (get_table(&schema, row.table)?, self.reader.branch.end_position);
        let (live, amended) =
            self.get_writes().list_live(*version, table, &row.key, position, |_| true)?;
        Ok(live.iter().any(|write| write.write.kind.is_key_update())
            || amended.iter().any(|write| write.is_key_reuse))
    }

    /// Adds the changed `row` if a list of its source has changed, so that its position may now be
    /// that of another element.
    fn add_shifted_row(&mut self, row: &RowId, key: &PositionalKey) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let Some(old_row) = history.get_base_row(before, version, row)? else { return Ok(()) };
        let new_row = history.get_base_row(after, version, row)?;
        let (previous, row) = (self.get_previous_version(), (version, row.clone()));
        let sources = self.list_sources(before, &row)?;
        match new_row {
            Some(cells) if key.elements.iter().all(|&it| cells[it] == old_row[it]) => return Ok(()),
            None if sources.is_empty() => return Ok(()),
            _ => {}
        }
        let mut is_shifted = sources.is_empty();
        for (_, source) in &sources {
            let read_cells = |branch| -> Result<_> {
                let head = history.get_head_at(branch, previous)?;
                Ok(head.get_row(history.get_nodes(), source.table, &source.key)?)
            };
            if let Some((old_cells, cells)) = read_cells(before)?.zip(read_cells(after)?) {
                is_shifted |= old_cells != cells
                    && !key.positions.iter().all(|&it| is_member_name(&old_row[it], &old_cells));
            }
        }
        if is_shifted {
            let causes = self.list_causes(&row, &row)?;
            self.add_row(row.1, RedirectScope::Writes, causes);
        }
        Ok(())
    }

    /// Adds the rows without a source, such as constants, whose content key now has another ordinal.
    fn add_renumbered_rows(&mut self) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let plan = history.get_plan(after, version)?;
        for table in plan.schema().tables.values() {
            let content_key = table.content_key.as_ref();
            let Some(key) =
                content_key.filter(|_| plan.get_data_flow().has_sourceless_insert(table.id))
            else {
                continue;
            };
            let mut deriver = KeyDeriver::new(table, key);
            let (nodes, rows) =
                (history.get_nodes(), after.get_state(version)?.get_base_tree(table.id));
            for difference in before.get_state(version)?.get_base_tree(table.id).diff(nodes, &rows)
            {
                let difference = difference?;
                let row = (version, RowId { table: table.id, key: Key(difference.key) });
                let Some(encoded) = difference.before else { continue };
                if !self.list_sources(before, &row)?.is_empty() {
                    continue;
                }
                let content = deriver.derive_uuid(&table.decode_row(&row.1.key, &encoded)?, 0);
                let mut holders = list_ordinal_rows(nodes, table, &rows, content)?;
                holders.retain(|(_, cells)| deriver.derive_uuid(cells, 0) == content);
                if !holders.is_empty() && holders.iter().all(|(key, _)| *key != row.1.key) {
                    self.add_row(row.1, RedirectScope::Writes, Vec::new());
                }
            }
        }
        Ok(())
    }

    /// Adds `row` if both bases have it, as copies of different rows.
    fn add_replaced_row(&mut self, row: RowId) -> Result<()> {
        let row = (self.check.version, row);
        if self.is_same_row(&row, &row)? || !self.may_be_referenced(row.1.table)? {
            return Ok(());
        }
        let causes = self.list_causes(&row, &row)?;
        self.add_row(row.1, RedirectScope::References, causes);
        Ok(())
    }

    /// Adds the values of unique keys of `table` that foreign keys refer to and that have left their
    /// row, unless the late commits wrote such a value themselves.
    fn add_unique_values(
        &mut self,
        table: &TableSchema,
        redirects: &mut Vec<Redirect>,
    ) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let (nodes, plan) = (history.get_nodes(), history.get_plan(after, version)?);
        let Some(run) = after.get_run(version) else { return Ok(()) };
        let keys = plan.schema().list_references_to(table.id).map(|(_, key)| &key.parent_columns);
        for columns in keys.filter(|it| !is_same_key(it, &table.primary_key)).unique() {
            if self.is_unchanged_key(table.id, columns)? {
                continue;
            }
            let (output, old_rows) =
                (run.get_output(&plan), before.get_state(version)?.get_base_tree(table.id));
            for difference in
                old_rows.diff(nodes, &after.get_state(version)?.get_base_tree(table.id))
            {
                let difference = difference?;
                let old = (version, RowId { table: table.id, key: Key(difference.key) });
                let Some(encoded) = difference.before else { continue };
                let key =
                    create_key(table, &old.1, &table.decode_row(&old.1.key, &encoded)?, columns);
                let values = key.cells.iter().map(|(_, value)| value.clone()).collect_vec();
                if values.iter().any(Value::is_null) {
                    continue;
                }
                let holder = output.find_keys(nodes, table, columns, &values, 1)?.pop();
                let new = holder.map(|key| (version, RowId { table: table.id, key }));
                let scope = match &new {
                    Some(new) if self.is_same_row(&old, new)? => continue,
                    Some(_) => RedirectScope::References,
                    None => RedirectScope::Removed,
                };
                if redirects.len() >= self.get_max_row_count() {
                    self.add_unlisted_table(table.id, scope);
                    continue;
                }
                let causes = self.list_causes(&old, new.as_ref().unwrap_or(&old))?;
                redirects.push(Redirect { table: table.id, key: Some(key), scope, causes });
            }
        }
        Ok(())
    }

    /// Returns whether `columns` of `table` are referenced since the oldest written version, and no
    /// migration since then affects them. Such a key merges as it does within one version.
    fn is_unchanged_key(&self, table: TableId, columns: &[ColumnId]) -> Result<bool> {
        let ConsequenceCheck { history, after, version, .. } = self.check;
        for version in (self.oldest_version.0 + 1..=version.0).map(SchemaVersion) {
            let lineage_map = &history.get_record(after, version)?.lineage_map;
            let previous = history.get_schema(after, SchemaVersion(version.0 - 1))?;
            if !lineage_map.is_identity(table)
                || columns.iter().any(|&column| lineage_map.is_computed(table, column))
                || !previous.list_references_to(table).any(|(_, key)| key.parent_columns == columns)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether a foreign key of this or a later version may refer to rows of `table`, or a later
    /// migration may copy them without lineage. Both know such a row only by its key.
    fn may_be_referenced(&self, table: TableId) -> Result<bool> {
        let ConsequenceCheck { history, after, version, .. } = self.check;
        let mut tables = BTreeSet::from([table]);
        for later in (version.0..=after.get_version().0).map(SchemaVersion) {
            if later > version {
                let plan = history.get_plan(after, later)?;
                let data_flow = plan.get_data_flow();
                if tables.iter().any(|&table| !data_flow.list_untraced_targets(table).is_empty()) {
                    return Ok(true);
                }
                data_flow.add_dependent_tables(&mut tables);
            }
            let schema = history.get_schema(after, later)?;
            if tables.iter().any(|&table| schema.list_references_to(table).next().is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `old` before the merge and `new` after it are copies of one row. A row that
    /// either base lacks, or that has no lineage, is identified by its key, unless the migration now
    /// inserts other values under the key of a copy.
    fn is_same_row(&self, old: &VersionedRow, new: &VersionedRow) -> Result<bool> {
        if self.found.rows.get(old).is_some_and(|(scope, _)| *scope == RedirectScope::Writes) {
            return Ok(false);
        }
        let ConsequenceCheck { history, before, after, .. } = self.check;
        if old != new && history.has_untraced_copies(after, new.0, new.1.table)? {
            return Ok(false);
        }
        let old_sources = self.list_sources(self.check.before, old)?;
        let new_sources = self.list_sources(self.check.after, new)?;
        if old_sources.is_empty() {
            return Ok(old == new);
        }
        if new_sources.is_empty() {
            let cells = history.get_base_row(after, new.0, &new.1)?;
            return Ok(old == new
                && (cells.is_none() || cells == history.get_base_row(before, old.0, &old.1)?));
        }
        for (old, new) in old_sources.iter().cartesian_product(&new_sources) {
            if self.is_same_row(old, new)? && !(old == new && self.is_former_key(old)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns those sources of `old` before the merge and of `new` after it that incoming commits write.
    fn list_causes(&self, old: &VersionedRow, new: &VersionedRow) -> Result<Vec<VersionedRow>> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let mut causes = BTreeSet::new();
        for (branch, row) in [(before, old), (after, new)] {
            let mut pending = vec![row.clone()];
            while let Some(row) = pending.pop() {
                pending.extend(self.list_sources(branch, &row)?);
                let schema = history.get_schema(after, row.0)?;
                let (table, position) =
                    (get_table(&schema, row.1.table)?, self.reader.branch.end_position);
                let (live, amended) =
                    self.get_writes().list_live(row.0, table, &row.1.key, position, |_| true)?;
                if row.0 < version && !(live.is_empty() && amended.is_empty()) {
                    causes.insert(row);
                }
            }
        }
        Ok(Vec::from_iter(causes))
    }

    /// Returns the rows that the base row `row` of `branch` is a copy of, and not its identical rows.
    /// There are none at the oldest written version, below which both states are equal.
    fn list_sources(&self, branch: &Branch, row: &VersionedRow) -> Result<Vec<VersionedRow>> {
        if row.0 <= self.oldest_version {
            return Ok(Vec::new());
        }
        self.check.create_tracer(branch).list_exact_sources(row)
    }

    /// Returns the copies of `source` in the base of `version`.
    fn find_targets(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        source: &RowId,
    ) -> Result<Vec<RowId>> {
        let history = self.check.history;
        // Late commits reach only those tables of an irreproducible migration that it leaves alone.
        let Some(run) = branch.get_run(version) else { return Ok(vec![source.clone()]) };
        let plan = history.get_plan(branch, version)?;
        Ok(plan.get_passage(history.get_context(), run)?.find_targets(source)?)
    }

    fn get_writes(&self) -> WriteReader<'_> {
        WriteReader { history: self.check.history, branch: self.check.after, reader: self.reader }
    }
}

/// Returns whether both states make `copy` of the same rows. One may need further rows, as when a recursion
/// reaches the source through another parent.
fn has_same_source(copy: &UntracedCopy, replaced_rows: &BTreeSet<RowId>) -> bool {
    let [old_sets, new_sets] = [&copy.old_sources, &copy.new_sources].map(|it| it.iter().flatten());
    old_sets.cartesian_product(new_sets).any(|(old, new)| {
        !old.is_disjoint(new)
            && (old.is_subset(new) || new.is_subset(old))
            && old.intersection(new).all(|source| !replaced_rows.contains(source))
    })
}

/// Replaces `redirects` by one for each table and scope, if they are too many for an entry to list.
pub(in crate::merge) fn limit_redirects(history: &History, redirects: &mut Vec<Redirect>) {
    if redirects.len() > history.bulk_row_count || encode(redirects).len() > BULK_BYTE_COUNT {
        for (table, scope) in
            BTreeSet::from_iter(redirects.drain(..).map(|it| (it.table, it.scope)))
        {
            redirects.push(Redirect { table, key: None, scope, causes: Vec::new() });
        }
    }
}

/// Returns whether `position` is the name or the path of a member of a JSON object in `cells`.
/// Unlike an index, that does not shift.
fn is_member_name(position: &Value, cells: &Row) -> bool {
    let Value::Text(position) = position else { return false };
    if position.starts_with("$.") {
        return !position.contains('[');
    }
    let name = format!("\"{position}\"");
    cells.iter().any(|cell| {
        matches!(cell, Value::Json(text) | Value::Text(text)
            if text.split(&name).skip(1).any(|rest| rest.trim_start().starts_with(':')))
    })
}

/// Returns whether two lists of columns differ at most in their order.
pub(in crate::merge) fn is_same_key(left: &[ColumnId], right: &[ColumnId]) -> bool {
    left.iter().sorted().eq(right.iter().sorted())
}

fn create_key(
    table: &TableSchema,
    row: &RowId,
    cells: &Row,
    columns: &[ColumnId],
) -> RedirectedKey {
    let values = table.get_column_indexes(columns).map(|index| cells[index].clone());
    RedirectedKey { row: row.key.clone(), cells: columns.iter().copied().zip(values).collect() }
}
