//! `schema`: the definitions of tables and views, as SQL.

use anabranch_migrate::format_identifier;
use anabranch_sql::SqlError;
use anabranch_sql::strip_marker;
use anabranch_table::{
    Column, ColumnId, ContentKey, DuplicateRule, ForeignKey, Schema, TableSchema, View,
};
use itertools::Itertools;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  anabranch schema
  anabranch schema issues --as-of origin/main";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The table or view [default: all]
    name: Option<String>,
    /// Read the schema of this commit or branch
    #[arg(long, value_name = "REVISION")]
    as_of: Option<String>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (_, snapshot) = context.open_repository()?.read_snapshot(arguments.as_of.as_deref())?;
    print_definitions(&snapshot.schema, &arguments.name.unwrap_or_default(), &mut context.output)
}

/// Prints the definition of the table or view `name`, or of all of them if `name` is empty.
pub fn print_definitions(schema: &Schema, name: &str, output: &mut Output) -> Result<()> {
    let mut definitions = Vec::new();
    for name in if name.is_empty() { list_names(schema) } else { vec![name] } {
        let sql = match (schema.find_table(name), schema.find_view(name)) {
            (Some(table), _) => format_table(schema, table),
            (None, Some(view)) => format_view(view),
            (None, None) => return Err(SqlError::UnknownTable(name.to_owned()).into()),
        };
        sql.lines().try_for_each(|line| output.print_line(line))?;
        definitions.push(json!({ "name": name, "sql": sql }));
    }
    output.print_json(json!({ "schema_version": schema.version, "definitions": definitions }))
}

/// Returns the names of the tables and views, in order.
pub fn list_names(schema: &Schema) -> Vec<&str> {
    let tables = schema.tables.values().map(|table| table.name.as_str());
    tables.chain(schema.views.iter().map(|view| view.name.as_str())).sorted().collect()
}

fn format_columns(table: &TableSchema, columns: &[ColumnId]) -> String {
    table.get_column_names(columns).iter().map(|name| format_identifier(name)).join(", ")
}

fn format_view(view: &View) -> String {
    let columns = view.column_names.iter().map(|name| format_identifier(name)).join(", ");
    let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
    format!(
        "CREATE VIEW {}{columns} AS {};",
        format_identifier(&view.name),
        strip_marker(&view.query)
    )
}

fn format_table(schema: &Schema, table: &TableSchema) -> String {
    let mut items =
        table.list_visible_columns().map(|(_, column)| format_column(column)).collect_vec();
    if table.get_hidden_key_index().is_none() {
        items.push(format!("PRIMARY KEY ({})", format_columns(table, &table.primary_key)));
        items.extend(table.content_key.iter().map(|key| format_content_key(table, key)));
    }
    for check in &table.checks {
        items.push(format!(
            "CONSTRAINT {} CHECK ({})",
            format_identifier(&check.name),
            strip_marker(&check.expression)
        ));
    }
    items
        .extend(table.foreign_keys.iter().filter_map(|key| format_foreign_key(schema, table, key)));
    let (name, local) =
        (format_identifier(&table.name), if table.is_local { "LOCAL " } else { "" });
    let mut text = format!("CREATE {local}TABLE {name} (\n  {}\n);", items.join(",\n  "));
    for index in table.indexes.iter().filter(|index| !index.is_implicit) {
        let unique = if index.is_unique { "UNIQUE " } else { "" };
        let columns = format_columns(table, &index.columns);
        text += &format!(
            "\nCREATE {unique}INDEX {} ON {name} ({columns});",
            format_identifier(&index.name)
        );
    }
    text
}

fn format_column(column: &Column) -> String {
    let clauses = [
        Some(format!("{} {}", format_identifier(&column.name), column.column_type)),
        (!column.is_nullable).then(|| "NOT NULL".to_owned()),
        column.default.as_ref().map(|expression| format!("DEFAULT {}", strip_marker(expression))),
        column.merge_rule.map(|rule| format!("MERGE {rule:?}").to_uppercase()),
    ];
    clauses.into_iter().flatten().join(" ")
}

fn format_content_key(table: &TableSchema, key: &ContentKey) -> String {
    let order =
        key.ordered_by.map(|column| format!(" ORDERED BY {}", format_columns(table, &[column])));
    let rule = match key.on_duplicate {
        DuplicateRule::Fail => "",
        DuplicateRule::Collapse => " ON DUPLICATE COLLAPSE",
        DuplicateRule::Keep => " ON DUPLICATE KEEP",
    };
    let (column, sources) =
        (format_columns(table, &[key.column]), format_columns(table, &key.source_columns));
    format!("CONTENT KEY {column} FROM ({sources}){}{rule}", order.unwrap_or_default())
}

fn format_foreign_key(schema: &Schema, table: &TableSchema, key: &ForeignKey) -> Option<String> {
    let parent = schema.get_table(key.parent_table)?;
    let mut text = format!(
        "CONSTRAINT {} FOREIGN KEY ({}) REFERENCES {} ({})",
        format_identifier(&key.name),
        format_columns(table, &key.columns),
        format_identifier(&parent.name),
        format_columns(parent, &key.parent_columns)
    );
    text += &key.on_delete.format_clause("DELETE");
    text += &key.on_update.format_clause("UPDATE");
    Some(text)
}
