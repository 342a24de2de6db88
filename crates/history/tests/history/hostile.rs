//! Invalid commits and entries are refused without a panic. A forged commit that is accepted must
//! not make later merges or replays fail.

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{
    Amendment, AmendmentKind, BulkWrite, Commit, CommitContent, CommitId, CommitKind, Entry,
    EntryReference, Parent, Push, PushResult, RowDelta, RowWrite, TableWrites, WriteIndex,
};
use anabranch_store::ChunkHash;
use anabranch_table::{ColumnId, Key, SchemaVersion, TableId, Value};
use anabranch_tree::{Edit, Tree, persist_trees};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Database, describe_commit};

/// A remote at version 3, and honest commits that are concurrent with each other.
struct Scenario {
    remote: Database,
    /// The remote's state at each version.
    clones: [Database; 3],
    later_commits: Vec<Commit>,
}

impl Scenario {
    fn new() -> Self {
        let first = Database::new(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER NOT NULL, b TEXT UNIQUE, \
             n INTEGER NOT NULL DEFAULT 0 MERGE SUM, CHECK (a < 100)); \
             CREATE LOCAL TABLE scratch (id INTEGER PRIMARY KEY)",
        );
        let first =
            first.execute("INSERT INTO t (id, a, b) VALUES (1, 1, 'x'), (2, 2, 'y'), (3, 3, 'z')");
        let second = first.migrate("ALTER TABLE t REKEY id FROM (a) ON DUPLICATE COLLAPSE");
        let third = second.migrate("ALTER TABLE t ADD c INTEGER; UPDATE t SET c = a + n");
        let clones = [first, second, third.clone()];
        let statements = ["UPDATE t SET n = n + 1", "UPDATE t SET a = a + 10", "DELETE FROM t"];
        let later_commits = clones.iter().flat_map(|clone| statements.map(|sql| clone.commit(sql)));
        Self { remote: third, later_commits: later_commits.collect(), clones }
    }

    fn commit_in_bulk(&self, version: usize, sql: &str) -> Commit {
        self.clones[version - 1].with_bulk_writes().commit(sql)
    }

    /// Pushes `commit`. If it is accepted, asserts that the remote and its follower keep working.
    fn push(&self, commit: &Commit) -> PushResult {
        let Database { history, branch } = &self.remote;
        let index = self.remote.build_write_index();
        let create_push =
            |commit: &Commit| [Push { commits: vec![commit.clone()], ..Push::default() }];
        let mut outcome = history.merge_pushes(branch, &index, &create_push(commit), None, 0);
        let result = outcome.results.remove(0);
        if !matches!(result, PushResult::Accepted { .. }) {
            assert!(outcome.entries.is_empty());
            return result;
        }
        let index = outcome.index.flush(history.get_nodes()).unwrap().into();
        for later in &self.later_commits {
            let next = history.merge_pushes(&outcome.branch, &index, &create_push(later), None, 0);
            assert!(
                !matches!(next.results[0], PushResult::Failed(_)),
                "{:?} after {commit:?}",
                next.results
            );
            next.index.flush(history.get_nodes()).unwrap();
            let entries = outcome.entries.iter().chain(&next.entries);
            let entries: Vec<_> =
                entries.map(|e| Entry::from_record(&e.to_record()).unwrap()).collect();
            let follower = history.apply_entries(branch, &entries).unwrap();
            history.rewind(&follower, branch.get_tip().index).unwrap();
        }
        result
    }

    #[track_caller]
    fn assert_refused(
        &self,
        commit: &Commit,
        code: ErrorCode,
        forge: impl FnOnce(&mut CommitContent),
    ) {
        let mut content = CommitContent::clone(commit);
        forge(&mut content);
        match self.push(&Commit::new(content)) {
            PushResult::Failed(error) => assert_eq!(error.get_code(), code, "{error}"),
            result => panic!("expected {code:?}, found {result:?}"),
        }
    }

    fn build_tree(&self, start: &Tree, key: &[u8], value: &[u8]) -> Tree {
        let nodes = self.remote.history.get_nodes();
        let edit =
            Edit { key: Bytes::copy_from_slice(key), value: Some(Bytes::copy_from_slice(value)) };
        let tree = start.apply(nodes, &[edit]).unwrap();
        persist_trees(nodes, [&tree]).unwrap();
        tree
    }
}

fn get_writes(content: &mut CommitContent) -> &mut Vec<RowWrite> {
    let TableWrites::Rows(writes) = &mut content.changesets[0].tables[0].1 else { unreachable!() };
    writes
}

fn get_bulk_write(content: &mut CommitContent) -> &mut BulkWrite {
    let TableWrites::Bulk(write) = &mut content.changesets[0].tables[0].1 else { unreachable!() };
    write
}

fn mutate_bytes(random: &mut StdRng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..random.random_range(1..=2) {
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..8) {
            0 => _ = bytes.remove(index),
            1 => bytes.insert(index, random.random()),
            2 => _ = bytes.splice(index..=index, [0xff, 0xff, 0xff, 0xff, 0x0f]),
            3 => _ = bytes.splice(index..=index, [0xff; 9].into_iter().chain([1])),
            4 => bytes[index] = random.random(),
            _ => bytes[index] = random.random_range(0..5),
        }
    }
    bytes
}

#[test]
fn unknown_parents_and_chains_are_refused() {
    let scenario = Scenario::new();
    let commit = scenario.remote.commit("UPDATE t SET n = 5");
    let (id, tip) = (CommitId([1; 32]), scenario.remote.branch.get_tip());
    let entries =
        [0, 1, tip.index, u64::MAX].map(|index| Parent::Entry(EntryReference { index, id }));
    for parent in entries.into_iter().chain([Parent::Commit(id), Parent::Commit(tip.id)]) {
        scenario.assert_refused(&commit, ErrorCode::HistoryMismatch, |c| c.parents.push(parent));
    }
    for version in [0, 2, 4, u32::MAX].map(SchemaVersion) {
        scenario.assert_refused(&commit, ErrorCode::SchemaVersion, |c| c.schema_version = version);
    }
}

#[test]
fn commits_at_a_retired_version_are_refused() {
    let mut scenario = Scenario::new();
    let Database { history, branch } = &mut scenario.remote;
    *branch = history.retire_version(branch, SchemaVersion(1), 0).unwrap().0;
    scenario.later_commits.retain(|commit| commit.schema_version > SchemaVersion(1));
    let [retired, live] = [0, 1].map(|index| scenario.clones[index].commit("UPDATE t SET n = 5"));
    scenario.assert_refused(&retired, ErrorCode::SchemaVersion, |_| {});
    assert!(matches!(scenario.push(&live), PushResult::Accepted { .. }));
}

#[test]
fn writes_that_do_not_fit_the_schema_are_refused() {
    let scenario = Scenario::new();
    let commit = scenario.remote.commit("UPDATE t SET a = a + 1");
    fn set_cell(content: &mut CommitContent, column: Option<ColumnId>, value: Value) {
        let RowDelta::Update(cells) = &mut get_writes(content)[0].delta else { unreachable!() };
        (cells[0].column, cells[0].after) = (column.unwrap_or(cells[0].column), value);
    }
    fn get_origin(content: &mut CommitContent) -> &mut anabranch_history::Origin {
        &mut get_writes(content)[0].observed_base.as_mut().unwrap().origins[0]
    }
    let schema = scenario.remote.history.get_head(&scenario.remote.branch).unwrap().schema;
    let (key_column, local_table) =
        (schema.find_table("t").unwrap().primary_key[0], schema.find_table("scratch").unwrap().id);
    let forgeries: [&dyn Fn(&mut CommitContent); _] = [
        &|c| c.kind = CommitKind::Entry { index: 9, body_hash: [0; 32] },
        &|c| c.changesets[0].version = SchemaVersion(0),
        &|c| c.changesets[0].version = SchemaVersion(4),
        &|c| c.changesets.push(c.changesets[0].clone()),
        &|c| c.changesets[0].tables[0].0 = TableId(99),
        &|c| c.changesets[0].tables[0].0 = local_table,
        &|c| get_writes(c).reverse(),
        &|c| get_writes(c)[0].key = Key::from_slice(b""),
        &|c| get_writes(c)[0].key = Key::from_values([Value::Integer(1)]),
        &|c| get_writes(c)[0].delta = RowDelta::Insert(Bytes::from_static(&[0xff; 3])),
        &|c| get_writes(c)[0].delta = RowDelta::Insert(Bytes::new()),
        &|c| get_writes(c)[0].guarded_columns.push(ColumnId(99)),
        &|c| set_cell(c, None, Value::Text("1".into())),
        &|c| set_cell(c, None, Value::Real(1.0)),
        &|c| set_cell(c, None, Value::Null),
        &|c| set_cell(c, Some(ColumnId(99)), Value::Integer(1)),
        &|c| set_cell(c, Some(key_column), Value::Uuid([0; 16])),
        &|c| get_origin(c).version = SchemaVersion(1),
        &|c| get_origin(c).source.key = Key::from_slice(b"\xff"),
        &|c| get_origin(c).target.table = TableId(99),
        &|c| get_origin(c).target.key = Key::from_slice(b""),
    ];
    assert!(matches!(scenario.push(&commit), PushResult::Accepted { .. }));
    forgeries
        .iter()
        .for_each(|forge| scenario.assert_refused(&commit, ErrorCode::InvalidInput, forge));
}

#[test]
fn insert_that_lists_a_dropped_column_as_read_is_accepted() {
    let first = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER)");
    let schema = first.history.get_head(&first.branch).unwrap().schema;
    let dropped = schema.find_table("t").unwrap().columns[1].id;
    let second = first.migrate("ALTER TABLE t DROP COLUMN a");
    let remote = second.migrate("ALTER TABLE t REKEY id FROM (b)");
    let clones = [first, second.clone(), remote.clone()];
    let statements = ["INSERT INTO t (id, b) VALUES (1, 1)", "INSERT INTO t (id, b) VALUES (1, 2)"];
    let later_commits =
        clones[..2].iter().flat_map(|clone| statements.map(|sql| clone.commit(sql)));
    let scenario = Scenario { remote, later_commits: later_commits.collect(), clones };
    for clone in [second.clone(), second.with_bulk_writes()] {
        let add_read =
            |content: &mut CommitContent, column| match &mut content.changesets[0].tables[0].1 {
                TableWrites::Rows(writes) => writes[0].relative_columns.push(column),
                TableWrites::Bulk(write) => write.read_columns.push(column),
            };
        let commit = clone.commit(statements[0]);
        scenario.assert_refused(&commit, ErrorCode::InvalidInput, |c| add_read(c, ColumnId(99)));
        let mut content = CommitContent::clone(&commit);
        add_read(&mut content, dropped);
        let result = scenario.push(&Commit::new(content));
        assert!(matches!(result, PushResult::Accepted { .. }), "{result:?}");
    }
}

#[test]
fn malformed_bulk_trees_are_refused() {
    let scenario = Scenario::new();
    let commit = scenario.commit_in_bulk(3, "UPDATE t SET n = 7");
    let write = get_bulk_write(&mut CommitContent::clone(&commit)).clone();
    let nodes = scenario.remote.history.get_nodes();
    let get_first_key =
        |tree: &Tree| Tree::default().diff(nodes, tree).next().unwrap().unwrap().key;
    let reinterpret = |hash: Option<ChunkHash>, count: u64| -> Tree {
        anabranch_base::decode("tree", &anabranch_base::encode(&(hash, count))).unwrap()
    };
    let trees = [
        scenario.build_tree(&write.after, b"\x01", b""),
        scenario.build_tree(&write.after, &get_first_key(&write.after), &[0xff; 3]),
        reinterpret(Some(ChunkHash([1; 32])), 3),
        reinterpret(write.before.root_hash(), 4),
    ];
    for tree in &trees {
        let code = ErrorCode::InvalidInput;
        scenario.assert_refused(&commit, code, |c| get_bulk_write(c).before = tree.clone());
        scenario.assert_refused(&commit, code, |c| get_bulk_write(c).after = tree.clone());
        scenario.assert_refused(&commit, code, |c| get_bulk_write(c).base = tree.clone());
    }
    let (&step, lineage) = write.lineage[&SchemaVersion(2)].first_key_value().unwrap();
    let key = get_first_key(lineage);
    let lineages = [
        scenario.build_tree(lineage, &key, &[0xff; 3]),
        scenario.build_tree(lineage, &get_first_key(&write.after), b""),
        scenario.build_tree(lineage, &[&key[..], b"suffix"].concat(), b""),
    ];
    for tree in lineages {
        scenario.assert_refused(&commit, ErrorCode::InvalidInput, |c| {
            get_bulk_write(c).lineage.insert(SchemaVersion(2), [(step, tree)].into());
        });
    }
    scenario.assert_refused(&commit, ErrorCode::InvalidInput, |c| c.kind = CommitKind::Claim);
    assert!(matches!(scenario.push(&commit), PushResult::Accepted { .. }));
}

/// Returns a commit that retracts a part of the remote's first commit.
fn create_retraction(scenario: &Scenario) -> Commit {
    let Database { history, branch } = &scenario.remote;
    let target = branch.get_entry(history.get_nodes(), 2).unwrap().commits.remove(0).commit;
    let mut retracted = CommitContent::clone(&target);
    get_writes(&mut retracted).truncate(2);
    Commit::new(CommitContent {
        amendments: vec![Amendment::new(
            target.id(),
            AmendmentKind::Retract,
            &retracted.changesets[0],
        )],
        ..describe_commit(branch, vec![Parent::Entry(branch.get_tip())], 0)
    })
}

#[test]
fn amendments_of_other_commits_than_ancestors_are_refused() {
    let scenario = Scenario::new();
    let commit = create_retraction(&scenario);
    assert!(matches!(scenario.push(&commit), PushResult::Accepted { .. }));
    let forgeries: [&dyn Fn(&mut Amendment); _] = [
        &|amendment| amendment.target = CommitId([1; 32]),
        &|amendment| amendment.writes.version = SchemaVersion(0),
        &|amendment| amendment.writes.version = SchemaVersion(4),
        &|amendment| amendment.writes.tables[0].0 = TableId(99),
    ];
    for forge in forgeries {
        scenario.assert_refused(&commit, ErrorCode::InvalidInput, |c| forge(&mut c.amendments[0]));
    }
}

fn list_valid_commits(scenario: &Scenario) -> Vec<Commit> {
    let statements = [
        "UPDATE t SET n = n + 1, b = 'w' WHERE a = 1",
        "DELETE FROM t WHERE a = 2",
        "INSERT INTO t (a, b) VALUES (4, 'v')",
    ];
    let mut commits = vec![scenario.clones[0].commit("UPDATE t SET a = 7 WHERE id = 3")];
    for version in 2..=3 {
        commits.extend(statements.map(|sql| scenario.clones[version - 1].commit(sql)));
        commits.push(scenario.commit_in_bulk(version, statements[0]));
    }
    commits.push(scenario.commit_in_bulk(1, "UPDATE t SET a = a + 1"));
    commits.push(Commit::new(CommitContent {
        kind: CommitKind::Claim,
        ..CommitContent::clone(&commits[5])
    }));
    commits.push(create_retraction(scenario));
    commits
}

#[test]
fn mutated_commits_do_not_block_later_merges() {
    let (scenario, mut random) = (Scenario::new(), StdRng::seed_from_u64(1));
    let commits = list_valid_commits(&scenario);
    let (mut accepted_count, mut refused_count) = (0, 0);
    for _ in 0..6000 {
        let encoded = commits.choose(&mut random).unwrap().to_record();
        let Ok(commit) = Commit::from_record(&mutate_bytes(&mut random, encoded)) else { continue };
        match scenario.push(&commit) {
            PushResult::Accepted { .. } => accepted_count += 1,
            _ => refused_count += 1,
        }
    }
    assert!(accepted_count > 100 && refused_count > 1000, "{accepted_count}, {refused_count}");
}

#[test]
fn mutated_entries_fail_or_give_the_recorded_root() {
    let (scenario, mut random) = (Scenario::new(), StdRng::seed_from_u64(2));
    let Database { history, branch } = &scenario.remote;
    let merge_commit = |commit| crate::fixture::merge(history, branch, &[commit], &[]).entry;
    let mut entries: Vec<_> = list_valid_commits(&scenario).into_iter().map(merge_commit).collect();
    entries.push(history.retire_version(branch, SchemaVersion(1), 0).unwrap().1);
    for _ in 0..30_000 {
        let encoded = entries.choose(&mut random).unwrap().to_record();
        let Ok(entry) = Entry::from_record(&mutate_bytes(&mut random, encoded)) else { continue };
        let Ok(applied) = history.apply_entries(branch, std::slice::from_ref(&entry)) else {
            continue;
        };
        WriteIndex::default().add_entry(&entry);
        let root = history.get_head(&applied).unwrap().get_root_hash().unwrap();
        let unchanged_root = history.get_head(branch).unwrap().get_root_hash().unwrap();
        assert_eq!(root, entry.get_root_hash(SchemaVersion(3)).unwrap_or(unchanged_root));
    }
}

#[test]
fn mutated_claim_guards_are_checked_or_refused() {
    let (scenario, mut random) = (Scenario::new(), StdRng::seed_from_u64(3));
    let claim = scenario.remote.create_claim(
        "SELECT count(*) FROM t WHERE a = 9; UPDATE t SET c = 0 WHERE b = 'x' AND n = 0",
    );
    let remote = scenario.remote.execute("UPDATE t SET a = 7, b = 'w' WHERE b = 'y'");
    let (encoded, index) = (anabranch_base::encode(&claim.claim_guard), remote.build_write_index());
    let mut result_counts = [0; 3];
    for _ in 0..5000 {
        let mutated = mutate_bytes(&mut random, encoded.clone());
        let Ok(claim_guard) = anabranch_base::decode("guard", &mutated) else { continue };
        let pushes = [Push { claim_guard, ..claim.clone() }];
        match &remote.history.merge_pushes(&remote.branch, &index, &pushes, None, 0).results[0] {
            PushResult::Accepted { .. } => result_counts[0] += 1,
            PushResult::Conflicted(_) => result_counts[1] += 1,
            PushResult::Failed(error) => {
                assert_eq!(error.get_code(), ErrorCode::InvalidInput, "{error}");
                result_counts[2] += 1;
            }
        }
    }
    assert!(result_counts.iter().all(|&count| count > 10), "{result_counts:?}");
}
