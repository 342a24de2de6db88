//! Under `ON DUPLICATE KEEP`, inserts of identical rows and their reverts merge without a choice.
//!
//! `ANABRANCH_IDENTICAL_ROW_SEEDS=FIRST..END` selects the seeds.

use std::collections::BTreeSet;

use anabranch_history::resolve::ResolveOptions;
use anabranch_history::{
    Commit, CommitContent, CommitId, LogTimeline, MergeOutcome, MergeRequest, Parent, Side,
};
use itertools::Itertools;
use rand::prelude::*;

use crate::fixture::{Database, describe_commit};
use crate::simulation::find_tips;

const SCHEMA: &str = "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)";
const REPLICA_COUNT: usize = 3;
const ACTION_COUNT: u64 = 24;

#[derive(Clone)]
struct Replica {
    database: Database,
    /// The entry that created the table.
    first_parent: Parent,
    /// Ancestors first.
    commits: Vec<Commit>,
    inserts: BTreeSet<CommitId>,
    reverted_inserts: BTreeSet<CommitId>,
}

impl Replica {
    fn describe_commit(&self, commits: &[Commit], nonce: u64) -> CommitContent {
        let parents = [self.first_parent].into_iter().chain(find_tips(commits)).collect();
        describe_commit(&self.database.branch, parents, nonce)
    }

    fn append_commit(&mut self, content: CommitContent) -> CommitId {
        let commit = Commit::new(content);
        self.database = self.database.merge(commit.clone());
        self.commits.push_mut(commit).id()
    }

    fn insert_row(&mut self, nonce: u64) -> CommitId {
        let (changeset, _) = self.database.record_writes("INSERT INTO events (kind) VALUES ('x')");
        let (changesets, header) =
            (Vec::from_iter(changeset), self.describe_commit(&self.commits, nonce));
        let id = self.append_commit(CommitContent { changesets, ..header });
        self.inserts.insert(id);
        id
    }

    /// Returns the nonce of the reverted insert.
    fn revert_insert(&mut self, random: &mut StdRng, nonce: u64) -> Option<u64> {
        let remaining = &self.inserts - &self.reverted_inserts;
        let inserts = self.commits.iter().filter(|commit| remaining.contains(&commit.id()));
        let insert = inserts.choose(random)?.clone();
        let CommitContent { amendments, .. } =
            self.database.describe_revert(&insert).expect("the revert of an insert is refused");
        self.append_commit(CommitContent {
            amendments,
            ..self.describe_commit(&self.commits, nonce)
        });
        self.reverted_inserts.insert(insert.id());
        Some(insert.nonce)
    }

    fn merge_replica(
        &mut self,
        other: &Self,
        incoming_side: Side,
        nonce: u64,
    ) -> Result<(), String> {
        let commits = self.commits.iter().chain(&other.commits).unique_by(|it| it.id());
        let commits = commits.cloned().collect_vec();
        let (header, Database { history, branch }) =
            (&self.describe_commit(&commits, nonce), &self.database);
        let options =
            ResolveOptions { header, incoming_side, incoming_branch: None, is_unattended: true };
        let request =
            MergeRequest { commits: &commits[self.commits.len()..], ..Default::default() };
        let resolved = history
            .resolve_conflicts(branch, &LogTimeline::default(), request, &options, |_| None)
            .unwrap();
        match resolved.outcome {
            MergeOutcome::Merged(merged) => self.database.branch = merged.branch,
            MergeOutcome::Unchanged => {}
            MergeOutcome::Conflicted(result) => return Err(result.conflicts[0].message.clone()),
        }
        self.commits = commits.into_iter().chain(resolved.commit).collect();
        self.inserts.extend(&other.inserts);
        self.reverted_inserts.extend(&other.reverted_inserts);
        Ok(())
    }

    fn count_rows(&self) -> usize {
        let head = self.database.history.get_head(&self.database.branch).unwrap();
        head.schema.tables.keys().map(|&table| head.get_rows_tree(table).len() as usize).sum()
    }

    /// Describes the amendments and the writes of the last commit, with the last byte of each key.
    fn format_last_commit(&self) -> String {
        let Some(commit) = self.commits.last() else { return String::new() };
        let format_keys = |changeset: &anabranch_history::Changeset| {
            changeset.list_row_writes().map(|(row, _)| *row.key.last().unwrap()).join(",")
        };
        let amendments = commit.amendments.iter().map(|it| {
            let target = self.commits.iter().find(|commit| commit.id() == it.target).unwrap();
            format!("{:?} #{} at {}", it.kind, target.nonce, format_keys(&it.writes))
        });
        let writes = commit.changesets.iter().map(|it| format!("Insert at {}", format_keys(it)));
        format!("#{}: {}", commit.nonce, amendments.chain(writes).join("; "))
    }
}

/// Runs the actions `steps` of the history `seed`, and returns its transcript if it fails.
fn find_failure(seed: u64, steps: &[u64]) -> Option<String> {
    let database = Database::new(SCHEMA);
    let (first_parent, (commits, inserts, reverted_inserts)) =
        (Parent::Entry(database.branch.get_tip()), Default::default());
    let mut replicas =
        vec![Replica { database, first_parent, commits, inserts, reverted_inserts }; REPLICA_COUNT];
    let mut transcript = Vec::new();
    for &step in steps {
        let mut random = StdRng::seed_from_u64(seed * ACTION_COUNT + step);
        let [index, other_index] = [(); 2].map(|()| random.random_range(0..REPLICA_COUNT));
        let (other, replica) = (replicas[other_index].clone(), &mut replicas[index]);
        let side = *[Side::Ours, Side::Theirs].choose(&mut random).unwrap();
        let (action, mut result) = match random.random_range(0..10) {
            0..3 => (format!("inserts {:.8}", replica.insert_row(step)), Ok(())),
            3..5 => (format!("reverts {:?}", replica.revert_insert(&mut random, step)), Ok(())),
            _ => (
                format!("merges {other_index} as {side:?}"),
                replica.merge_replica(&other, side, step),
            ),
        };
        transcript.push(format!("{step}: {index} {action} => {}", replica.format_last_commit()));
        let (actual, expected) =
            (replica.count_rows(), replica.inserts.len() - replica.reverted_inserts.len());
        if result.is_ok() && actual != expected {
            result = Err(format!("the table has {actual} rows, expected {expected}"));
        }
        if let Err(failure) = result {
            return Some(format!("seed {seed}:\n{}\n{failure}", transcript.join("\n")));
        }
    }
    None
}

#[test]
fn every_insert_that_is_not_reverted_is_a_row() {
    let seeds = std::env::var("ANABRANCH_IDENTICAL_ROW_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("the seeds have the form FIRST..END");
    let minimize_failure = |seed| {
        let mut steps = (0..ACTION_COUNT).collect_vec();
        let mut failure = find_failure(seed, &steps)?;
        for step in steps.repeat(2).into_iter().rev() {
            let shorter = steps.iter().copied().filter(|other| *other != step).collect_vec();
            if let Some(other) = find_failure(seed, &shorter) {
                (steps, failure) = (shorter, other);
            }
        }
        Some(failure)
    };
    let failures = (first.parse().unwrap()..end.parse().unwrap()).filter_map(minimize_failure);
    let failures = failures.sorted_by_key(String::len).collect_vec();
    assert!(failures.is_empty(), "{} histories fail:\n{}", failures.len(), failures.join("\n\n"));
}
