//! Rewrites a DML statement as the query that computes its writes.

use anabranch_table::TableSchema;

use crate::syntax::{TokenEdits, contains_phrase};
use crate::{
    Assignment, Dml, DmlAction, InsertSource, KEY_COLUMN, SqlError, Token, TokenReader,
    quote_identifier, split_list, tokenize, translate_dialect,
};

/// The query of a DML statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    /// For INSERT, a query that yields the value of each assigned column for each new row. For UPDATE
    /// and DELETE, it yields each matched row once: its encoded key, then those values.
    pub sql: String,
    /// The positions of the assigned columns in the table. For INSERT they include the omitted
    /// columns that have a default; all others are NULL or derived.
    pub assigned_columns: Vec<usize>,
}

impl Dml {
    /// Returns the query of this statement, whose target is `table`.
    pub fn to_select(&self, table: &TableSchema) -> Result<Selection, SqlError> {
        let (assignments, has_join) = match &self.action {
            DmlAction::Insert { columns, source, .. } => {
                return self.select_new_rows(table, columns.as_deref(), source);
            }
            DmlAction::Update { assignments, from, .. } => (&assignments[..], from.is_some()),
            DmlAction::Delete { .. } => (&[][..], false),
        };
        let (assigned_columns, expressions) = resolve_assignments(table, assignments)?;
        let key = format!("{}.{KEY_COLUMN}", quote_identifier(&self.alias));
        let list: String = expressions.iter().map(|expression| format!(", {expression}")).collect();
        // A join can match a row several times. As in SQLite, one arbitrary match supplies the values.
        let grouping = if has_join { format!(" GROUP BY {key}") } else { String::new() };
        let (from, filter) = (self.format_from(), self.format_filter());
        let sql = format!(
            "{} SELECT {key}{list} {from} {filter}{grouping} {}",
            self.with, self.order_and_limit
        );
        Ok(Selection { sql: sql.trim().to_owned(), assigned_columns })
    }

    /// Returns the FROM clause in which the expressions of an UPDATE or DELETE are evaluated.
    pub(super) fn format_from(&self) -> String {
        // The schema name keeps a common table expression from hiding the target.
        let target = format!(
            "FROM main.{} AS {}",
            quote_identifier(&self.table),
            quote_identifier(&self.alias)
        );
        match &self.action {
            DmlAction::Update { from: Some(from), .. } if can_join_directly(from) => {
                format!("{target}, {from}")
            }
            DmlAction::Update { from: Some(from), .. } => format!("{target}, ({from})"),
            _ => target,
        }
    }

    /// Returns the WHERE clause of an UPDATE or DELETE, or the empty string.
    pub(super) fn format_filter(&self) -> String {
        match &self.action {
            DmlAction::Update { filter: Some(filter), .. }
            | DmlAction::Delete { filter: Some(filter) } => format!("WHERE {filter}"),
            _ => String::new(),
        }
    }

    fn select_new_rows(
        &self,
        table: &TableSchema,
        names: Option<&[String]>,
        source: &InsertSource,
    ) -> Result<Selection, SqlError> {
        let mut assigned_columns = match (names, source) {
            (Some(_), InsertSource::DefaultValues) => {
                return Err(SqlError::Syntax("DEFAULT VALUES takes no column list".into()));
            }
            (Some(names), _) => resolve_columns(table, names)?,
            (None, _) => table.list_visible_columns().map(|(index, _)| index).collect(),
        };
        let mut query = match source {
            InsertSource::Select(query) => query.clone(),
            InsertSource::Values(values) => {
                replace_default_keywords(table, &assigned_columns, values)?
            }
            InsertSource::DefaultValues => {
                let defaults = assigned_columns.iter().map(|&index| format_default(table, index));
                format!("SELECT {}", defaults.collect::<Result<Vec<_>, _>>()?.join(", "))
            }
        };
        let mut defaults = String::new();
        for (index, column) in table.columns.iter().enumerate() {
            if column.default.is_some()
                && !table.is_content_key(index)
                && !assigned_columns.contains(&index)
            {
                assigned_columns.push(index);
                defaults += &format!(", {}", format_default(table, index)?);
            }
        }
        if !defaults.is_empty() || !self.with.is_empty() {
            query = format!("{} SELECT *{defaults} FROM ({query})", self.with).trim().to_owned();
        }
        Ok(Selection { sql: query, assigned_columns })
    }
}

/// Returns whether `from` keeps its meaning after the target and a comma. Parentheses are avoided
/// where possible, because they hide the target row from a table-valued function.
fn can_join_directly(from: &str) -> bool {
    tokenize(from)
        .is_ok_and(|tokens| !contains_phrase(&tokens, &["USING", "NATURAL", "RIGHT", "FULL"]))
}

/// Returns the default of a column in parentheses.
pub(super) fn format_default(table: &TableSchema, column_index: usize) -> Result<String, SqlError> {
    let default = table.columns[column_index]
        .default
        .as_deref()
        .filter(|_| !table.is_content_key(column_index));
    Ok(format!("({})", translate_dialect(default.unwrap_or("NULL"))?))
}

/// Returns the positions of the visible columns `names`, which must be distinct.
pub(super) fn resolve_columns(
    table: &TableSchema,
    names: &[impl AsRef<str>],
) -> Result<Vec<usize>, SqlError> {
    let mut indexes = Vec::new();
    for name in names.iter().map(AsRef::as_ref) {
        let index = table.find_visible_column_index(name);
        let index =
            index.ok_or_else(|| SqlError::UnknownColumn(format!("{}.{name}", table.name)))?;
        if indexes.contains(&index) {
            return Err(SqlError::Invalid(format!("column {name} is listed more than once")));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

/// Returns the position and the parenthesized expression of each assigned column. As in SQLite, the
/// last assignment to a column wins.
pub(super) fn resolve_assignments(
    table: &TableSchema,
    assignments: &[Assignment],
) -> Result<(Vec<usize>, Vec<String>), SqlError> {
    let (mut indexes, mut expressions) = (Vec::new(), Vec::new());
    for assignment in assignments {
        let index = resolve_columns(table, &[&assignment.column])?[0];
        let expression = match &assignment.expression {
            Some(expression) => format!("({expression})"),
            None => format_default(table, index)?,
        };
        match indexes.iter().position(|known| *known == index) {
            Some(position) => expressions[position] = expression,
            None => {
                indexes.push(index);
                expressions.push(expression);
            }
        }
    }
    Ok((indexes, expressions))
}

/// Passes each element of a VALUES list that is a single token to `visit`, with its position in its row.
pub(super) fn visit_single_token_values<'a>(
    values: &[Token<'a>],
    mut visit: impl FnMut(usize, &Token<'a>) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut reader = TokenReader::new(values);
    while reader.accept("VALUES") || reader.accept(",") {
        for (position, element) in split_list(reader.take_group()?).into_iter().enumerate() {
            if let [token] = element {
                visit(position, token)?;
            }
        }
    }
    Ok(())
}

fn replace_default_keywords(
    table: &TableSchema,
    columns: &[usize],
    values: &str,
) -> Result<String, SqlError> {
    let tokens = tokenize(values)?;
    let mut edits = TokenEdits::default();
    if tokens.iter().any(|token| token.is_keyword("DEFAULT")) {
        visit_single_token_values(&tokens, |position, token| {
            if token.is_keyword("DEFAULT") {
                // A surplus element stays in the row, so that the number of values is reported.
                let default = columns
                    .get(position)
                    .map_or(Ok("NULL".into()), |&index| format_default(table, index))?;
                edits.replace(
                    tokens.partition_point(|other| other.offset < token.offset),
                    1,
                    default,
                );
            }
            Ok(())
        })?;
    }
    Ok(edits.apply(values, &tokens))
}
