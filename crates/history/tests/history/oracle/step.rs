//! The statements of generated migrations, and their SQL text.

use anabranch_table::{DuplicateRule, MergeRule};
use itertools::Itertools;

use super::schema::{Column, ColumnNumber, Constraint, Schema, Table, TableNumber, format_rule};

/// An integer expression over one row. `other` is a table other than that row's.
#[derive(Clone, Copy, Debug)]
pub enum Expression {
    Constant(i64),
    Column(ColumnNumber),
    Sum(ColumnNumber, ColumnNumber),
    /// The `column` of the row of `other` whose `id` equals the row's `reference`.
    Lookup {
        reference: ColumnNumber,
        other: TableNumber,
        column: ColumnNumber,
    },
    /// The number of rows of `other` whose `reference` equals the row's `id`.
    Count {
        other: TableNumber,
        reference: ColumnNumber,
    },
    /// The greatest `column` among those rows, or 0.
    Maximum {
        other: TableNumber,
        reference: ColumnNumber,
        column: ColumnNumber,
    },
    /// The number of all rows of `other`. The engine recomputes a step that has this.
    Total {
        other: TableNumber,
    },
}

/// Selects the rows for which the expression has the value, or every row.
pub type Condition = Option<(Expression, i64)>;

/// One statement on one table.
#[derive(Clone, Debug)]
pub enum Step {
    CreateTable(Table),
    DropTable,
    RenameTable(String),
    AddColumn(ColumnNumber, Column),
    DropColumn(ColumnNumber),
    RenameColumn(ColumnNumber, String),
    SetMergeRule(ColumnNumber, Option<MergeRule>),
    SetNotNull(ColumnNumber),
    AddConstraint(Constraint),
    Update(ColumnNumber, Expression, Condition),
    Delete(Condition),
    /// For each list of expressions, inserts one row for each selected row of `source`.
    Insert {
        source: TableNumber,
        selections: Vec<Vec<Expression>>,
        condition: Condition,
    },
    /// Inserts each non-NULL value of `column` in `source`, with its number of rows.
    InsertCounts {
        source: TableNumber,
        column: ColumnNumber,
    },
    SetPrimaryKey(Vec<ColumnNumber>),
    Rekey(Vec<ColumnNumber>, DuplicateRule),
}

impl Expression {
    pub fn find_other_table(self) -> Option<TableNumber> {
        match self {
            Self::Lookup { other, .. }
            | Self::Count { other, .. }
            | Self::Maximum { other, .. }
            | Self::Total { other } => Some(other),
            Self::Constant(_) | Self::Column(_) | Self::Sum(..) => None,
        }
    }

    /// Returns the columns other than `id` that the expression reads for a row of `table`.
    pub fn list_read_columns(self, table: TableNumber) -> Vec<(TableNumber, ColumnNumber)> {
        match self {
            Self::Constant(_) | Self::Total { .. } => Vec::new(),
            Self::Column(column) => vec![(table, column)],
            Self::Sum(left, right) => vec![(table, left), (table, right)],
            Self::Lookup { reference, other, column } => vec![(table, reference), (other, column)],
            Self::Count { other, reference } => vec![(other, reference)],
            Self::Maximum { other, reference, column } => vec![(other, reference), (other, column)],
        }
    }

    fn format_sql(self, table: &Table, schema: &Schema) -> String {
        let qualify = |table: &Table, column| format!("{}.{}", table.name, table.get_name(column));
        let select = |result: String, other: &Table, other_column, column| {
            let (left, right) = (qualify(other, other_column), qualify(table, column));
            format!("(SELECT {result} FROM {} WHERE {left} = {right})", other.name)
        };
        match self {
            Self::Constant(value) => value.to_string(),
            Self::Column(column) => qualify(table, column),
            Self::Sum(left, right) => {
                format!("{} + {}", qualify(table, left), qualify(table, right))
            }
            Self::Lookup { reference, other, column } => {
                select(qualify(&schema[&other], column), &schema[&other], 0, reference)
            }
            Self::Count { other, reference } => {
                select("count(*)".into(), &schema[&other], reference, 0)
            }
            Self::Maximum { other, reference, column } => {
                let result = format!("coalesce(max({}), 0)", qualify(&schema[&other], column));
                select(result, &schema[&other], reference, 0)
            }
            Self::Total { other } => format!("(SELECT count(*) FROM {})", schema[&other].name),
        }
    }
}

fn format_condition(condition: Condition, table: &Table, schema: &Schema) -> String {
    condition.map_or(String::new(), |(expression, value)| {
        format!(" WHERE {} = {value}", expression.format_sql(table, schema))
    })
}

impl Step {
    pub fn list_expressions(&self) -> Vec<Expression> {
        let (results, condition) = match self {
            Self::Update(_, expression, condition) => (vec![*expression], *condition),
            Self::Delete(condition) => (Vec::new(), *condition),
            Self::Insert { selections, condition, .. } => (selections.concat(), *condition),
            _ => (Vec::new(), None),
        };
        results.into_iter().chain(condition.map(|(expression, _)| expression)).collect()
    }

    /// Returns the columns on which the step, for the table `number`, makes other cells depend.
    pub fn list_read_columns(&self, number: TableNumber) -> Vec<(TableNumber, ColumnNumber)> {
        let table = match self {
            Self::InsertCounts { source, column } => return vec![(*source, *column)],
            Self::SetPrimaryKey(columns) | Self::Rekey(columns, _) => {
                return columns.iter().map(|&column| (number, column)).collect();
            }
            Self::Insert { source, .. } => *source,
            _ => number,
        };
        // A conditional update copies the column's value in the rows that it does not select.
        let copied =
            if let Self::Update(column, _, Some(_)) = self { Some((table, *column)) } else { None };
        let expressions = self.list_expressions().into_iter();
        expressions.flat_map(|it| it.list_read_columns(table)).chain(copied).collect()
    }

    /// Returns the statement for the table `number`. `schema` is the schema before it.
    pub fn format_sql(&self, number: TableNumber, schema: &Schema) -> String {
        let table = if let Self::CreateTable(table) = self { table } else { &schema[&number] };
        let name = &table.name;
        let alter = |alteration: String| format!("ALTER TABLE {name} {alteration}");
        let alter_column = |column, alteration: &str| {
            alter(format!("ALTER {} {alteration}", table.get_name(column)))
        };
        match *self {
            Self::CreateTable(_) => {
                let columns = table.columns.values().map(Column::format_definition);
                let key = format!("PRIMARY KEY ({})", table.format_names(&table.key));
                let constraints =
                    table.constraints.iter().map(|c| c.format_definition(table, schema));
                format!(
                    "CREATE TABLE {name} ({})",
                    columns.chain([key]).chain(constraints).join(", ")
                )
            }
            Self::DropTable => format!("DROP TABLE {name}"),
            Self::RenameTable(ref name) => alter(format!("RENAME TO {name}")),
            Self::AddColumn(_, ref column) => alter(format!("ADD {}", column.format_definition())),
            Self::DropColumn(column) => alter(format!("DROP COLUMN {}", table.get_name(column))),
            Self::RenameColumn(column, ref name) => {
                alter(format!("RENAME COLUMN {} TO {name}", table.get_name(column)))
            }
            Self::SetMergeRule(column, rule) => {
                alter_column(column, &rule.map_or("DROP MERGE".into(), format_rule))
            }
            Self::SetNotNull(column) => alter_column(column, "SET NOT NULL"),
            Self::AddConstraint(constraint) => {
                alter(format!("ADD {}", constraint.format_definition(table, schema)))
            }
            Self::Update(column, expression, condition) => format!(
                "UPDATE {name} SET {} = {}{}",
                table.get_name(column),
                expression.format_sql(table, schema),
                format_condition(condition, table, schema)
            ),
            Self::Delete(condition) => {
                format!("DELETE FROM {name}{}", format_condition(condition, table, schema))
            }
            Self::Insert { source, ref selections, condition } => {
                let source = &schema[&source];
                let format_select = |selection: &Vec<Expression>| {
                    let results = selection.iter().map(|e| e.format_sql(source, schema)).join(", ");
                    let condition = format_condition(condition, source, schema);
                    format!("SELECT {results} FROM {}{condition}", source.name)
                };
                format!(
                    "INSERT INTO {name} {}",
                    selections.iter().map(format_select).join(" UNION ALL ")
                )
            }
            Self::InsertCounts { source, column } => {
                let (source, column) = (&schema[&source].name, schema[&source].get_name(column));
                format!(
                    "INSERT INTO {name} SELECT {column}, count(*) FROM {source} \
                     WHERE {column} IS NOT NULL GROUP BY {column}"
                )
            }
            Self::SetPrimaryKey(ref key) => {
                alter(format!("SET PRIMARY KEY ({})", table.format_names(key)))
            }
            Self::Rekey(_, DuplicateRule::Keep) => alter("REKEY id ON DUPLICATE KEEP".into()),
            Self::Rekey(ref columns, rule) => alter(format!(
                "REKEY id FROM ({}) ON DUPLICATE {rule:?}",
                table.format_names(columns)
            )),
        }
    }
}
