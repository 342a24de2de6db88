//! Keeps the indexes of a step's table in line with its rows, and verifies the keys that they serve.

use anabranch_base::ErrorCode;
use anabranch_table::{
    AccessPath, IndexId, TableTrees, Violation, ViolationKind, build_indexes,
    find_table_violations, find_violations, update_indexes,
};
use anabranch_tree::Tree;

use super::failures::MAX_FAILURE_COUNT;
use super::{Failures, Previous, StepExecutor, StepResult};
use crate::Result;
use crate::run::StepState;
use crate::step::{Cell, Operation, Producer};

impl StepExecutor<'_> {
    fn get_input_trees(&self) -> TableTrees<Tree> {
        self.tables.get(&self.step.table.id).cloned().unwrap_or_default()
    }

    /// Returns `indexes` for `rows`. `similar` holds the same indexes for rows of the same encoding.
    fn compute_indexes(
        &self,
        indexes: &[IndexId],
        rows: &Tree,
        similar: Option<&TableTrees<Tree>>,
        output: &mut TableTrees<Tree>,
    ) -> Result<()> {
        let trees = match similar {
            _ if indexes.is_empty() => return Ok(()),
            Some(similar) => {
                update_indexes(self.context, &self.step.table, indexes, similar, rows)?
            }
            None => build_indexes(self.context, &self.step.table, indexes, rows)?,
        };
        indexes.iter().for_each(|index| {
            output
                .set_tree(AccessPath::Index(*index), trees.get(index).cloned().unwrap_or_default())
        });
        Ok(())
    }

    pub(super) fn build_indexes(
        &self,
        indexes: &[IndexId],
        previous: Option<&Previous<'_>>,
    ) -> StepResult<StepState> {
        let table = &self.step.table;
        let mut trees = self.get_input_trees();
        let result = self.compute_indexes(
            indexes,
            &self.get_input_rows(),
            previous.map(Previous::get_output).as_ref(),
            &mut trees,
        );
        if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Limit) {
            // Name the rows whose entries are too long.
            self.verify_rows(&Producer::from_cells(
                table.id,
                (0..table.columns.len()).map(Cell::Source).collect(),
            ))?;
        }
        result?;
        Ok(StepState { trees: Some(trees), ..StepState::default() })
    }

    /// Returns the trees of the step's table, whose rows the step has changed to `rows`.
    pub(super) fn attach_indexes(
        &self,
        rows: Tree,
        previous: Option<&Previous<'_>>,
    ) -> Result<TableTrees<Tree>> {
        let (table, input_trees) = (&self.step.table, self.get_input_trees());
        let input_table = self.input.schema.require_table(table.id)?;
        let (mut trees, mut stale_indexes) =
            (TableTrees { rows: rows.clone(), ..TableTrees::default() }, Vec::new());
        for index in &table.indexes {
            match &self.step.operation {
                Operation::Rewrite(rewrite)
                    if !rewrite.deletes
                        && !index
                            .columns
                            .iter()
                            .any(|column| rewrite.assigned_columns.contains(column)) =>
                {
                    trees.set_tree(
                        AccessPath::Index(index.id),
                        input_trees.get_tree(AccessPath::Index(index.id)),
                    );
                }
                _ => stale_indexes.push(index.id),
            }
        }
        let keeps_encoding =
            input_table.columns == table.columns && input_table.primary_key == table.primary_key;
        let changes_all_rows =
            matches!(&self.step.operation, Operation::Rewrite(rewrite) if !rewrite.is_filtered);
        let similar = previous
            .map(Previous::get_output)
            .or((keeps_encoding && !changes_all_rows).then_some(input_trees));
        self.compute_indexes(&stale_indexes, &rows, similar.as_ref(), &mut trees)?;
        Ok(trees)
    }

    pub(super) fn verify_keys(&self) -> StepResult<StepState> {
        check_violations(find_table_violations(
            self.context,
            &self.input,
            self.step.table.id,
            MAX_FAILURE_COUNT,
        )?)
    }

    pub(super) fn propagate_key_verification(
        &self,
        previous: &Previous<'_>,
    ) -> StepResult<Option<StepState>> {
        let Some(changes) = self.list_changes(previous)? else { return Ok(None) };
        let mut violations = Vec::new();
        for (table, changes) in &changes {
            violations.extend(find_violations(self.nodes, &self.input, *table, changes)?);
        }
        violations.retain(|violation| violation.table == self.step.table.id);
        violations.sort_by(|left, right| {
            (&left.rows, &left.constraint_name).cmp(&(&right.rows, &right.constraint_name))
        });
        violations.dedup();
        // Only a change reveals the former parent behind a unique key, so a bulk run reports less.
        let names_former_parent = |violation: &Violation| {
            let mut keys = self
                .step
                .table
                .foreign_keys
                .iter()
                .filter(|key| key.name == violation.constraint_name);
            violation.kind == ViolationKind::ForeignKey
                && keys.any(|key| {
                    key.parent_columns != self.input.schema.tables[&key.parent_table].primary_key
                })
        };
        if violations.len() >= MAX_FAILURE_COUNT || violations.iter().any(names_former_parent) {
            return Ok(None);
        }
        check_violations(violations).map(Some)
    }
}

fn check_violations(violations: Vec<Violation>) -> StepResult<StepState> {
    let mut failures = Failures::default();
    violations
        .into_iter()
        .for_each(|violation| failures.add(violation.message, violation.columns, violation.rows));
    Failures::check([failures]).map(|()| StepState::default())
}
