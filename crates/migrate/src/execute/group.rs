//! Decides what becomes of the rows that a step produces with one key.
//!
//! The outcome depends only on the set of those rows and on the existing rows, so a bulk run and
//! propagation agree whenever they present the same group.

use anabranch_base::DecodeError;
use anabranch_table::{ColumnId, Key, KeyDeriver, RowId, find_free_ordinal, list_ordinal_rows};
use anabranch_tree::Tree;

use super::evaluator::list_origin_rows;
use super::failures::MAX_FAILURE_COUNT;
use super::{Failures, StepExecutor};
use crate::Result;
use crate::lineage::{Annotation, append_entry_key, shift_ordinal};
use crate::step::{CollisionRule, Regroup};

/// The trees that a regroup writes.
#[derive(Clone, Copy)]
pub(super) enum Output {
    Rows,
    Lineage,
    DroppedRows,
}

/// A produced row without its key. Members order by producer, then by origin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Member<'a> {
    pub producer: u16,
    pub origin: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Member<'a> {
    /// Appends the value of this member's record in the sort, which orders the records by producer and
    /// origin, because no origin is a prefix of another. An origin is shorter than 64 KiB.
    pub fn append_record(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.producer.to_be_bytes());
        output.extend_from_slice(self.origin);
        output.extend_from_slice(self.value);
        output.extend_from_slice(&(self.origin.len() as u16).to_be_bytes());
    }

    pub fn decode_record(record: &'a [u8]) -> Result<Self> {
        let member = record.split_first_chunk().and_then(|(&producer, remainder)| {
            let (remainder, &length) = remainder.split_last_chunk()?;
            let (origin, value) = remainder.split_at_checked(u16::from_be_bytes(length).into())?;
            Some(Self { producer: u16::from_be_bytes(producer), origin, value })
        });
        member.ok_or_else(|| {
            DecodeError::Malformed { record: "sort record", reason: "it is truncated".into() }
                .into()
        })
    }
}

/// The rows that were produced with one key, of which there may be more than fit in memory.
pub(super) struct Group<'a> {
    pub member_count: usize,
    /// The first member with the smallest value.
    pub smallest: Member<'a>,
    /// Passes each member to its argument, ordered by producer and origin. It is called at most once.
    pub visit_members: &'a mut dyn FnMut(MemberVisitor<'_>) -> Result<()>,
}

pub(super) type MemberVisitor<'a> = &'a mut dyn FnMut(Member<'_>) -> Result<()>;

/// Receives the entries of each output in ascending order.
pub(super) type GroupSink<'a> = &'a mut dyn FnMut(Output, &[u8], &[u8]) -> Result<()>;

pub(super) struct GroupResolver<'a> {
    executor: &'a StepExecutor<'a>,
    regroup: &'a Regroup,
    /// The rows that the produced ones join.
    pub existing_rows: Tree,
    pub failures: Failures,
    /// Present if an existing row with the content of a produced one is its duplicate.
    deriver: Option<KeyDeriver>,
    entry_key: Vec<u8>,
}

impl<'a> GroupResolver<'a> {
    pub fn new(executor: &'a StepExecutor<'a>, regroup: &'a Regroup) -> Self {
        let existing_rows =
            if regroup.is_insert { executor.get_input_rows() } else { Tree::default() };
        let content_key = regroup.get_unique_content_key().filter(|_| !existing_rows.is_empty());
        Self {
            deriver: content_key.map(|key| KeyDeriver::new(&executor.step.table, key)),
            executor,
            regroup,
            existing_rows,
            failures: Failures::default(),
            entry_key: Vec::new(),
        }
    }

    /// Like [`Self::resolve_group`], for `members` in memory and in any order.
    pub fn resolve_members(
        &mut self,
        key: &[u8],
        members: &mut [Member<'_>],
        sink: GroupSink<'_>,
    ) -> Result<()> {
        members.sort_unstable();
        let Some(&smallest) = members.iter().min_by_key(|member| member.value) else {
            return Ok(());
        };
        let visit_members =
            &mut |visit: MemberVisitor<'_>| members.iter().copied().try_for_each(visit);
        self.resolve_group(
            key,
            Group { member_count: members.len(), smallest, visit_members },
            sink,
        )
    }

    /// Resolves the rows that were produced with `key`.
    pub fn resolve_group(&mut self, key: &[u8], group: Group, sink: GroupSink<'_>) -> Result<()> {
        let smallest = group.smallest;
        let ordinal = self.find_content_ordinal(key)?;
        let shifted_key = (ordinal > 0).then(|| shift_ordinal(key, ordinal.cast_signed()));
        let key = shifted_key.as_deref().unwrap_or(key);
        let existing = if self.existing_rows.is_empty() {
            None
        } else {
            self.existing_rows.get(self.executor.nodes, key)?
        };
        if let (1, None) = (group.member_count, &existing) {
            let member = &smallest;
            sink(Output::Rows, key, member.value)?;
            let is_omitted = self.regroup.omits_unmoved && member.origin == key;
            return if is_omitted {
                Ok(())
            } else {
                let annotation = (ordinal > 0)
                    .then(|| Annotation { ordinal, ..Annotation::default() }.to_bytes());
                self.write_entry(
                    Output::Lineage,
                    key,
                    member,
                    &annotation.unwrap_or_default(),
                    sink,
                )
            };
        }
        let existing = match self.regroup.on_collision {
            CollisionRule::Fail => return self.reject_group(key, group, existing.is_some()),
            CollisionRule::Keep => return self.assign_ordinals(key, group, sink),
            CollisionRule::Ignore => existing,
            CollisionRule::Collapse | CollisionRule::Replace => None,
        };
        if existing.is_none() {
            sink(Output::Rows, key, smallest.value)?;
        }
        let survivor = existing.as_deref().unwrap_or(smallest.value);
        let mut write_entries = |record: &[u8]| {
            let member = &Member::decode_record(record)?;
            let differing_columns = self.list_differing_columns(key, member.value, survivor)?;
            let annotation =
                Annotation { ordinal, differing_columns, is_existing_kept: existing.is_some() };
            self.write_entry(Output::Lineage, key, member, &annotation.to_bytes(), sink)?;
            if self.regroup.on_collision == CollisionRule::Collapse && *member != smallest {
                self.write_entry(Output::DroppedRows, key, member, &[], sink)?;
            }
            Ok(())
        };
        // One origin can yield several rows, and has one entry, for the smallest of them.
        let mut pending = Vec::new();
        (group.visit_members)(&mut |member| {
            if !pending.is_empty() {
                let previous = Member::decode_record(&pending)?;
                if (previous.producer, previous.origin) != (member.producer, member.origin) {
                    write_entries(&pending)?;
                } else if previous.value <= member.value {
                    return Ok(());
                }
            }
            pending.clear();
            member.append_record(&mut pending);
            Ok(())
        })?;
        write_entries(&pending)
    }

    /// Returns the ordinal of the existing row with the content of `key`, or else the first free one.
    /// An edited row keeps its key, but is no duplicate of its former content.
    fn find_content_ordinal(&mut self, key: &[u8]) -> Result<u64> {
        let Some(deriver) = &mut self.deriver else { return Ok(0) };
        let first_uuid = *key.last_chunk().expect("a content key is a UUID");
        let (nodes, rows) = (self.executor.nodes, self.existing_rows.clone().into());
        let holders = list_ordinal_rows(nodes, &self.executor.step.table, &rows, first_uuid)?;
        let equal = holders.iter().find(|(_, row)| deriver.derive_uuid(row, 0) == first_uuid);
        Ok(match equal.and_then(|(key, _)| key.last_chunk()) {
            Some(&uuid) => (u128::from_be_bytes(uuid) - u128::from_be_bytes(first_uuid)) as u64,
            None if holders.is_empty() => 0,
            None => find_free_ordinal(nodes, &rows, first_uuid, 0)?,
        })
    }

    fn write_entry(
        &mut self,
        output: Output,
        target: &[u8],
        member: &Member<'_>,
        value: &[u8],
        sink: GroupSink<'_>,
    ) -> Result<()> {
        self.entry_key.clear();
        append_entry_key(target, member.producer, member.origin, &mut self.entry_key);
        sink(output, &self.entry_key, value)
    }

    fn assign_ordinals(&mut self, key: &[u8], group: Group, sink: GroupSink<'_>) -> Result<()> {
        let first_uuid = *key.last_chunk().expect("a content key is a UUID");
        let mut ordinal = 0;
        (group.visit_members)(&mut |member| {
            ordinal = find_free_ordinal(
                self.executor.nodes,
                &self.existing_rows.clone().into(),
                first_uuid,
                ordinal,
            )?;
            let target = shift_ordinal(key, ordinal.cast_signed());
            sink(Output::Rows, &target, member.value)?;
            self.write_entry(
                Output::Lineage,
                &target,
                &member,
                &Annotation { ordinal, ..Annotation::default() }.to_bytes(),
                sink,
            )?;
            ordinal += 1;
            Ok(())
        })
    }

    fn list_differing_columns(
        &self,
        key: &[u8],
        value: &[u8],
        survivor: &[u8],
    ) -> Result<Vec<ColumnId>> {
        if value == survivor {
            return Ok(Vec::new());
        }
        let table = &self.executor.step.table;
        let cells = table.decode_row(key, value)?.into_iter().zip(table.decode_row(key, survivor)?);
        Ok(table
            .columns
            .iter()
            .zip(cells)
            .filter(|(_, (left, right))| left != right)
            .map(|(column, _)| column.id)
            .collect())
    }

    fn reject_group(&mut self, key: &[u8], group: Group, has_existing: bool) -> Result<()> {
        let StepExecutor { context, input, step, .. } = self.executor;
        let (table, key) = (&step.table, Key::from_slice(key));
        let (mut rows, mut visited_count) = (Vec::new(), 0);
        (group.visit_members)(&mut |member| {
            visited_count += 1;
            if visited_count <= MAX_FAILURE_COUNT {
                let origin = self.regroup.producers[usize::from(member.producer)].origin;
                rows.extend(list_origin_rows(context, input, origin, member.origin, 1)?);
            }
            Ok(())
        })?;
        rows.dedup();
        rows.extend(has_existing.then(|| RowId { table: table.id, key: key.clone() }));
        let row_count = group.member_count + usize::from(has_existing);
        let message = format!(
            "duplicate key: {row_count} rows of {} would have {}",
            table.name,
            table.format_key(&key)
        );
        let columns = self.regroup.producers[0]
            .content_key
            .as_ref()
            .map_or(&table.primary_key, |key| &key.source_columns);
        self.failures.add(message, table.get_column_names(columns), rows);
        Ok(())
    }
}
