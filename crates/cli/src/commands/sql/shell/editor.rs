//! Line editing for the shell: history, completion and input of several lines.

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anabranch_base::ErrorCode;
use anabranch_sql::tokenize;
use anabranch_table::Schema;
use rustyline::completion::Completer;
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{CompletionType, Config, Editor};

use crate::config::get_history_path;
use crate::error::{CommandError, Result};

const MAX_HISTORY_LENGTH: usize = 10_000;
const KEYWORDS: &str = "ALTER BEGIN BETWEEN COMMIT CONFLICT CREATE DELETE DISTINCT EXPLAIN FROM \
    GROUP HAVING INDEX INSERT INTO JOIN LIMIT NULL ORDER PRIMARY REFERENCES RETURNING ROLLBACK \
    SELECT TABLE UPDATE VALUES WHERE";

pub struct LineEditor {
    editor: Editor<SqlHelper, FileHistory>,
    history_path: Option<PathBuf>,
}

impl LineEditor {
    pub fn open() -> Result<Self> {
        let config = Config::builder().completion_type(CompletionType::List);
        let config = config.max_history_size(MAX_HISTORY_LENGTH).map_err(convert_error)?.build();
        let mut editor = Editor::with_config(config).map_err(convert_error)?;
        // The shell also works without a writable history file.
        let history_path = get_history_path().filter(|path| {
            editor.load_history(path).ok();
            let create =
                |directory| DirBuilder::new().recursive(true).mode(0o700).create(directory);
            path.parent().is_some_and(|directory| create(directory).is_ok())
        });
        Ok(Self { editor, history_path })
    }

    /// Offers the names in `schema` for completion.
    pub fn set_schema(&mut self, schema: &Schema) {
        let columns = schema.tables.values().flat_map(|table| table.list_visible_columns());
        let column_names = columns.map(|(_, column)| &*column.name);
        let names = column_names
            .chain(crate::commands::schema::list_names(schema))
            .chain(KEYWORDS.split(' '));
        let words = names.filter(|name| name.chars().all(is_word_character)).map(str::to_owned);
        self.editor.set_helper(Some(SqlHelper { words: words.collect() }));
    }

    /// Returns complete statements or a dot command, or `None` at the end of the input.
    pub fn read_input(&mut self, prompt: &str) -> Result<Option<String>> {
        let input = match self.editor.readline(prompt) {
            Ok(input) => input,
            Err(ReadlineError::Interrupted) => String::new(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(convert_error(error)),
        };
        if self.editor.add_history_entry(input.trim()).map_err(convert_error)?
            && let Some(path) = &self.history_path
        {
            self.editor.append_history(path).ok();
        }
        Ok(Some(input))
    }
}

fn convert_error(error: ReadlineError) -> CommandError {
    CommandError::new(ErrorCode::Io, format!("cannot read from the terminal: {error}"))
}

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Returns whether `input` is a dot command, is blank, or has a semicolon as its last token.
fn is_complete(input: &str) -> bool {
    split_input(input).last().is_none_or(|part| is_dot_command(part) || is_complete_sql(part))
}

fn is_dot_command(line: &str) -> bool {
    line.trim_start().starts_with('.')
}

fn is_complete_sql(sql: &str) -> bool {
    match tokenize(sql) {
        Ok(tokens) => tokens.last().is_none_or(|token| token.is_symbol(";")),
        Err(error) => !error.to_string().contains("unterminated"),
    }
}

/// Splits `input`, which can be several pasted lines, into dot commands and the SQL between them.
pub fn split_input(input: &str) -> Vec<&str> {
    let (mut parts, mut start, mut offset) = (Vec::new(), 0, 0);
    for line in input.split_inclusive('\n') {
        if is_dot_command(line) && is_complete_sql(&input[start..offset]) {
            parts.extend([&input[start..offset], line]);
            start = offset + line.len();
        }
        offset += line.len();
    }
    parts.push(&input[start..]);
    parts.retain(|part| !part.trim().is_empty());
    parts
}

struct SqlHelper {
    words: BTreeSet<String>,
}

impl Validator for SqlHelper {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        Ok(match is_complete(context.input()) {
            true => ValidationResult::Valid(None),
            false => ValidationResult::Incomplete,
        })
    }
}

impl Completer for SqlHelper {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        position: usize,
        _: &rustyline::Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let start = line[..position].trim_end_matches(is_word_character).len();
        let prefix = line[start..position].to_lowercase();
        let candidates = self.words.iter().filter(|word| word.to_lowercase().starts_with(&prefix));
        Ok((start, candidates.cloned().collect()))
    }
}

impl rustyline::hint::Hinter for SqlHelper {
    type Hint = String;
}

impl rustyline::highlight::Highlighter for SqlHelper {}

impl rustyline::Helper for SqlHelper {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pasted_dot_command_ends_with_its_line() {
        let input = "SELECT 1;\n.commit Add 1\nSELECT\n.5, '\n.x';\n.quit";
        let expected = ["SELECT 1;\n", ".commit Add 1\n", "SELECT\n.5, '\n.x';\n", ".quit"];
        assert_eq!(split_input(input), expected);
        assert!(!is_complete(".commit Add 1\nSELECT"));
    }

    #[test]
    fn input_is_complete_at_a_semicolon_outside_quotes_and_comments() {
        for input in ["", ".tables", "SELECT 1;", "SELECT ';'; -- done", "SELECT 1a"] {
            assert!(is_complete(input), "{input}");
        }
        for input in ["SELECT 1", "SELECT 1; SELECT", "SELECT ';", "SELECT 1 -- ;", "SELECT /* ;"] {
            assert!(!is_complete(input), "{input}");
        }
    }
}
