//! A clone's own small writes become deltas, up to a bound.

use anabranch_tree::{LayeredTree, VisitTrees};

use crate::support::{
    INCREMENT, Remote, TRACKER_ROWS, TestClone, assert_converged, format_event_insert,
    run_with_both_stores,
};

/// Returns `describe` of each tree that SQL reads in `clone`.
fn describe_trees<T>(clone: &TestClone, describe: impl Fn(&LayeredTree) -> T) -> Vec<T> {
    let mut descriptions = Vec::new();
    let result = clone.edit_rows(|_, transaction| {
        transaction.snapshot.visit_trees(&mut |tree| descriptions.push(describe(tree)));
        Ok(())
    });
    result.unwrap();
    descriptions
}

#[track_caller]
fn assert_roots_agree(clone: &TestClone) {
    let expected = clone.verify().unwrap().root_hash;
    assert_eq!(clone.get_root(), expected);
    assert_eq!(clone.query("SELECT root_hash FROM anabranch_status"), expected.to_string());
    let filtered = format!("SELECT branch FROM anabranch_status WHERE root_hash = '{expected}'");
    assert_eq!(clone.query(&filtered), "main");
}

#[test]
fn statements_commits_and_merging_pulls_build_no_tree() {
    run_with_both_stores(|remote| {
        let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
        let list_layers = |clone| describe_trees(clone, |tree| tree.get_canonical_layer().clone());

        let pull = || {
            other.commit_sql(INCREMENT);
            other.sync();
            clone.try_pull().unwrap();
        };
        let steps: [&dyn Fn(); 6] = [
            &pull,
            &|| clone.run_sql(INCREMENT),
            &|| assert!(clone.commit("increment").unwrap().is_some()),
            &pull,
            &|| clone.run_sql("INSERT INTO events VALUES ('e3', 'a', 'closed')"),
            &pull,
        ];
        for (index, step) in steps.into_iter().enumerate() {
            step();
            assert_roots_agree(&clone);
            // `other` is clean, so it reads exactly the trees of the mirror.
            assert_eq!(list_layers(&clone), list_layers(&other), "step {index}");
        }
        clone.commit("close").unwrap();
        assert_converged(remote, &[&clone, &other]);
        assert_eq!(
            other.query("SELECT view_count, (SELECT count(*) FROM events) FROM issues"),
            "4|3, 4|3"
        );
    });
}

#[test]
fn edit_that_a_later_delta_undoes_leaves_the_clone_clean() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let root_hash = clone.get_root();
    clone.run_sql("UPDATE issues SET status = 'closed'");
    assert_eq!(clone.query("SELECT changed_tables FROM anabranch_status"), r#"["issues"]"#);
    clone.run_sql("UPDATE issues SET status = 'open'");
    let status = clone.get_status_without_root().unwrap();
    assert!(!status.is_dirty && status.changed_tables.is_empty(), "{status:?}");
    assert_eq!((clone.commit("nothing").unwrap(), clone.get_root()), (None, root_hash));
}

#[test]
fn clone_without_a_remote_builds_its_own_trees() {
    let remote = Remote::start_tracker();
    let clone = remote.init("offline");
    clone.migrate_to(1);
    clone.commit_sql(TRACKER_ROWS);
    let mut edit_counts = Vec::new();
    for batch in 0..5 {
        clone.commit_sql(&format_event_insert(9000).replace("'n'", &format!("'n{batch}-'")));
        edit_counts
            .extend(describe_trees(&clone, LayeredTree::get_delta_entry_count).into_iter().max());
    }
    assert_eq!(edit_counts, [9002, 18_002, 27_002, 2, 9000]);
    assert_eq!(clone.query("SELECT count(*) FROM events"), "45002");
    assert_roots_agree(&clone);
}
