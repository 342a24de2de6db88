//! Keeps the runs of a branch's migrations in step with its stored results, which are the truth.
//!
//! A migration is *irreproducible* if this release refuses it, or computes another base or schema
//! than the branch stores. The branch then holds both of its versions but no run. Such a migration is
//! never computed again, so a late commit can pass it only in the tables that it leaves alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{SchemaVersion, Snapshot, TableId};
use anabranch_tree::{Direction, NodeStore};

use crate::branch::{VersionState, collect_lineage_trees, collect_rows_trees, has_equal_trees};
use crate::effect::{BaseEffect, VersionEffect};
use crate::{Branch, Commit, Entry, History, HistoryError, Result};

impl Branch {
    /// Returns the held versions whose migrations have turned out to be irreproducible.
    pub fn list_irreproducible_versions(&self) -> impl Iterator<Item = SchemaVersion> {
        let states = self.versions.iter().skip(1);
        states.filter(|(_, state)| state.run.is_none()).map(|(&version, _)| version)
    }

    /// Copies into the base of the irreproducible `version` those tables of the previous head that
    /// have changed since `earlier`. None of them may be an input of the migration.
    pub(crate) fn bypass_migration(
        &mut self,
        nodes: &NodeStore,
        earlier: &Self,
        version: SchemaVersion,
    ) -> Result<()> {
        let previous = SchemaVersion(version.0 - 1);
        let (old_state, state) = (earlier.get_state(previous)?, self.get_state(previous)?.clone());
        let base = &mut self.get_state_mut(version)?.base;
        for &table in old_state.head.keys().chain(state.head.keys()).collect::<BTreeSet<_>>() {
            let (old_rows, rows) = (old_state.get_head_tree(table), state.get_head_tree(table));
            if !old_rows.has_equal_entries(nodes, &rows)? {
                let replaced = base.insert(table, rows.compact(nodes)?.into()).unwrap_or_default();
                assert!(
                    old_rows.has_equal_entries(nodes, &replaced)?,
                    "table {table} is an input of migration {version}"
                );
            }
        }
        base.retain(|_, rows| !rows.is_empty());
        Ok(())
    }
}

impl History {
    /// Returns `branch` with every held run propagated to the head of its input version, or
    /// discarded if its migration is irreproducible. Replay leaves runs behind and a merge needs
    /// them current, so calling this early shortens the merge.
    ///
    /// A run of an earlier release is computed again in full. That is the one check of its migration.
    pub fn refresh_runs(&self, branch: &Branch) -> Result<Branch> {
        self.refresh_selected_runs(branch, true)
    }

    /// Like [`Self::refresh_runs`]. Unless `includes_outdated`, runs of an earlier release stay.
    pub(crate) fn refresh_selected_runs(
        &self,
        branch: &Branch,
        includes_outdated: bool,
    ) -> Result<Branch> {
        let mut refreshed = branch.clone();
        for (&version, state) in &branch.versions {
            let Some(run) = &state.run else { continue };
            let run = match self.get_plan(branch, version)? {
                plan if plan.is_refused() => None,
                plan if !includes_outdated && !plan.is_current(run) => continue,
                plan => {
                    refreshed.compact_head(self.get_nodes(), plan.previous_schema().version)?;
                    let run = self.reproduce_base(&refreshed, &plan, run)?;
                    // The run has the canonical trees that a compaction of the base would build.
                    if let Some(run) = run.as_ref().filter(|_| branch.has_base_deltas(version)) {
                        refreshed.set_run(&plan, run.clone())?;
                    }
                    run
                }
            };
            refreshed.replace_run(version, run);
        }
        Ok(refreshed)
    }

    /// Returns the versions that a clone must copy: those that `branch` has marked as
    /// irreproducible, and those of `pending` that are refused. The latter may be unmarked, because
    /// their check has not finished or their previous version is retired.
    pub fn list_copied_versions(
        &self,
        branch: &Branch,
        pending: impl IntoIterator<Item = SchemaVersion>,
    ) -> Result<Vec<SchemaVersion>> {
        let mut versions = BTreeSet::from_iter(branch.list_irreproducible_versions());
        for version in pending {
            if self.get_plan(branch, version)?.is_refused() {
                versions.insert(version);
            }
        }
        Ok(Vec::from_iter(versions))
    }

    /// Returns the tables to which the migrations up to `version` have given other rows on `left` than
    /// on `right`. Both must have the same chain. Returns none unless both hold that version.
    pub fn list_different_bases(
        &self,
        left: &Branch,
        right: &Branch,
        version: SchemaVersion,
    ) -> Result<BTreeSet<TableId>> {
        let Some((left_state, right_state)) =
            left.versions.get(&version).zip(right.versions.get(&version))
        else {
            return Ok(BTreeSet::new());
        };
        let schemas = [self.get_schema(left, version)?, self.get_schema(right, version)?];
        let mut tables = BTreeSet::new();
        for &table in schemas[0].tables.keys() {
            // Equal trees decode to other rows if an added column has another value.
            let [left_values, right_values] = schemas.each_ref().map(|schema| {
                let columns = schema.get_table(table).into_iter().flat_map(|it| &it.columns);
                columns.map(|column| &column.absent_value)
            });
            let [left_rows, right_rows] =
                [left_state, right_state].map(|it| it.get_base_tree(table));
            if left_values.ne(right_values)
                || !left_rows.has_equal_entries(self.get_nodes(), &right_rows)?
            {
                tables.insert(table);
            }
        }
        Ok(tables)
    }

    /// Returns whether `branch` holds a run whose migration this release has yet to check.
    pub fn has_outdated_runs(&self, branch: &Branch) -> Result<bool> {
        for (&version, state) in &branch.versions {
            if state.run.is_some() && self.find_current_run(branch, version)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the run of the migration to `version` with its plan, if this release computed it.
    pub(crate) fn find_current_run<'a>(
        &self,
        branch: &'a Branch,
        version: SchemaVersion,
    ) -> Result<Option<(Arc<Plan>, &'a MigrationRun)>> {
        let Some(run) = branch.get_run(version) else { return Ok(None) };
        let plan = self.get_plan(branch, version)?;
        Ok(plan.is_current(run).then_some((plan, run)))
    }

    /// Returns a run that outputs the stored base and lineage, if `plan` has one.
    fn reproduce_base(
        &self,
        branch: &Branch,
        plan: &Plan,
        run: &MigrationRun,
    ) -> Result<Option<MigrationRun>> {
        let (version, context) = (plan.schema().version, self.get_context());
        let input = self.get_head_at(branch, plan.previous_schema().version)?;
        if plan.is_current(run)
            && Some(run.get_input_root()) == input.get_root_hash()
            && !branch.has_base_deltas(version)
        {
            return Ok(Some(run.clone()));
        }
        if self.get_record(branch, version)?.lineage_map != *plan.lineage_map() {
            return Ok(None);
        }
        let base = &branch.get_state(version)?.base;
        let lineage = branch.lineage.get(&version).cloned().unwrap_or_default();
        let select_equal = |result: anabranch_migrate::Result<MigrationRun>| match result {
            Err(error) if matches!(error.get_code(), ErrorCode::Constraint | ErrorCode::Sql) => {
                Ok(None)
            }
            result => {
                let (nodes, run) = (self.get_nodes(), result?);
                let is_equal =
                    has_equal_trees(nodes, &collect_rows_trees(run.get_output_tables()), base)?
                        && has_equal_trees(nodes, &collect_lineage_trees(&run), &lineage)?;
                Ok::<_, HistoryError>(is_equal.then_some(run))
            }
        };
        Ok(match select_equal(plan.propagate(context, run, &input))? {
            // The result is final, so it must not rest on a run that may be damaged.
            None if plan.is_current(run) => select_equal(plan.run(context, &input))?,
            run => run,
        })
    }

    /// Replays the entries of `log` from the tip of `start` to `last_index`, and computes their
    /// migrations. Fails with [`HistoryError::DivergedMigration`] at the first that has another result
    /// than its entry. It ends at a migration that this release refuses, which no remote computes.
    pub fn verify_upgrades(&self, start: &Branch, log: &Branch, last_index: u64) -> Result<()> {
        let history = self.with_nodes(&self.get_nodes().with_eager_edits());
        let (nodes, mut branch) = (history.get_nodes(), start.clone());
        for batch in
            log.read_entry_batches(nodes, start.tip.index + 1..=last_index, Direction::Forward)?
        {
            for group in batch?.chunk_by(|a, b| a.upgrades.is_empty() && b.upgrades.is_empty()) {
                let Some(file) = group[0].upgrades.first() else {
                    branch = history.apply_entries(&branch, group)?;
                    continue;
                };
                let plan = match history.compile_plan(&branch, file) {
                    Err(HistoryError::Migrate(_)) => return Ok(()),
                    plan => plan?,
                };
                let run = match plan.run(history.get_context(), &history.get_head(&branch)?) {
                    Err(error)
                        if matches!(error.get_code(), ErrorCode::Constraint | ErrorCode::Sql) =>
                    {
                        let (version, cause) = (file.version, error.to_string());
                        return Err(HistoryError::DivergedMigration { version, cause });
                    }
                    run => run?,
                };
                branch = match history.apply_upgrade(&branch, &group[0], &run) {
                    Err(error @ HistoryError::HashMismatch { .. }) => {
                        let (version, cause) = (file.version, error.to_string());
                        return Err(HistoryError::DivergedMigration { version, cause });
                    }
                    upgraded => upgraded?,
                };
                branch.release_versions_below(file.version);
            }
            branch.spill_trees(nodes)?;
        }
        Ok(())
    }

    /// Appends to `branch` an entry that upgrades it without computing anything. `published` is a
    /// state of the remote, on the same chain, at the upgrade entry of the next live version.
    ///
    /// The tables that the migration leaves alone keep the rows of `branch`, unless its version is
    /// retired. All others take the rows of `published`.
    pub fn adopt_version(&self, branch: &Branch, published: &Branch, time: i64) -> Result<Branch> {
        let (previous, version) = (branch.get_version(), published.get_version());
        let (mut entry, mut adopted) = (Entry::new(branch, time), branch.clone());
        for version in (previous.0 + 1..=version.0).map(SchemaVersion) {
            let record = self.get_record(published, version)?;
            self.append_record(&mut adopted, &record)?;
            adopted.versions.insert(version, VersionState::default());
            entry.upgrades.push(record.file.clone());
        }
        let mut head = self.get_head(published)?;
        if previous < published.first_live_version {
            adopted.retire(SchemaVersion(published.first_live_version.0 - 1));
        } else {
            let plan = self.get_plan(published, version)?;
            for &table in plan.previous_schema().tables.keys() {
                if !plan.get_data_flow().is_input(table) {
                    let rows = branch.get_state(previous)?.get_head_tree(table);
                    head.replace_rows(self.get_context(), table, rows.compact(self.get_nodes())?)?;
                }
            }
        }
        let tables = head.compact(self.get_nodes())?;
        let head = Snapshot::from_canonical(head.schema, &tables);
        let (root_hash, base) = (head.get_root_hash(), collect_rows_trees(&tables));
        adopted.versions.insert(version, VersionState { head: head.tables, base, run: None });
        adopted.set_lineage(version, published.lineage.get(&version).cloned().unwrap_or_default());
        let base = Some(BaseEffect::from_new_version(
            adopted.compute_base_hash(self.get_nodes(), version)?,
        ));
        let (head, observers) = Default::default();
        entry.effects.push(VersionEffect { version, root_hash, head, base, observers });
        adopted.append_entries(self.get_nodes(), &[entry])?;
        Ok(adopted)
    }

    /// Fails if `branch` can never accept `commit`: it writes to a retired version, or its writes
    /// can reach an input of an irreproducible migration whose versions `branch` holds.
    pub fn require_deliverable(&self, branch: &Branch, commit: &Commit) -> Result<()> {
        let Some(oldest) = commit.get_oldest_written_version() else { return Ok(()) };
        if oldest < branch.first_live_version {
            return Err(HistoryError::RetiredVersion(oldest));
        }
        let Some(last) = branch.list_irreproducible_versions().last() else { return Ok(()) };
        let mut tables = BTreeSet::new();
        for previous in (oldest.0..last.0).map(SchemaVersion) {
            let changesets = commit.list_affected_changesets().filter(|it| it.version == previous);
            tables.extend(changesets.flat_map(|it| &it.tables).map(|(table, _)| *table));
            let version = SchemaVersion(previous.0 + 1);
            let plan = self.get_plan(branch, version)?;
            if branch.list_irreproducible_versions().any(|other| other == version) {
                self.require_no_input(branch, version, &plan, &tables)?;
            } else {
                plan.get_data_flow().add_dependent_tables(&mut tables);
            }
        }
        Ok(())
    }

    /// Returns the tables whose rows the migration to the held `version` has changed. Its input must be held too.
    pub fn list_changed_tables(
        &self,
        branch: &Branch,
        version: SchemaVersion,
    ) -> Result<Vec<TableId>> {
        let (input, output) =
            (branch.get_state(SchemaVersion(version.0 - 1))?, branch.get_state(version)?);
        let mut tables = Vec::new();
        for &table in self.get_schema(branch, version)?.tables.keys() {
            let base = output.get_base_tree(table);
            if !input.get_head_tree(table).has_equal_entries(self.get_nodes(), &base)? {
                tables.push(table);
            }
        }
        Ok(tables)
    }

    fn require_no_input(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        plan: &Plan,
        tables: &BTreeSet<TableId>,
    ) -> Result<()> {
        let previous = SchemaVersion(version.0 - 1);
        let (input, output) = (branch.get_state(previous)?, branch.get_state(version)?);
        let schema = self.get_schema(branch, previous)?;
        for table in tables.iter().filter_map(|&table| schema.get_table(table)) {
            let base = output.get_base_tree(table.id);
            // The earlier release may have changed a table that this one would leave alone.
            if plan.get_data_flow().is_input(table.id)
                || !input.get_head_tree(table.id).has_equal_entries(self.get_nodes(), &base)?
            {
                let table = table.name.clone();
                return Err(HistoryError::IrreproducibleMigration { version, table });
            }
        }
        Ok(())
    }
}
