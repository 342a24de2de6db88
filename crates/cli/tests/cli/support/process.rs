//! Finished and running processes.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub struct Output {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { status: output.status, stdout, stderr }
    }
}

impl Output {
    /// Runs `command` to its end. After the timeout, it is killed with its process group.
    pub fn collect(command: &mut Command) -> Self {
        let mut process = Process::spawn_piped(command.process_group(0));
        let group = Pid::from_child(process.get_child());
        let (_sender, receiver) = mpsc::channel::<()>();
        std::thread::spawn(move || {
            if receiver.recv_timeout(TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
                kill_process_group(group, Signal::KILL).ok();
            }
        });
        process.wait_for_output()
    }

    #[track_caller]
    pub fn expect_success(self) -> Self {
        assert!(self.status.success(), "{self:#?}");
        self
    }

    /// Returns stdout, which must be exactly one JSON object.
    #[track_caller]
    pub fn parse_json(&self) -> Value {
        let object = serde_json::from_str(&self.stdout).ok().filter(Value::is_object);
        object.unwrap_or_else(|| panic!("stdout is not one JSON object: {self:#?}"))
    }

    /// Checks the error object and the exit status that belongs to it, and returns the message.
    #[track_caller]
    pub fn expect_error(&self, expected_code: &str) -> String {
        let codes = ["usage", "conflict", "schema_version", "unavailable", "in_doubt"];
        let class = if expected_code == "not_cached" { "unavailable" } else { expected_code };
        let expected_status = codes.iter().position(|code| *code == class).map_or(1, |n| n + 2);
        let error = &self.parse_json()["error"];
        assert_eq!(error["code"], expected_code, "{self:#?}");
        assert_eq!(self.status.code(), Some(expected_status as i32), "{self:#?}");
        error["message"].as_str().unwrap().to_owned()
    }
}

/// A child process that is killed when it is dropped.
pub struct Process(Option<Child>);

impl Process {
    /// Starts `command` with pipes for stdout and stderr.
    pub fn spawn_piped(command: &mut Command) -> Self {
        Self::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped()))
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(Some(command.spawn().unwrap()))
    }

    pub fn get_child(&mut self) -> &mut Child {
        self.0.as_mut().unwrap()
    }

    pub fn send_signal(&mut self, signal: Signal) {
        kill_process(Pid::from_child(self.get_child()), signal).unwrap();
    }

    /// Returns the largest resident set that the running process has had, in bytes.
    pub fn read_peak_memory(&mut self) -> u64 {
        let path = format!("/proc/{}/status", self.get_child().id());
        let status = std::fs::read_to_string(path).unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).expect("the process is running").parse::<u64>().unwrap() << 10
    }

    pub fn wait_for_output(mut self) -> Output {
        self.0.take().unwrap().wait_with_output().unwrap().into()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

/// Polls `is_satisfied`, and panics with `description` if it does not become true.
#[track_caller]
pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
