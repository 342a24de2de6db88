//! A row that a migration only copies merges as if there were no migration.
//!
//! Three authors write one row. Each history runs without a migration and with one at a random step,
//! and must have the same conflicts and rows after each action.
//!
//! There is one exception, because each version is checked by itself. If both sides have inserted or
//! deleted the row, and a third write is involved, a migration between them can add or remove a conflict.
//! The comparison of a history ends at such a conflict.

use anabranch_history::{
    Changeset, Commit, Conflict, MergeOutcome, MergeRequest, Parent, Side, resolve::ResolveOptions,
};
use anabranch_table::{Row, diff_rows};
use rand::prelude::*;

use crate::fixture::{Database, describe_commit};

const AUTHOR_COUNT: usize = 3;
const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, \
    total INTEGER NOT NULL MERGE SUM, peak INTEGER MERGE MAX)";
const COLUMN_COUNT: usize = 5;
const INSERT: &str = "INSERT INTO t (id, a, b, total, peak) VALUES (1, 0, 0, 0, 0)";
const MIGRATIONS: [&str; 2] =
    ["CREATE TABLE u (id INTEGER PRIMARY KEY)", "ALTER TABLE t ADD unused INTEGER"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Set(&'static str),
    /// Deletes the row if the author has it, and inserts it otherwise.
    ToggleRow,
    /// Reverts the commit at this distance from the newest one that the author has.
    Revert(usize),
    Sync(Side),
    /// Migrates the remote. An author follows at its next sync.
    Upgrade,
    /// Migrates the author without a sync, if the remote is upgraded.
    Migrate,
}

type Action = (usize, Command);

/// The result of an action.
#[derive(Debug, PartialEq)]
struct Observation {
    has_conflict: bool,
    /// The author's row afterwards.
    row: Option<Row>,
    /// Whether the exception applies to the action.
    is_exempt: bool,
}

/// Returns whether each side writes the key, and one has another commit or `shared` writes it too.
fn have_repeated_key_writes(shared: &[Commit], [left, right]: [&[Commit]; 2]) -> bool {
    let writes_key = |commit: &Commit| {
        let changesets =
            commit.changesets.iter().chain(commit.amendments.iter().map(|it| &it.writes));
        changesets.flat_map(Changeset::list_row_writes).any(|(_, write)| write.is_structural())
    };
    left.iter().any(writes_key)
        && right.iter().any(writes_key)
        && (left.len() + right.len() > 2 || shared.iter().any(writes_key))
}

#[derive(Clone)]
struct Replica {
    database: Database,
    /// The commits that can be reverted, oldest first.
    commits: Vec<Commit>,
    unpushed: Vec<Commit>,
}

impl Replica {
    fn read_row(&self) -> Option<Row> {
        let Database { history, branch } = &self.database;
        let head = history.get_head(branch).unwrap();
        let table = head.schema.tables.values().find(|table| table.name == "t").unwrap();
        let rows = head.get_rows_tree(table.id);
        let change = diff_rows(history.get_nodes(), table, &Default::default(), &rows).next()?;
        Some(change.unwrap().after?.into_iter().take(COLUMN_COUNT).collect())
    }

    fn get_parent(&self, pulled: &Parent) -> Parent {
        self.unpushed.last().map_or(*pulled, Commit::to_parent)
    }

    /// Merges `commits`, and returns whether they had a conflict. `winner` resolves it.
    fn merge(&mut self, commits: &[Commit], winner: Option<Side>, nonce: u64) -> bool {
        let timeline = &self.database.build_write_index();
        let Database { history, branch } = &mut self.database;
        let parents = commits.last().map(Commit::to_parent).into_iter();
        let parents = parents.chain([Parent::Entry(branch.get_tip())]).collect();
        let header = describe_commit(branch, parents, nonce);
        let options = ResolveOptions {
            header: &header,
            incoming_side: Side::Ours,
            incoming_branch: None,
            is_unattended: false,
        };
        let (request, mut conflicts) =
            (MergeRequest { commits, ..MergeRequest::default() }, Vec::new());
        let choose_winner = |conflict: &Conflict| {
            conflicts.push(conflict.clone());
            winner
        };
        match history
            .resolve_conflicts(branch, timeline, request, &options, choose_winner)
            .unwrap()
            .outcome
        {
            MergeOutcome::Merged(merged) => *branch = merged.branch,
            MergeOutcome::Unchanged => {}
            MergeOutcome::Conflicted(_) => assert_eq!(winner, None, "{conflicts:?}"),
        }
        !conflicts.is_empty()
    }
}

fn run_history(start: &Database, actions: &[Action], migration: &str) -> Vec<Observation> {
    let mut remote = Replica { database: start.clone(), commits: Vec::new(), unpushed: Vec::new() };
    let mut authors = vec![(remote.clone(), Parent::Entry(start.branch.get_tip())); AUTHOR_COUNT];
    let mut observations = Vec::new();
    for &(index, command) in actions {
        let ((author, pulled), nonce) = (&mut authors[index], observations.len() as u64);
        let branch = &author.database.branch;
        let mut content = describe_commit(branch, vec![author.get_parent(pulled)], nonce);
        let (mut has_conflict, mut is_exempt) = (false, false);
        match command {
            Command::Upgrade => {
                remote.database = remote.database.migrate(migration);
                continue;
            }
            Command::Migrate if branch.get_version() == remote.database.branch.get_version() => {}
            Command::Migrate => author.database = author.database.migrate(migration),
            Command::Set(assignment) => content
                .changesets
                .extend(author.database.record_writes(&format!("UPDATE t SET {assignment}")).0),
            Command::ToggleRow => {
                let sql = if author.read_row().is_some() { "DELETE FROM t" } else { INSERT };
                content.changesets.extend(author.database.record_writes(sql).0);
            }
            Command::Revert(distance) => {
                if let Some(commit) = author.commits.iter().nth_back(distance) {
                    let revert = author.database.describe_revert(commit);
                    has_conflict = revert.is_none();
                    let (shared, rest) =
                        author.commits.split_at(author.commits.len() - distance - 1);
                    is_exempt = have_repeated_key_writes(shared, rest.split_at(1).into());
                    content.amendments = revert.unwrap_or_default().amendments;
                }
            }
            Command::Sync(winner) => {
                let (shared, missed) =
                    remote.commits.split_at(author.commits.len() - author.unpushed.len());
                is_exempt = have_repeated_key_writes(shared, [&author.unpushed, missed]);
                has_conflict = remote.merge(&author.unpushed, Some(winner), nonce);
                remote.commits.append(&mut author.unpushed);
                *author = remote.clone();
                *pulled = Parent::Entry(remote.database.branch.get_tip());
            }
        }
        if !content.changesets.is_empty() || !content.amendments.is_empty() {
            let commit = [Commit::new(content)];
            has_conflict = author.merge(&commit, None, nonce);
            if !has_conflict {
                author.commits.extend_from_slice(&commit);
                author.unpushed.extend(commit);
            }
        }
        observations.push(Observation { has_conflict, row: author.read_row(), is_exempt });
    }
    observations
}

/// Returns the first observation that the upgrade among `actions` changes, without and with it.
fn find_difference(
    start: &Database,
    actions: &[Action],
    migration: &str,
) -> Option<(Observation, Observation)> {
    let plain: Vec<_> = actions.iter().copied().filter(|it| it.1 != Command::Upgrade).collect();
    let [expected, actual] = [&plain[..], actions].map(|it| run_history(start, it, migration));
    // The same choice can discard different writes, which only a later action shows.
    let pairs = expected.into_iter().zip(actual);
    let mut pairs = pairs
        .take_while(|(left, right)| !(left.is_exempt && (left.has_conflict || right.has_conflict)));
    pairs.find(|(expected, actual)| expected != actual)
}

fn draw_action(random: &mut StdRng) -> Action {
    let assignments = [
        "a = 1",
        "a = 0",
        "a = a + 1",
        "b = 1",
        "total = total + 1",
        "peak = 3 - peak",
        "peak = 1",
    ];
    let command = match random.random_range(0..16) {
        0..4 => Command::Set(assignments.choose(random).unwrap()),
        4..8 => Command::ToggleRow,
        8..10 => Command::Revert(*[0, 0, 1, 2].choose(random).unwrap()),
        10 => Command::Migrate,
        _ => Command::Sync(*[Side::Ours, Side::Theirs].choose(random).unwrap()),
    };
    (*[0, 0, 1, 1, 2].choose(random).unwrap(), command)
}

#[test]
fn unrelated_migration_changes_no_conflict_and_no_row() {
    let seed_count = std::env::var("ANABRANCH_SEED_COUNT").map_or(1000, |it| it.parse().unwrap());
    let (start, mut failures) = (&Database::new(SCHEMA).execute(INSERT), Vec::new());
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed);
        let migration = MIGRATIONS.choose(random).unwrap();
        let mut actions: Vec<_> = (0..16).map(|_| draw_action(random)).collect();
        actions.insert(random.random_range(0..actions.len()), (0, Command::Upgrade));
        actions.extend((0..AUTHOR_COUNT).map(|index| (index, Command::Sync(Side::Theirs))));
        let Some(mut difference) = find_difference(start, &actions, migration) else { continue };
        for index in (0..actions.len()).rev() {
            let shorter = [&actions[..index], &actions[index + 1..]].concat();
            if let Some(other) = find_difference(start, &shorter, migration) {
                (actions, difference) = (shorter, other);
            }
        }
        failures.push(format!("seed {seed}: {actions:?} gives {difference:?}"));
    }
    assert!(failures.is_empty(), "{} histories differ:\n{}", failures.len(), failures.join("\n"));
}
