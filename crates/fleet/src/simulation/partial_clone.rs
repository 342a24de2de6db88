//! A database in memory with only the rows that one simulated agent touches.
//!
//! No other agent writes those rows, and each migration derives a row from itself or from its own
//! comments. So a changeset that is recorded here equals the one that a whole clone would record,
//! whichever entries that clone had pulled. Memory does not depend on the size of the database.

use std::collections::BTreeSet;
use std::fmt::Write;

use anabranch_history::{
    Branch, Commit, CommitContent, LogTimeline, MergeOutcome, MergeRequest, Parent, Upgrade,
};
use anabranch_migrate::MigrationFile;
use anabranch_sql::Engine;
use anabranch_table::Snapshot;
use anyhow::{Result, bail};
use parking_lot::Mutex;

use crate::dataset::row::Row;
use crate::dataset::schema::{FINAL_VERSION, Table};
use crate::dataset::{Dataset, IssueId, Timestamp};
use crate::throughput::clients::ChainPosition;
use crate::throughput::commits::CommitFactory;
use crate::workload::edit::Edit;

pub struct PartialClone {
    pub agent: u32,
    branch: Branch,
}

impl PartialClone {
    pub fn get_version(&self) -> u32 {
        self.branch.get_version().0
    }

    pub fn get_chain_position(&self) -> ChainPosition {
        (self.branch.get_version(), self.branch.get_chain_hash())
    }
}

pub struct PartialCloneFactory {
    pub dataset: Dataset,
    commits: CommitFactory,
    comment_counts: Vec<u32>,
    migrations: Vec<MigrationFile>,
    /// Idle engines for each schema version.
    engines: [Mutex<Vec<Engine>>; FINAL_VERSION as usize],
}

impl PartialCloneFactory {
    pub fn new(dataset: Dataset, migrations: Vec<MigrationFile>) -> Self {
        let (commits, comment_counts) = (CommitFactory::new_small(), dataset.count_comments());
        Self { dataset, commits, comment_counts, migrations, engines: Default::default() }
    }

    /// Returns a clone at version 1 with the generated rows that `edits` need.
    pub fn create_clone(&self, agent: u32, edits: &[Edit]) -> Result<PartialClone> {
        let issues: BTreeSet<u64> = edits.iter().map(|edit| edit.issue).collect();
        let targets = edits.iter().filter_map(|edit| edit.dependency_target).collect();
        let mut sql = String::new();
        self.write_inserts(&mut sql, Table::Agents, [agent.into()])?;
        self.write_inserts(&mut sql, Table::Issues, &issues | &targets)?;
        self.write_inserts(&mut sql, Table::Events, edits.iter().flat_map(|it| it.events.clone()))?;
        // Only the number of an issue's comments matters.
        let comments: Vec<String> = (issues.into_iter())
            .flat_map(|issue| (0..self.comment_counts[issue as usize]).map(move |it| (issue, it)))
            .map(|(issue, index)| {
                format!("('{}', '', '', '{}')", IssueId(issue), Timestamp(index.into()))
            })
            .collect();
        write_insert(&mut sql, Table::Comments, &comments)?;
        let mut clone = PartialClone { agent, branch: Branch::default() };
        self.upgrade_clone(&mut clone, 1)?;
        self.commit_edit(&mut clone, &Edit { sql, ..Edit::default() }, Vec::new())?;
        Ok(clone)
    }

    fn write_inserts(
        &self,
        sql: &mut String,
        table: Table,
        indexes: impl IntoIterator<Item = u64>,
    ) -> Result<()> {
        let format_cell = |cell: Option<&[u8]>| {
            cell.map_or("NULL".to_owned(), |text| format!("'{}'", String::from_utf8_lossy(text)))
        };
        let format_row = |index| {
            let mut row = Row::default();
            self.dataset.generate_row(table, index, &mut row);
            format!("({})", row.iter_cells().map(format_cell).collect::<Vec<_>>().join(", "))
        };
        write_insert(sql, table, &indexes.into_iter().map(format_row).collect::<Vec<_>>())
    }

    /// Applies `edit` to `clone`, and returns it as a commit that descends from `parents`.
    pub fn commit_edit(
        &self,
        clone: &mut PartialClone,
        edit: &Edit,
        parents: Vec<Parent>,
    ) -> Result<Commit> {
        let engines = &self.engines[clone.get_version() as usize - 1];
        let engine = engines.lock().pop();
        let mut engine = engine.unwrap_or_else(|| self.commits.create_engine());
        let (content, snapshot) =
            self.commits.record_edit(&mut engine, &clone.branch, clone.agent, edit)?;
        engines.lock().push(engine);
        let commit = Commit::new(CommitContent { parents, ..content });
        clone.branch =
            self.commits.history.append_commit(&clone.branch, commit.clone(), &snapshot)?;
        clone.branch.release_log();
        Ok(commit)
    }

    pub fn upgrade_clone(&self, clone: &mut PartialClone, version: u32) -> Result<()> {
        let history = &self.commits.history;
        for file in &self.migrations[clone.get_version() as usize..version as usize] {
            let plan = history.compile_plan(&clone.branch, file)?;
            let input = match clone.get_version() {
                0 => Snapshot::new(plan.previous_schema().clone()),
                _ => history.get_head(&clone.branch)?,
            };
            let upgrades =
                &[Upgrade { run: plan.run(history.get_context(), &input)?, file: file.clone() }];
            let request = MergeRequest { upgrades, ..MergeRequest::default() };
            match history.merge(&clone.branch, &LogTimeline::default(), request)? {
                MergeOutcome::Merged(merged) => clone.branch = merged.branch,
                _ => bail!("{} does not apply to simulated clone {}", file.name, clone.agent),
            }
            clone.branch.release_versions_below(file.version);
        }
        Ok(())
    }
}

fn write_insert(sql: &mut String, table: Table, rows: &[String]) -> Result<()> {
    if !rows.is_empty() {
        let (name, columns) = (table.get_name(), table.get_generated_columns());
        writeln!(sql, "INSERT INTO {name} ({columns}) VALUES {};", rows.join(", "))?;
    }
    Ok(())
}
