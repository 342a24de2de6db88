//! `fleet conflicts`: syncs with and without a conflict, and many clones that write one cell.
//!
//! The measured clones share a store, and reach the nodes with TLS through a delaying proxy. In each round
//! a rival writes a backlog of ordinary commits and one side of each conflict. Then each clone commits and
//! syncs in turn. Every report and every contested cell is checked.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;

use crate::cluster::Cluster;
use crate::dataset::{Dataset, IssueId};
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, run_concurrently};
use crate::faults::shim::{ShimControl, build_shim};
use crate::process::Process;
use crate::product::{BULK_TIMEOUT, Product, Response, convert_path, get_first_cell};
use crate::report::Distribution;
use crate::sandboxes::link::DelayedLink;
use crate::time::{MILLISECOND, sleep_for};
use crate::workload::Workload;
use crate::workload::edit::EditBuilder;

/// In the fleet's workload, the first writer of a contested cell syncs this long before the second.
const RIVAL_LEAD_TIME: u64 = 500 * MILLISECOND;
const TIME: &str = "'2020-01-01'";

#[derive(clap::Args)]
pub struct ConflictOptions {
    /// Rows in the database
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Clones on the measured store. Each syncs once in a round
    #[arg(long = "clones", value_name = "N", default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..))]
    clone_count: u32,
    /// Rounds of single syncs
    #[arg(long = "rounds", value_name = "N", default_value_t = 20)]
    round_count: u32,
    /// Ordinary commits between two syncs of a clone
    #[arg(long = "backlog", value_name = "COMMITS", default_value_t = 3400)]
    backlog_count: u32,
    /// Rounds in which all clones write one cell, and sync at once with `--on-conflict ours`
    #[arg(long = "contended-rounds", value_name = "N", default_value_t = 10)]
    contended_round_count: u32,
    /// The round trip between the measured clones and a node
    #[arg(long = "round-trip", value_name = "MILLISECONDS", default_value_t = 3)]
    round_trip_ms: u64,
    /// Start `fetch --follow` on the store, for a release that does not start it
    #[arg(long = "follow")]
    starts_daemon: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

/// What a measured sync meets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Case {
    NoPolicy,
    NoConflict,
    CellOurs,
    CellTheirs,
    /// Both sides insert one key.
    Insert,
    /// The clone refers to a row that the rival deletes. Only the clone can resolve that.
    Reference,
    /// Without a conflict, the clone merges an uncommitted change with the pulled commits.
    Uncommitted,
}

/// The SQL of one measured sync.
struct Statements {
    rival_sql: Option<String>,
    clone_sql: String,
    /// Returns the name of the side whose write stands.
    query: String,
}

impl Case {
    const ALL: [Self; 7] = [
        Self::NoPolicy,
        Self::NoConflict,
        Self::CellOurs,
        Self::CellTheirs,
        Self::Insert,
        Self::Reference,
        Self::Uncommitted,
    ];

    fn get_policy(self) -> &'static str {
        match self {
            Self::NoPolicy | Self::Uncommitted => "stop",
            Self::CellTheirs => "theirs",
            Self::NoConflict | Self::CellOurs | Self::Insert | Self::Reference => "ours",
        }
    }

    /// Returns the SQL for the row with `index`, in which the clone writes `value`.
    fn format_statements(self, index: u64, value: &str) -> Statements {
        let id = IssueId(index);
        let update =
            |value| format!("UPDATE issues SET description = '{value}' WHERE id = '{id}';");
        let insert = |value| {
            format!("INSERT INTO events VALUES ('{id}', '{id}', '', '', NULL, '{value}', {TIME});")
        };
        match self {
            Self::Insert => Statements {
                rival_sql: Some(insert("rival")),
                clone_sql: insert(value),
                query: format!("SELECT new_value FROM events WHERE id = '{id}'"),
            },
            Self::Reference => Statements {
                rival_sql: Some(format!("DELETE FROM issues WHERE id = 'parent-{index}';")),
                clone_sql: format!(
                    "INSERT INTO comments (issue_id, author, body, created_at) VALUES ('parent-{index}', '', '{value}', {TIME});"
                ),
                query: format!(
                    "SELECT body FROM comments JOIN issues ON issues.id = issue_id WHERE issue_id = 'parent-{index}'"
                ),
            },
            _ => Statements {
                rival_sql: matches!(self, Self::CellOurs | Self::CellTheirs)
                    .then(|| update("rival")),
                clone_sql: update(value),
                query: format!("SELECT description FROM issues WHERE id = '{id}'"),
            },
        }
    }
}

#[derive(Default)]
struct Samples {
    durations: Vec<u64>,
    push_count: f64,
    failure_count: u64,
}

#[derive(Serialize)]
struct CaseReport {
    latency: Distribution,
    pushes_per_sync: f64,
    /// The syncs that stopped with a conflict.
    failure_count: u64,
}

impl From<Samples> for CaseReport {
    fn from(Samples { durations, push_count, failure_count }: Samples) -> Self {
        let pushes_per_sync = push_count / durations.len().max(1) as f64;
        Self { latency: Distribution::new(durations), pushes_per_sync, failure_count }
    }
}

#[derive(Serialize)]
pub struct ConflictReport {
    cases: BTreeMap<Case, CaseReport>,
    contended: CaseReport,
}

impl std::fmt::Display for ConflictReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let base_ms = self.cases.get(&Case::NoPolicy).and_then(|it| it.latency.p50_ms);
        for (case, CaseReport { latency, pushes_per_sync, .. }) in &self.cases {
            let ratio = latency.p50_ms.unwrap_or(f64::NAN) / base_ms.unwrap_or(f64::NAN);
            writeln!(
                formatter,
                "{case:?}: {latency}; ratio {ratio:.2}; {pushes_per_sync:.2} pushes"
            )?;
        }
        let CaseReport { latency, pushes_per_sync, failure_count } = &self.contended;
        writeln!(
            formatter,
            "One cell: {latency}; {pushes_per_sync:.2} pushes; {failure_count} failed"
        )
    }
}

struct Benchmark<'a> {
    options: &'a ConflictOptions,
    cluster: &'a Cluster,
    workload: Workload,
    dataset: Dataset,
    rival: Product,
    clones: Vec<Product>,
    script_path: PathBuf,
}

pub fn measure_conflicts(options: &ConflictOptions, product: &Product) -> Result<ConflictReport> {
    let workload = Workload::new_small(options.row_count, options.clone_count + 1, 1, options.seed);
    workload.validate()?;
    let dataset = workload.create_dataset();
    let sync_count = u64::from(options.round_count) * u64::from(options.clone_count);
    ensure!(
        sync_count < dataset.issue_count,
        "--rows has fewer issues than the {sync_count} syncs"
    );

    let directories = options.directories.create_directories()?;
    let (cluster, directory) =
        (Cluster::start_with_tls(product, &directories, &[])?, directories.work.path());
    let url = &cluster.database_url;
    load_database(&cluster.client, &workload, url, directory, Progress::start())?;
    let rival = cluster.client.create_clone(url, &directory.join("rival"), None)?;
    let parent_insert = format!(
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {sync_count}) \
         INSERT INTO issues (id, title, description, priority, created_at, updated_at) \
         SELECT 'parent-' || n, '', '', 0, {TIME}, {TIME} FROM series"
    );
    rival.execute_command(&["sql", &parent_insert, "--commit", "Add the parents", "--sync"])?;
    let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.description.address));
    let link = DelayedLink::start(&addresses, Duration::from_millis(options.round_trip_ms))?;
    let control = ShimControl::create(directory.join("shim-control"))?;
    let variables = control.list_variables(&build_shim(directory)?, &link.port_map);
    let distant =
        cluster.client.with_variables(variables.into_iter().filter(|_| options.round_trip_ms > 0));
    let store = directory.join("store");
    let create_clone =
        |index| distant.create_clone(url, &directory.join(format!("clone-{index}")), Some(&store));
    let clones: Vec<_> = (0..options.clone_count).map(create_clone).collect::<Result<_>>()?;
    let mut follow = clones[0].create_command(&["fetch", "--follow"]);
    let _daemon =
        options.starts_daemon.then(|| Process::spawn(follow.stdout(Stdio::null()))).transpose()?;
    let benchmark = Benchmark {
        options,
        cluster: &cluster,
        workload,
        dataset,
        rival,
        clones,
        script_path: directory.join("backlog.sql"),
    };

    let (mut cases, mut contended) = (BTreeMap::new(), Samples::default());
    for round in 0..options.round_count {
        benchmark.run_round(round, &mut cases)?;
    }
    for round in 0..options.contended_round_count {
        benchmark.run_contended_round(round, &mut contended)?;
    }
    let cases = cases.into_iter().map(|(case, samples)| (case, samples.into())).collect();
    Ok(ConflictReport { cases, contended: contended.into() })
}

fn run_sync(clone: &Product, policy: &str) -> Result<Response> {
    clone.run_command(&["sync", "--on-conflict", policy], BULK_TIMEOUT, None)
}

/// Returns the commits of the writes that the output `json` lists as discarded.
fn list_discarded_commits(json: &Value) -> impl Iterator<Item = &Value> {
    json["discarded_writes"].as_array().into_iter().flatten().map(|write| &write["commit"])
}

fn require_cell(clone: &Product, query: &str, expected: &str) -> Result<()> {
    let rows = clone.query_json(&["sql", query], BULK_TIMEOUT)?;
    let is_expected = get_first_cell(&rows).is_some_and(|cell| cell == expected);
    ensure!(is_expected, "{query} returned {rows}, expected {expected}");
    Ok(())
}

impl Benchmark<'_> {
    fn count_pushes(&self) -> Result<f64> {
        self.cluster.nodes.iter().map(|node| node.read_metric("pushes_total")).sum()
    }

    fn create_edit_sql(&self, agent: u32, sequence: u32) -> String {
        let offset = u64::from(sequence) * 180 * MILLISECOND;
        EditBuilder::new(&self.workload, &self.dataset, (agent, sequence), 1, offset)
            .build_ordinary()
            .sql
    }

    /// Commits an ordinary edit of `agent` together with `statement`, and returns the commit's ID.
    fn commit_edit(&self, agent: u32, sequence: u32, statement: &str) -> Result<Value> {
        let sql = self.create_edit_sql(agent, sequence) + statement;
        let arguments = ["sql", &sql, "--commit", "Edit"];
        Ok(self.clones[agent as usize].query_json::<Value>(&arguments, BULK_TIMEOUT)?["commit"]
            .take())
    }

    fn run_round(&self, round: u32, cases: &mut BTreeMap<Case, Samples>) -> Result<()> {
        let ConflictOptions { clone_count, backlog_count, .. } = *self.options;
        let plans = Vec::from_iter((0..clone_count).map(|agent| {
            let case = Case::ALL[(round + agent) as usize % Case::ALL.len()];
            (
                agent,
                case,
                case.format_statements(u64::from(round * clone_count + agent) + 1, "clone"),
            )
        }));
        let sequences = round * backlog_count + 1..=(round + 1) * backlog_count;
        let backlog = sequences.map(|sequence| self.create_edit_sql(clone_count, sequence));
        let contested = plans.iter().filter_map(|(_, _, it)| it.rival_sql.clone());
        let script =
            backlog.chain(contested).map(|sql| sql + "SELECT anabranch_commit('Rival');\n");
        std::fs::write(&self.script_path, String::from_iter(script))?;
        self.rival.execute_command(&["pull"])?;
        self.rival.execute_command(&["sql", "-f", convert_path(&self.script_path)?])?;
        self.rival.execute_command(&["push"])?;
        sleep_for(RIVAL_LEAD_TIME)?;

        for (agent, case, Statements { rival_sql, clone_sql, query }) in plans {
            let (clone, has_conflict) = (&self.clones[agent as usize], rival_sql.is_some());
            let is_committed = case != Case::Uncommitted;
            let commit =
                self.commit_edit(agent, round + 1, if is_committed { &clone_sql } else { "" })?;
            if !is_committed {
                clone.execute_command(&["sql", &clone_sql])?;
            }
            let earlier_push_count = self.count_pushes()?;
            let Response { start, end, outcome, json, .. } = run_sync(clone, case.get_policy())?;
            let discarded = Vec::from_iter(list_discarded_commits(&json));
            ensure!(
                outcome.is_success()
                    && json["resolved_conflict_count"] == u64::from(has_conflict)
                    && discarded.len() == usize::from(has_conflict)
                    && discarded.contains(&&commit) == (case == Case::CellTheirs),
                "a sync of the case {case:?} returned {json}"
            );
            require_cell(clone, &query, if case == Case::CellTheirs { "rival" } else { "clone" })?;
            let samples = cases.entry(case).or_default();
            samples.durations.push(end - start);
            samples.push_count += self.count_pushes()? - earlier_push_count;
        }
        Ok(())
    }

    /// The cell must end with the only write that no sync lists as discarded.
    fn run_contended_round(&self, round: u32, samples: &mut Samples) -> Result<()> {
        let mut writes = Vec::new();
        self.clones.iter().try_for_each(|clone| clone.execute_command(&["pull"]))?;
        for agent in 0..self.options.clone_count {
            let value = format!("round {round} of clone {agent}");
            let statements = Case::CellOurs.format_statements(0, &value);
            let sequence = self.options.round_count + round + 1;
            writes.push((self.commit_edit(agent, sequence, &statements.clone_sql)?, value));
        }
        let (earlier_push_count, responses) = (self.count_pushes()?, Mutex::new(Vec::new()));
        let add_response = |response| responses.lock().push(response);
        run_concurrently(self.clones.iter().map(|it| || run_sync(it, "ours").map(add_response)))?;
        samples.push_count += self.count_pushes()? - earlier_push_count;
        let responses = responses.into_inner();
        samples.durations.extend(responses.iter().map(|it| it.end - it.start));
        if let Some(failed) =
            responses.iter().find(|it| !it.outcome.is_success() && !it.outcome.is_conflict())
        {
            anyhow::bail!("a contended sync returned {}", failed.json);
        }
        let failure_count = responses.iter().filter(|it| it.outcome.is_conflict()).count();
        samples.failure_count += failure_count as u64;
        if failure_count > 0 {
            return self
                .clones
                .iter()
                .try_for_each(|it| it.execute_command(&["sync", "--on-conflict", "theirs"]));
        }
        let discarded: HashSet<_> =
            responses.iter().flat_map(|it| list_discarded_commits(&it.json)).collect();
        writes.retain(|(commit, _)| !discarded.contains(commit));
        ensure!(writes.len() == 1, "no sync has discarded these writes of one cell: {writes:?}");
        self.rival.execute_command(&["pull"])?;
        require_cell(&self.rival, &Case::CellOurs.format_statements(0, "").query, &writes[0].1)
    }
}
