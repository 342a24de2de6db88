//! Seeded histories. An action names its row by a number, so it applies to any state.

use anabranch_client::Side;
use rand::prelude::*;

use super::schema::Migration;

pub const CLONE_COUNT: usize = 4;
const ACTION_COUNT: usize = 60;

#[derive(Clone, Copy, Debug)]
pub enum Edit {
    Set(&'static str),
    Increment,
    /// Inserts an initial issue that the clone lacks, or else a new one.
    InsertIssue,
    InsertNewIssue,
    DeleteIssue,
    InsertComment {
        is_spam: bool,
    },
    UpdateComment {
        is_spam: bool,
    },
    DeleteComment,
}

#[derive(Clone, Copy, Debug)]
pub enum Command {
    Write {
        edit: Edit,
        should_commit: bool,
    },
    Claim,
    Sync,
    Revert,
    Reset {
        is_hard: bool,
    },
    /// Starts a branch on `main`. On a branch, merges it into `main` and deletes it.
    ToggleBranch,
    MergeRemoteMain,
    /// Applies a migration that is never published, or aborts it.
    ToggleExperiment,
    CollectGarbage,
    Stage,
    Upgrade,
    Retire {
        is_forced: bool,
    },
    /// Publishes a migration that must change nothing.
    InsertMigration(Migration),
    // How far these get depends on the versions, so histories that are compared lack them.
    Pull,
    Push,
    Migrate,
    /// Merges the pushed branch of another clone.
    MergeOtherBranch,
}

#[derive(Clone, Copy, Debug)]
pub enum Resolution {
    /// `--on-conflict`.
    Policy(Side),
    /// `resolve --ours` or `resolve --theirs`.
    Command(Side),
    /// `resolve --sql` for the conflicts of cells, and this side for the others.
    Sql(Side),
}

#[derive(Clone, Copy, Debug)]
pub struct Action {
    pub clone: usize,
    pub command: Command,
    /// Selects the row, the commit or the other clone.
    pub selector: usize,
    pub resolution: Resolution,
}

#[derive(Clone)]
pub struct Plan {
    pub shares_store: bool,
    pub migrations: Vec<Migration>,
    pub actions: Vec<Action>,
}

/// Returns a history. For an even `seed`, also returns the same with a migration inserted.
pub fn create_plans(seed: u64) -> Vec<Plan> {
    let (mut random, is_compared) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(2));
    let rekey = Migration::RekeyIssues { uses_title: random.random() };
    let mut migrations =
        vec![rekey, Migration::RekeyComments, Migration::SplitNotes, Migration::DeleteSpam];
    migrations.shuffle(&mut random);
    let actions = (0..ACTION_COUNT).map(|_| draw_action(&mut random, is_compared)).collect();
    let mut plans = vec![Plan { shares_store: random.random(), migrations, actions }];
    if is_compared {
        let migration = *[Migration::AddTable, Migration::AddColumn].choose(&mut random).unwrap();
        plans.push(insert_migration(&plans[0], random.random_range(0..=ACTION_COUNT), migration));
    }
    plans
}

/// Returns `plan` with an action at `index` that publishes `migration`.
pub fn insert_migration(plan: &Plan, index: usize, migration: Migration) -> Plan {
    let mut plan = plan.clone();
    let action = Action { command: Command::InsertMigration(migration), ..plan.actions[0] };
    plan.actions.insert(index, action);
    plan
}

fn draw_action(random: &mut StdRng, is_compared: bool) -> Action {
    let command = match random.random_range(0..if is_compared { 100 } else { 116 }) {
        0..42 => {
            Command::Write { edit: draw_edit(random), should_commit: random.random_bool(0.75) }
        }
        42..46 => Command::Claim,
        46..68 => Command::Sync,
        68..73 => Command::Revert,
        73..77 => Command::Reset { is_hard: random.random_bool(0.3) },
        77..82 => Command::ToggleBranch,
        82..87 => Command::MergeRemoteMain,
        87..90 => Command::ToggleExperiment,
        90..92 => Command::CollectGarbage,
        92 => Command::Stage,
        93..98 => Command::Upgrade,
        98..100 => Command::Retire { is_forced: false },
        100 => Command::Retire { is_forced: true },
        101..105 => Command::Pull,
        105..109 => Command::Push,
        109..112 => Command::Migrate,
        _ => Command::MergeOtherBranch,
    };
    let side = *[Side::Ours, Side::Theirs].choose(random).unwrap();
    let resolution =
        [Resolution::Policy, Resolution::Command, Resolution::Sql].choose(random).unwrap()(side);
    let (clone, selector) = (random.random_range(0..CLONE_COUNT), random.random_range(0..1000));
    Action { clone, command, selector, resolution }
}

fn draw_edit(random: &mut StdRng) -> Edit {
    match random.random_range(0..30) {
        0..7 => Edit::Set("title"),
        7..10 => Edit::Set("note"),
        10..12 => Edit::Set("priority"),
        12..18 => Edit::Increment,
        18..20 => Edit::InsertIssue,
        20..22 => Edit::DeleteIssue,
        22..25 => Edit::InsertComment { is_spam: random.random_bool(0.3) },
        25..29 => Edit::UpdateComment { is_spam: random.random_bool(0.3) },
        _ => Edit::DeleteComment,
    }
}
