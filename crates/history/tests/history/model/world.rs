//! A remote and its clones, with one method for each command. Every command runs in the engine and in
//! the oracle, which must agree, and the checker inspects every state that a replica keeps.

use std::collections::{BTreeMap, HashMap, HashSet};

use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, Entry, EntryKind, History, LogTimeline, MergeOutcome,
    MergeRequest, Parent, Side, Upgrade, WriteIndex,
};
use anabranch_sql::{Engine, Transaction};
use anabranch_table::SchemaVersion;

use super::checker::{Checker, Effect, Report};
use super::migration::Migration;
use super::restores::list_labels;
use super::rules::executor::{Edit, WorkingSet};
use super::rules::log::{CommitSet, Writes};
use super::rules::merge::Oracle;
use super::schema::{Rows, Schema};
use super::translation::{Translator, get_version_index, read_rows};
use crate::fixture::{
    create_file, create_history, create_upgrade, describe_commit, execute, merge,
};

/// No clone uses this time, so an entry of a remote never equals an unpublished entry of a clone.
const ENTRY_TIME: i64 = -1;

pub type Statistics = BTreeMap<String, usize>;

/// Returns the edits of one statement on the rows of a working set.
pub type Statement<'a> = Box<dyn FnMut(&WorkingSet) -> Vec<Edit> + 'a>;

/// Who wins the conflicts of a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    Side(Side),
    /// A random side for each conflict.
    Mixed,
}

/// A set of commits at one schema version, in the oracle's form and in the engine's.
#[derive(Clone, Default)]
pub struct State {
    pub commits: CommitSet,
    pub head: Branch,
}

impl State {
    pub fn get_version(&self) -> usize {
        get_version_index(self.head.get_version())
    }
}

/// A branch of the remote.
#[derive(Clone, Default)]
pub struct Remote {
    pub state: State,
    pub index: WriteIndex,
    entries: Vec<Entry>,
}

impl Remote {
    /// Returns the commits and the header of each entry.
    pub fn list_commits(&self) -> Vec<Commit> {
        let mut commits = Vec::new();
        for (index, entry) in self.entries.iter().enumerate() {
            let copies =
                self.entries[index..].iter().filter(|it| it.kind == EntryKind::CopiedUpgrade);
            let mut late_versions =
                entry.list_late_versions(self.state.head.get_version_at(index as u64));
            late_versions.extend(copies.flat_map(|it| &it.upgrades).map(|file| file.version));
            commits.extend(entry.commits.iter().map(|accepted| accepted.commit.clone()));
            commits.push(entry.to_header(self.state.head.get_version(), late_versions));
        }
        commits
    }
}

#[derive(Clone)]
pub struct Replica {
    pub branch_index: usize,
    pub state: State,
    /// The last pulled entry.
    pub published: Parent,
    /// The commits that the remote lacked at that entry, ancestors first.
    pub pending: Vec<Commit>,
}

impl Replica {
    /// Returns the fields of a commit that descends from all commits of the clone.
    pub fn describe_commit(&self, nonce: usize) -> CommitContent {
        let parents: HashSet<_> =
            self.pending.iter().flat_map(|it| &it.parents).map(Parent::get_id).collect();
        let tips = self.pending.iter().filter(|commit| !parents.contains(&commit.id()));
        let parents = [self.published].into_iter().chain(tips.map(Commit::to_parent)).collect();
        describe_commit(&self.state.head, parents, nonce as u64)
    }
}

pub struct World {
    pub history: History,
    pub oracle: Oracle,
    pub checker: Checker,
    pub translators: Vec<Translator>,
    /// The migration to each version, including the first.
    pub upgrades: Vec<Upgrade>,
    /// Branch 0 is `main`.
    pub branches: Vec<Remote>,
    pub clones: Vec<Replica>,
    pub commit_indexes: HashMap<CommitId, usize>,
    pub engine_commits: BTreeMap<usize, Commit>,
    /// The writes that are stored as a pair of trees.
    pub bulk_writes: Writes,
    /// Whether the incoming side may be unable to win behind a copy without lineage.
    pub allows_unproved_sources: bool,
    pub statistics: Statistics,
    /// The commands so far, for the report of a failure.
    pub trace: Vec<String>,
    engine: Engine,
}

impl World {
    pub fn new(migrations: &[Migration], keeps_duplicates: bool, bulk_row_count: usize) -> Self {
        let history = create_history().with_bulk_row_count(bulk_row_count);
        let mut schemas = vec![Schema::create_initial(keeps_duplicates)];
        let mut texts =
            vec![schemas[0].tables.iter().map(|it| it.format_definition(&schemas[0])).collect()];
        for migration in migrations {
            let mut schema = schemas.last().unwrap().clone();
            texts.push(migration.apply_to_schema(&mut schema));
            schemas.push(schema);
        }
        let (mut upgrades, mut translators, mut branch) =
            (Vec::new(), Vec::new(), Branch::default());
        for (version, text, schema) in itertools::izip!(1.., &texts, schemas.clone()) {
            upgrades.push(create_upgrade(&history, &branch, create_file(version, text)));
            branch = merge(&history, &branch, &[], &upgrades[version as usize - 1..]).branch;
            let engine_schema = history.get_schema(&branch, SchemaVersion(version)).unwrap();
            translators.push(Translator { schema, engine_schema });
        }
        let mut oracle = Oracle::default();
        (oracle.log.schemas, oracle.migrations) = (schemas, migrations.to_vec());
        let mut world = Self {
            engine: Engine::new(history.get_nodes().clone()),
            history,
            oracle,
            checker: Checker::default(),
            translators,
            upgrades,
            branches: vec![Remote::default()],
            clones: Vec::new(),
            commit_indexes: HashMap::new(),
            engine_commits: BTreeMap::new(),
            bulk_writes: Writes::new(),
            allows_unproved_sources: false,
            statistics: Statistics::new(),
            trace: vec![format!(
                "{migrations:?}, KEEP at first {keeps_duplicates}, bulk_row_count {bulk_row_count}"
            )],
        };
        assert!(world.append_entry(0, &[], CommitSet::default(), 0));
        world
    }

    pub fn count_event(&mut self, event: &str) {
        *self.statistics.entry(event.to_owned()).or_default() += 1;
    }

    pub fn register_commit(&mut self, index: usize, commit: &Commit) {
        self.commit_indexes.insert(commit.id(), index);
        self.engine_commits.insert(index, commit.clone());
    }

    /// Returns the oracle's rows of `state`.
    pub fn get_rows(&self, state: &State) -> Rows {
        self.oracle.compute_state(state.commits, state.get_version()).unwrap().list_values()
    }

    pub fn create_branch(&mut self) -> usize {
        self.branches.push(self.branches[0].clone());
        self.branches.len() - 1
    }

    pub fn read_branch(&self, branch_index: usize) -> Replica {
        let state = self.branches[branch_index].state.clone();
        Replica {
            branch_index,
            published: Parent::Entry(state.head.get_tip()),
            state,
            pending: Vec::new(),
        }
    }

    pub fn create_clone(&mut self, branch_index: usize) -> usize {
        self.trace.push(format!("clone {} starts on branch {branch_index}", self.clones.len()));
        self.clones.push(self.read_branch(branch_index));
        self.clones.len() - 1
    }

    pub fn copy_clone(&mut self, clone: usize) -> usize {
        self.trace.push(format!("clone {} is a copy of clone {clone}", self.clones.len()));
        self.clones.push(self.clones[clone].clone());
        self.clones.len() - 1
    }

    /// Commits those of `statements` that satisfy the constraints.
    pub fn commit_statements(&mut self, clone: usize, statements: Vec<Statement>) {
        let replica = self.clones[clone].clone();
        let (State { commits, head }, version) = (&replica.state, replica.state.get_version());
        let (translator, snapshot) =
            (&self.translators[version], self.oracle.compute_state(*commits, version));
        let mut working_set = WorkingSet::new(&self.oracle.log, version, snapshot.unwrap());
        let mut transaction =
            Transaction::with_start_time(self.history.get_head(head).unwrap(), 0, b"");
        let (index, mut executed) = (self.oracle.log.commits.len(), Vec::new());
        let mut line = format!("clone {clone} commits {index} at v{}:", version + 1);
        for mut statement in statements {
            let edits = statement(&working_set);
            if edits.is_empty() {
                continue;
            }
            let sql = translator.format_statement(&working_set.rows, &edits);
            let (result, changes) = (
                execute(&mut self.engine, &mut transaction, &sql),
                working_set.execute_statement(&edits),
            );
            assert_eq!(
                result.is_ok(),
                changes.is_some(),
                "a statement has another verdict: {sql}: {result:?}"
            );
            if let Some(changes) = changes {
                executed.push(changes);
                line += &format!("\n    {sql};");
            }
        }
        let view = self.checker.check_state(&self.oracle, *commits, version);
        let template = Effect { commit: index, ancestors: *commits, ..Effect::default() };
        self.checker.record_statements(&view, template, &working_set, &executed);
        working_set.create_commit(&mut self.oracle.log, *commits);
        let changeset =
            self.history.record_changeset(head, &transaction.snapshot, &transaction.reads).unwrap();
        if changeset.is_none() && self.oracle.log.commits[index].writes.is_empty() {
            return;
        }
        self.trace.push(line);
        let commit = Commit::new(CommitContent {
            changesets: Vec::from_iter(changeset),
            ..replica.describe_commit(index)
        });
        self.register_commit(index, &commit);
        self.check_recorded_writes(index, &commit);
        let head = self.history.append_commit(head, commit.clone(), &transaction.snapshot).unwrap();
        self.advance_clone(clone, commit, State { commits: commits.with_commit(index), head });
        self.count_event("commits");
    }

    fn advance_clone(&mut self, clone: usize, commit: Commit, state: State) {
        self.check_state(&state);
        self.clones[clone].state = state;
        self.clones[clone].pending.push(commit);
    }

    /// Asserts that the engine's rows at every version are the oracle's, and those that the authors meant.
    pub fn check_state(&mut self, state: &State) {
        for (version, translator) in self.translators[..=state.get_version()].iter().enumerate() {
            let expected =
                self.oracle.compute_state(state.commits, version).unwrap_or_else(|conflicts| {
                    panic!(
                        "the engine misses a conflict of the rule '{}': {conflicts:?}",
                        conflicts[0].rule
                    )
                });
            let expected = translator.convert_rows(&expected.list_values());
            let head =
                self.history.get_head_at(&state.head, SchemaVersion(version as u32 + 1)).unwrap();
            for (table, rows) in read_rows(&self.history, &head) {
                let expected = &expected[&table];
                assert!(
                    rows == *expected,
                    "the rows of {table} differ: v{} has\n{rows:?}, expected\n{expected:?}",
                    version + 1
                );
            }
        }
        self.checker.check_state(&self.oracle, state.commits, state.get_version());
    }

    /// Reverts the commit with the oracle's index `reverted`, and returns whether that is accepted.
    pub fn revert_commit(&mut self, clone: usize, reverted: usize) -> bool {
        let replica = self.clones[clone].clone();
        let (State { commits, head }, version) = (&replica.state, replica.state.get_version());
        let index = self.oracle.log.commits.len();
        self.trace.push(format!("clone {clone} reverts {reverted} as {index}"));
        let expected =
            self.oracle.log.add_revert(*commits, reverted).map(|it| commits.with_commit(it));
        if expected.is_some() && self.oracle.log.commits[index].writes.is_empty() {
            self.trace.pop();
            return false;
        }
        let (timeline, parts) = (LogTimeline::default(), [self.engine_commits[&reverted].clone()]);
        let result = self
            .history
            .create_revert(head, &timeline, &parts)
            .unwrap()
            .map_err(|it| vec![it])
            .and_then(|(amendments, _)| {
                let commit =
                    Commit::new(CommitContent { amendments, ..replica.describe_commit(index) });
                let request = MergeRequest {
                    commits: std::slice::from_ref(&commit),
                    checks_late_commits: true,
                    ..MergeRequest::default()
                };
                match self.history.merge(head, &timeline, request).unwrap() {
                    MergeOutcome::Merged(merged) => Ok((commit, merged.branch)),
                    MergeOutcome::Conflicted(result) => Err(result.conflicts),
                    MergeOutcome::Unchanged => panic!("the clone has its new commit"),
                }
            });
        let (commit, head) = match result {
            Ok(result) => result,
            Err(conflicts) => {
                expected.inspect(|&commits| {
                    self.check_conflicts(commits, version, &conflicts, "revert")
                });
                self.trace.pop();
                self.count_event("refused reverts");
                return false;
            }
        };
        let state =
            State { commits: expected.expect("the engine reverts an overwritten write"), head };
        let (log, mut report) = (&self.oracle.log, Report::default());
        for target in log.commits[index].writes.iter().map(|&write| log.writes[write].target) {
            let [before, after] =
                [*commits, state.commits].map(|it| log.find_effective(it, target));
            report.discarded.extend(list_labels(log, &(&before - &after)));
            report.kept.extend(list_labels(log, &(&after - &before)));
        }
        self.checker.record_report(index, *commits, report);
        self.register_commit(index, &commit);
        self.advance_clone(clone, commit, state);
        let [before, after] = [*commits, commits.with_commit(index)]
            .map(|it| self.checker.check_state(&self.oracle, it, version));
        self.checker.check_revert(&before, &after, reverted);
        self.count_event("reverts");
        true
    }

    /// Merges `commits`, which have the oracle's `indexes`, into a branch of the remote and upgrades it to at
    /// least `version`. Returns whether they are accepted.
    pub fn append_entry(
        &mut self,
        branch_index: usize,
        commits: &[Commit],
        indexes: CommitSet,
        version: usize,
    ) -> bool {
        let Remote { state, index, entries } = &self.branches[branch_index];
        let (union, first_version) =
            (state.commits.union(indexes), state.head.get_version().0 as usize);
        let upgrades = self.upgrades.get(first_version..=version).unwrap_or_default();
        let request = MergeRequest {
            commits,
            upgrades,
            is_copied_upgrade: branch_index > 0 && !upgrades.is_empty(),
            time: ENTRY_TIME - branch_index as i64,
            checks_late_commits: true,
            ..MergeRequest::default()
        };
        let (version, flushes) = ((first_version + upgrades.len()) - 1, entries.len() % 5 == 4);
        let merged = match self.history.merge(&state.head, index, request).unwrap() {
            MergeOutcome::Unchanged => return true,
            MergeOutcome::Merged(merged) => merged,
            MergeOutcome::Conflicted(result) => {
                self.check_conflicts(union, version, &result.conflicts, "push");
                return false;
            }
        };
        let remote = &mut self.branches[branch_index];
        remote.state = State { commits: union, head: merged.branch };
        remote.index.add_entry(&merged.entry);
        remote.entries.push(merged.entry);
        if flushes {
            let flushed = remote.index.flush_with_partition_size(self.history.get_nodes(), 8);
            remote.index.adopt_flushed(&flushed.unwrap());
        }
        self.check_state(&self.branches[branch_index].state.clone());
        true
    }

    /// Pushes the commits of `replica`. The clone learns the outcome at its next pull, as after a lost reply.
    pub fn push_commits(&mut self, replica: &Replica) -> bool {
        let State { commits, .. } = replica.state;
        let unpushed = commits
            .iter()
            .filter(|&it| !self.branches[replica.branch_index].state.commits.contains(it));
        let unpushed = Vec::from_iter(unpushed);
        if !unpushed.is_empty() {
            self.trace.push(format!("push of {unpushed:?} to branch {}", replica.branch_index));
        }
        self.append_entry(
            replica.branch_index,
            &replica.pending,
            commits,
            replica.state.get_version(),
        )
    }

    pub fn sync_clone(&mut self, clone: usize, policy: Policy) {
        if !self.push_commits(&self.clones[clone].clone()) {
            self.pull_clone(clone, policy);
            assert!(
                self.push_commits(&self.clones[clone].clone()),
                "the remote refuses a completed merge"
            );
        }
        self.pull_clone(clone, policy);
        assert!(self.clones[clone].pending.is_empty(), "the clone is not synced");
    }

    pub fn publish_migration(&mut self) {
        let State { commits, .. } = self.branches[0].state;
        let version = self.branches[0].state.get_version() + 1;
        if version < self.upgrades.len() {
            self.trace.push(format!("branch 0 publishes v{}", version + 1));
            self.oracle.published.push(commits);
            assert!(
                self.append_entry(0, &[], commits, version),
                "a migration conflicts with its own rows"
            );
        }
    }

    /// Runs the next migration of its branch in `clone`, without a pull, unless that would lose a row.
    pub fn upgrade_clone(&mut self, clone: usize) {
        let Replica { branch_index, state, .. } = &self.clones[clone];
        let (commits, version) = (state.commits, state.get_version() + 1);
        if version <= self.branches[*branch_index].state.get_version()
            && self.oracle.compute_state(commits, version).is_ok()
        {
            self.trace.push(format!("clone {clone} migrates to v{}", version + 1));
            let head =
                merge(&self.history, &state.head, &[], &self.upgrades[version..=version]).branch;
            self.clones[clone].state.head = head.clone();
            self.check_state(&State { commits, head });
        }
    }
}
