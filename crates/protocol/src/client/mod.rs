//! The blocking client of a remote.
//!
//! A call is retried on other nodes until it gets an answer or its timeout passes. A node that
//! sends keepalives is never abandoned, however long it takes; the node bounds its own waits.

mod administration;
mod chunks;
mod lazy;
mod router;
mod sync;

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anabranch_base::{DecodeError, ErrorCode, Record, WaitCause, decode_message, record_wait};
use anabranch_transport::{BlockingConnection, ClientTls, ConnectOptions, TransportError};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

pub use self::router::Relay;
use self::router::{Router, Target};
pub use self::sync::UpgradeGoal;
use crate::{
    BranchPath, Change, Credentials, Failure, Fence, LeaseId, RemoteError, RemoteUrl, Request,
};

/// The limit of one attempt on a node that keeps sending keepalives.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// The pause before a call returns to a node that it has tried since its last pause.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A failover ends within this time. The pause grows only afterwards, by the excess divided by
/// [`RETRY_DELAY_DIVISOR`].
const FAILOVER_DURATION: Duration = Duration::from_secs(1);
const RETRY_DELAY_DIVISOR: u32 = 8;
/// A silent node may take the time for which the call has been failing, divided by this.
const SILENCE_TIMEOUT_DIVISOR: u32 = 4;
/// An overloaded node is late, and a client that left it and came back would add to its work.
const OVERLOAD_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// When a node is silent on one connection, the others stay open if they were used within this time.
/// Older ones may have been dropped by an address translator.
const MAX_TRUSTED_IDLE_TIME: Duration = Duration::from_secs(10);
/// A longer push may be the reason why its connection broke, so the call does not send it to another node.
const MAX_REPEATED_PUSH_LENGTH: usize = 16 << 20;
/// How often concurrent changes of the same subject may overtake a call before it fails.
const MAX_FENCE_RENEWAL_COUNT: usize = 1000;
/// After this many renewals, the deletion of a branch no longer names the branch's last entry.
const MAX_TIP_RENEWAL_COUNT: usize = 3;

type Result<T> = std::result::Result<T, RemoteError>;

/// The settings of a [`RemoteClient`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// How long after its first failure a call is retried before it fails as `unavailable`. This
    /// time starts again, once, after an attempt that a responsive node has kept waiting.
    pub retry_timeout: Duration,
    /// How long a node may send nothing before the client tries another one. It must exceed the
    /// round-trip time, and it grows while a call keeps failing.
    pub silence_timeout: Duration,
    /// An earlier result of [`RemoteClient::get_leader_hint`], which saves a redirect.
    pub leader_hint: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            retry_timeout: Duration::from_secs(10),
            silence_timeout: ConnectOptions::DEFAULT_SILENCE_TIMEOUT,
            leader_hint: None,
        }
    }
}

/// A client of one remote. It connects on first use and keeps its connections. Threads may share
/// it, and their calls run in parallel.
pub struct RemoteClient {
    url: RemoteUrl,
    connect_options: ConnectOptions,
    retry_timeout: Duration,
    router: Mutex<Router>,
    /// Each with its node and the time of its last use.
    idle_connections: Mutex<Vec<(String, BlockingConnection, Instant)>>,
    download_lease: Mutex<Option<LeaseId>>,
    request_count: AtomicU64,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
}

/// A successful call.
pub struct Response<T> {
    /// What the remote answered.
    pub reply: T,
    /// Whether an earlier attempt of the call got no answer. That attempt can still take effect, so
    /// refused commits stay in doubt until they are settled.
    pub has_unanswered_attempt: bool,
}

/// Returns `request` as it is sent after an unanswered attempt, if it has scripts. A restore may have
/// lost the remote's record of that attempt.
fn encode_repeated_scripts(request: &Request) -> Option<Vec<u8>> {
    let Request::Sync(path, sync) = request else { return None };
    let mut sync = sync.scripts.is_some().then(|| sync.clone())?;
    sync.scripts.as_mut()?.is_repeated = true;
    Some(Request::Sync(path.clone(), sync).to_record())
}

impl RemoteClient {
    /// Returns how long a call retries while the remote is unavailable.
    pub fn get_retry_timeout(&self) -> Duration {
        self.retry_timeout
    }

    /// Returns a client with the credentials of [`Credentials::load`].
    pub fn open(url: RemoteUrl, options: ClientOptions) -> Result<Self> {
        let credentials = Credentials::load(&url)?;
        Self::new(url, &credentials, options)
    }

    /// Returns a client with the given credentials.
    pub fn new(url: RemoteUrl, credentials: &Credentials, options: ClientOptions) -> Result<Self> {
        let (silence_timeout, minimum) =
            (options.silence_timeout, ConnectOptions::MIN_SILENCE_TIMEOUT);
        if silence_timeout < minimum {
            let message = format!(
                "the silence timeout is {silence_timeout:?}, but must be at least {minimum:?}"
            );
            return Err(RemoteError::new(ErrorCode::Usage, message));
        }
        let mut connect_options =
            ConnectOptions { silence_timeout, ..ConnectOptions::new(&credentials.token) };
        let tls = credentials.ca_certificate.as_deref().map(ClientTls::from_pem).transpose();
        connect_options.tls =
            tls.map_err(|error| RemoteError::new(error.get_code(), error.to_string()))?;
        Ok(Self {
            router: Mutex::new(Router::new(url.get_addresses(), options.leader_hint)),
            url,
            connect_options,
            retry_timeout: options.retry_timeout,
            idle_connections: Mutex::default(),
            download_lease: Mutex::default(),
            request_count: AtomicU64::new(0),
            bytes_sent: AtomicU64::new(0),
            bytes_received: AtomicU64::new(0),
        })
    }

    /// Returns the remote's URL.
    pub fn get_url(&self) -> &RemoteUrl {
        &self.url
    }

    /// Returns the address of the last known leader.
    pub fn get_leader_hint(&self) -> Option<String> {
        self.router.lock().get_leader()
    }

    /// Returns the last route to a leader that this client could not reach itself.
    pub fn get_relay(&self) -> Option<Relay> {
        self.router.lock().get_relay()
    }

    /// Takes over the result of another client's [`Self::get_relay`], if the URL lists its node.
    pub fn adopt_relay(&self, relay: Relay) {
        self.router.lock().adopt_relay(relay);
    }

    /// Leaves an idle connection to the leader, so that the next write needs only its own round trip.
    pub fn connect_to_leader(&self) -> Result<()> {
        self.call_leader::<Fence>(&Request::GetFence { deleted_branch: None }).map(drop)
    }

    /// Drops the idle connections that their nodes have closed, and returns whether there were any.
    pub fn remove_closed_connections(&self) -> bool {
        let mut connections = self.idle_connections.lock();
        connections.extract_if(.., |(_, connection, _)| !connection.is_reusable()).count() > 0
    }

    /// Returns the number of attempts sent so far.
    pub fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }

    /// Returns the total length of the requests sent so far.
    pub fn get_bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Ordering::Relaxed)
    }

    /// Returns the total length of the responses received so far.
    pub fn get_bytes_received(&self) -> u64 {
        self.bytes_received.load(Ordering::Relaxed)
    }

    fn get_database(&self) -> Result<String> {
        self.url.get_database().map(str::to_owned)
    }

    fn create_path(&self, branch: &str) -> Result<BranchPath> {
        Ok(BranchPath { database: self.get_database()?, branch: branch.to_owned() })
    }

    fn call_leader<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        Ok(self.call(request, Target::Leader)?.reply)
    }

    fn call_any_node<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        Ok(self.call(request, Target::AnyNode)?.reply)
    }

    /// Returns the target of a subscription or of a new download.
    fn prepare_background_target(&self) -> Result<Target> {
        if self.router.lock().begin_role_refresh() {
            let members: Vec<_> = self.call(&Request::ListMembers, Target::Background)?.reply;
            self.router.lock().record_roles(&members);
        }
        Ok(Target::Background)
    }

    fn call_background_node<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        Ok(self.call(request, self.prepare_background_target()?)?.reply)
    }

    fn make_change<T: DeserializeOwned>(&self, change: Change) -> Result<T> {
        self.call_leader(&Request::Change(Fence::default(), change))
    }

    /// A change is sent with a current fence in place of the one in `request`.
    fn call<T: DeserializeOwned>(&self, request: &Request, target: Target) -> Result<Response<T>> {
        let encode_with_fence = |fence| match request {
            Request::Change(_, change) => Request::Change(fence, change.clone()).to_record(),
            request => request.to_record(),
        };
        let mut encoded = encode_with_fence(match request {
            Request::Change(_, change) => self.call_leader(&Request::GetFence {
                deleted_branch: change.get_deleted_branch().cloned(),
            })?,
            _ => Fence::default(),
        });
        let is_long_push =
            matches!(request, Request::Sync(..)) && encoded.len() > MAX_REPEATED_PUSH_LENGTH;
        let mut renewal_count = 0;
        let mut may_have_killed_node = false;
        let mut has_unanswered_attempt = false;
        let mut first_failure_time: Option<Instant> = None;
        let mut has_restarted_timeout = false;
        let mut attempt_count = 0;
        let mut cause = None;
        // A rejected connection ends the call only if no listed node answers.
        let mut untried_addresses = Vec::from_iter(self.url.get_addresses());
        let (mut rejection, mut has_answer) = (None, false);
        let (mut recently_failed_addresses, mut requested_delay) = (Vec::new(), None);
        let mut unreachable_addresses = HashSet::new();
        let mut is_repetition_encoded = false;
        let error = loop {
            if has_unanswered_attempt && !std::mem::replace(&mut is_repetition_encoded, true) {
                encoded = encode_repeated_scripts(request).unwrap_or(encoded);
            }
            let relay = self.router.lock().find_relay(target);
            let (address, relayed) = match relay {
                Some(Relay { address, leader_address, .. }) => {
                    let request = encoded.clone().into();
                    let follows_failure = unreachable_addresses.contains(&leader_address);
                    let relay = Request::Relay { leader_address, request, follows_failure };
                    (address, Some(relay.to_record()))
                }
                None => (self.router.lock().select_node(target), None),
            };
            if requested_delay.is_some() || recently_failed_addresses.contains(&address) {
                recently_failed_addresses.clear();
                let elapsed = first_failure_time.map_or(Duration::ZERO, |time| time.elapsed());
                let delay = compute_retry_delay(elapsed).mul_f64(rand::random_range(0.5..1.5));
                let delay = requested_delay.take().unwrap_or(delay);
                let delay = delay.min(self.retry_timeout.saturating_sub(elapsed));
                record_wait(WaitCause::Remote, || std::thread::sleep(delay));
                continue;
            }
            attempt_count += 1;
            if relayed.is_some() {
                unreachable_addresses.clear();
            }
            let message = relayed.as_ref().unwrap_or(&encoded);
            let timeout = self.compute_silence_timeout(first_failure_time);
            let start_time = Instant::now();
            let response =
                self.send_request(&address, message, timeout, &mut has_unanswered_attempt);
            // Only keepalives extend an attempt this far, so the remote was available during it. One
            // restart bounds a request that fails on every node after long work.
            if start_time.elapsed() > 2 * timeout && !has_restarted_timeout {
                has_restarted_timeout = first_failure_time.take().is_some();
            }
            has_answer |= response.is_ok();
            let is_redirect =
                matches!(response, Ok(Err(Failure::NotLeader { leader_address: Some(_) })));
            if let Ok(Err(Failure::Busy { retry_delay })) = &response {
                requested_delay = Some(
                    (*retry_delay).min(self.retry_timeout).mul_f64(rand::random_range(0.75..1.25)),
                );
            }
            let reason = match response {
                Ok(Ok(reply)) => {
                    if relayed.is_none() {
                        self.router.lock().record_success(&address, target);
                    }
                    return Ok(Response { reply, has_unanswered_attempt });
                }
                // Another change has made progress, so this does not count as a failure.
                Ok(Err(Failure::Superseded(mut fence)))
                    if renewal_count < MAX_FENCE_RENEWAL_COUNT =>
                {
                    // A branch that receives a push during each round trip must be deletable too.
                    fence.deleted_tip.take_if(|_| renewal_count >= MAX_TIP_RENEWAL_COUNT);
                    (encoded, renewal_count) = (encode_with_fence(fence), renewal_count + 1);
                    continue;
                }
                Ok(Err(failure)) => match self.handle_failure(&address, failure) {
                    Ok(reason) => reason,
                    Err(error) => break error,
                },
                Err(error) if error.get_code() == ErrorCode::Unavailable => {
                    let is_silent = matches!(error, TransportError::Silent(_));
                    self.router.lock().record_connection_failure(&address, is_silent);
                    unreachable_addresses.insert(address.clone());
                    let is_broken = matches!(error, TransportError::Closed | TransportError::Io(_));
                    may_have_killed_node = is_long_push && is_broken && has_unanswered_attempt;
                    error.to_string()
                }
                // The address of a former leader may belong to another cluster by now.
                Err(_) if attempt_count == 1 && !self.url.get_addresses().contains(&address) => {
                    self.router.lock().record_failure(&address, false);
                    continue;
                }
                Err(error) => {
                    let failure =
                        RemoteError::new(error.get_code(), format!("node {address}: {error}"));
                    // A certificate is one node's, and an unlisted address may be another cluster's now.
                    if !matches!(error, TransportError::Tls(_))
                        && self.url.get_addresses().contains(&address)
                    {
                        break failure;
                    }
                    self.router.lock().record_connection_failure(&address, false);
                    rejection = Some(failure);
                    error.to_string()
                }
            };
            untried_addresses.retain(|listed| **listed != address);
            recently_failed_addresses.push(address.clone());
            // A node that is down may return with a valid certificate.
            let is_rejected_by_all =
                untried_addresses.is_empty() && unreachable_addresses.is_empty() && !has_answer;
            if let Some(error) = rejection.take_if(|_| is_rejected_by_all) {
                break error;
            }
            // A redirect must not hide why the leader has failed.
            cause.take_if(|_| !is_redirect);
            let (address, reason) = cause.get_or_insert((address, reason));
            let elapsed = first_failure_time.get_or_insert_with(Instant::now).elapsed();
            let is_late = elapsed >= self.retry_timeout;
            if let Some(error) = rejection.take_if(|_| is_late && !has_answer) {
                break error;
            }
            if is_late || may_have_killed_node {
                let message = format!("{} is unavailable; node {address}: {reason}", self.url);
                break RemoteError::new(ErrorCode::Unavailable, message);
            }
        };
        Err(error.with_delivery(has_unanswered_attempt))
    }

    /// Returns the silence timeout of the next attempt. It grows while a call fails, because a
    /// constant one would never reach an overloaded or distant node, and ends with the retries.
    fn compute_silence_timeout(&self, first_failure_time: Option<Instant>) -> Duration {
        let elapsed = first_failure_time.map_or(Duration::ZERO, |time| time.elapsed());
        let remaining = self.retry_timeout.saturating_sub(elapsed);
        let timeout = match self.router.lock().is_remote_overloaded() {
            true => OVERLOAD_SILENCE_TIMEOUT,
            false => elapsed / SILENCE_TIMEOUT_DIVISOR,
        };
        // Errors name the timeout, so it is rounded.
        let milliseconds = timeout.min(remaining).as_millis() as u64;
        Duration::from_millis(milliseconds).max(self.connect_options.silence_timeout)
    }

    /// Returns the reason for a retry, or the error that ends the call.
    fn handle_failure(&self, address: &str, failure: Failure) -> Result<String> {
        let mut router = self.router.lock();
        let mut error = RemoteError::new(failure.get_code(), failure.to_string());
        match failure {
            Failure::NotLeader { leader_address } => {
                router.record_redirect(address, leader_address)
            }
            Failure::Unavailable(_) | Failure::OutcomeUnknown(_) => {
                router.record_failure(address, false);
            }
            Failure::Busy { .. } => router.record_overload(),
            Failure::Refused { .. } | Failure::Overloaded(_) | Failure::Superseded(_) => {
                return Err(error);
            }
            Failure::MissingChunks(hashes) => {
                error.missing_chunks = hashes;
                return Err(error);
            }
        }
        Ok(error.to_string())
    }

    /// Makes one attempt, and sets `is_unanswered` if its outcome is unknown.
    fn send_request<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &[u8],
        silence_timeout: Duration,
        is_unanswered: &mut bool,
    ) -> std::result::Result<std::result::Result<T, Failure>, TransportError> {
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let mut connection = match self.take_idle_connection(address) {
            Some(connection) => connection,
            None => {
                let options = ConnectOptions { silence_timeout, ..self.connect_options.clone() };
                BlockingConnection::connect(address, &options, deadline)?
            }
        };
        connection.set_silence_timeout(silence_timeout);
        let was_unanswered = std::mem::replace(is_unanswered, true);
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.bytes_sent.fetch_add(request.len() as u64, Ordering::Relaxed);
        let response = connection.call(request, deadline);
        if matches!(response, Err(TransportError::Queued)) {
            *is_unanswered = was_unanswered;
            return Ok(Err(Failure::Busy { retry_delay: MIN_RETRY_DELAY }));
        }
        let response = response.inspect_err(|error| {
            // A node refuses a connection as unauthorized only before it reads any request.
            let is_unread =
                matches!(error, TransportError::Refused(it) if it.code == ErrorCode::Unauthorized);
            *is_unanswered = was_unanswered || !is_unread;
            let is_silent = matches!(error, TransportError::Silent(_));
            self.idle_connections.lock().retain(|(idle_address, _, use_time)| {
                idle_address != address || (is_silent && use_time.elapsed() < MAX_TRUSTED_IDLE_TIME)
            });
        })?;
        self.bytes_received.fetch_add(response.len() as u64, Ordering::Relaxed);
        let response = match decode_message("response", &response) {
            // The outcome of the request stays unknown.
            Err(error @ DecodeError::UnknownPart { .. }) => {
                return Ok(Err(Failure::refuse(error.get_code(), error.to_string())));
            }
            result => result?,
        };
        *is_unanswered = was_unanswered || matches!(response, Err(Failure::OutcomeUnknown(_)));
        self.idle_connections.lock().push((address.to_owned(), connection, Instant::now()));
        Ok(response)
    }

    /// Skips the connections that the node has closed, on which a request would be in doubt.
    fn take_idle_connection(&self, address: &str) -> Option<BlockingConnection> {
        let mut connections = self.idle_connections.lock();
        loop {
            let index = connections.iter().rposition(|(known, ..)| known == address)?;
            let (_, mut connection, _) = connections.swap_remove(index);
            if connection.is_reusable() {
                return Some(connection);
            }
        }
    }
}

/// Returns the mean pause of a call that has been failing for `elapsed`. It grows exponentially with
/// the number of attempts.
fn compute_retry_delay(elapsed: Duration) -> Duration {
    let delay = elapsed.saturating_sub(FAILOVER_DURATION) / RETRY_DELAY_DIVISOR;
    delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_backs_off_after_the_duration_of_a_failover() {
        assert_eq!(compute_retry_delay(FAILOVER_DURATION), MIN_RETRY_DELAY);
        let get_next = |time: &Duration| Some(*time + compute_retry_delay(*time));
        let times = std::iter::successors(Some(FAILOVER_DURATION), get_next);
        // A constant pause makes 600 rounds.
        assert!(times.take_while(|time| *time < Duration::from_secs(10)).count() < 50);
    }
}
