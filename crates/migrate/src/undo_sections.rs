//! Refuses the statements that other migration tools run only to undo a migration.
//!
//! Those tools mark them with a comment or in the file name, which the chain hash does not cover.
//! Skipping them would give two files with one hash different results, so a new file is refused.

use anabranch_frontend::Token;

use crate::{MigrateError, MigrationFile, Result};

/// How the names of undo files end in golang-migrate, sqlx, yoyo and similar tools.
const UNDO_NAME_SUFFIXES: [&str; 3] = [".down", ".undo", ".rollback"];

/// The annotations of goose, sql-migrate, micrate, dbmate, Play, MyBatis and tern, in the form of
/// [`normalize_comment`]. Options may follow them.
const UP_ANNOTATIONS: [&str; 5] = ["+gooseup", "+migrateup", "+micrateup", "migrate:up", "!ups"];
const DOWN_ANNOTATIONS: [&str; 7] = [
    "+goosedown",
    "+migratedown",
    "+micratedown",
    "migrate:down",
    "!downs",
    "@undo",
    "createabove/dropbelow",
];
const SUBSTITUTION_ANNOTATION: &str = "+gooseenvsubon";

/// Whole comments that node-pg-migrate, node-sqlite and scripts use as section headings.
const UP_HEADINGS: [&str; 2] = ["up", "upmigration"];
const DOWN_HEADINGS: [&str; 4] = ["down", "downmigration", "rollback", "undo"];

const SECTION_HINT: &str = "delete that section, because a migration runs every statement of its \
     file; to undo a published migration, write the next one";

/// Returns whether a file with `name`, the part after the version, undoes a migration.
pub(crate) fn is_undo_name(name: &str) -> bool {
    let name = format!(".{}", name.to_ascii_lowercase());
    UNDO_NAME_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// Fails if another tool would not run all `tokens` of `text` as written to apply `file`.
pub(crate) fn refuse_undo_statements(
    file: &MigrationFile,
    text: &str,
    tokens: &[Token<'_>],
) -> Result<()> {
    let refuse = |feature: String, hint, token: Option<&Token<'_>>| {
        let line = token.map(|token| 1 + text[..token.offset].matches('\n').count());
        Err(MigrateError::Unsupported { feature, hint }.locate(file, line))
    };
    if is_undo_name(&file.name) {
        let hint = "delete the file, or rename it if its statements are to be applied";
        return refuse("a file whose name marks it as an undo script".into(), hint, None);
    }
    let (mut comment_offset, mut has_up_section, mut down_marker) = (0, false, None);
    let mut first_token = None;
    for token in tokens.iter().map(Some).chain([None]) {
        let comments = &text[comment_offset..token.map_or(text.len(), |token| token.offset)];
        for line in comments.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let comment = normalize_comment(line);
            let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|it| comment.starts_with(it));
            if has_prefix(&[SUBSTITUTION_ANNOTATION]) {
                let hint = "write the values into the file, and delete the annotation";
                return refuse(format!("the annotation `{line:.60}`"), hint, token);
            } else if has_prefix(&UP_ANNOTATIONS) && !has_up_section && first_token.is_some() {
                let feature = format!("a statement before `{line:.60}`");
                return refuse(feature, "move it below that line, or delete it", first_token);
            } else if has_prefix(&UP_ANNOTATIONS) || UP_HEADINGS.contains(&&*comment) {
                (has_up_section, down_marker) = (true, None);
            } else if has_prefix(&DOWN_ANNOTATIONS)
                // At the top of a file, a heading introduces a note on how to undo it.
                || DOWN_HEADINGS.contains(&&*comment) && (has_up_section || first_token.is_some())
            {
                down_marker = Some(line);
            }
        }
        comment_offset = token.map_or(text.len(), Token::get_end_offset);
        let token = token.filter(|token| !token.is_symbol(";"));
        if let (Some(marker), Some(_)) = (down_marker, token) {
            return refuse(format!("a statement after `{marker:.60}`"), SECTION_HINT, token);
        }
        first_token = first_token.or(token);
    }
    Ok(())
}

/// Returns `line` in lower case, without whitespace, comment delimiters and decoration.
fn normalize_comment(line: &str) -> String {
    let is_kept = |character: &char| !character.is_whitespace() && *character != '\u{feff}';
    let compact: String = line.chars().filter(is_kept).collect();
    compact.trim_matches(['-', '/', '*', '#', '=', ':']).to_ascii_lowercase()
}
