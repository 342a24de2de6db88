//! Compiles the queries of a DML statement, and finds the columns of its target that it reads.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_frontend::{
    self as frontend, Clauses, ColumnReads, ConflictPolicy, DmlVerb, Mutation, Select, Upsert,
    find_clause_reads, find_reads, resolve_default,
};
use anabranch_table::{ColumnId, TableSchema};

use super::computed_keys::KeyAnalysis;
use super::increments::find_reads_without_increments;
use crate::sqlite::{Connection, Query};
use crate::{ReadColumns, SqlError};

pub(crate) struct DmlPlan {
    pub(super) verb: DmlVerb,
    pub(crate) table: Arc<TableSchema>,
    pub(super) conflict_policy: ConflictPolicy,
    /// As [`Mutation::selection`], but it yields each matched row once, and for INSERT also the
    /// defaults of the omitted columns.
    pub(crate) selection: Query,
    pub(super) assigned_columns: Vec<usize>,
    /// The reads to log for each row that is written other than by an upsert's update.
    pub(super) reads: ReadColumns,
    pub(super) keys: KeyAnalysis,
    /// The columns of any table that the effect of the statement can depend on.
    pub(crate) read_columns: ColumnReads,
    pub(super) upserts: Vec<UpsertPlan>,
    /// A query over the written row.
    pub(crate) returning: Option<Query>,
}

pub(super) struct UpsertPlan {
    /// `None` matches any unique key.
    pub(super) target: Option<BTreeSet<ColumnId>>,
    /// `None` for `DO NOTHING`.
    pub(super) update: Option<UpsertUpdate>,
}

pub(super) struct UpsertUpdate {
    /// A query over the stored and the excluded row. It yields the new values, or no row if the
    /// update's WHERE is false.
    pub(super) query: Query,
    pub(super) assigned_columns: Vec<usize>,
    pub(super) reads: ReadColumns,
}

impl DmlPlan {
    pub(crate) fn compile(connection: &Connection, mutation: Mutation) -> Result<Self, SqlError> {
        let Mutation { verb, table, conflict_policy, mut selection, mut assigned_columns, .. } =
            mutation;
        if mutation.returning.is_some() || !mutation.upserts.is_empty() {
            connection.define_bound_rows(&table)?;
        }
        let mut reads = ReadColumns::default();
        let updated_columns = if verb == DmlVerb::Update { &assigned_columns[..] } else { &[] };
        let mut read_columns = find_reads_without_increments(&table, &selection, updated_columns);
        let updates = mutation.upserts.iter().filter_map(|upsert| {
            Some(find_reads_without_increments(
                &table,
                upsert.update.as_ref()?,
                &upsert.assigned_columns,
            ))
        });
        for (id, columns) in updates.chain(mutation.returning.iter().map(find_reads)).flatten() {
            read_columns.entry(id).or_default().extend(columns);
        }
        let mut keys = KeyAnalysis::default();
        if verb == DmlVerb::Insert {
            keys = KeyAnalysis::new(
                connection.schema(),
                &table,
                (&selection, &assigned_columns),
                (conflict_policy, &mutation.upserts),
            );
            reads.assignment = list_derived_columns(&table, &selection);
            selection = append_defaults(&table, selection, &mut assigned_columns)?;
        } else {
            reads = find_target_reads(&table, &selection);
            selection.get_select_mut().into_iter().for_each(remove_repeated_matches);
        }
        let compile_upsert = |upsert| compile_upsert(connection, &table, upsert);
        let mut plan = Self {
            selection: connection.compile(selection)?,
            upserts: mutation.upserts.into_iter().map(compile_upsert).collect::<Result<_, _>>()?,
            returning: mutation.returning.map(|query| connection.compile(query)).transpose()?,
            verb,
            table,
            conflict_policy,
            assigned_columns,
            read_columns,
            reads,
            keys,
        };
        if verb == DmlVerb::Insert {
            let columns = plan.find_insert_reads();
            if !columns.is_empty() {
                plan.reads.assignment = columns;
            }
        }
        Ok(plan)
    }

    /// Returns the reads of an insert that could overwrite a row with values derived from that row. Two
    /// first increments of one counter then conflict, and two inserts of equal content still merge.
    fn find_insert_reads(&self) -> BTreeSet<ColumnId> {
        let mut updates =
            self.upserts.iter().filter_map(|upsert| upsert.update.as_ref()).peekable();
        if self.conflict_policy != ConflictPolicy::Replace && updates.peek().is_none() {
            return BTreeSet::new();
        }
        let source_reads = self.selection.info.reads.get(&self.table.id).into_iter().flatten();
        let source_reads = source_reads.filter(|column| !self.table.primary_key.contains(column));
        source_reads.chain(updates.flat_map(|update| &update.reads.assignment)).copied().collect()
    }
}

/// Returns the columns that count as read if `selection` computes the inserted rows from `table` itself,
/// as when it appends to a sequence. Two such inserts are two events, even if they are equal.
fn list_derived_columns(table: &TableSchema, selection: &frontend::Query) -> BTreeSet<ColumnId> {
    // The rule for duplicates of a content key decides whether equal rows are one.
    let is_derived = table.content_key.is_none()
        && frontend::find_value_reads(selection).contains_key(&table.id);
    let columns = table.columns.iter().map(|column| column.id);
    columns.filter(|id| is_derived && !table.primary_key.contains(id)).collect()
}

/// Returns `selection` with a further column for each omitted column that has a default.
fn append_defaults(
    table: &TableSchema,
    selection: frontend::Query,
    assigned_columns: &mut Vec<usize>,
) -> Result<frontend::Query, SqlError> {
    let mut defaults = Vec::new();
    for (index, column) in table.columns.iter().enumerate() {
        if column.default.is_some() && !assigned_columns.contains(&index) {
            assigned_columns.push(index);
            defaults.push(resolve_default(table, index)?.into());
        }
    }
    if defaults.is_empty() {
        return Ok(selection);
    }
    let mut select = Select::from_subquery(selection);
    select.results.append(&mut defaults);
    Ok(select.into())
}

/// A join can match a row several times. As in SQLite, one arbitrary match supplies the values.
fn remove_repeated_matches(select: &mut Select) {
    if select.from.len() > 1 {
        select.group_by = vec![select.results[0].expression.clone()];
        select.is_aggregate = true;
    }
}

fn find_target_reads(table: &TableSchema, query: &frontend::Query) -> ReadColumns {
    let take_columns = |mut reads: ColumnReads| reads.remove(&table.id).unwrap_or_default();
    let mut assignment = take_columns(find_clause_reads(query, Clauses::Results));
    assignment.retain(|column| !table.primary_key.contains(column));
    ReadColumns { filter: take_columns(find_clause_reads(query, Clauses::Selection)), assignment }
}

fn compile_upsert(
    connection: &Connection,
    table: &TableSchema,
    Upsert { target, update, assigned_columns }: Upsert,
) -> Result<UpsertPlan, SqlError> {
    let Some(query) = update else { return Ok(UpsertPlan { target, update: None }) };
    let reads = find_target_reads(table, &query);
    let update = UpsertUpdate { query: connection.compile(query)?, assigned_columns, reads };
    Ok(UpsertPlan { target, update: Some(update) })
}
