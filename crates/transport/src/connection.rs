//! The server's side of one connection.
//!
//! One task reads requests and polls their handlers. A second task writes responses and
//! keepalives, so a handler that is slow to yield does not make the server appear paused.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use anabranch_base::ErrorCode;
use bytes::Bytes;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::frame::{Frame, FrameKind, Header, KEEPALIVE_INTERVAL};
use crate::frame_io::{FrameReader, FrameWriter, run_step};
use crate::handshake::HandshakeQueue;
use crate::{Refusal, ServerTls, Service, ServiceLimits, TransportError};

/// How long a refused client has to read the refusal.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// A service and the resources that its connections share.
pub(crate) struct ServiceHost<S> {
    service: Arc<S>,
    limits: ServiceLimits,
    handshakes: HandshakeQueue,
    connection_permits: Semaphore,
    byte_permits: Arc<Semaphore>,
}

/// The work for which the client is waiting, during which keepalives are sent.
#[derive(Default)]
struct Activity {
    count: AtomicUsize,
    started: Notify,
    /// The interval that the client has asked for, in milliseconds.
    keepalive_interval_ms: AtomicU32,
}

/// Accounts for a call from its header until its response is written.
struct CallGuard {
    activity: Arc<Activity>,
    byte_permit: OwnedSemaphorePermit,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.activity.count.fetch_sub(1, Ordering::SeqCst);
    }
}

type FrameSender = mpsc::UnboundedSender<(Frame, Option<CallGuard>)>;

impl<S: Service> ServiceHost<S> {
    pub fn new(service: Arc<S>, limits: ServiceLimits) -> Self {
        let connection_permits = Semaphore::new(limits.max_connection_count);
        let byte_permits = Arc::new(Semaphore::new(limits.max_buffered_bytes as usize));
        Self {
            service,
            limits,
            handshakes: HandshakeQueue::new(),
            connection_permits,
            byte_permits,
        }
    }

    pub async fn serve_connection(
        &self,
        stream: std::net::TcpStream,
        tls: Option<ServerTls>,
    ) -> Result<(), TransportError> {
        let connection_permit = self.connection_permits.try_acquire();
        let stream = TcpStream::from_std(stream)?;
        let (mut reader, writer) =
            self.handshakes.accept_stream(stream, tls, self.limits.stall_timeout).await?;
        if connection_permit.is_err() {
            let limit = self.limits.max_connection_count;
            let refusal = create_overload_refusal("max_connection_count", limit);
            return refuse_connection(reader, writer, refusal).await;
        }

        let activity = Arc::new(Activity::default());
        let (frames, receiver) = mpsc::unbounded_channel();
        let mut writer_task = JoinSet::new();
        writer_task.spawn(write_frames(writer, receiver, activity.clone()));
        let Err(error) = tokio::select! {
            result = self.serve_calls(&mut reader, &frames, &activity) => result,
            result = writer_task.join_next() => match result {
                Some(Ok(Err(error))) => return Err(error),
                _ => return Ok(()),
            },
        };
        if matches!(error, TransportError::Closed | TransportError::Io(_)) {
            return Ok(());
        }
        let _ = frames.send((Frame::from_refusal(&error.to_refusal()), None));
        reader.discard_input(LINGER_TIMEOUT).await;
        Err(error)
    }

    async fn serve_calls(
        &self,
        reader: &mut FrameReader,
        frames: &FrameSender,
        activity: &Arc<Activity>,
    ) -> Result<Infallible, TransportError> {
        let session =
            run_step(self.limits.stall_timeout, self.open_session(reader, activity)).await?;
        let mut revocation = pin!(self.service.wait_until_revoked(&session));
        // The stream keeps a partly read frame when another branch of `select!` completes.
        let mut inputs = pin!(stream::unfold(reader, |reader| async {
            Some((self.read_input(reader, activity).await, reader))
        }));
        let mut handlers = FuturesUnordered::new();
        let mut abort_handles: HashMap<u32, AbortHandle> = HashMap::new();
        loop {
            tokio::select! {
                biased;
                refusal = &mut revocation => return Err(refusal.into()),
                Some((call_id, guard, result)) = handlers.next() => {
                    abort_handles.remove(&call_id);
                    if let Ok(response) = result {
                        self.queue_response(frames, call_id, response, guard)?;
                    }
                }
                Some(input) = inputs.next() => match input? {
                    (Header { call_id, .. }, Some((request, guard))) => {
                        let handler = self.service.handle_request(&session, request);
                        let (handler, abort_handle) = abortable(handler);
                        abort_handles.insert(call_id, abort_handle);
                        handlers.push(async move { (call_id, guard, handler.await) });
                    }
                    (Header { call_id, .. }, None) => {
                        abort_handles.get(&call_id).inspect(|handle| handle.abort());
                    }
                },
                () = tokio::time::sleep(self.limits.idle_timeout), if handlers.is_empty() => {
                    if activity.count.load(Ordering::SeqCst) == 0 {
                        return Err(TransportError::Closed);
                    }
                }
            }
        }
    }

    async fn open_session(
        &self,
        reader: &mut FrameReader,
        activity: &Arc<Activity>,
    ) -> Result<S::Session, TransportError> {
        let header = reader.read_header(0).await?;
        if header.kind != FrameKind::Credential {
            return Err(header.to_unexpected_error());
        }
        let _guard = self.begin_call(activity, header.length)?;
        let credential = reader.read_payload(header, self.limits.stall_timeout).await?;
        let credential = std::str::from_utf8(&credential)
            .map_err(|_| TransportError::Malformed("the credential is not UTF-8".into()))?;
        Ok(self.service.authenticate(credential).await?)
    }

    /// Reads a request with its payload, or a cancellation.
    async fn read_input(
        &self,
        reader: &mut FrameReader,
        activity: &Arc<Activity>,
    ) -> Result<(Header, Option<(Bytes, CallGuard)>), TransportError> {
        let mut header = reader.read_header(self.limits.max_request_length).await?;
        if header.kind == FrameKind::Keepalive && header.length == 0 {
            activity.keepalive_interval_ms.store(header.call_id, Ordering::SeqCst);
            header = reader.read_header(self.limits.max_request_length).await?;
        }
        match header.kind {
            FrameKind::Cancel => Ok((header, None)),
            FrameKind::Request => {
                let guard = self.begin_call(activity, header.length)?;
                let request = reader.read_payload(header, self.limits.stall_timeout).await?;
                Ok((header, Some((request, guard))))
            }
            _ => Err(header.to_unexpected_error()),
        }
    }

    fn begin_call(&self, activity: &Arc<Activity>, length: usize) -> Result<CallGuard, Refusal> {
        if activity.count.load(Ordering::SeqCst) >= self.limits.max_call_count {
            return Err(create_overload_refusal("max_call_count", self.limits.max_call_count));
        }
        let byte_permit = self.reserve_bytes(length)?;
        if activity.count.fetch_add(1, Ordering::SeqCst) == 0 {
            activity.started.notify_one();
        }
        Ok(CallGuard { activity: activity.clone(), byte_permit })
    }

    fn queue_response(
        &self,
        frames: &FrameSender,
        call_id: u32,
        payload: Bytes,
        mut guard: CallGuard,
    ) -> Result<(), Refusal> {
        let additional_length = payload.len().saturating_sub(guard.byte_permit.num_permits());
        guard.byte_permit.merge(self.reserve_bytes(additional_length)?);
        let _ = frames.send((Frame { kind: FrameKind::Response, call_id, payload }, Some(guard)));
        Ok(())
    }

    fn reserve_bytes(&self, length: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        let limit = self.limits.max_buffered_bytes as usize;
        u32::try_from(length)
            .ok()
            .and_then(|length| self.byte_permits.clone().try_acquire_many_owned(length).ok())
            .ok_or_else(|| create_overload_refusal("max_buffered_bytes", limit))
    }
}

fn create_overload_refusal(limit_name: &str, limit: usize) -> Refusal {
    let message = format!("the server is overloaded: {limit_name} is {limit}");
    Refusal::new(ErrorCode::Unavailable, message)
}

async fn write_frames(
    mut writer: FrameWriter,
    mut frames: mpsc::UnboundedReceiver<(Frame, Option<CallGuard>)>,
    activity: Arc<Activity>,
) -> Result<Infallible, TransportError> {
    loop {
        let is_active = activity.count.load(Ordering::SeqCst) > 0;
        let requested_ms = activity.keepalive_interval_ms.load(Ordering::SeqCst);
        let interval = Duration::from_millis(requested_ms.into()).max(KEEPALIVE_INTERVAL);
        let (frame, guard) = tokio::select! {
            biased;
            next = frames.recv() => next.ok_or(TransportError::Closed)?,
            () = activity.started.notified(), if !is_active => continue,
            () = tokio::time::sleep(interval), if is_active => {
                (Frame::new_empty(FrameKind::Keepalive, 0), None)
            }
        };
        writer.write_frame(&frame).await?;
        drop(guard);
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
}

/// Sends `refusal` on a connection that has no session.
pub(crate) async fn refuse_connection(
    mut reader: FrameReader,
    mut writer: FrameWriter,
    refusal: Refusal,
) -> Result<(), TransportError> {
    writer.write_frame(&Frame::from_refusal(&refusal)).await?;
    writer.flush().await?;
    reader.discard_input(LINGER_TIMEOUT).await;
    Err(refusal.into())
}
