//! Compares the rows that a migration copies without lineage, before and after a merge.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_migrate::SourceSets;
use anabranch_table::{Key, RowId, SchemaVersion, TableId};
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
    pub(super) fn visit_untraced_copies(
        self,
        mut visit: impl FnMut(UntracedCopy) -> Result<()>,
    ) -> Result<()> {
        let Self { history, before, after, version } = self;
        let (Some(old_run), Some(run)) = (before.get_run(version), after.get_run(version)) else {
            return Ok(());
        };
        let (plan, previous) = (history.get_plan(after, version)?, SchemaVersion(version.0 - 1));
        let (context, mut differences) = (history.get_context(), Vec::new());
        for &table in plan.previous_schema().tables.keys() {
            if self.has_changed_base_rows(plan.get_data_flow().list_untraced_targets(table))? {
                let old_rows = before.get_state(previous)?.get_head_tree(table);
                let rows = after.get_state(previous)?.get_head_tree(table);
                let changes = old_rows.diff(history.get_nodes(), &rows);
                differences.push(changes.map_ok(move |it| RowId { table, key: Key(it.key) }));
            }
        }
        for sources in &differences.into_iter().flatten().chunks(BATCH_ROW_COUNT) {
            let sources: Vec<_> = sources.try_collect()?;
            let mut copies = BTreeMap::<_, [Option<SourceSets>; 2]>::new();
            for (index, run) in [old_run, run].into_iter().enumerate() {
                for (row, sets) in plan.get_passage(context, run)?.find_untraced_copies(&sources)? {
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
        Ok(())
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
