//! The parts of an applied migration that this release cannot compile.
//!
//! A node may have to replay the switch to such a migration, for which it has stored the rows but not
//! yet the schema. The compiler therefore omits what cannot affect the schema, and continues.

use std::collections::BTreeSet;

use anabranch_frontend::tokenize;
use anabranch_table::{Schema, TableId};

use crate::{MigrateError, Result};

/// What the steps of a plan lack. Such a plan cannot compute its migration.
#[derive(Clone, Debug)]
pub(crate) struct Omission {
    /// The first compilation error.
    pub cause: String,
    /// A superset of the tables that the omitted parts read or write.
    pub tables: BTreeSet<TableId>,
    /// The number of lineage transitions before the first omitted part. Later indexes are unknown.
    pub transition_count: usize,
}

impl Omission {
    pub fn new(cause: &MigrateError, transition_count: usize) -> Self {
        Self { cause: cause.to_string(), tables: BTreeSet::new(), transition_count }
    }

    /// Adds the tables that `sql` names, directly or through views, and those that refer to them.
    pub fn add_tables(&mut self, schema: &Schema, sql: &str) -> Result<()> {
        let (mut names, mut views) = (collect_names(sql)?, Vec::from_iter(&schema.views));
        while let Some(index) =
            views.iter().position(|view| names.contains(&view.name.to_ascii_lowercase()))
        {
            names.extend(collect_names(&views.swap_remove(index).query)?);
        }
        let tables = names.iter().filter_map(|name| schema.find_table(name));
        let (mut pending, mut visited) = (Vec::from_iter(tables.map(|it| it.id)), BTreeSet::new());
        while let Some(table) = pending.pop() {
            if visited.insert(table) {
                pending.extend(schema.list_references_to(table).map(|(child, _)| child.id));
            }
        }
        self.tables.extend(visited);
        Ok(())
    }
}

/// Returns every token of `sql` that can be a name, unquoted and in lower case.
pub(super) fn collect_names(sql: &str) -> Result<BTreeSet<String>> {
    let tokens = tokenize(sql)?;
    let names = tokens.iter().filter_map(|token| token.get_identifier().or(token.get_string()));
    Ok(names.map(|name| name.to_ascii_lowercase()).collect())
}
