//! Shows that each check passes on a correct history and fails on a corrupted one.
//!
//! The correct history comes from one SQLite database with every row, which plays all clones.

use rusqlite::Connection;

use super::replay::{apply_migration, create_database, visit_table};
use super::*;
use crate::dataset::schema::Profile;
use crate::record::{MigrateOutput, Observation, Operation, Outcome, SyncCause, SyncOutput};
use crate::workload::Workload;
use crate::workload::edit::{Edit, EditBuilder, format_commit_message, format_read_query};

const AGENT_COUNT: u32 = 3;
const CLAIMED_ISSUE: u64 = 110;
const CONTESTED_ISSUE: u64 = 120;

struct Simulation {
    workload: Workload,
    dataset: Dataset,
    database: Connection,
    version: u32,
    sequences: [u32; AGENT_COUNT as usize],
    records: Vec<Record>,
    log: Vec<LogEntry>,
}

impl Simulation {
    /// Runs a rollout with claims, refusals, and commits that faults left in doubt.
    fn run(profile: Profile) -> Self {
        let workload = Workload { profile, ..Workload::new_small(12_000, AGENT_COUNT, 10, 7) };
        let dataset = workload.create_dataset();
        let database = create_database(&dataset, |_, _| true).unwrap();
        let (records, log) = (Vec::new(), Vec::new());
        let mut simulation =
            Self { workload, dataset, database, version: 1, sequences: [0; 3], records, log };
        simulation.run_rounds();
        simulation.add_conflict();
        simulation.add_claim(0, Outcome::TimedOut, true);
        simulation.add_claim(1, Outcome::from_error(3, "conflict"), false);
        simulation.add_claim(2, Outcome::from_error(5, "unavailable"), false);
        simulation.add_record(2, Outcome::from_error(3, "conflict"), create_sync(None));
        (0..AGENT_COUNT).for_each(|agent| simulation.sync_and_read(agent, Vec::new()));
        for version in 2..=3 {
            simulation.roll_out(version);
            simulation.run_rounds();
        }
        for agent in 0..AGENT_COUNT {
            simulation.sync_and_read(agent, Vec::new());
            let status = simulation.get_status();
            simulation.add_record(agent, Outcome::Success, Operation::FinalStatus(status));
        }
        simulation
    }

    fn add_record(&mut self, clone: u32, outcome: Outcome, operation: Operation) {
        let start = 1000 * (self.records.len() as u64 + 1);
        let (schema_version, end) = (self.version, start + 500);
        self.records.push(Record { clone, schema_version, start, end, outcome, operation });
    }

    fn create_builder(&mut self, agent: u32) -> EditBuilder<'_> {
        self.sequences[agent as usize] += 1;
        let (id, offset) =
            ((agent, self.sequences[agent as usize]), 1000 * self.records.len() as u64);
        EditBuilder::new(&self.workload, &self.dataset, id, self.version, offset)
    }

    fn apply_edit(&mut self, agent: u32, edit: &Edit) -> String {
        let previous_change_count = self.database.total_changes();
        self.database.execute_batch(&edit.sql).unwrap();
        assert!((2..=5).contains(&(self.database.total_changes() - previous_change_count)));
        let id = format!("{agent}-{}", edit.sequence);
        self.log.push(LogEntry {
            id: id.clone(),
            message: format_commit_message(agent, edit.sequence),
        });
        id
    }

    fn run_rounds(&mut self) {
        for step in 0..20 * AGENT_COUNT {
            let agent = step % AGENT_COUNT;
            let edit = self.create_builder(agent).build_ordinary();
            let (outcome, ids) = match step % 20 {
                7 => (Outcome::Killed, Vec::new()),
                8 => (Outcome::Killed, vec![self.apply_edit(agent, &edit)]),
                _ => (Outcome::Success, vec![self.apply_edit(agent, &edit)]),
            };
            self.add_record(agent, outcome, Operation::Commit(edit));
            self.sync_and_read(agent, ids);
        }
    }

    /// Agents 0 and 1 write one cell concurrently, and agent 1 resolves the conflict with `theirs`.
    fn add_conflict(&mut self) {
        let edits = [0, 1].map(|agent| {
            let edit = self.create_builder(agent).build_contested(CONTESTED_ISSUE);
            self.add_record(agent, Outcome::Success, Operation::Commit(edit.clone()));
            edit
        });
        for (agent, edit) in (0..).zip(edits) {
            self.apply_edit(agent, &edit);
            let output = SyncOutput { resolved_conflict_count: agent.into(), ..Default::default() };
            self.add_record(agent, Outcome::Success, create_sync(Some(output)));
            self.add_read(agent);
        }
    }

    fn add_claim(&mut self, agent: u32, outcome: Outcome, is_applied: bool) {
        let edit = self.create_builder(agent).build_claim(CLAIMED_ISSUE);
        if is_applied {
            self.apply_edit(agent, &edit);
        }
        self.add_record(agent, outcome, Operation::Claim(edit));
    }

    /// Switches the remote, has agent 0 commit at the old version, then migrates all clones.
    fn roll_out(&mut self, version: u32) {
        self.version = version;
        self.add_record(AGENT_COUNT, Outcome::Success, Operation::Switch);
        self.version = version - 1;
        let edit = self.create_builder(0).build_ordinary();
        self.add_record(0, Outcome::Success, Operation::Commit(edit.clone()));
        self.add_record(0, Outcome::from_error(4, "schema_version"), create_sync(None));
        self.add_read(1);
        let id = self.apply_edit(0, &edit);
        apply_migration(&self.database, &self.dataset, version).unwrap();
        self.version = version;
        self.sync_and_read(0, vec![id]);
        let output = Some(MigrateOutput::default());
        self.add_record(0, Outcome::Success, Operation::Migrate { is_rerun: true, output });
        self.add_read(0);
        self.sync_and_read(1, Vec::new());
    }

    fn sync_and_read(&mut self, agent: u32, acknowledged_commits: Vec<String>) {
        let output = SyncOutput { acknowledged_commits, ..SyncOutput::default() };
        self.add_record(agent, Outcome::Success, create_sync(Some(output)));
        self.add_read(agent);
    }

    fn add_read(&mut self, agent: u32) {
        let query = format_read_query(&self.dataset, CONTESTED_ISSUE);
        let text: String = self.database.query_row(&query, [], |row| row.get(0)).unwrap();
        let (observation, status) = (Observation::parse(&text), Some(self.get_status()));
        self.add_record(agent, Outcome::Success, Operation::Read { observation, status });
    }

    fn get_status(&self) -> Status {
        let root_hash = format!("root-{}-{}", self.version, self.log.len());
        Status { schema_version: self.version, root_hash, ..Status::default() }
    }

    fn check_records(&self, status: Status, clock_tolerance: u64) -> Verdict {
        let state = FinalState { status, log: self.log.clone() };
        let history = History::new(&self.records, &state.log, AGENT_COUNT, clock_tolerance);
        let mut verdict = Verdict::default();
        check_history(&history, &state, &self.workload, &mut verdict);
        verdict
    }

    /// Returns the index of the last record that `is_selected` accepts.
    fn find_last(&self, is_selected: impl Fn(&Record) -> bool) -> usize {
        self.records.iter().rposition(is_selected).unwrap()
    }

    fn find_last_read(&self) -> usize {
        self.find_last(|record| matches!(record.operation, Operation::Read { .. }))
    }

    fn find_last_refusal(&self) -> usize {
        self.find_last(|record| record.outcome.is_version_refusal())
    }

    fn find_last_rerun(&self) -> usize {
        self.find_last(|record| matches!(record.operation, Operation::Migrate { .. }))
    }

    fn find_claim(&self, agent: u32) -> usize {
        self.find_last(|record| {
            matches!(record.operation, Operation::Claim(_)) && record.clone == agent
        })
    }

    fn get_read(&mut self, index: usize) -> (&mut Observation, &mut Status) {
        match &mut self.records[index].operation {
            Operation::Read { observation: Some(observation), status: Some(status) } => {
                (observation, status)
            }
            operation => panic!("record {index} is {operation:?}"),
        }
    }

    fn copy_operation(&mut self, source: usize, destination: usize) {
        self.records[destination].operation = self.records[source].operation.clone();
    }

    fn list_rows(&self, table: Table) -> Vec<Row> {
        let mut rows = Vec::new();
        visit_table(&self.database, table, &mut |row| rows.push(row.clone())).unwrap();
        rows
    }

    fn compare_rows(&self, table: Table, rows: &[Row]) -> Result<()> {
        let history = History::new(&self.records, &self.log, AGENT_COUNT, 0);
        replay_history(&history, &self.dataset)?.compare_table(table, &|visit| {
            rows.iter().rev().for_each(visit);
            Ok(())
        })
    }
}

fn create_sync(output: Option<SyncOutput>) -> Operation {
    Operation::Sync { cause: SyncCause::Delivery, output }
}

#[track_caller]
fn assert_violates(expected: &[Promise], corrupt: impl FnOnce(&mut Simulation)) {
    let mut simulation = Simulation::run(Profile::Standard);
    let status = simulation.get_status();
    corrupt(&mut simulation);
    let verdict = simulation.check_records(status, 0);
    assert_eq!(verdict.list_violated_promises(), expected, "\n{verdict}");
}

#[test]
fn a_correct_history_exercises_and_satisfies_every_promise() {
    for profile in [Profile::Baseline, Profile::Standard, Profile::Wide] {
        let simulation = Simulation::run(profile);
        let verdict = simulation.check_records(simulation.get_status(), 0);
        assert!(verdict.is_clean(), "{verdict}");
        assert_eq!(verdict.list_unchecked_promises(), [Promise::FinalRows]);
        for table in Table::ALL {
            simulation.compare_rows(table, &simulation.list_rows(table)).unwrap();
        }
    }
}

#[test]
fn a_lost_acknowledged_commit_is_detected() {
    assert_violates(&[Promise::Durability, Promise::Delivery], |it| drop(it.log.remove(0)));
    assert_violates(&[Promise::Durability], |it| it.log[0].id = "other".to_owned());
}

#[test]
fn a_visible_commit_that_later_disappears_is_detected() {
    let expected = [Promise::Durability, Promise::AppliedOnce, Promise::ExclusiveClaims];
    assert_violates(&expected, |it| {
        let Operation::Claim(edit) = &it.records[it.find_claim(0)].operation else { panic!() };
        let message = format_commit_message(0, edit.sequence);
        it.log.retain(|entry| entry.message != message);
    });
}

#[test]
fn a_stale_pull_is_detected_unless_clock_skew_explains_it() {
    // Records 2 and 5 are the first reads of agents 0 and 1. Agent 1 misses agent 0's commit.
    let corrupt = |it: &mut Simulation| {
        let Operation::Commit(edit) = it.records[0].operation.clone() else { panic!() };
        let (observation, status) = it.get_read(5);
        observation.sequences[0] = 0;
        observation.commit_count -= 1;
        observation.event_count -= edit.event_delta;
        observation.comment_count -= edit.comment_delta;
        status.root_hash = "stale".to_owned();
    };
    assert_violates(&[Promise::FreshPulls], corrupt);
    let mut simulation = Simulation::run(Profile::Standard);
    corrupt(&mut simulation);
    assert!(simulation.check_records(simulation.get_status(), 2500).is_clean());
}

#[test]
fn a_commit_applied_twice_is_detected() {
    assert_violates(&[Promise::AppliedOnce], |it| it.log.push(it.log[0].clone()));
    assert_violates(&[Promise::AppliedOnce], |it| it.get_read(2).0.commit_count += 1);
}

#[test]
fn diverging_roots_are_detected() {
    assert_violates(&[Promise::EqualRoots], |it| {
        it.get_read(it.find_last_read()).1.root_hash.push('x')
    });
    assert_violates(&[Promise::EqualRoots], |it| {
        let status = Status { root_hash: "other".to_owned(), ..it.get_status() };
        it.records.last_mut().unwrap().operation = Operation::FinalStatus(status);
    });
}

#[test]
fn a_rerun_or_resume_with_another_result_is_detected() {
    let expected = [Promise::RepeatableMigrations];
    assert_violates(&expected, |it| it.get_read(it.find_last_rerun() + 1).1.root_hash.push('x'));
    assert_violates(&expected, |it| {
        let output = Some(MigrateOutput { applied: vec![3], resumed: false });
        let index = it.find_last_rerun();
        it.records[index].operation = Operation::Migrate { is_rerun: true, output };
    });
    assert_violates(&expected, |it| {
        let index = it.find_last_rerun();
        it.records[index].operation = Operation::Migrate { is_rerun: false, output: None };
        it.records[index].outcome = Outcome::Killed;
        it.get_read(index + 1).1.root_hash.push('x');
    });
}

#[test]
fn incomplete_reads_are_detected() {
    let expected = [Promise::CompleteReads];
    assert_violates(&expected, |it| it.get_read(2).0.event_count -= 1);
    assert_violates(&expected, |it| it.get_read(2).0.comment_count += 1);
    assert_violates(&expected, |it| it.get_read(2).0.sequences.clear());
    assert_violates(&expected, |it| it.get_read(2).0.sequences[1] = 9999);
    assert_violates(&[Promise::CompleteReads, Promise::NoFalseErrors], |it| {
        it.records[2].outcome = Outcome::Malformed("signal 11".to_owned());
    });
}

#[test]
fn a_read_that_goes_back_in_time_is_detected() {
    let expected = [Promise::FreshPulls, Promise::CompleteReads];
    assert_violates(&expected, |it| it.copy_operation(2, it.find_last_read()));
}

#[test]
fn an_accepted_old_client_is_detected() {
    // The wrongly acknowledged commit is not visible to anyone before its delivery.
    assert_violates(&[Promise::OldClientsRefused], |it| {
        let index = it.find_last_refusal();
        it.records[index].outcome = Outcome::Success;
    });
}

#[test]
fn a_refused_push_that_was_merged_is_detected() {
    assert_violates(&[Promise::OldClientsRefused], |it| {
        let index = it.find_last_refusal();
        it.copy_operation(index + 3, index + 1);
    });
}

#[test]
fn a_commit_that_never_arrives_is_detected() {
    assert_violates(&[Promise::Delivery], |it| {
        let edit = it.create_builder(0).build_ordinary();
        it.add_record(0, Outcome::Success, Operation::Commit(edit));
    });
}

#[test]
fn a_claim_with_two_winners_or_a_losers_rows_is_detected() {
    for outcome in [Outcome::Success, Outcome::from_error(3, "conflict")] {
        assert_violates(&[Promise::ExclusiveClaims], |it| it.add_claim(1, outcome, true));
    }
}

#[test]
fn false_conflicts_and_false_refusals_are_detected() {
    for outcome in [
        Outcome::from_error(3, "conflict"),
        Outcome::from_error(4, "schema_version"),
        Outcome::from_error(1, "corrupt"),
    ] {
        assert_violates(&[Promise::NoFalseErrors], |it| {
            it.add_record(2, outcome, create_sync(None))
        });
    }
}

#[test]
fn a_resolution_for_the_wrong_side_is_detected() {
    assert_violates(&[Promise::Resolutions], |it| {
        it.get_read(it.find_last(Record::has_resolved_conflict) + 1).0.contested_rank = 1;
    });
    let simulation = Simulation::run(Profile::Standard);
    let sql = "UPDATE issues SET description = '~1' WHERE description = '~2'";
    assert_eq!(simulation.database.execute(sql, []), Ok(1));
    let result = simulation.compare_rows(Table::Issues, &simulation.list_rows(Table::Issues));
    assert!(result.unwrap_err().to_string().contains("~2"));
}

#[test]
fn missed_conflicts_and_silently_resolved_false_conflicts_are_detected() {
    for (resolved_conflict_count, expected) in
        [(0, Promise::Resolutions), (2, Promise::NoFalseErrors)]
    {
        assert_violates(&[expected], |it| {
            let index = it.find_last(Record::has_resolved_conflict);
            let output = SyncOutput { resolved_conflict_count, ..SyncOutput::default() };
            it.records[index].operation = create_sync(Some(output));
        });
    }
}

#[test]
fn a_sync_that_is_refused_at_a_switch_must_report_its_resolution() {
    let report = "refused; before that, the policy resolved 1 conflict(s)";
    for (message, expected) in [(report, &[][..]), ("refused", &[Promise::Resolutions])] {
        let mut simulation = Simulation::run(Profile::Standard);
        let index = simulation.find_last(Record::has_resolved_conflict);
        let sync = simulation.records.split_off(index).remove(0);
        let time = sync.start;
        let (clone, operation) = (AGENT_COUNT, Operation::Switch);
        let (code, message) = ("schema_version".to_owned(), message.to_owned());
        let outcome = Outcome::Error { status: 4, code, message };
        simulation.records.extend([
            Record { clone, schema_version: 2, start: time, end: time, operation, ..sync.clone() },
            Record { outcome, operation: create_sync(None), ..sync },
        ]);
        let history = History::new(&simulation.records, &simulation.log, AGENT_COUNT, 0);
        let mut verdict = Verdict::default();
        ContestedCells::new(&history).check_reports(&history, &mut verdict);
        assert_eq!(verdict.list_violated_promises(), expected);
    }
}

#[test]
fn a_clone_without_a_final_status_is_detected() {
    assert_violates(&[Promise::Liveness], |it| drop(it.records.pop()));
}

#[test]
fn missing_duplicated_and_altered_rows_are_named() {
    let simulation = Simulation::run(Profile::Standard);
    for table in Table::ALL {
        let rows = simulation.list_rows(table);
        // The first row is generated. The last one was written by the run.
        for index in [0, rows.len() - 1] {
            let (mut missing, mut duplicated, mut altered) =
                (rows.clone(), rows.clone(), rows.clone());
            missing.remove(index);
            duplicated.push(rows[index].clone());
            altered[index].push_null();
            let expected = format!("{:?}", rows[index].format_csv());
            for actual in [missing, duplicated, altered] {
                let message = simulation.compare_rows(table, &actual).unwrap_err().to_string();
                assert!(message.contains(&expected), "{message}");
            }
        }
    }
}
