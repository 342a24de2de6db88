//! The socket between a client and a worker, and its messages.
//!
//! The client sends a [`Request`], and the worker sends the events in order, so each process is woken
//! once. The address depends on the release, so the messages have no version.

use std::ffi::OsString;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use anabranch_base::{decode, encode};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketAddrUnix, SocketFlags, SocketType,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const MAX_FILE_COUNT: usize = 4;
const CONTROL_LENGTH: usize = rustix::cmsg_space!(ScmRights(MAX_FILE_COUNT));

/// What a [`Channel`] carries.
pub trait Message: Serialize + DeserializeOwned {
    /// The limit of the encoded length.
    const MAX_LENGTH: usize;
}

/// Carries the read end of a kill pipe, and the client's stdout, stderr and current directory.
#[derive(Serialize, Deserialize)]
pub struct Request {
    /// The command line, starting with the program's name.
    pub arguments: Vec<OsString>,
    /// The client's `ANABRANCH_AUTHOR`.
    pub author: Option<String>,
    /// The client's `ANABRANCH_TOKEN`.
    pub token: Option<String>,
}

impl Message for Request {
    const MAX_LENGTH: usize = 64 << 10;
}

/// How far a worker has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Event {
    /// The command may have effects from now on.
    Started,
    /// The command's result may reach stdout from now on.
    Executed,
    /// The worker has closed the client's files and the clone's.
    Exited {
        /// The command's exit status.
        status: u8,
    },
}

impl Message for Event {
    const MAX_LENGTH: usize = 8;
}

/// Queues one client at most. Further ones are refused at once, also while the worker is paused.
pub struct Listener(OwnedFd);

impl Listener {
    /// Fails if another worker has `address`.
    pub fn bind(address: &SocketAddrUnix) -> io::Result<Self> {
        let socket = create_socket()?;
        net::bind(&socket, address)?;
        net::listen(&socket, 0)?;
        Ok(Self(socket))
    }

    /// Takes the queued client and frees the address, so that nobody waits for a busy worker.
    pub fn accept(self) -> io::Result<Channel> {
        // A further client must not arm a kill pipe that this worker will never disarm.
        net::shutdown(&self.0, Shutdown::Read)?;
        Ok(Channel(net::accept_with(&self.0, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK)?))
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Either end of a connection.
pub struct Channel(OwnedFd);

impl Channel {
    pub(crate) fn connect(address: &SocketAddrUnix) -> io::Result<Self> {
        let socket = create_socket()?;
        net::connect(&socket, address)?;
        Ok(Self(socket))
    }

    /// Returns two connected ends.
    pub fn create_pair() -> io::Result<(Self, Self)> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (first, second) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
        Ok((Self(first), Self(second)))
    }

    /// Sends `message` with `files`, without blocking. After an error, nothing was sent.
    pub fn send<M: Message>(&self, message: &M, files: &[BorrowedFd]) -> io::Result<()> {
        let bytes = encode(message);
        let mut space = [MaybeUninit::uninit(); CONTROL_LENGTH];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if bytes.len() > M::MAX_LENGTH || !control.push(SendAncillaryMessage::ScmRights(files)) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        net::sendmsg(self, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Returns the next message, which must carry `N` files and arrive within `timeout`.
    pub fn receive<M: Message, const N: usize>(
        &self,
        timeout: Duration,
    ) -> io::Result<(M, [OwnedFd; N])> {
        if !timeout.is_zero() && !wait_for_events(&mut [PollFd::new(self, PollFlags::IN)], timeout)
        {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let (mut bytes, mut space) =
            (vec![0; M::MAX_LENGTH], [MaybeUninit::uninit(); CONTROL_LENGTH]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(&mut bytes)];
        let length = net::recvmsg(self, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
        let files: Vec<_> = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
            _ => Vec::new(),
        };
        let message = decode("forwarding message", &bytes[..length]).ok();
        message.zip(files.try_into().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    /// Returns whether the peer closes the channel within `timeout`. Messages cause no wake-up.
    pub fn wait_until_closed(&self, timeout: Duration) -> bool {
        wait_for_events(&mut [PollFd::new(self, PollFlags::RDHUP)], timeout)
    }

    /// Makes the peer's further sends fail. Its earlier messages stay readable.
    pub(crate) fn shut_down(&self) -> io::Result<()> {
        Ok(net::shutdown(self, Shutdown::Both)?)
    }
}

impl From<OwnedFd> for Channel {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl From<Channel> for OwnedFd {
    fn from(channel: Channel) -> Self {
        channel.0
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Returns whether one of `files` has an event within `timeout`.
pub fn wait_for_events(files: &mut [PollFd], timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).ok();
    retry_on_intr(|| poll(files, timeout.as_ref())).is_ok_and(|count| count > 0)
}

pub(crate) fn create_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?)
}
