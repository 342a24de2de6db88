//! The merge: adds commits to a branch.
//!
//! The result is a function of the set of commits. Versions are processed oldest first. The
//! commits written at a version merge into its head; the head's changes pass through the next
//! migration into that version's base, where they meet its commits as concurrent writes; and so on.
//! The first version that has conflicts ends the merge. `evaluation` computes each row, and `guard`
//! decides whether its writes may meet.

mod amended;
mod cell;
mod claim;
mod consequence;
mod constraints;
mod counter;
mod evaluation;
mod guard;
mod head;
mod inheritance;
mod key_writes;
mod moves;
mod omitted_selections;
mod placement;
mod pool;
mod rebase;
mod rebased_row;
mod recovery;
mod redirected_writes;
mod repeated_writes;

mod retired_writes;
mod rewound;
mod row;
mod three_way;
mod unrelated;
mod untraced_moves;
mod update;
mod validate;
mod window;
mod write_check;
mod writes;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_migrate::{MigrateError, MigrationFile, MigrationRun, Plan};
use anabranch_table::{RowId, SchemaVersion, Snapshot, TableId};
use anabranch_tree::{Tree, map_batch, persist_trees};
use parking_lot::Mutex;

pub(crate) use self::amended::{AmendedWrite, WriteStatus};
pub(crate) use self::cell::DecodedWrite;
use self::consequence::{ConsequenceCheck, RedirectFinder, RedirectedRows, limit_redirects};
pub(crate) use self::counter::add_difference;
use self::guard::AffectedKeys;
pub(crate) use self::guard::{Instance, KeyHistory, TargetHistory};
use self::head::{HeadEffects, HeadMerger, PreparedHead};
pub use self::pool::run_both;
use self::rebase::{RebaseSummary, RebasedRows, Rebaser};
pub(crate) use self::recovery::LostAncestors;
use self::retired_writes::restore_conflicting_cells;
use self::rewound::RewoundRows;
use self::row::RowMerger;
pub(crate) use self::three_way::merge_cells;
pub use self::three_way::merge_rows;
pub(crate) use self::window::visit_entries;
use self::window::{WrittenRows, list_written_rows};
use self::write_check::WriteCheck;
pub(crate) use self::writes::WriteReader;
use crate::base_view::LineageView;
use crate::effect::{BaseEffect, Observer, Redirect, VersionEffect};
pub use crate::resolve::SeparationOptions;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::{
    Layer, RecordBlock, TimelineReader, list_commit_records, list_effect_records,
    list_entry_records,
};
use crate::{
    AcceptedCommit, Branch, ClaimGuard, Commit, Conflict, Entry, EntryKind, History, Result,
    Timeline,
};

/// By default, a merge reports at most this many conflicts. Resolving them reveals the next ones.
pub const MAX_CONFLICT_COUNT: usize = 10_000;

/// Outside a thread pool, fewer rows or commits than this are processed on the calling thread.
const PARALLEL_ROW_COUNT: usize = 256;

/// The incoming commits whose records share one allocation.
const INDEXED_GROUP_LENGTH: usize = 8;

/// A migration, with its run on any state of the version before it.
#[derive(Clone, Debug)]
pub struct Upgrade {
    /// The migration.
    pub file: MigrationFile,
    /// The run. The merge propagates it to the branch's rows.
    pub run: MigrationRun,
}

/// What to add to a branch.
#[derive(Clone, Copy, Default)]
pub struct MergeRequest<'a> {
    /// The commits, ancestors first. Those that the branch already has are skipped.
    pub commits: &'a [Commit],
    /// The ID of the token that pushed each commit, or empty.
    pub token_ids: &'a [Option<u64>],
    /// Migrations to append to the chain. `commits` may write to the versions that they create.
    pub upgrades: &'a [Upgrade],
    /// Whether the entry is an [`EntryKind::CopiedUpgrade`].
    pub is_copied_upgrade: bool,
    /// A migration that is not applied yet but must keep succeeding on the merged rows.
    pub staged: Option<&'a Upgrade>,
    /// An earlier merge of the same commits, whose work is reused where it still holds.
    pub prepared: Option<&'a PreparedMerge>,
    /// The entry's time, in microseconds since the Unix epoch.
    pub time: i64,
    /// The guard of the last of `commits`, if that is a claim which no remote has accepted yet. The
    /// other commits must be its ancestors.
    pub claim_guard: Option<&'a ClaimGuard>,
    /// If set, different rows with one content key are [`ConflictKind::KeyCollision`]s, which
    /// [`History::merge_and_separate`] resolves. Otherwise they merge as one row.
    pub separation: Option<&'a SeparationOptions>,
    /// Whether a row that a late commit loses in a migration is a conflict; see
    /// [`Conflict::consequences`]. Unset, the commits count as accepted already.
    pub checks_late_commits: bool,
    /// Whether the merge only repeats one that was accepted, perhaps by the rules of an earlier release.
    /// It then reports a conflict only where the rows have no value.
    pub skips_guard: bool,
    /// Whether to build [`Conflicted::branch`].
    pub keeps_conflicted_rows: bool,
    /// Whether to report more than [`MAX_CONFLICT_COUNT`] conflicts, to resolve all in one round.
    pub lists_all_conflicts: bool,
}

impl MergeRequest<'_> {
    fn get_max_conflict_count(&self) -> usize {
        if self.lists_all_conflicts { usize::MAX } else { MAX_CONFLICT_COUNT }
    }
}

/// The result of a merge.
#[derive(Debug)]
pub enum MergeOutcome {
    /// The branch has a new entry.
    Merged(Box<Merged>),
    /// The branch already has every commit.
    Unchanged,
    /// The commits have no merged state.
    Conflicted(Box<Conflicted>),
}

/// A successful merge.
#[derive(Clone, Debug)]
pub struct Merged {
    /// The branch with `entry` appended. Its new tree nodes are in memory, except those of
    /// [`Entry::list_trees`], which are in the store.
    pub branch: Branch,
    /// The new entry.
    pub entry: Entry,
    /// The run of [`MergeRequest::staged`], propagated to the new head.
    pub staged_run: Option<MigrationRun>,
    /// The timeline records of `entry`.
    pub(crate) records: Layer,
    /// Present if the entry changes the base of the newest version.
    rebase: Option<Arc<RebaseSummary>>,
    parent_ends: placement::ParentEnds,
}

/// The conflicts of the oldest version that has any.
#[derive(Debug)]
pub struct Conflicted {
    /// At least one conflict. All have the same version.
    pub conflicts: Vec<Conflict>,
    /// On request, a branch whose head at that version has the merged rows, with the original
    /// branch's values in conflicting cells. It is fit only for reading those rows and for
    /// [`crate::Resolution`].
    pub branch: Option<Branch>,
}

/// A merge that ran ahead of time, so that its cost does not delay other merges.
#[derive(Clone, Debug)]
pub struct PreparedMerge {
    pub(crate) merged: Merged,
    /// The migration of [`Merged::staged_run`].
    pub(crate) staged_file: Option<MigrationFile>,
}

impl PreparedMerge {
    /// Returns [`Entry::list_trees`] of the prepared entry. Their chunks are in the store.
    pub fn list_trees(&self) -> Vec<Tree> {
        self.merged.entry.list_trees()
    }
}

impl History {
    /// Merges the commits of `request` into `branch`. `timeline` must describe `branch`, which
    /// must hold every version from the oldest that the commits write to.
    pub fn merge(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
    ) -> Result<MergeOutcome> {
        let nodes = self.get_nodes();
        let mut reader = TimelineReader::new(self, branch, timeline);
        let prepared = request.prepared.map(|prepared| &prepared.merged);
        let (commits, parent_ends) =
            placement::place_commits(&reader, request.commits, request.token_ids, prepared)?;
        if commits.is_empty() && request.upgrades.is_empty() {
            return Ok(MergeOutcome::Unchanged);
        }
        let upgrades = request.upgrades.iter().map(|upgrade| upgrade.file.clone()).collect();
        let kind =
            if request.is_copied_upgrade { EntryKind::CopiedUpgrade } else { EntryKind::Regular };
        let mut entry = Entry { commits, upgrades, kind, ..Entry::new(branch, request.time) };
        let needs_runs = needs_runs(branch, &entry);
        let mut output = self.refresh_selected_runs(branch, needs_runs)?;
        reader.refreshed_branch = needs_runs.then(|| output.clone());
        for file in &entry.upgrades {
            self.extend_chain(&mut output, file)?;
        }
        let (mut related, adopted) = (None, OnceCell::new());
        let prepared = match request.prepared {
            Some(prepared) if prepared.is_usable(nodes, branch, &entry)? => {
                let Merged { entry: Entry { first_position, .. }, .. } = prepared.merged;
                if branch.late_end_position.max(branch.bulk_end_position) <= first_position {
                    Some(&prepared.merged)
                } else {
                    let tables = related.insert(self.list_related_tables(branch, request.commits)?);
                    let merged = self.adopt_unrelated_tables(&prepared.merged, &output, tables)?;
                    adopted.get_or_init(|| merged).as_ref()
                }
            }
            _ => None,
        };
        let late_commits = validate::LateCommits::default();
        let stamped: Vec<_> = entry.list_stamped_commits().collect();
        let index_commits = |group: &&[(Stamp, &Commit)]| {
            let mut records = RecordBlock::with_commit_capacity();
            for (stamp, commit) in *group {
                if prepared.is_none() {
                    validate::validate_commit(
                        self,
                        &output,
                        &late_commits,
                        &stamped,
                        stamp,
                        commit,
                    )?;
                }
                reader.budget.reserve(stamp.ancestors.get_size() * commit.count_writes())?;
                list_commit_records(stamp, commit, &mut records);
            }
            Ok(records)
        };
        let groups = Vec::from_iter(stamped.chunks(INDEXED_GROUP_LENGTH));
        let records: Result<Vec<_>> =
            map_batch(&groups, stamped.len(), PARALLEL_ROW_COUNT, index_commits);
        let records = RecordBlock::concatenate(records?);
        reader.incoming = Layer::new(records, entry.get_end_position());
        let merged = stamped.iter().filter(|(_, it)| it.is_header() || it.has_legacy_writes());
        let merged = find_heads(merged, |(stamp, _)| stamp);
        reader.merged_commits = merged.into_iter().map(|(stamp, _)| stamp.clone()).collect();
        reader.skips_guard = request.skips_guard;
        reader.load_recovery_grafts(&entry)?;
        validate::validate_amendment_targets(&reader, &stamped)?;

        let mut merger = Merger {
            history: self,
            reader: &reader,
            request,
            entry: &entry,
            output,
            related,
            rebase: prepared.and_then(|prepared| prepared.rebase.clone()),
            rewinds_amended_rows: !timeline.is_complete() && self.remote_timeline.is_none(),
        };
        let merged = match merger.merge_entry(prepared)? {
            Ok(effects) => merger.propagate_staged()?.map(|run| (effects, run)),
            Err(conflicts) => Err(conflicts),
        };
        let Merger { output: mut branch, rebase, .. } = merger;
        match merged {
            Ok((effects, staged_run)) => {
                entry.effects = effects;
                persist_trees(nodes, &entry.list_trees())?;
                branch.append_entries(nodes, std::slice::from_ref(&entry))?;
                let mut records = RecordBlock::default();
                list_effect_records(&entry, &mut records);
                let records = reader.incoming.merge(&Layer::new(records, entry.get_end_position()));
                let merged = Merged { branch, entry, staged_run, records, rebase, parent_ends };
                Ok(MergeOutcome::Merged(Box::new(merged)))
            }
            Err(mut conflicts) => {
                conflicts.truncate(request.get_max_conflict_count());
                let branch = request.keeps_conflicted_rows.then_some(branch);
                Ok(MergeOutcome::Conflicted(Box::new(Conflicted { conflicts, branch })))
            }
        }
    }

    /// Returns those of `commits`, given ancestors first, that `branch` does not have.
    pub fn list_missing_commits(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        commits: &[Commit],
    ) -> Result<Vec<Commit>> {
        let reader = TimelineReader::new(self, branch, timeline);
        let (placed, _) = placement::place_commits(&reader, commits, &[], None)?;
        Ok(placed.into_iter().map(|accepted| accepted.commit).collect())
    }

    /// Propagates `run` to `input`. Rows that make the migration fail are conflicts.
    pub(crate) fn propagate(
        &self,
        plan: &Plan,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<OrConflicts<MigrationRun>> {
        match plan.propagate(&self.create_limited_context(), run, input) {
            Ok(run) => Ok(Ok(run)),
            Err(MigrateError::RowsRejected { failures, .. }) => {
                let convert = |failure| Conflict::from_failure(input.schema.version, failure);
                Ok(Err(failures.into_iter().map(convert).collect()))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Returns the entry that merging `request` into `branch` would add, without effects, and a reader
/// that has indexed it.
pub(crate) fn index_commits<'a>(
    history: &'a History,
    branch: &'a Branch,
    timeline: &'a dyn Timeline,
    request: MergeRequest,
) -> Result<(TimelineReader<'a>, Entry)> {
    let mut reader = TimelineReader::new(history, branch, timeline);
    let (commits, _) = placement::place_commits(&reader, request.commits, request.token_ids, None)?;
    let entry = Entry { commits, ..Entry::new(branch, request.time) };
    let mut records = RecordBlock::default();
    list_entry_records(&entry, &mut records);
    reader.incoming = Layer::new(records, entry.get_end_position());
    Ok((reader, entry))
}

/// Returns whether a commit of `entry` is late, or its author had not pulled the last upgrade. For
/// other commits the log tells which rows have moved.
fn needs_runs(branch: &Branch, entry: &Entry) -> bool {
    let version = branch.get_version();
    entry.commits.iter().any(|AcceptedCommit { commit, ancestors, .. }| {
        commit.get_oldest_written_version().is_some_and(|oldest| oldest < version)
            || ancestors.get_prefix() < branch.get_first_position(version)
    })
}

/// A value, or the conflicts that prevent it.
type OrConflicts<T> = std::result::Result<T, Vec<Conflict>>;

/// The merged head of one version, before the checks that need the redirects of its base.
struct MergedRows {
    head: Snapshot,
    effects: OrConflicts<HeadEffects>,
    rewound: Option<RewoundRows>,
    observers: Mutex<BTreeSet<Observer>>,
}

/// The state of one merge.
struct Merger<'a> {
    history: &'a History,
    reader: &'a TimelineReader<'a>,
    request: MergeRequest<'a>,
    /// The new entry, still without effects.
    entry: &'a Entry,
    /// The result so far.
    output: Branch,
    /// Present if the prepared merge already has the current rows of all other tables.
    related: Option<BTreeSet<TableId>>,
    rebase: Option<Arc<RebaseSummary>>,
    /// Whether amended rows start from [`RewoundRows`] instead of from their first write.
    rewinds_amended_rows: bool,
}

impl Merger<'_> {
    fn get_oldest_written_version(&self) -> Option<SchemaVersion> {
        let commits = self.entry.commits.iter().map(|accepted: &AcceptedCommit| &accepted.commit);
        commits.filter_map(Commit::get_oldest_written_version).min()
    }

    /// Evaluating all writes of an amended row can find a false conflict: a write may have merged
    /// with one of a version that is now retired. Rewinding does not repeat that merge, but it reads
    /// the log, so it is tried second.
    fn merge_entry(
        &mut self,
        prepared: Option<&Merged>,
    ) -> Result<OrConflicts<Vec<VersionEffect>>> {
        let has_amendments =
            || self.entry.commits.iter().any(|it| !it.commit.amendments.is_empty());
        let start = (!self.rewinds_amended_rows && has_amendments()).then(|| self.output.clone());
        let merged = match prepared {
            Some(prepared) => self.merge_prepared(prepared)?,
            None => self.merge_versions()?,
        };
        let (Some(start), Err(conflicts)) = (start, &merged) else { return Ok(merged) };
        for row in conflicts.iter().flat_map(|conflict| &conflict.rows) {
            if LineageView::new(self.history, &start).has_retired_lineage(row)? {
                (self.output, self.rewinds_amended_rows) = (start, true);
                return self.merge_entry(prepared);
            }
        }
        Ok(merged)
    }

    fn merge_versions(&mut self) -> Result<OrConflicts<Vec<VersionEffect>>> {
        let first_new_version = self.entry.upgrades.first().map(|file| file.version);
        let versions = self.get_oldest_written_version().into_iter().chain(first_new_version);
        // A claim is checked at the newest version even if it writes nothing.
        let versions = versions.chain(self.request.claim_guard.map(|_| self.output.get_version()));
        let Some(oldest) = versions.min() else { return Ok(Ok(Vec::new())) };
        let is_late = oldest < self.reader.branch.get_version();
        let unmerged = (is_late && self.request.checks_late_commits).then(|| self.output.clone());
        let mut effects = Vec::new();
        let (mut rebased, mut redirected) = (RebasedRows::default(), RedirectedRows::default());
        for version in (oldest.0..=self.output.get_version().0).map(SchemaVersion) {
            let upgrade =
                self.request.upgrades.iter().find(|upgrade| upgrade.file.version == version);
            let rebaser = Rebaser { history: self.history, reader: self.reader, version };
            let base = match upgrade {
                Some(upgrade) => rebaser.create_version(&mut self.output, &upgrade.run)?.map(Some),
                None if version > oldest => {
                    rebaser.rebase(&mut self.output, &mut rebased)?.map(Some)
                }
                None => Ok(None),
            };
            if version > oldest && version == self.output.get_version() {
                let summary = RebaseSummary::new(&mut rebased, version, self.entry.first_position);
                self.rebase = Some(Arc::new(summary));
            }
            let mut base = match base {
                Ok(base) => base,
                Err(conflicts) => return Ok(Err(conflicts)),
            };
            let before = unmerged.as_ref().filter(|_| upgrade.is_none() && base.is_some());
            // The check nearly always passes, so the rows need not wait for it unless they are many.
            let is_concurrent = before.is_some() && rebased.is_listed() && pool::is_pooled();
            let mut check_base = || {
                before
                    .map_or(Ok(Ok(Vec::new())), |it| self.check_base(it, version, &mut redirected))
            };
            let mut merge_rows = || self.merge_rows(version, base.as_ref(), &mut rebased, None);
            let (rows, redirects) = match is_concurrent {
                true => run_both(|| Some(merge_rows()), check_base),
                false => (None, check_base()),
            };
            let redirects = match redirects? {
                Ok(redirects) => redirects,
                Err(conflicts) => return Ok(Err(conflicts)),
            };
            let rows = rows.unwrap_or_else(merge_rows)?;
            if let Some(base) = &mut base {
                base.redirects = redirects;
            }
            let effect = self.install_head(version, base, rows)?;
            match effect {
                Ok(effect) => effects.push(effect),
                Err(conflicts) => return Ok(Err(conflicts)),
            }
        }
        Ok(Ok(effects))
    }

    /// Returns the redirects of the base of `version`, unless the late commits have consequences.
    fn check_base(
        &self,
        before: &Branch,
        version: SchemaVersion,
        found: &mut RedirectedRows,
    ) -> Result<OrConflicts<Vec<Redirect>>> {
        let Self { history, reader, entry, .. } = *self;
        let check = ConsequenceCheck { history, before, after: &self.output, version };
        let conflicts = check.find_conflicts(reader, entry, self.request)?;
        if !conflicts.is_empty() {
            return Ok(Err(conflicts));
        }
        let oldest_version = self.get_oldest_written_version().unwrap_or(version);
        let finder = RedirectFinder { check, reader, entry, oldest_version, found };
        finder.find_redirects().map(Ok)
    }

    /// Since `prepared` ran, only the newest head has changed. Every other result still holds.
    fn merge_prepared(&mut self, prepared: &Merged) -> Result<OrConflicts<Vec<VersionEffect>>> {
        let version = self.output.get_version();
        let mut effects = prepared.entry.effects.clone();
        let (base, head_effects, observers) =
            effects.pop().map(|it| (it.base, it.head, it.observers)).unwrap_or_default();
        let current_head = self.output.get_state(version)?.head.clone();
        let prepared_head = self.history.get_head(&prepared.branch)?;
        self.output.versions.clone_from(&prepared.branch.versions);
        self.output.lineage.clone_from(&prepared.branch.lineage);
        self.output.get_state_mut(version)?.head = current_head;

        let WrittenRows { rows: mut written_rows, reference_rows: mut unchecked_rows } =
            list_written_rows(self.reader, &prepared_head.schema, prepared.entry.first_position)?;
        for rows in [&mut written_rows, &mut unchecked_rows] {
            rows.retain(|row| self.related.as_ref().is_none_or(|it| it.contains(&row.table)));
        }
        let mut rebased = RebasedRows::default();
        if let Some(summary) = self.rebase.as_ref().filter(|_| !written_rows.is_empty()) {
            let related = self.history.list_related_tables(&self.output, self.request.commits)?;
            let is_related = |row: &&RowId| related.contains(&row.table);
            unchecked_rows.retain(|row| is_related(&row));
            rebased = summary.select_rows(self.reader, written_rows.iter().filter(is_related))?;
        }
        let head = PreparedHead { head: prepared_head, effects: head_effects, written_rows };
        let prepared = (head, &unchecked_rows[..]);
        let rows = self.merge_rows(version, base.as_ref(), &mut rebased, Some(prepared))?;
        let effect = self.install_head(version, base, rows)?;
        Ok(effect.map(|mut effect| {
            effect.observers.extend(observers);
            effects.into_iter().chain([effect]).collect()
        }))
    }

    fn create_row_merger<'r>(
        &'r self,
        version: SchemaVersion,
        base: Option<&BaseEffect>,
        rewound: Option<&'r RewoundRows>,
        observers: &'r Mutex<BTreeSet<Observer>>,
    ) -> RowMerger<'r> {
        RowMerger {
            rewound,
            observers,
            history: self.history,
            branch: &self.output,
            reader: self.reader,
            entry: self.entry,
            version,
            older_write_end_position: match base {
                Some(_) => u64::MAX,
                None => self.reader.branch.late_end_position,
            },
        }
    }

    /// Merges the head of `version` and checks its references, which needs no redirects of `base`.
    ///
    /// `prepared` has the head of an earlier merge of the same commits, and those of the rows written since
    /// whose references can meet the commits.
    fn merge_rows(
        &self,
        version: SchemaVersion,
        base: Option<&BaseEffect>,
        rebased: &mut RebasedRows,
        prepared: Option<(PreparedHead, &[RowId])>,
    ) -> Result<MergedRows> {
        let (prepared_head, unchecked_rows) = prepared.unzip();
        let observers = Mutex::default();
        let rewound = match self.rewinds_amended_rows {
            true => RewoundRows::compute(self.history, self.reader, self.entry, version)?,
            false => None,
        };
        let rows = self.create_row_merger(version, base, rewound.as_ref(), &observers);
        if let Some(guard) =
            self.request.claim_guard.filter(|_| version == self.output.get_version())
        {
            let conflicts = claim::check_claim(&rows, self.entry, guard)?;
            if !conflicts.is_empty() {
                let head = self.history.get_head_at(&self.output, version)?;
                return Ok(MergedRows { head, effects: Err(conflicts), rewound, observers });
            }
        }
        let merger = HeadMerger {
            rows,
            entry: self.entry,
            base,
            keeps_conflicted_rows: self.request.keeps_conflicted_rows,
            max_conflict_count: self.request.get_max_conflict_count(),
        };
        let migrated = base.map(|_| rebased.select_version(version));
        let (head, mut effects) = merger.merge(rebased, prepared_head)?;
        let HeadMerger { ref rows, entry, max_conflict_count, .. } = merger;
        let check = WriteCheck { rows, entry, head: &head, max_conflict_count };
        if effects.is_ok()
            && !self.request.skips_guard
            && let conflicts = check.find_reference_conflicts(AffectedKeys {
                rows,
                migrated: migrated.as_ref(),
                unchecked_rows,
            })?
            && !conflicts.is_empty()
        {
            effects = Err(conflicts);
        }
        Ok(MergedRows { head, effects, rewound, observers })
    }

    /// Runs the remaining checks of `merged`, and makes it the head of `version`.
    fn install_head(
        &mut self,
        version: SchemaVersion,
        mut base: Option<BaseEffect>,
        merged: MergedRows,
    ) -> Result<OrConflicts<VersionEffect>> {
        let MergedRows { mut head, mut effects, rewound, observers } = merged;
        if effects.is_ok() && self.request.checks_late_commits {
            let rows =
                &self.create_row_merger(version, base.as_ref(), rewound.as_ref(), &observers);
            let max_conflict_count = self.request.get_max_conflict_count();
            let check = WriteCheck { rows, entry: self.entry, head: &head, max_conflict_count };
            let mut conflicts =
                check.find_redirect_conflicts(base.as_ref().map_or(&[], |it| &it.redirects))?;
            if conflicts.is_empty() {
                conflicts = check.find_retired_conflicts()?;
                if conflicts.is_empty() {
                    conflicts = check.find_repetition_conflicts()?;
                }
                restore_conflicting_cells(rows, &mut head, &conflicts)?;
            }
            if !conflicts.is_empty() {
                effects = Err(conflicts);
            }
        }
        if let Some(base) = &mut base {
            limit_redirects(self.history, &mut base.redirects);
        }
        let root_hash = head.get_root_hash();
        self.output.get_state_mut(version)?.head = head.tables;
        Ok(effects.map(|head| VersionEffect {
            version,
            root_hash,
            head,
            base,
            observers: observers.into_inner(),
        }))
    }

    fn propagate_staged(&self) -> Result<OrConflicts<Option<MigrationRun>>> {
        let Some(Upgrade { file, run }) = self.request.staged else { return Ok(Ok(None)) };
        let plan = self.history.compile_plan(&self.output, file)?;
        let prepared = self.request.prepared.filter(|it| it.staged_file.as_ref() == Some(file));
        let run = prepared.and_then(|prepared| prepared.merged.staged_run.as_ref()).unwrap_or(run);
        let head = self.history.get_head(&self.output)?;
        Ok(self.history.propagate(&plan, run, &head)?.map(Some))
    }
}
