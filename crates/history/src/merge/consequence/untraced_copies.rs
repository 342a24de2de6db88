//! Compares the rows that a migration copies without lineage, before and after a merge.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_migrate::SourceSets;
use anabranch_table::{RowId, SchemaVersion, TableId, diff_rows};
use itertools::Itertools;

use super::ConsequenceCheck;
use crate::Result;

/// The number of changed rows whose copies are found together.
const BATCH_ROW_COUNT: usize = 1 << 16;

/// A base row that the merge changes or removes, and that is a copy of a changed row of the previous
/// version. The sources are `None` in a state where the row is absent or has only unchanged ones.
pub(super) struct UntracedCopy {
    pub row: RowId,
    pub is_removed: bool,
    pub old_sources: Option<SourceSets>,
    pub new_sources: Option<SourceSets>,
}

impl ConsequenceCheck<'_> {
    /// An update that writes no selecting column leaves each copy with its source, and counts as a
    /// change only if the row `is_replaced`. `includes_possible` adds the copies that may have another source.
    pub(super) fn visit_untraced_copies(
        self,
        includes_possible: bool,
        is_replaced: impl Fn(&RowId) -> Result<bool>,
        mut visit: impl FnMut(UntracedCopy) -> Result<()>,
    ) -> Result<()> {
        let Self { history, before, after, version } = self;
        let (Some(old_run), Some(run)) = (before.get_run(version), after.get_run(version)) else {
            return Ok(());
        };
        let (plan, previous) = (history.get_plan(after, version)?, SchemaVersion(version.0 - 1));
        let (context, data_flow) = (history.get_context(), plan.get_data_flow());
        let (selecting, mut differences) = (data_flow.list_selecting_columns(), Vec::new());
        let (mut has_changed_copies, mut has_changed_ranking) = (false, false);
        let mut replaced_rows = BTreeSet::new();
        for table in plan.previous_schema().tables.values() {
            let old_rows = before.get_state(previous)?.get_head_tree(table.id);
            let rows = after.get_state(previous)?.get_head_tree(table.id);
            let columns = table.columns.iter().map(|column| column.id);
            let columns = columns.filter(|&it| selecting.contains(&(table.id, it))).collect_vec();
            // A ranking can give a copy to another row without changing its cells.
            if includes_possible && data_flow.has_ranked_copies(table.id) {
                for change in diff_rows(history.get_nodes(), table, &old_rows, &rows) {
                    let change = change?;
                    let (is_update, row) = (
                        change.before.is_some() && change.after.is_some(),
                        RowId { table: table.id, key: change.key.clone() },
                    );
                    has_changed_ranking |= !is_update || change.affects_columns(table, &columns);
                    if is_update && is_replaced(&row)? {
                        replaced_rows.insert(row);
                        has_changed_ranking = true;
                    }
                }
            }
            if self.has_changed_base_rows(data_flow.list_untraced_targets(table.id))? {
                has_changed_copies = true;
                let is_replaced = &is_replaced;
                let changes = diff_rows(history.get_nodes(), table, &old_rows, &rows);
                differences.push(changes.map(move |change| -> Result<_> {
                    let change = change?;
                    let is_selecting = change.affects_columns(table, &columns);
                    let row = RowId { table: table.id, key: change.key };
                    Ok((is_selecting || is_replaced(&row)?).then_some(row))
                }));
            }
        }
        let (old_passage, passage) =
            (plan.get_passage(context, old_run)?, plan.get_passage(context, run)?);
        let mut changed_rows = differences.into_iter().flatten().flatten_ok();
        let mut lookups = (has_changed_copies || has_changed_ranking).then_some(&old_passage);
        loop {
            let sources: Vec<_> = changed_rows.by_ref().take(BATCH_ROW_COUNT).try_collect()?;
            if sources.is_empty() && lookups.is_none() {
                return Ok(());
            }
            let mut copies = BTreeMap::<_, [Option<SourceSets>; 2]>::new();
            let old_copies = old_passage.find_untraced_copies(&sources, None, None)?;
            let new_copies = passage.find_untraced_copies(
                &sources,
                lookups.take(),
                includes_possible.then_some(&replaced_rows),
            )?;
            for (index, found) in [old_copies, new_copies].into_iter().enumerate() {
                for (row, sets) in found {
                    copies.entry(row).or_default()[index] = Some(sets);
                }
            }
            for (row, [old_sources, new_sources]) in copies {
                let old_cells = history.get_base_row(before, version, &row)?;
                let cells = history.get_base_row(after, version, &row)?;
                let is_reranked =
                    has_changed_ranking && new_sources.as_ref().is_some_and(|sets| sets.is_empty());
                if old_cells.is_some() && (old_cells != cells || is_reranked) {
                    let is_removed = cells.is_none();
                    visit(UntracedCopy { row, is_removed, old_sources, new_sources })?;
                }
            }
        }
    }

    /// Returns whether the merge changes or removes a base row of `tables`.
    fn has_changed_base_rows(self, tables: BTreeSet<TableId>) -> Result<bool> {
        for table in tables {
            let old_rows = self.before.get_state(self.version)?.get_base_tree(table);
            let rows = self.after.get_state(self.version)?.get_base_tree(table);
            for difference in old_rows.diff(self.history.get_nodes(), &rows) {
                if difference?.before.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
