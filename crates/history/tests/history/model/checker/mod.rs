//! A check of the oracle's rules themselves, which follows rows by hidden tokens.
//!
//! For any set of commits, it applies by token every effect that no command has listed as discarded, and
//! compares the result with the oracle's rows at every schema version. It calls no rule and never reads
//! a commit's writes: it sees statements, ancestry, reports and row values.

mod database;
mod effect;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use itertools::Itertools;

use self::database::{Cell, Database};
pub use self::effect::Effect;
use self::effect::{EffectKind, Effects, Original};
use super::rules::log::{CommitSet, Target};
use super::rules::merge::Oracle;

/// How a report names a write: by its commit, and its key or cell.
pub type Label = (usize, Target);
pub type Labels = BTreeSet<Label>;

/// What a resolution or a revert has decided.
#[derive(Debug, Default)]
pub struct Report {
    pub discarded: Labels,
    pub kept: Labels,
    /// Each moved `ON DUPLICATE KEEP` insert, with its new key.
    pub renumbered: Vec<(Label, Target)>,
}

/// What a set of commits means.
pub struct View {
    commits: CommitSet,
    databases: Vec<Database>,
    discarded: Rc<Labels>,
    effects: BTreeSet<Original>,
}

#[derive(Default)]
pub struct Checker {
    last_number: usize,
    effects: Effects,
    reports: BTreeMap<usize, Report>,
    views: HashMap<(CommitSet, usize), Rc<View>>,
}

impl Checker {
    fn allocate_number(&mut self) -> usize {
        self.last_number += 1;
        self.last_number
    }

    fn add_effect(&mut self, effect: Effect) {
        let number = self.allocate_number();
        self.effects.insert(Rc::new(Effect {
            number,
            original: (effect.commit, number),
            ..effect
        }));
    }

    /// Records the report of `commit`, which descends from `ancestors`.
    pub fn record_report(&mut self, commit: usize, ancestors: CommitSet, report: Report) {
        for &((author, former_key), key) in &report.renumbered {
            let is_insert = |it: &&Rc<Effect>| {
                it.commit == author && it.targets == [former_key] && it.kind == EffectKind::Insert
            };
            let insert = Effect::clone(self.effects.iter().find(is_insert).unwrap());
            let mut copy = Effect {
                number: self.allocate_number(),
                commit,
                ancestors,
                targets: vec![key],
                ..insert
            };
            copy.cells.insert("id", Cell::Plain(key.address.key[0]));
            self.effects.insert(Rc::new(copy));
        }
        self.reports.insert(commit, report);
    }

    fn list_effects(&self, labels: &Labels) -> BTreeSet<Original> {
        let is_listed = |it: &&Rc<Effect>| {
            it.targets.iter().any(|&target| labels.contains(&(it.commit, target)))
        };
        self.effects.iter().filter(is_listed).map(|effect| effect.original).collect()
    }

    fn list_discarded(&self, oracle: &Oracle, commits: CommitSet) -> Labels {
        let mut decisions: BTreeMap<Label, Vec<(usize, bool)>> = BTreeMap::new();
        for (&commit, report) in
            self.reports.iter().filter(|(commit, _)| commits.contains(**commit))
        {
            for label in report.discarded.union(&report.kept) {
                decisions
                    .entry(*label)
                    .or_default()
                    .push((commit, report.discarded.contains(label)));
            }
        }
        let is_discarded = |(label, entries): &(Label, Vec<(usize, bool)>)| {
            let is_newest = |(commit, _): &&(usize, bool)| {
                entries
                    .iter()
                    .all(|(other, _)| !oracle.log.commits[*other].ancestors.contains(*commit))
            };
            let verdict = entries.iter().filter(is_newest).map(|entry| entry.1).all_equal_value();
            verdict.unwrap_or_else(|_| {
                panic!("opposite choices of {label:?} merged without a conflict")
            })
        };
        decisions.into_iter().filter(is_discarded).map(|(label, _)| label).collect()
    }

    fn build_view(&mut self, oracle: &Oracle, commits: CommitSet, version: usize) -> View {
        let discarded = self.list_discarded(oracle, commits);
        let is_in_effect = |effect: &&Rc<Effect>| {
            let statuses =
                effect.targets.iter().map(|&target| discarded.contains(&(effect.commit, target)));
            commits.contains(effect.commit)
                && !{ statuses }.all_equal_value().expect("a key change is undone whole")
        };
        let effects: Effects = self.effects.iter().filter(is_in_effect).cloned().collect();
        let numbers: BTreeSet<_> = effects.iter().map(|effect| effect.number).collect();
        for effect in &effects {
            let has_predecessors = effect.builds_on.iter().all(|number| numbers.contains(number));
            assert!(
                has_predecessors,
                "the write to {:?} builds on a discarded write",
                effect.targets
            );
        }
        let (mut databases, schemas) = (Vec::<Database>::new(), &oracle.log.schemas);
        for version in 0..=version {
            let base = version.checked_sub(1).map_or_else(Database::default, |previous| {
                let published = self.check_state(oracle, oracle.published[previous], previous);
                let migration = oracle.migrations[previous];
                databases[previous].migrate(
                    migration,
                    &schemas[previous..],
                    &published.databases[previous],
                )
            });
            let own =
                effects.iter().filter(|it| it.targets[0].version == version).cloned().collect();
            databases.push(base.apply_effects(&schemas[version], &own));
        }
        let effects = effects.iter().map(|effect| effect.original).collect_vec();
        assert!(effects.iter().all_unique(), "a renumbered insert is in effect twice");
        View {
            commits,
            databases,
            discarded: Rc::new(discarded),
            effects: effects.into_iter().collect(),
        }
    }

    /// Asserts that the oracle's rows of `commits`, up to `version`, are those that the authors meant.
    pub fn check_state(&mut self, oracle: &Oracle, commits: CommitSet, version: usize) -> Rc<View> {
        if let Some(view) = self.views.get(&(commits, version)) {
            return view.clone();
        }
        let view = Rc::new(self.build_view(oracle, commits, version));
        for (version, database) in view.databases.iter().enumerate() {
            assert!(
                oracle.compute_state(commits, version).unwrap().list_values()
                    == database.list_values(&oracle.log.schemas[version]),
                "the oracle's rows differ from what their authors meant"
            );
        }
        self.views.insert((commits, version), view.clone());
        view
    }

    /// Asserts that a revert has removed the effects that `reverted` added, and restored those that it removed.
    pub fn check_revert(&self, before: &View, after: &View, reverted: usize) {
        let (added, removed) = match self.reports.get(&reverted) {
            Some(report) => (self.list_effects(&report.kept), self.list_effects(&report.discarded)),
            None => (
                before.effects.iter().copied().filter(|it| it.0 == reverted).collect(),
                BTreeSet::new(),
            ),
        };
        assert!(
            after.effects == &(&before.effects - &added) | &removed,
            "the revert did not undo exactly commit {reverted}"
        );
    }
}

impl View {
    /// Asserts that this result of a resolution has no write that both `sides` had discarded, and has the
    /// writes of the sides with the indexes `winners`, unless the other side had discarded them.
    pub fn check_resolution(&self, sides: [&View; 2], winners: &[usize]) {
        for (winner, other) in winners.iter().map(|&index| (sides[index], sides[1 - index])) {
            let mut lost = winner.effects.difference(&self.effects);
            assert!(
                lost.all(|it| other.commits.contains(it.0) && !other.effects.contains(it)),
                "a resolution discarded a write of a side that has not lost"
            );
        }
        assert!(
            self.effects.is_subset(&(&sides[0].effects | &sides[1].effects)),
            "a choice restored a write that neither side had in effect"
        );
    }
}
