//! Admits the TLS handshakes of a server, whose signatures cost more than most calls.
//!
//! After an outage or under overload, more clients connect than a server can greet. If their handshakes
//! delayed the established connections, those would time out and connect again too. So the threads that
//! serve connections compute handshakes only within a budget. The others wait for separate threads, and
//! their clients are told to wait instead of connecting again. See `journal/decisions/overload.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::RecvFlags;
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::frame_io::{FrameReader, FrameWriter, run_step, split_stream};
use crate::{ServerTls, TransportError};

/// A client that offers this ALPN protocol accepts [`QUEUE_NOTICE`] before the server's hello.
pub(crate) const QUEUE_PROTOCOL: &[u8] = b"anabranch-queue";
/// Says that the handshake is queued. No TLS record starts with this byte.
pub(crate) const QUEUE_NOTICE: u8 = 0xff;
/// How long a client waits after the notice.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// Handshakes take at most the reciprocal of this as their share of one thread that serves connections.
const DUTY_CYCLE_DIVISOR: u32 = 20;
/// The period over which that share is averaged.
const BUDGET_PERIOD: Duration = Duration::from_millis(200);

pub(crate) struct HandshakeQueue {
    /// The time at which the budget is full again.
    refill_time: Mutex<Instant>,
    backlog: Arc<Mutex<Backlog>>,
    max_thread_count: usize,
}

#[derive(Default)]
struct Backlog {
    /// By order of arrival. The newest goes first, because its client waits longest for the answer.
    jobs: BTreeMap<u64, Box<dyn FnOnce() + Send>>,
    next_job_id: u64,
    thread_count: usize,
}

/// A job in the backlog. Dropping it removes the job with its socket, which would otherwise stay open
/// for as long as newer jobs arrive. So the server's limit of connections bounds the backlog too.
struct QueuedJob<T> {
    id: u64,
    backlog: Arc<Mutex<Backlog>>,
    receiver: oneshot::Receiver<T>,
}

impl<T> QueuedJob<T> {
    async fn wait_for_result(mut self) -> Option<T> {
        (&mut self.receiver).await.ok()
    }
}

impl<T> Drop for QueuedJob<T> {
    fn drop(&mut self) {
        let _job = self.backlog.lock().jobs.remove(&self.id);
    }
}

impl HandshakeQueue {
    /// Returns a queue with half as many threads as the current runtime.
    pub fn new() -> Self {
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self {
            refill_time: Mutex::new(Instant::now()),
            backlog: Arc::default(),
            max_thread_count: (worker_count / 2).max(1),
        }
    }

    /// Completes the TLS handshake, if `tls` is given.
    pub async fn accept_stream(
        &self,
        stream: TcpStream,
        tls: Option<ServerTls>,
        timeout: Duration,
    ) -> Result<(FrameReader, FrameWriter), TransportError> {
        let Some(tls) = tls else { return Ok(split_stream(stream, timeout)) };
        Ok(split_stream(run_step(timeout, self.run_handshake(stream, tls)).await?, timeout))
    }

    async fn run_handshake(
        &self,
        stream: TcpStream,
        tls: ServerTls,
    ) -> Result<TlsStream<TcpStream>, TransportError> {
        let mut start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        if is_closed(&start.io) {
            return Err(TransportError::Closed);
        }
        // `into_stream` computes the key exchange and the signature before it returns.
        let start_time = Instant::now();
        if *self.refill_time.lock() <= start_time + BUDGET_PERIOD {
            let accept = start.into_stream(tls.0);
            self.charge_budget(start_time);
            return Ok(accept.await?);
        }
        if start.client_hello().alpn().is_some_and(|mut it| it.any(|it| it == QUEUE_PROTOCOL)) {
            start.io.write_all(&[QUEUE_NOTICE]).await?;
        }
        let accept =
            self.queue_job(|| (!is_closed(&start.io)).then(|| start.into_stream(tls.0)))?;
        Ok(accept.wait_for_result().await.flatten().ok_or(TransportError::Closed)?.await?)
    }

    fn charge_budget(&self, start_time: Instant) {
        let cost = (start_time.elapsed() * DUTY_CYCLE_DIVISOR).min(BUDGET_PERIOD);
        let mut refill_time = self.refill_time.lock();
        *refill_time = start_time.max(*refill_time) + cost;
    }

    fn queue_job<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> std::io::Result<QueuedJob<T>> {
        let (sender, receiver) = oneshot::channel();
        let mut backlog = self.backlog.lock();
        if backlog.thread_count < self.max_thread_count {
            let shared = Arc::clone(&self.backlog);
            let take_job = move || {
                let mut backlog = shared.lock();
                backlog.thread_count -= usize::from(backlog.jobs.is_empty());
                backlog.jobs.pop_last()
            };
            let run_jobs = || std::iter::from_fn(take_job).for_each(|(_, job)| job());
            std::thread::Builder::new().name("handshake".into()).spawn(run_jobs)?;
            backlog.thread_count += 1;
        }
        let id = backlog.next_job_id;
        backlog.next_job_id += 1;
        backlog.jobs.insert(id, Box::new(|| _ = sender.send(compute())));
        Ok(QueuedJob { id, backlog: Arc::clone(&self.backlog), receiver })
    }
}

/// A client sends nothing after its hello until it has the answer, so the next input is the end.
fn is_closed(stream: &TcpStream) -> bool {
    match rustix::net::recv(stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT) {
        Ok((length, _)) => length == 0,
        Err(error) => error != rustix::io::Errno::AGAIN,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::future::join_all;

    use super::*;
    use crate::tests::create_tls;
    use crate::{BlockingConnection, ConnectOptions};

    /// Occupies the only thread of `queue` until the result is dropped.
    fn block_thread(queue: &HandshakeQueue) -> mpsc::Sender<()> {
        let ((release, released), (start, started)) = (mpsc::channel(), mpsc::channel());
        let _result = queue.queue_job(move || start.send(()).map(|()| released.recv())).unwrap();
        started.recv().unwrap();
        release
    }

    #[tokio::test]
    async fn newest_handshake_goes_first() {
        let (queue, order) = (HandshakeQueue::new(), Arc::new(Mutex::new(Vec::new())));
        let release = block_thread(&queue);
        let queue_index = |index| {
            let order = Arc::clone(&order);
            queue.queue_job(move || order.lock().push(index)).unwrap()
        };
        let results = Vec::from_iter((0..4).map(queue_index));
        drop(release);
        join_all(results.into_iter().map(QueuedJob::wait_for_result)).await;
        assert_eq!(*order.lock(), [3, 2, 1, 0]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn handshakes_use_half_of_the_thread_count() {
        let queue = HandshakeQueue::new();
        let _releases = [block_thread(&queue), block_thread(&queue)];
        let _jobs = Vec::from_iter((0..8).map(|_| queue.queue_job(|| ()).unwrap()));
        let backlog = queue.backlog.lock();
        assert_eq!((backlog.thread_count, backlog.jobs.len()), (2, 8));
    }

    #[tokio::test]
    async fn abandoned_handshake_leaves_the_backlog_and_closes_its_socket() {
        let (queue, socket) = (HandshakeQueue::new(), Arc::new(()));
        let _release = block_thread(&queue);
        let _awaited = queue.queue_job(|| ()).unwrap();
        for _ in 0..100 {
            let socket = Arc::clone(&socket);
            drop(queue.queue_job(move || drop(socket)).unwrap());
        }
        assert_eq!((queue.backlog.lock().jobs.len(), Arc::strong_count(&socket)), (1, 1));
    }

    #[tokio::test]
    async fn queued_client_is_told_to_wait_and_then_completes_its_handshake() {
        let (queue, (client_tls, server_tls)) = (HandshakeQueue::new(), create_tls("127.0.0.1"));
        *queue.refill_time.lock() += Duration::from_secs(3600);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, timeout) = (listener.local_addr().unwrap(), Duration::from_secs(60));
        let options = ConnectOptions {
            tls: Some(client_tls),
            silence_timeout: QUEUE_TIMEOUT / 2,
            ..ConnectOptions::new("secret")
        };
        let exchange = async || {
            let (options, deadline) = (options.clone(), Instant::now() + timeout);
            let call = tokio::task::spawn_blocking(move || {
                BlockingConnection::connect(&address.to_string(), &options, deadline)?
                    .call(b"", deadline)
            });
            let mut stream = listener.accept().await.unwrap().0;
            tokio::io::AsyncReadExt::read_u64(&mut stream).await.unwrap();
            let accept = queue.accept_stream(stream, Some(server_tls.clone()), timeout);
            tokio::select! {
                result = call => Err(result.unwrap().unwrap_err()),
                result = accept => Ok(result.unwrap().0.read_header(0).await.unwrap().length),
            }
        };
        let release = block_thread(&queue);
        assert!(matches!(exchange().await, Err(TransportError::Queued)));
        drop(release);
        assert_eq!(exchange().await.unwrap(), "secret".len());
    }
}
