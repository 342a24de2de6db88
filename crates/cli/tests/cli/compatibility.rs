//! Opens the files that each release wrote, which `scripts/generate-fixtures` archived.

use std::net::TcpListener;
use std::path::Path;

use itertools::Itertools;
use serde_json::json;

use crate::support::{BINARY, CloneDirectory, Process, Sandbox};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// An unpacked archive.
pub struct Fixture {
    pub sandbox: Sandbox,
    /// Lines of `NAME ROOT_HASH`, as the archive's release computed them.
    root_hashes: String,
}

impl Fixture {
    fn unpack_all() -> Vec<Self> {
        let directory = Path::new(FIXTURE_DIRECTORY);
        let fixtures = (directory.read_dir().unwrap().map(|entry| entry.unwrap().path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == "txt"))
            .map(|path| Self::unpack(&path))
            .collect_vec();
        assert!(!fixtures.is_empty());
        fixtures
    }

    /// Unpacks the archive beside the file of root hashes at `path` in the fixture directory.
    pub fn unpack_scenario(path: &str) -> Self {
        Self::unpack(&Path::new(FIXTURE_DIRECTORY).join(path))
    }

    fn unpack(root_hashes_path: &Path) -> Self {
        let (mut sandbox, archive) = (Sandbox::new(), root_hashes_path.with_extension("tar.gz"));
        sandbox.set_variable("ARCHIVE", archive);
        let token = sandbox.run_shell("tar -xzf \"$ARCHIVE\" && cat remote/admin.token");
        sandbox.set_variable("ANABRANCH_TOKEN", token.expect_success().stdout.trim());
        Self { sandbox, root_hashes: std::fs::read_to_string(root_hashes_path).unwrap() }
    }

    pub fn get_root_hash(&self, name: &str) -> &str {
        let prefix = format!("{name} ");
        self.root_hashes.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap()
    }

    /// Returns the clone `name`, after checking its root hash, chunks, indexes and constraints.
    #[track_caller]
    pub fn verify_clone(&self, name: &str) -> CloneDirectory<'_> {
        let clone = self.sandbox.get_clone(name);
        assert_eq!(clone.run_json(&["verify"])["root_hash"], self.get_root_hash(name), "{name}");
        clone
    }

    /// Starts the archived node and returns the URL of its database. The node's log names the
    /// address that it had, but a single voter never connects to it, so it can listen elsewhere.
    pub fn start_node(&self) -> (String, (Process, TcpListener)) {
        // The listener reserves a port, which the node uses on another loopback address.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("127.0.0.2:{}", listener.local_addr().unwrap().port());
        let path = "remote/node1/config.toml";
        let config = std::fs::read_to_string(self.sandbox.get_directory().join(path)).unwrap();
        self.sandbox.write_file(path, format!("listen_address = {address:?}\n{config}"));
        let node =
            Process::spawn(&mut self.sandbox.create_command(BINARY, &["server", "--config", path]));
        let url = format!("anabranch://{address}/tracker");
        // This read succeeds only once the node leads, so no later request is redirected.
        self.sandbox.run_json(&["token", "list", "--url", &url]);
        (url, (node, listener))
    }
}

#[track_caller]
pub fn query_csv(clone: &CloneDirectory, sql: &str) -> String {
    let csv = clone.run_command(&["sql", sql, "--format", "csv"]).expect_success().stdout;
    csv.lines().skip(1).join("\n")
}

const ISSUES_QUERY: &str =
    "SELECT id, title, owner, body = printf('%.6000c', 'x'), views FROM issues";
const EVENTS_QUERY: &str = "SELECT kind, count(*) FROM events GROUP BY kind ORDER BY kind";

#[test]
fn a_private_clone_keeps_its_rows_branches_and_history() {
    for fixture in Fixture::unpack_all() {
        let clone = fixture.verify_clone("private");
        clone.run_json(&["gc"]);
        let status = clone.run_json(&["status"]);
        assert_eq!([&status["dirty"], &status["unpushed_commit_count"]], [&json!(true), &json!(1)]);
        assert_eq!(query_csv(&clone, ISSUES_QUERY), "a-1,One,,1,11\na-2,Two,,,0");
        assert_eq!(query_csv(&clone, EVENTS_QUERY), "late,1\nviewed,300");
        assert_eq!(
            query_csv(&clone, "SELECT * FROM events WHERE issue_id = 'a-2'"),
            "018cc251-f400-8898-9b51-63953614d82c,a-2,late,2024-01-01T00:00:00.000000Z"
        );
        assert_eq!(query_csv(&clone, "SELECT * FROM leases"), "a-1");

        clone.run_json(&["commit", "-m", "Continue"]);
        clone.run_json(&["merge", "topic"]);
        assert_eq!(
            query_csv(&clone, "SELECT * FROM samples"),
            "-1.5,00ff,true,[1],00000000-0000-4000-8000-000000000001"
        );
        clone.run_json(&["verify"]);
    }
}

#[test]
fn an_interrupted_migration_resumes_to_the_root_of_a_clean_run() {
    for fixture in Fixture::unpack_all() {
        let clone = fixture.verify_clone("interrupted");
        assert_eq!(clone.run_json(&["migrate", "--from", "sort"])["resumed"], true);
        assert_eq!(clone.run_json(&["verify"])["root_hash"], fixture.get_root_hash("resumed"));
    }
}

#[test]
fn a_node_replays_its_log_and_takes_the_pending_work_of_every_clone() {
    for fixture in Fixture::unpack_all() {
        let (url, _node) = fixture.start_node();
        fixture.sandbox.run_json(&["clone", &url, "node"]);
        let admin = fixture.verify_clone("node");
        assert_eq!(query_csv(&admin, "SELECT message FROM anabranch_log"), "Rename\nLate\nImport");
        let pull = "ANABRANCH_TOKEN=$(cat remote/write.token) anabranch -C node pull";
        fixture.sandbox.run_shell(pull).expect_success();

        // All but the first share a store.
        let clones =
            ["private", "shared", "claimant", "old"].map(|name| fixture.verify_clone(name));
        for clone in &clones {
            clone.run_json(&["remote", "set-url", "origin", &url]);
        }
        let [private, shared, claimant, old] = &clones;
        private.run_json(&["commit", "-m", "Continue"]);
        shared.run_json(&["gc"]);
        assert_eq!(shared.run_json(&["resolve", "--ours"])["resolved_conflict_count"], 1);
        assert!(claimant.run_json(&["status"])["claim_in_doubt"].is_string());
        claimant.run_json(&["sync"]);
        old.expect_error(&["sync"], "schema_version");

        assert_eq!(admin.run_json(&["migrate", "--prepare"])["prepared"], 3);
        admin.run_json(&["migrate", "--from", "migrations"]);
        admin.run_json(&["push", "--upgrade"]);
        for clone in &clones {
            clone.run_json(&["migrate"]);
            clone.run_json(&["sync"]);
        }
        admin.run_json(&["pull"]);
        assert_eq!(query_csv(&admin, ISSUES_QUERY), "a-1,One,claimant,1,11\na-2,Ours,,,0");
        assert_eq!(query_csv(&admin, EVENTS_QUERY), "late,1\nold,1\nviewed,300");
        assert_eq!(query_csv(&admin, "SELECT * FROM owned_issues"), "a-1");
        for clone in &clones {
            clone.run_json(&["pull"]);
            assert_eq!(clone.run_json(&["verify"])["root_hash"], admin.get_root_hash());
        }
    }
}

#[test]
fn a_pinned_clone_downloads_what_its_store_lacks_at_its_first_use() {
    for fixture in Fixture::unpack_all() {
        let (url, _node) = fixture.start_node();
        fixture
            .sandbox
            .run_shell("rm host/store/segments/* host/store/references/*")
            .expect_success();
        let clone = fixture.sandbox.get_clone("old");
        clone.run_json(&["remote", "set-url", "origin", &url]);
        assert_eq!(query_csv(&clone, EVENTS_QUERY), "old,1\nviewed,300");
        fixture.verify_clone("old");
    }
}

#[test]
fn a_claim_in_doubt_keeps_its_guard() {
    for fixture in Fixture::unpack_all() {
        let (url, _node) = fixture.start_node();
        fixture.sandbox.run_json(&["clone", &url, "node"]);
        // This equal value would merge with an ordinary commit.
        let update = "UPDATE issues SET owner = 'claimant'";
        fixture.verify_clone("node").run_json(&["sql", update, "--commit", "Take", "--push"]);
        let claimant = fixture.verify_clone("claimant");
        claimant.run_json(&["remote", "set-url", "origin", &url]);
        claimant.expect_error(&["sync"], "conflict");
        assert!(claimant.run_json(&["status"])["claim_in_doubt"].is_null());
        claimant.run_json(&["sync"]);
        assert_eq!(query_csv(&claimant, "SELECT message FROM anabranch_log WHERE claim"), "Take");
    }
}

#[test]
fn a_backup_restores_with_its_history() {
    for fixture in Fixture::unpack_all() {
        let sandbox = Sandbox::with_cluster(1);
        let (backup, url) =
            (fixture.sandbox.get_directory().join("backup"), sandbox.get_database_url());
        sandbox.run_json(&["restore", backup.to_str().unwrap(), url]);
        let clone = sandbox.create_clone("restored");
        assert_eq!(clone.run_json(&["verify"])["root_hash"], fixture.get_root_hash("backup"));
        assert_eq!(query_csv(&clone, "SELECT message FROM anabranch_log"), "Late\nImport");
        clone.run_json(&["sql", "DELETE FROM events", "--commit", "Continue", "--push"]);
        sandbox.run_json(&["backup", url, backup.to_str().unwrap()]);
    }
}

#[test]
fn resolutions_of_release_0_1_0_are_completed_and_delivered() {
    let mut sandbox = Sandbox::with_cluster(1);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0-resolutions.tar.gz");
    sandbox.set_variable("ARCHIVE", archive);
    sandbox.run_shell("tar -xzf \"$ARCHIVE\"").expect_success();
    let clone = sandbox.get_clone("resolving");
    let report = clone.run_json(&["resolve", "--theirs"]);
    assert_eq!(report["resolved_conflict_count"], 1);
    assert_eq!(report["discarded_earlier_choices"], true);
    assert_eq!(clone.run_json(&["resolve", "--ours", "t", "2"])["conflict_count"], 0);
    clone.run_json(&["remote", "add", "origin", sandbox.get_database_url()]);
    clone.run_json(&["push"]);
    let rows = query_csv(&sandbox.create_clone("fresh"), "SELECT * FROM t");
    assert_eq!(rows, "1,main,11\n2,main,2\n3,topic,3");
}
