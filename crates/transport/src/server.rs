//! The listening socket, which passes each connection to the service of its channel.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::ErrorCode;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::connection::{ServiceHost, refuse_connection};
use crate::frame::{PREAMBLE_LENGTH, Preamble};
use crate::frame_io::run_step;
use crate::handshake::HandshakeQueue;
use crate::options::check_plaintext_address;
use crate::{Channel, Refusal, ServerTls, ServiceLimits, TransportError};

const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after `accept` fails, which happens when file descriptors run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The kernel lowers this to its own limit. The standard library's 128 drops connections, each of
/// which then waits a second, when many clones sync at once.
const LISTEN_BACKLOG: i32 = 8192;

/// The handler of the calls on one channel.
pub trait Service: Send + Sync + 'static {
    /// The state of an authenticated connection.
    type Session: Send + Sync + 'static;

    /// Checks the credential of a new connection.
    fn authenticate(
        &self,
        credential: &str,
    ) -> impl Future<Output = Result<Self::Session, Refusal>> + Send;

    /// Returns the response to `request`.
    ///
    /// The method is called in the order in which the requests of a connection arrive, and the
    /// futures then run concurrently on one task, so they must not block. A future is dropped when
    /// its call is cancelled or its connection closes.
    fn handle_request(
        &self,
        session: &Self::Session,
        request: Bytes,
    ) -> impl Future<Output = Bytes> + Send;

    /// Completes when the connection of `session` must be closed.
    fn wait_until_revoked(&self, _session: &Self::Session) -> impl Future<Output = Refusal> + Send {
        std::future::pending()
    }
}

type ConnectionSpawner = Arc<dyn Fn(std::net::TcpStream, Option<ServerTls>) + Send + Sync>;

/// A listening socket. Dropping it closes the socket and every connection.
pub struct Server {
    local_address: SocketAddr,
    router: Arc<Router>,
    /// Tasks stop when this sender is dropped.
    lifetime: watch::Sender<()>,
}

struct Router {
    tls: Option<ServerTls>,
    /// For the connections that are refused. Each service has its own.
    handshakes: HandshakeQueue,
    /// Indexed by channel.
    spawners: Mutex<[Option<ConnectionSpawner>; 2]>,
}

impl Server {
    /// Listens on `HOST:PORT` and accepts connections on the current runtime.
    pub fn bind(address: &str, tls: Option<ServerTls>) -> Result<Self, TransportError> {
        let listener = std::net::TcpListener::bind(address).map_err(|error| {
            TransportError::Bind { address: address.to_owned(), source: Arc::new(error) }
        })?;
        Self::from_listener(listener, tls)
    }

    /// Accepts the connections of `listener` on the current runtime.
    pub fn from_listener(
        listener: std::net::TcpListener,
        tls: Option<ServerTls>,
    ) -> Result<Self, TransportError> {
        let local_address = listener.local_addr()?;
        check_plaintext_address(local_address, tls.is_some())?;
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let router =
            Arc::new(Router { tls, handshakes: HandshakeQueue::new(), spawners: Mutex::default() });
        let (lifetime, receiver) = watch::channel(());
        tokio::spawn(run_until_dropped(receiver, router.clone().accept_connections(listener)));
        Ok(Self { local_address, router, lifetime })
    }

    /// Returns the address that the socket is bound to.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves later connections to `channel` with `service`. They run entirely on the runtime that
    /// is current during this call, so a busy channel does not delay one on another runtime.
    pub fn register(&self, channel: Channel, service: Arc<impl Service>, limits: ServiceLimits) {
        let host = Arc::new(ServiceHost::new(service, limits));
        let runtime = tokio::runtime::Handle::current();
        let lifetime = self.lifetime.subscribe();
        self.router.spawners.lock()[channel as usize] = Some(Arc::new(move |stream, tls| {
            let host = host.clone();
            runtime.spawn(run_until_dropped(lifetime.clone(), async move {
                if let Err(error) = host.serve_connection(stream, tls).await {
                    tracing::debug!(%error, ?channel, "connection ended");
                }
            }));
        }));
    }
}

async fn run_until_dropped(mut lifetime: watch::Receiver<()>, task: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        _ = lifetime.changed() => {}
        () = task => {}
    }
}

impl Router {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, peer_address)) => {
                    let router = self.clone();
                    tokio::spawn(async move {
                        if let Err(error) = router.route_connection(stream, peer_address).await {
                            tracing::debug!(%error, %peer_address, "connection was not accepted");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn route_connection(
        &self,
        mut stream: TcpStream,
        peer_address: SocketAddr,
    ) -> Result<(), TransportError> {
        stream.set_nodelay(true)?;
        let mut preamble = [0; PREAMBLE_LENGTH];
        run_step(PREAMBLE_TIMEOUT, stream.read_exact(&mut preamble)).await?;
        // A client that has started a TLS handshake can read a refusal only inside TLS.
        let tls = self.tls.clone().filter(|_| Preamble::has_tls_flag(preamble));
        match self.select_route(preamble, peer_address) {
            Ok(spawn_connection) => {
                spawn_connection(stream.into_std()?, tls);
                Ok(())
            }
            Err(refusal) => {
                let (reader, writer) =
                    self.handshakes.accept_stream(stream, tls, PREAMBLE_TIMEOUT).await?;
                refuse_connection(reader, writer, refusal).await
            }
        }
    }

    fn select_route(
        &self,
        preamble: [u8; PREAMBLE_LENGTH],
        peer_address: SocketAddr,
    ) -> Result<ConnectionSpawner, Refusal> {
        let Preamble { channel, uses_tls } = Preamble::decode(preamble)?;
        check_plaintext_address(peer_address, uses_tls).map_err(|error| error.to_refusal())?;
        if uses_tls && self.tls.is_none() {
            return Err(Refusal::new(ErrorCode::Usage, "the server has no TLS certificate"));
        }
        let spawner = self.spawners.lock()[channel as usize].clone();
        spawner.ok_or_else(|| Refusal::new(ErrorCode::Unavailable, "the server is starting"))
    }
}
