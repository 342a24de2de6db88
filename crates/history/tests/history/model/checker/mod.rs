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
use self::effect::Effects;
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
    effects: Effects,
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
        self.effects.insert(Rc::new(Effect { number, ..effect }));
    }

    /// Records the report of `commit`, which descends from `ancestors`.
    pub fn record_report(&mut self, commit: usize, ancestors: CommitSet, report: Report) {
        for &((author, former_key), key) in &report.renumbered {
            let is_insert =
                |it: &&Rc<Effect>| it.commit == author && it.targets.last() == Some(&former_key);
            self.add_effect(Effect {
                commit,
                ancestors,
                tokens: self.effects.iter().find(is_insert).unwrap().tokens.clone(),
                targets: vec![former_key, key],
                cells: [("id", Cell::Plain(key.address.key[0]))].into(),
                ..Effect::default()
            });
        }
        self.reports.insert(commit, report);
    }

    fn list_effects(&self, labels: &Labels) -> Effects {
        let is_listed = |it: &&Rc<Effect>| {
            it.targets.iter().any(|&target| labels.contains(&(it.commit, target)))
        };
        self.effects.iter().filter(is_listed).cloned().collect()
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
        View { commits, databases, discarded: Rc::new(discarded), effects }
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

    /// Asserts that the resolution `commit` restores nothing that both `sides` had discarded. Without a
    /// choice it may discard no write, and with a `winner` it must keep that side's writes.
    pub fn check_resolution(
        &self,
        commit: usize,
        result: &View,
        sides: [&View; 2],
        has_choice: bool,
        winner: Option<usize>,
    ) {
        // A renumbering is the only effect of a resolution, and needs no choice.
        let is_edit = |effect: &&Rc<Effect>| !self.reports.contains_key(&effect.commit);
        let listed = self.list_effects(&self.reports[&commit].discarded);
        let earlier = self.list_effects(&(&*sides[0].discarded | &*sides[1].discarded));
        assert!(
            has_choice || listed.difference(&earlier).find(is_edit).is_none(),
            "a write was discarded without the user's choice"
        );
        if let Some((winner, loser)) = winner.map(|index| (sides[index], sides[1 - index])) {
            let mut lost = winner.effects.difference(&result.effects).filter(is_edit);
            assert!(
                lost.all(|it| loser.commits.contains(it.commit) && !loser.effects.contains(it)),
                "a choice discarded a write of the winning side"
            );
        }
        let had_effect = |effect| sides.iter().any(|side| side.effects.contains(effect));
        assert!(
            result.effects.iter().all(|effect| effect.commit == commit || had_effect(effect)),
            "a choice restored a write that neither side had in effect"
        );
    }

    /// Asserts that a revert has removed the effects that `reverted` added, and restored those that it removed.
    /// The renumberings of those inserts follow them.
    pub fn check_revert(&self, before: &View, after: &View, reverted: usize) {
        let (added, removed) = match self.reports.get(&reverted) {
            Some(report) => (self.list_effects(&report.kept), self.list_effects(&report.discarded)),
            None => (
                self.effects.iter().filter(|it| it.commit == reverted).cloned().collect(),
                Effects::new(),
            ),
        };
        assert!(
            (&after.effects ^ &(&(&before.effects - &added) | &removed))
                .iter()
                .all(|it| self.reports.contains_key(&it.commit)),
            "the revert did not undo exactly commit {reverted}"
        );
    }
}
