//! Runs each command of a seeded history in a full clone and in a lazy one, each on a remote of its own.
//!
//! The lazy clone first tries the command with an empty cache and a fault in its first fetch, then in its
//! second, and so on. Each attempt must give the full clone's result, or fail with a typed error and leave
//! the rows and the commits as they were.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_client::{
    ConflictPolicy, Error, ErrorCode, Format, MigrationSource, Options, PushOptions, ResetMode,
    Result, ScriptOptions, Side,
};
use anabranch_protocol::RemoteError;
use anabranch_store::Chunk;
use itertools::Itertools;
use rand::prelude::*;

use super::{create_lazy_clone, remove_cache, start_remote};
use crate::model::lazy::mask_ids;
use crate::model::seeds::{list_seeds, run_seeds};
use crate::support::{Remote, TestClone, format_rows};

const ROW_COUNT: usize = 6000;
const COMMAND_COUNT: usize = 50;
const CLONE_NAMES: [&str; 2] = ["first", "second"];

#[derive(Clone, Debug)]
enum Command {
    Query(String),
    QueryRevision(&'static str, String),
    Write(String),
    WriteAndCommit(String),
    Claim(String),
    Commit,
    Sync(ConflictPolicy),
    Pull(ConflictPolicy),
    Push,
    Resolve(Side),
    Migrate,
    Revert,
    Reset(ResetMode),
    ToggleBranch,
    MergeOtherBranch(ConflictPolicy),
    ReadHistory,
    Export,
    CollectGarbage,
    /// Publishes the next migration.
    Upgrade,
}

fn draw_issue(random: &mut StdRng) -> usize {
    // Two issues are contended. The first has a body that is stored out of line.
    *[1500, 1500, 1500, 4321, random.random_range(1..ROW_COUNT)].choose(random).unwrap()
}

fn draw_write(random: &mut StdRng) -> String {
    let (issue, value) = (draw_issue(random), random.random_range(0..1_000_000));
    match random.random_range(0..16) {
        0..3 | 10.. => format!("UPDATE issues SET title = 't{value}' WHERE id = {issue}"),
        3 => format!(
            "UPDATE issues SET view_count = view_count + 1 WHERE id BETWEEN {issue} AND {issue} + 60"
        ),
        4 => format!(
            "UPDATE issues SET slug = 'new-{}', status = 'closed' WHERE id = {issue}",
            value % 3
        ),
        5 => format!("DELETE FROM issues WHERE id = {issue} AND id <> 1500"),
        6 => format!("INSERT INTO comments VALUES ({}, 'new', {issue})", ROW_COUNT + value),
        7 => format!("UPDATE events SET kind = 'k{value}' WHERE issue_id = {issue}"),
        8 => format!(
            "DELETE FROM events WHERE issue_id = {issue}; INSERT OR IGNORE INTO leases VALUES ({issue})"
        ),
        _ => format!("UPDATE comments SET text = 'c{value}' WHERE issue_id = {issue}"),
    }
}

fn draw_query(random: &mut StdRng) -> String {
    let issue = draw_issue(random);
    match random.random_range(0..5) {
        0 => format!(
            "SELECT id, title, slug, length(body), view_count FROM issues WHERE id = {issue}"
        ),
        1 => format!(
            "SELECT id, title FROM issues WHERE status = 'open' AND priority > {issue} ORDER BY priority LIMIT 5"
        ),
        2 => format!(
            "SELECT sum(view_count), sum(length(body)) FROM issues WHERE id BETWEEN {issue} - 300 AND {issue}"
        ),
        3 => format!(
            "SELECT title, text FROM issues JOIN comments ON issue_id = issues.id WHERE issues.id IN ({issue}, 7) ORDER BY 1, 2"
        ),
        _ => {
            format!("SELECT * FROM events WHERE issue_id <= {issue} ORDER BY issue_id DESC LIMIT 3")
        }
    }
}

/// Prefers the command that a user would run after the error `last_error`.
fn draw_command(random: &mut StdRng, last_error: &str) -> Command {
    let side = *[Side::Ours, Side::Theirs].choose(random).unwrap();
    let policy = if random.random() { ConflictPolicy::Stop } else { ConflictPolicy::Choose(side) };
    match random.random_range(0..100) {
        ..70 if last_error.starts_with("conflict: the merge") => Command::Resolve(side),
        ..50 if last_error.starts_with("schema_version") => Command::Migrate,
        0..5 => Command::Query(draw_query(random)),
        5..8 => Command::Upgrade,
        8..11 => Command::QueryRevision(
            ["HEAD~1", "origin/main"].choose(random).unwrap(),
            draw_query(random),
        ),
        11..24 => Command::Write(draw_write(random)),
        24..44 => Command::WriteAndCommit(draw_write(random)),
        44..50 => Command::Claim(format!(
            "UPDATE issues SET assignee = 'a{}' WHERE id = {} AND assignee IS NULL",
            random.random::<u16>(),
            draw_issue(random)
        )),
        50..54 => Command::Commit,
        54..68 => Command::Sync(policy),
        68..72 => Command::Pull(policy),
        72..74 => Command::Push,
        74..82 => Command::Sync(ConflictPolicy::Stop),
        82..86 => Command::Migrate,
        86..88 => Command::Revert,
        88..90 => {
            Command::Reset(*[ResetMode::Hard, ResetMode::KeepChanges].choose(random).unwrap())
        }
        90..92 => Command::ToggleBranch,
        92..94 => Command::MergeOtherBranch(policy),
        94 => Command::ReadHistory,
        95 => Command::Export,
        96 => Command::CollectGarbage,
        _ => Command::Sync(policy),
    }
}

/// Returns the part of the command's result that does not depend on how often it was attempted.
fn run_command(clone: &TestClone, command: &Command) -> Result<String> {
    let is_on_main = clone.get_status_without_root()?.branch == "main";
    let other_branch = if is_on_main { "topic" } else { "main" };
    let run_script = |sql, commit_message| {
        let report =
            clone.run_script(sql, ScriptOptions { commit_message, ..Default::default() })?;
        Ok(report.changed_row_count.to_string())
    };
    let ignore_result = |result: Result<()>| result.map(|()| String::new());
    match command {
        Command::Query(sql) => Ok(format_rows(&clone.connect_sql()?.query(sql, &[])?)),
        Command::QueryRevision(revision, sql) => {
            Ok(format_rows(&clone.connect_sql_at(revision)?.query(sql, &[])?))
        }
        Command::Write(sql) => run_script(sql, None),
        Command::WriteAndCommit(sql) => run_script(sql, Some("edit")),
        Command::Claim(sql) => Ok(clone.claim(sql)?.changed_row_count.to_string()),
        Command::Commit => Ok(clone.commit("edits")?.is_some().to_string()),
        Command::Sync(policy) => ignore_result(clone.repository.sync(None, *policy).map(drop)),
        Command::Pull(policy) => Ok(format!("{:?}", clone.pull(None, *policy)?.writes)),
        Command::Push => ignore_result(clone.push(PushOptions::default()).map(drop)),
        Command::Resolve(side) => Ok(format!("{:?}", clone.resolve(*side, None, &[])?)),
        // Each migration is an atomic step.
        Command::Migrate => {
            let version = clone.get_status_without_root()?.schema_version;
            let next = Some(anabranch_client::SchemaVersion(version.0 + 1));
            Ok(format!("{:?}", clone.migrate(MigrationSource::Remote, next)?.applied))
        }
        Command::Revert => {
            let commit_count = clone.get_status_without_root()?.commit_count;
            Ok(format!("{:?}", (commit_count > 1).then(|| clone.revert("HEAD")).transpose()?))
        }
        Command::Reset(mode) => {
            let count = clone.get_status_without_root()?.unpushed_commit_count.min(1);
            ignore_result(clone.reset(&format!("HEAD~{count}"), *mode))
        }
        Command::ToggleBranch => ignore_result(match clone.list_branches()?.len() {
            1 => clone.create_branch(other_branch, None, true),
            _ => clone.switch_branch(other_branch),
        }),
        Command::MergeOtherBranch(policy) => {
            Ok(format!("{:?}", clone.merge(other_branch, *policy)?))
        }
        Command::ReadHistory => {
            let messages: Vec<_> =
                clone.read_log(None)?.map_ok(|it| it.message.len()).try_collect()?;
            let differences: Vec<_> =
                clone.read_diff(Some("HEAD~1"), None, Some("comments"))?.take(3).try_collect()?;
            Ok(format!("{messages:?} {differences:?}"))
        }
        Command::Export => {
            let mut output = Vec::new();
            clone.export_rows("comments", None, &mut output, Format::Csv)?;
            Ok(format!("{:?}", &Chunk::new(&[], &output).hash().0))
        }
        Command::CollectGarbage => ignore_result(clone.collect_garbage(false).map(drop)),
        Command::Upgrade => Ok(String::new()),
    }
}

fn format_result(result: Result<String>) -> String {
    mask_ids(&result.unwrap_or_else(|error| format!("{}: {error}", error.get_code())))
}

/// Returns what a failed attempt must not change.
fn describe_rows(clone: &TestClone) -> String {
    let status = clone.get_status().unwrap();
    let leases = clone.query("SELECT * FROM leases");
    let root_hash = status.root_hash.0;
    format!("{} {root_hash:?} {} {} {leases}", status.branch, status.commit_count, status.is_dirty)
}

fn describe_clone(clone: &TestClone) -> String {
    let unpushed_count = clone.count_unpushed();
    let conflicts = mask_ids(&format!("{:?}", clone.list_conflicts().unwrap()));
    format!("{} {unpushed_count} {conflicts}", describe_rows(clone))
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Failure,
    /// One byte of each chunk of the reply changes.
    Corruption,
}

/// Returns options with which the fetch `fault_index` has `fault`, and the number of fetches so far.
fn inject_fault(remote: &Remote, fault: Fault, fault_index: usize) -> (Options, Arc<AtomicUsize>) {
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&fetch_count);
    let filter_reply = move |chunks: &mut Vec<Chunk>, is_required: bool| {
        // What is sent in advance always has the fault, so the command must fetch it.
        if is_required && counter.fetch_add(1, Ordering::Relaxed) != fault_index {
            return Ok(());
        }
        if matches!(fault, Fault::Failure) || chunks.is_empty() {
            return Err(RemoteError::new(ErrorCode::Unavailable, "injected"));
        }
        for chunk in chunks {
            let mut bytes = chunk.bytes().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            *chunk = Chunk::from_bytes(bytes.into()).unwrap();
        }
        Ok(())
    };
    (Options { reply_filter: Some(Arc::new(filter_reply)), ..remote.get_options() }, fetch_count)
}

/// Runs `command` with `fault` in each fetch in turn, until an attempt gives a result. Returns that, and the
/// number of failed attempts.
fn run_with_faults(
    remote: &Remote,
    name: &str,
    command: &Command,
    fault: Fault,
) -> Result<(String, usize), String> {
    let open_clone = || remote.open_clone(name, remote.get_options());
    let rows = describe_rows(&open_clone());
    for fault_index in 0.. {
        remove_cache(&open_clone());
        let (options, fetch_count) = inject_fault(remote, fault, fault_index);
        let error = match run_command(&remote.open_clone(name, options), command) {
            Err(error) if error.to_string().contains("cannot fetch data") => error,
            result => return Ok((format_result(result), fault_index)),
        };
        let is_typed =
            error.get_code() == ErrorCode::NotCached || matches!(error, Error::InDoubt(_));
        if !is_typed || fetch_count.load(Ordering::Relaxed) <= fault_index {
            return Err(format!("unexpected error: {}: {error}", error.get_code()));
        }
        let clone = open_clone();
        // The remote has decided a claim, so it is settled instead of repeated.
        if clone.get_status().unwrap().claim_in_doubt.is_some() {
            return Ok((IN_DOUBT.into(), fault_index));
        }
        // A sync stores its resolution before it pushes that, and a stale claim pulls.
        let has_steps =
            matches!(command, Command::Sync(ConflictPolicy::Choose(_)) | Command::Claim(_));
        if describe_rows(&clone) != rows && !has_steps {
            return Err(format!("partial change: after a fault in fetch {fault_index}: {error}"));
        }
    }
    unreachable!()
}

const IN_DOUBT: &str = "in doubt";

fn run_history(seed: u64) -> Result<crate::model::Counts, String> {
    let (mut random, mut counts) = (StdRng::seed_from_u64(seed), crate::model::Counts::new());
    let remotes = [start_remote(ROW_COUNT), start_remote(ROW_COUNT).with_restricted_token()];
    let [full_remote, lazy_remote] = &remotes;
    let full_clones = CLONE_NAMES.map(|name| full_remote.create_clone(name));
    drop(CLONE_NAMES.map(|name| create_lazy_clone(lazy_remote, name)));
    let (mut version, mut transcript) = (1, Vec::new());
    let mut last_results = CLONE_NAMES.map(|_| String::new());
    for _ in 0..COMMAND_COUNT {
        let index = random.random_range(0..CLONE_NAMES.len());
        let command = draw_command(&mut random, &last_results[index]);
        let (full, name) = (&full_clones[index], CLONE_NAMES[index]);
        let fault = *[Fault::Failure, Fault::Corruption].choose(&mut random).unwrap();
        if matches!(command, Command::Upgrade) && version < 3 {
            version += 1;
            remotes.iter().for_each(|remote| drop(remote.upgrade_to(version)));
        }
        let mut expected = format_result(run_command(full, &command));
        transcript.push(format!("{name}: {command:?} with {fault:?} gives {expected:.200}"));
        last_results[index].clone_from(&expected);
        let add_transcript = |failure| format!("{failure}\n{}", transcript.join("\n"));
        let (mut actual, fault_count) =
            run_with_faults(lazy_remote, name, &command, fault).map_err(add_transcript)?;
        let lazy = lazy_remote.open_clone(name, lazy_remote.get_options());
        if actual == IN_DOUBT {
            [expected, actual] = [full, &lazy]
                .map(|it| format_result(run_command(it, &Command::Sync(ConflictPolicy::Stop))));
        }
        let [expected, actual] = [(expected, full), (actual, &lazy)]
            .map(|(result, clone)| format!("{result}\n{}", describe_clone(clone)));
        if actual != expected {
            return Err(add_transcript(format!(
                "difference: expected\n{expected}\nbut got\n{actual}"
            )));
        }
        lazy.verify().map_err(|error| add_transcript(format!("damage: {error}")))?;
        let kind = format!("{command:?}").split('(').next().unwrap().to_owned();
        *counts.entry(format!("faults in {kind}")).or_default() += fault_count;
        *counts.entry("states with conflicts".into()).or_default() +=
            usize::from(!lazy.list_conflicts().unwrap().is_empty());
    }
    // A complete clone has the same rows and work.
    for (full, name) in full_clones.iter().zip(CLONE_NAMES) {
        let lazy = lazy_remote.open_clone(name, lazy_remote.get_options());
        let result = lazy.fetch_complete().and_then(|_| lazy.verify());
        let is_equal = result
            .as_ref()
            .is_ok_and(|it| !it.is_partial && describe_rows(&lazy) == describe_rows(full));
        if !is_equal {
            return Err(format!("incomplete clone: {name}: {result:?}\n{}", transcript.join("\n")));
        }
    }
    Ok(counts)
}

#[test]
fn fault_in_each_fetch_gives_the_result_of_a_full_clone_or_a_typed_error() {
    run_seeds(list_seeds("ANABRANCH_LAZY_SEEDS", 0..12, &[]), run_history);
}
