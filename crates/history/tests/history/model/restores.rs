//! Converts a resolving commit of the engine to the oracle's restores.
//!
//! The oracle does not choose what to discard, because several choices can be right. It merges what
//! the engine has chosen, and the checker tests that choice.

use std::collections::BTreeMap;

use anabranch_history::resolve::WriteReport;
use anabranch_history::{AmendmentKind, Commit, WriteKind};
use anabranch_table::RowId;
use itertools::Itertools;

use super::checker::{Labels, Report};
use super::rules::log::{CommitSet, Kind, Log, Target, Write, Writes};
use super::schema::{Address, ORDINAL_COUNT, Rule};
use super::translation::get_version_index;
use super::world::World;

/// For each key or cell, whether each amended write stands.
type Decisions = BTreeMap<Target, BTreeMap<usize, bool>>;

pub fn list_labels(log: &Log, writes: &Writes) -> Labels {
    writes.iter().map(|&write| (log.writes[write].commit, log.writes[write].target)).collect()
}

/// Returns the writes in effect on `target` after `decisions` on the writes of `commits`.
fn apply_decisions(
    log: &Log,
    commits: CommitSet,
    target: Target,
    decisions: &BTreeMap<usize, bool>,
) -> Writes {
    let effective = log.find_effective(commits, target);
    let mut standing = log.list_structural(&effective);
    standing.extend(effective.iter().filter(|&&it| log.writes[it].kind == Kind::Renumber));
    standing.extend(decisions.keys());
    standing.retain(|write| decisions.get(write) != Some(&false));
    // The engine retracts an insert that it moves. For the oracle, that insert stays in effect.
    let moved: Writes = standing.iter().flat_map(|&it| &log.writes[it].undone).copied().collect();
    &standing | &moved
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
        let union = sides[0].union(sides[1]);
        let mut decisions = self.list_decisions(commit);
        let (moves, mut report) = (self.list_moves(commit, &decisions), Report::default());
        let log = &self.oracle.log;
        // A decision on a copy is one on its renumbering, unless the copy moves or has moved again.
        for (write, stands) in decisions.clone().into_values().flatten().sorted().rev() {
            let target = log.writes[write].target;
            let standing = apply_decisions(log, union, target, &decisions[&target]);
            let has_moved = standing.iter().any(|&it| log.writes[it].undone.contains(&write));
            if let Some(renumbering) = log.writes[write].renumbering
                && (stands || !(moves.contains_key(&write) || has_moved))
            {
                decisions
                    .entry(log.writes[renumbering].target)
                    .or_default()
                    .insert(renumbering, stands);
            }
        }
        let log = &mut self.oracle.log;
        let (index, mut lost) = (log.add_commit(union, true), Writes::new());
        for (&target, decisions) in &decisions {
            let own_moves =
                moves.iter().filter(|(insert, _)| decisions.contains_key(insert)).collect_vec();
            let moved: Writes = own_moves.iter().map(|(insert, _)| **insert).collect();
            let standing = &apply_decisions(log, union, target, decisions) | &moved;
            let [ours, theirs] = sides.map(|side| log.find_effective(side, target));
            let contested = match log.get_rule(target) {
                Some(Rule::Sum) => decisions.keys().copied().collect(),
                _ => &(&ours ^ &theirs) | &(&(&ours | &theirs) - &standing),
            };
            report.discarded.extend(list_labels(log, &(&contested - &standing)));
            let confirmed =
                log.list_structural(&standing).into_iter().chain(decisions.keys().copied());
            report
                .kept
                .extend(list_labels(log, &(&(&contested & &standing) & &confirmed.collect())));
            lost.extend(&(&contested - &standing) & &log.find_effective(union, target));
            let mut restore = log.build_restore(index, target, standing, &contested);
            if !moved.is_empty() {
                (restore.kind, restore.undone) = (Kind::Renumber, moved);
            }
            let renumbering = Some(log.add_write(restore));
            for (&insert, &key) in own_moves {
                let mut values = log.writes[insert].values.clone();
                values.insert("id", key.address.key[0]);
                report.renumbered.push(((log.writes[insert].commit, target), key));
                log.add_write(Write {
                    values,
                    renumbering,
                    ..Write::new(index, key, Kind::Insert)
                });
            }
        }

        let log = &self.oracle.log;
        for write in &listed.discarded {
            let translator = &self.translators[get_version_index(write.target.version)];
            let author = self.commit_indexes[&write.commit];
            translator
                .find_write(log, author, &write.target.row, write.target.column)
                .map(|it| lost.remove(&it));
        }
        lost.retain(|&write| !log.commits[log.writes[write].commit].is_resolution);
        // A renumbering that yields to a revert repeats that revert, and lists nothing.
        lost.retain(|&write| {
            let Write { commit: author, target, .. } = log.writes[write];
            let has_discarded = |side: &CommitSet| {
                side.contains(author) && !log.find_effective(*side, target).contains(&write)
            };
            !(target.address.table == "event" && sides.iter().any(has_discarded))
        });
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
