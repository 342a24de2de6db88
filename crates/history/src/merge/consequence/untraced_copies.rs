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
    /// An update that writes no selecting column leaves each copy with its source. `replaced_rows` are the
    /// rows of the previous version whose keys have passed to other rows.
    pub(super) fn visit_untraced_copies(
        self,
        replaced_rows: &BTreeSet<RowId>,
        mut visit: impl FnMut(UntracedCopy) -> Result<()>,
    ) -> Result<()> {
        let Self { history, before, after, version } = self;
        let (Some(old_run), Some(run)) = (before.get_run(version), after.get_run(version)) else {
            return Ok(());
        };
        let (plan, previous) = (history.get_plan(after, version)?, SchemaVersion(version.0 - 1));
        let (context, data_flow) = (history.get_context(), plan.get_data_flow());
        let (selecting, mut differences) = (data_flow.list_selecting_columns(), Vec::new());
        for table in plan.previous_schema().tables.values() {
            let old_rows = before.get_state(previous)?.get_head_tree(table.id);
            let rows = after.get_state(previous)?.get_head_tree(table.id);
            let columns = table.columns.iter().map(|column| column.id);
            let columns = columns.filter(|&it| selecting.contains(&(table.id, it))).collect_vec();
            if self.has_changed_base_rows(data_flow.list_untraced_targets(table.id))? {
                let changes = diff_rows(history.get_nodes(), table, &old_rows, &rows)
                    .filter_ok(move |change| change.affects_columns(table, &columns));
                differences.push(changes.map_ok(|it| RowId { table: table.id, key: it.key }));
            }
        }
        let (old_passage, passage) =
            (plan.get_passage(context, old_run)?, plan.get_passage(context, run)?);
        let mut lookups = (!differences.is_empty()).then_some(&old_passage);
        let mut changed_rows = differences.into_iter().flatten();
        loop {
            let mut sources: Vec<_> = changed_rows.by_ref().take(BATCH_ROW_COUNT).try_collect()?;
            sources.extend(replaced_rows.iter().filter(|_| lookups.is_some()).cloned());
            if sources.is_empty() && lookups.is_none() {
                return Ok(());
            }
            let mut copies = BTreeMap::<_, [Option<SourceSets>; 2]>::new();
            let old_copies = old_passage.find_untraced_copies(&sources, None)?;
            let new_copies = passage.find_untraced_copies(&sources, lookups.take())?;
            for (index, found) in [old_copies, new_copies].into_iter().enumerate() {
                for (row, sets) in found {
                    copies.entry(row).or_default()[index] = Some(sets);
                }
            }
            for (row, [old_sources, new_sources]) in copies {
                let old_cells = history.get_base_row(before, version, &row)?;
                let cells = history.get_base_row(after, version, &row)?;
                if old_cells.is_some() && old_cells != cells {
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
