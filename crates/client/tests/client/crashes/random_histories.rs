//! Random sequences of operations and faults on the clones of one host.
//!
//! Each *write* has a number and changes several tables in a way that conflicts with no other. A
//! write must be whole wherever it is visible, must stay visible unless the user discards it, and
//! must reach the remote exactly once. `HISTORY_SEEDS=START..END` selects other histories.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use anabranch_client::{
    ConflictPolicy, Connection, ErrorCode, MigrationSource, PushOptions, Repository, ResetMode,
    Result, SchemaVersion, ScriptOptions, UpgradeMode,
};
use anabranch_store::FileSystem;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::checker::map_in_parallel;
use super::host::{Fault, Host, NEIGHBOR};
use crate::support::{Remote, SWITCH, TRACKER_ROWS, TestClone, format_event_insert, format_rows};

const CLONES: [&str; 3] = [NEIGHBOR, "/second", "/third"];
/// Resets onto a pulled and an own bulk commit, and an abort after a commit with stashed changes.
const REGRESSION_SEEDS: [u64; 3] = [1155, 1805, 1390];
const OPERATION_COUNT: u32 = 60;
/// A write with this many more rows is stored as a pair of trees.
const BULK_ROW_COUNT: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Write,
    WriteAndCommit,
    BulkWrite,
    Claim,
    WriteOnBranchAndMerge,
    Commit,
    Amend,
    DiscardChanges,
    Push,
    Stage,
    Upgrade,
    Pull,
    Sync,
    Fetch,
    Prepare,
    MigrateFromFiles,
    MigrateFromRemote,
    Abort,
    ResetToOlderCommit,
    CloneAgain,
    CollectGarbage,
    DeleteStoreAndRepair,
}

const WEIGHTS: [(Operation, u32); 22] = [
    (Operation::Write, 20),
    (Operation::WriteAndCommit, 30),
    (Operation::BulkWrite, 5),
    (Operation::Claim, 8),
    (Operation::WriteOnBranchAndMerge, 4),
    (Operation::Commit, 8),
    (Operation::Amend, 6),
    (Operation::DiscardChanges, 3),
    (Operation::Push, 10),
    (Operation::Stage, 2),
    (Operation::Upgrade, 6),
    (Operation::Pull, 16),
    (Operation::Sync, 24),
    (Operation::Fetch, 4),
    (Operation::Prepare, 2),
    (Operation::MigrateFromFiles, 6),
    (Operation::MigrateFromRemote, 8),
    (Operation::Abort, 3),
    (Operation::ResetToOlderCommit, 4),
    (Operation::CloneAgain, 3),
    (Operation::CollectGarbage, 20),
    (Operation::DeleteStoreAndRepair, 5),
];

type Writes = BTreeSet<u32>;

fn format_write(number: u32, version: SchemaVersion, is_bulk: bool) -> String {
    let (key_column, key) = if version.0 == 1 { ("id,", "'w' || n,") } else { ("", "") };
    let counter = if version.0 == 3 { ", comment_count = comment_count + 1" } else { "" };
    let first = number * 100_000;
    let last = first + if is_bulk { BULK_ROW_COUNT } else { 0 };
    format!(
        "INSERT INTO comments VALUES ('{number}', 'a');
         UPDATE issues SET view_count = view_count + 1 {counter} WHERE id = 'a';
         DELETE FROM events WHERE kind = 'k{number}1';
         UPDATE events SET issue_id = 'edited' WHERE kind = 'k{number}2';
         INSERT INTO events ({key_column} issue_id, kind) WITH RECURSIVE series (n) AS
           (SELECT {first} UNION ALL SELECT n + 1 FROM series WHERE n < {last})
         SELECT {key} iif(n = {first}, 'inserted', 'bulk'), 'w' || n FROM series"
    )
}

/// Returns the writes that `connection` sees, after checking that each is whole and there once.
fn read_writes(mut connection: Connection, event_count: usize) -> Writes {
    let counter =
        if connection.get_schema_version().0 == 3 { "comment_count" } else { "view_count" };
    let mut query = |sql: &str| format_rows(&connection.query(sql, &[]).unwrap());
    let writes = query("SELECT id FROM comments");
    let writes: Writes = writes.split_terminator(", ").map(|id| id.parse().unwrap()).collect();
    let totals = query(&format!(
        "SELECT view_count, {counter}, sum(issue_id = 'inserted'), sum(issue_id = 'edited'),
           {event_count} - sum(kind LIKE 'k%'), sum(issue_id = 'bulk') % {BULK_ROW_COUNT}
         FROM issues, events WHERE issues.id = 'a'"
    ));
    assert_eq!(totals, format!("{0}|{0}|{0}|{0}|{0}|0", writes.len()), "writes {writes:?}");
    writes
}

fn delete_directory(file_system: &dyn FileSystem, path: &Path) {
    match file_system.list_directory(path) {
        Ok(names) => {
            names.iter().for_each(|name| delete_directory(file_system, &path.join(name)));
            file_system.remove_directory(path).unwrap();
        }
        Err(_) => file_system.remove_file(path).unwrap(),
    }
}

impl Operation {
    /// Returns the errors that a user can get from the operation without any fault.
    fn list_refusals(self) -> &'static [ErrorCode] {
        match self {
            Self::Push | Self::Stage | Self::Upgrade | Self::Pull | Self::Sync => {
                &[ErrorCode::SchemaVersion]
            }
            Self::Claim => &[ErrorCode::SchemaVersion, ErrorCode::Usage],
            Self::Amend => &[ErrorCode::Usage, ErrorCode::NotFound],
            Self::Abort => &[ErrorCode::Usage],
            _ => &[],
        }
    }

    /// Whether it is one command, which a user can simply repeat after a fault.
    fn is_interruptible(self) -> bool {
        !matches!(self, Self::WriteOnBranchAndMerge | Self::CloneAgain | Self::DeleteStoreAndRepair)
    }

    fn run(self, host: &Host, directory: &str, number: u32) -> Result<()> {
        let clone = host.open_clone(directory)?;
        let status = clone.get_status()?;
        let write = |commit_message, is_claim| {
            let sql = format_write(number, status.schema_version, self == Self::BulkWrite);
            let options = ScriptOptions { commit_message, is_claim, ..Default::default() };
            clone.run_script(&sql, options).map(drop)
        };
        let files = MigrationSource::Files(&host.remote.migrations);
        match self {
            Self::Write | Self::BulkWrite => write(None, false),
            Self::WriteAndCommit => write(Some("write"), false),
            Self::Claim => write(Some("claim"), true),
            Self::WriteOnBranchAndMerge if status.claim_in_doubt.is_some() => write(None, false),
            Self::WriteOnBranchAndMerge => {
                let name = format!("branch-{number}");
                clone.create_branch(&name, None, true)?;
                write(Some("write on a branch"), false)?;
                clone.switch_branch("main")?;
                clone.collect_garbage(false)?;
                clone.merge(&name, ConflictPolicy::Stop)?;
                if number.is_multiple_of(2) { clone.delete_branch(&name, false) } else { Ok(()) }
            }
            Self::Commit => clone.commit("commit").map(drop),
            Self::Amend => {
                clone.reset("HEAD~1", ResetMode::KeepChanges)?;
                clone.commit("amend").map(drop)
            }
            Self::DiscardChanges => clone.reset("HEAD", ResetMode::Hard),
            Self::Push => clone.push(PushOptions::default()).map(drop),
            Self::Stage => {
                clone.push(PushOptions { upgrade: UpgradeMode::Stage, ..SWITCH }).map(drop)
            }
            Self::Upgrade => clone.push(SWITCH).map(drop),
            Self::Pull => clone.try_pull().map(drop),
            Self::Sync => clone.try_sync().map(drop),
            Self::Fetch => clone.fetch(None).map(drop),
            Self::Prepare => clone.prepare_migration(files).map(drop),
            Self::MigrateFromFiles => {
                let next_version = SchemaVersion(3.min(status.schema_version.0 + 1));
                clone.migrate(files, Some(next_version)).map(drop)
            }
            Self::MigrateFromRemote => clone.migrate(MigrationSource::Remote, None).map(drop),
            Self::Abort => clone.abort_migration().map(drop),
            // The first commit has the rows that writes change.
            Self::ResetToOlderCommit if status.commit_count < 3 => Ok(()),
            Self::ResetToOlderCommit => clone.reset("HEAD~2", ResetMode::Hard),
            Self::CloneAgain if status.is_dirty || status.unpushed_commit_count > 0 => Ok(()),
            Self::CloneAgain => {
                delete_directory(&host.process, Path::new(directory));
                host.create_clone(directory).map(drop)
            }
            Self::CollectGarbage => clone.collect_garbage(false).map(drop),
            Self::DeleteStoreAndRepair => {
                let Some(store_directory) = status.store_directory else { return Ok(()) };
                delete_directory(&host.process, &store_directory);
                CLONES.iter().try_for_each(|directory| {
                    let clone =
                        Repository::open_for_repair(Path::new(directory), host.get_options());
                    clone?.repair().map(drop)
                })
            }
        }
    }
}

struct History<'a> {
    host: Host<'a>,
    random: StdRng,
    event_count: usize,
    /// What each clone saw after its last operation.
    visible: [Writes; CLONES.len()],
    acknowledged: Writes,
    /// The writes that were refused or discarded, which nobody may ever see again.
    discarded: Writes,
}

impl<'a> History<'a> {
    fn new(remote: &'a Remote, seed: u64) -> Self {
        // With the larger count, the clones of a store share migration results.
        let event_count = if seed % 4 < 2 { 700 } else { 5100 };
        let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(event_count));
        let host = Host::create(remote, seed, &rows_sql);
        CLONES[1..].iter().for_each(|directory| drop(host.create_clone(directory).unwrap()));
        let (visible, acknowledged, discarded) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        Self { host, random, event_count, visible, acknowledged, discarded }
    }

    fn open_clone(&self, index: usize) -> TestClone {
        self.host.open_clone(CLONES[index]).unwrap()
    }

    fn read_writes(&self, index: usize, revision: Option<&str>) -> Writes {
        let clone = self.open_clone(index);
        let connection = revision.map_or_else(|| clone.connect_sql(), |r| clone.connect_sql_at(r));
        read_writes(connection.unwrap(), self.event_count)
    }

    fn run_random_operation(&mut self, number: u32, should_collect: bool, log: &mut Vec<String>) {
        let index = self.random.random_range(0..CLONES.len());
        let operation = WEIGHTS.choose_weighted(&mut self.random, |entry| entry.1).unwrap().0;
        let fault = *Fault::ALL.choose(&mut self.random).unwrap();
        let step_limit = *[8, 24, 100].choose(&mut self.random).unwrap();
        let fault = (operation.is_interruptible() && self.random.random_bool(0.3))
            .then_some((fault, self.random.random_range(0..step_limit)));
        let status = self.open_clone(index).get_status().unwrap();
        let version = status.schema_version;
        log.push(format!("{number}: {} at {version}: {operation:?} {fault:?}", CLONES[index]));

        let run = |host: &Host| operation.run(host, CLONES[index], number);
        let result = match fault {
            Some((fault, step)) => self.host.run_with_fault(fault, step, run),
            None => run(&self.host),
        };
        if let Err(error) = &result {
            log.push(format!("    {error}"));
            let is_fault = matches!(
                error.get_code(),
                ErrorCode::Io | ErrorCode::DiskFull | ErrorCode::InDoubt
            );
            let is_lost_claim = matches!(
                error,
                anabranch_client::Error::ClaimLost(_) | anabranch_client::Error::ClaimStale(_)
            );
            assert!(
                operation.list_refusals().contains(&error.get_code())
                    || (is_fault && fault.is_some())
                    || (is_lost_claim && status.claim_in_doubt.is_some()),
                "{error}"
            );
        } else if matches!(operation, Operation::Push | Operation::Sync | Operation::Upgrade) {
            self.acknowledged.extend(self.read_writes(index, Some("HEAD")));
        }
        if should_collect {
            self.open_clone(index).collect_garbage(false).unwrap();
        }
        self.check_writes(index, operation, number, result.is_ok());
        match operation {
            _ if !self.host.remote.shares_store => {}
            Operation::DeleteStoreAndRepair => CLONES.iter().for_each(|name| self.check_pins(name)),
            Operation::CollectGarbage => {}
            _ => self.check_pins(CLONES[index]),
        }
    }

    fn check_writes(&mut self, index: usize, operation: Operation, number: u32, is_ok: bool) {
        // A state that a killed process left unsynced may be read and then lost, so it is synced.
        self.open_clone(index).abort_merge().unwrap();
        let visible = self.read_writes(index, None);
        let mut removed = &self.visible[index] - &visible;
        match operation {
            Operation::DiscardChanges => {}
            Operation::ResetToOlderCommit => {
                // Pushed writes return with the next pull, even if their push had no answer.
                let pushed = self.read_writes(index, Some("origin/main"));
                self.acknowledged.extend(&pushed);
                removed = &removed - &pushed;
            }
            Operation::Abort => {
                let branches = self.open_clone(index).list_branches().unwrap();
                let kept = branches.iter().flat_map(|b| self.read_writes(index, Some(&b.name)));
                assert!(removed.is_subset(&kept.collect()), "no branch keeps {removed:?}");
            }
            _ => assert!(removed.is_empty(), "writes {removed:?} are lost"),
        }
        self.discarded.extend(removed);
        assert!(self.discarded.is_disjoint(&visible), "a discarded write is in {visible:?}");
        assert!(self.discarded.is_disjoint(&self.acknowledged), "a saved write was discarded");
        match operation {
            Operation::Pull | Operation::Sync if is_ok => {
                assert!(self.acknowledged.is_subset(&visible), "the pull is incomplete");
            }
            Operation::Write
            | Operation::WriteAndCommit
            | Operation::BulkWrite
            | Operation::Claim
            | Operation::WriteOnBranchAndMerge
                if is_ok =>
            {
                assert!(visible.contains(&number), "write {number} is lost");
            }
            _ => {}
        }
        self.visible[index] = visible;
    }

    /// Checks, on a copy of the disk, that the pins of a clone suffice without the references and
    /// the pins of others, which usually keep the same chunks.
    fn check_pins(&self, directory: &str) {
        let host = self.host.copy(0);
        let others = CLONES.into_iter().filter(|other| *other != directory);
        others.for_each(|other| delete_directory(&host.process, Path::new(other)));
        let references = Path::new("/store/references");
        for name in host.process.list_directory(references).unwrap() {
            host.process.remove_file(&references.join(name)).unwrap();
        }
        host.open_clone(directory).unwrap().collect_garbage(false).unwrap();
        let clone = host.open_clone(directory).unwrap();
        clone.verify().unwrap();
        assert_eq!(clone.get_bytes_received(), 0, "the clone had to repair itself");
    }

    fn check_convergence(&self) {
        let clones = [0, 1, 2].map(|index| self.open_clone(index));
        for clone in &clones {
            clone.migrate_to(3);
            clone.commit("the rest").unwrap();
            // The first push may report a lost claim.
            clone.push(SWITCH).or_else(|_| clone.push(SWITCH)).unwrap();
        }
        for (index, clone) in clones.iter().enumerate() {
            clone.sync();
            clone.collect_garbage(false).unwrap();
            assert_eq!(clone.verify().unwrap().root_hash, self.host.get_remote_root());
            assert_eq!(clone.count_unpushed(), 0);
            let writes = self.read_writes(index, None);
            assert!(self.visible.iter().all(|visible| visible.is_subset(&writes)), "{writes:?}");
            assert!(self.discarded.is_disjoint(&writes), "a discarded write is in {writes:?}");
        }
    }
}

#[test]
fn no_sequence_of_operations_and_faults_loses_splits_or_repeats_a_write() {
    check_random_histories(false, false);
}

#[test]
fn no_sequence_of_operations_and_faults_loses_a_write_if_mirrors_have_tails() {
    check_random_histories(true, false);
}

#[test]
fn no_sequence_of_operations_with_tails_loses_a_write_if_a_collection_follows_each() {
    check_random_histories(true, true);
}

fn check_random_histories(keeps_tails: bool, always_collects: bool) {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("0..24".to_owned());
    let (start, end) = seeds.split_once("..").expect("HISTORY_SEEDS must be START..END");
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).chain(REGRESSION_SEEDS);
    let seeds = Vec::from_iter(seeds.collect::<BTreeSet<_>>());
    let remotes = [false, true].map(|shares_store| Remote {
        shares_store,
        keeps_tails,
        ..Remote::start_tracker()
    });
    let failures = map_in_parallel(&seeds, |&seed| {
        let mut log = Vec::new();
        let run_history = || {
            let mut history = History::new(&remotes[seed as usize % 2], seed);
            for number in 1..=OPERATION_COUNT {
                history.run_random_operation(number, always_collects, &mut log);
            }
            log.push("convergence".to_owned());
            history.check_convergence();
        };
        let message = catch_unwind(AssertUnwindSafe(run_history)).err()?.downcast::<String>();
        Some(format!("{}\nseed {seed}: {message:?}", log.join("\n")))
    });
    let failures: Vec<_> = failures.into_iter().flatten().collect();
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n\n"));
}
