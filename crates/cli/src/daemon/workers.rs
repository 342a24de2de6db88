//! Keeps the daemon's worker processes running, and their connections open.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use anabranch_base::{BackgroundRole, spawn_background_process};
use anabranch_forwarding::{Channel, MAX_WORKER_COUNT, RemoteAccess, is_enabled};

use super::create_own_command;

/// Below the idle timeouts of nodes and of common address translators.
const PING_INTERVAL: Duration = Duration::from_secs(60);
/// The least time between two starts of one worker.
const RESTART_INTERVAL: Duration = Duration::from_millis(200);
/// A command may have looked for a worker this long before it reports that it found none.
const STARTUP_DURATION: Duration = Duration::from_secs(1);
/// The added workers are stopped when no command has lacked a worker for this long.
const SURPLUS_TIMEOUT: Duration = Duration::from_secs(300);
/// The number of pairs of a remote and a token for which the first worker keeps a connection open.
const MAX_REMOTE_COUNT: usize = 48;
/// The same for the other workers, which run a command only while the first one is busy.
const MAX_SPARE_REMOTE_COUNT: usize = 4;

pub struct Workers {
    store_directory: PathBuf,
    idle_timeout: Duration,
    workers: Vec<Worker>,
    /// The number of workers that always run, and when they were started.
    base_count: usize,
    start_time: Instant,
    last_shortage_time: Instant,
    /// With the time of the last use, most recent first.
    remotes: Vec<(RemoteAccess, Instant)>,
    last_ping_time: Instant,
}

struct Worker {
    /// An idle worker exits when the channel closes.
    process: Option<(Child, Channel)>,
    next_start_time: Instant,
}

impl Workers {
    pub fn new(store_directory: &Path, idle_timeout: Duration) -> Self {
        Self {
            store_directory: store_directory.to_owned(),
            idle_timeout,
            workers: Vec::new(),
            base_count: 0,
            start_time: Instant::now(),
            last_shortage_time: Instant::now(),
            remotes: Vec::new(),
            last_ping_time: Instant::now(),
        }
    }

    /// Keeps at least `count` workers running from now on.
    pub fn start(&mut self, count: usize) {
        if is_enabled() && self.base_count < count {
            (self.base_count, self.start_time) = (count, Instant::now());
            self.grow(count);
        }
    }

    /// Adds a worker for a while, after a command has found all of them busy.
    pub fn add_worker(&mut self) {
        if self.base_count > 0 && self.start_time.elapsed() >= STARTUP_DURATION {
            self.last_shortage_time = Instant::now();
            self.grow(MAX_WORKER_COUNT.min(self.workers.len() + 1));
        }
    }

    fn grow(&mut self, count: usize) {
        let create_worker = || Worker { process: None, next_start_time: Instant::now() };
        self.workers.resize_with(count.max(self.workers.len()), create_worker);
        self.maintain();
    }

    /// Makes the workers connect to `remote` if it, its token or its leader is new.
    pub fn record_use(&mut self, remote: &RemoteAccess) {
        let is_same = |known: &RemoteAccess| known.url == remote.url && known.token == remote.token;
        let index = self.remotes.iter().position(|(known, _)| is_same(known));
        let known = index.map(|index| self.remotes.remove(index).0);
        self.remotes.insert(0, (remote.clone(), Instant::now()));
        self.remotes.truncate(MAX_REMOTE_COUNT);
        if known.as_ref() != Some(remote) {
            let same_url = self.remotes.iter_mut().filter(|(it, _)| it.url == remote.url);
            same_url.for_each(|(it, _)| it.leader_hint.clone_from(&remote.leader_hint));
            // The other tokens' connections lead to the old leader too.
            let count = if known.is_some() { MAX_REMOTE_COUNT } else { 1 };
            (0..self.workers.len()).for_each(|index| self.request_pings(index, count));
        }
    }

    /// Replaces the workers that have exited, and renews the connections when that is due.
    pub fn maintain(&mut self) {
        if self.last_shortage_time.elapsed() >= SURPLUS_TIMEOUT {
            for (mut child, _) in self.workers.drain(self.base_count..).filter_map(|it| it.process)
            {
                std::thread::Builder::new().spawn(move || child.wait()).ok();
            }
        }
        let is_ping_due = self.last_ping_time.elapsed() >= PING_INTERVAL;
        if is_ping_due {
            self.last_ping_time = Instant::now();
            self.remotes.retain(|(_, last_use_time)| last_use_time.elapsed() < self.idle_timeout);
        }
        for index in 0..self.workers.len() {
            let worker = &mut self.workers[index];
            worker.process.take_if(|(child, _)| !matches!(child.try_wait(), Ok(None)));
            let should_start = worker.process.is_none() && Instant::now() >= worker.next_start_time;
            if should_start {
                worker.process = spawn_worker(&self.store_directory, self.base_count > 1).ok();
                worker.next_start_time = Instant::now() + RESTART_INTERVAL;
            }
            if should_start || is_ping_due {
                self.request_pings(index, MAX_REMOTE_COUNT);
            }
        }
    }

    /// Sends the `count` most recent remotes to a worker. A full channel drops them.
    fn request_pings(&self, worker_index: usize, count: usize) {
        let Some((_, channel)) = &self.workers[worker_index].process else { return };
        let count = if worker_index == 0 { count } else { count.min(MAX_SPARE_REMOTE_COUNT) };
        for (remote, _) in self.remotes.iter().take(count) {
            channel.send(remote, &[]).ok();
        }
    }
}

/// A lazy clone is too short-lived to be worth `preloads_code`.
fn spawn_worker(store_directory: &Path, preloads_code: bool) -> io::Result<(Child, Channel)> {
    let (channel, worker_channel) = Channel::create_pair()?;
    let mut command = create_own_command()?;
    command.args(["daemon", "worker"]).arg(store_directory).stdin(OwnedFd::from(worker_channel));
    command.args(preloads_code.then_some("--preload"));
    Ok((spawn_background_process(command, BackgroundRole::Helper)?, channel))
}
