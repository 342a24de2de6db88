//! Cluster and database URLs: `anabranch://HOST:PORT[,HOST:PORT...][/NAME]`.
//!
//! A URL never holds a credential, so it is safe to print and to store.

use std::fmt;
use std::str::FromStr;

use crate::RemoteError;

const SCHEME: &str = "anabranch://";
const MAX_NAME_LENGTH: usize = 128;

/// The nodes of a cluster and, optionally, one of its databases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemoteUrl {
    addresses: Vec<String>,
    database: Option<String>,
}

impl RemoteUrl {
    /// Returns the URL of the cluster whose nodes listen on `addresses`.
    pub fn from_addresses(addresses: Vec<String>) -> Result<Self, RemoteError> {
        if addresses.is_empty() {
            return Err(create_usage_error("a URL needs at least one HOST:PORT".into()));
        }
        addresses.iter().try_for_each(|address| parse_host(address).map(drop))?;
        Ok(Self { addresses, database: None })
    }

    /// Returns the URL of the database `name` in the same cluster.
    pub fn with_database(&self, name: &str) -> Result<Self, RemoteError> {
        validate_database_name(name)?;
        Ok(Self { addresses: self.addresses.clone(), database: Some(name.to_owned()) })
    }

    /// Returns the `HOST:PORT` of each listed node. The list is never empty.
    pub fn get_addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Returns the database name, or a usage error if the URL names only a cluster.
    pub fn get_database(&self) -> Result<&str, RemoteError> {
        let message = || format!("URL {self} names no database; append /NAME");
        self.database.as_deref().ok_or_else(|| create_usage_error(message()))
    }
}

impl FromStr for RemoteUrl {
    type Err = RemoteError;

    fn from_str(text: &str) -> Result<Self, RemoteError> {
        // These messages omit `text`, which may hold a token.
        if text.contains(['@', '?']) {
            let message = "a URL cannot hold credentials or parameters; set ANABRANCH_TOKEN";
            return Err(create_usage_error(message.into()));
        }
        let Some(remainder) = text.strip_prefix(SCHEME) else {
            let message = format!("expected a URL like {SCHEME}HOST:PORT[,HOST:PORT...]/NAME");
            return Err(create_usage_error(message));
        };
        let remainder = remainder.strip_suffix('/').unwrap_or(remainder);
        let (addresses, database) = match remainder.split_once('/') {
            Some((addresses, database)) => (addresses, Some(database)),
            None => (remainder, None),
        };
        let cluster = Self::from_addresses(addresses.split(',').map(str::to_owned).collect())?;
        match database {
            Some(name) => cluster.with_database(name),
            None => Ok(cluster),
        }
    }
}

impl fmt::Display for RemoteUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}", self.addresses.join(","))?;
        self.database.iter().try_for_each(|name| write!(formatter, "/{name}"))
    }
}

/// Validates `address` as `HOST:PORT` and returns the host, without the brackets of an IPv6 one.
pub fn parse_host(address: &str) -> Result<&str, RemoteError> {
    anabranch_transport::parse_host(address)
        .map_err(|_| create_usage_error(format!("address {address:?} is not HOST:PORT")))
}

/// Checks that `name` can be the path of a URL.
pub fn validate_database_name(name: &str) -> Result<(), RemoteError> {
    if (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.chars().all(is_name_character) {
        return Ok(());
    }
    Err(create_usage_error(format!(
        "database name {name:.MAX_NAME_LENGTH$?} must be 1 to {MAX_NAME_LENGTH} ASCII letters, \
         digits, '.', '_' or '-'"
    )))
}

fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '.' | '_' | '-')
}

fn create_usage_error(message: String) -> RemoteError {
    RemoteError::new(anabranch_base::ErrorCode::Usage, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_round_trip() {
        let text = "anabranch://db-1.example:7000,10.0.0.2:7000,[::1]:9/tracker";
        let url: RemoteUrl = text.parse().unwrap();
        assert_eq!(url.get_addresses(), ["db-1.example:7000", "10.0.0.2:7000", "[::1]:9"]);
        assert_eq!(url.get_database().unwrap(), "tracker");
        assert_eq!(url.to_string(), text);
        assert_eq!(format!("{text}/").parse::<RemoteUrl>().unwrap(), url);
        assert!("anabranch://a:1".parse::<RemoteUrl>().unwrap().get_database().is_err());
    }

    #[test]
    fn malformed_urls_are_refused() {
        let remainders = ["", "a", "a:0", "a:70000", ":1", "a:1,", "a:1/b/c", "a:1/b c", "::1:2"];
        for remainder in remainders {
            assert!(format!("{SCHEME}{remainder}").parse::<RemoteUrl>().is_err(), "{remainder}");
        }
        assert!("https://a:1/b".parse::<RemoteUrl>().is_err());
    }

    #[test]
    fn errors_omit_embedded_credentials() {
        for text in ["anabranch://secret@a:1/b", "anabranch://a:1/b?token=secret"] {
            assert!(!text.parse::<RemoteUrl>().unwrap_err().to_string().contains("secret"));
        }
    }
}
