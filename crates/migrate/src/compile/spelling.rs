//! Refuses a statement whose rows depend on the case of words or on whitespace, which the chain hash ignores.

use std::sync::Arc;

use anabranch_frontend::{
    Action, Catalog, Lexer, Mutation, Query, TokenKind, has_equal_rows, print_query,
    resolve_statement, tokenize,
};

use crate::{MigrateError, Result};

/// Fails if `mutation`, which is the resolved `sql`, turns a name into a JSON key that another spelling
/// of `sql` with the same hash would change.
pub(super) fn check_spelling(catalog: &Catalog<'_>, sql: &str, mutation: &Mutation) -> Result<()> {
    let tokens = tokenize(sql)?;
    let is_row_function =
        |name: &str| ROW_FUNCTIONS.iter().any(|function| name.eq_ignore_ascii_case(function));
    if !tokens.iter().any(|token| is_row_function(token.text)) {
        return Ok(());
    }
    // A result without a name is named by its text, so the comment exposes it.
    let mut respelled = String::new();
    for token in &tokens {
        match token.kind {
            TokenKind::Word => respelled += &token.text.to_ascii_lowercase(),
            _ => respelled += token.text,
        }
        respelled += " /**/ ";
    }
    if !has_same_rows(catalog, &respelled, mutation, has_equal_rows)? {
        return Err(MigrateError::nondeterministic(
            "a JSON key comes from an unquoted name with capitals or from an unnamed result, whose spelling the \
             migration's hash ignores",
            "name each result of the row in lower case or in double quotes, or use json_build_object",
        ));
    }
    // The schema does not record whether the definition of a column has quoted its name.
    let mut schema = catalog.schema.clone();
    let columns = schema.tables.values_mut().flat_map(|table| &mut Arc::make_mut(table).columns);
    columns.for_each(|column| column.name.make_ascii_lowercase());
    let catalog = Catalog { schema: &schema, view_cache: None, ..*catalog };
    if !has_same_rows(&catalog, sql, mutation, |left, right| {
        list_strings(left) == list_strings(right)
    })? {
        return Err(MigrateError::nondeterministic(
            "a JSON key comes from the name of a column with capitals, whose case the migration's hash can ignore",
            "select that column with an alias in double quotes, or use json_build_object",
        ));
    }
    Ok(())
}

/// Returns the string literals of `query`, which include the keys of its JSON objects.
fn list_strings(query: &Query) -> Vec<String> {
    let sql = print_query(query).sql;
    Lexer::new(&sql).flatten().filter_map(|token| token.get_string().map(String::from)).collect()
}

/// Returns whether each query of `sql`, resolved in `catalog`, `is_equal` to that of `mutation`.
fn has_same_rows(
    catalog: &Catalog<'_>,
    sql: &str,
    mutation: &Mutation,
    is_equal: fn(&Query, &Query) -> bool,
) -> Result<bool> {
    let Action::Mutation(other) = resolve_statement(catalog, sql, &[])?.action else {
        return Ok(false);
    };
    let updates = mutation.upserts.iter().zip(&other.upserts);
    let updates =
        updates.filter_map(|(left, right)| left.update.as_ref().zip(right.update.as_ref()));
    let mut queries = updates.chain([(&mutation.selection, &other.selection)]);
    Ok(queries.all(|(left, right)| is_equal(left, right)))
}

/// The functions that accept the name of a FROM item.
const ROW_FUNCTIONS: [&str; 5] = ["json_agg", "jsonb_agg", "row_to_json", "to_json", "to_jsonb"];
