//! A store is never taken over by another kind of owner, whichever release created it.

use std::path::Path;

use crate::compatibility::Fixture;

fn list_files(directory: &Path) -> Vec<String> {
    let names = directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<_> = names.map(|name| name.into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn stores_of_each_release_refuse_another_kind_of_owner() {
    for archive in ["0.1.0.txt", "f550863.txt"] {
        let fixture = Fixture::unpack_scenario(archive);
        let (sandbox, root) = (&fixture.sandbox, fixture.sandbox.get_directory());
        let expect_refusal = |arguments: &[&str], owner: &str| {
            let output = sandbox.run_command(&[arguments, &["--json"]].concat());
            let message = output.expect_error("usage");
            assert!(message.contains(&format!("is the store of {owner},")), "{message}");
        };
        std::os::unix::fs::symlink("remote/node1/data/store", root.join("link")).unwrap();
        expect_refusal(&["init", "new", "--store", "link"], "a node");
        expect_refusal(&["init", "new", "--store", "backup/store"], "a backup");

        let (url, _node) = fixture.start_node();
        let shared_files = list_files(&root.join("host/store"));
        expect_refusal(&["backup", &url, "host"], "clones");
        expect_refusal(&["backup", &url, "private/.anabranch"], "clones");
        expect_refusal(&["backup", &url, "shared/.anabranch"], "clones");
        expect_refusal(&["backup", &url, "remote/node1/data"], "a node");
        assert_eq!(list_files(&root.join("host/store")), shared_files);
        assert!(!root.join("host/manifest").exists() && !root.join("new").exists());

        // The mark identifies a store that has left its directory.
        sandbox.run_json(&["backup", &url, "backup"]);
        std::fs::rename(root.join("backup/store"), root.join("moved")).unwrap();
        expect_refusal(&["clone", &url, "new", "--store", "moved"], "a backup");
    }
}

#[test]
fn clone_does_not_collect_a_store_that_also_holds_a_backup() {
    let fixture = Fixture::unpack_scenario("0.1.0.txt");
    let (sandbox, root) = (&fixture.sandbox, fixture.sandbox.get_directory());
    sandbox.run_json(&["init", "clone", "--store", "both/store"]);
    sandbox.run_shell("cp backup/store/segments/* both/store/segments").expect_success();
    std::fs::copy(root.join("backup/manifest"), root.join("both/manifest")).unwrap();
    sandbox.get_clone("clone").expect_error(&["gc"], "usage");

    let (url, _node) = fixture.start_node();
    sandbox.run_json(&["restore", "both", &url.replace("/tracker", "/restored")]);
}
