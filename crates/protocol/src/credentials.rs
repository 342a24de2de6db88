//! Tokens, and where a client finds its token and certificate authority.
//!
//! A token is 256 random bits. The remote stores only its hash, and no `Debug` output shows it.

use std::fmt;
use std::path::{Path, PathBuf};

use anabranch_base::{
    ErrorCode, Hasher, UserDirectory, define_hash_type, format_hash, get_variable,
};
use serde::Deserialize;

use crate::{RemoteError, RemoteUrl};

define_hash_type! {
    /// The hash under which the remote knows a token.
    TokenHash
}

/// Returns a new random token.
pub fn generate_token() -> String {
    format!("anb_{}", format_hash(&rand::random()))
}

/// Returns the hash of `token`.
pub fn compute_token_hash(token: &str) -> TokenHash {
    TokenHash(Hasher::with_domain("token 1").update(token.as_bytes()).finalize())
}

/// What a client presents to a remote, and what it expects the remote to present.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The access token.
    pub token: String,
    /// The PEM certificate of the authority that signed the nodes' certificates. Without it the
    /// client connects without TLS, which only loopback addresses allow.
    pub ca_certificate: Option<Vec<u8>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    #[serde(default)]
    remote: Vec<CredentialsEntry>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsEntry {
    url: String,
    token: Option<String>,
    ca_file: Option<PathBuf>,
}

impl Credentials {
    /// Returns credentials for a remote on loopback.
    pub fn from_token(token: impl Into<String>) -> Self {
        Self { token: token.into(), ca_certificate: None }
    }

    /// Reads `ANABRANCH_TOKEN` and `ANABRANCH_CA_FILE`, and takes what they leave unset from the
    /// credentials file: `ANABRANCH_CREDENTIALS`, or `anabranch/credentials.toml` in the user's
    /// configuration directory.
    pub fn load(url: &RemoteUrl) -> Result<Self, RemoteError> {
        Self::load_with(url, get_variable)
    }

    /// Like [`Credentials::load`], with the environment that `get_variable` describes.
    pub fn load_with(
        url: &RemoteUrl,
        get_variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self, RemoteError> {
        let get_path = |name| get_variable(name).map(PathBuf::from);
        let file_path = get_path("ANABRANCH_CREDENTIALS").or_else(|| {
            let path = UserDirectory::Config.resolve_file("credentials.toml", &get_variable);
            path.filter(|path| path.exists())
        });
        let entry = file_path.map(|path| find_entry(&path, url)).transpose()?.unwrap_or_default();
        let Some(token) = get_variable("ANABRANCH_TOKEN").or(entry.token) else {
            let message = format!(
                "no token for {url}: set ANABRANCH_TOKEN or add the remote to the credentials file"
            );
            return Err(RemoteError::new(ErrorCode::Unauthorized, message));
        };
        let ca_path = get_path("ANABRANCH_CA_FILE").or(entry.ca_file);
        let ca_certificate = ca_path.as_deref().map(read_file).transpose()?;
        Ok(Self { token: token.trim().to_owned(), ca_certificate })
    }
}

/// Returns the first entry of the file at `path` that shares an address with `url` and names
/// either no database or the same one. The entry is empty if none does.
fn find_entry(path: &Path, url: &RemoteUrl) -> Result<CredentialsEntry, RemoteError> {
    // The parser's own message can quote a line or a value, which may be a token.
    let file: CredentialsFile = toml::from_slice(&read_file(path)?).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let message = format!(
            "credentials file {} is malformed at byte {offset}: expected [[remote]] tables with \
             url, token and ca_file",
            path.display()
        );
        RemoteError::new(ErrorCode::InvalidInput, message)
    })?;
    for mut entry in file.remote {
        let listed: RemoteUrl = entry.url.parse()?;
        let is_listed = |address| listed.get_addresses().contains(address);
        let is_for_database =
            listed.get_database().map_or(true, |name| url.get_database() == Ok(name));
        if is_for_database && url.get_addresses().iter().any(is_listed) {
            entry.ca_file = entry.ca_file.map(|ca_file| path.with_file_name("").join(ca_file));
            return Ok(entry);
        }
    }
    Ok(CredentialsEntry::default())
}

fn read_file(path: &Path) -> Result<Vec<u8>, RemoteError> {
    std::fs::read(path).map_err(|error| {
        RemoteError::new(ErrorCode::Io, format!("cannot read {}: {error}", path.display()))
    })
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(file: &str, url: &str, token: Option<&str>) -> Result<Credentials, RemoteError> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("credentials.toml");
        std::fs::write(&path, file).unwrap();
        std::fs::write(directory.path().join("ca.pem"), "authority").unwrap();
        Credentials::load_with(&url.parse().unwrap(), |name| match name {
            "ANABRANCH_CREDENTIALS" => Some(path.display().to_string()),
            "ANABRANCH_TOKEN" => token.map(str::to_owned),
            _ => None,
        })
    }

    const FILE: &str = r#"
        [[remote]]
        url = "anabranch://a:1/private"
        token = "first"
        [[remote]]
        url = "anabranch://a:1,b:1"
        token = "second"
        ca_file = "ca.pem"
    "#;

    #[test]
    fn file_entries_match_by_address_and_database() {
        assert_eq!(load(FILE, "anabranch://a:1/private", None).unwrap().token, "first");
        let credentials = load(FILE, "anabranch://c:1,a:1/other", None).unwrap();
        assert_eq!(credentials.token, "second");
        assert_eq!(credentials.ca_certificate.unwrap(), b"authority");
        let error = load(FILE, "anabranch://c:1/other", None).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Unauthorized);
    }

    #[test]
    fn environment_token_overrides_the_file() {
        let credentials = load(FILE, "anabranch://b:1/x", Some("third\n")).unwrap();
        assert_eq!(credentials.token, "third");
        assert!(credentials.ca_certificate.is_some());
    }

    #[test]
    fn parse_errors_omit_the_token() {
        let error = load("[[remote]]\ntoken = secret", "anabranch://a:1/x", None).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::InvalidInput);
        assert!(!error.to_string().contains("secret"));
    }
}
