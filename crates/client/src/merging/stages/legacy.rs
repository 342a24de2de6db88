//! The merge of one stage in a history without the merge guard.

use anabranch_history::{
    Branch, Commit, CommitContent, CommitKind, Conflict, ConflictedMerge, LogTimeline,
    MergeOutcome, MergeRequest, Resolution, SeparationOptions,
};

use super::legacy_parts::{PartOptions, append_separating_commits, insert_partial_resolutions};
use super::{
    OrStop, STAGE_COUNT, Stage, StageMerger, StageResult, has_equal_rows, require_deliverable_size,
};
use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::merging::Side;
use crate::merging::stop::Stop;
use crate::merging::undeliverable::list_deliverable_commits;
use crate::pending::{MAX_BATCH_SIZE, count_batch_commits, estimate_decoded_size, find_tips};
use crate::revisions::list_shared_commits;

impl StageMerger<'_> {
    /// Adds to `commits` their descendant that holds the `resolution` of `stage`, and returns it.
    /// With `merged`, the result of such a commit, its large writes are stored as trees.
    fn add_own_commit(
        &self,
        stage: &Stage,
        resolution: &Resolution,
        commits: &mut Vec<Commit>,
        merged: Option<&Branch>,
    ) -> Result<Commit> {
        let head = self.update.get_head();
        let header = self.signature.describe_commit(head, stage.kind, &stage.message);
        let mut content = resolution.to_commit_content(header);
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
        let history = self.update.get_history();
        let compact_writes = |content: &mut CommitContent| match merged {
            Some(merged) => {
                let branches = [merged, stage.incoming.1];
                Ok(history.compact_resolving_writes(branches, &mut content.changesets)?)
            }
            None => Ok(()),
        };
        if stage.kind == CommitKind::Regular {
            let parts = PartOptions {
                start_parents: &stage.start_parents,
                decided_rows: resolution.list_decided_rows().collect(),
                compact_writes: &compact_writes,
            };
            insert_partial_resolutions(history, head, commits, &mut content, &parts)?;
        }
        compact_writes(&mut content)?;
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

    /// Merges `stage`, and retracts the foreign key actions whose causes its resolution has undone.
    pub(super) fn merge_legacy_stage(&self, stage: &Stage) -> Result<OrStop<StageResult>> {
        let (history, mut extended) = (self.update.get_history(), None);
        loop {
            let resolution = extended.as_ref().unwrap_or(&self.resolutions[stage.index]);
            match self.merge_with_resolution(stage, resolution)? {
                Ok(result) if result.own_commit.is_none() => return Ok(Ok(result)),
                Ok(result) => match resolution.retract_uncaused_actions(history, &result.branch)? {
                    None => return Ok(Ok(result)),
                    next => extended = next,
                },
                Err(stop) => {
                    return Ok(Err(Box::new(Stop { extended_resolution: extended, ..*stop })));
                }
            }
        }
    }

    fn merge_with_resolution(
        &self,
        stage: &Stage,
        resolution: &Resolution,
    ) -> Result<OrStop<StageResult>> {
        let history = self.update.get_history();
        let timeline = LogTimeline::for_commits(stage.commits);
        let mut commits = list_deliverable_commits(
            self.update,
            stage.start,
            &timeline,
            stage.commits,
            stage.incoming.0 == Side::Theirs,
        )?;
        let merged_commit_count = commits.iter().filter(|it| it.is_visible()).count() as u64;
        let has_input = !commits.is_empty() || !stage.upgrades.is_empty();
        // Entries without commits, such as upgrades, are merged without a trace in the user's log.
        let needs_merge_commit = stage.needs_commit && !commits.iter().all(Commit::is_header);
        let needs_commit = needs_merge_commit || (has_input && !resolution.is_empty());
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
                time: CommitFactory::new(self.update.storage.get_options()).get_time(),
                separation: Some(&separation),
                checks_late_commits: self.checks_late_commits,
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
            let mut own_commit = needs_commit
                .then(|| self.add_own_commit(stage, resolution, &mut extended, None))
                .transpose()?;
            let (mut outcome, mut added) = merge_commits(&extended)?;
            let size = own_commit.as_ref().map_or(0, estimate_decoded_size);
            if let (MergeOutcome::Merged(merged), true) = (&outcome, size > MAX_BATCH_SIZE) {
                let mut compacted = commits.clone();
                let commit =
                    self.add_own_commit(stage, resolution, &mut compacted, Some(&merged.branch))?;
                let (other_outcome, other_added) = merge_commits(&compacted)?;
                let size = match &other_outcome {
                    MergeOutcome::Merged(other)
                        if has_equal_rows(history, &merged.branch, &other.branch)? =>
                    {
                        let size = estimate_decoded_size(&commit);
                        (extended, own_commit) = (compacted, Some(commit));
                        (outcome, added) = (other_outcome, other_added);
                        size
                    }
                    _ => size,
                };
                require_deliverable_size(size)?;
            }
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
        let is_refusal = conflicts.is_empty() && !commits.is_empty();
        if is_refusal {
            let is_open =
                |it: &&Conflict| !it.rows.iter().any(|row| resolution.contains(it.version, row));
            conflicts.extend(stage.refusals.iter().filter(is_open).cloned());
        }
        let resolving_commit = own_commit.as_ref().map(Commit::id);
        let is_side_effect = conflicts.is_empty() && resolving_commit.is_some();
        if is_side_effect {
            let (commits, upgrades) = (&commits, stage.upgrades);
            // The branch of the last stage lacks the commit of the uncommitted changes.
            let incoming_branch = match stage.commits {
                [edits] if stage.index == STAGE_COUNT - 1 => &history.append_commit(
                    stage.incoming.1,
                    edits.clone(),
                    &self.update.get_snapshot()?,
                )?,
                _ => stage.incoming.1,
            };
            conflicts = resolution.check_result(&ConflictedMerge {
                history,
                branch: stage.start,
                timeline: &timeline,
                request: MergeRequest { commits, upgrades, ..MergeRequest::default() },
                resolving_commit,
                separating_commits: &separating_ids,
                merged: &branch,
                incoming_side: stage.incoming.0,
                incoming_branch: Some(incoming_branch),
                has_unmerged_writes: false,
                has_shared_commits: false,
            })?;
        }
        if conflicts.is_empty() {
            return Ok(Ok(StageResult { branch, commits, merged_commit_count, own_commit }));
        }
        Ok(Err(Box::new(Stop {
            stage: stage.index,
            conflicts,
            is_refusal: is_refusal && !is_side_effect,
            is_side_effect,
            start_parents: Vec::new(),
            header: CommitContent::default(),
            incoming_count: 0,
            part_ids: Vec::new(),
            checks_late_commits: false,
            start: stage.start.clone(),
            timeline,
            separating_commits: separating_ids,
            commits,
            upgrades: stage.upgrades.to_vec(),
            resolving_commit,
            extended_resolution: None,
            conflicted: branch,
            incoming_side: stage.incoming.0,
            incoming_branch: stage.incoming.1.clone(),
            has_unmerged_writes: stage.index == 0
                && (self.update.get_working_set().is_dirty()
                    || !self.update.read_saved_branches()?.0.is_empty()),
            has_shared_commits: (stage.index, stage.incoming.0) == (0, Side::Ours)
                && !list_shared_commits(self.update, stage.commits, &[])?.is_empty(),
        })))
    }
}
