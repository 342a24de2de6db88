//! The daemon's threads, each of which keeps the store's mirror of one remote branch current.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_client::{Credentials, DaemonTarget, Options, Repository, Warning};
use anabranch_forwarding::CloneUse;
use parking_lot::Mutex;

/// Further branches are left to the commands' own pulls, until a followed one becomes idle.
const MAX_FOLLOWER_COUNT: usize = 8;
/// The least time between two starts of a follower, because its error is likely to recur.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A follower runs migrations, as the main thread of a command does.
const STACK_SIZE: usize = 8 << 20;
const MAX_MESSAGE_COUNT: usize = 20;
const MAX_MESSAGE_LENGTH: usize = 500;

pub struct Followers {
    options: Options,
    idle_timeout: Duration,
    /// By URL and branch name.
    followers: BTreeMap<(String, String), Follower>,
    messages: MessageLog,
}

struct Follower {
    thread: JoinHandle<()>,
    should_stop: Arc<AtomicBool>,
    start_time: Instant,
    last_use_time: Instant,
}

impl Followers {
    pub fn new(mut options: Options, idle_timeout: Duration) -> Self {
        let messages = MessageLog::default();
        let log = messages.clone();
        options.warnings = Some(Arc::new(move |it: &Warning| log.push(format!("warning: {it}"))));
        Self { options, idle_timeout, followers: BTreeMap::new(), messages }
    }

    /// Follows the clone's branch with its credentials, unless a thread does.
    /// A thread ends if its token is revoked or its store is overwritten, and the next use replaces it.
    pub fn record_use(&mut self, clone_use: CloneUse) {
        let CloneUse { clone_directory, remote, branch: Some(branch), .. } = clone_use else {
            return;
        };
        let (key, now) = ((remote.url, branch), Instant::now());
        self.followers
            .retain(|_, it| !it.thread.is_finished() || now - it.start_time < RESTART_INTERVAL);
        if let Some(follower) = self.followers.get_mut(&key) {
            follower.last_use_time = now;
            return;
        } else if self.followers.len() == MAX_FOLLOWER_COUNT {
            return;
        }
        let credentials =
            Credentials { token: remote.token, ca_certificate: remote.ca_certificate };
        let options = Options { credentials: Some(credentials), ..self.options.clone() };
        let should_stop = Arc::new(AtomicBool::new(false));
        let (stop_flag, messages) = (Arc::clone(&should_stop), self.messages.clone());
        let (url, branch) = key.clone();
        let follow = move || {
            let target = Repository::open(clone_directory.as_ref(), options.clone())
                .and_then(|repository| repository.get_daemon_target());
            // The clone may have switched to another branch since its command.
            let is_requested = |it: &DaemonTarget| {
                it.url.to_string() == url && it.branch.as_ref() == Some(&branch)
            };
            let result = target.and_then(|target| {
                target.filter(is_requested).map_or(Ok(()), |it| it.follow(&options, &stop_flag))
            });
            if let Err(error) = result {
                messages.push(format!("error: stopped following {branch:?} of {url}: {error}"));
            }
        };
        if let Ok(thread) = std::thread::Builder::new().stack_size(STACK_SIZE).spawn(follow) {
            let follower = Follower { thread, should_stop, start_time: now, last_use_time: now };
            self.followers.insert(key, follower);
        }
    }

    pub fn stop_idle_followers(&mut self) {
        let is_idle = |_: &_, it: &mut Follower| it.last_use_time.elapsed() >= self.idle_timeout;
        for (_, follower) in self.followers.extract_if(.., is_idle) {
            follower.should_stop.store(true, Ordering::Relaxed);
        }
    }

    pub fn list_branches(&self) -> Vec<(String, String)> {
        let running = self.followers.iter().filter(|(_, it)| !it.thread.is_finished());
        running.map(|(key, _)| key.clone()).collect()
    }

    pub fn list_messages(&self) -> Vec<String> {
        self.messages.0.lock().iter().cloned().collect()
    }
}

/// The most recent distinct messages, which `daemon status` prints.
#[derive(Clone, Default)]
struct MessageLog(Arc<Mutex<VecDeque<String>>>);

impl MessageLog {
    fn push(&self, message: String) {
        let (mut messages, message) = (self.0.lock(), format!("{message:.MAX_MESSAGE_LENGTH$}"));
        messages.retain(|known| *known != message);
        if messages.len() == MAX_MESSAGE_COUNT {
            messages.pop_front();
        }
        messages.push_back(message);
    }
}
