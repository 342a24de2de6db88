//! The start of a connection: TLS, the protocol version, SCRAM-SHA-256, and cancel requests.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use anabranch_transport::ServerTls;
use pgwire::api::auth::sasl::scram::{
    SCRAM_ITERATIONS, ScramSecret, ScramServerAuth, gen_salted_password,
};
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::messages::startup::{
    Authentication, NegotiateProtocolVersion, PasswordMessageFamily, Startup,
};
use pgwire::messages::{PgWireFrontendMessage, ProtocolVersion, SslNegotiationMetaMessage};
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::error::{Result, WireError, sqlstate};
use crate::registry::Registration;
use crate::transport::Transport;
use crate::{Certificate, ServeError};

pub(crate) type StartupParameters = BTreeMap<String, String>;

pub(crate) struct Authenticator {
    tls: Option<Arc<ServerConfig>>,
    scram: ScramServerAuth,
    salt: Vec<u8>,
    salted_password: Vec<u8>,
}

/// Returns whether the first certificate of `chain_pem` is signed with Ed25519 or Ed448. Those name no
/// hash function, so RFC 5929 defines no channel binding for them.
fn has_edwards_signature(chain_pem: &[u8]) -> bool {
    let Ok(certificate) = CertificateDer::from_pem_slice(chain_pem) else { return false };
    // A certificate ends with the algorithm's OID and the signature as a bit string (RFC 8410).
    [(0x70, 64), (0x71, 114)].into_iter().any(|(oid_byte, signature_length): (u8, u8)| {
        let header = [0x30, 5, 6, 3, 0x2b, 0x65, oid_byte, 3, signature_length + 1, 0];
        certificate[..certificate.len().saturating_sub(signature_length.into())].ends_with(&header)
    })
}

impl Authenticator {
    pub fn new(password: &str, certificate: Option<&Certificate>) -> Result<Self, ServeError> {
        if password.is_empty() {
            return Err(ServeError::InvalidCredentials("the password is empty".into()));
        }
        let salt = rand::random::<[u8; 16]>().to_vec();
        let salted_password = gen_salted_password(password, &salt, SCRAM_ITERATIONS)
            .map_err(|error| ServeError::InvalidCredentials(error.to_string()))?;
        let (mut scram, mut tls) = (ScramServerAuth::new(), None);
        if let Some(Certificate { chain_pem, key_pem }) = certificate {
            let server_tls = ServerTls::from_pem(chain_pem, key_pem)
                .map_err(|error| ServeError::InvalidCredentials(error.to_string()))?;
            tls = Some(server_tls.get_config());
            // Channel binding is undefined for some signature algorithms, and is then not offered.
            let supports_binding =
                !has_edwards_signature(chain_pem) && scram.configure_certificate(chain_pem).is_ok();
            scram.set_channel_binding_supported(supports_binding);
        }
        Ok(Self { tls, scram, salt, salted_password })
    }

    /// Returns the parameters of an authenticated client, or `None` after a cancel request.
    pub fn run_handshake(
        &self,
        transport: &mut Transport,
        registration: &Registration,
    ) -> Result<Option<StartupParameters>> {
        let Registration { registry, peer } = registration;
        let startup = loop {
            match transport.receive()? {
                PgWireFrontendMessage::SslNegotiation(request) => {
                    self.negotiate_encryption(transport, &request)?
                }
                PgWireFrontendMessage::CancelRequest(request) => {
                    let secret_key = request.secret_key.as_i32();
                    secret_key.inspect(|key| registry.cancel_statement(request.pid, *key));
                    return Ok(None);
                }
                PgWireFrontendMessage::Startup(startup) => break startup,
                _ => return Err(create_unexpected_message_error("a startup message")),
            }
        };
        if self.tls.is_some() && !transport.is_encrypted() {
            let message = "this server requires TLS";
            let error = WireError::new(sqlstate::INVALID_AUTHORIZATION_SPECIFICATION, message);
            return Err(error.with_hint("connect with sslmode=verify-full"));
        }
        negotiate_version(transport, &startup)?;
        transport.context.awaiting_frontend_startup = false;
        transport.context.authentication_in_progress = true;
        self.verify_password(transport)?;
        transport.context.authentication_in_progress = false;
        registry.admit(peer).map_err(|limit| {
            let message = format!("the server already has its maximum of {limit} connection(s)");
            WireError::new(sqlstate::TOO_MANY_CONNECTIONS, message)
        })?;
        transport.send(&Authentication::Ok)?;
        Ok(Some(startup.parameters))
    }

    fn negotiate_encryption(
        &self,
        transport: &mut Transport,
        request: &SslNegotiationMetaMessage,
    ) -> Result<()> {
        match (request, &self.tls) {
            (SslNegotiationMetaMessage::None, _) => {}
            (SslNegotiationMetaMessage::PostgresSsl(_), Some(config)) => {
                transport.write_all(b"S")?;
                transport.start_tls(Arc::clone(config))?;
            }
            _ => return Ok(transport.write_all(b"N")?),
        }
        transport.context.awaiting_frontend_ssl = false;
        Ok(())
    }

    fn verify_password(&self, transport: &mut Transport) -> Result<()> {
        let mut mechanisms = vec![SCRAM_SHA_256_METHOD.to_owned()];
        if self.scram.supports_channel_binding() {
            mechanisms.insert(0, SCRAM_SHA_256_PLUS_METHOD.to_owned());
        }
        transport.send(&Authentication::SASL(mechanisms.clone()))?;
        let initial = receive_password_message(transport)?.into_sasl_initial_response()?;
        let client_first = initial.data.filter(|_| mechanisms.contains(&initial.auth_method));
        let client_first = client_first.ok_or_else(|| create_unexpected_message_error("SCRAM"))?;
        let secret = ScramSecret::SaltedPassword {
            salt: self.salt.clone(),
            salted_password: self.salted_password.clone(),
        };
        let (server_first, exchange) =
            self.scram.on_client_first_message_with_secret(&client_first, secret)?;
        transport.send(&Authentication::SASLContinue(server_first.into()))?;
        let client_final = receive_password_message(transport)?.into_sasl_response()?;
        let server_final = exchange.on_client_final_message(&client_final.data).map_err(|_| {
            WireError::new(sqlstate::INVALID_PASSWORD, "password authentication failed")
        })?;
        transport.send(&Authentication::SASLFinal(server_final.into()))
    }
}

/// Tells a client that asks for a later minor version, or for extensions, to use plain 3.0.
fn negotiate_version(transport: &mut Transport, startup: &Startup) -> Result<()> {
    let (major, minor) = (startup.protocol_number_major, startup.protocol_number_minor);
    if major != 3 {
        let message = format!("protocol version {major}.{minor} is not supported");
        return Err(WireError::new(sqlstate::FEATURE_NOT_SUPPORTED, message));
    }
    let extensions = startup.parameters.keys().filter(|name| name.starts_with("_pq_."));
    let extensions: Vec<_> = extensions.cloned().collect();
    if minor == 0 && extensions.is_empty() {
        return Ok(());
    }
    transport.send(&NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), extensions))
}

fn receive_password_message(transport: &mut Transport) -> Result<PasswordMessageFamily> {
    match transport.receive()? {
        PgWireFrontendMessage::PasswordMessageFamily(message) => Ok(message),
        _ => Err(create_unexpected_message_error("a password message")),
    }
}

pub(crate) fn create_unexpected_message_error(expected: &str) -> WireError {
    let message = format!("expected {expected}, but received another message");
    WireError::create_fatal(sqlstate::PROTOCOL_VIOLATION, message)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_an_edwards_signature_rules_out_channel_binding() {
        for (algorithm, expected) in
            [(&rcgen::PKCS_ED25519, true), (&rcgen::PKCS_ECDSA_P256_SHA256, false)]
        {
            let key = rcgen::KeyPair::generate_for(algorithm).unwrap();
            let certificate = rcgen::CertificateParams::default().self_signed(&key).unwrap();
            assert_eq!(super::has_edwards_signature(certificate.pem().as_bytes()), expected);
        }
    }
}
