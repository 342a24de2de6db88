//! Converts a resolving commit of the engine to the oracle's restores.
//!
//! The oracle does not choose what to discard, because several choices can be right. It merges what
//! the engine has chosen, and the checker tests that choice.

use std::collections::BTreeMap;

use anabranch_history::resolve::WriteReport;
use anabranch_history::{AmendmentKind, Commit, WriteId, WriteKind};
use anabranch_table::RowId;

use super::checker::{Labels, Report};
use super::rules::log::{CommitSet, Kind, Log, Target, Write, Writes};
use super::rules::revert::Decisions;
use super::schema::{Address, ORDINAL_COUNT};
use super::translation::get_version_index;
use super::world::World;

pub fn list_labels(log: &Log, writes: &Writes) -> Labels {
    writes.iter().map(|&write| (log.writes[write].commit, log.writes[write].target)).collect()
}

impl World {
    fn list_decisions(&self, commit: &Commit) -> Decisions {
        let (log, mut decisions) = (&self.oracle.log, Decisions::new());
        for amendment in &commit.amendments {
            let translator = &self.translators[get_version_index(amendment.writes.version)];
            let author = self.commit_indexes[&amendment.target];
            for (table, writes) in &amendment.writes.tables {
                let definition = translator.engine_schema.require_table(*table).unwrap();
                for delta in writes.list_deltas(self.history.get_nodes(), definition) {
                    let (key, delta) = delta.unwrap();
                    let row = RowId { table: *table, key };
                    for column in delta.list_amendable_parts() {
                        let write = translator.find_write(log, author, &row, column);
                        let write = write.unwrap_or_else(|| {
                            panic!("the engine amends a write that the oracle lacks: {author} {delta:?}")
                        });
                        let stands = amendment.kind != AmendmentKind::Retract;
                        decisions
                            .entry(log.writes[write].target)
                            .or_default()
                            .insert(write, stands);
                    }
                }
            }
        }
        decisions
    }

    /// Returns each insert that `commit` moves, with its new key.
    fn list_moves(&self, commit: &Commit, decisions: &Decisions) -> BTreeMap<usize, Target> {
        let (log, mut moves) = (&self.oracle.log, BTreeMap::new());
        for changeset in &commit.changesets {
            let translator = &self.translators[get_version_index(changeset.version)];
            for (row, copy) in changeset.list_row_writes() {
                assert!(matches!(copy.kind, WriteKind::Copy(_)), "a choice writes a row: {copy:?}");
                let find_move = |(&insert, _): (&usize, _)| {
                    let former = log.writes[insert].target;
                    let first = former.address.key[0]? / ORDINAL_COUNT * ORDINAL_COUNT;
                    let mut keys =
                        (first..first + ORDINAL_COUNT).map(|it| Address::new("event", it));
                    let address =
                        keys.find(|&address| translator.convert_address(address) == row)?;
                    let author = &self.engine_commits[&log.writes[insert].commit];
                    let is_source = former.version == get_version_index(changeset.version)
                        && former.address.table == "event"
                        && copy.original_key
                            == Some(translator.convert_address(former.address).key)
                        && is_copy_of(copy, author, &translator.convert_address(former.address));
                    is_source.then_some((insert, Target { address, ..former }))
                };
                let found = decisions.values().flatten().find_map(find_move);
                moves.extend([found.expect("a copy has a retracted insert")]);
            }
        }
        moves
    }

    /// Adds the resolution `commit` of a merge of `sides` to the oracle and the checker. Asserts that
    /// `listed` has every write that it discards.
    pub fn add_resolution(
        &mut self,
        commit: &Commit,
        listed: &WriteReport,
        sides: [CommitSet; 2],
    ) -> usize {
        let (union, decisions) = (sides[0].union(sides[1]), self.list_decisions(commit));
        let (moves, mut report) = (self.list_moves(commit, &decisions), Report::default());
        let log = &mut self.oracle.log;
        let index = log.add_commit(union, true);
        log.add_restores(index, &decisions);
        for (&insert, &key) in &moves {
            let mut values = log.writes[insert].values.clone();
            values.insert("id", key.address.key[0]);
            report.renumbered.push(((log.writes[insert].commit, log.writes[insert].target), key));
            log.add_write(Write {
                values,
                moved_insert: Some(insert),
                ..Write::new(index, key, Kind::Insert)
            });
        }

        let (log, result) = (&self.oracle.log, union.with_commit(index));
        let list_writes =
            |stands| decisions.values().flatten().filter(move |it| *it.1 == stands).map(|it| *it.0);
        report.discarded = list_labels(log, &list_writes(false).collect());
        report.kept = list_labels(log, &list_writes(true).collect());
        // A renumbering that yields to a revert repeats that revert, and lists nothing.
        let is_lost = |&write: &usize| {
            let is_absent = |commits| log.find_effective_copy(commits, write).is_none();
            let has_discarded =
                |&side: &CommitSet| side.contains(log.writes[write].commit) && is_absent(side);
            let is_repeated = log.get_table(log.writes[write].target).keeps_duplicates
                && sides.iter().any(has_discarded);
            is_absent(result) && !sides.into_iter().all(is_absent) && !is_repeated
        };
        let mut lost: Writes =
            list_writes(false).map(|it| log.find_original(it)).filter(is_lost).collect();
        for WriteId { commit, target } in &listed.discarded {
            let translator = &self.translators[get_version_index(target.version)];
            let write =
                translator.find_write(log, self.commit_indexes[commit], &target.row, target.column);
            write.map(|write| lost.remove(&log.find_original(write)));
        }
        assert!(
            lost.is_empty(),
            "a resolution does not list what it discards: {:?}",
            list_labels(log, &lost)
        );
        self.trace.push(format!("  resolution {index}: {report:?}"));
        self.checker.record_report(index, union, report);
        self.register_commit(index, commit);
        index
    }
}

/// Returns whether `copy` repeats the insert of `row` by `author`.
fn is_copy_of(copy: &anabranch_history::RowWrite, author: &Commit, row: &RowId) -> bool {
    let mut writes = author.changesets.iter().flat_map(|changeset| changeset.list_row_writes());
    let identity = match writes.find(|(other, _)| other == row).map(|(_, write)| write.kind) {
        Some(WriteKind::Copy(identity)) => identity,
        _ => anabranch_history::compute_copy_identity(row, author.id()),
    };
    copy.kind == WriteKind::Copy(identity)
}
