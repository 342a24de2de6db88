//! Messages of later releases, with parts that this one does not know.

use std::sync::Arc;

use anabranch_base::{ErrorCode, Record, encode};
use anabranch_protocol::{Change, Credentials, Failure, Fence, RemoteError, RemoteUrl, Request};
use anabranch_server::testing::TestCluster;
use anabranch_transport::{Channel, Refusal, Server, Service, ServiceLimits};
use bytes::Bytes;
use strum::EnumCount;

use crate::access::{connect, send};
use crate::{DATABASE, create_client, create_tracker};

const OPTIONAL_FIELD: (u32, &str) = (2, "value");
const REQUIRED_FIELD: (u32, &str) = (3, "value");

#[test]
fn node_refuses_unknown_requests_skips_optional_fields_and_keeps_the_connection() {
    let cluster = TestCluster::start(1);
    create_tracker(&cluster);
    let mut connection = connect(&cluster, 0, &cluster.get_credentials().token);
    let known = Request::GetDatabaseStatus { database: DATABASE.into() }.to_record();
    let change = Request::Change(Fence::default(), Change::RevokeToken { id: 0 }).to_record();
    let unknown_change =
        [&change[..change.len() - 2], &encode(&(Change::COUNT, "argument"))].concat();
    let unknown = encode(&(Request::FORMAT_VERSION, Request::COUNT, "argument"));
    let long_unknown = encode(&(Request::FORMAT_VERSION, Request::COUNT, vec![7_u8; 1 << 20]));
    let refusal = Some(ErrorCode::UnsupportedFormat);
    for (request, expected_code) in [
        (unknown, refusal),
        (long_unknown, refusal),
        (unknown_change, refusal),
        ([known.clone(), encode(&(OPTIONAL_FIELD, REQUIRED_FIELD))].concat(), refusal),
        ([known.clone(), encode(&(OPTIONAL_FIELD, OPTIONAL_FIELD))].concat(), None),
        ([known.clone(), vec![2, 9]].concat(), Some(ErrorCode::InvalidInput)),
        (known, None),
    ] {
        assert_eq!(send(&mut connection, &request).unwrap(), expected_code);
    }
}

/// Answers every request with the same bytes.
struct LaterNode(Bytes);

impl Service for LaterNode {
    type Session = ();

    async fn authenticate(&self, _: &str) -> Result<(), Refusal> {
        Ok(())
    }

    async fn handle_request(&self, (): &(), _: Bytes) -> Bytes {
        self.0.clone()
    }
}

/// Returns the number of tokens that a client reads from `response`.
fn count_tokens(response: Vec<u8>) -> Result<usize, RemoteError> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _scope = runtime.enter();
    let server = Server::bind("127.0.0.1:0", None).unwrap();
    server.register(
        Channel::Client,
        Arc::new(LaterNode(response.into())),
        ServiceLimits::default(),
    );
    let url = RemoteUrl::from_addresses(vec![server.get_local_address().to_string()]).unwrap();
    let credentials = Credentials { token: "token".into(), ca_certificate: None };
    Ok(create_client(url, &credentials).list_tokens()?.len())
}

#[test]
fn client_skips_optional_fields_and_reports_unknown_responses() {
    let reply = Ok::<[u8; 0], Failure>([]);
    let no_tokens = (reply, 0_u8);
    assert_eq!(count_tokens(encode(&(&no_tokens, OPTIONAL_FIELD))), Ok(0));

    let (failure_tag, refused_tag, unknown_tag) = (1_u8, 0_u8, 100_u8);
    let error =
        count_tokens(encode(&(failure_tag, refused_tag, unknown_tag, "cause"))).unwrap_err();
    assert_eq!(error, RemoteError::new(ErrorCode::UnsupportedFormat, "cause"));

    for response in [encode(&(failure_tag, unknown_tag)), encode(&(&no_tokens, REQUIRED_FIELD))] {
        let error = count_tokens(response).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::UnsupportedFormat, "{error}");
        assert!(error.may_have_been_delivered());
    }
}
