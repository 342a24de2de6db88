//! The input rows that compete for the key of a copy, where the lineage does not tell which one it has.
//!
//! The *candidates* of a key are the rows that have its values. A copy passes to another row only if its
//! candidates change, or if it has several and a change selects another one.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, TableId, TableSchema};
use itertools::Itertools;

use crate::DataFlow;
use crate::analysis::Expansion;
use crate::data_flow::list_selecting_inputs;
use crate::final_key::{FinalKey, list_key_columns};
use crate::identity::RowIdentity;
use crate::step::{CollisionRule, Operation, Producer, Regroup, Rewrite, Step};

/// What decides the sources of the copies in one output table.
#[derive(Clone, Default)]
pub struct UntracedSources {
    /// The columns that can select a source, for each table whose rows can.
    pub tables: BTreeMap<TableId, BTreeSet<ColumnId>>,
    /// Those of `tables` in which an inserted row can displace a source.
    pub displacing_tables: BTreeSet<TableId>,
    /// Whether a row can lose its copy because another row is deleted.
    pub has_ranking: bool,
    /// `None` if any row may be a candidate for any key.
    pub candidates: Option<BTreeSet<Candidates>>,
}

/// The rows of one input table that can supply a part of the key of a copy.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidates {
    /// The input table.
    pub table: TableId,
    /// Pairs of a column of the copy's key and the input column that it equals.
    pub key_columns: Vec<(ColumnId, ColumnId)>,
    /// If the copy is a group, the columns in which its members must be equal to be interchangeable.
    pub member_columns: Option<Vec<ColumnId>>,
    /// Whether the key has a position in a list, which an update of the candidate can shift.
    pub is_positional: bool,
}

impl DataFlow<'_> {
    /// Describes the copies in the output `table` that have no lineage, or whose keys have a position. A
    /// group that copies nothing but its key is identified by that key, and is no copy.
    pub fn find_untraced_sources(self, table: TableId) -> Option<UntracedSources> {
        self.find_copy_sources(table, false)
    }

    /// Like [`Self::find_untraced_sources`]. With `includes_traced`, it also describes the copies with lineage.
    pub fn find_copy_sources(
        self,
        table: TableId,
        includes_traced: bool,
    ) -> Option<UntracedSources> {
        let mut sources = UntracedSources { candidates: Some([].into()), ..Default::default() };
        let elements = self.find_positional_key(table).map(|key| key.elements);
        let (output, steps) =
            (self.schema.get_table(table)?, self.list_writing_steps().collect_vec());
        let mut key_sources = UntracedSources::from_key(output);
        for (index, &step) in steps.iter().enumerate().rev() {
            sources.trace_step(step, self.steps);
            if step.is_insert() && self.list_dependents(step.table.id).contains(&table) {
                for producer in step.list_producers() {
                    if includes_traced && let Some(source) = producer.origin.get_table() {
                        sources.add_columns(list_selecting_inputs(step, producer, |_| false));
                        sources.add_inputs(step, producer, &[source].into());
                        sources.candidates = None;
                    }
                    let key = FinalKey::new(self, output, &steps, index, producer);
                    if sources.add_producer(step, producer, elements.is_some(), &key.columns)
                        && key.is_reassigned
                    {
                        sources.add_later_inputs(step, producer, &key_sources, key.has_ordinals);
                    }
                }
            }
            key_sources.trace_step(step, self.steps);
        }
        sources.tables.retain(|&table, _| self.previous_schema.get_table(table).is_some());
        (!sources.tables.is_empty()).then_some(sources)
    }

    /// Returns the tables whose rows this migration keeps in `tables` or copies into them with lineage.
    pub fn trace_copied_tables(self, mut tables: BTreeSet<TableId>) -> BTreeSet<TableId> {
        for step in self.list_writing_steps().collect_vec().into_iter().rev() {
            if tables.contains(&step.table.id) {
                tables.extend(step.list_producers().iter().filter_map(|it| it.origin.get_table()));
            }
        }
        tables
    }

    /// Returns what decides `sources`, which belong to a later migration, in the input of this one.
    pub fn trace_sources(self, mut sources: UntracedSources) -> UntracedSources {
        for step in self.list_writing_steps().collect_vec().into_iter().rev() {
            // The rows that this migration removes were candidates too.
            if sources.trace_step(step, self.steps) {
                sources.candidates = None;
            }
        }
        sources
    }
}

impl UntracedSources {
    /// Returns the key of `table`, from which [`DataFlow::trace_sources`] finds whatever feeds it.
    pub fn from_key(table: &TableSchema) -> Self {
        let columns = BTreeSet::from_iter(table.primary_key.iter().copied());
        Self { tables: [(table.id, columns)].into(), ..Self::default() }
    }

    /// Adds `later`, which decides the output keys after `step`, and its inputs in `producer`.
    fn add_later_inputs(
        &mut self,
        step: &Step,
        producer: &Producer,
        later: &Self,
        has_ordinals: bool,
    ) {
        for (&table, columns) in &later.tables {
            self.tables.entry(table).or_default().extend(columns);
        }
        self.displacing_tables.extend(&later.displacing_tables);
        self.has_ranking |= later.has_ranking;
        let columns = later.tables.get(&step.table.id);
        let is_selecting = |column| columns.is_some_and(|it| it.contains(&column));
        self.add_columns(list_selecting_inputs(step, producer, is_selecting));
        if has_ordinals || later.displacing_tables.contains(&step.table.id) {
            self.displacing_tables.insert(step.table.id);
            self.add_inputs(step, producer, &BTreeSet::new());
        }
    }

    fn add_inputs(&mut self, step: &Step, producer: &Producer, copied_tables: &BTreeSet<TableId>) {
        let is_colliding = matches!(
            step.operation,
            Operation::Regroup(Regroup {
                on_collision: CollisionRule::Ignore | CollisionRule::Replace,
                ..
            })
        );
        self.has_ranking |= producer.is_ranking();
        for (table, count) in producer.references.iter().map(|it| it.table).counts() {
            self.tables.entry(table).or_default();
            let is_joined = count > 1 && !producer.query.as_ref().is_some_and(|it| it.is_recursive);
            if is_colliding || is_joined || producer.is_ranking() || !copied_tables.contains(&table)
            {
                self.displacing_tables.insert(table);
            }
        }
    }

    fn add_columns(&mut self, columns: Vec<(TableId, ColumnId)>) {
        for (table, column) in columns {
            self.tables.entry(table).or_default().insert(column);
        }
    }

    /// Adds the copies that `producer` inserts, and returns whether it has any. `key` is
    /// [`FinalKey::columns`].
    fn add_producer(
        &mut self,
        step: &Step,
        producer: &Producer,
        is_positional: bool,
        key: &[ColumnId],
    ) -> bool {
        let identity = RowIdentity::new(step, producer);
        let is_element = |index: &usize| {
            let provenance = producer.get_provenance(step, &producer.cells[*index]);
            provenance.expansion != Expansion::None || provenance.is_computed
        };
        if !is_positional && !identity.has_untraced_copies(producer) {
            return false;
        }
        let elements = (0..producer.cells.len()).filter(|it| is_positional && is_element(it));
        let elements = elements.map(|index| step.table.columns[index].id).collect_vec();
        self.add_columns(list_selecting_inputs(step, producer, |it| elements.contains(&it)));
        let copied_tables = identity.tables.iter().copied().chain(producer.origin.get_table());
        self.add_inputs(step, producer, &copied_tables.collect());

        let found = list_candidates(step, producer, &identity, is_positional, key);
        match self.candidates.as_mut().zip(found) {
            Some((candidates, found)) => candidates.extend(found),
            None => self.candidates = None,
        }
        true
    }

    /// Adds what decides the result of the earlier `step`, and returns whether that affects the sources.
    fn trace_step(&mut self, step: &Step, steps: &[Step]) -> bool {
        let Some(columns) = self.tables.get(&step.table.id).cloned() else { return false };
        if let Operation::MapKeys { rekey_step } = step.operation {
            self.tables.entry(steps[rekey_step].table.id).or_default();
        }
        let keeps_candidates = match &step.operation {
            Operation::Rewrite(Rewrite { deletes: true, .. }) => true,
            Operation::Rewrite(Rewrite { assigned_columns, .. }) => {
                if !assigned_columns.iter().any(|column| columns.contains(column)) {
                    return false;
                }
                let own = self.candidates.iter().flatten().filter(|it| it.table == step.table.id);
                !own.flat_map(|it| &it.key_columns).any(|it| assigned_columns.contains(&it.1))
            }
            _ => self.candidates.iter().flatten().all(|it| it.table != step.table.id),
        };
        self.candidates.take_if(|_| !keeps_candidates);
        let is_displacing = self.displacing_tables.contains(&step.table.id);
        for producer in step.list_producers() {
            self.add_columns(list_selecting_inputs(step, producer, |it| columns.contains(&it)));
            let source = producer.origin.get_table().filter(|_| !is_displacing);
            self.add_inputs(step, producer, &source.into_iter().collect());
        }
        true
    }
}

/// Returns the candidates for each part of `key` in the rows of `producer`, unless some part has no plain column.
fn list_candidates(
    step: &Step,
    producer: &Producer,
    identity: &RowIdentity,
    is_positional: bool,
    key: &[ColumnId],
) -> Option<Vec<Candidates>> {
    let is_inserted_key = key == list_key_columns(step, producer);
    let trace_cell = |index: usize| producer.get_provenance(step, &producer.cells[index]);
    let is_ranked = |index: usize| !producer.references[index].ranking_columns.is_empty();
    let mut inputs = (0..producer.cells.len()).flat_map(|index| trace_cell(index).columns);
    if inputs.any(|(index, _)| is_ranked(index) && !identity.references.contains(&index)) {
        return None;
    }
    let has_source_keys = producer.query.as_ref().is_some_and(|it| it.source_keys.is_some());
    let mut found = Vec::new();
    for (index, reference) in producer.references.iter().enumerate() {
        let (table, mut key_columns) = (&step.input_schema.tables[&reference.table], Vec::new());
        for cell_index in step.table.get_column_indexes(key) {
            let (provenance, target) = (trace_cell(cell_index), &step.table.columns[cell_index]);
            if !provenance.is_computed
                && provenance.expansion == Expansion::None
                && let Ok(input) =
                    provenance.columns.iter().filter(|it| it.0 == index).exactly_one()
                && table.get_column(input.1)?.column_type == target.column_type
            {
                key_columns.push((target.id, input.1));
            }
        }
        if !key_columns.is_empty() {
            let key_cells = identity.key_cells.iter().filter(|_| !is_inserted_key);
            let cells = identity.own_cells.iter().chain(key_cells);
            let cells = cells.flat_map(|&cell| trace_cell(cell).columns);
            let columns = cells.filter(|it| it.0 == index).map(|it| it.1);
            let columns = columns.chain(reference.selecting_columns.iter().copied());
            let is_group = identity.is_grouped && !has_source_keys && !is_positional;
            let member_columns = is_group.then(|| columns.sorted().dedup().collect());
            found.push(Candidates { table: table.id, key_columns, member_columns, is_positional });
        } else if !is_inserted_key && identity.references.contains(&index) {
            return None;
        }
    }
    let has_candidates = |table: &TableId| found.iter().any(|it| it.table == *table);
    let source = producer.origin.get_table().filter(|_| is_positional);
    (!key.is_empty() && identity.tables.iter().chain(&source).all(has_candidates)).then_some(found)
}
