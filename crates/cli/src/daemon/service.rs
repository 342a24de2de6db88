//! The daemon's main loop, which receives the commands' messages and decides when to exit.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anabranch_base::get_variable;
use anabranch_client::{Options, Repository};
use anabranch_forwarding::{
    CloneUse, DaemonAddress, DaemonListener, DaemonRequest, DaemonStatus, TOKEN_VARIABLE,
    read_file_id, wait_for_events,
};
use rustix::event::{PollFd, PollFlags};

use super::followers::Followers;
use super::workers::Workers;
use super::{DaemonSettings, FINGERPRINT, describe_use};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::forwarding::OWN_EXECUTABLE;

/// How often the daemon checks its store, its executable and its timeouts.
pub const TICK: Duration = Duration::from_millis(250);
/// The daemon exits after this many consecutive commands that its workers cannot run, if they have run
/// none for [`MISMATCH_TIMEOUT`]. The next command then starts one with its own environment.
const MAX_MISMATCH_COUNT: u32 = 3;
const MISMATCH_TIMEOUT: Duration = Duration::from_secs(30);

/// The number of workers of a shared store, unless commands find all of them busy.
const WORKER_COUNT: usize = 4;

/// Runs the daemon that a command has started, whose socket is stdin.
pub fn run_automatic_daemon(store_directory: &Path, context: &Context) -> Result<()> {
    let listener = io::stdin().as_fd().try_clone_to_owned().and_then(DaemonListener::from_socket);
    let listener = listener.map_err(|_| {
        CommandError::create_usage("stdin is not the socket of a fetch daemon")
            .with_hint("run `anabranch fetch --follow` instead")
    })?;
    let mut service = Service::new(store_directory, context.create_options()?, true)?;
    let executable = std::env::current_exe()?;
    let is_outdated = || read_file_id(&executable).ok() != read_file_id(OWN_EXECUTABLE).ok();
    while service.serve_request(&listener) && !service.is_obsolete() && !is_outdated() {}
    Ok(())
}

/// Serves the store's commands in a thread of `fetch --follow`, in place of an automatic daemon.
pub fn start_manual_daemon(repository: &Repository) -> Result<()> {
    let store_directory = Repository::find_store_directory(repository.get_directory())?;
    let address = DaemonAddress::new(&store_directory)?;
    let mut service = Service::new(&store_directory, repository.get_options().clone(), false)?;
    service.workers.start(WORKER_COUNT);
    let (target, token) = (repository.get_daemon_target()?, get_variable(TOKEN_VARIABLE));
    if let Some(own_use) = target.and_then(|target| describe_use(&target, token, false)) {
        service.record_use(own_use);
    }
    std::thread::Builder::new().spawn(move || {
        loop {
            match address.bind() {
                Ok(listener) => while service.serve_request(&listener) {},
                Err(_) => {
                    address.connect().and_then(|it| it.0.send(&DaemonRequest::Replace, &[])).ok();
                    std::thread::sleep(TICK);
                }
            }
        }
    })?;
    Ok(())
}

struct Service {
    store_directory: PathBuf,
    store_id: (u64, u64),
    /// While it is open, no other directory gets the inode number that the addresses contain.
    _store_file: File,
    is_automatic: bool,
    idle_timeout: Duration,
    last_use_time: Instant,
    /// The last use by a command that the workers can run, and the number of other uses since.
    last_match_time: Instant,
    mismatch_count: u32,
    workers: Workers,
    followers: Followers,
}

impl Service {
    fn new(store_directory: &Path, options: Options, is_automatic: bool) -> Result<Self> {
        let idle_timeout = DaemonSettings::load()?.idle_timeout;
        Ok(Self {
            store_directory: store_directory.to_owned(),
            _store_file: File::open(store_directory)?,
            store_id: read_file_id(store_directory)?,
            is_automatic,
            idle_timeout,
            last_use_time: Instant::now(),
            last_match_time: Instant::now(),
            mismatch_count: 0,
            workers: Workers::new(store_directory, idle_timeout),
            followers: Followers::new(options, idle_timeout),
        })
    }

    /// Waits one tick at most for a request. Returns false if the daemon must exit.
    fn serve_request(&mut self, listener: &DaemonListener) -> bool {
        let has_request = wait_for_events(&mut [PollFd::new(listener, PollFlags::IN)], TICK);
        match has_request.then(|| listener.accept()) {
            Some(Ok((DaemonRequest::GetStatus, channel))) => {
                let status = DaemonStatus {
                    is_automatic: self.is_automatic,
                    branches: self.followers.list_branches(),
                    messages: self.followers.list_messages(),
                };
                channel.send(&status, &[]).ok();
            }
            Some(Ok((DaemonRequest::Replace, _))) => return !self.is_automatic,
            Some(Ok((DaemonRequest::RecordUse(clone_use), _))) => self.record_use(clone_use),
            // A lack of descriptors leaves the request in the queue.
            Some(Err(_)) => std::thread::sleep(Duration::from_millis(1)),
            None => {}
        }
        self.workers.maintain();
        self.followers.stop_idle_followers();
        true
    }

    fn record_use(&mut self, clone_use: CloneUse) {
        self.last_use_time = Instant::now();
        match clone_use.fingerprint {
            None => {}
            own if own == *FINGERPRINT => {
                (self.last_match_time, self.mismatch_count) = (Instant::now(), 0);
                if !clone_use.is_forwarded {
                    self.workers.add_worker();
                }
            }
            Some(_) => self.mismatch_count += 1,
        }
        // A lazy clone is the only one of its store, and its commands rarely overlap.
        self.workers.start(if clone_use.branch.is_some() { WORKER_COUNT } else { 1 });
        self.workers.record_use(&clone_use.remote);
        // `fetch --follow` follows only the branch that its user has chosen.
        if self.is_automatic {
            self.followers.record_use(clone_use);
        }
    }

    fn is_obsolete(&self) -> bool {
        self.last_use_time.elapsed() >= self.idle_timeout
            || self.mismatch_count >= MAX_MISMATCH_COUNT
                && self.last_match_time.elapsed() >= MISMATCH_TIMEOUT.min(self.idle_timeout / 4)
            || read_file_id(&self.store_directory).ok() != Some(self.store_id)
    }
}
