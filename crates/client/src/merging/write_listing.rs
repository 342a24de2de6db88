//! The writes that a resolution or a revert decides on, with the names of their rows.

use std::fmt;

use anabranch_history::resolve::WriteReport;
use anabranch_history::{Branch, CommitId, History, WriteId, WriteTarget};
use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{NamedRow, name_key};
use crate::Result;

/// One commit's write to one key or cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedWrite {
    /// The commit that made the write.
    pub commit: CommitId,
    /// The version whose row is written. It can be older than the clone's.
    pub schema_version: SchemaVersion,
    /// The table of the row.
    pub table: String,
    /// The row's primary key.
    pub key: NamedRow,
    /// The updated column, or `None` for an insert, a delete or a change of the key.
    pub column: Option<String>,
}

impl fmt::Display for ListedWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.column {
            Some(column) => write!(formatter, "the update of {column} in")?,
            None => write!(formatter, "the insert, delete or key change of")?,
        }
        let Self { commit, table, key, .. } = self;
        write!(formatter, " {table} ({}) by commit {commit:.12}", format_key(key))
    }
}

/// A row that a migration drops, rekeys or overwrites because a late write has won a conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// A version before that migration.
    pub schema_version: SchemaVersion,
    /// The table of the row.
    pub table: String,
    /// The row's primary key at `schema_version`.
    pub key: NamedRow,
}

impl fmt::Display for AcceptedLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (Self { schema_version, table, .. }, key) = (self, format_key(&self.key));
        write!(
            formatter,
            "that a migration drops or changes {table} ({key}) of schema version {schema_version}"
        )
    }
}

fn format_key(key: &NamedRow) -> String {
    key.iter().map(|(name, value)| format!("{name} = {}", value.to_sql_literal())).join(", ")
}

/// The writes that a resolution or a revert decides on. This type is also a part of a clone's stored state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteListing {
    /// The writes that are no longer in effect.
    pub discarded: Vec<ListedWrite>,
    /// The writes that won a conflict, or that are in effect again.
    pub kept: Vec<ListedWrite>,
    /// The writes of a reverted commit that were not in effect before the revert.
    pub skipped: Vec<ListedWrite>,
    /// The rows whose loss in a migration the resolution has accepted.
    pub accepted_losses: Vec<AcceptedLoss>,
}

impl WriteListing {
    /// Names the writes of `report`. `branch` supplies the schemas.
    pub(crate) fn from_report(
        history: &History,
        branch: &Branch,
        report: &WriteReport,
    ) -> Result<Self> {
        let name_write = |write: &WriteId| -> Result<ListedWrite> {
            let WriteTarget { version, row, column } = &write.target;
            let schema = history.get_schema(branch, *version)?;
            let table = schema.require_table(row.table)?;
            Ok(ListedWrite {
                commit: write.commit,
                schema_version: *version,
                table: table.name.clone(),
                key: name_key(table, &row.key)?,
                column: column.and_then(|id| table.get_column(id)).map(|it| it.name.clone()),
            })
        };
        let name_loss = |(version, row): &(SchemaVersion, RowId)| -> Result<AcceptedLoss> {
            let schema = history.get_schema(branch, *version)?;
            let table = schema.require_table(row.table)?;
            let key = name_key(table, &row.key)?;
            Ok(AcceptedLoss { schema_version: *version, table: table.name.clone(), key })
        };
        Ok(Self {
            discarded: report.discarded.iter().map(name_write).try_collect()?,
            kept: report.kept.iter().map(name_write).try_collect()?,
            skipped: report.skipped.iter().map(name_write).try_collect()?,
            accepted_losses: report.accepted_losses.iter().map(name_loss).try_collect()?,
        })
    }

    /// Adds the writes of a `later` resolution.
    pub(crate) fn append_listing(&mut self, later: Self) {
        self.discarded.extend(later.discarded);
        self.kept.extend(later.kept);
        self.skipped.extend(later.skipped);
        self.accepted_losses.extend(later.accepted_losses);
    }
}
