//! `fleet queue`: agents take issues from one queue in priority order, and every answer is checked.

mod agents;
mod check;
mod ledger;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;

use self::agents::{CommandAgent, Statements, WireAgent, run_agent, run_python_agents};
use self::check::{check_claims, format_issue_insert};
use self::ledger::Ledger;
use crate::cluster::Cluster;
use crate::driver::{DirectoryOptions, RunDirectories, join_thread, run_concurrently};
use crate::postgres_peer::{PostgresAddress, query_value, start_server};
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::report::Distribution;
use crate::time::{MILLISECOND, SECOND, convert_to_seconds, sleep_for};

const CREATE_TABLE: &str = "CREATE TABLE issues (
  id BIGINT PRIMARY KEY, priority BIGINT NOT NULL, title TEXT NOT NULL,
  status TEXT NOT NULL DEFAULT 'open', assignee TEXT, claim_count BIGINT NOT NULL DEFAULT 0
);";
const CREATE_INDEX: &str = "CREATE INDEX issues_by_status ON issues (status, priority, id);";
const ROLLOUT: &str = "ALTER TABLE issues ADD COLUMN label TEXT;
UPDATE issues SET label = 'p' || priority;";
const FINAL_QUERY: &str = "SELECT id, assignee, status, claim_count FROM issues ORDER BY id";
const LEADER_DOWNTIME: u64 = SECOND;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Interface {
    /// A process of `sql --on-remote` for each claim
    Command,
    /// Connections to `serve` with `commit_mode = remote`
    Wire,
    /// Threads that call `execute_on_remote`
    Python,
    /// Connections to PostgreSQL that use SKIP LOCKED
    Postgres,
}

#[derive(clap::Args)]
pub struct QueueOptions {
    /// What the agents use
    #[arg(long, default_value = "wire")]
    interface: Interface,
    #[arg(long = "agents", value_name = "N", default_value_t = 200)]
    agent_count: usize,
    #[arg(long = "issues", value_name = "N", default_value_t = 20_000)]
    issue_count: usize,
    /// The clones that the agents are divided among, each with its `serve` or its Python process
    /// [default: one for each agent of the command line, otherwise 1]
    #[arg(long = "clones", value_name = "N")]
    clone_count: Option<usize>,
    /// Make each clone lazy, instead of sharing one store
    #[arg(long = "lazy")]
    is_lazy: bool,
    /// Close each issue with a second write before taking the next
    #[arg(long = "close")]
    closes_issues: bool,
    /// Roll out a migration after a third of the issues, and kill the leader after two thirds
    #[arg(long = "faults", requires = "closes_issues")]
    has_faults: bool,
    /// An interpreter that has the package `anabranch`
    #[arg(long, value_name = "FILE", default_value = "python3")]
    python: PathBuf,
    /// The addresses of the three nodes [default: free loopback ports]
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    addresses: Vec<String>,
    /// PostgreSQL's primary, as for `fleet postgres`
    #[arg(long, value_name = "URL", required_if_eq("interface", "postgres"))]
    postgres_url: Option<String>,
    /// The certificate of that primary
    #[arg(long, value_name = "FILE", required_if_eq("interface", "postgres"))]
    postgres_ca_file: Option<PathBuf>,
    #[command(flatten)]
    directories: DirectoryOptions,
}

#[derive(Serialize)]
pub struct QueueReport {
    claims_per_second: f64,
    /// The attempts that returned no issue, except the last of each agent.
    failed_attempt_count: u64,
    latency: Distribution,
    /// The largest processor time of a node, divided by the number of claims.
    node_microseconds_per_claim: Option<f64>,
}

impl std::fmt::Display for QueueReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { claims_per_second, failed_attempt_count, latency, .. } = self;
        write!(formatter, "{claims_per_second:.0} claims a second; {latency}; ")?;
        if let Some(microseconds) = self.node_microseconds_per_claim {
            write!(formatter, "{microseconds:.0} us of a node each; ")?;
        }
        writeln!(formatter, "{failed_attempt_count} failed attempts")
    }
}

fn create_report(ledger: &Ledger) -> QueueReport {
    let claims = ledger.list_claims();
    let start = claims.iter().map(|claim| claim.start).min().unwrap_or_default();
    let end = claims.iter().map(|claim| claim.end).max().unwrap_or_default();
    QueueReport {
        claims_per_second: claims.len() as f64 / convert_to_seconds(end - start),
        failed_attempt_count: ledger.get_failed_attempt_count(),
        latency: Distribution::new(claims.iter().map(|it| it.end - it.start).collect()),
        node_microseconds_per_claim: None,
    }
}

/// Fails unless each issue was given to one agent, in priority order, and the final rows say so.
pub fn measure_queue(options: &QueueOptions, product: &Product) -> Result<QueueReport> {
    if let (Interface::Postgres, Some(url), Some(ca_file)) =
        (options.interface, &options.postgres_url, &options.postgres_ca_file)
    {
        ensure!(!options.has_faults, "--faults needs an interface of Anabranch");
        return measure_postgres(options, PostgresAddress { url, ca_file });
    }
    let directories = options.directories.create_directories()?;
    let mut cluster = Cluster::start_with_tls(product, &directories, &options.addresses)?;
    let founder = create_database(options, &cluster, &directories)?;
    let clones = create_clones(options, &cluster, &directories)?;
    // The last issues wait for the faults, however long the rollout takes.
    let ledger = Ledger::new(options.has_faults.then_some(options.issue_count * 3 / 4));
    let is_finished = AtomicBool::new(false);
    let start_seconds = cluster.list_cpu_seconds();
    std::thread::scope(|scope| {
        let agents = scope.spawn(|| {
            let result = run_agents(options, &clones, &ledger);
            is_finished.store(true, Ordering::Relaxed);
            result
        });
        let wait_for_claims = |claim_count: usize| {
            while ledger.get_claim_count() < claim_count {
                ensure!(!is_finished.load(Ordering::Relaxed), "the agents have ended early");
                sleep_for(MILLISECOND)?;
            }
            Ok(())
        };
        let mut inject_faults = || {
            wait_for_claims(options.issue_count / 3)?;
            founder.execute_command(&["push", "--upgrade"])?;
            wait_for_claims(options.issue_count * 2 / 3)?;
            let leader = cluster.find_leader()?;
            ledger.remove_claim_limit();
            wait_for_claims(ledger.get_claim_count() + 1)?;
            cluster.nodes[leader].kill_process();
            sleep_for(LEADER_DOWNTIME)?;
            cluster.start_nodes()
        };
        let faults = if options.has_faults { inject_faults() } else { Ok(()) };
        ledger.remove_claim_limit();
        join_thread(agents).and(faults)
    })?;
    let used_seconds = cluster.list_cpu_seconds().into_iter().zip(start_seconds);
    let node_seconds = used_seconds.map(|(end, start)| end - start).fold(0.0, f64::max);

    let path = directories.work.path().join("final-clone");
    let reader = cluster.client.create_clone(&cluster.database_url, &path, None)?;
    let json: Value = reader.query_json(&["sql", FINAL_QUERY], BULK_TIMEOUT)?;
    check_claims(
        options,
        &ledger.list_claims(),
        &serde_json::from_value::<Vec<_>>(json["rows"].clone())?,
    )?;
    let microseconds = node_seconds * SECOND as f64 / options.issue_count as f64;
    let node_microseconds_per_claim = (!options.has_faults).then_some(microseconds);
    Ok(QueueReport { node_microseconds_per_claim, ..create_report(&ledger) })
}

/// Returns the clone that has pushed the issues, and has then applied the rollout locally.
fn create_database(
    options: &QueueOptions,
    cluster: &Cluster,
    directories: &RunDirectories,
) -> Result<Product> {
    let [path, migrations] = ["founder", "migrations"].map(|it| directories.work.path().join(it));
    std::fs::create_dir(&migrations)?;
    std::fs::write(migrations.join("0001_create.sql"), [CREATE_TABLE, CREATE_INDEX].join("\n"))?;
    std::fs::write(migrations.join("0002_label.sql"), ROLLOUT)?;
    cluster.client.execute_command(&["init", convert_path(&path)?])?;
    let (founder, migrations) =
        (cluster.client.with_clone_directory(&path), convert_path(&migrations)?);
    for arguments in [
        &["migrate", "--from", migrations, "--to", "1"][..],
        &["sql", &format_issue_insert(options.issue_count), "--commit", "Add the issues"],
        &["remote", "add", "origin", &cluster.database_url],
        &["push"],
        &["migrate", "--from", migrations],
    ] {
        founder.execute_command(arguments)?;
    }
    Ok(founder)
}

fn create_clones(
    options: &QueueOptions,
    cluster: &Cluster,
    directories: &RunDirectories,
) -> Result<Vec<(PathBuf, Product)>> {
    let default_count =
        if options.interface == Interface::Command { options.agent_count } else { 1 };
    let store = directories.work.path().join("store");
    let storage =
        if options.is_lazy { &["--lazy"][..] } else { &["--store", convert_path(&store)?] };
    let create_clone = |index| {
        let path = directories.work.path().join(format!("clone-{index}"));
        let arguments = [&["clone", &cluster.database_url, convert_path(&path)?], storage].concat();
        cluster.client.execute_command(&arguments)?;
        let clone = cluster.client.with_clone_directory(&path);
        Ok((path, clone))
    };
    (0..options.clone_count.unwrap_or(default_count).max(1)).map(create_clone).collect()
}

fn run_agents(
    options: &QueueOptions,
    clones: &[(PathBuf, Product)],
    ledger: &Ledger,
) -> Result<()> {
    let (statements, indexes) = (&Statements::new(options, ""), 0..options.agent_count);
    match options.interface {
        Interface::Command => run_concurrently(indexes.map(|index| {
            let agent = CommandAgent(clones[index % clones.len()].1.clone());
            move || run_agent(agent, index, statements, ledger)
        })),
        Interface::Python => {
            run_concurrently(clones.iter().enumerate().map(|(first, (directory, clone))| {
                let indexes = Vec::from_iter(indexes.clone().skip(first).step_by(clones.len()));
                move || run_python_agents(options, clone, directory, &indexes, statements, ledger)
            }))
        }
        Interface::Wire | Interface::Postgres => {
            let start = |(_, clone): &(_, Product)| start_server(clone, 2 * options.agent_count);
            let servers = clones.iter().map(start).collect::<Result<Vec<_>>>()?;
            let connect =
                |index: usize| WireAgent::connect_to_serve(&servers[index % servers.len()].1);
            run_wire_agents(indexes.map(connect).collect::<Result<_>>()?, statements, ledger)
        }
    }
}

fn run_wire_agents(agents: Vec<WireAgent>, statements: &Statements, ledger: &Ledger) -> Result<()> {
    let agents = agents.into_iter().enumerate();
    run_concurrently(
        agents.map(|(index, agent)| move || run_agent(agent, index, statements, ledger)),
    )
}

fn measure_postgres(options: &QueueOptions, address: PostgresAddress) -> Result<QueueReport> {
    let mut client = address.connect_to_primary()?;
    // A partial index is PostgreSQL's best one for a queue.
    let index = "CREATE INDEX ON issues (priority, id) WHERE status = 'open'";
    let insert = format_issue_insert(options.issue_count);
    for sql in [CREATE_TABLE, &insert, index, "VACUUM ANALYZE issues", "CHECKPOINT"] {
        query_value(&mut client, sql)?;
    }
    let connect = |_| address.connect_to_primary().map(WireAgent::from_client);
    let agents = (0..options.agent_count).map(connect).collect::<Result<_>>()?;
    let ledger = Ledger::new(None);
    run_wire_agents(agents, &Statements::new(options, " FOR UPDATE SKIP LOCKED"), &ledger)?;
    let rows = query_value(&mut client, &format!("SELECT json_agg(it) FROM ({FINAL_QUERY}) it"))?;
    let rows: Vec<_> = serde_json::from_str(&rows)?;
    query_value(&mut client, "DROP TABLE issues")?;
    check_claims(options, &ledger.list_claims(), &rows).context("PostgreSQL")?;
    Ok(create_report(&ledger))
}
