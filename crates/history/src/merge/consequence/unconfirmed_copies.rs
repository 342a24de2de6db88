//! Records which copies without lineage have kept their sources through the late commits of one merge.

use std::collections::BTreeSet;

use anabranch_table::{Key, RowId, TableId};

use super::ConsequenceCheck;
use crate::effect::{Redirect, RedirectScope, RedirectedKey};
use crate::{History, Result};

/// The copies without lineage in the base of one version.
#[derive(Clone, Default)]
pub(super) struct UnconfirmedCopies {
    /// The tables that may have some.
    tables: BTreeSet<TableId>,
    /// Those that the merge removes, or that may have another source.
    pub rows: BTreeSet<RowId>,
    /// Whether `rows` are too many to list.
    is_unlisted: bool,
}

impl UnconfirmedCopies {
    /// Advances to the version of `check`. The keys of `replaced_rows`, which belong to the version before it,
    /// have passed to other rows.
    pub fn pass_migration(
        &mut self,
        ConsequenceCheck { history, before, after, version }: ConsequenceCheck,
        mut replaced_rows: BTreeSet<RowId>,
    ) -> Result<()> {
        let (plan, max_count) = (history.get_plan(after, version)?, history.bulk_row_count);
        let (data_flow, tables) = (plan.get_data_flow(), plan.schema().tables.keys());
        data_flow.add_dependent_tables(&mut self.tables);
        self.tables.extend(tables.filter(|&&it| data_flow.find_untraced_sources(it).is_some()));
        let runs = before.get_run(version).zip(after.get_run(version));
        let Some((old_run, run)) = runs.filter(|_| !self.tables.is_empty() && !self.is_unlisted)
        else {
            return Ok(());
        };
        replaced_rows.append(&mut self.rows);
        let [old, new] = [old_run, run].map(|run| plan.get_passage(history.get_context(), run));
        let rows = new?.list_unconfirmed_rows(&old?, replaced_rows, max_count)?;
        (self.is_unlisted, self.rows) = (rows.is_none(), rows.unwrap_or_default());
        self.rows.retain(|row| self.tables.contains(&row.table));
        for &table in &self.tables {
            let [old, new] = [before, after].map(|it| it.get_state(version));
            for difference in
                old?.get_base_tree(table).diff(history.get_nodes(), &new?.get_base_tree(table))
            {
                let difference = difference?;
                if difference.after.is_none() {
                    self.rows.insert(RowId { table, key: Key(difference.key) });
                    self.is_unlisted |= self.rows.len() > max_count;
                }
                if self.is_unlisted {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Adds the record of the present version to its other `redirects`.
    pub fn append_redirects(&self, history: &History, redirects: &mut Vec<Redirect>) {
        let create_redirect =
            |table, key, scope| Redirect { table, key, scope, causes: Vec::new() };
        let count = redirects.len() + self.rows.len() + self.tables.len();
        let is_listed =
            !self.is_unlisted && (self.rows.is_empty() || count <= history.bulk_row_count);
        for RowId { table, key } in self.rows.iter().filter(|_| is_listed) {
            let key = RedirectedKey { row: key.clone(), cells: Vec::new() };
            redirects.push(create_redirect(*table, Some(key), RedirectScope::Unconfirmed));
        }
        let scope = if is_listed { RedirectScope::Confirmed } else { RedirectScope::Unconfirmed };
        redirects.extend(self.tables.iter().map(|&table| create_redirect(table, None, scope)));
    }
}
