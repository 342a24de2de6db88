//! A model of the transport's connections, with the failures that TCP distinguishes.
//!
//! | Peer | New connection | Open connection |
//! |---|---|---|
//! | Process has ended | Refused | Closed |
//! | Machine is off, or the route is blocked | Silent | Silent; data is delayed, not reordered |
//! | Machine has rebooted | Refused or accepted | Closed once something is sent |
//! | Process is paused | Accepted, then silent | Silent |

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use anabranch_transport::{Channel, ConnectOptions, Service, TransportError};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::executor::{self, ENVIRONMENT, ProcessId};
use super::platform::draw_latency;
use crate::network::NodeService;

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);

/// The indexes of a sending and a receiving machine.
pub type Route = (usize, usize);

thread_local! {
    static NETWORK: RefCell<Network> = RefCell::default();
}

#[derive(Default)]
pub struct Network {
    /// The boot ID of each machine that has power.
    pub boot_ids: BTreeMap<usize, u64>,
    pub listeners: BTreeMap<usize, (ProcessId, Arc<NodeService>)>,
    pub blocked_routes: BTreeSet<Route>,
    /// The time that is added to each message from or to a machine.
    pub delays: BTreeMap<usize, Duration>,
    changed: Arc<Notify>,
}

pub fn change_network<T>(change: impl FnOnce(&mut Network) -> T) -> T {
    NETWORK.with_borrow_mut(|network| {
        network.changed.notify_waiters();
        change(network)
    })
}

pub fn format_address(index: usize) -> String {
    format!("node:{index}")
}

pub fn parse_address(address: &str) -> usize {
    address["node:".len()..].parse().unwrap()
}

fn get_boot_id(index: usize) -> Option<u64> {
    NETWORK.with_borrow(|network| network.boot_ids.get(&index).copied())
}

fn get_delay((sender, receiver): Route) -> Duration {
    NETWORK.with_borrow(|network| {
        [sender, receiver].iter().filter_map(|index| network.delays.get(index)).sum()
    })
}

async fn wait_until_open(route: Route) {
    while let Some(changed) = NETWORK.with_borrow(|network| {
        (network.blocked_routes.contains(&route) || !network.boot_ids.contains_key(&route.1))
            .then(|| network.changed.clone())
    }) {
        changed.notified().await;
    }
}

enum Frame {
    /// A request or its response.
    Message {
        call_id: u64,
        payload: Bytes,
    },
    Cancel {
        call_id: u64,
    },
    Keepalive,
}

/// One end of a connection. Dropping it closes the connection.
struct Socket {
    /// Takes each frame with the time of its arrival.
    output: mpsc::UnboundedSender<(Instant, Frame)>,
    input: mpsc::UnboundedReceiver<Frame>,
}

impl Socket {
    fn create_pair((client, server): Route) -> [Self; 2] {
        let [(client_output, server_input, forward), (server_output, client_input, backward)] =
            [(client, server), (server, client)].map(|route| {
                let (output, sent) = mpsc::unbounded_channel();
                let (delivered, input) = mpsc::unbounded_channel();
                (
                    output,
                    input,
                    Box::pin(forward_frames(route, get_boot_id(route.0), sent, delivered)),
                )
            });
        executor::spawn_task(
            ENVIRONMENT,
            futures_util::future::select(forward, backward).map(drop),
        );
        [
            Self { output: client_output, input: client_input },
            Self { output: server_output, input: server_input },
        ]
    }

    fn send_frame(&self, frame: Frame) {
        if let Frame::Message { payload, .. } = &frame {
            executor::record_event(payload);
        }
        let _ = self.output.send((Instant::now() + draw_latency(), frame));
    }
}

/// Returns when one end learns that the other has closed the connection.
async fn forward_frames(
    route: Route,
    sender_boot_id: Option<u64>,
    mut sent: mpsc::UnboundedReceiver<(Instant, Frame)>,
    delivered: mpsc::UnboundedSender<Frame>,
) {
    loop {
        let (arrival_time, frame) = sent.recv().await.unzip();
        let arrival_time = arrival_time.unwrap_or_else(|| Instant::now() + draw_latency());
        sleep_until(arrival_time + get_delay(route)).await;
        wait_until_open(route).await;
        if get_boot_id(route.0) != sender_boot_id {
            return std::future::pending().await;
        }
        let Some(frame) = frame else { return };
        if delivered.send(frame).is_err() {
            return wait_until_open((route.1, route.0)).await;
        }
    }
}

type CallResult = Result<Bytes, TransportError>;
type ClientEvent = (Frame, Option<oneshot::Sender<CallResult>>);

/// The counterpart of the transport's `MultiplexedConnection`.
#[derive(Clone)]
pub(crate) struct Connection {
    events: mpsc::UnboundedSender<ClientEvent>,
    next_call_id: Arc<AtomicU64>,
}

/// Cancels a call when it is dropped.
struct CallGuard {
    connection: Connection,
    call_id: Option<u64>,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        if let Some(call_id) = self.call_id {
            let _ = self.connection.events.send((Frame::Cancel { call_id }, None));
        }
    }
}

impl Connection {
    pub fn open(address: &str, _: Channel, options: &ConnectOptions) -> Self {
        let own_address = options.credential.lines().next().unwrap();
        let route = (parse_address(own_address), parse_address(address));
        let (events, mut receiver) = mpsc::unbounded_channel::<ClientEvent>();
        let options = options.clone();
        executor::spawn_task(executor::get_current_process(), async move {
            let mut calls = BTreeMap::new();
            let Err(error) = drive_client(route, options, &mut receiver, &mut calls).await;
            let unsent = std::iter::from_fn(|| receiver.try_recv().ok()).filter_map(|it| it.1);
            calls.into_values().chain(unsent).for_each(|call| _ = call.send(Err(error.clone())));
        });
        Self { events, next_call_id: Arc::default() }
    }

    pub fn is_closed(&self) -> bool {
        self.events.is_closed()
    }

    pub fn start_call(&self, payload: Bytes) -> impl Future<Output = CallResult> + use<> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        let _ = self.events.send((Frame::Message { call_id, payload }, Some(sender)));
        let mut guard = CallGuard { connection: self.clone(), call_id: Some(call_id) };
        async move {
            let result = receiver.await.unwrap_or(Err(TransportError::Closed));
            guard.call_id = None;
            drop(guard);
            result
        }
    }
}

async fn connect_socket(route: Route, credential: String) -> Result<Socket, TransportError> {
    sleep(draw_latency()).await;
    wait_until_open((route.1, route.0)).await;
    wait_until_open(route).await;
    let listener = NETWORK.with_borrow(|network| network.listeners.get(&route.1).cloned());
    let (process, service) = listener.ok_or(io::Error::from(io::ErrorKind::ConnectionRefused))?;
    let [client, server] = Socket::create_pair(route);
    executor::spawn_task(process, drive_server(service, credential, server));
    Ok(client)
}

async fn drive_client(
    route: Route,
    ConnectOptions { credential, silence_timeout, .. }: ConnectOptions,
    events: &mut mpsc::UnboundedReceiver<ClientEvent>,
    calls: &mut BTreeMap<u64, oneshot::Sender<CallResult>>,
) -> Result<Infallible, TransportError> {
    let silence = TransportError::Silent(silence_timeout);
    let socket = timeout(silence_timeout, connect_socket(route, credential)).await;
    let mut socket = socket.map_err(|_| silence.clone())??;
    let mut progress_time = Instant::now();
    loop {
        tokio::select! {
            biased;
            frame = socket.input.recv() => {
                progress_time = Instant::now();
                if let Frame::Message { call_id, payload } = frame.ok_or(TransportError::Closed)?
                    && let Some(call) = calls.remove(&call_id)
                {
                    let _ = call.send(Ok(payload));
                }
            }
            event = events.recv() => {
                let (frame, call) = event.ok_or(TransportError::Closed)?;
                if calls.is_empty() {
                    progress_time = Instant::now();
                }
                match (&frame, call) {
                    (Frame::Message { call_id, .. }, Some(call)) => _ = calls.insert(*call_id, call),
                    (Frame::Cancel { call_id }, _) => _ = calls.remove(call_id),
                    _ => unreachable!("a client sends only requests and cancellations"),
                }
                socket.send_frame(frame);
            }
            () = sleep_until(progress_time + silence_timeout), if !calls.is_empty() => {
                return Err(silence);
            }
        }
    }
}

async fn drive_server(service: Arc<NodeService>, credential: String, mut socket: Socket) {
    let session = service.authenticate(&credential).await.unwrap();
    let mut handlers = BTreeMap::<u64, LocalBoxFuture<'_, Bytes>>::new();
    let mut keepalive_time = Instant::now();
    loop {
        let is_idle = handlers.is_empty();
        // `FuturesUnordered` would poll in the order of the wakeups, which the seed does not fix.
        let response = std::future::poll_fn(|context| {
            let mut polls = (handlers.iter_mut())
                .map(|(id, handler)| handler.poll_unpin(context).map(|payload| (*id, payload)));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        tokio::select! {
            biased;
            (call_id, payload) = response => {
                handlers.remove(&call_id);
                socket.send_frame(Frame::Message { call_id, payload });
            }
            frame = socket.input.recv() => match frame {
                Some(Frame::Message { call_id, payload }) => {
                    if is_idle {
                        keepalive_time = Instant::now() + KEEPALIVE_INTERVAL;
                    }
                    handlers.insert(call_id, service.handle_request(&session, payload).boxed_local());
                }
                Some(Frame::Cancel { call_id }) => _ = handlers.remove(&call_id),
                Some(Frame::Keepalive) | None => return,
            },
            () = sleep_until(keepalive_time), if !is_idle => {
                keepalive_time = Instant::now() + KEEPALIVE_INTERVAL;
                socket.send_frame(Frame::Keepalive);
            }
        }
    }
}
