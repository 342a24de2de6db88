//! Refuses a statement whose rows depend on the case of words or on whitespace, which the chain hash ignores.

use anabranch_frontend::{
    Action, Catalog, Mutation, TokenKind, has_equal_rows, resolve_statement, tokenize,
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
    let has_same_rows = match resolve_statement(catalog, &respelled, &[])?.action {
        Action::Mutation(other) => {
            let updates = mutation.upserts.iter().zip(&other.upserts);
            let updates =
                updates.filter_map(|(left, right)| left.update.as_ref().zip(right.update.as_ref()));
            updates
                .chain([(&mutation.selection, &other.selection)])
                .all(|(left, right)| has_equal_rows(left, right))
        }
        Action::Query(_) => false,
    };
    match has_same_rows {
        true => Ok(()),
        false => Err(MigrateError::nondeterministic(
            "a JSON key comes from an unquoted name with capitals or from an unnamed result, whose spelling the \
             migration's hash ignores",
            "name each result of the row in lower case or in double quotes, or use json_build_object",
        )),
    }
}

/// The functions that accept the name of a FROM item.
const ROW_FUNCTIONS: [&str; 5] = ["json_agg", "jsonb_agg", "row_to_json", "to_json", "to_jsonb"];
