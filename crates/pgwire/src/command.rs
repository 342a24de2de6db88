//! Turns a client's text into commands.
//!
//! The engine's dialect covers PostgreSQL syntax that has no other meaning in SQLite. This module
//! adds the session commands, and translates or refuses syntax that SQLite accepts with another
//! meaning.

use anabranch_client::has_side_effects;
use anabranch_sql::{
    DmlVerb, SqlError, Statement, StatementKind, Token, TokenEdits, TokenKind, TokenReader,
    get_source_text, is_keyword, split_statements, tokenize,
};

use crate::catalog::answer_absent_catalog;
use crate::literals::normalize_literals;

/// The functions that are called without parentheses.
const KEYWORD_FUNCTIONS: [&str; 4] =
    ["current_catalog", "current_schema", "current_user", "session_user"];

#[derive(Clone, Debug)]
pub(crate) enum Command {
    Sql(Statement),
    /// `SET TRANSACTION`, as the `BEGIN` with the same modes.
    SetTransaction(Statement),
    /// `RESET name`, or `RESET ALL` without a name.
    Reset(Option<String>),
    /// `DEALLOCATE name`, or `DEALLOCATE ALL` without a name.
    Deallocate(Option<String>),
    DiscardAll,
    /// `CLOSE ALL`, with which a driver's pool closes the portals of a connection that it takes back.
    CloseAll,
    /// `UNLISTEN *`, which a pool sends too. Nothing can listen.
    UnlistenAll,
    Cursor(CursorCommand),
}

#[derive(Clone, Debug)]
pub(crate) enum CursorCommand {
    Declare {
        name: String,
        query: Statement,
        is_held: bool,
    },
    /// Without a `row_limit`, it fetches all rows.
    Fetch {
        name: String,
        row_limit: Option<u64>,
    },
    Close(String),
}

impl CursorCommand {
    /// See [`Command::format_tag`].
    pub fn format_tag(&self, row_count: u64) -> String {
        match self {
            Self::Declare { .. } => "DECLARE CURSOR".into(),
            Self::Fetch { .. } => format!("FETCH {row_count}"),
            Self::Close(_) => "CLOSE CURSOR".into(),
        }
    }
}

impl Command {
    pub fn get_statement(&self) -> Option<&Statement> {
        if let Self::Sql(statement) = self { Some(statement) } else { None }
    }

    pub fn get_kind(&self) -> Option<&StatementKind> {
        self.get_statement().map(Statement::kind)
    }

    /// Returns the text of `CommandComplete` after `row_count` rows were returned or changed.
    pub fn format_tag(&self, row_count: u64) -> String {
        let statement = match self {
            Self::Sql(statement) => statement,
            Self::SetTransaction(_) => return "SET".into(),
            Self::Reset(_) => return "RESET".into(),
            Self::Deallocate(Some(_)) => return "DEALLOCATE".into(),
            Self::Deallocate(None) => return "DEALLOCATE ALL".into(),
            Self::DiscardAll => return "DISCARD ALL".into(),
            Self::CloseAll => return "CLOSE CURSOR ALL".into(),
            Self::Cursor(command) => return command.format_tag(row_count),
            Self::UnlistenAll => return "UNLISTEN".into(),
        };
        match statement.kind() {
            StatementKind::Query => format!("SELECT {row_count}"),
            StatementKind::Dml(DmlVerb::Insert) => format!("INSERT 0 {row_count}"),
            StatementKind::Dml(DmlVerb::Update) => format!("UPDATE {row_count}"),
            StatementKind::Dml(DmlVerb::Delete) => format!("DELETE {row_count}"),
            StatementKind::Ddl => {
                let words = statement.text().split_whitespace().map(str::to_ascii_uppercase);
                let words = words.filter(|word| !["UNIQUE", "LOCAL"].contains(&word.as_str()));
                words.take(2).collect::<Vec<_>>().join(" ")
            }
            StatementKind::Begin { .. } => "BEGIN".into(),
            StatementKind::Commit => "COMMIT".into(),
            StatementKind::Rollback | StatementKind::RollbackTo(_) => "ROLLBACK".into(),
            StatementKind::Savepoint(_) => "SAVEPOINT".into(),
            StatementKind::Release(_) => "RELEASE".into(),
            StatementKind::Set { .. } => "SET".into(),
            StatementKind::Show(_) => "SHOW".into(),
        }
    }
}

/// Returns the commands of `text`, or the first error in any of them.
pub(crate) fn parse_commands(text: &str) -> Result<Vec<Command>, SqlError> {
    parse_typed_commands(text, &[])
}

/// As [`parse_commands`], but casts each parameter for which `declared_types` has the name of a type.
pub(crate) fn parse_typed_commands(
    text: &str,
    declared_types: &[Option<String>],
) -> Result<Vec<Command>, SqlError> {
    let source = normalize_literals(text)?;
    split_statements(&tokenize(&source)?)
        .map(|tokens| parse_command(&source, tokens, declared_types))
        .collect()
}

fn parse_command(
    source: &str,
    tokens: &[Token<'_>],
    declared_types: &[Option<String>],
) -> Result<Command, SqlError> {
    let mut reader = TokenReader::new(tokens);
    let command = if reader.accept("DEALLOCATE") {
        reader.accept("PREPARE");
        Command::Deallocate(parse_name_or_all(&mut reader)?)
    } else if reader.accept("RESET") {
        Command::Reset(parse_name_or_all(&mut reader)?)
    } else if reader.accept("DISCARD ALL") {
        Command::DiscardAll
    } else if reader.accept("CLOSE ALL") {
        Command::CloseAll
    } else if reader.accept("CLOSE") {
        Command::Cursor(CursorCommand::Close(reader.expect_identifier()?))
    } else if reader.accept("FETCH") {
        Command::Cursor(parse_fetch(&mut reader)?)
    } else if reader.accept("DECLARE") {
        return parse_declaration(source, reader, declared_types).map(Command::Cursor);
    } else if reader.accept("UNLISTEN *") {
        Command::UnlistenAll
    } else if reader.accept("SET LOCAL") {
        return Err(SqlError::Unsupported("SET LOCAL".into()));
    } else if reader.accept("SET TRANSACTION") {
        let modes = get_source_text(source, reader.get_remaining());
        return Statement::parse(&format!("BEGIN {modes}")).map(Command::SetTransaction);
    } else {
        let text = if reader.accept("SET SESSION CHARACTERISTICS AS TRANSACTION") {
            translate_session_characteristics(source, reader)?
        } else {
            answer_absent_catalog(tokens)
                .map_or_else(|| translate_tokens(source, tokens, declared_types), Ok)?
        };
        let statement = Statement::parse(&text)?.into_wire_statement();
        if *statement.kind() == StatementKind::Ddl {
            refuse_default_escapes(tokens)?;
        }
        return Ok(Command::Sql(statement));
    };
    reader.expect_end()?;
    Ok(command)
}

/// Parses what follows `DECLARE`.
fn parse_declaration(
    source: &str,
    mut reader: TokenReader<'_, '_>,
    declared_types: &[Option<String>],
) -> Result<CursorCommand, SqlError> {
    let name = reader.expect_identifier()?;
    reader.accept("NO SCROLL");
    reader.expect("CURSOR")?;
    let is_held = !reader.accept("WITHOUT HOLD") && reader.accept("WITH HOLD");
    reader.expect("FOR")?;
    let query =
        Statement::parse(&translate_tokens(source, reader.get_remaining(), declared_types)?)?;
    if *query.kind() != StatementKind::Query || has_side_effects(&query) {
        return Err(SqlError::Unsupported("a cursor for a statement that writes".into()));
    }
    Ok(CursorCommand::Declare { name, query: query.into_wire_statement(), is_held })
}

/// Parses what follows `FETCH`.
fn parse_fetch(reader: &mut TokenReader<'_, '_>) -> Result<CursorCommand, SqlError> {
    if reader.is_next(&["ABSOLUTE", "BACKWARD", "FIRST", "LAST", "PRIOR", "RELATIVE", "-"]) {
        return Err(SqlError::Unsupported("a FETCH that does not move forward".into()));
    }
    let _ = reader.accept("FORWARD") || reader.accept("NEXT");
    let count = reader.peek().and_then(|token| token.text.parse().ok()).filter(|count| *count > 0);
    reader.take(count.is_some().into());
    let row_limit = count.or_else(|| (!reader.accept("ALL")).then_some(1));
    let _ = reader.accept("FROM") || reader.accept("IN");
    Ok(CursorCommand::Fetch { name: reader.expect_identifier()?, row_limit })
}

/// Refuses a definition whose `LIKE` may rely on the default escape character, which its stored text lacks.
fn refuse_default_escapes(tokens: &[Token<'_>]) -> Result<(), SqlError> {
    let count_keyword = |keyword| tokens.iter().filter(|token| token.is_keyword(keyword)).count();
    let has_backslash = |token: &Token<'_>| token.get_string().is_some_and(|it| it.contains('\\'));
    if count_keyword("LIKE") > count_keyword("ESCAPE") && tokens.iter().any(has_backslash) {
        let subject = "a backslash in a definition that has LIKE without ESCAPE";
        return Err(SqlError::Unsupported(subject.into()));
    }
    Ok(())
}

fn parse_name_or_all(reader: &mut TokenReader<'_, '_>) -> Result<Option<String>, SqlError> {
    if reader.accept("ALL") { Ok(None) } else { Ok(Some(reader.expect_identifier()?)) }
}

fn translate_session_characteristics(
    source: &str,
    mut reader: TokenReader<'_, '_>,
) -> Result<String, SqlError> {
    if reader.accept("READ WRITE") {
        reader.expect_end()?;
        return Ok("SET default_transaction_read_only = off".into());
    }
    reader.expect("ISOLATION LEVEL")?;
    let level = get_source_text(source, reader.get_remaining());
    Ok(format!("SET default_transaction_isolation = {level}"))
}

fn translate_tokens(
    source: &str,
    tokens: &[Token<'_>],
    declared_types: &[Option<String>],
) -> Result<String, SqlError> {
    let find_cast = |token: &Token<'_>| {
        let index = token.text.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?;
        declared_types.get(index)?.as_deref()
    };
    let mut edits = TokenEdits::default();
    for (index, token) in tokens.iter().enumerate() {
        let previous = tokens[..index].last();
        let mut reader = TokenReader::new(&tokens[index + 1..]);
        let replacement = match token.kind {
            // After an operand, it is an operator of `jsonb`.
            TokenKind::Parameter if token.text == "?" && previous.is_some_and(ends_operand) => {
                continue;
            }
            TokenKind::Parameter if let Some(name) = find_cast(token) => {
                format!("{}::{name}", token.text)
            }
            TokenKind::Parameter
                if token.text.strip_prefix('$').is_none_or(|n| n.parse::<u16>().is_err()) =>
            {
                return Err(SqlError::Syntax(format!("a parameter is $N, not {:.40}", token.text)));
            }
            TokenKind::String if previous.is_some_and(|other| other.kind == TokenKind::String) => {
                return Err(SqlError::Unsupported("joining string literals without ||".into()));
            }
            TokenKind::Word if token.is_keyword("OPERATOR") && reader.accept("( pg_catalog .") => {
                let operator = get_source_text(source, reader.take_until(&[]));
                reader.expect(")")?;
                operator.to_owned()
            }
            TokenKind::Word
                if token.is_keyword("COLLATE") && reader.accept("pg_catalog . default") =>
            {
                " ".to_owned()
            }
            TokenKind::Word
                if token.is_any_keyword(&KEYWORD_FUNCTIONS)
                    && !reader.peek().is_some_and(|next| next.is_symbol("("))
                    && !previous.is_some_and(|other| other.is_keyword("AS")) =>
            {
                format!("{}()", token.text)
            }
            _ => continue,
        };
        edits.replace(index, tokens.len() - reader.get_remaining().len() - index, replacement);
    }
    Ok(edits.apply(source, tokens))
}

fn ends_operand(token: &Token<'_>) -> bool {
    token.is_symbol(")")
        || token.kind != TokenKind::Symbol
            && !(token.kind == TokenKind::Word && is_keyword(token.text))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arbitrary_text_never_panics() {
        let fragments: Vec<_> = "SELECT|FROM|UNION|pg_catalog.|pg_policy|OPERATOR(|~|(|)|,|;|::|.|\
            regclass|COLLATE|default|current_user|E'|'|\\|\\u00|\\x|$|$$|$a$|$1|/*|*/|--|\n|é|[|]|\"|\
            SET|TRANSACTION|RESET|DEALLOCATE|=|a| | | "
            .split('|')
            .collect();
        let mut random = StdRng::seed_from_u64(1);
        let mut accepted_count = 0;
        for _ in 0..200_000 {
            let length = random.random_range(1..10);
            let text: String =
                (0..length).map(|_| *fragments.choose(&mut random).unwrap()).collect();
            for text in [format!("SELECT {text}"), text] {
                accepted_count += parse_commands(&text).unwrap_or_default().len();
            }
        }
        assert!(accepted_count > 10_000, "{accepted_count}");
    }
}
