//! The one cryptographic hash function, and distinct identifier types over its output.
//!
//! SHA-256 is faster than BLAKE3 on inputs of a row or a tree node; see `journal/decisions/hash-function.md`.

use sha2::{Digest, Sha256};

/// The length of a hash in bytes.
pub const HASH_LENGTH: usize = 32;

/// Returns the hash of `bytes`.
pub fn compute_hash(bytes: &[u8]) -> [u8; HASH_LENGTH] {
    Sha256::digest(bytes).into()
}

/// The incremental form of [`compute_hash`].
#[derive(Clone, Default)]
pub struct Hasher(Sha256);

impl Hasher {
    /// Returns a hasher whose input starts with `domain` and a zero byte, which separates its
    /// hashes from those of other domains.
    pub fn with_domain(domain: &str) -> Self {
        let mut hasher = Self::default();
        hasher.update(domain.as_bytes()).update(&[0]);
        hasher
    }

    /// Appends `bytes` to the input.
    pub fn update(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// Returns the hash of the input so far.
    pub fn finalize(&self) -> [u8; HASH_LENGTH] {
        self.0.clone().finalize().into()
    }
}

/// Text that is not the hexadecimal form of a hash.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a hash of 64 hexadecimal digits")]
pub struct ParseHashError(String);

/// Parses the hexadecimal form of a hash.
pub fn parse_hash(text: &str) -> Result<[u8; HASH_LENGTH], ParseHashError> {
    let mut hash = [0; HASH_LENGTH];
    hex::decode_to_slice(text, &mut hash).map_err(|_| ParseHashError(text.to_owned()))?;
    Ok(hash)
}

/// Returns the hexadecimal form of a hash.
pub fn format_hash(hash: &[u8; HASH_LENGTH]) -> String {
    hex::encode(hash)
}

/// Defines an identifier type over a hash. It is printed and parsed as hexadecimal text, and
/// `{:.12}` prints a prefix. The calling crate must depend on `serde`.
#[macro_export]
macro_rules! define_hash_type {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $crate::HASH_LENGTH]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&$crate::format_hash(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self:.12})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHashError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::parse_hash(text).map(Self)
            }
        }
    };
}
