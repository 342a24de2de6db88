//! Checks UNIQUE constraints and foreign keys by scanning indexes.
//!
//! Equal cells are adjacent in an index, so a scan sees each distinct value once. The tasks only
//! collect candidates; the row-by-row checker confirms and describes them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use anabranch_tree::bulk::Stage;
use anabranch_tree::{BulkContext, Direction, LayeredCursor, LayeredTree};
use smallvec::SmallVec;

use crate::constraints::Checker;
use crate::key::split_key_cell;
use crate::scan::list_positions;
use crate::schema::is_permutation;
use crate::{
    AccessPath, ForeignKey, Index, Result, RowId, Snapshot, TableError, TableId, TableSchema,
    Value, Violation, ViolationKind, decode_key_cells, diff_rows, find_violations, split_key_cells,
};

/// Checking a changed row costs about as much as scanning this many index entries in parallel.
const ROW_CHECK_COST: u64 = 256;
const MIN_ROW_CHECK_COUNT: u64 = 4096;
const BATCH_SIZE: usize = 4096;
const BATCH_BYTES: usize = 4 << 20;

/// Returns at most `limit` violations that the change of the primary tree of `table` from `before`
/// to its tree in `after` causes. The cost follows the difference, up to that of
/// [`find_table_violations`], which also reports violations that `before` already had.
pub fn find_bulk_violations(
    context: &BulkContext,
    after: &Snapshot,
    table: TableId,
    before: &LayeredTree,
    limit: usize,
) -> Result<Vec<Violation>> {
    let (schema, rows) = (after.schema.require_table(table)?, after.get_rows_tree(table));
    let mut violations = Vec::new();
    if !schema.has_key_constraints() && after.schema.list_references_to(table).next().is_none() {
        return Ok(violations);
    }
    let max_change_count = (rows.len() / ROW_CHECK_COST).max(MIN_ROW_CHECK_COUNT);
    let mut changes = diff_rows(context.nodes(), schema, before, &rows);
    let mut change_count = 0;
    while violations.len() < limit {
        let (mut batch, mut size) = (Vec::new(), 0);
        while batch.len() < BATCH_SIZE
            && size < BATCH_BYTES
            && let Some(change) = changes.next()
        {
            size += batch.push_mut(change?).get_size();
        }
        change_count += batch.len() as u64;
        if batch.is_empty() {
            break;
        } else if change_count.max(rows.len().abs_diff(before.len())) > max_change_count {
            let mut violations = find_table_violations(context, after, table, limit)?;
            add_former_parents(context, after, schema, before, &mut violations)?;
            return Ok(violations);
        }
        for violation in find_violations(context.nodes(), after, table, &batch)? {
            if violations.len() < limit && !violations.contains(&violation) {
                violations.push(violation);
            }
        }
    }
    Ok(violations)
}

/// Adds to each of the scanned `violations` of a reference to a UNIQUE value of `parent` the row that
/// had this value in `before`, as the check of single rows does.
fn add_former_parents(
    context: &BulkContext,
    after: &Snapshot,
    parent: &TableSchema,
    before: &LayeredTree,
    violations: &mut [Violation],
) -> Result<()> {
    let nodes = context.nodes();
    for (child, key) in after.schema.list_references_to(parent.id) {
        if is_permutation(&parent.primary_key, &key.parent_columns) {
            continue;
        }
        let mut pending = BTreeMap::new();
        for violation in violations.iter_mut().filter(|it| {
            (it.kind, it.table, &it.constraint_name)
                == (ViolationKind::ForeignKey, child.id, &key.name)
        }) {
            if let Some(row) = after.get_row(nodes, child.id, &violation.rows[0].key)? {
                let values = child.get_column_indexes(&key.columns).map(|it| row[it].clone());
                pending.insert(Vec::from_iter(values), violation);
            }
        }
        let mut changes = diff_rows(nodes, parent, before, &after.get_rows_tree(parent.id));
        while !pending.is_empty()
            && let Some(change) = changes.next().transpose()?
        {
            let Some(row) = change.before else { continue };
            let values = parent.get_column_indexes(&key.parent_columns).map(|it| row[it].clone());
            if let Some(violation) = pending.remove(&Vec::from_iter(values)) {
                violation.rows.push(RowId { table: parent.id, key: change.key });
            }
        }
    }
    Ok(())
}

/// Returns at most `limit` violations of the unique indexes of `table`, of its foreign keys, and of
/// the foreign keys that refer to it.
pub fn find_table_violations(
    context: &BulkContext,
    snapshot: &Snapshot,
    table: TableId,
    limit: usize,
) -> Result<Vec<Violation>> {
    let mut scanner = ConstraintScanner::new(context, snapshot, limit);
    scanner.scan_table(snapshot.schema.require_table(table)?)?;
    for (child, foreign_key) in snapshot.schema.list_references_to(table) {
        if child.id != table {
            scanner.scan_foreign_key(child, foreign_key)?;
        }
    }
    Ok(scanner.violations)
}

/// Collects violations up to a limit. Which ones it finds does not depend on the number of tasks.
pub(super) struct ConstraintScanner<'a> {
    context: &'a BulkContext,
    checker: Checker<'a>,
    limit: usize,
    pub violations: Vec<Violation>,
}

impl<'a> ConstraintScanner<'a> {
    pub fn new(context: &'a BulkContext, snapshot: &'a Snapshot, limit: usize) -> Self {
        let checker = Checker::new(context.nodes(), snapshot);
        Self { context, checker, limit, violations: Vec::new() }
    }

    /// Checks the constraints that `table` declares.
    pub fn scan_table(&mut self, table: &TableSchema) -> Result<()> {
        for index in table.indexes.iter().filter(|index| index.is_unique) {
            self.scan_unique_index(table, index)?;
        }
        table.foreign_keys.iter().try_for_each(|key| self.scan_foreign_key(table, key))
    }

    fn scan_unique_index(&mut self, table: &TableSchema, index: &Index) -> Result<()> {
        let tree = self.checker.snapshot.get_tree(table.id, AccessPath::Index(index.id));
        // The first value of a task may also be the last of the previous task.
        let candidates = self.find_candidates(&index.name, &tree, index.columns.len(), || {
            let mut is_first = true;
            move |_: &[u8], is_repeat| Ok(std::mem::take(&mut is_first) || is_repeat)
        })?;
        self.confirm(candidates, |checker, values| checker.check_unique(table, index, &values))
    }

    fn scan_foreign_key(&mut self, child: &TableSchema, key: &ForeignKey) -> Result<()> {
        let Checker { nodes, snapshot, .. } = self.checker;
        let parent = snapshot.schema.require_table(key.parent_table)?;
        let (child_path, child_columns) = child.require_prefix_path(&key.columns)?;
        let (parent_path, parent_columns) = parent.require_prefix_path(&key.parent_columns)?;
        // Where each column of the foreign key, and of the parent's tree, is in a child entry.
        let positions: Vec<_> = list_positions(child_columns, &key.columns).collect();
        let parent_positions: &Vec<_> =
            &list_positions(&key.parent_columns, parent_columns).map(|i| positions[i]).collect();
        let parent_tree = snapshot.get_tree(parent.id, parent_path);
        let child_tree = snapshot.get_tree(child.id, child_path);
        let candidates = self.find_candidates(&key.name, &child_tree, key.columns.len(), || {
            let mut parents = parent_tree.scan(nodes);
            move |cells: &[u8], is_repeat: bool| {
                Ok(!is_repeat && !contains_cells(&mut parents, cells, parent_positions)?)
            }
        })?;
        self.confirm(candidates, |checker, values| {
            let values: Vec<_> = positions.iter().map(|&i| values[i].clone()).collect();
            checker.check_reference(child, key, &values, None)
        })
    }

    /// Returns the values of the first `cell_count` cells of `tree` that a predicate selects.
    /// `create_predicate` makes one for each task. It receives the cells of each entry without a
    /// NULL, and whether they equal those of the entry before.
    fn find_candidates<P: FnMut(&[u8], bool) -> Result<bool>>(
        &self,
        constraint_name: &str,
        tree: &LayeredTree,
        cell_count: usize,
        create_predicate: impl Fn() -> P + Sync,
    ) -> Result<BTreeSet<Vec<u8>>> {
        let stage = Stage::new(format!("check {constraint_name}"));
        let output = self.context.start_job().scan_tree(&stage, tree, |entries, _| {
            let mut is_candidate = create_predicate();
            let (mut candidates, mut previous) = (Vec::<Vec<u8>>::new(), Vec::new());
            while candidates.len() <= self.limit
                && let Some(entry) = entries.next_key()?
            {
                let (cells, _, has_null) = split_key_cells(entry, cell_count)?;
                if !has_null
                    && is_candidate(cells, cells == previous)?
                    && candidates.last().is_none_or(|last| last != cells)
                {
                    candidates.push(cells.to_vec());
                }
                cells.clone_into(&mut previous);
            }
            Ok::<_, TableError>(candidates)
        })?;
        Ok(output.results.into_iter().flatten().collect())
    }

    fn confirm(
        &mut self,
        candidates: BTreeSet<Vec<u8>>,
        check: impl Fn(&Checker<'_>, Vec<Value>) -> Result<Option<Violation>>,
    ) -> Result<()> {
        for cells in candidates {
            if self.violations.len() < self.limit {
                self.violations.extend(check(&self.checker, decode_key_cells(&cells)?)?);
            }
        }
        Ok(())
    }
}

/// Returns whether an entry of `parents` starts with the `cells` at `positions`.
fn contains_cells(
    parents: &mut LayeredCursor,
    mut cells: &[u8],
    positions: &[usize],
) -> Result<bool> {
    let mut split_cells = SmallVec::<[&[u8]; 4]>::new();
    while !cells.is_empty() {
        let cell;
        (cell, cells) = split_key_cell(cells)?;
        split_cells.push(cell);
    }
    let mut prefix = SmallVec::<[u8; 64]>::new();
    positions.iter().for_each(|&position| prefix.extend_from_slice(split_cells[position]));
    parents.seek(Bound::Included(&prefix), Bound::Unbounded, Direction::Forward);
    Ok(parents.next_key()?.is_some_and(|entry| entry.starts_with(&prefix)))
}
