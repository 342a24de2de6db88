//! Compares the consequences that the engine finds for late commits with the oracle's.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_history::{Commit, Conflict};
use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

use super::checker::Checker;
use crate::oracle::CommitSet;
use crate::oracle::consequence::{Consequences, VersionedRow};

/// The unaccepted consequences of one merge at each migration, up to the first that must stop it.
#[derive(Debug)]
pub struct ExpectedConsequences(Vec<Consequences>);

impl ExpectedConsequences {
    /// Describes merging `commits` into a branch at `version` that has `existing`.
    pub fn new(
        checker: &Checker,
        existing: &CommitSet,
        commits: &[Commit],
        version: SchemaVersion,
    ) -> Self {
        let mut acceptances = BTreeMap::<_, CommitSet>::new();
        for commit in commits.iter().filter(|it| !it.accepted_consequences.is_empty()) {
            for number in &checker.list_numbers([commit]) - existing {
                for row in convert_rows(checker, commit.accepted_consequences.iter()) {
                    acceptances.entry(row).or_default().insert(number);
                }
            }
        }
        let incoming = &checker.list_numbers(commits) - existing;
        let oldest = commits.iter().filter_map(Commit::get_oldest_written_version).min();
        let found = (oldest.unwrap_or(version).0 + 1..=version.0).map_while(|it| {
            checker.oracle.find_consequences(existing, &incoming, &acceptances, it, version.0)
        });
        Self(found.take_while_inclusive(|it| it.rows.is_empty()).collect())
    }

    /// Returns whether a remote's `conflicts` have all consequences of the oldest version.
    pub fn is_refusal(&self, checker: &Checker, conflicts: &[Conflict]) -> bool {
        let actual = convert_rows(checker, conflicts.iter().flat_map(|it| &it.consequences));
        self.list_covering(&actual).any(|expected| {
            expected.rows.iter().all(|row| row.0 > conflicts[0].version.0 || actual.contains(row))
        })
    }

    /// Asserts that `conflicts` has some of the consequences if there are any, and no others, and
    /// returns whether it has any. A clone reports those that need several writes only later.
    #[track_caller]
    pub fn check_causes(&self, checker: &Checker, conflicts: &[Conflict]) -> bool {
        let actual = convert_rows(checker, conflicts.iter().flat_map(|it| &it.consequences));
        let is_expected = match actual.is_empty() {
            true => self.0.iter().all(|expected| expected.rows.is_empty()),
            false => self.list_covering(&actual).next().is_some(),
        };
        assert!(is_expected, "the consequences are {actual:?}, expected {self:?}");
        for conflict in conflicts.iter().filter(|_| !actual.is_empty()) {
            let is_own = conflict.consequences == [(conflict.version, conflict.rows[0].clone())];
            checker.count_event(if is_own { "dropped late write" } else { "affected other row" });
        }
        !actual.is_empty()
    }

    /// Asserts that no migration up to `version` must stop the merge.
    #[track_caller]
    pub fn check_absence_until(&self, version: SchemaVersion) {
        let is_absent = self.0.iter().all(|it| it.version > version.0 || it.rows.is_empty());
        assert!(is_absent, "the merge reached version {version}, expected {self:?}");
    }

    fn list_covering(&self, rows: &BTreeSet<VersionedRow>) -> impl Iterator<Item = &Consequences> {
        self.0.iter().filter(|expected| rows.is_subset(&(&expected.rows | &expected.optional_rows)))
    }
}

/// Asserts that the merge from `existing` to `merged` has redirected no reference at any version up
/// to `version`.
#[track_caller]
pub fn check_references(
    checker: &Checker,
    existing: &CommitSet,
    merged: &CommitSet,
    version: SchemaVersion,
) {
    let oracle = &checker.oracle;
    let [old, new] = [existing, merged].map(|it| oracle.list_redirected_references(it, version.0));
    let redirected = Vec::from_iter(new.difference(&old));
    assert!(redirected.is_empty(), "the merge of {merged:?} redirects {redirected:?}");
}

fn convert_rows<'a>(
    checker: &Checker,
    rows: impl Iterator<Item = &'a (SchemaVersion, RowId)>,
) -> BTreeSet<VersionedRow> {
    rows.map(|(version, row)| (version.0, checker.get_row_name(*version, row))).collect()
}
