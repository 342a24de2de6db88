//! Runs the real binary in a temporary directory, with an environment of its own.
//!
//! ```ignore
//! let sandbox = Sandbox::with_cluster(3);
//! let alice = sandbox.publish_clone("alice", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
//! let bob = sandbox.create_clone("bob");
//! alice.run_json(&["sql", "INSERT INTO t VALUES (1)", "--commit", "Add a row", "--push"]);
//! assert_eq!(bob.run_json(&["pull"])["pulled_commit_count"], 1);
//! ```

mod process;
mod transcript;

use std::ffi::OsString;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

pub use self::process::{Output, Process, TIMEOUT, wait_until};
pub use self::transcript::check_transcript;

pub const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");
/// The directory of the cluster of [`Sandbox::with_cluster`].
pub const CLUSTER_DIRECTORY: &str = "cluster";
/// Defines the endless table `numbers (n)` for the query that follows.
pub const NUMBERS: &str =
    "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)";
/// A result of this size is several times the memory of a process that streams it.
pub const LARGE_RESULT_BYTES: u64 = 160_000_000;
pub const WIDE_ROW_BYTES: u64 = 4000;

/// Returns a query of `numbers` whose rows have [`WIDE_ROW_BYTES`], and which ends with `clause`.
pub fn format_wide_query(clause: &str) -> String {
    format!("{NUMBERS} SELECT printf('%{WIDE_ROW_BYTES}d', n) AS line FROM numbers {clause}")
}

/// A temporary directory, which is the working directory and the home of its commands. Dropping it
/// stops the cluster in [`CLUSTER_DIRECTORY`].
pub struct Sandbox {
    /// Whether a clone may copy a schema version that it cannot compute.
    pub allows_copied_versions: bool,
    directory: TempDir,
    variables: Vec<(&'static str, OsString)>,
    database_url: Option<String>,
}

impl Sandbox {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let search_path = std::env::var_os("PATH").unwrap_or_default();
        let binary_directory = Path::new(BINARY).parent().unwrap().to_owned();
        let search_path = [binary_directory].into_iter().chain(std::env::split_paths(&search_path));
        let variables = vec![
            ("PATH", std::env::join_paths(search_path).unwrap()),
            ("HOME", directory.path().into()),
            ("USER", "tester".into()),
            // A loaded machine must not make a healthy cluster look unavailable.
            ("ANABRANCH_RETRY_TIMEOUT", "2m".into()),
        ];
        Self { directory, variables, database_url: None, allows_copied_versions: false }
    }

    /// Also starts a cluster of processes. Commands have its admin token, and `$URL` is the URL of
    /// a database that does not exist yet.
    pub fn with_cluster(node_count: usize) -> Self {
        let mut sandbox = Self::new();
        let addresses = anabranch_server::testing::create_addresses(node_count).join(",");
        sandbox.run_json(&[
            "cluster",
            "init",
            "--data",
            CLUSTER_DIRECTORY,
            "--addresses",
            &addresses,
        ]);
        let report = sandbox.run_json(&["cluster", "up", "--data", CLUSTER_DIRECTORY]);
        let url = format!("{}/tracker", report["url"].as_str().unwrap());
        sandbox.set_variable("ANABRANCH_TOKEN", report["token"].as_str().unwrap());
        sandbox.set_variable("URL", &url);
        sandbox.database_url = Some(url);
        sandbox
    }

    pub fn set_variable(&mut self, name: &'static str, value: impl Into<OsString>) {
        self.variables.push((name, value.into()));
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_database_url(&self) -> &str {
        self.database_url.as_deref().expect("the sandbox has a cluster")
    }

    /// Writes a file, and its parent directories, at a path relative to the sandbox.
    pub fn write_file(&self, path: &str, contents: impl AsRef<[u8]>) {
        let path = self.get_directory().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }

    /// Returns a command for any program, with the sandbox's directory and environment.
    pub fn create_command(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(self.get_directory()).stdin(Stdio::null());
        command.env_clear().envs(self.variables.iter().cloned());
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_command(BINARY, arguments))
    }

    /// Runs a command with `--json` that must succeed.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        let output = self.run_command(&[arguments, &["--json"]].concat()).expect_success();
        let has_copied = output.stderr.contains("copied schema version");
        assert!(self.allows_copied_versions || !has_copied, "{output:#?}");
        output.parse_json()
    }

    /// Runs a line of `sh`, in which `anabranch` is the binary under test.
    pub fn run_shell(&self, script: &str) -> Output {
        Output::collect(&mut self.create_command("sh", &["-c", script]))
    }

    /// Returns the clone in the directory `name`, which need not exist yet.
    pub fn get_clone(&self, name: &str) -> CloneDirectory<'_> {
        CloneDirectory { sandbox: self, name: name.to_owned() }
    }

    /// Creates a database without a remote and runs `setup_sql` in it.
    pub fn init_clone(&self, name: &str, setup_sql: &str) -> CloneDirectory<'_> {
        self.run_json(&["init", name]);
        let clone = self.get_clone(name);
        clone.run_json(&["sql", setup_sql, "--commit", "Set up"]);
        clone
    }

    /// Like [`Sandbox::init_clone`], and creates the cluster's database from it.
    pub fn publish_clone(&self, name: &str, setup_sql: &str) -> CloneDirectory<'_> {
        let clone = self.init_clone(name, setup_sql);
        clone.run_json(&["remote", "add", "origin", self.get_database_url()]);
        clone.run_json(&["push"]);
        clone
    }

    /// Clones the cluster's database.
    pub fn create_clone(&self, name: &str) -> CloneDirectory<'_> {
        self.run_json(&["clone", self.get_database_url(), name]);
        self.get_clone(name)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if self.get_directory().join(CLUSTER_DIRECTORY).exists() {
            let down =
                self.run_command(&["cluster", "down", "--json", "--data", CLUSTER_DIRECTORY]);
            let report: Value = serde_json::from_str(&down.stdout).unwrap_or_default();
            for node in report["nodes"].as_array().into_iter().flatten() {
                let _ = std::fs::remove_file(node["witness_file"].as_str().unwrap_or_default());
            }
        }
    }
}

/// Runs commands with `-C`.
pub struct CloneDirectory<'a> {
    sandbox: &'a Sandbox,
    name: String,
}

impl CloneDirectory<'_> {
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        self.sandbox.create_command(BINARY, &[&["-C", &self.name], arguments].concat())
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_command(arguments))
    }

    /// Runs a command with `--json` that must succeed.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.sandbox.run_json(&[&["-C", &self.name], arguments].concat())
    }

    /// Runs a command with `--json` that must fail with `expected_code`, and returns the message.
    #[track_caller]
    pub fn expect_error(&self, arguments: &[&str], expected_code: &str) -> String {
        self.run_command(&[arguments, &["--json"]].concat()).expect_error(expected_code)
    }

    /// Returns the only cell of the result of `sql`.
    #[track_caller]
    pub fn query_cell(&self, sql: &str) -> Value {
        let result = self.run_json(&["sql", sql]);
        let [row] = &result["rows"].as_array().unwrap()[..] else {
            panic!("not one row: {result}")
        };
        row.as_object().unwrap().values().next().unwrap().clone()
    }

    pub fn get_root_hash(&self) -> String {
        self.run_json(&["status"])["root_hash"].as_str().unwrap().to_owned()
    }
}
