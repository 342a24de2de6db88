//! The syntax of DDL statements. Names are unquoted; expressions and queries stay SQL text.

mod parser;

use anabranch_frontend::{is_keyword, quote_identifier};
use anabranch_table::{ColumnType, DuplicateRule, ForeignKeyAction, MergeRule, View};
pub(crate) use parser::parse_ddl;

#[derive(Debug)]
pub(crate) enum Ddl {
    CreateTable(TableDefinition),
    CreateIndex(IndexDefinition),
    CreateView { view: View, if_not_exists: bool, replaces: bool },
    Drop { kind: ObjectKind, name: String, if_exists: bool },
    AlterTable { table: String, alterations: Vec<Alteration> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ObjectKind {
    Table,
    Index,
    View,
}

#[derive(Debug)]
pub(crate) struct TableDefinition {
    pub name: String,
    pub if_not_exists: bool,
    pub is_local: bool,
    pub columns: Vec<ColumnDefinition>,
    /// Table constraints, and column constraints in their table form.
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub(crate) struct IndexDefinition {
    pub name: String,
    pub if_not_exists: bool,
    pub table: String,
    pub columns: Vec<String>,
    pub is_unique: bool,
}

#[derive(Debug)]
pub(crate) struct ColumnDefinition {
    pub name: String,
    pub column_type: ColumnType,
    pub is_nullable: bool,
    pub default: Option<String>,
    pub merge_rule: Option<MergeRule>,
}

#[derive(Debug)]
pub(crate) struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
}

#[derive(Debug)]
pub(crate) enum ConstraintKind {
    PrimaryKey(Vec<String>),
    ContentKey(ContentKeyDefinition),
    Unique(Vec<String>),
    Check(String),
    ForeignKey(ForeignKeyDefinition),
}

#[derive(Debug)]
pub(crate) struct ContentKeyDefinition {
    pub column: String,
    /// `None` stands for every other column.
    pub sources: Option<Vec<String>>,
    pub ordered_by: Option<String>,
    pub on_duplicate: DuplicateRule,
}

#[derive(Debug)]
pub(crate) struct ForeignKeyDefinition {
    pub columns: Vec<String>,
    pub parent: String,
    /// `None` stands for the primary key.
    pub parent_columns: Option<Vec<String>>,
    pub on_delete: ForeignKeyAction,
    pub on_update: ForeignKeyAction,
}

#[derive(Debug)]
pub(crate) enum Alteration {
    AddColumn { column: ColumnDefinition, constraints: Vec<Constraint>, if_not_exists: bool },
    DropColumn { column: String, if_exists: bool },
    RenameColumn { column: String, new_name: String },
    RenameTable(String),
    AddConstraint(Constraint),
    DropConstraint { name: String, if_exists: bool },
    SetPrimaryKey(Vec<String>),
    Rekey(ContentKeyDefinition),
    AlterColumn { column: String, change: ColumnChange },
}

#[derive(Debug)]
pub(crate) enum ColumnChange {
    Type { column_type: ColumnType, using: Option<String> },
    Default(Option<String>),
    Nullable(bool),
    Merge(Option<MergeRule>),
}

/// Returns `name` for SQL that users read, quoted only if necessary.
pub fn format_identifier(name: &str) -> String {
    let is_word = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        && name.starts_with(|first: char| !first.is_ascii_digit());
    if is_word && !is_keyword(name) { name.to_owned() } else { quote_identifier(name) }
}
