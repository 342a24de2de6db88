//! Runs the `anabranch` binary, the only interface through which the product is driven.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anabranch_base::Timing;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::process::{Output, Process, run_tool};
use crate::record::Outcome;
use crate::time::{SECOND, get_time, sleep_for};

/// The timeout of commands whose duration grows with the database.
pub const BULK_TIMEOUT: u64 = 4 * 3600 * SECOND;
const RETRY_TIMEOUT: u64 = 30 * SECOND;
const RETRY_INTERVAL: u64 = SECOND / 10;

/// A fault to inject into one command, at `delay` after its start.
#[derive(Clone, Copy)]
pub enum Interruption {
    Kill { delay: u64 },
    Pause { delay: u64, duration: u64 },
}

/// The result of one command.
pub struct Response {
    pub start: u64,
    pub end: u64,
    pub outcome: Outcome,
    pub json: Value,
    /// The output of `--timing`.
    pub timing: Option<Timing>,
}

impl Response {
    /// Converts the output of a successful command. If that fails, the outcome becomes malformed.
    pub fn convert_output<T>(&mut self, convert: impl FnOnce(&Value) -> Option<T>) -> Option<T> {
        if !self.outcome.is_success() {
            return None;
        }
        let output = convert(&self.json);
        if output.is_none() {
            self.outcome = Outcome::Malformed(format!("unexpected output: {:.500}", self.json));
        }
        output
    }

    pub fn parse_output<T: DeserializeOwned>(&mut self) -> Option<T> {
        self.convert_output(|json| T::deserialize(json).ok())
    }

    fn require_output<T: DeserializeOwned>(mut self, arguments: &[&str]) -> Result<T> {
        match self.parse_output() {
            Some(output) => Ok(output),
            None => bail!("`anabranch {}` failed: {:?}", arguments.join(" "), self.outcome),
        }
    }
}

/// The binary with the environment and the clone directory for its commands.
#[derive(Clone)]
pub struct Product {
    pub binary: PathBuf,
    pub environment: Vec<(&'static str, OsString)>,
    clone_directory: Option<PathBuf>,
}

impl Product {
    pub fn new(binary: PathBuf) -> Self {
        Self { binary, environment: Vec::new(), clone_directory: None }
    }

    pub fn with_variables(
        &self,
        variables: impl IntoIterator<Item = (&'static str, OsString)>,
    ) -> Self {
        let mut product = self.clone();
        product.environment.extend(variables);
        product
    }

    /// Returns a product whose commands start no fetch daemon.
    pub fn without_daemon(&self) -> Self {
        self.with_variables([("ANABRANCH_DAEMON", "off".into())])
    }

    pub fn with_clone_directory(&self, directory: &Path) -> Self {
        Self { clone_directory: Some(directory.to_owned()), ..self.clone() }
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        if let Some(directory) = &self.clone_directory {
            command.arg("-C").arg(directory);
        }
        command.args(arguments).envs(self.environment.iter().cloned()).stdin(Stdio::null());
        command
    }

    /// Runs a command with `--json`. A failure of the command is an outcome, not an error.
    pub fn run_command(
        &self,
        arguments: &[&str],
        timeout: u64,
        interruption: Option<Interruption>,
    ) -> Result<Response> {
        let start = get_time();
        let mut signals = match interruption {
            None => Vec::new(),
            Some(Interruption::Kill { delay }) => vec![(start + delay, Signal::KILL)],
            Some(Interruption::Pause { delay, duration }) => {
                vec![(start + delay, Signal::STOP), (start + delay + duration, Signal::CONT)]
            }
        };
        signals.push((start + timeout, Signal::KILL));
        let process = Process::spawn_piped(self.create_command(arguments).arg("--json"))?;
        let output = process.collect_output(&signals)?;
        let end = get_time();
        let json = serde_json::from_slice(&output.stdout).unwrap_or(Value::Null);
        let is_killed = output.status.signal() == Some(Signal::KILL.as_raw());
        let outcome = match interruption {
            _ if is_killed && end >= start + timeout => Outcome::TimedOut,
            Some(Interruption::Kill { .. }) if is_killed => Outcome::Killed,
            _ => classify_output(&output, &json),
        };
        Ok(Response { start, end, outcome, json, timing: parse_timing(&output.stderr) })
    }

    /// Runs a command that must succeed, and parses its output.
    pub fn query_json<T: DeserializeOwned>(&self, arguments: &[&str], timeout: u64) -> Result<T> {
        self.run_command(arguments, timeout, None)?.require_output(arguments)
    }

    /// Like `query_json`, but repeats the command after `unavailable` or `disk_full`, which a
    /// fault may cause. Any other failure is final.
    pub fn query_json_with_retries<T: DeserializeOwned>(
        &self,
        arguments: &[&str],
        timeout: u64,
    ) -> Result<T> {
        let deadline = get_time() + RETRY_TIMEOUT;
        loop {
            let response = self.run_command(arguments, timeout, None)?;
            if !response.outcome.is_transient_error() || get_time() > deadline {
                return response.require_output(arguments);
            }
            sleep_for(RETRY_INTERVAL)?;
        }
    }

    /// Runs a command that must succeed.
    pub fn execute_command(&self, arguments: &[&str]) -> Result<()> {
        self.query_json::<Value>(arguments, BULK_TIMEOUT).map(drop)
    }

    /// Clones `url` into `directory` and returns the product bound to that clone.
    pub fn create_clone(&self, url: &str, directory: &Path, store: Option<&Path>) -> Result<Self> {
        match store {
            Some(store) => self.run_clone(url, directory, &["--store", convert_path(store)?]),
            None => self.run_clone(url, directory, &[]),
        }
    }

    pub fn create_lazy_clone(&self, url: &str, directory: &Path) -> Result<Self> {
        self.run_clone(url, directory, &["--lazy"])
    }

    fn run_clone(&self, url: &str, directory: &Path, options: &[&str]) -> Result<Self> {
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        let arguments =
            [&["clone", url, convert_path(directory)?, "--name", &name], options].concat();
        self.query_json_with_retries::<Value>(&arguments, BULK_TIMEOUT)?;
        Ok(self.with_clone_directory(directory))
    }
}

/// Returns the line of `stderr` which says that a clone copied a version that it could not compute, or
/// that its host computed wrong rows. No fault that a scenario injects justifies that.
pub fn find_repair_warning(stderr: &[u8]) -> Option<String> {
    let text = String::from_utf8_lossy(stderr);
    let is_repair =
        |line: &&str| ["copied schema version", "wrong rows"].iter().any(|it| line.contains(it));
    text.lines().find(is_repair).map(str::to_owned)
}

fn parse_timing(stderr: &[u8]) -> Option<Timing> {
    let last_line = stderr.trim_ascii_end().rsplit(|&byte| byte == b'\n').next()?;
    serde_json::from_value(
        serde_json::from_slice::<Value>(last_line).ok()?.get_mut("timing")?.take(),
    )
    .ok()
}

fn classify_output(output: &Output, json: &Value) -> Outcome {
    if let Some(warning) = find_repair_warning(&output.stderr) {
        return Outcome::Malformed(warning);
    }
    let error = &json["error"];
    match (output.status.code(), error["code"].as_str(), error["message"].as_str()) {
        (Some(0), None, _) if json.is_object() => Outcome::Success,
        (Some(status @ 1..=6), Some(code), Some(message)) => {
            Outcome::Error { status, code: code.to_owned(), message: message.to_owned() }
        }
        _ => Outcome::Malformed(format!(
            "{}; stdout: {:.500}; stderr: {:.2000}",
            output.status,
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr)
        )),
    }
}

/// Returns the first cell in the output of `sql --json`.
pub fn get_first_cell(json: &Value) -> Option<&Value> {
    json["rows"].get(0)?.as_object()?.values().next()
}

pub fn convert_path(path: &Path) -> Result<&str> {
    path.to_str().with_context(|| format!("path {} is not UTF-8", path.display()))
}

/// Returns the `anabranch` binary beside this executable. Under `cargo run`, builds it first.
pub fn find_binary() -> Result<PathBuf> {
    let directory = get_executable_directory()?;
    if std::env::var_os("CARGO").is_some() {
        run_tool(&mut create_build_command(&directory))?;
    }
    let binary = directory.join("anabranch");
    ensure!(binary.exists(), "{} does not exist; build it or pass --binary", binary.display());
    Ok(binary)
}

/// Builds the binary with injected faults under a name of its own. It shares the target directory,
/// so only the server and its dependents are compiled again.
pub fn build_faulty_binary() -> Result<PathBuf> {
    let directory = get_executable_directory()?;
    let faulty_binary = directory.join("anabranch-injected-faults");
    run_tool(
        create_build_command(&directory).args(["--features", "anabranch-server/injected-faults"]),
    )?;
    // A rename does nothing if both names are links to one file.
    if faulty_binary.exists() {
        std::fs::remove_file(&faulty_binary)?;
    }
    std::fs::rename(directory.join("anabranch"), &faulty_binary)?;
    run_tool(&mut create_build_command(&directory))?;
    Ok(faulty_binary)
}

fn get_executable_directory() -> Result<PathBuf> {
    let executable = std::env::current_exe()?;
    Ok(executable.parent().context("the executable has no parent directory")?.to_owned())
}

/// Returns the Cargo command that builds the product in the profile of `executable_directory`.
fn create_build_command(executable_directory: &Path) -> Command {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    let manifest = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/Cargo.toml");
    command.args(["build", "--bin", "anabranch", "--manifest-path", manifest]);
    if let Some(profile) = executable_directory.file_name().filter(|name| *name != "debug") {
        command.arg("--profile").arg(profile);
    }
    // `cargo run` sets these for this package. Build scripts such as ring's rerun if they change.
    for (name, _) in std::env::vars_os() {
        let has_prefix = |prefix: &str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
        if has_prefix("CARGO_PKG_") || has_prefix("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_script(script: &str, timeout: u64, interruption: Option<Interruption>) -> Outcome {
        let shell = Product::new("sh".into());
        shell.run_command(&["-c", script], timeout, interruption).unwrap().outcome
    }

    #[test]
    fn outcomes_follow_the_exit_status_and_the_error_object() {
        let refusal = r#"echo '{"error": {"code": "schema_version", "message": "m"}}'; exit"#;
        assert!(run_script("echo {}", BULK_TIMEOUT, None).is_success());
        assert!(run_script(&format!("{refusal} 4"), BULK_TIMEOUT, None).is_version_refusal());
        let in_doubt = r#"echo '{"error": {"code": "in_doubt", "message": "m"}}'; exit 6"#;
        assert!(run_script(in_doubt, BULK_TIMEOUT, None).is_indeterminate());
        let copy = "echo {}; echo 'warning: copied schema version 2 from the remote' >&2";
        let repair = "echo {}; echo 'warning: recent reads may have returned wrong rows' >&2";
        for script in
            [&format!("{refusal} 0"), copy, repair, "echo text", "exit 101", "kill -KILL $$"]
        {
            assert!(matches!(run_script(script, BULK_TIMEOUT, None), Outcome::Malformed(_)));
        }
    }

    #[test]
    fn commands_are_killed_paused_and_timed_out() {
        let kill = Interruption::Kill { delay: 1000 };
        let pause = Interruption::Pause { delay: 0, duration: 1000 };
        assert_eq!(run_script("exec sleep 600", BULK_TIMEOUT, Some(kill)), Outcome::Killed);
        assert_eq!(run_script("exec sleep 600", 1000, None), Outcome::TimedOut);
        assert_eq!(run_script("echo {}", BULK_TIMEOUT, Some(pause)), Outcome::Success);
    }
}
