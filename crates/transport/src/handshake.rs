//! Admits the TLS handshakes of a server, whose signatures cost more than most calls.
//!
//! After an outage, more clients connect than a server can greet before they time out and connect
//! again. It recovers only if it spends nothing on those that have left or are about to leave.

use std::pin::pin;
use std::time::Duration;

use rustix::net::RecvFlags;
use rustls::server::Acceptor;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::frame_io::{FrameReader, FrameWriter, run_step, split_stream};
use crate::{ServerTls, TransportError};

/// Lets handshakes compute on at most half of a runtime's threads, so that the others serve the
/// established connections. The newest goes first, because its client waits longest for the answer.
pub(crate) struct HandshakeQueue {
    permits: Semaphore,
    released: Notify,
}

impl HandshakeQueue {
    /// Returns a queue for the current runtime.
    pub fn new() -> Self {
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self { permits: Semaphore::new((worker_count / 2).max(1)), released: Notify::new() }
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
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        // `into_stream` computes the key exchange and the signature before it returns.
        let answer_hello = || (!is_closed(&start.io)).then(|| start.into_stream(tls.0));
        Ok(self.run_with_permit(answer_hello).await.ok_or(TransportError::Closed)?.await?)
    }

    async fn run_with_permit<T>(&self, compute: impl FnOnce() -> T) -> T {
        let permit = loop {
            let mut released = pin!(self.released.notified());
            released.as_mut().enable();
            match self.permits.try_acquire() {
                Ok(permit) => break permit,
                Err(_) => released.await,
            }
        };
        let value = compute();
        drop(permit);
        self.released.notify_last();
        value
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
    use futures_util::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn handshakes_leave_half_of_the_threads_free_and_the_newest_goes_first() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).build();
        runtime.unwrap().block_on(async {
            let (queue, order) = (&HandshakeQueue::new(), &Mutex::new(Vec::new()));
            let permits = queue.permits.try_acquire_many(2).unwrap();
            let run = |index| queue.run_with_permit(move || order.lock().push(index));
            let mut handshakes = pin!(join_all((0..4).map(run)));
            assert!(futures_util::FutureExt::now_or_never(handshakes.as_mut()).is_none());
            assert!(order.lock().is_empty());
            drop(permits);
            queue.released.notify_last();
            handshakes.await;
            assert_eq!(*order.lock(), [3, 2, 1, 0]);
        });
    }
}
