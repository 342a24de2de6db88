//! `fleet postgres`: a replicated write of one row, in turn on the product and on PostgreSQL.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use postgres::config::SslMode;
use postgres::{Client, Config, NoTls, SimpleQueryMessage};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::cluster::Cluster;
use crate::driver::DirectoryOptions;
use crate::process::Process;
use crate::product::{Product, convert_path, get_first_cell};
use crate::random::{Random, Stream};
use crate::record::SyncOutput;
use crate::report::Distribution;
use crate::time::{MILLISECOND, SECOND, get_time, sleep_for};

const COMMAND_TIMEOUT: u64 = 60 * SECOND;
const WARMUP_ROUND_COUNT: u64 = 10;
const STANDBY_SETTING: &str = "ANY 1 (*)";

#[derive(clap::Args)]
pub struct PostgresOptions {
    /// A database to create on a running remote, with the admin token in ANABRANCH_TOKEN
    #[arg(long, required_unless_present = "round_trip_ms")]
    url: Option<String>,
    /// Start three local nodes instead, with this round trip on each link. `benchmarks/compare-write` does
    /// the same for PostgreSQL
    #[arg(long = "round-trip", value_name = "MILLISECONDS", conflicts_with = "url")]
    round_trip_ms: Option<u64>,
    /// The primary, as a `postgresql://` URL. `benchmarks/start-postgres` starts one
    #[arg(long, value_name = "URL")]
    postgres_url: String,
    /// The certificate that the primary's must be, or be signed by
    #[arg(long, value_name = "FILE")]
    postgres_ca_file: PathBuf,
    /// The `psql` binary. On Debian the one in PATH is a slow wrapper, so name the real one
    #[arg(long, value_name = "FILE")]
    psql: PathBuf,
    /// Samples of each method
    #[arg(long = "samples", value_name = "N", default_value_t = 2000)]
    sample_count: u32,
    /// The idle time before each write, in which the previous one's background work ends
    #[arg(long = "pause", value_name = "MILLISECONDS", default_value_t = 10)]
    pause_milliseconds: u64,
    /// Start `fetch --follow` for the clone's store, as releases before 0.3.0 require
    #[arg(long = "follow")]
    has_fetch_daemon: bool,
    #[command(flatten)]
    directories: DirectoryOptions,
}

#[derive(Clone, Copy)]
enum Method {
    Serve,
    PostgresConnection,
    CommandLine,
    Psql,
}

const METHODS: [Method; 4] =
    [Method::Serve, Method::PostgresConnection, Method::CommandLine, Method::Psql];

#[derive(Serialize)]
pub struct PostgresReport {
    serve: Distribution,
    postgres_connection: Distribution,
    command_line: Distribution,
    psql: Distribution,
    /// Whether the command line took one process for a write, or two.
    has_sync_option: bool,
}

impl std::fmt::Display for PostgresReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let command =
            if self.has_sync_option { "sql --commit --sync" } else { "sql --commit; sync" };
        for (title, [product, peer]) in [
            (
                "On an open connection",
                [("serve", &self.serve), ("PostgreSQL", &self.postgres_connection)],
            ),
            ("From a new process", [(command, &self.command_line), ("psql -c", &self.psql)]),
        ] {
            let ratio =
                product.1.p50_ms.zip(peer.1.p50_ms).map_or(f64::NAN, |(own, peer)| own / peer);
            writeln!(formatter, "{title}: {ratio:.2} times PostgreSQL's p50")?;
            for (name, distribution) in [product, peer] {
                writeln!(formatter, "  {name:<20} {distribution}")?;
            }
        }
        Ok(())
    }
}

struct Writers<'a> {
    options: &'a PostgresOptions,
    clone: Product,
    has_sync_option: bool,
    serve: Client,
    postgres: Client,
}

/// Fails unless every write is acknowledged, and both systems end with exactly the written rows.
pub fn compare_with_postgres(
    options: &PostgresOptions,
    product: &Product,
) -> Result<PostgresReport> {
    let directories = options.directories.create_directories()?;
    let local =
        options.round_trip_ms.map(|it| Cluster::start_distant(product, &directories, 3, it));
    let local = local.transpose()?;
    let (product, url) = match &local {
        Some((cluster, _)) => (&cluster.client, &cluster.database_url),
        None => (product, options.url.as_ref().context("--url is missing")?),
    };
    let get_path = |name| directories.work.path().join(name);
    // Several hosts may use one primary at the same time.
    let table = format!("writes_{}", get_time());
    let definition = format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY, body TEXT NOT NULL)");
    let address =
        PostgresAddress { url: &options.postgres_url, ca_file: &options.postgres_ca_file };
    let mut postgres = address.connect_to_primary()?;
    query_value(&mut postgres, &definition)?;
    product.execute_command(&["init", convert_path(&get_path("creator"))?])?;
    let creator = product.with_clone_directory(&get_path("creator"));
    creator.execute_command(&["sql", &definition, "--commit", "Create the table"])?;
    creator.execute_command(&["remote", "add", "origin", url])?;
    creator.execute_command(&["push"])?;

    let clone = product.create_clone(url, &get_path("clone"), Some(&get_path("store")))?;
    let start_daemon =
        || Process::spawn(clone.create_command(&["fetch", "--follow"]).stdout(Stdio::null()));
    let mut daemon = options.has_fetch_daemon.then(start_daemon).transpose()?;
    let (_server, config) = start_server(&clone, 1)?;
    let serve = config.connect(NoTls)?;
    let help = Process::spawn_piped(&mut product.create_command(&["sql", "--help"]))?;
    let has_sync_option = String::from_utf8(help.collect_output(&[])?.stdout)?.contains("--sync");
    let mut writers = Writers { options, clone, has_sync_option, serve, postgres };

    let mut durations = METHODS.map(|_| Vec::new());
    let round_count = WARMUP_ROUND_COUNT + u64::from(options.sample_count);
    for round in 0..round_count {
        let (mut methods, mut random) = (METHODS, Random::new(1, Stream::Arrivals, round));
        methods.sort_by_cached_key(|_| random.draw_u64());
        for method in methods {
            let id = 2 * round + u64::from(matches!(method, Method::CommandLine | Method::Psql));
            let sql = format!("INSERT INTO {table} VALUES ({id}, '{id:0100}')");
            sleep_for(options.pause_milliseconds * MILLISECOND)?;
            let start = get_time();
            writers.write_row(method, &sql)?;
            durations[method as usize]
                .extend((round >= WARMUP_ROUND_COUNT).then(|| get_time() - start));
        }
    }
    ensure!(daemon.as_mut().is_none_or(Process::is_running), "`fetch --follow` exited early");

    let query =
        format!("SELECT count(*) || ' ' || sum(id) || ' ' || sum(length(body)) FROM {table}");
    let row_count = 2 * round_count;
    let expected = format!("{row_count} {} {}", row_count * (row_count - 1) / 2, 100 * row_count);
    let final_clone = product.create_clone(url, &get_path("final-clone"), None)?;
    let json = final_clone.query_json(&["sql", &query], COMMAND_TIMEOUT)?;
    let own = get_first_cell(&json).and_then(|cell| cell.as_str()).unwrap_or_default();
    let peer = query_value(&mut writers.postgres, &query)?;
    ensure!(
        own == expected && peer == expected,
        "`{query}` gives {own:?} in a fresh clone and {peer:?} on PostgreSQL; expected {expected:?}"
    );
    query_value(&mut writers.postgres, &format!("DROP TABLE {table}"))?;
    let [serve, postgres_connection, command_line, psql] = durations.map(Distribution::new);
    Ok(PostgresReport { serve, postgres_connection, command_line, psql, has_sync_option })
}

impl Writers<'_> {
    fn write_row(&mut self, method: Method, sql: &str) -> Result<()> {
        let output: SyncOutput = match method {
            Method::PostgresConnection => return query_value(&mut self.postgres, sql).map(drop),
            Method::Psql => return self.run_psql(sql),
            Method::Serve => {
                query_value(&mut self.serve, &format!("{sql}; SELECT anabranch_commit('Write')"))?;
                serde_json::from_str(&query_value(&mut self.serve, "SELECT anabranch_sync()")?)?
            }
            Method::CommandLine if self.has_sync_option => self
                .clone
                .query_json(&["sql", sql, "--commit", "Write", "--sync"], COMMAND_TIMEOUT)?,
            Method::CommandLine => {
                self.clone.execute_command(&["sql", sql, "--commit", "Write"])?;
                self.clone.query_json(&["sync"], COMMAND_TIMEOUT)?
            }
        };
        ensure!(
            output.acknowledged_commits.len() == 1,
            "the sync of one commit reported {output:?}"
        );
        Ok(())
    }

    fn run_psql(&self, sql: &str) -> Result<()> {
        let mut command = Command::new(&self.options.psql);
        command.args(["--no-psqlrc", "--command", sql, &self.options.postgres_url]);
        command
            .env("PGSSLMODE", "verify-full")
            .env("PGSSLROOTCERT", &self.options.postgres_ca_file);
        command.env("PGGSSENCMODE", "disable").stdin(Stdio::null());
        let output = Process::spawn_piped(&mut command)?.collect_output(&[])?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "psql ended with {}: {stderr}", output.status);
        Ok(())
    }
}

/// A primary, and the certificate that its own must be or be signed by.
#[derive(Clone, Copy)]
pub struct PostgresAddress<'a> {
    pub url: &'a str,
    pub ca_file: &'a Path,
}

impl PostgresAddress<'_> {
    /// Connects with TLS, and fails unless a commit waits for one of two standbys to sync its disk.
    #[expect(deprecated, reason = "the product's connections use the same provider")]
    pub fn connect_to_primary(self) -> Result<Client> {
        let Self { url: postgres_url, ca_file: postgres_ca_file } = self;
        let mut roots = RootCertStore::empty();
        let certificate = CertificateDer::from_pem_file(postgres_ca_file);
        roots
            .add(certificate.with_context(|| format!("reading {}", postgres_ca_file.display()))?)?;
        let tls =
            ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
        let client = postgres_url
            .parse::<Config>()?
            .ssl_mode(SslMode::Require)
            .connect(MakeRustlsConnect::new(tls));
        let mut client = client.context("connecting to --postgres-url")?;
        for (query, expected) in [
            ("SHOW fsync", "on"),
            ("SHOW synchronous_commit", "on"),
            ("SHOW synchronous_standby_names", STANDBY_SETTING),
            ("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", "2"),
        ] {
            let actual = query_value(&mut client, query)?;
            ensure!(
                actual == expected,
                "`{query}` gives {actual:?} on PostgreSQL; expected {expected:?}"
            );
        }
        Ok(client)
    }
}

/// Starts `serve` on a loopback port, and returns the settings of a connection to it.
pub fn start_server(clone: &Product, max_connection_count: usize) -> Result<(Process, Config)> {
    #[derive(Deserialize)]
    struct Announcement {
        url: String,
        password: String,
    }
    let mut command = clone.create_command(&["serve", "--listen", "127.0.0.1:0", "--json"]);
    command.args(["--max-connections", &max_connection_count.to_string()]);
    let mut server =
        Process::spawn(command.env_remove("ANABRANCH_SQL_PASSWORD").stdout(Stdio::piped()))?;
    let mut line = String::new();
    BufReader::new(server.child.stdout.as_mut().context("`serve` has no stdout")?)
        .read_line(&mut line)?;
    let Announcement { url, password } =
        serde_json::from_str(&line).with_context(|| format!("`serve` printed {line:?}"))?;
    Ok((server, url.parse::<Config>()?.password(password).clone()))
}

/// Runs `sql` in one round trip. Returns the first cell of its result, or the empty text.
pub fn query_value(client: &mut Client, sql: &str) -> Result<String> {
    let messages = client.simple_query(sql).with_context(|| format!("running `{sql}`"))?;
    let value = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Ok(value.unwrap_or_default().to_owned())
}
