//! Buffered messages over a blocking TCP or TLS stream.
//!
//! Output is flushed before every read that could block, so a client never waits for a buffered
//! reply, and a pipeline of requests is answered with few writes.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use pgwire::messages::terminate::MESSAGE_TYPE_BYTE_TERMINATE;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use rustls::{ServerConfig, ServerConnection};

use crate::error::{Result, WireError, sqlstate};

/// The type byte and the length, which counts itself.
pub(crate) const HEADER_BYTES: usize = 5;
const BUFFER_BYTES: usize = 64 << 10;
/// More than the buffers of two sockets hold, which is all that a client can have sent before it left.
const MAX_READ_AHEAD_BYTES: usize = 16 << 20;
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Returns the length of the message that starts with `header`, including the header.
pub(crate) fn get_message_length(header: &[u8; HEADER_BYTES]) -> usize {
    let [_, length @ ..] = *header;
    1 + u32::from_be_bytes(length) as usize
}

/// Writes one encoded `message` to `output`.
pub(crate) fn write_message(output: &mut dyn Write, message: &impl Message) -> Result<()> {
    let mut encoded = BytesMut::new();
    message.encode(&mut encoded)?;
    Ok(output.write_all(&encoded)?)
}

pub(crate) struct Transport {
    socket: TcpStream,
    tls: Option<ServerConnection>,
    /// Says which messages are valid next.
    pub context: DecodeContext,
    read_buffer: Box<[u8]>,
    input: BytesMut,
    peeked: VecDeque<PgWireFrontendMessage>,
    output: Vec<u8>,
}

impl Transport {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            tls: None,
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
            read_buffer: vec![0; BUFFER_BYTES].into(),
            input: BytesMut::new(),
            peeked: VecDeque::new(),
            output: Vec::new(),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    pub fn start_tls(&mut self, config: Arc<ServerConfig>) -> Result<()> {
        // Such bytes would later pass for authenticated ones.
        if !self.input.is_empty() {
            let message = "unencrypted data follows the TLS request";
            return Err(WireError::create_fatal(sqlstate::PROTOCOL_VIOLATION, message));
        }
        self.flush()?;
        self.tls = Some(ServerConnection::new(config).map_err(io::Error::other)?);
        Ok(())
    }

    pub fn set_write_timeout(&self, timeout: Option<Duration>) -> Result<()> {
        Ok(self.socket.set_write_timeout(timeout)?)
    }

    pub fn send(&mut self, message: &impl Message) -> Result<()> {
        write_message(self, message)
    }

    pub fn receive(&mut self) -> Result<PgWireFrontendMessage> {
        self.peeked.pop_front().map_or_else(|| self.read_message(), Ok)
    }

    fn read_message(&mut self) -> Result<PgWireFrontendMessage> {
        self.receive_unless_timed_out()?
            .ok_or_else(|| io::Error::from(io::ErrorKind::TimedOut).into())
    }

    fn receive_unless_timed_out(&mut self) -> Result<Option<PgWireFrontendMessage>> {
        loop {
            self.check_next_message()?;
            if let Some(message) = PgWireFrontendMessage::decode(&mut self.input, &self.context)? {
                return Ok(Some(message));
            }
            self.flush()?;
            if !self.read_input()? {
                return Ok(None);
            }
        }
    }

    /// Appends one read to the input. Returns false after a timeout, and fails at the end of the stream.
    fn read_input(&mut self) -> io::Result<bool> {
        let buffer = &mut self.read_buffer;
        let result = match &mut self.tls {
            Some(tls) => rustls::Stream::new(tls, &mut self.socket).read(buffer),
            None => self.socket.read(buffer),
        };
        match result {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(length) => self.input.extend_from_slice(&buffer[..length]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Waits for the next message and leaves it for [`Transport::receive`].
    pub fn peek(&mut self) -> Result<&PgWireFrontendMessage> {
        self.peek_at(0)
    }

    /// Like [`Transport::peek`], for the first message that is no `Close`, or the last of a few that are.
    pub fn peek_past_closes(&mut self) -> Result<&PgWireFrontendMessage> {
        const MAX_CLOSE_COUNT: usize = 8;
        let mut index = 0;
        while index < MAX_CLOSE_COUNT
            && matches!(self.peek_at(index)?, PgWireFrontendMessage::Close(_))
        {
            index += 1;
        }
        self.peek_at(index)
    }

    fn peek_at(&mut self, index: usize) -> Result<&PgWireFrontendMessage> {
        while self.peeked.len() <= index {
            let message = self.read_message()?;
            self.peeked.push_back(message);
        }
        Ok(&self.peeked[index])
    }

    /// Like [`Transport::peek`], but returns `None` if the client sends nothing for `timeout`.
    pub fn peek_within(&mut self, timeout: Duration) -> Result<Option<&PgWireFrontendMessage>> {
        if self.peeked.is_empty() {
            self.socket.set_read_timeout(Some(timeout))?;
            let message = self.receive_unless_timed_out()?;
            self.peeked.extend(message);
            self.socket.set_read_timeout(None)?;
        }
        Ok(self.peeked.front())
    }

    /// Returns whether the client has already closed the connection or said that it will. It does not wait,
    /// and sends nothing.
    pub fn is_closing(&mut self) -> bool {
        // The end of the stream follows the rest of a pipeline.
        let result = self.socket.set_nonblocking(true).and_then(|()| {
            while self.input.len() < MAX_READ_AHEAD_BYTES && self.read_input()? {}
            Ok(())
        });
        let is_terminating = match self.peeked.front() {
            Some(message) => matches!(message, PgWireFrontendMessage::Terminate(_)),
            None => self.input.first() == Some(&MESSAGE_TYPE_BYTE_TERMINATE),
        };
        self.socket.set_nonblocking(false).and(result).is_err() || is_terminating
    }

    /// Enforces the size limit, and refuses SQL that is not UTF-8, which the decoder would alter.
    fn check_next_message(&self) -> Result<()> {
        let header = self.input.first_chunk().filter(|_| !self.context.awaiting_frontend_startup);
        let Some(header) = header else { return Ok(()) };
        let length = get_message_length(header);
        if length > MAX_MESSAGE_BYTES {
            let message = format!("a message of {length} bytes exceeds {MAX_MESSAGE_BYTES} bytes");
            return Err(WireError::create_fatal(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let mut strings =
            self.input.get(HEADER_BYTES..length).unwrap_or_default().split(|byte| *byte == 0);
        let sql = match header[0] {
            b'Q' => strings.next(),
            b'P' => strings.nth(1),
            _ => None,
        };
        str::from_utf8(sql.unwrap_or_default()).map(drop).map_err(|error| {
            let message = format!("the statement is not UTF-8: {error}");
            WireError::create_fatal(sqlstate::CHARACTER_NOT_IN_REPERTOIRE, message)
        })
    }

    /// Sends what is buffered, if the client still listens.
    pub fn close(mut self) {
        if self.tls.as_ref().is_some_and(|tls| tls.is_handshaking()) {
            return;
        }
        if let (Ok(()), Some(tls)) = (self.flush(), &mut self.tls) {
            tls.send_close_notify();
            let _ = tls.write_tls(&mut self.socket);
        }
    }
}

impl Write for Transport {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.output.len() >= BUFFER_BYTES {
            self.flush()?;
        }
        let length = bytes.len().min(BUFFER_BYTES);
        self.output.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        let result = match &mut self.tls {
            _ if self.output.is_empty() => Ok(()),
            Some(tls) => {
                let mut stream = rustls::Stream::new(tls, &mut self.socket);
                stream.write_all(&self.output).and_then(|()| stream.flush())
            }
            None => self.socket.write_all(&self.output),
        };
        self.output.clear();
        // A part of a message may have been sent, so nothing may follow it.
        result.inspect_err(|_| drop(self.socket.shutdown(std::net::Shutdown::Both)))
    }
}
