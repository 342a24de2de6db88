//! Renames a table or a column, also in the text of views and CHECK constraints.

use anabranch_frontend::{
    Catalog, SchemaObject, StatementError, TokenEdits, TokenKind, find_occurrences, print_query,
    quote_identifier, strip_marker, tokenize,
};
use anabranch_table::Schema;

use crate::ddl::format_identifier;
use crate::rules::Rules;
use crate::{MigrateError, Result};

/// Returns `previous` with `object` named `new_name`.
pub(super) fn rename_object(
    previous: &Schema,
    object: SchemaObject,
    new_name: &str,
    rules: &Rules,
) -> Result<Schema> {
    let mut schema = previous.clone();
    let table = schema.get_table_mut(object.table)?;
    let prefix = format_check_prefix(&table.name);
    let mut check_uses = Vec::new();
    let prefix_length = tokenize(&prefix)?.len();
    for check in &mut table.checks {
        let uses = find_uses(previous, &format!("{prefix}{}", check.expression), object)?;
        let indexes =
            uses.token_indexes.iter().filter_map(|index| index.checked_sub(prefix_length));
        check.expression = replace_names(&check.expression, indexes, object, new_name)?;
        check_uses.push(uses);
    }
    let name = object.column_index.map_or(&mut table.name, |index| &mut table.columns[index].name);
    let old_name = std::mem::replace(name, new_name.to_owned());
    schema.validate()?;

    // A column named `true` captures that keyword.
    let table = schema.require_table(object.table)?;
    for (check, expected) in table.checks.iter().zip(check_uses).filter(|_| rules.is_new) {
        let query = format_check_prefix(&table.name) + &check.expression;
        if find_uses(&schema, &query, object)? != expected {
            return Err(MigrateError::Unsupported {
                feature: format!(
                    "renaming {old_name} to {new_name} under constraint {} (its meaning would change)",
                    check.name
                ),
                hint: "drop the constraint, and add it again after the rename",
            });
        }
    }

    // A view that is invalid for now keeps its text.
    let uses: Vec<_> =
        previous.views.iter().map(|it| find_uses(previous, &it.query, object).ok()).collect();
    for (view, uses) in schema.views.iter_mut().zip(&uses) {
        let indexes = uses.iter().flat_map(|uses| &uses.token_indexes).copied();
        view.query = replace_names(&view.query, indexes, object, new_name)?;
    }
    for (view, expected) in schema.views.iter().zip(uses).filter(|_| rules.is_new) {
        let cause = match (expected, find_uses(&schema, &view.query, object)) {
            (Some(_), Err(error)) => error.to_string(),
            (Some(expected), Ok(actual)) if actual != expected => "its meaning would change".into(),
            _ => continue,
        };
        return Err(MigrateError::Unsupported {
            feature: format!(
                "renaming {old_name} to {new_name} under view {} ({cause})",
                view.name
            ),
            hint: "drop the view, and create it again after the rename",
        });
    }
    Ok(schema)
}

/// Returns the text that makes a query of a CHECK expression of the table `table_name`.
fn format_check_prefix(table_name: &str) -> String {
    format!("SELECT 1 FROM {} WHERE ", quote_identifier(table_name))
}

/// What a rename must leave unchanged in a query.
#[derive(PartialEq, Eq)]
struct Uses {
    /// The tokens that denote the renamed object. They change if a name is captured.
    token_indexes: Vec<usize>,
    /// It changes with the columns that `NATURAL` joins.
    printed_token_count: usize,
}

fn find_uses(schema: &Schema, query: &str, object: SchemaObject) -> Result<Uses, StatementError> {
    let catalog = Catalog { is_lenient: true, ..Catalog::new(schema) };
    let (resolved, offsets) = find_occurrences(&catalog, query, object)?;
    let tokens = tokenize(query)?;
    Ok(Uses {
        token_indexes: (0..tokens.len())
            .filter(|&it| offsets.contains(&tokens[it].offset))
            .collect(),
        printed_token_count: tokenize(&print_query(&resolved).sql)?.len(),
    })
}

/// Returns `text` with `name` in place of the tokens at `indexes`. It quotes as SQLite does.
fn replace_names(
    text: &str,
    indexes: impl Iterator<Item = usize>,
    object: SchemaObject,
    name: &str,
) -> Result<String> {
    let (tokens, mut edits) = (tokenize(text)?, TokenEdits::default());
    for index in indexes {
        let is_word = tokens[index].kind == TokenKind::Word && object.column_index.is_some();
        edits.replace(
            index,
            1,
            if is_word { format_identifier(name) } else { quote_identifier(name) },
        );
    }
    let marker = &text[..text.len() - strip_marker(text).len()];
    Ok(marker.to_owned() + &edits.apply(text, &tokens))
}
