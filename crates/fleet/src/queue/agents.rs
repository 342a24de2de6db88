//! The agent of the queue, for each interface. `agents.py` has the same loop.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use postgres::{Client, Config, NoTls, Statement};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::check::{Claim, format_agent_name};
use super::{Ledger, QueueOptions};
use crate::process::Process;
use crate::product::{Product, get_first_cell};
use crate::record::Outcome;
use crate::time::{MILLISECOND, SECOND, check_interrupt, get_time, retry_until};

const COMMAND_TIMEOUT: u64 = 300 * SECOND;
const RECOVERY_TIMEOUT: u64 = 120 * SECOND;
const RECOVERY_INTERVAL: u64 = 50 * MILLISECOND;
/// A changed schema, an unavailable remote, a request in doubt, and its refusal of other requests.
const RECOVERABLE_SQLSTATES: [&str; 4] = ["VC001", "VC003", "08007", "55000"];

#[derive(Serialize)]
pub struct Statements {
    /// `$1` is the agent's name.
    take: String,
    /// `$1` is the issue's ID.
    close: Option<&'static str>,
    /// Finds the issue that the agent named `$1` has taken and not closed.
    find_own: &'static str,
}

impl Statements {
    pub fn new(options: &QueueOptions, locking_clause: &str) -> Self {
        let take = format!(
            "UPDATE issues SET status = 'claimed', assignee = $1, claim_count = claim_count + 1
             WHERE id = (
               SELECT id FROM issues WHERE status = 'open' ORDER BY priority, id LIMIT 1{locking_clause}
             ) RETURNING id"
        );
        Self {
            take,
            close: options
                .closes_issues
                .then_some("UPDATE issues SET status = 'closed' WHERE id = $1"),
            find_own: "SELECT id FROM issues WHERE status = 'claimed' AND assignee = $1",
        }
    }
}

/// The result of an attempt that a rollout or a failure of the remote may interrupt.
pub enum Attempt<T> {
    Done(T),
    Interrupted,
}

pub trait Agent {
    /// Returns the ID of the issue that `sql` has taken, unless the queue is empty.
    fn take_issue(&mut self, sql: &str, name: &str) -> Result<Attempt<Option<i64>>>;

    fn close_issue(&mut self, sql: &str, id: i64) -> Result<Attempt<()>>;

    /// Migrates and syncs, and then returns the ID that the query `sql` finds.
    fn recover(&mut self, sql: &str, name: &str) -> Result<Option<i64>>;
}

/// Takes issues until the queue is empty.
pub fn run_agent(
    mut agent: impl Agent,
    index: usize,
    statements: &Statements,
    ledger: &Ledger,
) -> Result<()> {
    let name = format_agent_name(index);
    let recover = |agent: &mut dyn Agent| {
        ensure!(statements.close.is_some(), "an attempt of {name} failed without a fault");
        ledger.add_failed_attempt();
        let find_own = || agent.recover(statements.find_own, &name);
        retry_until(get_time() + RECOVERY_TIMEOUT, RECOVERY_INTERVAL, find_own)
    };
    loop {
        check_interrupt()?;
        let start = get_time();
        let id = match agent.take_issue(&statements.take, &name)? {
            Attempt::Done(Some(id)) => id,
            Attempt::Done(None) => return Ok(()),
            Attempt::Interrupted if let Some(id) = recover(&mut agent)? => id,
            Attempt::Interrupted => continue,
        };
        ledger.add_claim(Claim { agent: index, id, start, end: get_time() });
        while let Some(sql) = statements.close
            && let Attempt::Interrupted = agent.close_issue(sql, id)?
            && recover(&mut agent)?.is_some()
        {}
    }
}

/// It closes an issue with an ordinary commit, so a rollout makes some of those late.
pub struct CommandAgent(pub Product);

impl CommandAgent {
    fn run_command(&self, arguments: &[&str]) -> Result<Attempt<Value>> {
        let response = self.0.run_command(arguments, COMMAND_TIMEOUT, None)?;
        match response.outcome {
            Outcome::Success => Ok(Attempt::Done(response.json)),
            Outcome::Error { status: 3, code, .. } if code == "row_count_mismatch" => {
                Ok(Attempt::Done(Value::Null))
            }
            Outcome::Error { status: 4..=6, .. } => Ok(Attempt::Interrupted),
            outcome => bail!("`anabranch {}` failed: {outcome:?}", arguments.join(" ")),
        }
    }
}

impl Agent for CommandAgent {
    fn take_issue(&mut self, sql: &str, name: &str) -> Result<Attempt<Option<i64>>> {
        let options = ["--commit", "Take an issue", "--on-remote", "--expect-rows", "1"];
        Ok(match self.run_command(&[&["sql", sql, "--param", name][..], &options].concat())? {
            Attempt::Done(json) => Attempt::Done(get_first_cell(&json).and_then(Value::as_i64)),
            Attempt::Interrupted => Attempt::Interrupted,
        })
    }

    fn close_issue(&mut self, sql: &str, id: i64) -> Result<Attempt<()>> {
        let arguments = ["sql", sql, "--param", &id.to_string(), "--commit", "Close", "--sync"];
        Ok(match self.run_command(&arguments)? {
            Attempt::Done(_) => Attempt::Done(()),
            Attempt::Interrupted => Attempt::Interrupted,
        })
    }

    fn recover(&mut self, sql: &str, name: &str) -> Result<Option<i64>> {
        self.0.query_json::<Value>(&["sync", "--migrate"], COMMAND_TIMEOUT)?;
        let json = self.0.query_json(&["sql", sql, "--param", name], COMMAND_TIMEOUT)?;
        Ok(get_first_cell(&json).and_then(Value::as_i64))
    }
}

pub struct WireAgent {
    client: Client,
    /// Absent for PostgreSQL, where nothing interrupts an attempt.
    config: Option<Config>,
    prepared: HashMap<String, Statement>,
}

impl WireAgent {
    pub fn from_client(client: Client) -> Self {
        Self { client, config: None, prepared: HashMap::new() }
    }

    pub fn connect_to_serve(config: &Config) -> Result<Self> {
        let mut config = config.clone();
        let client = config.options("-c commit_mode=remote").connect(NoTls)?;
        Ok(Self { config: Some(config), ..Self::from_client(client) })
    }

    fn query_id(
        &mut self,
        sql: &str,
        parameter: &(dyn postgres::types::ToSql + Sync),
    ) -> Result<Option<i64>, postgres::Error> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql.to_owned(), self.client.prepare(sql)?);
        }
        Ok(self.client.query_opt(&self.prepared[sql], &[parameter])?.map(|row| row.get(0)))
    }

    fn classify_result<T>(result: Result<T, postgres::Error>) -> Result<Attempt<T>> {
        match result {
            Ok(value) => Ok(Attempt::Done(value)),
            Err(error)
                if error.code().is_some_and(|it| RECOVERABLE_SQLSTATES.contains(&it.code())) =>
            {
                Ok(Attempt::Interrupted)
            }
            Err(error) => Err(error.into()),
        }
    }
}

impl Agent for WireAgent {
    fn take_issue(&mut self, sql: &str, name: &str) -> Result<Attempt<Option<i64>>> {
        Self::classify_result(self.query_id(sql, &name))
    }

    fn close_issue(&mut self, sql: &str, id: i64) -> Result<Attempt<()>> {
        Self::classify_result(self.query_id(sql, &id).map(drop))
    }

    fn recover(&mut self, sql: &str, name: &str) -> Result<Option<i64>> {
        *self = Self::connect_to_serve(self.config.as_ref().context("PostgreSQL has failed")?)?;
        self.client.batch_execute("SELECT anabranch_migrate()")?;
        self.client.batch_execute("SELECT anabranch_sync()")?;
        Ok(self.query_id(sql, &name)?)
    }
}

/// Runs the agents with `indexes` as the threads of one Python process on the clone in `directory`.
pub fn run_python_agents(
    options: &QueueOptions,
    clone: &Product,
    directory: &Path,
    indexes: &[usize],
    statements: &Statements,
    ledger: &Ledger,
) -> Result<()> {
    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Event {
        Claim(Claim),
        FailedAttempt,
    }
    let agents = Vec::from_iter(indexes.iter().map(|&index| (index, format_agent_name(index))));
    let settings = json!({"directory": directory, "agents": agents, "statements": statements});
    let mut command = Command::new(&options.python);
    command.args(["-c", include_str!("agents.py"), &settings.to_string()]);
    let mut process =
        Process::spawn(command.envs(clone.environment.clone()).stdout(Stdio::piped()))?;
    for line in BufReader::new(process.child.stdout.take().context("Python has no stdout")?).lines()
    {
        match serde_json::from_str(&line?)? {
            Event::Claim(claim) => ledger.add_claim(claim),
            Event::FailedAttempt => ledger.add_failed_attempt(),
        }
    }
    let status = process.wait_for_exit()?;
    ensure!(status.success(), "the Python agents ended with {status}");
    Ok(())
}
