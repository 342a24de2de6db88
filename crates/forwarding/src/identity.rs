//! Decides which workers may run a client's command.
//!
//! The socket addresses are a hash of what must be equal for the command to behave the same. They
//! are abstract, so any process can use them. Each side therefore asks the kernel about its peer.

use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anabranch_base::{compute_hash, encode, format_hash};
use itertools::Itertools;
use rustix::net::SocketAddrUnix;
use rustix::process::{Pid, Signal, geteuid, getpid, getpriority_process, kill_process};
use serde::Serialize;

use crate::channel::Channel;
use crate::{AUTHOR_VARIABLE, DAEMON_VARIABLE, MAX_WORKER_COUNT, TOKEN_VARIABLE};

/// The prefixes of the variables that this program, its libraries or the dynamic loader read.
const VARIABLE_PREFIXES: [&str; 11] = [
    "ANABRANCH_",
    "HOME",
    "LD_",
    "LOGNAME",
    "RAYON_",
    "RUST_",
    "SQLITE_",
    "TMPDIR",
    "TZ",
    "USER",
    "XDG_CONFIG_HOME",
];
/// The prefixes of the lines of `/proc/PID/status` that restrict a process or affect its files.
const STATUS_PREFIXES: [&str; 9] = [
    "Uid:",
    "Gid:",
    "Groups:",
    "Umask:",
    "CapEff:",
    "NoNewPrivs:",
    "Seccomp",
    "TracerPid:",
    "Cpus_allowed:",
];

/// Returns the addresses of the workers of `store_directory` that run `executable` with this
/// process's user and environment.
pub fn list_addresses(
    executable: &Path,
    store_directory: &Path,
) -> io::Result<Vec<SocketAddrUnix>> {
    let fields = (describe_environment(executable)?, read_file_id(store_directory)?);
    let hash = format_hash(&compute_hash(&encode(&fields)));
    let names = (0..MAX_WORKER_COUNT).map(|index| format!("anabranch-worker-{hash:.32}-{index}"));
    names.map(|name| Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)).collect()
}

/// Returns a value that is equal in a command and in the workers that can run it.
pub fn compute_fingerprint(executable: &Path) -> io::Result<[u8; 32]> {
    let fields = (describe_environment(executable)?, Process::get_current().read_privileges()?);
    Ok(compute_hash(&encode(&fields)))
}

fn describe_environment(executable: &Path) -> io::Result<impl Serialize> {
    let is_relevant = |name: &str| {
        VARIABLE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && ![AUTHOR_VARIABLE, TOKEN_VARIABLE].contains(&name)
            && !name.starts_with(DAEMON_VARIABLE)
    };
    let variables = std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_relevant));
    let (release, user_id) = (env!("CARGO_PKG_VERSION"), geteuid().as_raw());
    Ok((release, user_id, read_file_id(executable)?, variables.sorted().collect_vec()))
}

/// The permissions and resource limits of a process.
#[derive(PartialEq, Serialize)]
pub struct Privileges {
    status_lines: String,
    limits: String,
    nice_value: i32,
    scheduling_policy: i32,
    io_priority: libc::c_long,
    security_label: Option<String>,
}

/// A process, as `/proc` describes it.
#[derive(Clone, Copy)]
pub struct Process(Pid);

impl Process {
    /// Returns this process.
    pub fn get_current() -> Self {
        Self(getpid())
    }

    /// Returns the peer of `channel`. Fails unless it has this process's user and view of the files.
    pub fn authenticate_peer(channel: &Channel) -> io::Result<Self> {
        let peer = Self::authenticate_user(channel)?;
        let has_same_root = peer.read_root()? == Self::get_current().read_root()?;
        has_same_root.then_some(peer).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
    }

    /// Returns the peer of `channel`. Fails unless it has this process's user and PID namespace.
    pub(crate) fn authenticate_user(channel: &Channel) -> io::Result<Self> {
        let credentials = read_peer_credentials(channel)?;
        let peer = Pid::from_raw(credentials.pid).filter(|_| credentials.uid == geteuid().as_raw());
        peer.map(Self).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
    }

    /// Returns the process ID.
    pub fn get_id(self) -> i32 {
        self.0.as_raw_nonzero().get()
    }

    /// Returns the command line, with a NUL after each argument.
    pub fn read_arguments(self) -> String {
        String::from_utf8_lossy(&fs::read(self.get_path("cmdline")).unwrap_or_default()).into()
    }

    /// Returns whether a debugger or another tracer is attached.
    pub fn is_traced(self) -> bool {
        self.read_status_field("TracerPid:").is_some_and(|id| id != "0")
    }

    /// Returns whether any thread has not exited.
    pub fn is_running(self) -> bool {
        self.read_status_field("State:").is_some_and(|state| state != "Z")
            || self.read_status_field("Threads:").is_some_and(|count| count != "1")
    }

    /// Sends SIGTERM, and resumes the process if it is paused.
    pub fn terminate(self) -> io::Result<()> {
        kill_process(self.0, Signal::TERM)?;
        kill_process(self.0, Signal::CONT).ok();
        Ok(())
    }

    /// Returns what must be equal in a worker and its client.
    pub fn read_privileges(self) -> io::Result<Privileges> {
        let is_relevant = |line: &&str| STATUS_PREFIXES.iter().any(|name| line.starts_with(name));
        const IOPRIO_WHO_PROCESS: libc::c_int = 1;
        /// Kernels report the default as no class or as the best-effort class, at level 0 or 4.
        const DEFAULT_IO_PRIORITIES: [libc::c_long; 3] = [0, 4, 2 << 13 | 4];
        // SAFETY: these calls take no pointers.
        let (scheduling_policy, io_priority) = unsafe {
            let id = self.get_id();
            (
                libc::sched_getscheduler(id),
                libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, id),
            )
        };
        Ok(Privileges {
            scheduling_policy,
            io_priority: if DEFAULT_IO_PRIORITIES.contains(&io_priority) { 0 } else { io_priority },
            status_lines: self.read_file("status")?.lines().filter(is_relevant).collect(),
            limits: self.read_file("limits")?,
            nice_value: getpriority_process(Some(self.0))?,
            security_label: self.read_file("attr/current").ok(),
        })
    }

    /// Returns the size of the resident set without mapped files, in bytes.
    pub fn read_resident_size(self) -> Option<u64> {
        Some(self.read_status_field("RssAnon:")?.parse::<u64>().ok()? << 10)
    }

    /// Returns whether a signal has stopped the process, or its control group is frozen.
    pub(crate) fn is_paused(self) -> bool {
        let read_group_events = || {
            let groups = self.read_file("cgroup").ok()?;
            let group = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
            fs::read_to_string(format!("/sys/fs/cgroup{group}/cgroup.events")).ok()
        };
        self.read_status_field("State:").is_some_and(|state| state == "T")
            || read_group_events().is_some_and(|events| events.contains("frozen 1"))
    }

    /// Returns the mount namespace and the root directory.
    fn read_root(self) -> io::Result<(PathBuf, (u64, u64))> {
        Ok((fs::read_link(self.get_path("ns/mnt"))?, read_file_id(self.get_path("root"))?))
    }

    fn read_status_field(self, name: &str) -> Option<String> {
        let status = self.read_file("status").ok()?;
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        value.split_whitespace().next().map(str::to_owned)
    }

    fn read_file(self, name: &str) -> io::Result<String> {
        // These files report a length of 0, so `fs::read_to_string` would start with 32-byte reads.
        let mut text = String::with_capacity(4096);
        io::Read::read_to_string(&mut fs::File::open(self.get_path(name))?, &mut text)?;
        Ok(text)
    }

    fn get_path(self, name: &str) -> String {
        format!("/proc/{}/{name}", self.0.as_raw_nonzero())
    }
}

/// Returns the device and the inode number of the file at `path`.
pub fn read_file_id(path: impl AsRef<Path>) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// The process ID is 0 for a peer in another PID namespace, which rustix's type cannot represent.
fn read_peer_credentials(channel: &Channel) -> io::Result<libc::ucred> {
    let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut length = size_of_val(&credentials) as libc::socklen_t;
    let (socket, value) = (channel.as_fd().as_raw_fd(), (&raw mut credentials).cast());
    // SAFETY: the socket is open, and `value` points to `length` writable bytes.
    let status = unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, value, &raw mut length)
    };
    if status == 0 { Ok(credentials) } else { Err(io::Error::last_os_error()) }
}
