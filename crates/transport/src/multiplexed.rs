//! The asynchronous client connection, with any number of concurrent calls.
//!
//! Requests are sent in the order of [`MultiplexedConnection::start_call`]. A failure ends the
//! connection and all of its calls, so the requests that reach the server are a prefix of those
//! started.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

use crate::frame::{Frame, FrameKind, Preamble};
use crate::frame_io::{FrameReader, FrameWriter, run_step, split_stream};
use crate::options::{check_distinct_endpoints, parse_host};
use crate::tls::parse_server_name;
use crate::{Channel, ConnectOptions, TransportError};

/// A handle to a connection that a background task drives. The connection closes when every handle
/// and every [`PendingCall`] is dropped.
#[derive(Clone)]
pub struct MultiplexedConnection {
    calls: Arc<Mutex<CallTable>>,
    frames: mpsc::UnboundedSender<Frame>,
}

struct CallTable {
    next_call_id: u32,
    pending: HashMap<u32, oneshot::Sender<Bytes>>,
    /// When `pending` last became non-empty.
    busy_since: Instant,
    failure: Option<TransportError>,
}

impl MultiplexedConnection {
    /// Starts connecting to `HOST:PORT` on the current runtime. Calls may be started at once; a
    /// failure to connect is reported through them.
    pub fn open(address: &str, channel: Channel, options: &ConnectOptions) -> Self {
        let calls = Arc::new(Mutex::new(CallTable {
            next_call_id: 0,
            pending: HashMap::new(),
            busy_since: Instant::now(),
            failure: None,
        }));
        let (frames, receiver) = mpsc::unbounded_channel();
        let driver = Driver { calls: calls.clone(), options: options.clone() };
        let address = address.to_owned();
        tokio::spawn(async move {
            let Err(error) = driver.run(&address, channel, receiver).await;
            driver.calls.lock().failure = Some(error);
        });
        Self { calls, frames }
    }

    /// Returns whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    /// Queues `request`. The caller bounds the number of pending calls and their duration.
    pub fn start_call(&self, request: Bytes) -> PendingCall {
        let (sender, response) = oneshot::channel();
        let mut calls = self.calls.lock();
        let call_id = calls.next_call_id;
        calls.next_call_id = call_id.wrapping_add(1);
        if calls.pending.is_empty() {
            calls.busy_since = Instant::now();
        }
        if calls.failure.is_none() {
            calls.pending.insert(call_id, sender);
            let _ = self.frames.send(Frame { kind: FrameKind::Request, call_id, payload: request });
        }
        PendingCall { connection: self.clone(), call_id, response }
    }
}

/// The response to a call. Dropping it cancels the handler on the server.
#[must_use]
pub struct PendingCall {
    connection: MultiplexedConnection,
    call_id: u32,
    response: oneshot::Receiver<Bytes>,
}

impl Future for PendingCall {
    type Output = Result<Bytes, TransportError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(ready!(Pin::new(&mut self.response).poll(context)).map_err(|_| {
            self.connection.calls.lock().failure.clone().unwrap_or(TransportError::Closed)
        }))
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if self.connection.calls.lock().pending.remove(&self.call_id).is_some() {
            let _ = self.connection.frames.send(Frame::new_empty(FrameKind::Cancel, self.call_id));
        }
    }
}

struct Driver {
    calls: Arc<Mutex<CallTable>>,
    options: ConnectOptions,
}

impl Drop for Driver {
    /// Fails the pending calls, also when the runtime shuts down.
    fn drop(&mut self) {
        let mut calls = self.calls.lock();
        calls.failure.get_or_insert(TransportError::Closed);
        calls.pending.clear();
    }
}

impl Driver {
    async fn run(
        &self,
        address: &str,
        channel: Channel,
        frames: mpsc::UnboundedReceiver<Frame>,
    ) -> Result<Infallible, TransportError> {
        let (reader, writer) = self.connect(address, channel).await?;
        tokio::select! {
            biased;
            result = self.receive_responses(reader) => result,
            result = self.send_frames(writer, frames) => result,
        }
    }

    async fn connect(
        &self,
        address: &str,
        channel: Channel,
    ) -> Result<(FrameReader, FrameWriter), TransportError> {
        parse_host(address)?;
        let timeout = self.options.silence_timeout;
        let candidates: Vec<_> =
            run_step(timeout, tokio::net::lookup_host(address)).await?.collect();
        candidates.iter().try_for_each(|candidate| self.options.check_address(*candidate))?;
        let mut stream = run_step(timeout, TcpStream::connect(&candidates[..])).await?;
        check_distinct_endpoints(stream.local_addr()?, stream.peer_addr()?)?;
        stream.set_nodelay(true)?;
        let preamble = Preamble { channel, uses_tls: self.options.tls.is_some() };
        run_step(timeout, stream.write_all(&preamble.encode())).await?;
        let Some(tls) = &self.options.tls else {
            return Ok(split_stream(stream, timeout));
        };
        let connector = tokio_rustls::TlsConnector::from(tls.0.clone());
        let handshake = connector.connect(parse_server_name(address)?, stream);
        Ok(split_stream(run_step(timeout, handshake).await?, timeout))
    }

    async fn send_frames(
        &self,
        mut writer: FrameWriter,
        mut frames: mpsc::UnboundedReceiver<Frame>,
    ) -> Result<Infallible, TransportError> {
        let payload = Bytes::from(self.options.credential.clone());
        let mut frame = Frame { kind: FrameKind::Credential, call_id: 0, payload };
        loop {
            writer.write_frame(&frame).await?;
            drop(frame);
            if frames.is_empty() {
                writer.flush().await?;
            }
            frame = frames.recv().await.ok_or(TransportError::Closed)?;
        }
    }

    async fn receive_responses(
        &self,
        mut reader: FrameReader,
    ) -> Result<Infallible, TransportError> {
        let timeout = self.options.silence_timeout;
        loop {
            let header = {
                let mut header = pin!(reader.read_header(self.options.max_response_length));
                let mut remaining = timeout;
                loop {
                    match tokio::time::timeout(remaining, &mut header).await {
                        Ok(header) => break header?,
                        Err(_) => remaining = self.get_remaining_silence()?,
                    }
                }
            };
            let payload = reader.read_payload(header, timeout).await?;
            if let Some(response) = header.into_response(payload)?
                && let Some(sender) = self.calls.lock().pending.remove(&header.call_id)
            {
                let _ = sender.send(response);
            }
        }
    }

    /// After a full timeout without input: returns how much longer to wait, since an idle
    /// connection is silent too.
    fn get_remaining_silence(&self) -> Result<Duration, TransportError> {
        let timeout = self.options.silence_timeout;
        let calls = self.calls.lock();
        if calls.pending.is_empty() {
            return Ok(timeout);
        }
        timeout.checked_sub(calls.busy_since.elapsed()).ok_or(TransportError::Silent(timeout))
    }
}
