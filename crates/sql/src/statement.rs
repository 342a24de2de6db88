//! Splits a script into statements and classifies them without a schema.

use anabranch_frontend::{
    DmlVerb, LOCKING_CLAUSES, Lexer, TextRole, Token, TokenReader, cast_parameters, get_source_text,
};

use crate::SqlError;
use crate::limits::{MAX_NESTING_DEPTH, MAX_STATEMENT_BYTES};

/// What a [`Statement`] does. [`Engine`](crate::Engine) runs `Query` and `Dml`; the caller
/// implements the other kinds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StatementKind {
    /// `SELECT`, `VALUES` or `EXPLAIN`.
    Query,
    /// `INSERT`, `REPLACE`, `UPDATE` or `DELETE`.
    Dml(DmlVerb),
    /// `CREATE`, `ALTER` or `DROP`, unparsed.
    Ddl,
    /// `BEGIN` or `START TRANSACTION`.
    Begin {
        /// Whether the statement has `READ ONLY`.
        is_read_only: bool,
        /// Whether it has `ISOLATION LEVEL SERIALIZABLE`.
        is_serializable: bool,
        /// Whether it has `IMMEDIATE` or `EXCLUSIVE`, for which the caller must take a lock.
        is_immediate: bool,
    },
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    /// `SAVEPOINT name`.
    Savepoint(String),
    /// `RELEASE name`.
    Release(String),
    /// `ROLLBACK TO name`.
    RollbackTo(String),
    /// `SET name = value`.
    Set {
        /// The setting, in lower case.
        name: String,
        /// The value without quotes.
        value: String,
    },
    /// `SHOW name`, with the name in lower case.
    Show(String),
}

/// One statement with balanced parentheses, within the limits on size and nesting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    text: String,
    kind: StatementKind,
    role: TextRole,
    locks_rows: bool,
}

impl Statement {
    /// Parses `text`, which must hold exactly one statement.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        match <[Self; 1]>::try_from(parse_statements(text)?) {
            Ok([statement]) => Ok(statement),
            Err(all) => Err(SqlError::Syntax(format!("expected 1 statement, found {}", all.len()))),
        }
    }

    /// Returns the text as written, without the semicolon and surrounding comments.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Returns the classification.
    pub fn kind(&self) -> &StatementKind {
        &self.kind
    }

    /// Returns whether one of its queries has `FOR UPDATE` or the like, for which the caller must take a lock.
    pub fn locks_rows(&self) -> bool {
        self.locks_rows
    }

    /// Returns the most values that the statement can use. A name that is repeated counts each time.
    pub fn count_parameters(&self) -> usize {
        let tokens = Lexer::new(&self.text).flatten();
        tokens.filter(|token| token.kind == crate::TokenKind::Parameter).fold(0, |count, token| {
            token.text[1..].parse().map_or(count.saturating_add(1), |number| count.max(number))
        })
    }

    /// Marks the statement as a PostgreSQL client's, in whose `LIKE` patterns a backslash escapes.
    pub fn into_wire_statement(self) -> Self {
        Self { role: TextRole::WireStatement, ..self }
    }

    /// Parses `text`, which is made of parts of this statement, in the same dialect.
    pub fn parse_derived(&self, text: &str) -> Result<Self, SqlError> {
        Ok(Self { role: self.role, ..Self::parse(text)? })
    }

    /// Returns this statement with the type `date`, which no value carries, for the parameters with `indexes`.
    pub fn cast_date_parameters(&self, indexes: &[usize]) -> Result<Self, SqlError> {
        match self.kind {
            StatementKind::Query | StatementKind::Dml(_) => {
                self.parse_derived(&cast_parameters(&self.text, indexes, "date")?)
            }
            _ => Ok(self.clone()),
        }
    }

    pub(crate) fn get_role(&self) -> TextRole {
        self.role
    }
}

/// Returns the non-empty statements of `script`.
pub fn parse_statements(script: &str) -> Result<Vec<Statement>, SqlError> {
    let mut statements = Vec::new();
    let mut tokens = Vec::new();
    let mut lexer = Lexer::new(script);
    loop {
        let next = lexer.next().transpose()?;
        if let Some(token) = next.filter(|token| !token.is_symbol(";")) {
            tokens.push(token);
            if token.get_end_offset() - tokens[0].offset > MAX_STATEMENT_BYTES {
                let message = format!("statement is longer than {MAX_STATEMENT_BYTES} bytes");
                return Err(SqlError::Limit(message));
            }
            continue;
        }
        if !tokens.is_empty() {
            check_parentheses(&tokens)?;
            let text = get_source_text(script, &tokens).to_owned();
            statements.push(Statement {
                text,
                kind: classify_statement(&tokens)?,
                role: TextRole::Statement,
                locks_rows: (0..tokens.len()).any(|index| {
                    tokens[index].is_keyword("FOR")
                        && TokenReader::new(&tokens[index..]).is_next(&LOCKING_CLAUSES)
                }),
            });
            tokens.clear();
        }
        if next.is_none() {
            return Ok(statements);
        }
    }
}

/// Returns an error unless the parentheses of `tokens` are balanced and within the depth limit.
fn check_parentheses(tokens: &[Token<'_>]) -> Result<(), SqlError> {
    let mut depth = 0_usize;
    for token in tokens {
        if token.is_symbol("(") {
            depth += 1;
            if depth > MAX_NESTING_DEPTH {
                let message = format!("parentheses are nested deeper than {MAX_NESTING_DEPTH}");
                return Err(SqlError::Limit(message));
            }
        } else if token.is_symbol(")") {
            depth = depth.checked_sub(1).ok_or_else(|| SqlError::Syntax("unmatched )".into()))?;
        }
    }
    if depth == 0 { Ok(()) } else { Err(SqlError::Syntax("unmatched (".into())) }
}

/// Consumes a leading `WITH` clause and returns its tokens, which are empty without one.
fn take_with_clause<'t, 'a>(reader: &mut TokenReader<'t, 'a>) -> &'t [Token<'a>] {
    let verbs = ["SELECT", "VALUES", "INSERT", "REPLACE INTO", "UPDATE", "DELETE"];
    if reader.peek().is_some_and(|token| token.is_keyword("WITH")) {
        reader.take_until(&verbs)
    } else {
        &[]
    }
}

fn classify_statement(tokens: &[Token<'_>]) -> Result<StatementKind, SqlError> {
    let mut reader = TokenReader::new(tokens);
    let is_explain = reader.accept("EXPLAIN QUERY PLAN") || reader.accept("EXPLAIN");
    take_with_clause(&mut reader);
    if reader.is_next(&["("]) {
        return Ok(StatementKind::Query);
    }
    let error = reader.create_error("a statement");
    let verb = reader.expect_identifier().unwrap_or_default().to_ascii_uppercase();
    let kind = match verb.as_str() {
        "SELECT" | "VALUES" => return Ok(StatementKind::Query),
        "INSERT" | "REPLACE" | "UPDATE" | "DELETE" if is_explain => {
            return Ok(StatementKind::Query);
        }
        _ if is_explain => return Err(SqlError::Unsupported(format!("EXPLAIN {verb}"))),
        "INSERT" | "REPLACE" => return Ok(StatementKind::Dml(DmlVerb::Insert)),
        "UPDATE" => return Ok(StatementKind::Dml(DmlVerb::Update)),
        "DELETE" => return Ok(StatementKind::Dml(DmlVerb::Delete)),
        "CREATE" | "ALTER" | "DROP" => return Ok(StatementKind::Ddl),
        "SET" => return parse_set(reader),
        "SHOW" => {
            return Ok(StatementKind::Show(join_tokens(reader.get_remaining()).to_lowercase()));
        }
        "BEGIN" | "START" => parse_begin(&mut reader),
        "COMMIT" | "END" => {
            accept_transaction_keyword(&mut reader);
            StatementKind::Commit
        }
        "ROLLBACK" | "ABORT" => {
            accept_transaction_keyword(&mut reader);
            if reader.accept("TO") {
                StatementKind::RollbackTo(parse_savepoint_name(&mut reader)?)
            } else {
                StatementKind::Rollback
            }
        }
        "SAVEPOINT" => StatementKind::Savepoint(parse_savepoint_name(&mut reader)?),
        "RELEASE" => StatementKind::Release(parse_savepoint_name(&mut reader)?),
        "ATTACH" | "DETACH" | "PRAGMA" | "VACUUM" | "ANALYZE" | "REINDEX" | "COPY" | "TRUNCATE"
        | "GRANT" | "REVOKE" | "LISTEN" | "PREPARE" | "DECLARE" | "MERGE" | "DEALLOCATE" => {
            return Err(SqlError::Unsupported(verb));
        }
        _ => return Err(error.into()),
    };
    reader.expect_end()?;
    Ok(kind)
}

fn accept_transaction_keyword(reader: &mut TokenReader<'_, '_>) -> bool {
    reader.accept("TRANSACTION") || reader.accept("WORK")
}

fn parse_begin(reader: &mut TokenReader<'_, '_>) -> StatementKind {
    const IGNORED_MODES: [&str; 8] = [
        "DEFERRED",
        "ISOLATION LEVEL REPEATABLE READ",
        "ISOLATION LEVEL READ COMMITTED",
        "ISOLATION LEVEL READ UNCOMMITTED",
        "READ WRITE",
        "DEFERRABLE",
        "NOT DEFERRABLE",
        ",",
    ];
    let (mut is_read_only, mut is_serializable, mut is_immediate) = (false, false, false);
    loop {
        if reader.accept("READ ONLY") {
            is_read_only = true;
        } else if reader.accept("ISOLATION LEVEL SERIALIZABLE") {
            is_serializable = true;
        } else if reader.accept("IMMEDIATE") || reader.accept("EXCLUSIVE") {
            is_immediate = true;
        } else if !accept_transaction_keyword(reader)
            && !IGNORED_MODES.iter().any(|mode| reader.accept(mode))
        {
            return StatementKind::Begin { is_read_only, is_serializable, is_immediate };
        }
    }
}

fn parse_savepoint_name(reader: &mut TokenReader<'_, '_>) -> Result<String, SqlError> {
    reader.accept("SAVEPOINT");
    Ok(reader.expect_identifier()?.to_lowercase())
}

fn parse_set(mut reader: TokenReader<'_, '_>) -> Result<StatementKind, SqlError> {
    let _ = reader.accept("SESSION") || reader.accept("LOCAL");
    let mut name =
        if reader.accept("TIME ZONE") { "timezone".into() } else { reader.expect_identifier()? };
    while reader.accept(".") {
        name = format!("{name}.{}", reader.expect_identifier()?);
    }
    let _ = reader.accept("=") || reader.accept("TO");
    if reader.peek().is_none() {
        return Err(reader.create_error("a value").into());
    }
    Ok(StatementKind::Set { name: name.to_lowercase(), value: join_tokens(reader.get_remaining()) })
}

/// Returns the unquoted text of `tokens`, with one space wherever the source separates them.
fn join_tokens(tokens: &[Token<'_>]) -> String {
    let mut text = String::new();
    for (index, token) in tokens.iter().enumerate() {
        if index > 0 && tokens[index - 1].get_end_offset() < token.offset {
            text.push(' ');
        }
        text += &token.get_string().or_else(|| token.get_identifier()).unwrap_or(token.text.into());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_are_classified() {
        let set =
            |name: &str, value: &str| StatementKind::Set { name: name.into(), value: value.into() };
        for (text, expected) in [
            ("WITH a AS (SELECT 1) SELECT * FROM a", StatementKind::Query),
            ("with a as (select 1) delete from t", StatementKind::Dml(DmlVerb::Delete)),
            ("REPLACE INTO t VALUES (1)", StatementKind::Dml(DmlVerb::Insert)),
            ("CREATE TABLE t (a INT)", StatementKind::Ddl),
            (
                "START TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY",
                StatementKind::Begin {
                    is_read_only: true,
                    is_serializable: true,
                    is_immediate: false,
                },
            ),
            ("END WORK", StatementKind::Commit),
            ("ROLLBACK TO SAVEPOINT \"A\"", StatementKind::RollbackTo("a".into())),
            ("SET Schema_Version = 3", set("schema_version", "3")),
            ("SET TIME ZONE 'UTC'", set("timezone", "UTC")),
            (
                "SHOW TRANSACTION ISOLATION LEVEL",
                StatementKind::Show("transaction isolation level".into()),
            ),
        ] {
            assert_eq!(Statement::parse(text).unwrap().kind(), &expected, "{text}");
        }
    }

    #[test]
    fn script_is_split_outside_strings_and_comments() {
        let statements = parse_statements("; SELECT ';' -- ;\n;; /* ; */ COMMIT").unwrap();
        let texts: Vec<_> = statements.iter().map(Statement::text).collect();
        assert_eq!(texts, ["SELECT ';'", "COMMIT"]);
    }
}
