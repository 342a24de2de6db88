//! Tells the stored texts that have a statement's meaning from those that keep SQLite's.
//!
//! Releases up to 0.2.0 did not translate PostgreSQL's syntax, and what they stored must keep its result.
//! A view, constraint or default that is translated therefore starts with a comment. No earlier text
//! does, because each starts with a token.

use anabranch_table::ColumnType;

use crate::{
    CHARACTER_CAST, FLOAT4_CAST, JSONB_CAST, LOCAL_TIME_CAST, Query, TextRole, print_query,
};

const TRANSLATION_MARKER: &str = "/* dialect 2 */ ";
const SPELLING_MARKER: &str = "/* dialect 3 */ ";

/// The cast targets that an untranslated text replaces by the name of their column type.
pub(crate) const TRANSLATED_CASTS: [&str; 4] =
    [CHARACTER_CAST, FLOAT4_CAST, JSONB_CAST, LOCAL_TIME_CAST];

/// Returns `text`, a view, constraint or default, in the stored form of dialect 2.
pub fn mark_translated(text: &str) -> String {
    format!("{TRANSLATION_MARKER}{}", strip_marker(text))
}

/// Returns `text` in the stored form of dialect 3, which has a statement's meaning.
pub fn mark_spelled(text: &str) -> String {
    format!("{SPELLING_MARKER}{}", strip_marker(text))
}

/// Returns the stored `text` as its author wrote it.
pub fn strip_marker(text: &str) -> &str {
    text.strip_prefix(TRANSLATION_MARKER).or(text.strip_prefix(SPELLING_MARKER)).unwrap_or(text)
}

/// Returns the role in which the stored `text` is resolved.
pub fn get_stored_role(text: &str) -> TextRole {
    if text.starts_with(SPELLING_MARKER) {
        TextRole::SpelledDefinition
    } else if text.starts_with(TRANSLATION_MARKER) {
        TextRole::Definition
    } else {
        TextRole::Untranslated
    }
}

/// Returns whether SQLite computes the same rows for two resolutions of one text.
pub fn has_equal_rows(left: &Query, right: &Query) -> bool {
    let print = |query| {
        TRANSLATED_CASTS.iter().fold(print_query(query).sql, |sql, target| {
            let column_type = ColumnType::from_sql_name(target).map_or(*target, ColumnType::as_str);
            sql.replace(&format!("'{target}'"), &format!("'{column_type}'"))
        })
    };
    print(left) == print(right)
}
