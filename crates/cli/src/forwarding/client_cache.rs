//! The clients of remotes, with their open connections, that a worker keeps between commands.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::get_variable;
use anabranch_client::ClientFactory;
use anabranch_forwarding::{RemoteAccess, TOKEN_VARIABLE};
use anabranch_protocol::{ClientOptions, Credentials, RemoteClient, RemoteError, RemoteUrl};
use parking_lot::Mutex;

const MAX_CLIENT_COUNT: usize = 64;
/// Below the idle timeouts of nodes and of common address translators.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The entries are ordered by their last use.
#[derive(Clone, Default)]
pub struct ClientCache(Arc<Mutex<VecDeque<Entry>>>);

struct Entry {
    client: Arc<RemoteClient>,
    credentials: Credentials,
    /// The options of the last use.
    options: ClientOptions,
    last_use_time: Instant,
}

/// Reads the credentials for `url` as a process would whose `ANABRANCH_TOKEN` is `token`.
pub fn load_credentials(
    url: &RemoteUrl,
    token: Option<String>,
) -> Result<Credentials, RemoteError> {
    Credentials::load_with(url, |name| match name {
        TOKEN_VARIABLE => token.clone(),
        _ => get_variable(name),
    })
}

impl ClientCache {
    /// Returns the factory for a command whose `ANABRANCH_TOKEN` is `token`. It reads the credentials
    /// as that command's own process would, and reuses only a client that has the same ones.
    pub fn create_factory(&self, token: Option<String>) -> ClientFactory {
        let cache = self.clone();
        Arc::new(move |url, options| {
            let credentials = load_credentials(&url, token.clone())?;
            cache.get_client(url, credentials, options)
        })
    }

    /// Opens a connection to the leader of `remote`, or keeps one open, for commands with `options`.
    pub fn ping_remote(
        &self,
        remote: RemoteAccess,
        options: &ClientOptions,
    ) -> Result<(), RemoteError> {
        let RemoteAccess { url, leader_hint, token, ca_certificate } = remote;
        let options = ClientOptions { leader_hint, ..options.clone() };
        let client =
            self.get_client(url.parse()?, Credentials { token, ca_certificate }, options)?;
        client.connect_to_leader()
    }

    /// Replaces the connections that nodes have closed, as in a failover, before a command needs them.
    pub fn replace_closed_connections(&self) {
        let clients: Vec<_> = self.0.lock().iter().rev().map(|it| Arc::clone(&it.client)).collect();
        for client in clients.iter().filter(|client| client.remove_closed_connections()) {
            client.connect_to_leader().ok();
        }
    }

    fn get_client(
        &self,
        url: RemoteUrl,
        credentials: Credentials,
        options: ClientOptions,
    ) -> Result<Arc<RemoteClient>, RemoteError> {
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.last_use_time.elapsed() < IDLE_TIMEOUT);
        let index = entries.iter().position(|entry| {
            *entry.client.get_url() == url
                && entry.credentials == credentials
                && entry.options.retry_timeout == options.retry_timeout
                && entry.options.silence_timeout == options.silence_timeout
        });
        // Any other hint means that another process has seen a failover.
        let is_current = |entry: &Entry| {
            options.leader_hint.is_none()
                || options.leader_hint == entry.options.leader_hint
                || options.leader_hint == entry.client.get_leader_hint()
        };
        let client = match index.and_then(|index| entries.remove(index)).filter(is_current) {
            Some(entry) => entry.client,
            None => Arc::new(RemoteClient::new(url, &credentials, options.clone())?),
        };
        if entries.len() == MAX_CLIENT_COUNT {
            entries.pop_front();
        }
        let last_use_time = Instant::now();
        entries.push_back(Entry {
            client: Arc::clone(&client),
            credentials,
            options,
            last_use_time,
        });
        Ok(client)
    }
}
