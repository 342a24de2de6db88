//! The open connections of a server: their limits, deadlines and cancellation keys.

use std::collections::HashMap;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anabranch_sql::{InterruptHandle, SqlError};
use parking_lot::Mutex;

/// Connections that have not authenticated are counted apart, so that a full server still accepts
/// cancel requests and explains its refusals.
const MAX_HANDSHAKE_COUNT: usize = 128;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Registry {
    peers: Mutex<HashMap<i32, Arc<Peer>>>,
    max_session_count: usize,
    is_stopping: AtomicBool,
}

/// What other threads know about one connection.
pub(crate) struct Peer {
    pub process_id: i32,
    pub secret_key: i32,
    socket: TcpStream,
    activity: Mutex<Activity>,
    /// Whether a cancel request has arrived since the session's current request began.
    is_cancelled: AtomicBool,
}

enum Activity {
    Handshake { deadline: Instant },
    Idle,
    Statement { interrupt: InterruptHandle, deadline: Option<Instant> },
}

/// Removes a connection from its registry when it is dropped.
pub(crate) struct Registration<'a> {
    pub registry: &'a Registry,
    pub peer: Arc<Peer>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.registry.peers.lock().remove(&self.peer.process_id);
    }
}

impl Registry {
    pub fn new(max_session_count: usize) -> Self {
        Self { peers: Mutex::default(), max_session_count, is_stopping: AtomicBool::new(false) }
    }

    /// Adds a new connection, unless too many have yet to authenticate.
    pub fn register(&self, socket: &TcpStream) -> Option<Registration<'_>> {
        let mut peers = self.peers.lock();
        if peers.values().filter(|peer| peer.is_in_handshake()).count() >= MAX_HANDSHAKE_COUNT {
            return None;
        }
        let mut process_ids = std::iter::repeat_with(|| rand::random_range(1..=i32::MAX));
        let process_id = process_ids.find(|id| !peers.contains_key(id))?;
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        let peer = Arc::new(Peer {
            process_id,
            secret_key: rand::random(),
            socket: socket.try_clone().ok()?,
            activity: Mutex::new(Activity::Handshake { deadline }),
            is_cancelled: AtomicBool::new(false),
        });
        peers.insert(process_id, Arc::clone(&peer));
        Some(Registration { registry: self, peer })
    }

    /// Counts `peer` as a session. Returns the limit as an error if it is reached.
    pub fn admit(&self, peer: &Peer) -> Result<(), usize> {
        let peers = self.peers.lock();
        if peers.values().filter(|peer| !peer.is_in_handshake()).count() >= self.max_session_count {
            return Err(self.max_session_count);
        }
        peer.end_statement();
        Ok(())
    }

    pub fn cancel_statement(&self, process_id: i32, secret_key: i32) {
        let peer = self.peers.lock().get(&process_id).cloned();
        if let Some(peer) = peer.filter(|peer| peer.secret_key == secret_key) {
            peer.is_cancelled.store(true, Ordering::SeqCst);
            peer.set_deadline(Instant::now());
            peer.enforce_deadline(Instant::now());
        }
    }

    /// Closes overdue handshakes and interrupts overdue statements.
    pub fn enforce_deadlines(&self) {
        let now = Instant::now();
        self.peers.lock().values().for_each(|peer| peer.enforce_deadline(now));
    }

    /// Ends the input of every connection, and gives running statements until `deadline`.
    pub fn stop_sessions(&self, deadline: Instant) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for peer in self.peers.lock().values() {
            peer.set_deadline(deadline);
            peer.shut_down_socket(Shutdown::Read);
        }
    }

    /// Fails the writes of sessions whose clients do not read.
    pub fn close_sockets(&self) {
        self.peers.lock().values().for_each(|peer| peer.shut_down_socket(Shutdown::Both));
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.peers.lock().is_empty()
    }
}

impl Peer {
    /// Forgets the cancel requests that arrived while the session had nothing to do.
    pub fn begin_request(&self) {
        self.is_cancelled.store(false, Ordering::SeqCst);
    }

    /// Directs cancellation to `interrupt` until [`Peer::end_statement`]. Fails if the request was
    /// cancelled too late to stop an earlier statement.
    pub fn begin_statement(
        &self,
        interrupt: InterruptHandle,
        timeout: Option<Duration>,
    ) -> Result<(), SqlError> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        *self.activity.lock() = Activity::Statement { interrupt, deadline };
        if self.is_cancelled.load(Ordering::SeqCst) { Err(SqlError::Cancelled) } else { Ok(()) }
    }

    pub fn end_statement(&self) {
        *self.activity.lock() = Activity::Idle;
    }

    fn is_in_handshake(&self) -> bool {
        matches!(*self.activity.lock(), Activity::Handshake { .. })
    }

    /// An engine forgets an interrupt that precedes its statement, but a deadline is enforced again.
    fn set_deadline(&self, time: Instant) {
        if let Activity::Statement { deadline, .. } = &mut *self.activity.lock() {
            *deadline = Some(deadline.map_or(time, |deadline| deadline.min(time)));
        }
    }

    fn enforce_deadline(&self, now: Instant) {
        match &*self.activity.lock() {
            Activity::Handshake { deadline } if *deadline <= now => {
                self.shut_down_socket(Shutdown::Both)
            }
            Activity::Statement { interrupt, deadline: Some(deadline) } if *deadline <= now => {
                interrupt.interrupt()
            }
            _ => {}
        }
    }

    fn shut_down_socket(&self, direction: Shutdown) {
        // This fails only if the client has already disconnected.
        let _ = self.socket.shutdown(direction);
    }
}
