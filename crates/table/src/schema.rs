//! The catalog: tables, columns, indexes, constraints and views.
//!
//! Fields are public so that DDL can edit a copy of a schema. After an edit, call
//! [`Schema::update_implicit_indexes`] and then [`Schema::validate`]; all other code assumes a valid
//! schema. Names compare without regard to ASCII case, as in SQLite. The order of fields and
//! variants is part of the format.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::Record;
use serde::{Deserialize, Serialize};

use crate::{
    ChainHash, ColumnId, ColumnType, ContentKey, DuplicateRule, IndexId, Result, SchemaVersion,
    TableError, TableId, Value,
};

/// The name of the hidden key column of a table that is declared without a primary key.
pub const HIDDEN_KEY_NAME: &str = "_anabranch_key";

/// How concurrent writes to one cell combine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MergeRule {
    /// The largest value wins.
    Max,
    /// The smallest value wins.
    Min,
    /// The increments add up. The column is INTEGER NOT NULL.
    Sum,
    /// The write with the latest commit time wins.
    Latest,
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// The stable ID.
    pub id: ColumnId,
    /// The name.
    pub name: String,
    /// The type of every value that is not NULL.
    pub column_type: ColumnType,
    /// Whether the column accepts NULL. False for primary key columns.
    pub is_nullable: bool,
    /// The SQL expression that an insert evaluates if it omits the column.
    pub default: Option<String>,
    /// The value of the column in rows that were stored before it was added. It is part of the row
    /// encoding: changing it requires rewriting the rows.
    pub absent_value: Value,
    /// How concurrent writes combine. Without a rule, different values conflict.
    pub merge_rule: Option<MergeRule>,
    /// Whether `SELECT *` and positional inserts omit the column.
    pub is_hidden: bool,
}

/// A secondary index. An entry is the key encoding of `columns`, then the primary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// The stable ID.
    pub id: IndexId,
    /// The name, which is also that of its UNIQUE constraint.
    pub name: String,
    /// The indexed columns.
    pub columns: Vec<ColumnId>,
    /// Whether two rows with equal cells, none of them NULL, are a violation.
    pub is_unique: bool,
    /// Whether the index exists only to serve a foreign key.
    pub is_implicit: bool,
}

/// A CHECK constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// The name.
    pub name: String,
    /// The SQL expression, over the columns of one row, that must not be false.
    pub expression: String,
}

/// What a change of a parent row does to the rows that refer to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForeignKeyAction {
    /// The statement fails if references remain at its end.
    #[default]
    NoAction,
    /// The statement fails.
    Restrict,
    /// The child rows are deleted or updated too.
    Cascade,
    /// The child columns become NULL.
    SetNull,
    /// The child columns take their defaults.
    SetDefault,
}

impl ForeignKeyAction {
    /// Returns the clause for `event` with a leading space, or nothing for the default action.
    pub fn format_clause(self, event: &str) -> String {
        let action = match self {
            Self::NoAction => return String::new(),
            Self::Restrict => "RESTRICT",
            Self::Cascade => "CASCADE",
            Self::SetNull => "SET NULL",
            Self::SetDefault => "SET DEFAULT",
        };
        format!(" ON {event} {action}")
    }
}

/// A foreign key. A row with NULL in any of `columns` refers to nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    /// The name.
    pub name: String,
    /// The referring columns.
    pub columns: Vec<ColumnId>,
    /// The table that is referred to.
    pub parent_table: TableId,
    /// The counterpart of each of `columns`, of the same type. Together they are the parent's
    /// primary key or one of its unique indexes, in any order.
    pub parent_columns: Vec<ColumnId>,
    /// The effect of deleting a parent row.
    pub on_delete: ForeignKeyAction,
    /// The effect of changing `parent_columns` in a parent row.
    pub on_update: ForeignKeyAction,
}

/// What happens to a parent row that other rows refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParentEvent {
    /// It is deleted.
    Delete,
    /// Its referenced cells change.
    Update,
}

/// What a [`ParentEvent`] means for each row that refers to the parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildEffect {
    /// The row stays, and must have a parent at the end of the statement.
    Verify,
    /// The statement fails.
    Reject,
    /// The row is deleted.
    Delete,
    /// Its referring cells are assigned.
    Assign(ChildValue),
}

/// The value that [`ChildEffect::Assign`] gives a referring cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildValue {
    /// The new value of the referenced cell.
    Parent,
    /// NULL.
    Null,
    /// The default of the referring column.
    Default,
}

impl ForeignKey {
    /// Returns the effect of `event`. Transactions apply it row by row, and migrations in steps.
    pub fn get_effect(&self, event: ParentEvent) -> ChildEffect {
        let action = if event == ParentEvent::Delete { self.on_delete } else { self.on_update };
        match (action, event) {
            (ForeignKeyAction::NoAction, _) => ChildEffect::Verify,
            (ForeignKeyAction::Restrict, _) => ChildEffect::Reject,
            (ForeignKeyAction::Cascade, ParentEvent::Delete) => ChildEffect::Delete,
            (ForeignKeyAction::Cascade, _) => ChildEffect::Assign(ChildValue::Parent),
            (ForeignKeyAction::SetNull, _) => ChildEffect::Assign(ChildValue::Null),
            (ForeignKeyAction::SetDefault, _) => ChildEffect::Assign(ChildValue::Default),
        }
    }
}

/// The definition of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    /// The stable ID.
    pub id: TableId,
    /// The name.
    pub name: String,
    /// Whether the rows stay in their clone and out of the root hash.
    pub is_local: bool,
    /// The columns. Rows store the non-key ones by position, so only appending a column leaves
    /// stored rows valid.
    pub columns: Vec<Column>,
    /// The primary key columns, in key order.
    pub primary_key: Vec<ColumnId>,
    /// How the primary key is derived, if it is a content key.
    pub content_key: Option<ContentKey>,
    /// The secondary indexes, including those of UNIQUE constraints.
    pub indexes: Vec<Index>,
    /// The CHECK constraints.
    pub checks: Vec<Check>,
    /// The foreign keys whose child is this table.
    pub foreign_keys: Vec<ForeignKey>,
    /// The ID of the next column.
    pub next_column_id: ColumnId,
    /// The ID of the next index.
    pub next_index_id: IndexId,
}

/// A named query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The name.
    pub name: String,
    /// The declared column names, or none to take those of `query`.
    pub column_names: Vec<String>,
    /// The SELECT statement.
    pub query: String,
}

/// All the definitions of one schema version. The default is version 0, which has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The number of applied migrations.
    pub version: SchemaVersion,
    /// The hash of the applied migrations.
    pub chain_hash: ChainHash,
    /// The tables.
    pub tables: BTreeMap<TableId, Arc<TableSchema>>,
    /// The views, in order of creation.
    pub views: Vec<View>,
    /// The ID of the next table.
    pub next_table_id: TableId,
}

impl Record for Schema {
    const NAME: &'static str = "schema";
    const FORMAT_VERSION: u8 = 1;
}

/// One of the trees of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AccessPath {
    /// The primary tree.
    PrimaryKey,
    /// A secondary index.
    Index(IndexId),
}

impl Schema {
    /// Returns the table with the ID `id`.
    pub fn get_table(&self, id: TableId) -> Option<&Arc<TableSchema>> {
        self.tables.get(&id)
    }

    /// Returns the table with the ID `id`, or an error if there is none.
    pub fn require_table(&self, id: TableId) -> Result<&Arc<TableSchema>> {
        self.get_table(id).ok_or(TableError::UnknownTable(id))
    }

    /// Returns the table with the ID `id` for editing, copying it if it is shared.
    pub fn get_table_mut(&mut self, id: TableId) -> Result<&mut TableSchema> {
        self.tables.get_mut(&id).map(Arc::make_mut).ok_or(TableError::UnknownTable(id))
    }

    /// Returns the table named `name`.
    pub fn find_table(&self, name: &str) -> Option<&Arc<TableSchema>> {
        self.tables.values().find(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// Returns the view named `name`.
    pub fn find_view(&self, name: &str) -> Option<&View> {
        self.views.iter().find(|view| view.name.eq_ignore_ascii_case(name))
    }

    /// Returns the index named `name`, with its table.
    pub fn find_index(&self, name: &str) -> Option<(&Arc<TableSchema>, &Index)> {
        let mut indexes = self.tables.values().flat_map(|t| t.indexes.iter().map(move |i| (t, i)));
        indexes.find(|(_, index)| index.name.eq_ignore_ascii_case(name))
    }

    /// Returns the foreign keys that refer to `parent`, each with its child table.
    pub fn list_references_to(
        &self,
        parent: TableId,
    ) -> impl Iterator<Item = (&Arc<TableSchema>, &ForeignKey)> {
        let all = self.tables.values().flat_map(|t| t.foreign_keys.iter().map(move |key| (t, key)));
        all.filter(move |(_, foreign_key)| foreign_key.parent_table == parent)
    }

    /// Returns an unused table ID.
    pub fn allocate_table_id(&mut self) -> TableId {
        self.next_table_id.0 += 1;
        TableId(self.next_table_id.0 - 1)
    }

    /// Adds a table without columns under a new ID, and returns it for editing.
    pub fn add_table(&mut self, name: &str) -> &mut TableSchema {
        let id = self.allocate_table_id();
        let table = TableSchema { id, name: name.to_owned(), ..TableSchema::default() };
        Arc::make_mut(self.tables.entry(id).or_insert(Arc::new(table)))
    }

    /// Adds an index for each foreign key that has none, and drops the implicit indexes that no
    /// foreign key needs.
    pub fn update_implicit_indexes(&mut self) {
        for table in self.tables.values_mut() {
            let mut updated = TableSchema::clone(table);
            updated.indexes.retain(|index| !index.is_implicit);
            for foreign_key in &table.foreign_keys {
                if updated.find_prefix_path(&foreign_key.columns).is_some() {
                    continue;
                }
                let mut previous = table.indexes.iter().filter(|index| index.is_implicit);
                let index = match previous.find(|index| index.columns == foreign_key.columns) {
                    Some(index) => index.clone(),
                    None => {
                        let (id, columns) =
                            (updated.allocate_index_id(), foreign_key.columns.clone());
                        let name = format!("anabranch_index_{}_{id}", table.id);
                        Index { id, name, columns, is_unique: false, is_implicit: true }
                    }
                };
                updated.indexes.push(index);
            }
            updated.indexes.sort_by_key(|index| index.id);
            if updated != **table {
                *table = Arc::new(updated);
            }
        }
    }
}

impl TableSchema {
    /// Returns the position of the column with the ID `id`.
    #[inline]
    pub fn get_column_index(&self, id: ColumnId) -> Option<usize> {
        match self.columns.get(id.0 as usize) {
            Some(column) if column.id == id => Some(id.0 as usize),
            _ => self.columns.iter().position(|column| column.id == id),
        }
    }

    /// Returns the positions of `columns`.
    ///
    /// # Panics
    /// If one is not a column of this table. A valid schema has no such reference.
    #[inline]
    pub fn get_column_indexes(&self, columns: &[ColumnId]) -> impl Iterator<Item = usize> {
        columns.iter().map(|&id| self.get_column_index(id).expect("the table has the column"))
    }

    /// Returns the names of `columns`, which must be columns of this table.
    pub fn get_column_names(&self, columns: &[ColumnId]) -> Vec<String> {
        self.get_column_indexes(columns).map(|index| self.columns[index].name.clone()).collect()
    }

    /// Returns the column with the ID `id`.
    pub fn get_column(&self, id: ColumnId) -> Option<&Column> {
        self.get_column_index(id).map(|index| &self.columns[index])
    }

    /// Returns the position of the column named `name`.
    pub fn find_column_index(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name))
    }

    /// Returns the columns that statements and files can name, with their positions.
    pub fn list_visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_hidden)
    }

    /// Like [`Self::find_column_index`], but omits the hidden key column.
    pub fn find_visible_column_index(&self, name: &str) -> Option<usize> {
        self.find_column_index(name).filter(|&index| !self.columns[index].is_hidden)
    }

    /// Returns the position of the content key column, if there is one.
    pub fn get_content_key_index(&self) -> Option<usize> {
        self.get_column_index(self.content_key.as_ref()?.column)
    }

    /// Returns whether the column at `column_index` is the content key.
    pub fn is_content_key(&self, column_index: usize) -> bool {
        self.get_content_key_index() == Some(column_index)
    }

    /// Returns whether the column at `column_index` is part of the primary key.
    #[inline]
    pub fn is_key_column(&self, column_index: usize) -> bool {
        self.primary_key.contains(&self.columns[column_index].id)
    }

    /// Returns the position of the hidden key column, if the table was declared without a key.
    pub fn get_hidden_key_index(&self) -> Option<usize> {
        let index = self.get_column_index(*self.primary_key.first()?)?;
        self.columns[index].is_hidden.then_some(index)
    }

    /// Returns how a migration derives keys for the rows that it inserts: by the content key, or
    /// for a hidden key from all other columns and an ordinal.
    pub fn get_migration_content_key(&self) -> Option<ContentKey> {
        self.content_key.clone().or_else(|| {
            let column = self.columns[self.get_hidden_key_index()?].id;
            let source_columns = self.columns.iter().map(|c| c.id).filter(|&id| id != column);
            let (source_columns, on_duplicate) = (source_columns.collect(), DuplicateRule::Keep);
            Some(ContentKey { column, source_columns, ordered_by: None, on_duplicate })
        })
    }

    /// Returns the index with the ID `id`.
    pub fn get_index(&self, id: IndexId) -> Result<&Index> {
        let index = self.indexes.iter().find(|index| index.id == id);
        index.ok_or_else(|| TableError::UnknownIndex { table: self.name.clone(), index: id })
    }

    /// Returns the IDs of all the indexes.
    pub fn list_index_ids(&self) -> Vec<IndexId> {
        self.indexes.iter().map(|index| index.id).collect()
    }

    /// Returns whether the table declares a unique index or a foreign key.
    pub fn has_key_constraints(&self) -> bool {
        !self.foreign_keys.is_empty() || self.indexes.iter().any(|index| index.is_unique)
    }

    /// Returns the names of the CHECK constraints and foreign keys. A UNIQUE constraint is an index.
    pub fn list_constraint_names(&self) -> impl Iterator<Item = &str> {
        let check_names = self.checks.iter().map(|check| check.name.as_str());
        check_names.chain(self.foreign_keys.iter().map(|key| key.name.as_str()))
    }

    /// Returns a tree whose leading columns are `columns` in any order, with their order there.
    pub fn find_prefix_path(&self, columns: &[ColumnId]) -> Option<(AccessPath, &[ColumnId])> {
        let indexes = self.indexes.iter().map(|i| (AccessPath::Index(i.id), &i.columns));
        std::iter::once((AccessPath::PrimaryKey, &self.primary_key))
            .chain(indexes)
            .filter_map(|(path, path_columns)| Some((path, path_columns.get(..columns.len())?)))
            .find(|(_, prefix)| is_permutation(prefix, columns))
    }

    /// Returns whether `columns`, in any order, are the primary key or a unique index.
    pub fn is_unique_key(&self, columns: &[ColumnId]) -> bool {
        let mut unique_indexes = self.indexes.iter().filter(|index| index.is_unique);
        is_permutation(&self.primary_key, columns)
            || unique_indexes.any(|index| is_permutation(&index.columns, columns))
    }

    /// Returns an unused column ID.
    pub fn allocate_column_id(&mut self) -> ColumnId {
        self.next_column_id.0 += 1;
        ColumnId(self.next_column_id.0 - 1)
    }

    /// Returns an unused index ID.
    pub fn allocate_index_id(&mut self) -> IndexId {
        self.next_index_id.0 += 1;
        IndexId(self.next_index_id.0 - 1)
    }

    /// Appends a nullable column under a new ID, and returns it for editing. A content key with
    /// [`DuplicateRule::Keep`] is extended to cover it.
    pub fn add_column(&mut self, name: &str, column_type: ColumnType) -> &mut Column {
        let id = self.allocate_column_id();
        if let Some(key) = &mut self.content_key
            && key.on_duplicate == DuplicateRule::Keep
        {
            key.source_columns.push(id);
        }
        self.columns.push_mut(Column {
            id,
            name: name.to_owned(),
            column_type,
            is_nullable: true,
            default: None,
            absent_value: Value::Null,
            merge_rule: None,
            is_hidden: false,
        })
    }

    /// Makes `columns` the primary key, and NOT NULL.
    pub fn set_primary_key(&mut self, columns: Vec<ColumnId>) {
        let key_columns = self.columns.iter_mut().filter(|column| columns.contains(&column.id));
        key_columns.for_each(|column| column.is_nullable = false);
        self.primary_key = columns;
    }

    /// Appends a hidden UUID column and makes it the primary key.
    pub fn add_hidden_key(&mut self) {
        let column = self.add_column(HIDDEN_KEY_NAME, ColumnType::Uuid);
        column.is_hidden = true;
        let id = column.id;
        self.set_primary_key(vec![id]);
    }

    /// Adds an index under a new ID.
    pub fn add_index(&mut self, name: &str, columns: Vec<ColumnId>, is_unique: bool) -> IndexId {
        let (id, name) = (self.allocate_index_id(), name.to_owned());
        self.indexes.push(Index { id, name, columns, is_unique, is_implicit: false });
        id
    }
}

/// Returns whether two lists of distinct columns have the same members.
pub(crate) fn is_permutation(left: &[ColumnId], right: &[ColumnId]) -> bool {
    left.len() == right.len() && right.iter().all(|column| left.contains(column))
}
