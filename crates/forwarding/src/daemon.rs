//! The socket of a store's fetch daemon, and its messages. See `journal/decisions/automatic-daemon.md`.
//!
//! The address depends only on the system user and the store, so they have one daemon, whatever the
//! releases and environments of their commands. Binding it decides which command starts the daemon.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::net::{self, SocketAddrUnix, SocketFlags};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::channel::{Channel, Message, create_socket};
use crate::identity::{Process, read_file_id};

/// The number of messages that wait for a busy or paused daemon. Further ones are dropped.
const BACKLOG_LENGTH: i32 = 1024;
/// How long the daemon waits for the message of a process that has connected.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

/// A message to the daemon.
#[derive(Serialize, Deserialize)]
pub enum DaemonRequest {
    /// The daemon replies with a [`DaemonStatus`].
    GetStatus,
    /// A daemon that a command has started exits, so that `fetch --follow` can take its address.
    Replace,
    /// A command has used a clone of the store.
    RecordUse(CloneUse),
}

impl Message for DaemonRequest {
    const MAX_LENGTH: usize = 64 << 10;
}

/// What the daemon needs to prepare for a clone's next command.
#[derive(Clone, Serialize, Deserialize)]
pub struct CloneUse {
    /// An absolute path.
    pub clone_directory: OsString,
    /// The clone's remote.
    pub remote: RemoteAccess,
    /// The remote branch that the store mirrors. A lazy clone has none.
    pub branch: Option<String>,
    /// The command's [`crate::compute_fingerprint`], unless it is never forwarded.
    pub fingerprint: Option<[u8; 32]>,
    /// Whether a worker has run the command.
    pub is_forwarded: bool,
}

/// What is needed to connect to a remote. The daemon sends it to its workers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RemoteAccess {
    /// The database's URL.
    pub url: String,
    /// The address of the last known leader.
    pub leader_hint: Option<String>,
    /// The command's token.
    pub token: String,
    /// The command's certificate authority, in PEM format.
    pub ca_certificate: Option<Vec<u8>>,
}

impl Message for RemoteAccess {
    const MAX_LENGTH: usize = DaemonRequest::MAX_LENGTH;
}

/// The reply to [`DaemonRequest::GetStatus`].
#[derive(Serialize, Deserialize)]
pub struct DaemonStatus {
    /// Whether a command has started the daemon, so that it exits when it is idle.
    pub is_automatic: bool,
    /// The URL and the name of each remote branch that the daemon follows for commands.
    pub branches: Vec<(String, String)>,
    /// The most recent warnings and errors, oldest first.
    pub messages: Vec<String>,
}

impl Message for DaemonStatus {
    const MAX_LENGTH: usize = 64 << 10;
}

/// The abstract address of the daemon of one store and this process's user.
pub struct DaemonAddress(SocketAddrUnix);

impl DaemonAddress {
    /// Fails if `store_directory` does not exist.
    pub fn new(store_directory: &Path) -> io::Result<Self> {
        let (device, inode) = read_file_id(store_directory)?;
        let name = format!("anabranch-daemon-{}-{device}-{inode}", geteuid().as_raw());
        Ok(Self(SocketAddrUnix::new_abstract_name(name.as_bytes())?))
    }

    /// Returns a channel to the daemon without waiting for it. The error is `ConnectionRefused` if
    /// there is no daemon, and `PermissionDenied` if another user or container has the address.
    pub fn connect(&self) -> io::Result<(Channel, Process)> {
        let channel = Channel::connect(&self.0)?;
        let process = Process::authenticate_peer(&channel)?;
        Ok((channel, process))
    }

    /// Fails if another process has the address.
    pub fn bind(&self) -> io::Result<DaemonListener> {
        let socket = create_socket()?;
        net::bind(&socket, &self.0)?;
        DaemonListener::from_socket(socket)
    }
}

/// The daemon's socket.
pub struct DaemonListener(OwnedFd);

impl DaemonListener {
    /// Makes this process the one that clients of the bound `socket` see as their peer.
    pub fn from_socket(socket: OwnedFd) -> io::Result<Self> {
        net::listen(&socket, BACKLOG_LENGTH)?;
        Ok(Self(socket))
    }

    /// Returns the next queued request of this process's user, and the channel for the reply.
    pub fn accept(&self) -> io::Result<(DaemonRequest, Channel)> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let channel = Channel::from(net::accept_with(&self.0, flags)?);
        // The sender may have exited, so `/proc` says nothing about it.
        Process::authenticate_user(&channel)?;
        let (request, []) = channel.receive(REQUEST_TIMEOUT)?;
        Ok((request, channel))
    }
}

impl AsFd for DaemonListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl From<DaemonListener> for OwnedFd {
    fn from(listener: DaemonListener) -> Self {
        listener.0
    }
}
