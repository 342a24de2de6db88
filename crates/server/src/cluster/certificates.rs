//! A private certificate authority for one cluster.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use crate::error::Result;

/// A certificate and its private key, as PEM text.
pub(super) struct Identity {
    pub certificate: String,
    pub key: String,
}

/// Returns a new self-signed authority.
pub(super) fn generate_authority(cluster_id: &str) -> Result<Identity> {
    let key = generate_key()?;
    let certificate = create_authority_parameters(cluster_id).self_signed(&key)?;
    Ok(Identity { certificate: certificate.pem(), key: key.serialize_pem() })
}

/// Returns a certificate for `host`, signed by the authority with `authority_key`.
pub(super) fn generate_node_identity(
    cluster_id: &str,
    authority_key: &str,
    host: &str,
) -> Result<Identity> {
    let issuer =
        Issuer::new(create_authority_parameters(cluster_id), KeyPair::from_pem(authority_key)?);
    let mut parameters = CertificateParams::new([host.to_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, host);
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let key = generate_key()?;
    let certificate = parameters.signed_by(&key, &issuer)?;
    Ok(Identity { certificate: certificate.pem(), key: key.serialize_pem() })
}

/// Each handshake uses the keys. With rcgen's default, P-384, it takes several times as long.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn create_authority_parameters(cluster_id: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Anabranch {cluster_id}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_keys_are_p256_also_under_the_p384_authority_of_an_earlier_release() {
        let old_key =
            KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap().serialize_pem();
        let node = generate_node_identity("cluster", &old_key, "127.0.0.1").unwrap();
        for identity in [generate_authority("cluster").unwrap(), node] {
            assert_eq!(
                KeyPair::from_pem(&identity.key).unwrap().algorithm(),
                &PKCS_ECDSA_P256_SHA256
            );
        }
    }
}
