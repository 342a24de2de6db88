//! TLS 1.3 configurations. The client verifies the server's certificate; the server authenticates
//! the client by its credential.

use std::fmt;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection,
};

use crate::TransportError;
use crate::options::parse_host;

/// The certificate authorities that a client trusts.
#[derive(Clone, Debug)]
pub struct ClientTls(pub(crate) Arc<ClientConfig>);

/// The certificate and private key of a server.
#[derive(Clone, Debug)]
pub struct ServerTls(pub(crate) Arc<ServerConfig>);

impl ClientTls {
    /// Trusts exactly the certificates in `authorities_pem`.
    pub fn from_pem(authorities_pem: &[u8]) -> Result<Self, TransportError> {
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates(authorities_pem)? {
            roots.add(certificate).map_err(to_configuration_error)?;
        }
        let config = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(to_configuration_error)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self(Arc::new(config)))
    }
}

impl ServerTls {
    /// Serves `chain_pem`, whose first certificate belongs to `key_pem`.
    pub fn from_pem(chain_pem: &[u8], key_pem: &[u8]) -> Result<Self, TransportError> {
        let key = PrivateKeyDer::from_pem_slice(key_pem).map_err(to_configuration_error)?;
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(to_configuration_error)?
            .with_no_client_auth()
            .with_single_cert(parse_certificates(chain_pem)?, key)
            .map_err(to_configuration_error)?;
        // Most clients are one-shot processes, which cannot resume a session.
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config)))
    }

    /// Returns why `client` would now reject this certificate at `address`, if that is its period of validity.
    /// The handshake runs in memory.
    pub fn find_validity_error(&self, client: &ClientTls, address: &str) -> Option<String> {
        let name = parse_server_name(address).ok()?;
        let mut client = ClientConnection::new(Arc::clone(&client.0), name).ok()?;
        let mut server = ServerConnection::new(Arc::clone(&self.0)).ok()?;
        let (mut hello, mut answer) = (Vec::new(), Vec::new());
        client.write_tls(&mut hello).ok()?;
        server.read_tls(&mut &hello[..]).ok()?;
        server.process_new_packets().ok()?;
        server.write_tls(&mut answer).ok()?;
        let mut input = &answer[..];
        while client.read_tls(&mut input).ok()? > 0 {
            if let Err(rustls::Error::InvalidCertificate(
                error @ (CertificateError::ExpiredContext { .. }
                | CertificateError::NotValidYetContext { .. }),
            )) = client.process_new_packets()
            {
                return Some(error.to_string());
            }
        }
        None
    }

    /// Returns the configuration, for a listener of another protocol.
    pub fn get_config(&self) -> Arc<ServerConfig> {
        Arc::clone(&self.0)
    }
}

/// Returns the name that the certificate of the server at `address` must have.
pub(crate) fn parse_server_name(address: &str) -> Result<ServerName<'static>, TransportError> {
    ServerName::try_from(parse_host(address)?.to_owned())
        .map_err(|_| TransportError::InvalidAddress(address.to_owned()))
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but needs only a C compiler")]
fn create_provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};

    // P-384 is several times slower, and a rustls server selects it whenever both sides have it.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..default_provider() })
}

fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem)
        .collect::<Result<_, _>>()
        .map_err(to_configuration_error)?;
    if certificates.is_empty() {
        return Err(to_configuration_error("the PEM text contains no certificate"));
    }
    Ok(certificates)
}

fn to_configuration_error(error: impl fmt::Display) -> TransportError {
    TransportError::InvalidTlsConfiguration(error.to_string())
}
