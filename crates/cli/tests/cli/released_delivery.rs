//! Continues the work that `scripts/fixtures/delivery.sh` archived with the build 7ea545e.

use serde_json::json;

use crate::compatibility::{Fixture, query_csv};

const ARCHIVE: &str = "delivery/7ea545e.txt";
const EDITED_ISSUES_QUERY: &str =
    "SELECT * FROM issues WHERE coalesce(title, owner) IS NOT NULL OR views > 0 OR id > 299";

#[test]
fn deltas_are_read_without_the_remote_and_outlive_a_collection() {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let synced = fixture.verify_clone("synced");
    synced.run_json(&["gc"]);
    let expected = "1,Theirs,,0\n2,Theirs,,0\n3,,admin,0\n4,,,11";
    assert_eq!(query_csv(&synced, EDITED_ISSUES_QUERY), expected);
    assert_eq!(query_csv(&synced, "SELECT id FROM issues WHERE owner = 'admin'"), "3");
    for name in ["synced", "editor", "resolver", "requester"] {
        fixture.verify_clone(name);
    }
}

#[test]
fn requests_operations_and_choices_are_delivered_once() {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let (url, _node) = fixture.start_node();
    fixture.sandbox.run_json(&["clone", &url, "node"]);
    let node = fixture.verify_clone("node");
    let clones = ["synced", "editor", "resolver", "requester", "lazy"].map(|name| {
        fixture.sandbox.get_clone(name).run_json(&["remote", "set-url", "origin", &url]);
        fixture.verify_clone(name)
    });
    let [_, editor, resolver, requester, _] = &clones;

    let report = requester.run_json(&["sync"]);
    assert_eq!(report["settled_scripts"][0]["rows"], json!([{ "views": 10 }]), "{report}");
    assert_eq!(resolver.run_json(&["resolve", "--theirs"])["conflict_count"], 0);
    editor.run_json(&["commit", "-m", "Delete"]);
    for clone in clones.iter().chain(&clones).chain([&node]) {
        clone.run_json(&["sync"]);
    }
    let expected = "1,Ours,,0\n2,Theirs,,0\n3,,admin,0\n4,,,11\n8,Lazy,,0\n500,,,0";
    for clone in &clones {
        assert_eq!(query_csv(clone, EDITED_ISSUES_QUERY), expected);
        assert_eq!(query_csv(clone, "SELECT * FROM comments"), "1,500");
        assert_eq!(clone.run_json(&["verify"])["root_hash"], node.get_root_hash());
    }
}

#[test]
fn a_restricted_token_keeps_its_branch() {
    let mut fixture = Fixture::unpack_scenario(ARCHIVE);
    let (url, _node) = fixture.start_node();
    let token = fixture.sandbox.run_shell("cat remote/topic.token").expect_success().stdout;
    fixture.sandbox.set_variable("ANABRANCH_TOKEN", token.trim());
    let push = ["sql", "DELETE FROM issues WHERE id = 7", "--commit", "Delete", "--sync"];
    for branch in ["topic", "main"] {
        fixture.sandbox.run_json(&["clone", &url, branch, "--branch", branch]);
    }
    let topic = fixture.sandbox.get_clone("topic");
    assert_eq!(query_csv(&topic, EDITED_ISSUES_QUERY), "9,Topic,,0\n300,,,0");
    topic.run_json(&push);
    fixture.sandbox.get_clone("main").expect_error(&push, "unauthorized");
}
