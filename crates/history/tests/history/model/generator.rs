//! Random statements and commands for one seed.

use std::cell::RefCell;

use anabranch_history::{
    BULK_ROW_COUNT, Branch, Commit, LogTimeline, MergeOutcome, MergeRequest, Side,
};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::migration::{Migration, Selection};
use super::schema::Name;
use super::statements::{StatementGenerator, StatementKind};
use super::world::{Policy, Remote, Replica, State, Statement, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit,
    Sync,
    Pull,
    Push,
    DelayPush,
    DeliverPush,
    Revert,
    Copy,
    Merge,
    Publish,
    Upgrade,
}

/// The parameters of a kind of history. The lists of pairs hold relative frequencies.
#[derive(Clone, PartialEq)]
pub struct Mix {
    /// The size of each key space.
    pub key_count: i64,
    pub value_count: i64,
    initial_row_count: usize,
    migrations: &'static [Migration],
    /// If there are any, each history has a [`Migration::Ranking`] with one of them.
    selections: &'static [Selection],
    branch_counts: &'static [usize],
    tables: &'static [(Name, u32)],
    statements: &'static [(StatementKind, u32)],
    actions: &'static [(Action, u32)],
    policies: &'static [Policy],
}

const OURS: Policy = Policy::Side(Side::Ours);
const THEIRS: Policy = Policy::Side(Side::Theirs);

impl Mix {
    /// Few keys, and every kind of statement and command.
    #[rustfmt::skip]
    pub const HOSTILE: Self = {
        use {Action::*, StatementKind::*};
        Self {
            key_count: 4,
            value_count: 2,
            initial_row_count: 2,
            migrations: &Migration::ALL,
            selections: &[],
            branch_counts: &[1, 1, 2, 3],
            tables: &[
                ("issue", 5), ("comment", 4), ("link", 2), ("event", 2), ("note", 2),
                ("ranking", 3), ("pin", 1), ("summary", 2),
            ],
            statements: &[
                (Insert, 8), (Update, 8), (Increment, 3), (Claim, 1), (Delete, 3), (Reinsert, 2),
                (Rekey, 2), (Swap, 3),
            ],
            actions: &[
                (Commit, 42), (Sync, 14), (Pull, 6), (Push, 6), (DelayPush, 4), (DeliverPush, 4),
                (Revert, 7), (Copy, 2), (Merge, 7), (Publish, 5), (Upgrade, 4),
            ],
            policies: &[OURS, THEIRS, OURS, THEIRS, Policy::Mixed],
        }
    };

    /// The ordinary work of a tracker.
    #[rustfmt::skip]
    pub const TRACKER: Self = {
        use {Action::*, StatementKind::*};
        Self {
            key_count: 1_000_000,
            value_count: 8,
            initial_row_count: 8,
            migrations: &[Migration::Rekey, Migration::Keep, Migration::Backfill],
            selections: &[],
            branch_counts: &[1],
            tables: &[("issue", 9), ("comment", 6), ("link", 1), ("event", 3), ("note", 1)],
            statements: &[(Insert, 35), (Update, 40), (Increment, 10), (Claim, 12), (Delete, 3)],
            actions: &[
                (Commit, 120), (Sync, 60), (DelayPush, 2), (DeliverPush, 2), (Revert, 1),
                (Publish, 6), (Upgrade, 4),
            ],
            policies: &[OURS, THEIRS],
        }
    };

    /// Few rows, and mostly merges and reverts, so that resolutions meet each other.
    #[rustfmt::skip]
    pub const RESOLUTIONS: Self = {
        use Action::*;
        Self {
            key_count: 3,
            value_count: 3,
            initial_row_count: 1,
            branch_counts: &[1, 2, 3, 3],
            actions: &[
                (Commit, 30), (Sync, 14), (Pull, 10), (Push, 8), (DelayPush, 3), (DeliverPush, 3),
                (Revert, 16), (Copy, 4), (Merge, 16), (Publish, 3), (Upgrade, 2),
            ],
            ..Self::HOSTILE
        }
    };

    /// One or two parents that clones write, delete and revert between frequent syncs. Most authors then lack
    /// only the end of the log, so the result depends on how far back the guard reads.
    #[rustfmt::skip]
    pub const SHORT_WINDOWS: Self = {
        use {Action::*, StatementKind::*};
        Self {
            key_count: 2,
            initial_row_count: 1,
            migrations: &[Migration::Backfill, Migration::Rekey],
            branch_counts: &[1],
            tables: &[("issue", 12), ("comment", 2)],
            statements: &[(Insert, 2), (Update, 8), (Increment, 2), (Delete, 5), (Reinsert, 1), (Swap, 1)],
            actions: &[(Commit, 30), (Sync, 30), (Pull, 10), (Push, 12), (Revert, 18), (Publish, 1)],
            ..Self::HOSTILE
        }
    };

    /// Few parents whose keys and UNIQUE values move, on both sides of early migrations, with many reverts.
    #[rustfmt::skip]
    pub const LATE_MOVES: Self = {
        use {Action::*, StatementKind::*};
        Self {
            key_count: 3,
            migrations: &[Migration::KeyUpdate, Migration::Rekey, Migration::Backfill, Migration::Cleanup],
            branch_counts: &[1, 2, 2],
            tables: &[("issue", 8), ("comment", 3), ("link", 1)],
            statements: &[(Insert, 4), (Update, 5), (Increment, 5), (Delete, 2), (Reinsert, 1), (Rekey, 3), (Swap, 3)],
            actions: &[
                (Commit, 36), (Sync, 12), (Pull, 4), (Push, 10), (Revert, 20), (Merge, 5), (Publish, 14), (Upgrade, 4),
            ],
            ..Self::HOSTILE
        }
    };

    /// An early ranking, late commits that change it, and newer writes and references to its copies.
    #[rustfmt::skip]
    pub const RANKINGS: Self = {
        use {Action::*, Selection::*, StatementKind::*};
        Self {
            key_count: 5,
            initial_row_count: 3,
            migrations: &[Migration::KeyUpdate, Migration::Rekey, Migration::Backfill, Migration::Cleanup],
            selections: &[Window, Union, Limit, Comparison, Join, Filter],
            tables: &[("issue", 6), ("comment", 1), ("ranking", 6), ("pin", 4)],
            statements: &[(Insert, 8), (Update, 10), (Delete, 3), (Reinsert, 2), (Rekey, 1), (Swap, 2)],
            actions: &[
                (Commit, 42), (Sync, 8), (Pull, 3), (Push, 12), (DelayPush, 2), (DeliverPush, 2),
                (Revert, 10), (Copy, 2), (Merge, 5), (Publish, 10), (Upgrade, 6),
            ],
            ..Self::HOSTILE
        }
    };

    /// Only childless inserts into an `ON DUPLICATE KEEP` table.
    pub const DUPLICATES: Self = Self {
        key_count: 1_000_000,
        migrations: &[Migration::Keep],
        tables: &[("event", 1)],
        statements: &[(StatementKind::Insert, 1)],
        ..Self::HOSTILE
    };
}

pub fn choose_weighted<T: Copy>(random: &mut StdRng, options: &[(T, u32)]) -> T {
    options.choose_weighted(random, |option| option.1).unwrap().0
}

pub struct Generator {
    pub world: World,
    seed: u64,
    mix: Mix,
    random: StdRng,
    /// Each history concentrates on some tables, which makes long chains of collisions frequent.
    tables: Vec<(Name, u32)>,
    delayed_pushes: Vec<Replica>,
    former_heads: Vec<(usize, Remote)>,
}

impl Generator {
    pub fn new(seed: u64, mix: Mix) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let migration_count = *[0, 1, 1, 2, 2].choose(&mut random).unwrap();
        let mut migrations =
            mix.migrations.sample(&mut random, migration_count).copied().collect_vec();
        if let Some(&selection) = mix.selections.choose(&mut random) {
            migrations.truncate(migration_count / 2);
            let index = random.random_range(0..=migrations.len());
            migrations.insert(index, Migration::Ranking(selection));
        }
        if migrations.contains(&Migration::Rekey) {
            migrations.retain(|&migration| migration != Migration::KeyUpdate);
        }
        // Only the mixes with `selections` have a ranking behind a converted key.
        if let [Migration::KeyUpdate | Migration::Rekey, Migration::Ranking(_)] = migrations[..]
            && mix.selections.is_empty()
        {
            migrations.reverse();
        }
        let keeps_duplicates = !migrations.contains(&Migration::Keep) && random.random_bool(0.7);
        let bulk_row_count =
            if random.random_bool(0.15) { random.random_range(0..3) } else { BULK_ROW_COUNT };
        let tables = mix
            .tables
            .iter()
            .map(|&(name, weight)| (name, weight * [1, 1, 6].choose(&mut random).unwrap()));
        let mut world = World::new(&migrations, keeps_duplicates, bulk_row_count);
        world.allows_unproved_sources = !mix.selections.is_empty();
        Self {
            world,
            tables: tables.collect(),
            seed,
            mix,
            random,
            delayed_pushes: Vec::new(),
            former_heads: Vec::new(),
        }
    }

    fn choose_policy(&mut self) -> Policy {
        *self.mix.policies.choose(&mut self.random).unwrap()
    }

    /// Makes one commit for each list of statements. A statement without a table chooses one.
    fn commit_statements(&mut self, clone: usize, commits: &[Vec<(StatementKind, Option<Name>)>]) {
        let generator =
            &RefCell::new(StatementGenerator::new(&mut self.random, &self.mix, &self.tables));
        for statements in commits {
            let statements = statements.iter().map(|&(kind, table)| -> Statement {
                Box::new(move |working_set| {
                    generator.borrow_mut().build_statement(kind, table, working_set)
                })
            });
            self.world.commit_statements(clone, statements.collect());
        }
    }

    fn make_commit(&mut self, clone: usize) {
        let statement_count = *[1, 1, 1, 2, 3].choose(&mut self.random).unwrap();
        let kinds =
            (0..statement_count).map(|_| choose_weighted(&mut self.random, self.mix.statements));
        let mut commits = vec![kinds.map(|kind| (kind, None)).collect_vec()];
        if commits[0][0].0 == StatementKind::Reinsert {
            if self.random.random_bool(0.5) {
                commits.insert(0, Vec::new());
            }
            commits[0].insert(0, (StatementKind::Delete, None));
        }
        self.commit_statements(clone, &commits);
    }

    fn run_action(&mut self, action: Action, clone: usize) {
        let (policy, world, random) = (self.choose_policy(), &mut self.world, &mut self.random);
        match action {
            Action::Commit => self.make_commit(clone),
            Action::Sync => world.sync_clone(clone, policy),
            Action::Pull => world.pull_clone(clone, policy),
            Action::Push => _ = world.push_commits(&world.clones[clone].clone()),
            Action::DelayPush => self.delayed_pushes.push(world.clones[clone].clone()),
            Action::DeliverPush => {
                _ = self.delayed_pushes.choose(random).map(|it| world.push_commits(it))
            }
            Action::Revert => {
                let commits = world.clones[clone].state.commits.iter().skip(1);
                let commits = commits.filter(|&it| !world.oracle.log.commits[it].is_resolution);
                commits.tail(4).choose(random).map(|commit| world.revert_commit(clone, commit));
            }
            Action::Copy if world.clones.len() < 5 => _ = world.copy_clone(clone),
            Action::Merge if world.branches.len() > 1 => {
                let indexes = rand::seq::index::sample(random, world.branches.len(), 2);
                let (target, source) = (indexes.index(0), indexes.index(1));
                // Merging a former head of the source makes criss-cross merges.
                let heads =
                    self.former_heads.iter().tail(3).filter(|it| it.0 == source).map(|it| &it.1);
                let head = heads.chain([&world.branches[source]]).choose(random).unwrap().clone();
                self.former_heads.push((target, world.branches[target].clone()));
                world.merge_branch(target, &head, policy);
            }
            Action::Publish => world.publish_migration(),
            Action::Upgrade => world.upgrade_clone(clone),
            Action::Copy | Action::Merge => {}
        }
    }

    /// Delivers everything. Afterwards every clone of every branch must have the same commits.
    fn check_convergence(&mut self) {
        for clone in 0..self.world.clones.len() {
            let policy = self.choose_policy();
            self.world.sync_clone(clone, policy);
        }
        let others = 1..self.world.branches.len();
        let round = others.clone().map(|it| (0, it)).chain(others.map(|it| (it, 0)));
        // A branch that takes `main` can meet a migration's conflict, whose resolution `main` then lacks.
        for _ in 0..2 {
            for (target, source) in round.clone() {
                let (policy, source) = (self.choose_policy(), self.world.branches[source].clone());
                self.world.merge_branch(target, &source, policy);
            }
            if self.world.branches.iter().map(|it| it.state.commits).all_equal() {
                break;
            }
        }
        for clone in 0..self.world.clones.len() {
            self.world.sync_clone(clone, THEIRS);
            assert_eq!(
                self.world.clones[clone].state.commits, self.world.branches[0].state.commits,
                "the clones did not converge"
            );
        }
    }

    /// Merges the commits of `main` again, in a random order and batching.
    fn check_shuffled_order(&mut self) {
        let world = &mut self.world;
        let (mut remaining, version) =
            (world.branches[0].list_commits(), world.branches[0].state.get_version());
        let head = crate::fixture::merge(
            &world.history,
            &Branch::default(),
            &[],
            &world.upgrades[..=version],
        )
        .branch;
        let (mut state, mut batch) = (State { head, ..State::default() }, Vec::<Commit>::new());
        while !remaining.is_empty() {
            let is_ready = |commit: &Commit| {
                remaining
                    .iter()
                    .all(|other| commit.parents.iter().all(|it| it.get_id() != other.id()))
            };
            let index = remaining.iter().positions(is_ready).choose(&mut self.random).unwrap();
            batch.push(remaining.remove(index));
            if !remaining.is_empty() && self.random.random_bool(0.8) {
                continue;
            }
            let indexes = batch
                .iter()
                .filter_map(|it| world.commit_indexes.get(&it.id()).copied())
                .collect_vec();
            world.trace.push(format!("reordering merges {indexes:?}"));
            let commits =
                indexes.into_iter().fold(state.commits, |set, index| set.with_commit(index));
            // Which commits are late depends on their order, so the rows that a migration drops are not compared.
            if world
                .oracle
                .compute_state(commits, version)
                .is_err_and(|it| it[0].rule == "migration")
            {
                continue;
            }
            let request = MergeRequest {
                commits: &batch,
                checks_late_commits: true,
                ..MergeRequest::default()
            };
            match world.history.merge(&state.head, &LogTimeline::default(), request).unwrap() {
                MergeOutcome::Merged(merged) => {
                    (state, batch) = (State { commits, head: merged.branch }, Vec::new());
                    world.check_state(&state);
                }
                MergeOutcome::Conflicted(result) => {
                    world.check_conflicts(commits, version, &result.conflicts, "reordered log")
                }
                MergeOutcome::Unchanged => {}
            }
        }
    }

    /// Runs one action for each of `steps`. Each has its own random stream, so that others can be omitted.
    pub fn run_history(&mut self, steps: &[u64]) {
        let first = self.world.create_clone(0);
        let repeated = ["issue", "comment", "event"].repeat(self.mix.initial_row_count);
        let names = repeated.into_iter().chain(["issue", "link", "note"]);
        let names = names.filter(|name| self.tables.iter().any(|it| it.0 == *name));
        self.commit_statements(
            first,
            &[names.map(|it| (StatementKind::Insert, Some(it))).collect()],
        );
        self.world.sync_clone(first, THEIRS);
        let branch_count = *self.mix.branch_counts.choose(&mut self.random).unwrap();
        (1..branch_count).for_each(|_| _ = self.world.create_branch());
        (1..self.random.random_range(3..=4))
            .for_each(|it| _ = self.world.create_clone(it % branch_count));
        for step in steps {
            self.random = StdRng::seed_from_u64(self.seed << 16 | (step + 1));
            let action = choose_weighted(&mut self.random, self.mix.actions);
            let clone = self.random.random_range(0..self.world.clones.len());
            self.run_action(action, clone);
        }
        self.random = StdRng::seed_from_u64(self.seed << 16);
        self.check_convergence();
        self.check_shuffled_order();
    }
}
