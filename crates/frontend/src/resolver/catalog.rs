//! The tables that a statement can name.

use anabranch_table::{Schema, TableId};

use super::ViewCache;
use crate::limits::MAX_EXPANDED_NODE_COUNT;
use crate::{Column, TextRole, ValueType};

/// The row number of a JSON table. Any declared column of this name hides it.
pub(super) const ROWID_COLUMN: &str = "rowid";

type TableFinder<'a> = &'a dyn Fn(&str) -> Option<Vec<Column>>;

/// The tables and views that a statement can name.
#[derive(Clone, Copy)]
pub struct Catalog<'a> {
    /// The stored tables and the views, which hide all others.
    pub schema: &'a Schema,
    /// The table whose selected rows are [`SOURCE_TABLE`](crate::SOURCE_TABLE).
    pub source_table: Option<TableId>,
    /// Returns the columns of a table that the caller implements. The hidden ones are its arguments.
    pub find_external_table: Option<TableFinder<'a>>,
    /// Whether an operation on the wrong types has SQLite's result, as stored SQL may rely on.
    pub is_lenient: bool,
    /// Whether the text is no stored one, so that it also gets the refusals which a stored text is
    /// exempt from without being lenient.
    pub is_new_text: bool,
    /// Whether the syntax that only PostgreSQL has is translated.
    pub role: TextRole,
    /// The views that earlier statements have resolved with an equal catalog.
    pub view_cache: Option<&'a ViewCache>,
    /// Replaces [`MAX_EXPANDED_NODE_COUNT`].
    pub max_expanded_node_count: usize,
}

impl<'a> Catalog<'a> {
    /// Returns a catalog of `schema` and SQLite's JSON tables.
    pub fn new(schema: &'a Schema) -> Self {
        Self {
            schema,
            source_table: None,
            find_external_table: None,
            is_lenient: false,
            is_new_text: false,
            role: TextRole::Untranslated,
            view_cache: None,
            max_expanded_node_count: MAX_EXPANDED_NODE_COUNT,
        }
    }

    /// Returns the columns of a table that is not in the schema. `name` is in lower case.
    pub(super) fn find_function(&self, name: &str) -> Option<Vec<Column>> {
        let is_json = matches!(name, "json_each" | "json_tree" | "jsonb_each" | "jsonb_tree");
        let external = self.find_external_table.and_then(|find_table| find_table(name));
        external.or_else(|| is_json.then(list_json_columns))
    }
}

fn list_json_columns() -> Vec<Column> {
    let columns = [
        ("key", ValueType::UNKNOWN),
        ("value", ValueType::UNKNOWN),
        ("type", ValueType::TEXT),
        ("atom", ValueType::UNKNOWN),
        ("id", ValueType::INTEGER),
        ("parent", ValueType::INTEGER),
        ("fullkey", ValueType::TEXT),
        ("path", ValueType::TEXT),
        ("json", ValueType::UNKNOWN),
        ("root", ValueType::UNKNOWN),
        (ROWID_COLUMN, ValueType::INTEGER),
    ];
    let create_column = |(name, value_type): (&str, _)| Column {
        name: name.into(),
        value_type,
        is_hidden: matches!(name, "json" | "root" | ROWID_COLUMN),
    };
    columns.map(create_column).into()
}
