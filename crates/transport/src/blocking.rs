//! The client connection of one-shot processes: one call at a time, no runtime.

use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anabranch_base::{WaitCause, record_wait};
use bytes::Bytes;
use rustix::net::RecvFlags;
use rustls::{ClientConnection, StreamOwned};

use crate::frame::{
    BUFFER_LENGTH, FrameKind, HEADER_LENGTH, Header, MAX_RESERVED_LENGTH, Preamble, encode_header,
};
use crate::handshake::{QUEUE_NOTICE, QUEUE_PROTOCOL, QUEUE_TIMEOUT};
use crate::options::{check_distinct_endpoints, parse_host};
use crate::tls::parse_server_name;
use crate::{Channel, ConnectOptions, TransportError};

/// The keepalives that the client asks for in one silence timeout. More would load a busy server.
const KEEPALIVE_COUNT: u32 = 4;

/// A blocking connection to the client channel of a server.
pub struct BlockingConnection {
    stream: BufReader<Stream>,
    /// The handshake bytes that are sent with the first request.
    unsent_handshake: Vec<u8>,
    max_response_length: usize,
    /// The error that ended the connection, after which a frame boundary is unknown.
    failure: Option<TransportError>,
}

impl BlockingConnection {
    /// Opens a TCP connection to `HOST:PORT`. The handshake is part of the first call.
    pub fn connect(
        address: &str,
        options: &ConnectOptions,
        deadline: Instant,
    ) -> Result<Self, TransportError> {
        let limits =
            TimeLimits { deadline: Some(deadline), silence_timeout: options.silence_timeout };
        let stream = record_wait(WaitCause::Remote, || connect_socket(address, options, limits))?;
        let mut socket = Socket { stream, limits, may_be_queued: options.tls.is_some() };
        let preamble = Preamble { channel: Channel::Client, uses_tls: options.tls.is_some() };
        let mut unsent_handshake = Vec::new();
        let stream = if let Some(tls) = &options.tls {
            socket.write_all(&preamble.encode()).map_err(|error| limits.classify_error(error))?;
            let session = ClientConnection::new_with_alpn(
                tls.0.clone(),
                parse_server_name(address)?,
                vec![QUEUE_PROTOCOL.to_vec()],
            )
            .map_err(TransportError::Tls)?;
            Stream::Tls(Box::new(StreamOwned::new(session, socket)))
        } else {
            unsent_handshake.extend(preamble.encode());
            Stream::Plain(socket)
        };
        let credential = options.credential.as_bytes();
        unsent_handshake.extend(encode_header(FrameKind::Credential, 0, credential.len())?);
        unsent_handshake.extend(credential);
        Ok(Self {
            stream: BufReader::with_capacity(BUFFER_LENGTH, stream),
            unsent_handshake,
            max_response_length: options.max_response_length,
            failure: None,
        })
    }

    /// Returns whether the server has neither closed this idle connection nor sent a refusal.
    pub fn is_reusable(&mut self) -> bool {
        let socket = &self.stream.get_mut().get_socket().stream;
        let result = rustix::net::recv(socket, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        matches!(result, Err(rustix::io::Errno::AGAIN))
    }

    /// Replaces [`ConnectOptions::silence_timeout`] for later calls.
    pub fn set_silence_timeout(&mut self, timeout: Duration) {
        self.stream.get_mut().get_socket().limits.silence_timeout = timeout;
    }

    /// Sends `request` and returns its response. After an error every later call fails too.
    pub fn call(&mut self, request: &[u8], deadline: Instant) -> Result<Bytes, TransportError> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        self.stream.get_mut().get_socket().limits.deadline = Some(deadline);
        let result = record_wait(WaitCause::Remote, || match self.send_request(request) {
            Ok(()) => self.receive_response(),
            // The server may have closed the connection with a reason, which is more useful.
            Err(error @ TransportError::Io(_)) => match self.receive_response() {
                Err(refusal @ TransportError::Refused(_)) => Err(refusal),
                _ => Err(error),
            },
            Err(error) => Err(error),
        });
        self.failure = result.as_ref().err().cloned();
        result
    }

    fn send_request(&mut self, payload: &[u8]) -> Result<(), TransportError> {
        let (head, tail) = payload.split_at(payload.len().min(BUFFER_LENGTH));
        let mut first_write = std::mem::take(&mut self.unsent_handshake);
        let interval = self.stream.get_mut().get_socket().limits.silence_timeout / KEEPALIVE_COUNT;
        let interval_ms = u32::try_from(interval.as_millis()).unwrap_or(u32::MAX);
        first_write.extend(encode_header(FrameKind::Keepalive, interval_ms, 0)?);
        first_write.extend(encode_header(FrameKind::Request, 0, payload.len())?);
        first_write.extend(head);
        let stream = self.stream.get_mut();
        let result = stream.write_parts([&first_write, tail]);
        result.map_err(|error| stream.get_socket().limits.classify_error(error))
    }

    fn receive_response(&mut self) -> Result<Bytes, TransportError> {
        loop {
            let (header, payload) = self.read_frame()?;
            if let Some(response) = header.into_response(payload.into())? {
                return Ok(response);
            }
        }
    }

    fn read_frame(&mut self) -> Result<(Header, Vec<u8>), TransportError> {
        let (mut header, mut payload) = ([0; HEADER_LENGTH], Vec::new());
        self.read_exact(&mut header)?;
        let header = Header::decode(header, self.max_response_length)?;
        while payload.len() < header.length {
            let offset = payload.len();
            payload.resize(header.length.min(offset + MAX_RESERVED_LENGTH), 0);
            self.read_exact(&mut payload[offset..])?;
        }
        Ok((header, payload))
    }

    fn read_exact(&mut self, buffer: &mut [u8]) -> Result<(), TransportError> {
        let result = self.stream.read_exact(buffer);
        result.map_err(|error| self.stream.get_mut().get_socket().limits.classify_error(error))
    }
}

fn connect_socket(
    address: &str,
    options: &ConnectOptions,
    limits: TimeLimits,
) -> Result<TcpStream, TransportError> {
    let mut last_error = TransportError::InvalidAddress(address.to_owned());
    for candidate in resolve_address(address, limits.get_remaining_time())? {
        options.check_address(candidate)?;
        match limits.get_timeout().and_then(|time| TcpStream::connect_timeout(&candidate, time)) {
            Ok(stream) => {
                check_distinct_endpoints(stream.local_addr()?, candidate)?;
                stream.set_nodelay(true)?;
                return Ok(stream);
            }
            Err(error) => last_error = limits.classify_error(error),
        }
    }
    Err(last_error)
}

fn resolve_address(address: &str, timeout: Duration) -> Result<Vec<SocketAddr>, TransportError> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    parse_host(address)?;
    // The system resolver has no timeout, so it runs on a thread that can be abandoned.
    let (sender, receiver) = mpsc::channel();
    let address = address.to_owned();
    std::thread::Builder::new().spawn(move || sender.send(address.to_socket_addrs()).is_ok())?;
    match receiver.recv_timeout(timeout) {
        Ok(addresses) => Ok(addresses?.collect()),
        Err(_) => Err(TransportError::DeadlineExceeded),
    }
}

#[derive(Clone, Copy)]
struct TimeLimits {
    deadline: Option<Instant>,
    silence_timeout: Duration,
}

impl TimeLimits {
    fn get_remaining_time(self) -> Duration {
        self.deadline.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()))
    }

    /// Returns the timeout of the next system call.
    fn get_timeout(self) -> io::Result<Duration> {
        match self.get_remaining_time() {
            Duration::ZERO => Err(io::ErrorKind::TimedOut.into()),
            remaining => Ok(remaining.min(self.silence_timeout)),
        }
    }

    fn classify_error(self, error: io::Error) -> TransportError {
        if !matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock) {
            error.into()
        } else if self.get_remaining_time().is_zero() {
            TransportError::DeadlineExceeded
        } else {
            TransportError::Silent(self.silence_timeout)
        }
    }
}

/// A socket whose every system call observes the time limits.
struct Socket {
    stream: TcpStream,
    limits: TimeLimits,
    /// Whether the next byte may be a [`QUEUE_NOTICE`].
    may_be_queued: bool,
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(Some(self.limits.get_timeout()?))?;
        let length = self.stream.read(buffer)?;
        if !std::mem::take(&mut self.may_be_queued)
            || !buffer[..length].starts_with(&[QUEUE_NOTICE])
        {
            return Ok(length);
        }
        if length > 1 {
            buffer.copy_within(1..length, 0);
            return Ok(length - 1);
        }
        let silence_timeout = self.limits.silence_timeout.max(QUEUE_TIMEOUT);
        let limits = TimeLimits { silence_timeout, ..self.limits };
        self.stream.set_read_timeout(Some(limits.get_timeout()?))?;
        self.stream.read(buffer).map_err(|error| match limits.classify_error(error) {
            TransportError::Silent(_) => io::Error::other(TransportError::Queued),
            error => io::Error::other(error),
        })
    }
}

impl Write for Socket {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.stream.set_write_timeout(Some(self.limits.get_timeout()?))?;
        self.stream.write_vectored(buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

enum Stream {
    Plain(Socket),
    Tls(Box<StreamOwned<ClientConnection, Socket>>),
}

impl Stream {
    fn get_socket(&mut self) -> &mut Socket {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(stream) => &mut stream.sock,
        }
    }

    fn write_parts(&mut self, parts: [&[u8]; 2]) -> io::Result<()> {
        let writer: &mut dyn Write = match self {
            Self::Plain(socket) => socket,
            Self::Tls(stream) => stream,
        };
        parts.iter().try_for_each(|part| writer.write_all(part))?;
        writer.flush()
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => socket.read(buffer),
            Self::Tls(stream) => stream.read(buffer),
        }
    }
}
