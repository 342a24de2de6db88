//! Finds the tables whose next key a client computes from a query, so that a later transaction's plain insert of
//! that key counts as computed.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_frontend::{
    ColumnReads, ExpressionKind, Query, find_expression_reads, find_reads, find_result_reads,
    find_value_reads, list_queries,
};
use anabranch_table::{ColumnId, Schema, TableId, TableSchema};

use crate::SqlError;
use crate::dml::{is_integer, is_reference};

/// The tables for whose greatest key any transaction of a database has asked.
pub trait NumberedTables: Send + Sync {
    /// Returns whether `table` may have been recorded.
    fn contains_table(&self, table: TableId) -> bool;

    /// Records `table`, and returns whether it was absent. A read-only database records nothing.
    fn record_table(&self, table: TableId) -> Result<bool, SqlError>;
}

/// One transaction's access to the [`NumberedTables`] of its database.
#[derive(Clone, Default)]
pub(crate) struct NumberingQueries {
    pub shared: Option<Arc<dyn NumberedTables>>,
    /// The tables that this transaction has been the first to record.
    added_tables: BTreeSet<TableId>,
}

impl NumberingQueries {
    pub fn record_tables(&mut self, tables: &BTreeSet<TableId>) -> Result<(), SqlError> {
        let Some(shared) = &self.shared else { return Ok(()) };
        for &table in tables {
            if shared.record_table(table)? {
                self.added_tables.insert(table);
            }
        }
        Ok(())
    }

    /// Returns whether a query may have given the client the next key of `table`. For a key of several columns,
    /// the scans of this transaction tell more exactly what its own queries have searched.
    pub fn is_numbered(&self, table: &TableSchema) -> bool {
        let is_exact = table.primary_key.len() > 1 && self.added_tables.contains(&table.id);
        !is_exact
            && find_number_column(table).is_some()
            && self.shared.as_ref().is_some_and(|shared| shared.contains_table(table.id))
    }
}

/// Returns the last key column of `table`, if the table is synced and a client can number its rows in that column.
fn find_number_column(table: &TableSchema) -> Option<ColumnId> {
    let column = table.primary_key.last().copied().filter(|_| !table.is_local);
    column.filter(|&id| is_integer(table, id) && !is_reference(table, id))
}

/// Returns the tables of which `query` yields the greatest key, the row with that key, or arithmetic on a count.
pub(crate) fn find_numbered_tables(schema: &Schema, query: &Query) -> BTreeSet<TableId> {
    let mut tables = find_directly_numbered_tables(schema, query);
    // What a nested query finds gives the client a number only if the result has that table's key.
    for nested in list_queries(query).into_iter().skip(1) {
        tables.extend(find_directly_numbered_tables(schema, nested).into_iter().filter(|id| {
            let column = schema.get_table(*id).and_then(|table| find_number_column(table));
            let reads = find_value_reads(query);
            reads.get(id).zip(column).is_some_and(|(columns, column)| columns.contains(&column))
        }));
    }
    tables
}

/// Like [`find_numbered_tables`], without the conditions and the orders of nested queries.
fn find_directly_numbered_tables(schema: &Schema, query: &Query) -> BTreeSet<TableId> {
    let mut tables = BTreeSet::new();
    let mut add_tables = |reads: ColumnReads, needs_key: bool| {
        tables.extend(reads.into_iter().filter_map(|(id, columns)| {
            let column = find_number_column(schema.get_table(id)?)?;
            (!needs_key || columns.contains(&column)).then_some(id)
        }))
    };
    let indexes = Vec::from_iter(0..query.get_column_count());
    let all = find_result_reads(query, &indexes);
    for &index in indexes.iter().filter(|_| all.has_maximum || all.has_offset_count) {
        let reads = find_result_reads(query, &[index]);
        if reads.has_offset_count {
            add_tables(find_reads(query), false);
        } else if reads.has_maximum {
            add_tables(reads.columns, true);
        }
    }
    let has_one_row = query.limit.as_ref().is_some_and(|limit| match &limit.kind {
        ExpressionKind::Number(text) => &**text == "1",
        // Some drivers bind every limit. A page of rows has more columns than a key.
        _ => indexes.len() == 1,
    });
    if has_one_row {
        for term in query.order_by.iter().filter(|term| term.is_descending) {
            let reads = match term.expression.kind {
                ExpressionKind::Position(index) => find_result_reads(query, &[index]).columns,
                _ => find_expression_reads(query, [&term.expression]),
            };
            add_tables(reads, true);
        }
    }
    tables
}
