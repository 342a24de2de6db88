//! The working set. It runs statements, follows the keys of rows, and commits the net writes.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::log::{CommitSet, Creation, Kind, Log, Row, Target, Write};
use super::merge::Snapshot;
use crate::model::schema::{Address, Name, Rows, Rule, Schema, Values};

/// What a statement does to one row, before its foreign key actions.
#[derive(Clone, Debug)]
pub enum Edit {
    Insert(Name, Values),
    Update(Address, Values),
    /// An update that reads the cells that it writes.
    Claim(Address, Values),
    Delete(Address),
}

/// What one statement did to one row.
#[derive(Clone, Debug)]
pub struct Change {
    pub table: Name,
    /// `None` for an insert.
    pub address: Option<Address>,
    /// The whole row afterwards.
    pub values: Option<Values>,
    /// The column and the parent of each foreign key action.
    pub causes: Vec<(Name, Address)>,
}

pub struct WorkingSet {
    pub schema: Schema,
    pub rows: Rows,
    version: usize,
    snapshot: Rc<Snapshot>,
    start: Rows,
    /// The key that each row had at the start. An inserted row has no entry.
    original_keys: BTreeMap<Address, Address>,
    /// The cells that claims have read, by their present keys.
    pub read_cells: BTreeSet<(Address, Name)>,
}

impl WorkingSet {
    pub fn new(log: &Log, version: usize, snapshot: Rc<Snapshot>) -> Self {
        let start = snapshot.list_values();
        Self {
            schema: log.schemas[version].clone(),
            rows: start.clone(),
            version,
            snapshot,
            original_keys: start.keys().map(|&address| (address, address)).collect(),
            start,
            read_cells: BTreeSet::new(),
        }
    }

    fn add_actions(&self, changes: &mut BTreeMap<Address, Change>) {
        let parents = self.schema.index_parents(&self.rows);
        for table in &self.schema.tables {
            let rows = self.rows.iter().filter(|(address, _)| address.table == table.name);
            for ((&address, values), reference) in itertools::iproduct!(rows, &table.references) {
                let (column, value) = (reference.column, values[reference.column]);
                let Some(&parent) = parents.get(&reference.get_parent_key(value)) else { continue };
                let Some(new_parent) = changes.get(&parent).map(|it| it.values.clone()) else {
                    continue;
                };
                let new_value = new_parent.as_ref().and_then(|it| it[reference.parent_column]);
                if new_value == value {
                    continue;
                }
                let change = changes.entry(address).or_insert_with(|| Change {
                    table: table.name,
                    address: Some(address),
                    values: Some(values.clone()),
                    causes: Vec::new(),
                });
                let Some(after) = change.values.as_mut().filter(|it| it[column] == value) else {
                    continue;
                };
                after.insert(column, new_value);
                if new_parent.is_none() && reference.cascades_delete {
                    change.values = None;
                }
                change.causes.push((column, parent));
            }
        }
    }

    fn are_valid(&self, rows: &Rows) -> bool {
        let parents = self.schema.index_parents(rows);
        rows.iter().all(|(address, values)| {
            let table = self.schema.get_table(address.table);
            table.unique.iter().all(|&it| parents[&(table.name, it, values[it])] == *address)
                && table.non_negative.iter().all(|column| values[column] >= Some(0))
                && table.references.iter().all(|reference| {
                    let value = values[reference.column];
                    value.is_none() || parents.contains_key(&reference.get_parent_key(value))
                })
        })
    }

    /// Applies `edits` simultaneously, with their foreign key actions. Returns `None` and changes
    /// nothing if they violate a constraint.
    pub fn execute_statement(&mut self, edits: &[Edit]) -> Option<Vec<Change>> {
        let (mut updates, mut inserts) = (BTreeMap::new(), Vec::new());
        for edit in edits.iter().cloned() {
            let (table, address, values) = match edit {
                Edit::Insert(table, values) => (table, None, Some(values)),
                Edit::Update(address, cells) | Edit::Claim(address, cells) => {
                    let values = self.rows[&address].clone().into_iter().chain(cells).collect();
                    (address.table, Some(address), Some(values))
                }
                Edit::Delete(address) => (address.table, Some(address), None),
            };
            let change = Change { table, address, values, causes: Vec::new() };
            match address {
                Some(address) => _ = updates.insert(address, change),
                None => inserts.push(change),
            }
        }
        self.add_actions(&mut updates);

        let (mut rows, mut original_keys) = (self.rows.clone(), self.original_keys.clone());
        rows.retain(|address, _| !updates.contains_key(address));
        original_keys.retain(|address, _| !updates.contains_key(address));
        let changes = Vec::from_iter(updates.into_values().chain(inserts));
        for change in &changes {
            let Some(values) = &change.values else { continue };
            let address = self.schema.get_table(change.table).get_address(values);
            if rows.insert(address, values.clone()).is_some() {
                return None;
            }
            let original_key = change.address.and_then(|it| self.original_keys.get(&it));
            original_keys.extend(original_key.map(|key| (address, *key)));
        }
        if !self.are_valid(&rows) {
            return None;
        }
        (self.rows, self.original_keys) = (rows, original_keys);
        for edit in edits {
            if let Edit::Claim(address, cells) = edit {
                self.read_cells.extend(cells.keys().map(|&column| (*address, column)));
            }
        }
        Some(changes)
    }

    /// Returns the keys whose rows were deleted and inserted again with the same values. That is no write.
    pub fn list_identical_reinserts(&self) -> Vec<Address> {
        let remaining = BTreeSet::from_iter(self.original_keys.values());
        let is_reinsert = |(address, values): &(&Address, &Values)| {
            !remaining.contains(address)
                && !self.original_keys.contains_key(address)
                && self.rows.get(address) == Some(values)
        };
        self.start.iter().filter(is_reinsert).map(|(address, _)| *address).collect()
    }

    /// Returns the parent of each reference in `rows` that is not NULL.
    fn find_parents(&self, rows: &Rows) -> BTreeMap<(Address, Name), Address> {
        let (index, mut parents) = (self.schema.index_parents(rows), BTreeMap::new());
        for (&address, values) in rows {
            for reference in &self.schema.get_table(address.table).references {
                let parent = index.get(&reference.get_parent_key(values[reference.column]));
                parents.extend(parent.map(|parent| ((address, reference.column), *parent)));
            }
        }
        parents
    }

    /// Returns the written keys, and the written cells of the other rows. A reference is written if it
    /// leads to another row, even if its value is the same.
    fn list_targets(&self) -> BTreeSet<Target> {
        let (old_parents, parents) =
            (self.find_parents(&self.start), self.find_parents(&self.rows));
        let mut targets = BTreeSet::new();
        for &address in self.start.keys().chain(self.rows.keys()) {
            let key = Target::from_key(self.version, address);
            if self.original_keys.get(&address) != Some(&address) {
                targets.insert(key);
                continue;
            }
            let table = self.schema.get_table(address.table);
            let is_written = |&column: &Name| {
                let parent = parents.get(&(address, column));
                self.rows[&address][column] != self.start[&address][column]
                    || parent.is_some_and(|it| {
                        self.original_keys.get(it) != old_parents.get(&(address, column))
                    })
            };
            if table.key.iter().any(is_written) {
                targets.insert(key);
            } else {
                let columns = table.columns.iter().copied().filter(is_written);
                targets.extend(columns.map(|column| key.with_column(column)));
            }
        }
        targets
    }

    fn build_write(&self, log: &Log, commit: usize, target: Target) -> Write {
        let (address, ancestors) = (target.address, log.commits[commit].ancestors);
        let find_row = |row: &Row, is_base| Row {
            values: row.values.clone(),
            ..log.find_row(ancestors, &row.path, is_base)
        };
        let mut write = Write {
            seen_row: self.snapshot.rows.get(&address).map(|row| find_row(row, false)),
            seen_base_row: self.snapshot.base.get(&address).map(|row| find_row(row, true)),
            ..Write::new(commit, target, Kind::Update)
        };
        let values = self.rows.get(&address);
        let Some(column) = target.column else {
            write.kind = if values.is_some() { Kind::Insert } else { Kind::Delete };
            write.values = values.cloned().unwrap_or_default();
            write.original_key = self.original_keys.get(&address).copied();
            write.moves_row = self.original_keys.values().any(|key| *key == address);
            return write;
        };
        let mut value = self.rows[&address][column];
        if log.get_rule(target) == Some(Rule::Sum) {
            write.kind = Kind::Increment;
            value = Some(value.unwrap() - self.start[&address][column].unwrap());
        }
        write.values.insert(column, value);
        write.reads_cell = self.read_cells.contains(&(address, column));
        write
    }

    /// Adds the net writes to `log`, and returns the index of their commit.
    pub fn create_commit(mut self, log: &mut Log, ancestors: CommitSet) -> usize {
        let reinserts = self.list_identical_reinserts();
        self.original_keys.extend(reinserts.into_iter().map(|address| (address, address)));
        let (commit, parents) = (log.add_commit(ancestors, false), self.find_parents(&self.rows));
        for target in self.list_targets() {
            log.add_write(self.build_write(log, commit, target));
        }
        for index in log.commits[commit].writes.clone() {
            let address = log.writes[index].target.address;
            for column in log.writes[index].values.clone().into_keys() {
                let Some(&parent) = parents.get(&(address, column)) else { continue };
                let creations = match log.find_write(commit, Target::from_key(self.version, parent))
                {
                    Some(own) => [Creation::Insert(own)].into(),
                    None => {
                        log.find_row(ancestors, &self.snapshot.rows[&parent].path, false).creations
                    }
                };
                let creations = log.trace_key_changes(&creations);
                log.writes[index].seen_parents.insert(column, creations);
            }
        }
        commit
    }
}
