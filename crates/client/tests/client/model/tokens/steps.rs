//! The steps of a history. A step names its rows by their tokens, so it keeps its meaning when other steps
//! are removed. A step that does not apply to the rows of its clone is skipped.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::schema::{Column, Migration, Table, Token};

pub const CLONE_COUNT: usize = 3;

/// The number of a step. It is also the token that the step inserts, and the title that it writes.
pub type StepId = i64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// The value of a reference is the token of its parent.
    Insert(Table, BTreeMap<Column, i64>),
    Set(Token, Column, Option<i64>),
    Increment(Token),
    Delete(Token),
    SwapKeys(Token, Token),
    /// Adds 1 to each key.
    ShiftKeys(Table),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Method {
    /// `--on-conflict`.
    Policy,
    /// `resolve` without a table.
    All,
    /// `resolve TABLE`.
    Table,
    /// `resolve TABLE KEY`.
    Key,
    /// Like `Key`, with the other side for every second conflict.
    Alternating,
    /// `resolve --sql` for a title or a slug, and otherwise like `All`.
    Sql,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Choice {
    Ours(Method),
    Theirs(Method),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Starts again without the rule `MERGE SUM`, which changes how `ours` wins. Every amount is then 0.
    RestartWithoutCounters,
    /// Leaves the edit uncommitted.
    Write(Edit),
    /// Commits the edit, together with the uncommitted ones.
    Commit(Edit),
    WriteLocal,
    /// Reverts the commit that has the edit or the revert of this step.
    Revert(StepId),
    /// Syncs `main`. On the other branch, merges `origin/main`.
    Sync(Choice),
    /// Like `Sync`, without the push.
    Pull(Choice),
    /// Switches between `main` and `topic`.
    Switch,
    /// Merges the clone's other branch.
    Merge(Choice),
    /// Publishes a migration. Each clone applies it before its next merge.
    Upgrade(Migration),
}

/// The ID, the index of the clone, and the command.
pub type Step = (StepId, usize, Command);

/// Returns one line of JSON for each step.
pub fn format_steps(steps: &[Step]) -> String {
    steps.iter().map(|step| serde_json::to_string(step).unwrap()).join("\n")
}

pub fn parse_steps(text: &str) -> Vec<Step> {
    text.lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
