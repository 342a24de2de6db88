//! Evaluates a producer for a selection of its origins.
//!
//! Source rows go through SQLite in batches. A batch whose query fails, or whose results exceed
//! their memory, is halved. A failure thereby ends at one row, and does not depend on the batch
//! that the row was in.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use anabranch_sql::{DeterministicEngine, QueryLimits, RowSelection, SourceRows, SqlError};
use anabranch_table::{Key, Row, RowId, Snapshot, TableSchema, Value};
use anabranch_tree::{BulkContext, LayeredCursor, LayeredTree};
use bytes::Bytes;
use parking_lot::Mutex;

use super::Failures;
use super::resource_usage::{ResourceUsage, compute_input_allowance};
use super::row_builder::{BuiltRow, Entry, RowBuilder};
use super::temporary_space::TemporarySpace;
use crate::Result;
use crate::step::{Origin, Producer, Query, SourceKeyQuery};

/// The bytes of source rows in one batch, if the query is batchable.
const BATCH_BYTES: usize = 256 << 10;
/// The bytes of results at which such a batch is halved.
const RESULT_BYTES: usize = 4 << 20;
/// The engines that a plan keeps between evaluations.
const IDLE_ENGINE_COUNT: usize = 2;
/// A recursive query fails after this many SQLite instructions, plus the second number for each
/// row of the tables that it reads. A late commit that closes a cycle cannot make it run forever.
const INSTRUCTION_LIMIT: (u64, u64) = (100_000_000, 5_000);
/// It also fails once its rows together have grown by this many bytes, plus the allowance for those
/// tables. On a cycle, a path grows with every row.
const RECURSION_BYTE_LIMIT: u64 = 512 << 20;
/// The most rows that the failure of a partition names.
const PARTITION_ROW_COUNT: usize = 100;
/// The [work](BulkContext::add_work) of starting a query, and that between two of its progress checks.
const QUERY_WORK: u32 = 16;

/// Receives the origin, then the key and value, of each row. For row origins, origins ascend.
pub(super) type Sink<'a> = &'a mut dyn FnMut(&[u8], Entry<'_>) -> Result<()>;

pub(super) struct Evaluator<'a> {
    context: &'a BulkContext,
    input: &'a Snapshot,
    producer: &'a Producer,
    builder: RowBuilder<'a>,
    engine: Option<DeterministicEngine>,
    failures: Failures,
    /// Set by the first evaluation error of a query that is too expensive to repeat for each row.
    is_stopped: bool,
    /// Like the instruction limit, it depends on the rows alone, so all replicas agree on a failure.
    recursion_byte_limit: Option<u64>,
    /// Present if the context has limits and the producer has a query.
    usage: Option<Arc<Mutex<ResourceUsage>>>,
    /// If set, this query runs, and a sink receives the encoded source keys in place of the origin.
    pub source_keys: Option<&'a SourceKeyQuery>,
}

/// How one execution of the query ended.
enum Completion {
    Finished,
    Interrupted,
    /// An expression failed on the data.
    Failed(SqlError),
}

impl<'a> Evaluator<'a> {
    pub fn new(
        context: &'a BulkContext,
        input: &'a Snapshot,
        producer: &'a Producer,
        table: &'a TableSchema,
    ) -> Result<Self> {
        let source = if let Origin::Row(source) = producer.origin {
            Some(&**input.schema.require_table(source)?)
        } else {
            None
        };
        let builder = RowBuilder::new(producer, source, table)?;
        let is_limited = context.get_evaluation_limits().is_some() && producer.query.is_some();
        let create_usage =
            || ResourceUsage::new(context, &table.name, list_inputs(input, producer));
        Ok(Self {
            usage: is_limited.then(|| Arc::new(Mutex::new(create_usage()))),
            context,
            input,
            producer,
            builder,
            engine: None,
            failures: Failures::default(),
            is_stopped: false,
            recursion_byte_limit: None,
            source_keys: None,
        })
    }

    /// Exempts from a strict conversion each source cell that `input` has too.
    pub fn accept_cells_of(&mut self, input: Option<&'a Snapshot>) {
        self.builder.accepted_input = input.map(|input| (self.context.nodes(), input));
    }

    pub fn finish(self) -> Failures {
        if let (Some(query), Some(engine)) = (&self.producer.query, self.engine) {
            let mut engines = query.engines.lock();
            if engines.len() < IDLE_ENGINE_COUNT {
                engines.push(engine);
            }
        }
        self.failures
    }

    pub fn evaluate_all(&mut self, sink: Sink<'_>) -> Result<()> {
        match self.producer.origin {
            Origin::Row(source) => self.evaluate_range(
                &mut self.input.get_rows_tree(source).scan(self.context.nodes()),
                sink,
            ),
            _ => self
                .evaluate_aggregate(RowSelection::Range(Bound::Unbounded, Bound::Unbounded), sink),
        }
    }

    /// Evaluates the source rows that `entries` returns.
    pub fn evaluate_range(&mut self, entries: &mut LayeredCursor, sink: Sink<'_>) -> Result<()> {
        let Some(query) = &self.producer.query else {
            while let Some(entry) = entries.next()? {
                self.produce_row(entry.0, Some(entry), None, sink)?;
            }
            return Ok(());
        };
        let batch_bytes = self.get_memory_share(query, BATCH_BYTES);
        loop {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while byte_count < batch_bytes
                && let Some((key, value)) = entries.next_shared()?
            {
                byte_count += size_of::<(Bytes, Bytes)>() + key.len() + value.len();
                batch.push((key, value));
            }
            if batch.is_empty() {
                return Ok(());
            }
            self.evaluate_batch(query, &batch, true, sink)?;
        }
    }

    /// Evaluates `origins`, which ascend. Those that the input lacks yield nothing.
    pub fn evaluate_origins<'k>(
        &mut self,
        origins: impl IntoIterator<Item = &'k Key>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut origins = origins.into_iter().peekable();
        match self.producer.origin {
            _ if origins.peek().is_none() => Ok(()),
            Origin::Row(source) => {
                let (rows, mut batch) = (self.input.get_rows_tree(source), Vec::new());
                for key in origins {
                    batch.extend(
                        rows.get(self.context.nodes(), key)?.map(|value| (key.0.clone(), value)),
                    );
                }
                match &self.producer.query {
                    Some(query) => self.evaluate_batch(query, &batch, false, sink),
                    None => batch.iter().try_for_each(|(key, value)| {
                        self.produce_row(key, Some((key, value)), None, sink)
                    }),
                }
            }
            Origin::Partition(..) => {
                let mut keys = Vec::new();
                for origin in origins {
                    keys.extend(
                        self.list_origin_rows(origin, usize::MAX)?.into_iter().map(|row| row.key),
                    );
                }
                // The order of a bulk run.
                keys.sort();
                self.evaluate_aggregate(RowSelection::Keys(keys), sink)
            }
            Origin::Whole => self.evaluate_all(sink),
        }
    }

    /// Builds and validates the row for `source`, given the results of the query.
    pub fn produce_row(
        &mut self,
        origin: &[u8],
        source: Option<Entry<'_>>,
        results: Option<&mut [Value]>,
        sink: Sink<'_>,
    ) -> Result<()> {
        self.context.add_work(1)?;
        let source_keys = (self.source_keys.zip(results.as_deref()))
            .map(|(query, row)| Key::from_values(&row[row.len() - query.tables.len()..]));
        match self.builder.build_row(source, results)? {
            BuiltRow::Valid(entry) => sink(source_keys.as_deref().unwrap_or(origin), entry)?,
            BuiltRow::Omitted => {}
            BuiltRow::Rejected(rejection) => {
                let rows = self.list_origin_rows(origin, PARTITION_ROW_COUNT)?;
                self.failures.add(rejection.message, rejection.columns, rows);
            }
        }
        Ok(())
    }

    fn list_origin_rows(&self, origin: &[u8], limit: usize) -> Result<Vec<RowId>> {
        list_origin_rows(self.context, self.input, self.producer.origin, origin, limit)
    }

    /// A query that is not batchable runs in one task, which has the memory of all threads.
    fn get_memory_share(&self, query: &Query, batchable_bytes: usize) -> usize {
        if query.is_batchable { batchable_bytes } else { self.context.get_memory_limit() / 8 }
    }

    fn evaluate_batch(
        &mut self,
        query: &Query,
        batch: &[(Bytes, Bytes)],
        is_contiguous: bool,
        sink: Sink<'_>,
    ) -> Result<()> {
        let (Some(first), Some(last), false) = (batch.first(), batch.last(), self.is_stopped)
        else {
            return Ok(());
        };
        let selection = match is_contiguous {
            true => RowSelection::Range(
                Bound::Included(first.0.clone()),
                Bound::Included(last.0.clone()),
            ),
            false => RowSelection::Keys(batch.iter().map(|(key, _)| Key(key.clone())).collect()),
        };
        let mut remaining_bytes = self.get_memory_share(query, RESULT_BYTES);
        let mut results: Vec<(Vec<u8>, Row)> = Vec::new();
        let completion = self.run_query(query, selection, &mut |this, mut row| {
            let byte_count = estimate_row_size(&row);
            if let Some(Value::Blob(key)) = row.pop() {
                results.push((key, row));
            }
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            // One row cannot be halved, but its results need no sort. The last one stays in `results`.
            if let ([(key, value)], 0) = (batch, remaining_bytes) {
                if query.is_one_per_source {
                    results.truncate(1);
                }
                for (_, mut row) in results.drain(..results.len().saturating_sub(1)) {
                    this.produce_row(key, Some((key, value)), Some(&mut row), sink)?;
                }
                return Ok(ControlFlow::Continue(()));
            }
            Ok(if remaining_bytes == 0 {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        match completion {
            Completion::Finished => {}
            Completion::Failed(error) if batch.len() == 1 => {
                let rows = if query.is_recursive {
                    Vec::new()
                } else {
                    self.list_origin_rows(&first.0, 1)?
                };
                self.failures.add(error.to_string(), Vec::new(), rows);
                self.is_stopped = !query.is_batchable;
                return Ok(());
            }
            Completion::Failed(_) | Completion::Interrupted => {
                drop(results);
                // Batches differ between runs, so only the failure of a single row counts. If all rows share a
                // recursion that does not end, the first one shows that without a bisection.
                let is_probed = query.is_recursive && matches!(completion, Completion::Failed(_));
                let (probe, batch) = batch.split_at(usize::from(is_probed));
                self.evaluate_batch(query, probe, is_contiguous, sink)?;
                let (left, right) = batch.split_at(batch.len() / 2);
                self.evaluate_batch(query, left, is_contiguous, sink)?;
                return self.evaluate_batch(query, right, is_contiguous, sink);
            }
        }

        results.sort_by(|left, right| left.0.cmp(&right.0));
        if query.is_one_per_source {
            results.dedup_by(|next, kept| next.0 == kept.0);
        }
        let mut results = results.into_iter().peekable();
        for (key, value) in batch {
            let mut is_matched = false;
            while let Some((_, mut row)) = results.next_if(|(origin, _)| origin == key) {
                self.produce_row(key, Some((key, value)), Some(&mut row), sink)?;
                is_matched = true;
            }
            if !is_matched && self.producer.keeps_unmatched {
                self.produce_row(key, Some((key, value)), None, sink)?;
            }
        }
        Ok(())
    }

    /// Evaluates a query whose origins are partitions, or the whole query.
    fn evaluate_aggregate(&mut self, selection: RowSelection, sink: Sink<'_>) -> Result<()> {
        let (producer, input) = (self.producer, self.input);
        let query = producer.query.as_ref().expect("only row origins can lack a query");
        let completion = self.run_query(query, selection, &mut |this, mut row| {
            let mut origin = Key::default();
            if let Origin::Partition(table, column) = producer.origin {
                let table = input.schema.require_table(table)?;
                let index =
                    table.get_column_index(column).expect("the plan was compiled for this schema");
                origin =
                    Key::from_values([table.coerce_cell(index, row.pop().unwrap_or_default())?]);
            }
            this.produce_row(&origin, None, Some(&mut row), sink).map(ControlFlow::Continue)
        })?;
        if let Completion::Failed(error) = completion {
            self.failures.add(error.to_string(), Vec::new(), Vec::new());
        }
        Ok(())
    }

    fn run_query(
        &mut self,
        query: &Query,
        selection: RowSelection,
        visit: &mut dyn FnMut(&mut Self, Row) -> Result<ControlFlow<()>>,
    ) -> Result<Completion> {
        let Self { context, input, producer, .. } = *self;
        context.add_work(QUERY_WORK)?;
        let row_count: u64 = producer
            .references
            .iter()
            .map(|reference| input.get_rows_tree(reference.table).len())
            .sum();
        if query.is_recursive && self.recursion_byte_limit.is_none() {
            let allowance = compute_input_allowance(context, &list_inputs(input, producer))?;
            self.recursion_byte_limit = Some(RECURSION_BYTE_LIMIT + allowance);
        }
        let space = Arc::new(Mutex::new(TemporarySpace::new()));
        let (owned_context, owned_space) = (context.clone(), Arc::clone(&space));
        let (usage, owned_usage) = (self.usage.clone(), self.usage.clone());
        usage.iter().for_each(|usage| usage.lock().start_query());
        let limits = QueryLimits {
            instruction_limit: query
                .is_recursive
                .then(|| INSTRUCTION_LIMIT.0 + INSTRUCTION_LIMIT.1 * row_count),
            recursion_byte_limit: self.recursion_byte_limit,
            is_cancelled: Some(Arc::new(move || {
                owned_context.check_cancellation().is_err()
                    || owned_context.add_work(QUERY_WORK).is_err()
                    || owned_space.lock().is_exhausted()
                    || owned_usage.as_ref().is_some_and(|usage| usage.lock().is_exhausted())
            })),
        };
        let source = producer.origin.get_table().map(|table| SourceRows { table, selection });
        let mut engine =
            self.engine.take().or_else(|| query.engines.lock().pop()).unwrap_or_default();
        let mut completion = Ok(Completion::Finished);
        let result = engine.run_query(
            context.nodes(),
            input,
            self.source_keys.map_or(&query.printed, |it| &it.printed),
            source.as_ref(),
            &limits,
            &mut |row| {
                if let Some(usage) = &usage {
                    usage.lock().result_bytes += estimate_row_size(&row) as u64;
                }
                match visit(self, row) {
                    Ok(ControlFlow::Continue(())) => ControlFlow::Continue(()),
                    interruption => {
                        completion = interruption.map(|_| Completion::Interrupted);
                        ControlFlow::Break(())
                    }
                }
            },
        );
        self.engine = Some(engine);
        match result {
            Ok(()) => completion,
            Err(
                error @ (SqlError::Evaluation(_)
                | SqlError::Type(_)
                | SqlError::Nondeterministic(_)
                | SqlError::Limit(_)),
            ) => Ok(Completion::Failed(error)),
            Err(error) => {
                let excess = usage.and_then(|usage| usage.lock().error.take());
                Err(space.lock().error.take().or(excess).unwrap_or(error).into())
            }
        }
    }
}

/// Returns the rows of each table occurrence that `producer` reads.
fn list_inputs(input: &Snapshot, producer: &Producer) -> Vec<LayeredTree> {
    producer.references.iter().map(|reference| input.get_rows_tree(reference.table)).collect()
}

fn estimate_row_size(row: &Row) -> usize {
    row.iter().map(Value::estimate_size).sum()
}

/// Returns at most `limit` of the source rows that make up `origin`.
pub(super) fn list_origin_rows(
    context: &BulkContext,
    input: &Snapshot,
    kind: Origin,
    origin: &[u8],
    limit: usize,
) -> Result<Vec<RowId>> {
    Ok(match kind {
        Origin::Row(table) => vec![RowId { table, key: Key::from_slice(origin) }],
        Origin::Partition(table, column) => {
            let values = Key::from_slice(origin).to_values()?;
            let keys = input.find_keys(
                context.nodes(),
                input.schema.require_table(table)?,
                &[column],
                &values,
                limit,
            )?;
            keys.into_iter().map(|key| RowId { table, key }).collect()
        }
        Origin::Whole => Vec::new(),
    })
}
