//! The state of a set of commits: migrations, references and constraints around the rules of each key.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use super::log::{CommitSet, Creation, Kind, Log, Row, Target, Write, Writes};
use crate::model::migration::{Migration, Output};
use crate::model::schema::{Address, Name, ParentKey, Rows};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Conflict {
    /// The rule that is violated.
    pub rule: &'static str,
    pub target: Target,
}

impl Conflict {
    pub fn new(rule: &'static str, target: Target) -> Self {
        Self { rule, target }
    }
}

/// The rows of one version.
#[derive(Debug, Default)]
pub struct Snapshot {
    /// The output of the migration to this version.
    pub base: BTreeMap<Address, Row>,
    pub rows: BTreeMap<Address, Row>,
}

impl Snapshot {
    pub fn list_values(&self) -> Rows {
        self.rows.iter().map(|(&address, row)| (address, row.values.clone())).collect()
    }
}

/// The rows of one version, or the conflicts of the oldest version up to it that has any.
pub type Outcome = Result<Rc<Snapshot>, Vec<Conflict>>;

/// A log and its migrations.
#[derive(Default)]
pub struct Oracle {
    pub log: Log,
    pub migrations: Vec<Migration>,
    /// For each published migration, the commits for which it was written. All others are late.
    pub published: Vec<CommitSet>,
    outcomes: RefCell<HashMap<(CommitSet, usize), Outcome>>,
}

impl Oracle {
    /// Returns the state of `commits` at `version`.
    pub fn compute_state(&self, commits: CommitSet, version: usize) -> Outcome {
        if let Some(outcome) = self.outcomes.borrow().get(&(commits, version)) {
            return outcome.clone();
        }
        let outcome = self.compute_base(commits, version);
        let outcome = outcome.and_then(|base| self.merge_version(commits, version, base));
        self.outcomes.borrow_mut().insert((commits, version), outcome.clone());
        outcome
    }

    fn compute_base(
        &self,
        commits: CommitSet,
        version: usize,
    ) -> Result<BTreeMap<Address, Row>, Vec<Conflict>> {
        let Some(previous) = version.checked_sub(1) else { return Ok(BTreeMap::new()) };
        let (input, schemas) = (self.compute_state(commits, previous)?, &self.log.schemas);
        let outputs =
            self.migrations[previous].transform_rows(&schemas[previous], &input.list_values());
        let (mut base, mut dropped) = (BTreeMap::new(), BTreeMap::from_iter(&input.rows));
        for Output { table, values, source } in outputs {
            let address = schemas[version].get_table(table).get_address(&values);
            let mut row = source.map_or_else(
                || Row { creations: [Creation::Group(address)].into(), ..Row::default() },
                |source| input.rows[&source].clone(),
            );
            row.path.insert(0, Target::from_key(version, address));
            if source.is_none_or(|source| source.table != table) {
                row.writes.clear();
                row.computed_columns = values.keys().copied().collect();
            }
            base.insert(address, Row { values, ..row });
            source.map(|source| dropped.remove(&source));
        }

        // A migration may drop a row only if each cell has the writes or the value for which it was published.
        let published = self.compute_state(self.published[previous], previous).unwrap();
        let has_late_writes = |(address, row): &(&Address, &Row)| {
            // An earlier migration may have given the row another key.
            let mut rows =
                published.rows.iter().filter(|it| it.0.table == address.table).map(|it| it.1);
            rows.find(|it| it.creations == row.creations)
                .or(published.rows.get(address))
                .is_none_or(|it| {
                    let is_rewritten = |column: &Name| {
                        it.creations != row.creations
                            || it.writes.get(column) != row.writes.get(column)
                    };
                    row.values.keys().any(|column| {
                        it.values[column] != row.values[column] && is_rewritten(column)
                    })
                })
        };
        // An earlier migration can give other values to a row whose source is as it was.
        let read_source = |commits, row: &Row| {
            let key = *row.path.get(1)?;
            let state = self.compute_state(commits, key.version).unwrap();
            Some((key, state.rows.get(&key.address)?.values.clone(), row.writes.clone()))
        };
        let has_new_source = |(_, row): &(&Address, &Row)| {
            let mut sources =
                published.rows.values().map(|it| read_source(self.published[previous], it));
            read_source(commits, row)
                .is_none_or(|source| !sources.any(|it| it.as_ref() == Some(&source)))
        };
        let lost = dropped.into_iter().filter(has_late_writes).filter(has_new_source);
        let conflicts =
            Vec::from_iter(lost.map(|(_, row)| Conflict::new("migration", row.path[0])));
        if conflicts.is_empty() { Ok(base) } else { Err(conflicts) }
    }

    fn merge_version(
        &self,
        commits: CommitSet,
        version: usize,
        base: BTreeMap<Address, Row>,
    ) -> Outcome {
        let (log, mut rows, mut conflicts) = (&self.log, base.clone(), Vec::new());
        for &key in log.write_index.keys().filter(|key| key.version == version) {
            let base_row = base.get(&key.address);
            match log.merge_key(commits, key, base_row, &mut conflicts) {
                Some(row) => rows.insert(key.address, row),
                None => rows.remove(&key.address),
            };
            let structural = log.find_effective(commits, key);
            if !structural.iter().all(|&write| self.has_same_base_row(commits, write, &base)) {
                conflicts.push(Conflict::new("base row", key));
            }
        }
        if conflicts.is_empty() {
            conflicts = self.check_constraints(&rows);
        }
        if conflicts.is_empty() { Ok(Rc::new(Snapshot { base, rows })) } else { Err(conflicts) }
    }

    /// Returns whether the migration still puts the same row under the key of the structural write
    /// `index`, or still none.
    fn has_same_base_row(
        &self,
        commits: CommitSet,
        index: usize,
        base: &BTreeMap<Address, Row>,
    ) -> bool {
        let (log, write) = (&self.log, &self.log.writes[index]);
        match (&write.seen_base_row, base.get(&write.target.address)) {
            (None, None) => true,
            (None, Some(row)) => log.can_join_base(index, row),
            (Some(seen), Some(row)) => seen.creations == row.creations,
            (Some(seen), None) => {
                let is_moved = |(address, row): (&Address, &Row)| {
                    address.table == write.target.address.table && row.creations == seen.creations
                };
                let ancestors = log.commits[write.commit].ancestors;
                let has_moved_copy = self.list_source_writes(commits, seen).into_iter().any(|it| {
                    let table = log.writes[it].target.address.table;
                    log.writes[it].moves_row
                        && table == write.target.address.table
                        && !log.has_ancestor(index, it)
                });
                let is_derived = !has_moved_copy
                    && seen.path.last().unwrap().address.table != write.target.address.table;
                let has_same_source = self.list_source_writes(commits, seen)
                    == self.list_source_writes(ancestors, seen)
                    && seen
                        .list_cell_writes()
                        .into_iter()
                        .all(|write| log.is_in_effect(commits, write));
                write.kind == Kind::Delete
                    && !write.moves_row
                    && (((is_derived || has_same_source) && !base.iter().any(is_moved))
                        || self.is_deleted_earlier(commits, seen))
            }
        }
    }

    /// Returns the inserts and deletes in effect on the sources of the base row `row`.
    fn list_source_writes(&self, commits: CommitSet, row: &Row) -> Writes {
        row.path[1..].iter().flat_map(|&key| self.log.find_effective(commits, key)).collect()
    }

    /// Returns whether a plain delete at an older version has removed the source of the base row `row`,
    /// whose writes are all still in effect.
    fn is_deleted_earlier(&self, commits: CommitSet, row: &Row) -> bool {
        let log = &self.log;
        let is_plain_delete = |write: &Write| {
            !write.moves_row
                && write.seen_row.as_ref().is_some_and(|it| it.creations == row.creations)
        };
        let mut older = row.path[1..].iter().flat_map(|&key| log.find_effective(commits, key));
        older.any(|write| is_plain_delete(&log.writes[write]))
            && row.list_cell_writes().into_iter().all(|write| log.is_in_effect(commits, write))
    }

    fn check_constraints(&self, rows: &BTreeMap<Address, Row>) -> Vec<Conflict> {
        let (mut parents, mut conflicts) = (BTreeMap::new(), Vec::new());
        for row in rows.values() {
            let table = self.log.get_table(row.path[0]);
            for key in table.list_parent_keys(&row.values) {
                if parents.insert(key, row).is_some() && table.unique.contains(&key.1) {
                    conflicts.push(Conflict::new("unique", row.path[0]));
                }
            }
            if table.non_negative.iter().any(|column| row.values[column] < Some(0)) {
                conflicts.push(Conflict::new("check", row.path[0]));
            }
        }
        if conflicts.is_empty() {
            rows.values().for_each(|row| self.check_references(row, &parents, &mut conflicts));
        }
        conflicts
    }

    /// Each reference of `row` must lead to the parent that its author meant.
    fn check_references(
        &self,
        row: &Row,
        parents: &BTreeMap<ParentKey, &Row>,
        conflicts: &mut Vec<Conflict>,
    ) {
        let log = &self.log;
        for reference in &log.get_table(row.path[0]).references {
            let (column, value) = (reference.column, row.values[reference.column]);
            let writes = match row.writes.get(column) {
                Some(writes) => log.list_newest(writes),
                None => row.list_inserts().collect(),
            };
            let is_meant = |parent: &&Row| {
                let creations = log.trace_key_changes(&parent.creations);
                let mut meant =
                    writes.iter().filter_map(|&it| log.writes[it].seen_parents.get(column));
                meant.all(|meant| meant.is_subset(&creations))
            };
            if value.is_some()
                && !parents.get(&reference.get_parent_key(value)).is_some_and(is_meant)
            {
                conflicts.push(Conflict::new("reference", row.path[0].with_column(column)));
            }
        }
    }
}
