//! The steps that a migration compiles to.
//!
//! A step is a function from a snapshot to the trees of one table. Changes that touch only the
//! catalog need no step: each step names the schemas that it reads and writes, and because IDs are
//! never reused, the trees of dropped tables and indexes are simply never read again.

use std::sync::Arc;

use anabranch_frontend::PrintedQuery;
use anabranch_sql::DeterministicEngine;
use anabranch_table::{ColumnId, ContentKey, IndexId, Schema, TableId, TableSchema, Value};
use parking_lot::Mutex;

use crate::analysis::{Provenance, Reference, Variation};

pub(crate) struct Step {
    /// The file name and line of the statement.
    pub location: String,
    pub statement: Statement,
    pub description: String,
    /// The schema of the input, with the hidden indexes that the step needs.
    pub input_schema: Arc<Schema>,
    /// The table that the step writes or verifies, as it is afterwards.
    pub table: Arc<TableSchema>,
    /// Whether the step runs only when the local tables of a clone are migrated.
    pub is_local: bool,
    /// The number of lineage transitions before this step.
    pub transition_count: usize,
    pub operation: Operation,
}

/// The statement that a step belongs to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Statement {
    /// Its position in the file.
    pub index: usize,
    /// Whether it is an `INSERT`, an `UPDATE` or a `DELETE`.
    pub is_mutation: bool,
}

pub(crate) enum Operation {
    BuildIndexes(Vec<IndexId>),
    /// Fails if rows violate a UNIQUE constraint or a foreign key of the table.
    VerifyKeys,
    /// Fails if the producer rejects a row of the table.
    VerifyRows(Producer),
    /// Updates or deletes rows without changing their keys.
    Rewrite(Rewrite),
    /// Stores rows under keys that are computed.
    Regroup(Regroup),
    /// Fills the table with the old and the new key of each row that an earlier step rekeyed.
    MapKeys {
        rekey_step: usize,
    },
}

pub(crate) struct Rewrite {
    pub producer: Producer,
    /// The columns that the producer computes.
    pub assigned_columns: Vec<ColumnId>,
    /// Whether the rows that the producer returns are deleted.
    pub deletes: bool,
    /// Whether the producer may skip rows, which then stay as they are.
    pub is_filtered: bool,
}

pub(crate) struct Regroup {
    pub producers: Vec<Producer>,
    /// Whether the produced rows join the existing ones. Otherwise they replace the whole table.
    pub is_insert: bool,
    pub on_collision: CollisionRule,
    /// Whether a row that keeps its key, alone in its group, has no lineage entry.
    pub omits_unmoved: bool,
    /// Whether the step has a lineage transition, and so publishes its lineage.
    pub is_traced: bool,
}

/// What happens to rows with one key. Among produced rows, the smallest encoding survives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CollisionRule {
    Fail,
    /// One row survives, and the others are reported.
    Collapse,
    /// The rows take the smallest free ordinals, in the order of their origins.
    Keep,
    /// An existing row survives.
    Ignore,
    /// A produced row survives.
    Replace,
}

/// Computes rows of a step's table. The rows of one origin depend on no other origin's rows, except
/// through `references`.
pub(crate) struct Producer {
    pub origin: Origin,
    /// Without a query, each source row yields one row and SQLite is not involved.
    pub query: Option<Query>,
    /// Every table occurrence that the rows depend on, the source included.
    pub references: Vec<Reference>,
    /// The value of each column of the step's table. Empty if only keys are produced.
    pub cells: Vec<Cell>,
    /// Whether a source row that the query does not return is produced as it is.
    pub keeps_unmatched: bool,
    /// How the key is derived from the cells, if it is not among them.
    pub content_key: Option<ContentKey>,
    pub validation: Validation,
}

/// The unit for which a producer is evaluated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// One row of the source table, identified by its key.
    Row(TableId),
    /// The rows of the source table with one value in a column, identified by its key encoding.
    Partition(TableId, ColumnId),
    /// The whole query, identified by the empty string.
    Whole,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Cell {
    /// The column at this index in the source row.
    Source(usize),
    /// The column at this index in the query's result.
    Result(usize),
    Constant(Value),
}

/// What happens to produced rows that break a type, NOT NULL, a size limit or a CHECK constraint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Validation {
    /// The cells are those of a valid row, so they are not examined.
    Skip,
    Reject,
    /// Also rejects text that would lose a digit or a plus sign as a number.
    RejectLostDigits,
    /// As `Reject`, where a new migration has `RejectLostDigits`. Only a late commit is checked for such text.
    AcceptLostDigits,
    /// For a producer without cells: each of its rows is rejected with this message.
    RejectAll(String),
    /// `INSERT OR IGNORE`: NOT NULL and CHECK omit the row, and the others reject it.
    IgnoreConstraints,
    /// A later step validates the same values, so an invalid row is omitted.
    IgnoreAll,
}

/// A SELECT whose last column is the origin, unless that is [`Origin::Whole`].
pub(crate) struct Query {
    pub printed: PrintedQuery,
    /// One element for each result column.
    pub variations: Vec<Variation>,
    pub provenances: Vec<Provenance>,
    /// Whether the cost is proportional to the number of selected source rows, so that they can be
    /// evaluated in many small batches.
    pub is_batchable: bool,
    pub is_recursive: bool,
    /// Whether all results for one source row are equal, and count as one.
    pub is_one_per_source: bool,
    /// Present for an insert whose key can pass between input rows that the lineage does not trace.
    pub source_keys: Option<SourceKeyQuery>,
    /// Like `source_keys`, with every row that identifies a copy, also behind unions and groups.
    pub all_source_keys: Option<SourceKeyQuery>,
    pub engines: IdleEngines,
}

/// A [`Query`] with further columns before the origin: the keys of the rows that a result is a copy of.
pub(crate) struct SourceKeyQuery {
    pub printed: PrintedQuery,
    /// The table of each further column.
    pub tables: Vec<TableId>,
}

/// The idle engines of one plan. Its queries share them, so their memory does not grow with the
/// number of statements.
pub(crate) type IdleEngines = Arc<Mutex<Vec<DeterministicEngine>>>;

impl Operation {
    /// Returns whether a key of the table may have no row afterwards.
    pub fn frees_keys(&self) -> bool {
        matches!(
            self,
            Self::Rewrite(Rewrite { deletes: true, .. })
                | Self::Regroup(Regroup { is_insert: false, .. })
        )
    }
}

impl Regroup {
    /// Returns the content key of an insert, if no two rows may have the same content.
    pub fn get_unique_content_key(&self) -> Option<&ContentKey> {
        let is_unique = self.is_insert && self.on_collision != CollisionRule::Keep;
        self.producers.first()?.content_key.as_ref().filter(|_| is_unique)
    }
}

impl Origin {
    pub fn get_table(self) -> Option<TableId> {
        match self {
            Self::Row(table) | Self::Partition(table, _) => Some(table),
            Self::Whole => None,
        }
    }
}

impl Producer {
    /// Returns a producer of one row for each row of `source`, without a query.
    pub fn from_cells(source: TableId, cells: Vec<Cell>) -> Self {
        Self {
            origin: Origin::Row(source),
            query: None,
            references: vec![Reference::new(source, true)],
            cells,
            keeps_unmatched: false,
            content_key: None,
            validation: Validation::Reject,
        }
    }

    /// Returns whether each source row is evaluated, and can fail, by itself.
    pub fn is_batchable(&self) -> bool {
        matches!(self.origin, Origin::Row(_))
            && self.query.as_ref().is_none_or(|query| query.is_batchable)
    }

    /// Records that the produced rows depend on `columns` of the source.
    pub fn add_source_reads(&mut self, columns: impl IntoIterator<Item = ColumnId>) {
        if let Some(source) = self.references.iter_mut().find(|reference| reference.is_source) {
            source.read_columns.extend(columns);
        }
    }
}

impl Step {
    pub fn list_producers(&self) -> &[Producer] {
        match &self.operation {
            Operation::VerifyRows(producer) | Operation::Rewrite(Rewrite { producer, .. }) => {
                std::slice::from_ref(producer)
            }
            Operation::Regroup(regroup) => &regroup.producers,
            Operation::BuildIndexes(_) | Operation::VerifyKeys | Operation::MapKeys { .. } => &[],
        }
    }

    /// See [`crate::Plan::has_strict_conversions`].
    pub fn has_strict_conversions(&self) -> bool {
        self.list_producers().iter().any(|it| it.validation == Validation::RejectLostDigits)
    }

    /// Returns the tables that the result depends on, some perhaps more than once.
    pub fn list_read_tables(&self) -> impl Iterator<Item = TableId> {
        let references = self.list_producers().iter().flat_map(|producer| &producer.references);
        let foreign_keys = self
            .table
            .foreign_keys
            .iter()
            .filter(|_| matches!(self.operation, Operation::VerifyKeys));
        references
            .map(|reference| reference.table)
            .chain(foreign_keys.map(|key| key.parent_table))
            .chain([self.table.id])
    }
}
