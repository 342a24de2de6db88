//! A server on a temporary clone, and helpers for tokio-postgres.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use anabranch_client::{
    MigrationFile, MigrationSource, Options, Repository, ResultSet, SchemaVersion, ScriptOptions,
};
use anabranch_pgwire::{Certificate, Server, ServerOptions};
use itertools::Itertools;
use tempfile::TempDir;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

pub const PASSWORD: &str = "test password";
pub const ENDLESS_QUERY: &str =
    "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n";

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE issues (
       id TEXT PRIMARY KEY,
       slug TEXT UNIQUE,
       view_count INTEGER NOT NULL DEFAULT 0 CHECK (view_count >= 0)
     );
     CREATE TABLE events (
       id TEXT PRIMARY KEY,
       issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE,
       sequence INTEGER
     );
     CREATE INDEX events_by_issue ON events (issue_id, sequence);
     CREATE TABLE samples (
       i INTEGER, r REAL, t TEXT, b BLOB, f BOOLEAN, at TIMESTAMP, j JSON, u UUID
     );
     CREATE VIEW viewed_issues AS SELECT id, view_count FROM issues WHERE view_count > 0;",
    "ALTER TABLE events REKEY id;",
];

const ROWS: &str = "INSERT INTO issues (id) VALUES ('a'), ('b');
    WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
    INSERT INTO events SELECT printf('e%04d', i), 'a', i FROM n";

pub struct TestServer {
    pub repository: Repository,
    pub address: SocketAddr,
    should_stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
    pub directory: Arc<TempDir>,
}

impl TestServer {
    pub fn start() -> Self {
        Self::start_with(None, 100)
    }

    pub fn start_with(certificate: Option<Certificate>, max_connection_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let repository = Repository::init(directory.path(), None, Options::default()).unwrap();
        migrate_clone(&repository, 1);
        let options = ScriptOptions { commit_message: Some("Add rows"), ..Default::default() };
        let mut connection = repository.connect_sql().unwrap();
        connection.execute_script(ROWS, options, &mut ResultSet::default()).unwrap();
        let options = ServerOptions { password: PASSWORD, certificate, max_connection_count };
        Self::serve_clone(repository, Arc::new(directory), options)
    }

    /// Serves a clone without tables.
    pub fn start_empty() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let repository = Repository::init(directory.path(), None, Options::default()).unwrap();
        let options =
            ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 100 };
        Self::serve_clone(repository, Arc::new(directory), options)
    }

    /// Stops the server, and starts another with a new handle of the clone.
    pub fn restart(&mut self) {
        self.stop();
        let repository = Repository::open(self.directory.path(), Options::default()).unwrap();
        let options =
            ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 100 };
        *self = Self::serve_clone(repository, Arc::clone(&self.directory), options);
    }

    pub fn serve_clone(
        repository: Repository,
        directory: Arc<TempDir>,
        options: ServerOptions,
    ) -> Self {
        let server = Server::bind(repository.clone(), "127.0.0.1:0", options).unwrap();
        let (address, should_stop) = (server.get_address(), Arc::new(AtomicBool::new(false)));
        let flag = Arc::clone(&should_stop);
        let thread = Some(std::thread::spawn(move || server.run(&flag)));
        Self { repository, address, should_stop, thread, directory }
    }

    /// Rekeys `events`, and collects the garbage that this leaves.
    pub fn migrate(&self) {
        migrate_clone(&self.repository, 2);
        self.repository.collect_garbage(false).unwrap();
    }

    /// Returns when every session has ended.
    pub fn stop(&mut self) {
        self.should_stop.store(true, Ordering::Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("no session panics");
        }
    }

    pub fn create_config(&self) -> Config {
        let mut config = Config::new();
        config.hostaddr(self.address.ip()).port(self.address.port()).user("ada").password(PASSWORD);
        config
    }

    pub async fn connect(&self) -> Client {
        connect_with(&self.create_config()).await.unwrap()
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        self.stop();
    }
}

fn migrate_clone(repository: &Repository, version: u32) {
    let create_file = |(version, text): (u32, &str)| MigrationFile {
        version: SchemaVersion(version),
        name: "step".into(),
        text: text.into(),
    };
    let files = (1..=version).zip(MIGRATIONS).map(create_file).collect_vec();
    repository.migrate(MigrationSource::Files(&files), None).unwrap();
}

pub async fn connect_with(config: &Config) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the rows of a simple query, with `|` between cells and `, ` between rows, or its SQLSTATE.
pub async fn query_text(client: &Client, sql: &str) -> String {
    let format_row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|index| row.get(index).unwrap_or("NULL")).join("|"))
        }
        _ => None,
    };
    match client.simple_query(sql).await {
        Ok(messages) => messages.iter().filter_map(format_row).join(", "),
        error => get_sqlstate(error),
    }
}

#[track_caller]
pub fn get_sqlstate<T>(result: Result<T, tokio_postgres::Error>) -> String {
    let error = result.map(drop).expect_err("the request fails");
    error.code().unwrap_or_else(|| panic!("{error:?} has no SQLSTATE")).code().to_owned()
}

/// Runs each statement of `steps`, and compares [`query_text`] with the text beside it.
pub async fn assert_steps(client: &Client, steps: &[(&str, &str)]) {
    for (sql, expected) in steps {
        assert_eq!(query_text(client, sql).await, *expected, "{sql}");
    }
}
