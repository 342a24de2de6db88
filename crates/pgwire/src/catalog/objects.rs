//! A schema as PostgreSQL's catalog describes it. OIDs are stable within one schema version.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_sql::{describe_views, quote_identifier, strip_marker, tokenize};
use anabranch_table::{
    ChainHash, ColumnId, ColumnType, ForeignKey, ForeignKeyAction, Schema, TableId, TableSchema,
};
use itertools::Itertools;

use crate::values::WireType;

/// PostgreSQL's first OID of a user's object.
const FIRST_OID: i64 = 16_384;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RelationKind {
    Table,
    View,
    Index,
}

#[derive(Clone)]
pub(super) struct Relation {
    pub oid: i64,
    pub name: String,
    pub kind: RelationKind,
    pub column_count: i64,
    pub check_count: i64,
    /// The query of a view.
    pub definition: Option<String>,
}

#[derive(Clone)]
pub(super) struct Attribute {
    pub relation: Arc<Relation>,
    /// The position among the visible columns, from 1.
    pub number: i64,
    pub name: String,
    pub wire_type: WireType,
    pub is_nullable: bool,
    pub default: Option<String>,
}

#[derive(Clone)]
pub(super) struct Index {
    pub relation: Arc<Relation>,
    pub table: Arc<Relation>,
    pub is_primary: bool,
    pub is_unique: bool,
    /// The [number](Attribute::number) of each column in `table`.
    pub column_numbers: Vec<i64>,
    pub definition: String,
}

#[derive(Clone)]
pub(super) struct Constraint {
    pub oid: i64,
    pub name: String,
    pub table: Arc<Relation>,
    /// The value of `pg_constraint.contype`.
    pub code: &'static str,
    /// The keywords that declare such a constraint.
    pub keywords: &'static str,
    pub column_names: Vec<String>,
    pub definition: String,
    /// The index of a key, or 0.
    pub index_oid: i64,
    /// The parent table of a foreign key, or 0.
    pub parent_oid: i64,
    /// The [numbers](Attribute::number) of the columns, and of those that a foreign key refers to.
    pub column_numbers: Vec<i64>,
    pub parent_column_numbers: Vec<i64>,
    /// The actions of a foreign key.
    pub on_update: Option<ForeignKeyAction>,
    pub on_delete: Option<ForeignKeyAction>,
}

#[derive(Default)]
pub(super) struct Catalog {
    pub chain_hash: ChainHash,
    pub relations: Vec<Arc<Relation>>,
    pub attributes: Vec<Attribute>,
    pub indexes: Vec<Index>,
    pub constraints: Vec<Constraint>,
}

/// The name, the type, whether it is nullable, and the default.
type ColumnDefinition = (String, ColumnType, bool, Option<String>);

impl Catalog {
    pub fn new(schema: &Arc<Schema>) -> Self {
        let mut catalog = Self { chain_hash: schema.chain_hash, ..Self::default() };
        let mut tables = BTreeMap::new();
        for table in schema.tables.values() {
            let visible = table.list_visible_columns().map(|(_, column)| column.id);
            let columns = list_columns(table, &visible.collect_vec());
            let relation = Relation {
                check_count: table.checks.len() as i64,
                ..catalog.create_relation(&table.name, RelationKind::Table)
            };
            tables.insert(table.id, catalog.add_relation(relation, columns));
        }
        for (view, columns) in schema.views.iter().zip(describe_views(schema, &schema.views)) {
            let definition = Some(strip_marker(&view.query).to_owned());
            let relation =
                Relation { definition, ..catalog.create_relation(&view.name, RelationKind::View) };
            // Migrations keep every view valid.
            let columns = columns.unwrap_or_default().into_iter().map(|column| {
                (column.name, column.column_type.unwrap_or(ColumnType::Text), true, None)
            });
            catalog.add_relation(relation, columns.collect());
        }
        for table in schema.tables.values() {
            catalog.add_constraints(schema, table, &tables);
        }
        catalog
    }

    pub fn list_relations(&self, kinds: &[RelationKind]) -> Vec<Arc<Relation>> {
        self.relations.iter().filter(|relation| kinds.contains(&relation.kind)).cloned().collect()
    }

    fn get_next_oid(&self) -> i64 {
        FIRST_OID + (self.relations.len() + self.constraints.len()) as i64
    }

    fn create_relation(&self, name: &str, kind: RelationKind) -> Relation {
        let (oid, name) = (self.get_next_oid(), name.to_owned());
        Relation { oid, name, kind, column_count: 0, check_count: 0, definition: None }
    }

    fn add_relation(
        &mut self,
        relation: Relation,
        columns: Vec<ColumnDefinition>,
    ) -> Arc<Relation> {
        let relation = Arc::new(Relation { column_count: columns.len() as i64, ..relation });
        for (number, (name, column_type, is_nullable, default)) in (1..).zip(columns) {
            let (relation, wire_type) =
                (Arc::clone(&relation), WireType::from_column_type(column_type));
            self.attributes.push(Attribute {
                relation,
                number,
                name,
                wire_type,
                is_nullable,
                default,
            });
        }
        self.relations.push(Arc::clone(&relation));
        relation
    }

    fn add_constraints(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        tables: &BTreeMap<TableId, Arc<Relation>>,
    ) {
        let owner = &tables[&table.id];
        if table.get_hidden_key_index().is_none() {
            let name = format!("{}_pkey", table.name);
            self.add_index(owner, &name, list_columns(table, &table.primary_key), true, true);
        }
        // PostgreSQL has no index for a foreign key, so a tool would propose to drop it.
        for index in table.indexes.iter().filter(|index| !index.is_implicit) {
            let columns = list_columns(table, &index.columns);
            self.add_index(owner, &index.name, columns, false, index.is_unique);
        }
        for check in &table.checks {
            let tokens = tokenize(&check.expression).unwrap_or_default();
            let is_named = |name: &&str| {
                tokens
                    .iter()
                    .any(|it| it.get_identifier().is_some_and(|it| it.eq_ignore_ascii_case(name)))
            };
            let names = table
                .list_visible_columns()
                .map(|(_, it)| &*it.name)
                .filter(is_named)
                .map(str::to_owned);
            let column_numbers = self.list_column_numbers(owner, &names.collect_vec());
            let constraint = Constraint {
                column_numbers,
                ..self.create_constraint(owner, &check.name, "c", "CHECK", Vec::new())
            };
            let definition = format!("CHECK ({})", strip_marker(&check.expression));
            self.constraints.push(Constraint { definition, ..constraint });
        }
        for key in &table.foreign_keys {
            let names = table.get_column_names(&key.columns);
            let mut constraint =
                self.create_constraint(owner, &key.name, "f", "FOREIGN KEY", names);
            constraint.definition += &format_reference(&schema.tables[&key.parent_table], key);
            let (parent, names) = (
                &tables[&key.parent_table],
                schema.tables[&key.parent_table].get_column_names(&key.parent_columns),
            );
            let parent_column_numbers = self.list_column_numbers(parent, &names);
            self.constraints.push(Constraint {
                parent_oid: parent.oid,
                parent_column_numbers,
                on_update: Some(key.on_update),
                on_delete: Some(key.on_delete),
                ..constraint
            });
        }
    }

    fn add_index(
        &mut self,
        table: &Arc<Relation>,
        name: &str,
        columns: Vec<ColumnDefinition>,
        is_primary: bool,
        is_unique: bool,
    ) {
        let column_names = columns.iter().map(|column| column.0.clone()).collect_vec();
        let relation = self.add_relation(self.create_relation(name, RelationKind::Index), columns);
        let definition = format!(
            "CREATE {}INDEX {} ON public.{} USING btree ({})",
            if is_unique { "UNIQUE " } else { "" },
            format_name(name),
            format_name(&table.name),
            format_names(&column_names),
        );
        let column_numbers = self.list_column_numbers(table, &column_names);
        if is_unique {
            let (code, keywords) = if is_primary { ("p", "PRIMARY KEY") } else { ("u", "UNIQUE") };
            let constraint = self.create_constraint(table, name, code, keywords, column_names);
            self.constraints.push(Constraint { index_oid: relation.oid, ..constraint });
        }
        let table = Arc::clone(table);
        self.indexes.push(Index {
            relation,
            table,
            is_primary,
            is_unique,
            column_numbers,
            definition,
        });
    }

    fn list_column_numbers(&self, table: &Relation, names: &[String]) -> Vec<i64> {
        let start = self.attributes.partition_point(|column| column.relation.oid < table.oid);
        let columns = &self.attributes[start..][..table.column_count as usize];
        names
            .iter()
            .filter_map(|name| Some(columns.iter().find(|it| it.name == *name)?.number))
            .collect()
    }

    fn create_constraint(
        &self,
        table: &Arc<Relation>,
        name: &str,
        code: &'static str,
        keywords: &'static str,
        column_names: Vec<String>,
    ) -> Constraint {
        Constraint {
            oid: self.get_next_oid(),
            name: name.to_owned(),
            table: Arc::clone(table),
            code,
            keywords,
            definition: format!("{keywords} ({})", format_names(&column_names)),
            column_numbers: self.list_column_numbers(table, &column_names),
            parent_column_numbers: Vec::new(),
            column_names,
            index_oid: 0,
            parent_oid: 0,
            on_update: None,
            on_delete: None,
        }
    }
}

fn list_columns(table: &TableSchema, ids: &[ColumnId]) -> Vec<ColumnDefinition> {
    let columns = ids.iter().filter_map(|id| table.get_column(*id));
    columns
        .map(|column| {
            (
                column.name.clone(),
                column.column_type,
                column.is_nullable,
                column.default.as_deref().map(|it| strip_marker(it).to_owned()),
            )
        })
        .collect()
}

fn format_reference(parent: &TableSchema, key: &ForeignKey) -> String {
    let columns = format_names(&parent.get_column_names(&key.parent_columns));
    let mut text = format!(" REFERENCES {}({columns})", format_name(&parent.name));
    text += &key.on_update.format_clause("UPDATE");
    text += &key.on_delete.format_clause("DELETE");
    text
}

pub(super) fn format_name(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain { name.to_owned() } else { quote_identifier(name) }
}

fn format_names(names: &[String]) -> String {
    names.iter().map(|name| format_name(name)).join(", ")
}
