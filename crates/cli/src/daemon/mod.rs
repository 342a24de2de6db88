//! Starts a store's fetch daemon, and tells it which remotes the store's clones use.
//!
//! No command needs the daemon or waits for it, so failures here are not reported. See
//! `journal/decisions/automatic-daemon.md`.

mod followers;
mod service;
mod workers;

use std::io;
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use anabranch_base::{BackgroundRole, get_variable, spawn_background_process};
use anabranch_client::{Credentials, DaemonTarget, Repository};
use anabranch_forwarding::{
    AUTHOR_VARIABLE, CloneUse, DAEMON_VARIABLE, DaemonAddress, DaemonRequest,
    IDLE_TIMEOUT_VARIABLE, LOST_WORKER_VARIABLE, Process, RemoteAccess, TOKEN_VARIABLE,
    compute_fingerprint,
};

pub use self::service::{run_automatic_daemon, start_manual_daemon};
use crate::error::{CommandError, Result};
use crate::forwarding::{OWN_EXECUTABLE, load_credentials};
use crate::quantity::parse_duration;

const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// How often a command that runs until it is stopped renews its use of the daemon.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

static FINGERPRINT: LazyLock<Option<[u8; 32]>> =
    LazyLock::new(|| compute_fingerprint(OWN_EXECUTABLE.as_ref()).ok());

/// The environment's settings for a daemon that a command starts.
#[derive(Clone, Copy)]
pub struct DaemonSettings {
    is_enabled: bool,
    idle_timeout: Duration,
}

impl DaemonSettings {
    pub fn load() -> Result<Self> {
        let is_enabled = match get_variable(DAEMON_VARIABLE).as_deref() {
            None | Some("on") => true,
            Some("off") => false,
            Some(value) => {
                let message = format!("{DAEMON_VARIABLE} is {value:?}, but must be `on` or `off`");
                return Err(CommandError::create_usage(message));
            }
        };
        let idle_timeout = get_variable(IDLE_TIMEOUT_VARIABLE).map(|text| parse_duration(&text));
        let idle_timeout = idle_timeout.transpose().map_err(|cause| {
            CommandError::create_usage(format!("{IDLE_TIMEOUT_VARIABLE} is invalid: {cause}"))
        })?;
        Ok(Self { is_enabled, idle_timeout: idle_timeout.unwrap_or(DEFAULT_IDLE_TIMEOUT) })
    }

    /// Tells the daemon of `repository` that this process has used it, and starts one if there is none.
    pub fn announce_use(self, repository: &Repository, is_forwardable: bool) -> Option<()> {
        let target = self.is_enabled.then(|| repository.get_daemon_target().ok())???;
        let clone_use = describe_use(&target, get_variable(TOKEN_VARIABLE), is_forwardable)?;
        let request = DaemonRequest::RecordUse(clone_use);
        let address = DaemonAddress::new(&target.store_directory).ok()?;
        match address.connect() {
            Ok((channel, _)) => channel.send(&request, &[]).ok(),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                let result = spawn_daemon(&target, &address, &request);
                // Another command has been faster.
                result.or_else(|_| address.connect()?.0.send(&request, &[])).ok()
            }
            Err(_) => None,
        }
    }

    /// Repeats [`Self::announce_use`] until this process exits.
    pub fn keep_daemon_running(self, repository: Repository) {
        let renew = move || loop {
            self.announce_use(&repository, false);
            std::thread::sleep(RENEWAL_INTERVAL.min(self.idle_timeout / 2).max(service::TICK));
        };
        self.is_enabled.then(|| std::thread::Builder::new().spawn(renew));
    }
}

/// Tells the daemon that a worker has used `target` for a command whose `ANABRANCH_TOKEN` is `token`.
pub fn announce_forwarded_use(target: &DaemonTarget, token: Option<String>) -> Option<()> {
    let (channel, _) = DaemonAddress::new(&target.store_directory).ok()?.connect().ok()?;
    let clone_use = CloneUse { is_forwarded: true, ..describe_use(target, token, true)? };
    channel.send(&DaemonRequest::RecordUse(clone_use), &[]).ok()
}

/// Returns `None` if the command has no credentials for the remote.
fn describe_use(
    target: &DaemonTarget,
    token: Option<String>,
    is_forwardable: bool,
) -> Option<CloneUse> {
    let Credentials { token, ca_certificate } = load_credentials(&target.url, token).ok()?;
    let (url, leader_hint) = (target.url.to_string(), target.leader_hint.clone());
    Some(CloneUse {
        clone_directory: target.clone_directory.clone().into(),
        remote: RemoteAccess { url, leader_hint, token, ca_certificate },
        branch: target.branch.clone(),
        fingerprint: is_forwardable.then(|| *FINGERPRINT).flatten(),
        is_forwarded: false,
    })
}

/// Binds `address`, queues `request` and passes the socket to a new daemon. Of several concurrent
/// commands, only one therefore starts a process.
fn spawn_daemon(
    target: &DaemonTarget,
    address: &DaemonAddress,
    request: &DaemonRequest,
) -> io::Result<()> {
    // A tracer such as `strace -f` would wait for the daemon's exit.
    if Process::get_current().is_traced() {
        return Ok(());
    }
    let listener = address.bind()?;
    address.connect()?.0.send(request, &[])?;
    let mut command = create_own_command()?;
    command.args(["daemon", "run"]).arg(&target.store_directory).current_dir("/");
    command.stdin(OwnedFd::from(listener));
    let mut child = spawn_background_process(command, BackgroundRole::Daemon)?;
    // A long-lived command must not accumulate zombie processes.
    std::thread::Builder::new().spawn(move || child.wait()).map(drop)
}

/// Returns a command for this executable, without this process's streams, token and author.
fn create_own_command() -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.env_remove(AUTHOR_VARIABLE).env_remove(TOKEN_VARIABLE).env_remove(LOST_WORKER_VARIABLE);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    Ok(command)
}
