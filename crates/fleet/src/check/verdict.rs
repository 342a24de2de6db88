//! The promises that a run is checked against, and the result for each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use serde::Serialize;

const EXAMPLE_LIMIT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durability,
    FreshPulls,
    AppliedOnce,
    EqualRoots,
    CorrectReplay,
    RepeatableMigrations,
    CompleteReads,
    OldClientsRefused,
    Delivery,
    ExclusiveClaims,
    NoFalseErrors,
    FinalRows,
    Liveness,
    MergeRules,
    Resolutions,
    IsolatedBranches,
    Tokens,
    IntactNodes,
    BoundedRecovery,
}

impl Promise {
    /// The promises that the commands of the tracker workload exercise. Hosts and fault runs check the others.
    const TRACKER: [Self; 13] = [
        Self::Durability,
        Self::FreshPulls,
        Self::AppliedOnce,
        Self::EqualRoots,
        Self::RepeatableMigrations,
        Self::CompleteReads,
        Self::OldClientsRefused,
        Self::Delivery,
        Self::ExclusiveClaims,
        Self::NoFalseErrors,
        Self::FinalRows,
        Self::Liveness,
        Self::Resolutions,
    ];

    fn get_description(self) -> &'static str {
        match self {
            Self::Durability => "An acknowledged commit survives",
            Self::FreshPulls => "An acknowledged commit is in every later pull",
            Self::AppliedOnce => "No commit applies twice",
            Self::EqualRoots => "Equal commits and version give equal roots",
            Self::CorrectReplay => "No host has to replace rows that it replayed",
            Self::RepeatableMigrations => "A rerun or resumed migration equals one clean run",
            Self::CompleteReads => "A read is complete or a typed error",
            Self::OldClientsRefused => "An old client is refused and never merged",
            Self::Delivery => "Pending commits arrive, also after an upgrade",
            Self::ExclusiveClaims => "A claim has one winner and no loser's rows",
            Self::NoFalseErrors => "No false conflict, false refusal or crash",
            Self::FinalRows => "The final rows equal a replay in SQLite",
            Self::Liveness => "The fleet converges once faults have ended",
            Self::MergeRules => "Each MERGE rule gives its documented value",
            Self::Resolutions => "No conflict is missed, and a resolution holds",
            Self::IsolatedBranches => "A branch is invisible until it is merged",
            Self::Tokens => "A token is valid on every node until it is revoked",
            Self::IntactNodes => "A node with an intact disk needs no repair",
            Self::BoundedRecovery => "A node recovers in a few attempts for each fault",
        }
    }
}

#[derive(Debug, Default, Serialize)]
struct Tally {
    check_count: u64,
    violation_count: u64,
    examples: Vec<String>,
}

/// How often each promise was checked and violated.
#[derive(Debug, Default, Serialize)]
pub struct Verdict(BTreeMap<Promise, Tally>);

impl Verdict {
    /// Counts one check of `promise`, and a violation unless `is_satisfied`.
    pub fn add_check(
        &mut self,
        promise: Promise,
        is_satisfied: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        let tally = self.0.entry(promise).or_default();
        tally.check_count += 1;
        if !is_satisfied {
            tally.violation_count += 1;
            if tally.examples.len() < EXAMPLE_LIMIT {
                tally.examples.push(describe_violation());
            }
        }
    }

    /// Counts one check of `promise`, which `error` violates if present.
    pub fn add_result(&mut self, promise: Promise, error: Option<impl Display>) {
        let message = error.map(|error| format!("{error:#}"));
        self.add_check(promise, message.is_none(), || message.unwrap_or_default());
    }

    pub fn merge(&mut self, other: Self) {
        for (promise, Tally { check_count, violation_count, examples }) in other.0 {
            let tally = self.0.entry(promise).or_default();
            tally.check_count += check_count;
            tally.violation_count += violation_count;
            tally.examples.extend(examples);
        }
    }

    pub fn list_violated_promises(&self) -> Vec<Promise> {
        let violated = self.0.iter().filter(|(_, tally)| tally.violation_count > 0);
        violated.map(|(promise, _)| *promise).collect()
    }

    /// Returns the promises that nothing in the run exercised.
    pub fn list_unchecked_promises(&self) -> Vec<Promise> {
        Promise::TRACKER.into_iter().filter(|promise| !self.0.contains_key(promise)).collect()
    }

    pub fn is_clean(&self) -> bool {
        self.list_violated_promises().is_empty()
    }
}

impl Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let promises: BTreeSet<Promise> = self.0.keys().copied().chain(Promise::TRACKER).collect();
        for promise in promises {
            let description = promise.get_description();
            match self.0.get(&promise) {
                None => writeln!(formatter, "  --    {description} (not exercised)")?,
                Some(Tally { check_count, violation_count: 0, .. }) => {
                    writeln!(formatter, "  ok    {description} ({check_count} checks)")?;
                }
                Some(Tally { check_count, violation_count, examples }) => {
                    let counts = format!("{violation_count} of {check_count} checks");
                    writeln!(formatter, "  FAIL  {description} ({counts})")?;
                    examples.iter().try_for_each(|text| writeln!(formatter, "          {text}"))?;
                }
            }
        }
        Ok(())
    }
}
