//! Who can use the files that commands create.

use std::os::unix::fs::{MetadataExt, PermissionsExt};

use crate::support::{BINARY, CLUSTER_DIRECTORY, NUMBERS, Output, Sandbox};

/// Enough rows for a migration to run in the shared store, with checkpoints.
const ROW_COUNT: usize = 20_000;

fn format_setup_sql() -> String {
    format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, parity INTEGER);
         {NUMBERS} INSERT INTO t SELECT n, n % 2 FROM numbers LIMIT {ROW_COUNT}"
    )
}

/// A database whose clones belong to several users of one group. Only root can act as those users.
/// Any other user runs all commands, and the tests then rest on their checks of the modes.
struct SharedHost {
    sandbox: Sandbox,
    is_root: bool,
    group_id: u32,
}

impl SharedHost {
    fn start() -> Self {
        let (sandbox, is_root) = (Sandbox::with_cluster(1), rustix::process::geteuid().is_root());
        let group_id = if is_root { 60_000 } else { rustix::process::getegid().as_raw() };
        sandbox.publish_clone("admin", &format_setup_sql());
        let directory = sandbox.get_directory();
        std::fs::set_permissions(directory, PermissionsExt::from_mode(0o1777)).unwrap();
        // Other users may not be able to reach the build directory.
        let binary = directory.join("anabranch");
        std::fs::hard_link(BINARY, &binary)
            .or_else(|_| std::fs::copy(BINARY, binary).map(drop))
            .unwrap();
        Self { sandbox, is_root, group_id }
    }

    /// Runs `script` as the user `60000 + number`. Only the users 1 and 2 are in the group.
    fn run_as_user(&self, number: u32, script: &str) -> Output {
        let (id, group_id) = (60_000 + number, if number <= 2 { self.group_id } else { 60_999 });
        let identity = format!("setpriv --reuid {id} --regid {id} --groups {group_id}");
        let prefix = if self.is_root { &identity } else { "" };
        let launcher = format!("umask 077 && exec {prefix} sh -ec \"$0\"");
        Output::collect(&mut self.sandbox.create_command("sh", &["-c", &launcher, script]))
    }

    /// Has two users take turns at everything that writes to `store`.
    fn assert_store_is_shared(&self) {
        let run = |number: u32, arguments: &str| {
            self.run_as_user(number, &format!("./anabranch -C clone{number} {arguments}"))
                .expect_success()
        };
        for number in [1, 2] {
            self.run_as_user(
                number,
                &format!("./anabranch clone $URL clone{number} --store store"),
            )
            .expect_success();
        }
        for (index, number) in [1, 2, 1, 2].into_iter().enumerate() {
            run(number, &format!("sql 'INSERT INTO t VALUES (-{index}, 0)' --commit edit"));
            run(number, "sync");
            run(number, "gc");
        }
        let admin = self.sandbox.get_clone("admin");
        admin.run_json(&["pull"]);
        for (version, key, numbers) in [(2, "parity, id", [1, 2]), (3, "id", [2, 1])] {
            self.sandbox.write_file(
                &format!("migrations/000{version}_key.sql"),
                format!("ALTER TABLE t SET PRIMARY KEY ({key})"),
            );
            admin.run_json(&["migrate", "--from", "migrations"]);
            admin.run_json(&["push", "--upgrade"]);
            for number in numbers {
                ["migrate", "sync", "verify"].iter().for_each(|command| drop(run(number, command)));
                let count =
                    run(number, "sql 'SELECT count(parity) AS n FROM t' --json").parse_json();
                assert_eq!(count["rows"][0]["n"], ROW_COUNT + 4);
            }
        }
        self.assert_nothing_found("clone1 clone2 -perm /077");
    }

    #[track_caller]
    fn assert_nothing_found(&self, arguments: &str) {
        // A background collection may be creating and removing files.
        let script = format!("find {arguments} ! -name '*.tmp' -ignore_readdir_race");
        assert_eq!(self.sandbox.run_shell(&script).expect_success().stdout, "");
    }
}

#[test]
fn every_file_is_private_whatever_the_umask() {
    let mut sandbox = Sandbox::new();
    sandbox.set_variable("SETUP", format_setup_sql());
    sandbox.set_variable("ADDRESS", &anabranch_server::testing::create_addresses(1)[0]);
    let script = format!(
        "set -e; umask 000; {{
         mkdir volume backup
         anabranch cluster init --data {CLUSTER_DIRECTORY} --addresses $ADDRESS --tls
         anabranch cluster up --data {CLUSTER_DIRECTORY}
         export ANABRANCH_TOKEN=$(cat {CLUSTER_DIRECTORY}/admin.token)
         export ANABRANCH_CA_FILE=$PWD/{CLUSTER_DIRECTORY}/ca.pem url=anabranch://$ADDRESS/tracker
         anabranch init a
         anabranch -C a sql \"$SETUP\" --commit setup
         anabranch -C a sql 'ALTER TABLE t SET PRIMARY KEY (parity, id)'
         anabranch -C a remote add origin $url
         anabranch -C a push
         anabranch clone $url nested/b --store volume
         anabranch -C nested/b export t rows.csv
         anabranch -C nested/b gc
         anabranch backup $url backup
         anabranch cluster down --data {CLUSTER_DIRECTORY}
         }} >&2; find * -perm /077"
    );
    assert_eq!(sandbox.run_shell(&script).expect_success().stdout, "backup\nvolume\n");
}

#[test]
fn group_shares_a_store_in_a_set_group_id_directory() {
    let host = SharedHost::start();
    host.sandbox
        .run_shell(&format!("install -d -m 2770 -g {} store", host.group_id))
        .expect_success();
    host.assert_store_is_shared();
    let test = format!("-perm /007 -o ! -perm -060 -o ! -gid {}", host.group_id);
    host.assert_nothing_found(&format!("store \\( {test} \\) ! -name '*.link'"));
    for (number, path) in [(3, "store/control"), (2, "clone1/.anabranch/state")] {
        assert_eq!(
            host.run_as_user(number, &format!("test -r {path}")).status.success(),
            !host.is_root
        );
    }
}

/// Release 0.1.0 left the modes to the umask.
#[test]
fn store_that_was_shared_through_the_umask_stays_shared() {
    for (sharing_command, required_mode) in
        [("chmod -R g+w store && chgrp -R $group store", "060"), ("chmod -R a+w store", "006")]
    {
        let host = SharedHost::start();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0.tar.gz");
        let unpack =
            format!("tar -xzpf '{archive}' --strip-components 1 --exclude 'pins/*' host/store");
        let script = format!("group={} && {unpack} && {sharing_command}", host.group_id);
        host.sandbox.run_shell(&script).expect_success();
        host.assert_store_is_shared();
        host.assert_nothing_found(&format!("store ! -perm -{required_mode} ! -name '*.link'"));
    }
}

#[test]
fn clone_stays_usable_for_its_owner_after_root_has_written_to_it() {
    let host = SharedHost::start();
    host.run_as_user(1, "./anabranch clone $URL clone --store store").expect_success();
    let clone = host.sandbox.get_clone("clone");
    clone.run_json(&["sql", "DELETE FROM t WHERE id > 2", "--commit", "edit"]);
    clone.run_json(&["sync"]);
    clone.run_json(&["gc"]);
    let owner_id = host.sandbox.get_directory().join("clone").metadata().unwrap().uid();
    host.assert_nothing_found(&format!("clone store \\( ! -uid {owner_id} -o -perm /077 \\)"));
    let script = "./anabranch -C clone sql 'DELETE FROM t WHERE id = 1; SELECT id FROM t' --json";
    assert_eq!(host.run_as_user(1, script).expect_success().parse_json()["rows"][0]["id"], 2);
}

#[test]
fn files_that_root_adds_to_a_clone_of_an_earlier_release_belong_to_its_owner() {
    let host = SharedHost::start();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0.tar.gz");
    host.sandbox.run_shell(&format!("install -m 644 '{archive}' archive")).expect_success();
    host.run_as_user(1, "tar -xzf archive private").expect_success();
    host.sandbox.get_clone("private").run_json(&["status"]);
    let owner_id = host.sandbox.get_directory().join("private").metadata().unwrap().uid();
    host.sandbox.run_shell("test -e private/.anabranch/sentinel").expect_success();
    host.assert_nothing_found(&format!("private ! -uid {owner_id}"));
}

#[test]
fn repair_by_root_leaves_a_deleted_store_usable_for_the_owner_of_its_clone() {
    let host = SharedHost::start();
    host.run_as_user(1, "./anabranch clone $URL clone --store store && rm -r store")
        .expect_success();
    let repair = || host.sandbox.get_clone("clone").run_command(&["verify", "--repair"]);
    if !repair().status.success() {
        host.run_as_user(1, "mkdir store").expect_success();
        repair().expect_success();
    }
    let script = "./anabranch -C clone sql 'SELECT count(parity) AS n FROM t' --json";
    assert_eq!(
        host.run_as_user(1, script).expect_success().parse_json()["rows"][0]["n"],
        ROW_COUNT
    );
}
