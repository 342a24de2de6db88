//! Asynchronous reading and writing of frames. Timeouts apply to each step, not to the frame, so
//! a long frame on a slow link succeeds while it makes progress.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};

use crate::TransportError;
use crate::frame::{
    BUFFER_LENGTH, Frame, HEADER_LENGTH, Header, MAX_RESERVED_LENGTH, encode_header,
};

pub(crate) struct FrameReader {
    stream: BufReader<Box<dyn AsyncRead + Send + Unpin>>,
}

pub(crate) struct FrameWriter {
    stream: BufWriter<Box<dyn AsyncWrite + Send + Unpin>>,
    stall_timeout: Duration,
}

pub(crate) fn split_stream(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    stall_timeout: Duration,
) -> (FrameReader, FrameWriter) {
    let (reader, writer) = tokio::io::split(stream);
    let reader = FrameReader { stream: BufReader::with_capacity(BUFFER_LENGTH, Box::new(reader)) };
    let stream = BufWriter::with_capacity(BUFFER_LENGTH, Box::new(writer) as Box<_>);
    (reader, FrameWriter { stream, stall_timeout })
}

/// Awaits one I/O step, or fails with [`TransportError::Silent`] after `timeout`.
pub(crate) async fn run_step<T, E: Into<TransportError>>(
    timeout: Duration,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, TransportError> {
    match tokio::time::timeout(timeout, step).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => Err(TransportError::Silent(timeout)),
    }
}

impl FrameReader {
    /// Waits for the next header without a timeout.
    pub async fn read_header(&mut self, message_limit: usize) -> Result<Header, TransportError> {
        let mut bytes = [0; HEADER_LENGTH];
        self.stream.read_exact(&mut bytes).await?;
        Header::decode(bytes, message_limit)
    }

    pub async fn read_payload(
        &mut self,
        header: Header,
        stall_timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let mut payload = Vec::new();
        while payload.len() < header.length {
            let remaining_length = header.length - payload.len();
            payload.reserve(remaining_length.min(MAX_RESERVED_LENGTH));
            let mut window = (&mut payload).limit(remaining_length);
            if run_step(stall_timeout, self.stream.read_buf(&mut window)).await? == 0 {
                return Err(TransportError::Closed);
            }
        }
        Ok(payload.into())
    }

    /// Discards input until the peer closes the connection or `timeout` passes. Closing a socket
    /// with unread input resets the connection, and the peer may then lose the last frame.
    pub async fn discard_input(&mut self, timeout: Duration) {
        let mut sink = tokio::io::sink();
        let _ = run_step(timeout, tokio::io::copy_buf(&mut self.stream, &mut sink)).await;
    }
}

impl FrameWriter {
    /// Writes `frame`, which may stay buffered until [`Self::flush`].
    pub async fn write_frame(&mut self, frame: &Frame) -> Result<(), TransportError> {
        let header = encode_header(frame.kind, frame.call_id, frame.payload.len())?;
        for mut bytes in [&header[..], &frame.payload[..]] {
            while !bytes.is_empty() {
                if run_step(self.stall_timeout, self.stream.write_buf(&mut bytes)).await? == 0 {
                    return Err(TransportError::Closed);
                }
            }
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<(), TransportError> {
        run_step(self.stall_timeout, self.stream.flush()).await
    }
}
