//! `diff A...B`.

use std::collections::BTreeSet;

use anabranch_client::{ConflictPolicy, MigrationSource};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone};

const BRANCH_NAMES: [&str; 3] = ["main", "first", "second"];

fn list_issues(clone: &TestClone, revision: &str) -> BTreeSet<String> {
    clone.query_at(revision, "SELECT id FROM issues").split(", ").map(str::to_owned).collect()
}

/// Each commit inserts one issue, so the changes of a revision are the issues that only it has.
fn check_random_history(seed: u64) {
    let (remote, mut random) =
        (Remote::start(&TRACKER_MIGRATIONS, TRACKER_ROWS), StdRng::seed_from_u64(seed));
    let clone = remote.create_clone("clone");
    for name in &BRANCH_NAMES[1..] {
        clone.create_branch(name, None, true).unwrap();
        clone.sync();
    }
    for step in 0..24 {
        let [name, other_name] = [(); 2].map(|()| BRANCH_NAMES[random.random_range(0..3)]);
        clone.switch_branch(name).unwrap();
        match random.random_range(0..8) {
            0..3 => drop(clone.commit_sql(&format!("INSERT INTO issues (id) VALUES ('{step}')"))),
            3 | 4 => drop(clone.sync()),
            // A merge from a newer version is refused.
            5 => drop(clone.merge(other_name, ConflictPolicy::Stop)),
            6 => drop(clone.merge(&format!("origin/{other_name}"), ConflictPolicy::Stop)),
            _ => {
                let source = MigrationSource::Files(&clone.migrations[..2]);
                clone.migrate(source, None).unwrap();
                clone.push(SWITCH).unwrap();
            }
        }
    }
    let revisions =
        BRANCH_NAMES.iter().flat_map(|name| [name.to_string(), format!("origin/{name}")]);
    for (left, right) in revisions.clone().cartesian_product(revisions) {
        let context = format!("seed {seed}: {left}...{right}");
        let changes =
            clone.read_diff(Some(&format!("{left}...")), Some(&right), None).expect(&context);
        let changes = changes.map(Result::unwrap).inspect(|it| assert_eq!(it.get_kind(), "insert"));
        let expected = &list_issues(&clone, &right) - &list_issues(&clone, &left);
        assert_eq!(
            BTreeSet::from_iter(changes.map(|it| it.key[0].1.to_string())),
            expected,
            "{context}"
        );
    }
}

#[test]
fn difference_from_the_merge_base_has_the_commits_of_one_side() {
    (0..10).for_each(check_random_history);
}
