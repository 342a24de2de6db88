//! One attempt at a merge, in three stages: the commits, the changes carried through migrations,
//! and the other uncommitted changes. Each stage has its own resolution, so resolving a conflict of
//! uncommitted changes commits nothing.

use std::collections::HashSet;

use anabranch_history::{
    Branch, Commit, CommitContent, CommitKind, Conflict, LogTimeline, MergeOutcome, MergeRequest,
    Parent, Resolution, SeparationOptions, Upgrade,
};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, Tree};

use super::partial_resolutions::{append_separating_commits, insert_partial_resolutions};
use super::source_log::SourceLog;
use super::stop::Stop;
use super::{MergeReport, MergeSource, Merging, Side};
use crate::storage::{BranchState, Update, Workspace};
use crate::sync::{
    Downloader, Mirrors, MissingHistory, count_batch_commits, find_tips, list_pending_commits,
    require_common_chain,
};
use crate::uncommitted::{are_plain_edits, drop_retracted_commits};
use crate::upgrade::{
    find_upgrades, keep_undeliverable_source, list_deliverable_commits, require_deliverable_source,
};
use crate::{ConflictPolicy, Result, VersionError};

pub(super) const STAGE_COUNT: usize = 3;

/// The outcome of an attempt.
pub(super) enum Attempt {
    /// The workspace has moved to the merged state.
    Merged(MergeReport),
    /// The workspace is unchanged.
    Stopped(Box<Stop>),
}

/// The commits of one stage, and the branch that they are merged into.
struct Stage<'a> {
    index: usize,
    start: &'a Branch,
    /// The parents of a commit that descends from all of `start`.
    start_parents: Vec<Parent>,
    commits: &'a [Commit],
    upgrades: &'a [Upgrade],
    /// The side that `commits` belong to, and its branch.
    incoming: (Side, &'a Branch),
    /// Whether the rows of that side keep their content keys in a collision.
    keeps_incoming_keys: bool,
    /// Conflicts that only the remote can find.
    refusals: &'a [Conflict],
    /// The kind and the message of the commit that holds the stage's resolution.
    kind: CommitKind,
    message: String,
    /// Whether that commit is made even without a resolution.
    needs_commit: bool,
}

/// A merged stage.
struct StageResult {
    branch: Branch,
    /// The commits that `start` lacked, and then those that the stage made.
    commits: Vec<Commit>,
    /// The number of users' commits that `start` lacked.
    merged_commit_count: u64,
    own_commit: Option<Commit>,
}

type OrStop<T> = std::result::Result<T, Box<Stop>>;

/// Rebuilds the current branch so that it holds what `missing` lists. Its rows do not change.
pub(crate) fn widen_branch(update: &mut Update, missing: MissingHistory) -> Result<()> {
    let (state, head) = (update.state.branch.clone(), update.get_head());
    let oldest_version = Some(
        head.get_oldest_held_version().min(missing.oldest_version.unwrap_or(head.get_version())),
    );
    let mirror = open_mirrors(update)?.load_state(
        state.published,
        state.published_version,
        MissingHistory { oldest_version, ..missing },
    )?;
    let stopped_merge = update.state.stopped_merge.clone();
    let source = MergeSource::Remote { mirror: mirror.hash, refusals: Vec::new() };
    Merging::new(update, source).run(ConflictPolicy::Stop)?;
    update.state.stopped_merge = stopped_merge;
    Ok(())
}

fn open_mirrors(update: &Update) -> Result<Mirrors> {
    update.repository.open_origin_mirrors(&update.stores, &update.state, &update.state.branch)
}

impl Merging<'_> {
    /// Runs `operation`, fetching older versions and entries as it turns out to need them.
    pub(super) fn fetch_and_retry<T>(
        &mut self,
        operation: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut missing = MissingHistory::default();
        loop {
            match operation(self) {
                Ok(result) => return Ok(result),
                Err(error) => missing.add(error)?,
            }
            let MergeSource::Remote { mirror, .. } = &mut self.source else {
                widen_branch(self.update, missing)?;
                continue;
            };
            let target: Branch = self.update.stores.get_nodes().get_object(mirror)?;
            let held = target.get_oldest_held_version();
            missing.oldest_version =
                Some(missing.oldest_version.map_or(held, |version| version.min(held)));
            *mirror = open_mirrors(self.update)?
                .load_state(target.get_tip(), target.get_version(), missing)?
                .hash;
        }
    }

    /// Merges with the resolutions so far.
    pub(super) fn attempt_merge(&mut self) -> Result<Attempt> {
        loop {
            let mut result = self.merge_stages();
            if let (Err(error), MergeSource::Branch { state, .. }) = (&mut result, &self.source) {
                keep_undeliverable_source(self.update, state, error)?;
            }
            let stop = match result? {
                Ok((workspace, report)) => {
                    **self.update = workspace;
                    self.update.state.stopped_merge = None;
                    return Ok(Attempt::Merged(report));
                }
                Err(stop) => stop,
            };
            let merge = stop.to_merge(self.update.get_history());
            if !self.resolutions[stop.stage].resolve_obsolete_conflicts(&merge, &stop.conflicts)? {
                return Ok(Attempt::Stopped(stop));
            }
        }
    }

    fn merge_stages(&self) -> Result<OrStop<(Workspace, MergeReport)>> {
        let old: &Workspace = self.update;
        let mut new = old.clone();
        let committed = match &self.source {
            MergeSource::Remote { mirror, refusals } => {
                self.merge_into_mirror(&mut new, *mirror, refusals)?
            }
            MergeSource::Branch { name, state } => self.merge_branch(&mut new, name, state)?,
        };
        let committed = match committed {
            Ok(committed) => committed,
            Err(stop) => return Ok(Err(stop)),
        };
        let report = MergeReport {
            merged_commit_count: committed.merged_commit_count,
            resolved_conflict_count: 0,
            commit: committed.own_commit.as_ref().map(Commit::id),
        };
        let result = self.merge_uncommitted(&mut new)?;
        if result.is_ok() {
            drop_retracted_commits(&mut new)?;
        }
        Ok(result.map(|()| (new, report)))
    }

    fn merge_into_mirror(
        &self,
        new: &mut Workspace,
        mirror: ChunkHash,
        refusals: &[Conflict],
    ) -> Result<OrStop<StageResult>> {
        let old: &Workspace = self.update;
        let (history, head, state) = (old.get_history(), old.get_head(), &old.state.branch);
        let target: Branch = history.get_nodes().get_object(&mirror)?;
        let pending =
            list_pending_commits(history.get_nodes(), head, state, state.progress.common_index)?;
        let commits: Vec<_> = pending.iter().map(|pending| pending.commit.clone()).collect();
        let (upgrades, run_pins) = find_upgrades(&old.stores, &target, head, head.get_version())?;
        let stage = Stage {
            index: 0,
            start: &target,
            start_parents: vec![Parent::Entry(target.get_tip())],
            commits: &commits,
            upgrades: &upgrades,
            incoming: (Side::Ours, head),
            keeps_incoming_keys: false,
            refusals,
            kind: CommitKind::Regular,
            message: "Resolve conflicts with the remote".to_owned(),
            needs_commit: false,
        };
        let result = match self.merge_stage(&stage)? {
            Ok(result) => result,
            stop => return Ok(stop),
        };

        let mut branch = BranchState::from_published(&target, mirror, state.upstream.clone());
        branch.tips = find_tips(&result.commits);
        let remaining_ids: HashSet<_> = result.commits.iter().map(Commit::id).collect();
        let remaining = pending.iter().filter(|p| remaining_ids.contains(&p.commit.id()));
        branch.progress = state
            .progress
            .rebase(&target, remaining.map(|p| (&p.commit, p.is_acknowledged(state))));
        // Runs and bulk writes can still refer to chunks of earlier mirrors.
        let mut own_commits =
            result.commits.iter().chain(old.get_working_set().get_carried_commits());
        let keeps_pins =
            !upgrades.is_empty() || own_commits.any(|commit| !commit.list_trees().is_empty());
        let old_pins = if keeps_pins { new.state.branch.pins.clone() } else { Vec::new() };
        new.set_stored_branch(branch, target.clone());
        new.add_pins(old_pins.into_iter().chain(run_pins))?;
        if result.branch.get_tip() != target.get_tip() {
            new.set_head(result.branch.clone());
        }
        Ok(Ok(result))
    }

    fn merge_branch(
        &self,
        new: &mut Workspace,
        name: &str,
        source_state: &BranchState,
    ) -> Result<OrStop<StageResult>> {
        let old: &Workspace = self.update;
        let (history, head) = (old.get_history(), old.get_head());
        let source: Branch = history.get_nodes().get_object(&source_state.head)?;
        require_common_chain(head, source.get_chain(), name)?;
        if source.get_version() > head.get_version() {
            let (local, source_version) = (head.get_version(), source.get_version());
            return Err(VersionError::OlderThanSource {
                local,
                source_name: name.to_owned(),
                source_version,
            }
            .into());
        }
        let extend_log = |branch: &Branch, index| {
            let remote = self.update.repository.connect_to_origin(&old.state, source_state)?;
            let options = self.update.repository.get_options();
            let downloader = Downloader { stores: &old.stores, options, remote: &remote };
            downloader.extend_log(history, branch, index, &source_state.pins)
        };
        let nodes = history.get_nodes();
        let mut log = SourceLog { nodes, branch: source, extend_log: &extend_log };
        let index = log.find_merge_base(head)?;
        let pending = log.read_log(|log| list_pending_commits(nodes, log, source_state, index))?;
        let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
        require_deliverable_source(old, source_state, &commits)?;
        let source = log.branch;
        let stage = Stage {
            index: 0,
            start: head,
            start_parents: old.state.branch.list_parents(),
            commits: &commits,
            upgrades: &[],
            incoming: (Side::Theirs, &source),
            // Most clones have the rows of the default branch, local or remote.
            keeps_incoming_keys: name.rsplit('/').next() == Some(DEFAULT_BRANCH),
            refusals: &[],
            kind: CommitKind::Regular,
            message: format!("Merge {name}"),
            needs_commit: index < head.get_tip().index,
        };
        let result = match self.merge_stage(&stage)? {
            Ok(result) if !result.commits.is_empty() => result,
            Err(mut stop) if stop.get_version() < source.get_oldest_held_version() => {
                stop.incoming_branch =
                    load_older_version(self.update, &source, source_state, stop.get_version())?;
                return Ok(Err(stop));
            }
            other => return Ok(other),
        };
        let parents: HashSet<_> =
            result.commits.iter().flat_map(|c| &c.parents).map(Parent::get_id).collect();
        new.state.branch.tips.retain(|tip| !parents.contains(&tip.get_id()));
        new.state.branch.tips.extend(find_tips(&result.commits));
        if result.commits.iter().any(|commit| !commit.list_trees().is_empty()) {
            // A pin must be complete in the shared store, which the trees of own commits are not.
            let (mut pins, indexes) =
                (source_state.pins.clone(), index + 1..=source_state.published.index);
            for entry in source.read_entries(history.get_nodes(), indexes, Direction::Forward)? {
                pins.extend(entry?.list_trees().iter().filter_map(Tree::root_hash));
            }
            new.add_pins(pins)?;
        }
        new.set_head(result.branch.clone());
        Ok(Ok(result))
    }

    /// Merges the old workspace's uncommitted changes over the new head.
    fn merge_uncommitted(&self, new: &mut Workspace) -> Result<OrStop<()>> {
        let old: &Workspace = self.update;
        let create_stage = |index, start, start_parents, commits, ours| Stage {
            index,
            start,
            start_parents,
            commits,
            upgrades: &[],
            incoming: (Side::Ours, ours),
            keeps_incoming_keys: false,
            refusals: &[],
            kind: CommitKind::Carried,
            message: String::new(),
            needs_commit: false,
        };
        if !old.get_working_set().is_dirty() {
            return Ok(Ok(()));
        }
        // In a repair, this restores chunks that the uncommitted changes share with the head.
        new.store_objects()?;
        let head = new.get_head().clone();
        if let Some(carried) = &old.get_working_set().carried {
            let stage = create_stage(
                1,
                &head,
                new.state.branch.list_parents(),
                &carried.commits,
                &carried.branch,
            );
            let StageResult { branch, commits, .. } = match self.merge_stage(&stage)? {
                Ok(result) => result,
                Err(stop) => return Ok(Err(stop)),
            };
            new.set_carried_commits(commits, branch);
        }
        let clean = new.get_clean_branch().clone();
        let content = self.signature.describe_commit(old.get_head(), CommitKind::Carried, "");
        let Some(commit) = old.record_commit(content)? else { return Ok(Ok(())) };
        let commits = [commit.clone()];
        let stage = create_stage(2, &clean, new.list_parents(), &commits, old.get_clean_branch());
        match self.merge_stage(&stage)? {
            Ok(StageResult { branch, commits, .. }) => {
                new.set_synced_rows(&old.get_history().get_head(&branch)?)?;
                // A resolution that writes the remote's value changes no row, but is still a write.
                if !self.resolutions[2].is_empty()
                    || !are_plain_edits(old.get_history(), &clean, &commits)?
                {
                    if commits.iter().any(|commit| !commit.list_trees().is_empty()) {
                        new.add_pins(old.state.branch.pins.iter().copied())?;
                    }
                    let carried = [new.get_working_set().get_carried_commits(), &commits].concat();
                    new.edit_working_set().clear();
                    new.set_carried_commits(carried, branch);
                }
                Ok(Ok(()))
            }
            Err(mut stop) => {
                let rows = old.get_snapshot()?;
                stop.incoming_branch =
                    old.get_history().append_commit(&stop.incoming_branch, commit, &rows)?;
                Ok(Err(stop))
            }
        }
    }

    /// Adds to `commits` their descendant that holds the resolution of `stage`, and returns it.
    fn add_own_commit(&self, stage: &Stage, commits: &mut Vec<Commit>) -> Result<Commit> {
        let head = self.update.get_head();
        let header = self.signature.describe_commit(head, stage.kind, &stage.message);
        let mut content = self.resolutions[stage.index].to_commit_content(header);
        self.update.get_history().compact_amendments(head, &mut content.amendments)?;
        // A resolution below the clone's unpublished migrations must be pushable before them.
        let written = content.list_affected_changesets().map(|changeset| changeset.version);
        let versions = commits.iter().map(Commit::get_required_version).chain(written);
        let schema_version = versions.fold(stage.start.get_version(), Ord::max);
        let mut content = CommitContent {
            parents: [stage.start_parents.clone(), find_tips(commits)].concat(),
            schema_version,
            chain_hash: head.get_version_info(schema_version).unwrap_or_default().chain_hash,
            ..content
        };
        if stage.kind == CommitKind::Regular {
            let history = self.update.get_history();
            insert_partial_resolutions(history, head, commits, &mut content, &stage.start_parents)?;
        }
        Ok(commits.push_mut(Commit::new(content)).clone())
    }

    fn affects_content_keys(&self, resolution: &Resolution) -> Result<bool> {
        for changeset in
            resolution.to_commit_content(CommitContent::default()).list_affected_changesets()
        {
            let schema =
                self.update.get_history().get_schema(self.update.get_head(), changeset.version)?;
            let mut tables = changeset.tables.iter().filter_map(|(id, _)| schema.get_table(*id));
            if tables.any(|table| table.content_key.is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn merge_stage(&self, stage: &Stage) -> Result<OrStop<StageResult>> {
        let history = self.update.get_history();
        let timeline = LogTimeline::default();
        let mut commits = list_deliverable_commits(
            self.update,
            stage.start,
            &timeline,
            stage.commits,
            stage.incoming.0 == Side::Theirs,
        )?;
        let merged_commit_count = commits.iter().filter(|it| it.is_visible()).count() as u64;
        let resolution = &self.resolutions[stage.index];
        let has_input = !commits.is_empty() || !stage.upgrades.is_empty();
        let needs_commit = has_input && (stage.needs_commit || !resolution.is_empty());
        let separation = SeparationOptions {
            branch_parents: stage.start_parents.clone(),
            kind: stage.kind,
            keeps_incoming_keys: stage.keeps_incoming_keys,
            max_collision_count: usize::MAX,
        };
        let merge_commits = |commits: &[Commit]| {
            let request = MergeRequest {
                commits,
                upgrades: stage.upgrades,
                time: self.update.repository.get_time(),
                separation: Some(&separation),
                checks_late_commits: true,
                keeps_conflicted_rows: true,
                lists_all_conflicts: self.lists_all_conflicts,
                ..MergeRequest::default()
            };
            history.merge_and_separate(stage.start, &timeline, request)
        };
        // Separating commits precede the stage's own commit, which can amend them. That takes
        // another merge, so it is done only if there can be any.
        let mut separates_first = self.affects_content_keys(resolution)?;
        let mut separating_ids = Vec::new();
        let (outcome, own_commit) = loop {
            if separates_first {
                let (head, added) = (self.update.get_head(), merge_commits(&commits)?.1);
                let parents = &stage.start_parents;
                separating_ids =
                    append_separating_commits(history, head, &mut commits, &added, parents)?;
            }
            let mut extended = commits.clone();
            let own_commit =
                needs_commit.then(|| self.add_own_commit(stage, &mut extended)).transpose()?;
            let (outcome, added) = merge_commits(&extended)?;
            let is_one_batch = || count_batch_commits(&commits) == commits.len();
            if added.is_empty() || separates_first || (!needs_commit && is_one_batch()) {
                separating_ids.extend(added.iter().map(Commit::id));
                commits = [extended, added].concat();
                break (outcome, own_commit);
            }
            separates_first = true;
        };
        let (branch, mut conflicts) = match outcome {
            MergeOutcome::Merged(merged) => (Some(merged.branch), Vec::new()),
            MergeOutcome::Unchanged => (None, Vec::new()),
            MergeOutcome::Conflicted(conflicted) => (conflicted.branch, conflicted.conflicts),
        };
        let branch = branch.unwrap_or_else(|| stage.start.clone());
        if conflicts.is_empty() && !commits.is_empty() {
            let is_open =
                |it: &&Conflict| !it.rows.iter().any(|row| resolution.contains(it.version, row));
            conflicts.extend(stage.refusals.iter().filter(is_open).cloned());
        }
        if conflicts.is_empty() {
            return Ok(Ok(StageResult { branch, commits, merged_commit_count, own_commit }));
        }
        let resolving_commit = own_commit.as_ref().map(Commit::id);
        Ok(Err(Box::new(Stop {
            stage: stage.index,
            conflicts,
            start: stage.start.clone(),
            timeline,
            separating_commits: separating_ids,
            commits,
            upgrades: stage.upgrades.to_vec(),
            resolving_commit,
            conflicted: branch,
            incoming_side: stage.incoming.0,
            incoming_branch: stage.incoming.1.clone(),
        })))
    }
}

/// Returns `branch`, which `state` describes, with the rows of the older `version`.
fn load_older_version(
    update: &Update,
    branch: &Branch,
    state: &BranchState,
    version: SchemaVersion,
) -> Result<Branch> {
    let mirrors = update.repository.open_origin_mirrors(&update.stores, &update.state, state)?;
    let pending =
        list_pending_commits(update.stores.get_nodes(), branch, state, state.published.index)?;
    let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    let mut missing = MissingHistory { oldest_version: Some(version), first_index: None };
    loop {
        let start = mirrors.load_state(state.published, state.published_version, missing)?.branch;
        let newest = branch.get_version();
        match update.repository.merge_selection(update, &start, branch, &commits, newest) {
            Ok((merged, _)) => return Ok(merged),
            Err(error) => missing.add(error)?,
        }
    }
}
