use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustls::NamedGroup;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, watch};

use crate::frame::{FrameKind, HEADER_LENGTH, Header, Preamble, encode_header};
use crate::options::{check_distinct_endpoints, check_plaintext_address};
use crate::*;

const CREDENTIAL: &str = "secret";
const LONG_TIMEOUT: Duration = Duration::from_secs(30);

/// Echoes each request. The request `block` first waits for a permit of `gate`.
struct EchoService {
    requests: Mutex<Vec<Bytes>>,
    gate: Semaphore,
    /// Has one receiver for each handler that is waiting for `gate`.
    blocked_handlers: watch::Sender<()>,
    is_revoked: watch::Sender<bool>,
}

impl Service for EchoService {
    type Session = ();

    async fn authenticate(&self, credential: &str) -> Result<(), Refusal> {
        let refusal = Refusal::new(ErrorCode::Unauthorized, "wrong credential");
        if credential == CREDENTIAL { Ok(()) } else { Err(refusal) }
    }

    fn handle_request(&self, _: &(), request: Bytes) -> impl Future<Output = Bytes> {
        self.requests.lock().push(request.clone());
        async move {
            if request == "block" {
                let _receiver = self.blocked_handlers.subscribe();
                self.gate.acquire().await.unwrap().forget();
            }
            request
        }
    }

    async fn wait_until_revoked(&self, _: &()) -> Refusal {
        self.is_revoked.subscribe().wait_for(|is_revoked| *is_revoked).await.unwrap();
        Refusal::new(ErrorCode::Unauthorized, "revoked")
    }
}

struct Fixture {
    address: String,
    options: ConnectOptions,
    service: Arc<EchoService>,
    _server: Server,
    runtime: Runtime,
}

impl Fixture {
    fn start(limits: ServiceLimits, uses_tls: bool) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.unwrap();
        let _context = runtime.enter();
        let (client_tls, server_tls) = uses_tls.then(|| create_tls("127.0.0.1")).unzip();
        let server = Server::bind("127.0.0.1:0", server_tls).unwrap();
        let service = Arc::new(EchoService {
            requests: Mutex::default(),
            gate: Semaphore::new(0),
            blocked_handlers: watch::Sender::new(()),
            is_revoked: watch::Sender::new(false),
        });
        server.register(Channel::Client, service.clone(), limits);
        let options = ConnectOptions {
            tls: client_tls,
            silence_timeout: LONG_TIMEOUT,
            ..ConnectOptions::new(CREDENTIAL)
        };
        let address = server.get_local_address().to_string();
        Self { address, options, service, _server: server, runtime }
    }

    fn connect(&self) -> BlockingConnection {
        BlockingConnection::connect(&self.address, &self.options, get_deadline()).unwrap()
    }

    fn call(&self, request: &[u8]) -> Result<Bytes, TransportError> {
        self.connect().call(request, get_deadline())
    }

    fn open_multiplexed(&self) -> MultiplexedConnection {
        let _context = self.runtime.enter();
        MultiplexedConnection::open(&self.address, Channel::Client, &self.options)
    }

    fn wait_until_blocked(&self, expected_count: usize) {
        let deadline = get_deadline();
        while self.service.blocked_handlers.receiver_count() != expected_count {
            assert!(Instant::now() < deadline, "expected {expected_count} blocked handlers");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Sends `bytes`, ends the input and returns all that the server sends.
    fn exchange_bytes(&self, bytes: &[u8]) -> Vec<u8> {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.write_all(bytes).unwrap();
        let _ = stream.shutdown(Shutdown::Write);
        let mut output = Vec::new();
        let _ = stream.read_to_end(&mut output);
        output
    }
}

fn get_deadline() -> Instant {
    Instant::now() + LONG_TIMEOUT
}

pub(crate) fn create_tls(host: &str) -> (ClientTls, ServerTls) {
    // Releases up to 0.2.0 generated such keys.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let certificate = rcgen::CertificateParams::new([host.to_owned()]).unwrap().self_signed(&key);
    let (certificate, key) = (certificate.unwrap().pem(), key.serialize_pem());
    let server_tls = ServerTls::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap();
    (ClientTls::from_pem(certificate.as_bytes()).unwrap(), server_tls)
}

fn encode_first_flight(request: &[u8]) -> Vec<u8> {
    let mut bytes = Preamble { channel: Channel::Client, uses_tls: false }.encode().to_vec();
    for (kind, payload) in
        [(FrameKind::Credential, CREDENTIAL.as_bytes()), (FrameKind::Request, request)]
    {
        bytes.extend(encode_header(kind, 0, payload.len()).unwrap());
        bytes.extend(payload);
    }
    bytes
}

#[test]
fn first_flight_has_pinned_bytes_and_needs_no_reply() {
    let expected =
        b"ANBR\x04\0\0\0\x06\0\0\0\0\0\0\0\x01secret\0\0\0\0\x64\0\0\0\x05\x02\0\0\0\0\0\0\0\x02hi";
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let options = ConnectOptions::new(CREDENTIAL);
    let mut connection = BlockingConnection::connect(&address, &options, get_deadline()).unwrap();
    let error = connection.call(b"hi", get_deadline()).unwrap_err();
    assert!(matches!(error, TransportError::Silent(_)), "{error}");
    drop(connection);
    let mut actual = Vec::new();
    listener.accept().unwrap().0.read_to_end(&mut actual).unwrap();
    assert_eq!(actual, expected);
}

#[test]
fn messages_of_every_size_are_echoed() {
    for uses_tls in [false, true] {
        let fixture = Fixture::start(ServiceLimits::default(), uses_tls);
        let (mut blocking, multiplexed) = (fixture.connect(), fixture.open_multiplexed());
        for length in [0, 1, 16_384, 16_385, 5_000_000] {
            let request: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
            assert!(blocking.call(&request, get_deadline()).unwrap() == request);
            let call = multiplexed.start_call(request.clone());
            assert!(fixture.runtime.block_on(call).unwrap() == request);
        }
    }
}

#[test]
fn wrong_credential_is_refused_before_the_request_is_handled() {
    let mut fixture = Fixture::start(ServiceLimits::default(), false);
    fixture.options.credential = "wrong".into();
    assert_eq!(fixture.call(&vec![0; 8 << 20]).unwrap_err().get_code(), ErrorCode::Unauthorized);
    let call = fixture.open_multiplexed().start_call("a".into());
    assert_eq!(fixture.runtime.block_on(call).unwrap_err().to_string(), "wrong credential");
    assert!(fixture.service.requests.lock().is_empty());
    assert!(!format!("{:?}", fixture.options).contains("wrong"));
}

#[test]
fn untrusted_certificate_is_rejected() {
    let mut fixture = Fixture::start(ServiceLimits::default(), true);
    fixture.options.tls = Some(create_tls("127.0.0.1").0);
    assert!(matches!(fixture.call(b"a"), Err(TransportError::Tls(_))));
    assert!(ClientTls::from_pem(b"not PEM").is_err());
}

#[test]
fn plaintext_is_limited_to_loopback_addresses() {
    let is_allowed = |address: &str, uses_tls| {
        check_plaintext_address(address.parse().unwrap(), uses_tls).is_ok()
    };
    for address in ["127.0.0.2:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
        assert!(is_allowed(address, false), "{address}");
    }
    for address in ["192.0.2.1:1", "0.0.0.0:1", "[::]:1"] {
        assert!(!is_allowed(address, false) && is_allowed(address, true), "{address}");
    }
}

#[test]
fn socket_connected_to_itself_counts_as_unavailable() {
    let [first, second] = ["127.0.0.1:1", "127.0.0.1:2"].map(|text| text.parse().unwrap());
    check_distinct_endpoints(first, second).unwrap();
    let error = TransportError::from(check_distinct_endpoints(first, first).unwrap_err());
    assert_eq!(error.get_code(), ErrorCode::Unavailable);
}

#[test]
fn channel_without_a_service_is_unavailable_with_and_without_tls() {
    for uses_tls in [false, true] {
        let Fixture { address, options, runtime, _server, .. } =
            Fixture::start(ServiceLimits::default(), uses_tls);
        let result = runtime.block_on(async {
            MultiplexedConnection::open(&address, Channel::Node, &options)
                .start_call("a".into())
                .await
        });
        assert_eq!(result.unwrap_err().to_string(), "the server is starting");
    }
}

#[test]
fn other_protocol_version_is_refused() {
    let fixture = Fixture::start(ServiceLimits::default(), false);
    let mut bytes = encode_first_flight(b"a");
    bytes[4] = 9;
    let output = fixture.exchange_bytes(&bytes);
    let (header, payload) = output.split_first_chunk::<HEADER_LENGTH>().unwrap();
    let header = Header::decode(*header, 0).unwrap();
    let error = header.into_response(payload.to_vec().into()).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::UnsupportedFormat);
    assert_eq!(error.to_string(), "the client uses protocol version 9, the server 4");
}

#[test]
fn limits_are_enforced() {
    let limits = ServiceLimits {
        max_request_length: 1000,
        max_buffered_bytes: 500,
        ..ServiceLimits::default()
    };
    let mut fixture = Fixture::start(limits, false);
    assert_eq!(fixture.call(&[0; 1001]).unwrap_err().get_code(), ErrorCode::Limit);
    assert_eq!(fixture.call(&[0; 501]).unwrap_err().get_code(), ErrorCode::Unavailable);
    fixture.options.max_response_length = 9;
    assert_eq!(fixture.call(&[0; 10]).unwrap_err().get_code(), ErrorCode::Limit);

    let limits =
        ServiceLimits { max_connection_count: 1, max_call_count: 1, ..ServiceLimits::default() };
    let fixture = Fixture::start(limits, false);
    let connection = fixture.open_multiplexed();
    let _call = connection.start_call("block".into());
    fixture.wait_until_blocked(1);
    assert!(fixture.call(b"a").unwrap_err().to_string().contains("max_connection_count is 1"));
    let error = fixture.runtime.block_on(connection.start_call("a".into())).unwrap_err();
    assert!(error.to_string().contains("max_call_count is 1"), "{error}");
}

#[test]
fn keepalives_extend_a_slow_call_until_its_deadline() {
    let mut fixture = Fixture::start(ServiceLimits::default(), false);
    fixture.options.silence_timeout = Duration::from_secs(2);
    let call = fixture.open_multiplexed().start_call("block".into());
    let result = fixture.connect().call(b"block", Instant::now() + Duration::from_secs(3));
    assert!(matches!(result, Err(TransportError::DeadlineExceeded)), "{result:?}");
    fixture.service.gate.add_permits(2);
    assert_eq!(fixture.runtime.block_on(call).unwrap(), "block");
}

#[test]
fn silent_server_fails_multiplexed_calls() {
    let mut fixture = Fixture::start(ServiceLimits::default(), false);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.address = listener.local_addr().unwrap().to_string();
    fixture.options.silence_timeout = Duration::from_millis(50);
    let connection = fixture.open_multiplexed();
    let result = fixture.runtime.block_on(connection.start_call("a".into()));
    assert!(matches!(result, Err(TransportError::Silent(_))), "{result:?}");
    assert!(connection.is_closed());
}

#[test]
fn calls_start_in_order_and_complete_independently() {
    let limits = ServiceLimits { max_call_count: 1000, ..ServiceLimits::default() };
    let fixture = Fixture::start(limits, false);
    let connection = fixture.open_multiplexed();
    let blocked_call = connection.start_call("block".into());
    let requests: Vec<Bytes> = (0..500).map(|index| index.to_string().into()).collect();
    let calls = requests.iter().map(|request| connection.start_call(request.clone()));
    let responses = fixture.runtime.block_on(futures_util::future::try_join_all(calls));
    assert_eq!(responses.unwrap(), requests);
    assert_eq!(fixture.service.requests.lock()[1..], requests);

    fixture.wait_until_blocked(1);
    drop(blocked_call);
    fixture.wait_until_blocked(0);
    assert!(!connection.is_closed());
}

#[test]
fn revocation_ends_a_pending_call() {
    let fixture = Fixture::start(ServiceLimits::default(), false);
    let call = fixture.open_multiplexed().start_call("block".into());
    fixture.wait_until_blocked(1);
    fixture.service.is_revoked.send_replace(true);
    assert_eq!(fixture.runtime.block_on(call).unwrap_err().to_string(), "revoked");
}

#[test]
fn mutated_input_does_not_stop_the_server() {
    let fixture = Fixture::start(ServiceLimits::default(), false);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let mut bytes = encode_first_flight(b"request");
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..bytes.len());
            bytes[index] = random.random();
        }
        bytes.truncate(random.random_range(0..2 * bytes.len()));
        fixture.exchange_bytes(&bytes);
    }
    assert_eq!(fixture.call(b"a").unwrap(), "a");
}

/// Records the first key exchange group of each handshake that reaches the signature.
#[derive(Debug)]
struct HandshakeRecorder {
    resolver: Arc<dyn ResolvesServerCert>,
    groups: Mutex<Vec<NamedGroup>>,
}

impl ResolvesServerCert for HandshakeRecorder {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.groups.lock().push(hello.named_groups()?[0]);
        self.resolver.resolve(hello)
    }
}

#[test]
fn clients_that_left_during_an_outage_cost_no_handshake() {
    let fixture = Fixture::start(ServiceLimits::default(), false);
    let (client_tls, mut server_tls) = create_tls("127.0.0.1");
    let resolver = server_tls.0.cert_resolver.clone();
    let recorder = Arc::new(HandshakeRecorder { resolver, groups: Mutex::default() });
    Arc::get_mut(&mut server_tls.0).unwrap().cert_resolver = recorder.clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let options = ConnectOptions { tls: Some(client_tls), ..fixture.options.clone() };
    let connect = || BlockingConnection::connect(&address, &options, get_deadline()).unwrap();
    for _ in 0..50 {
        let mut connection = connect();
        connection.set_silence_timeout(Duration::from_millis(1));
        assert!(matches!(connection.call(b"left", get_deadline()), Err(TransportError::Silent(_))));
    }

    // One thread takes the connections in the order in which they arrived.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    let server = Server::from_listener(listener, Some(server_tls)).unwrap();
    server.register(Channel::Client, fixture.service.clone(), ServiceLimits::default());
    let mut connection = connect();
    let call = runtime.spawn_blocking(move || connection.call(b"waiting", get_deadline()));
    assert_eq!(runtime.block_on(call).unwrap().unwrap(), "waiting");
    assert_eq!(*recorder.groups.lock(), [NamedGroup::X25519]);
}
