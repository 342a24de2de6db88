//! A clone: it commits, migrates, pulls, merges other clones' work and resolves conflicts.

use std::collections::HashSet;

use anabranch_history::resolve::ResolveOptions;
use anabranch_history::{
    Branch, Changeset, Commit, CommitContent, CommitKind, HistoryError, LogTimeline, MergeOutcome,
    MergeRequest, Parent, Side, TableWrites, Upgrade, WriteKind,
};
use anabranch_sql::{Engine, Transaction};
use anabranch_table::SchemaVersion;
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::checker::Checker;
use super::claim::{Claim, Execution};
use super::consequence::ExpectedConsequences;
use super::remote::{Remote, replay_entries};
use super::statement::{generate_query, generate_statement};
use crate::fixture::{describe_commit, merge};
use crate::oracle::{self, CommitSet};

#[derive(Clone)]
pub struct Replica {
    pub remote_index: usize,
    /// The index of the last pulled entry.
    pub published: usize,
    /// The commits that the remote lacked at that entry, ancestors first.
    pub pending: Vec<Commit>,
    pub commits: CommitSet,
    pub head: Branch,
}

/// What one side brings to a merge.
struct Incoming<'a> {
    side: Side,
    branch: &'a Branch,
    commits: &'a [Commit],
    upgrades: &'a [Upgrade],
}

/// Returns the commits of `commits` that none of the others names as a parent.
pub fn find_tips(commits: &[Commit]) -> impl Iterator<Item = Parent> {
    let parents: HashSet<_> =
        commits.iter().flat_map(|commit| &commit.parents).map(Parent::get_id).collect();
    commits.iter().filter(move |commit| !parents.contains(&commit.id())).map(Commit::to_parent)
}

/// Creates the commit in the engine's form and in the oracle's. Its nonce is its number.
fn create_commit(checker: &mut Checker, content: CommitContent, ancestors: &CommitSet) -> Commit {
    let writes = checker.convert_writes(&content);
    let (number, ancestors) = (checker.oracle.commits.len(), ancestors.clone());
    super::trace!("  commit {number} at time {} after {ancestors:?}: {writes:?}", content.time);
    let commit = Commit::new(CommitContent { nonce: number as u64, ..content });
    let amendments = checker.convert_amendments(&commit);
    amendments.iter().for_each(|amendment| super::trace!("    {amendment:?}"));
    checker.oracle.commits.push(oracle::Commit {
        number,
        id: commit.id(),
        time: commit.time,
        ancestors,
        writes,
        amendments,
    });
    commit
}

impl Replica {
    pub fn new(remote_index: usize, remote: &Remote) -> Self {
        let (state, published) = (remote.get_state().clone(), remote.entries.len());
        Self {
            remote_index,
            published,
            pending: Vec::new(),
            commits: state.commits,
            head: state.branch,
        }
    }

    fn describe_commit(
        &self,
        remote: &Remote,
        random: &mut StdRng,
        commits: &[Commit],
    ) -> CommitContent {
        let published = Parent::Entry(remote.states[self.published].branch.get_tip());
        let parents = [published].into_iter().chain(find_tips(commits)).collect();
        CommitContent {
            time: 1000 * random.random_range(0..9),
            ..describe_commit(&self.head, parents, 0)
        }
    }

    /// Runs random statements and commits them. Returns whether it made a commit.
    pub fn commit_edits(
        &mut self,
        checker: &mut Checker,
        random: &mut StdRng,
        engine: &mut Engine,
        remote: &Remote,
        kind: CommitKind,
    ) -> bool {
        let (history, version) = (checker.history.clone(), self.head.get_version());
        let before = checker.oracle.compute_state(&self.commits, version.0);
        let schema = &before.base.schema;
        let mut transaction =
            Transaction::with_start_time(history.get_head(&self.head).unwrap(), 0, b"");
        let is_first = checker.oracle.commits.is_empty();
        let (is_claim, mut executions) = (kind == CommitKind::Claim, Vec::new());
        for _ in 0..if is_first { 8 } else { [1, 1, 1, 2, 4][random.random_range(0..5)] } {
            let rows = checker.read_rows(&transaction.snapshot);
            let query = (is_claim && random.random_bool(0.7))
                .then(|| generate_query(random, schema, &rows));
            for sql in
                query.into_iter().chain([generate_statement(random, schema, &rows, is_first)])
            {
                let execution = Execution::run(engine, &mut transaction, &sql);
                executions.extend(execution.inspect(|_| super::trace!("  {sql}")));
            }
        }
        let Transaction { snapshot, reads, .. } = &transaction;
        let changeset = history.record_changeset(&self.head, snapshot, reads).unwrap();
        if changeset.is_none() && !is_claim {
            return false;
        }
        let tables = changeset.iter().flat_map(|changeset| &changeset.tables);
        let bulk_tables = tables.filter(|(_, writes)| matches!(writes, TableWrites::Bulk(_)));
        let bulk_tables = bulk_tables.map(|(table, _)| *table).collect_vec();
        if is_claim && !bulk_tables.is_empty() {
            return false;
        }
        checker.count_event(if bulk_tables.is_empty() { "listed commit" } else { "bulk commit" });

        let after = checker.read_rows(snapshot);
        let content = CommitContent {
            kind,
            changesets: Vec::from_iter(changeset),
            ..self.describe_commit(remote, random, &self.pending)
        };
        let commit = create_commit(checker, content, &self.commits);
        self.commits.insert(commit.nonce as usize);
        self.pending.push(commit.clone());
        if is_claim {
            let claim = Claim::new(checker, &self.head, &commit, &transaction, executions);
            checker.claims.insert(claim.number, claim);
        }

        let appended = history.append_commit(&self.head, commit.clone(), snapshot).unwrap();
        assert_eq!(
            checker.read_rows(&history.get_head(&appended).unwrap()),
            after,
            "a commit reads back"
        );
        checker.check_branch(&appended, &self.commits);
        let appended_index = self.head.get_tip().index;
        checker.check_branch(
            &history.rewind(&appended, appended_index).unwrap(),
            &checker.oracle.commits[commit.nonce as usize].ancestors,
        );
        if self.head.find_first_held_index(checker.history.get_nodes()).unwrap() == 1
            && self.head.get_oldest_held_version().0 == 0
        {
            checker
                .check_branch(&merge(&history, &self.head, &[commit], &[]).branch, &self.commits);
        }
        self.head = appended;
        true
    }

    /// Applies the next migration, unless the rows make it fail.
    pub fn migrate(&mut self, checker: &Checker) {
        let Some(upgrade) = checker.upgrades.get(self.head.get_version().0 as usize) else {
            return;
        };
        let request =
            MergeRequest { upgrades: std::slice::from_ref(upgrade), ..MergeRequest::default() };
        let outcome = checker.history.merge(&self.head, &LogTimeline::default(), request).unwrap();
        checker.check_outcome(&outcome, &self.commits, upgrade.file.version);
        if let MergeOutcome::Merged(merged) = outcome {
            self.head = merged.branch;
        }
    }

    /// Merges the pending commits into the remote's last state at a version that the clone has.
    pub fn pull(&mut self, checker: &mut Checker, random: &mut StdRng, remote: &Remote) {
        let version = self.head.get_version();
        let index =
            remote.states.iter().rposition(|state| state.branch.get_version() <= version).unwrap();
        let state = &remote.states[index];
        let upgrades =
            checker.upgrades[state.branch.get_version().0 as usize..version.0 as usize].to_vec();
        let pulled =
            Self { published: index, commits: &self.commits | &state.commits, ..self.clone() };
        // The mirror holds no more than the merge turns out to need.
        let (mut oldest_version, mut first_index) = match random.random_bool(0.7) {
            true => (state.branch.get_version(), self.published + 1),
            false => (SchemaVersion(0), 1),
        };
        loop {
            let mut mirror = remote.states[self.published].branch.clone();
            mirror.release_versions_below(oldest_version.min(mirror.get_version()));
            mirror = replay_entries(
                checker,
                &checker.history,
                &mirror,
                &remote.entries[self.published..index],
            );
            mirror.release_versions_below(oldest_version);
            mirror.release_log();
            let held_entries = &remote.entries[first_index - 1..index];
            mirror.prepend_entries(checker.history.get_nodes(), held_entries).unwrap();
            held_entries.iter().for_each(|entry| mirror.retain_trees(entry));
            checker.check_branch(&mirror, &state.commits);
            match pulled.merge_commits(
                checker,
                random,
                remote,
                &mirror,
                Incoming {
                    side: Side::Ours,
                    branch: &self.head,
                    commits: &self.pending,
                    upgrades: &upgrades,
                },
            ) {
                Ok(merged) => return merged.into_iter().for_each(|merged| *self = merged),
                Err(HistoryError::VersionNotHeld(version)) if version < oldest_version => {
                    checker.count_event("fetched version");
                    oldest_version = version;
                }
                Err(HistoryError::EntryNotHeld(index))
                    if (1..first_index as u64).contains(&index) =>
                {
                    checker.count_event("fetched entry");
                    first_index = index as usize;
                }
                Err(error) => panic!("a pull failed: {error}"),
            }
        }
    }

    /// Returns the head with every version and the whole log.
    fn build_whole_head(&self, checker: &Checker, remote: &Remote) -> Branch {
        let head = remote.states[self.published].branch.clone();
        let upgrades =
            &checker.upgrades[head.get_version().0 as usize..self.head.get_version().0 as usize];
        match self.pending.is_empty() && upgrades.is_empty() {
            true => head,
            false => merge(&checker.history, &head, &self.pending, upgrades).branch,
        }
    }

    /// Undoes one of the last commits, unless that conflicts.
    pub fn revert_commit(&mut self, checker: &mut Checker, random: &mut StdRng, remote: &Remote) {
        let commits = [remote.list_commits(0, self.published), self.pending.clone()].concat();
        let recent = commits.iter().rev().filter(|commit| commit.is_visible()).take(5);
        let Some(reverted) = recent.choose(random) else { return };
        let head = self.build_whole_head(checker, remote);
        let amendments = checker.history.create_revert(
            &head,
            &LogTimeline::default(),
            std::slice::from_ref(reverted),
        );
        let Ok((amendments, _)) = amendments.unwrap() else { return };
        if amendments.is_empty() {
            return;
        }
        let content =
            CommitContent { amendments, ..self.describe_commit(remote, random, &self.pending) };
        let commits = [create_commit(checker, content, &self.commits)];
        let numbers = &self.commits | &checker.list_numbers(&commits);
        let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
        let outcome = checker.history.merge(&head, &LogTimeline::default(), request).unwrap();
        checker.check_outcome(&outcome, &numbers, head.get_version());
        let MergeOutcome::Merged(merged) = outcome else {
            return checker.count_event("revert with conflicts");
        };
        checker.count_event("revert");
        (self.head, self.commits) = (merged.branch, numbers);
        self.pending.extend(commits);
    }

    /// Merges the commits of `other`, with those of its remote's entries that `remote` may lack.
    pub fn merge_replica(
        &mut self,
        checker: &mut Checker,
        random: &mut StdRng,
        remotes: &[Remote],
        other: &Self,
    ) {
        let remote = &remotes[self.remote_index];
        let first_index = if other.remote_index == self.remote_index { self.published } else { 0 };
        let mut commits = remotes[other.remote_index]
            .list_commits(first_index.min(other.published), other.published);
        commits.extend(other.pending.iter().cloned());
        let head = self.build_whole_head(checker, remote);
        let merging = Self { commits: &self.commits | &other.commits, ..self.clone() };
        if let Some(mut merged) = merging
            .merge_commits(
                checker,
                random,
                remote,
                &head,
                Incoming {
                    side: Side::Theirs,
                    branch: &other.head,
                    commits: &commits,
                    upgrades: &[],
                },
            )
            .unwrap()
        {
            merged.pending = self.pending.iter().cloned().chain(merged.pending).collect();
            *self = merged;
            checker.count_event(if first_index == 0 {
                "merge from another log"
            } else {
                "merge from a clone"
            });
        }
    }

    /// Merges `commits` into `start` and resolves the conflicts. The result has the commits that
    /// `start` lacked as `pending`. It is `None` if the resolver gives up.
    fn merge_commits(
        &self,
        checker: &mut Checker,
        random: &mut StdRng,
        remote: &Remote,
        start: &Branch,
        incoming: Incoming,
    ) -> Result<Option<Self>, HistoryError> {
        let Incoming { commits, upgrades, .. } = incoming;
        let (history, timeline) = (checker.history.clone(), LogTimeline::default());
        let pending = history.list_missing_commits(start, &timeline, commits)?;
        let request = MergeRequest {
            commits: &pending,
            upgrades,
            checks_late_commits: true,
            keeps_conflicted_rows: true,
            ..MergeRequest::default()
        };
        let mut merged = Self { pending: pending.clone(), head: start.clone(), ..self.clone() };
        let mut outcome = history.merge(start, &timeline, request)?;
        merged.check_merge(checker, &outcome, self.head.get_version());
        if matches!(outcome, MergeOutcome::Conflicted(_)) {
            let header = CommitContent {
                nonce: checker.oracle.commits.len() as u64,
                ..self.describe_commit(remote, random, &[&self.pending[..], &pending].concat())
            };
            let winner = *[Side::Ours, Side::Theirs].choose(random).unwrap();
            let options = ResolveOptions {
                header: &header,
                incoming_side: incoming.side,
                // A pull is resolved with only what the remote knows of it.
                incoming_branch: (incoming.side == Side::Theirs).then_some(incoming.branch),
                is_unattended: random.random_bool(0.5),
            };
            super::trace!("  {winner:?} wins");
            let resolved =
                history.resolve_conflicts(start, &timeline, request, &options, |_| Some(winner))?;
            if let MergeOutcome::Conflicted(result) = &resolved.outcome {
                // Only the clone's own migration can fail on the remote's rows.
                let is_own_upgrade =
                    result.conflicts[0].version >= start.get_version() && !upgrades.is_empty();
                let is_pull_by_theirs = (winner, incoming.side) == (Side::Theirs, Side::Ours);
                assert!(!is_pull_by_theirs || is_own_upgrade, "theirs left {:?}", result.conflicts);
                checker.count_event("stopped resolution");
                return Ok(None);
            }
            let content = CommitContent::clone(&resolved.commit.unwrap());
            let writes = content.changesets.iter().flat_map(Changeset::list_row_writes);
            assert!(
                { writes }.all(|(_, it)| matches!(it.kind, WriteKind::Copy(_))),
                "a choice writes a row"
            );
            checker.count_event(&if content.changesets.is_empty() {
                format!("resolution: {winner:?}")
            } else {
                "renumbering".into()
            });
            let commit = create_commit(checker, content, &self.commits);
            merged.commits.insert(commit.nonce as usize);
            merged.pending.push(commit);
            outcome = resolved.outcome;
            merged.check_merge(checker, &outcome, self.head.get_version());
        }
        if let MergeOutcome::Merged(result) = outcome {
            merged.head = result.branch;
        }
        Ok(Some(merged))
    }

    /// Asserts that `outcome` is that of merging the pending commits into the head, and upgrading to `version`.
    fn check_merge(&self, checker: &Checker, outcome: &MergeOutcome, version: SchemaVersion) {
        let existing = &self.commits - &checker.list_numbers(&self.pending);
        let consequences =
            ExpectedConsequences::new(checker, &existing, &self.pending, self.head.get_version());
        let has_consequences = match outcome {
            MergeOutcome::Conflicted(result)
                if result.conflicts.iter().all(|it| it.consequences.is_empty()) =>
            {
                consequences.check_absence_until(result.conflicts[0].version);
                false
            }
            MergeOutcome::Conflicted(result) => {
                consequences.check_causes(checker, &result.conflicts)
            }
            _ => consequences.check_causes(checker, &[]),
        };
        if !has_consequences {
            checker.check_outcome(outcome, &self.commits, version);
        }
    }
}
