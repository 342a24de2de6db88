//! Executes the steps that store rows under computed keys.
//!
//! A bulk run sorts the produced rows by key and resolves each group. Propagation resolves only
//! the groups that an affected origin leaves or joins. It finds their other members in the lineage
//! and evaluates them again, so produced rows are never stored twice.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    IndexEmitter, IndexId, Key, KeyDeriver, RowId, TableTrees, build_index_trees,
    encode_content_key,
};
use anabranch_tree::Tree;
use anabranch_tree::bulk::{RecordStream, SortedRecords, Stage, TaskOutput};

use super::changes::Changes;
use super::evaluator::Evaluator;
use super::group::{Group, GroupResolver, Member, MemberVisitor, Output};
use super::rewrite::Edits;
use super::row_builder::Entry;
use super::{Failures, Previous, StepExecutor, StepResult};
use crate::Result;
use crate::lineage::{LineageEntry, LineageReader};
use crate::run::StepState;
use crate::step::{CollisionRule, Origin, Regroup};

/// The bytes of one group that a bulk run holds in memory.
const MAX_GROUP_BYTES: usize = 1 << 20;

/// The sort record of each produced row, by the row's key.
type Groups = BTreeMap<Key, Vec<Vec<u8>>>;

/// For some rows before a step, the keys of the groups that each joins.
pub(crate) type GroupKeys = BTreeMap<RowId, Vec<Key>>;

/// The bytes that a propagation may still hold. Once they are used up, the step runs in bulk.
struct MemoryBudget(usize);

impl MemoryBudget {
    /// The memory of a row's map entries and edits, apart from its bytes.
    const ROW_OVERHEAD: usize = 256;

    /// Returns whether there is room for a row of `length` bytes.
    fn reserve_row(&mut self, length: usize) -> bool {
        self.0 = self.0.saturating_sub(Self::ROW_OVERHEAD + length);
        !self.is_exhausted()
    }

    fn is_exhausted(&self) -> bool {
        self.0 == 0
    }
}

impl StepExecutor<'_> {
    pub(super) fn run_regroup(&self, regroup: &Regroup) -> StepResult<StepState> {
        let (description, table) = (&self.step.description, &self.step.table);
        let existing_rows = GroupResolver::new(self, regroup).existing_rows;
        // If all rows pass through the reduce, it emits their index entries and saves a scan.
        let indexes = if existing_rows.is_empty() { table.list_index_ids() } else { Vec::new() };
        let (mut trees, index_trees) = self.run_job(&Tree::default(), |job| {
            let mut stream = RecordStream::default();
            let mut failures = Vec::new();
            for (index, producer) in (0..).zip(&regroup.producers) {
                let stage = Stage::new(format!("{description}: sort")).with_streams(1);
                let mut output = self.run_producer(
                    job,
                    &stage,
                    producer,
                    |output, record, origin, (key, value)| {
                        record.clear();
                        Member { producer: index, origin, value }.append_record(record);
                        Ok(output.emit(0, key, record)?)
                    },
                )?;
                stream.append(output.streams.swap_remove(0));
                failures.extend(output.results);
            }
            Failures::check(failures)?;
            let stage = Stage::new(format!("{description}: write"))
                .with_base_tree(&existing_rows)
                .with_trees(2)
                .with_streams(indexes.len());
            let output = job.reduce(&stage, stream, |records, output| {
                self.reduce_records(regroup, &indexes, records, output)
            })?;
            Failures::check(output.results)?;
            Ok((
                output.trees,
                build_index_trees(job, table, &indexes, &TableTrees::default(), output.streams)?,
            ))
        })?;
        let mut take_tree = |output: Output| std::mem::take(&mut trees[output as usize]);
        let mut table_trees = TableTrees::new(take_tree(Output::Rows), index_trees);
        if !existing_rows.is_empty() {
            table_trees = self.attach_indexes(table_trees.rows, None)?;
        }
        Ok(StepState {
            trees: Some(table_trees),
            lineage: take_tree(Output::Lineage),
            dropped_rows: take_tree(Output::DroppedRows),
        })
    }

    fn reduce_records(
        &self,
        regroup: &Regroup,
        indexes: &[IndexId],
        records: &mut SortedRecords<'_>,
        output: &mut TaskOutput,
    ) -> Result<Failures> {
        let mut resolver = GroupResolver::new(self, regroup);
        let mut emitter = IndexEmitter::new(&self.step.table, indexes)?;
        let sink = &mut |tree: Output, key: &[u8], value: &[u8]| {
            if let Output::Rows = tree {
                emitter.emit_entries(key, value, |position, entry| {
                    output.emit(position, entry, &[])
                })?;
            }
            Ok(output.append(tree as usize, key, value)?)
        };
        let (mut group_key, mut first_record) = (Vec::new(), Vec::new());
        // A large group is read twice. This reader runs ahead to find its smallest member.
        let mut lookahead = None;
        while let Some((key, record)) = records.next()? {
            key.clone_into(&mut group_key);
            record.clone_into(&mut first_record);
            let (mut held_records, mut byte_count) = (Vec::new(), 0);
            while byte_count <= MAX_GROUP_BYTES
                && let Some(record) = take_record(records, &group_key)?
            {
                byte_count += size_of::<Vec<u8>>() + record.len();
                held_records.push(record.to_vec());
            }
            if held_records.is_empty() {
                let members = &mut [Member::decode_record(&first_record)?];
                resolver.resolve_members(&group_key, members, sink)?;
                continue;
            }
            held_records.insert(0, first_record.clone());
            let mut members = decode_records(&held_records)?;
            if byte_count <= MAX_GROUP_BYTES {
                resolver.resolve_members(&group_key, &mut members, sink)?;
                continue;
            }
            let lookahead = match &mut lookahead {
                Some(lookahead) => lookahead,
                None => lookahead.insert(records.reopen()?),
            };
            let (member_count, smallest) = summarize_group(lookahead, &group_key)?;
            let visit_members = &mut |visit: MemberVisitor<'_>| {
                members.iter().copied().try_for_each(&mut *visit)?;
                while let Some(record) = take_record(records, &group_key)? {
                    visit(Member::decode_record(record)?)?;
                }
                Ok(())
            };
            let smallest = Member::decode_record(&smallest)?;
            resolver.resolve_group(
                &group_key,
                Group { member_count, smallest, visit_members },
                sink,
            )?;
        }
        Ok(resolver.failures)
    }

    pub(super) fn read_lineage(&self, state: &StepState) -> LineageReader<'_> {
        LineageReader {
            nodes: self.nodes,
            tree: state.lineage.clone().into(),
            key_cell_count: self.step.table.primary_key.len(),
        }
    }

    pub(super) fn propagate_regroup(
        &self,
        regroup: &Regroup,
        previous: &Previous<'_>,
    ) -> StepResult<Option<StepState>> {
        let Some(changes) = self.list_changes(previous)? else { return Ok(None) };
        let (mut groups, mut affected_origins, mut failures) =
            (Groups::new(), Vec::new(), Vec::new());
        let budget = &mut MemoryBudget(self.context.get_memory_limit() / 2);
        for (index, producer) in (0..).zip(&regroup.producers) {
            let Some(origins) = self.find_affected_origins(producer, &changes)? else {
                return Ok(None);
            };
            if !origins.is_empty() {
                let mut evaluator =
                    Evaluator::new(self.context, &previous.input, producer, &self.step.table)?;
                evaluator.accept_cells_of(self.accepted_input);
                evaluator.evaluate_origins(&origins, &mut |_, (key, _)| {
                    if budget.reserve_row(key.len()) {
                        groups.entry(Key::from_slice(key)).or_default();
                    }
                    Ok(())
                })?;
                // The groups of a rejected previous row are unknown.
                if !evaluator.finish().is_empty() {
                    return Ok(None);
                }
                let producer_failures =
                    self.collect_rows(regroup, index, &origins, &mut groups, true, budget)?;
                if budget.is_exhausted() {
                    return Ok(None);
                }
                if !producer_failures.is_empty() && !producer.is_batchable() {
                    return Ok(None);
                }
                failures.push(producer_failures);
            }
            affected_origins.push(origins);
        }

        Failures::check(failures)?;

        let mut resolver = GroupResolver::new(self, regroup);
        let mut edits: [Edits; 3] = Default::default();
        self.add_existing_changes(
            regroup,
            previous,
            &changes,
            &mut groups,
            &mut edits[Output::Rows as usize],
        )?;

        // The keys of a rekey are random, so each group has a leaf of its own in these trees.
        for tree in [&previous.state.lineage, &previous.get_output().rows] {
            tree.start_key_reads(self.nodes, groups.keys().map(|key| &key[..]))?;
        }

        // Undo each group, and find the members that have not been evaluated yet.
        let mut other_origins = vec![BTreeSet::new(); regroup.producers.len()];
        for key in groups.keys() {
            let mut entries = Vec::new();
            for entry in self.read_lineage(previous.state).scan_group(key) {
                let entry = entry?;
                if !budget.reserve_row(entry.origin.len() + entry.target.len()) {
                    return Ok(None);
                }
                entries.push(entry);
            }
            for target in entries.iter().map(|entry| &entry.target).chain([key]) {
                edits[Output::Rows as usize]
                    .set(target, resolver.existing_rows.get(self.nodes, target)?.as_deref());
            }
            if entries.is_empty() && regroup.omits_unmoved {
                other_origins[0].insert(key.clone());
            }
            for entry in entries {
                edits[Output::Lineage as usize].set(&entry.encode_key(), None);
                edits[Output::DroppedRows as usize].set(&entry.encode_key(), None);
                other_origins[usize::from(entry.producer)].insert(entry.origin);
            }
        }
        for (index, (others, affected)) in (0..).zip(other_origins.iter().zip(&affected_origins)) {
            self.collect_rows(regroup, index, &(others - affected), &mut groups, false, budget)?;
        }
        if budget.is_exhausted() {
            return Ok(None);
        }

        for (key, records) in &groups {
            resolver.resolve_members(
                key,
                &mut decode_records(records)?,
                &mut |tree, key, value| {
                    edits[tree as usize].set(key, Some(value));
                    Ok(())
                },
            )?;
        }
        Failures::check([resolver.failures])?;
        let [rows, lineage, dropped_rows] = edits;
        Ok(Some(StepState {
            trees: Some(
                self.attach_indexes(
                    rows.apply(self, &previous.get_output().rows)?,
                    Some(previous),
                )?,
            ),
            lineage: lineage.apply(self, &previous.state.lineage)?,
            dropped_rows: dropped_rows.apply(self, &previous.state.dropped_rows)?,
        }))
    }

    /// Adds the rows of `origins` to their groups. Unless `adds_groups`, rows of other groups are skipped.
    fn collect_rows(
        &self,
        regroup: &Regroup,
        producer: u16,
        origins: &BTreeSet<Key>,
        groups: &mut Groups,
        adds_groups: bool,
        budget: &mut MemoryBudget,
    ) -> Result<Failures> {
        if origins.is_empty() {
            return Ok(Failures::default());
        }
        let mut evaluator = self.create_evaluator(&regroup.producers[usize::from(producer)])?;
        evaluator.evaluate_origins(origins, &mut |origin, (key, value): Entry<'_>| {
            let key = Key::from_slice(key);
            if (adds_groups || groups.contains_key(&key))
                && budget.reserve_row(key.len() + origin.len() + value.len())
            {
                Member { producer, origin, value }
                    .append_record(groups.entry(key).or_default().push_mut(Vec::new()));
            }
            Ok(())
        })?;
        Ok(evaluator.finish())
    }

    /// Passes the changes of the existing rows through, and adds the groups that they collide with.
    fn add_existing_changes(
        &self,
        regroup: &Regroup,
        previous: &Previous<'_>,
        changes: &Changes,
        groups: &mut Groups,
        edits: &mut Edits,
    ) -> Result<()> {
        let table = &self.step.table;
        let mut deriver = regroup.get_unique_content_key().map(|key| KeyDeriver::new(table, key));
        for change in changes[&table.id].iter().filter(|_| regroup.is_insert) {
            // The duplicate of a group can have any ordinal.
            if let Some((deriver, row)) = deriver.as_mut().zip(change.after.as_ref()) {
                groups.entry(encode_content_key(deriver.derive_uuid(row, 0), 0)).or_default();
            }
            edits.set(
                &change.key,
                change.after.as_ref().map(|row| table.encode_row(row)).as_deref(),
            );
            // A group spans the keys from its own to that of its last ordinal.
            let next_group = self
                .read_lineage(previous.state)
                .find_next(&change.key)?
                .map(|entry| entry.get_group_key());
            if let Some(key) = next_group.filter(|key| *key <= change.key) {
                groups.entry(key).or_default();
            }
        }
        Ok(())
    }

    /// Returns the rows after the step that have one of `rows` among their sources.
    pub fn follow_rows(
        &self,
        regroup: &Regroup,
        state: &StepState,
        rows: BTreeSet<RowId>,
    ) -> Result<BTreeSet<RowId>> {
        let mut groups = Groups::new();
        for (index, producer) in (0..).zip(&regroup.producers) {
            let origins = rows
                .iter()
                .filter(|row| producer.origin == Origin::Row(row.table))
                .map(|row| row.key.clone());
            self.collect_rows(
                regroup,
                index,
                &origins.collect(),
                &mut groups,
                true,
                &mut MemoryBudget(usize::MAX),
            )?;
        }
        self.follow_groups(regroup, state, rows, groups.into_keys())
    }

    /// Returns the keys of the groups that each of `rows` joins, from one evaluation of all of them. Returns
    /// `None` if those are more than `max_count`, or if the evaluation fails.
    pub fn find_group_keys(
        &self,
        regroup: &Regroup,
        rows: &BTreeSet<RowId>,
        max_count: usize,
    ) -> Result<Option<GroupKeys>> {
        let mut keys = GroupKeys::from_iter(rows.iter().map(|row| (row.clone(), Vec::new())));
        let mut key_count = 0;
        for producer in &regroup.producers {
            let Origin::Row(table) = producer.origin else { continue };
            let mut origins = rows.iter().filter(|row| row.table == table).peekable();
            if origins.peek().is_none() {
                continue;
            }
            let add_key = &mut |origin: &[u8], (key, _): Entry<'_>| {
                key_count += 1;
                if key_count <= max_count {
                    let row = RowId { table, key: Key::from_slice(origin) };
                    keys.entry(row).or_default().push(Key::from_slice(key));
                }
                Ok(())
            };
            let mut evaluator = self.create_evaluator(producer)?;
            evaluator.evaluate_origins(origins.map(|row| &row.key), add_key)?;
            // A recursive query can exceed a limit for all rows, and for none of them alone.
            if !evaluator.finish().is_empty() {
                return Ok(None);
            }
        }
        Ok((key_count <= max_count).then_some(keys))
    }

    /// Like [`Self::follow_rows`], for `rows` that join the groups with `group_keys`.
    pub fn follow_groups(
        &self,
        regroup: &Regroup,
        state: &StepState,
        rows: BTreeSet<RowId>,
        group_keys: impl IntoIterator<Item = Key>,
    ) -> Result<BTreeSet<RowId>> {
        let (table, lineage) = (self.step.table.id, self.read_lineage(state));
        let mut targets = BTreeSet::new();
        for row in rows {
            let is_kept = |entry: LineageEntry| entry.annotation.is_existing_kept;
            if row.table != table
                || regroup.is_insert && lineage.find_entry(&row.key)?.is_none_or(is_kept)
            {
                targets.insert(row);
            }
        }
        for key in group_keys {
            let has_ordinals = regroup.on_collision == CollisionRule::Keep
                || regroup.get_unique_content_key().is_some();
            let entries = if has_ordinals { lineage.list_group(&key)? } else { Vec::new() };
            self.context.add_work(entries.len().saturating_sub(1) as u32)?;
            targets.extend(entries.is_empty().then_some(RowId { table, key }));
            targets.extend(entries.into_iter().map(|entry| RowId { table, key: entry.target }));
        }
        Ok(targets)
    }
}

fn decode_records(records: &[Vec<u8>]) -> Result<Vec<Member<'_>>> {
    records.iter().map(|record| Member::decode_record(record)).collect()
}

/// Returns the next of `records` if it has `group_key`.
fn take_record<'a>(
    records: &'a mut SortedRecords<'_>,
    group_key: &[u8],
) -> Result<Option<&'a [u8]>> {
    if records.peek()?.is_none_or(|(key, _)| key != group_key) {
        return Ok(None);
    }
    Ok(records.next()?.map(|(_, record)| record))
}

/// Advances `records` past the group with `group_key`. Returns the number of its members, and the
/// record of the first one with the smallest value.
fn summarize_group(records: &mut SortedRecords<'_>, group_key: &[u8]) -> Result<(usize, Vec<u8>)> {
    while records.peek()?.is_some_and(|(key, _)| key < group_key) {
        records.next()?;
    }
    let (mut member_count, mut smallest) = (0, Vec::new());
    while let Some(record) = take_record(records, group_key)? {
        if member_count == 0
            || Member::decode_record(record)?.value < Member::decode_record(&smallest)?.value
        {
            record.clone_into(&mut smallest);
        }
        member_count += 1;
    }
    Ok((member_count, smallest))
}
