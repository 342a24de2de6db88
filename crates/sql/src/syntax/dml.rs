//! Splits INSERT, UPDATE and DELETE into clauses.
//!
//! Expressions and queries stay text. Every clause is later embedded in a SELECT, so SQLite is the
//! only parser of expressions and no expression is printed from a syntax tree.

use super::statement::{check_parentheses, take_with_clause};
use super::{Token, TokenReader, get_source_text, split_list, tokenize};
use crate::{ConflictPolicy, SqlError};

/// The clauses of a DML statement. Names are unquoted; other strings are SQL text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dml {
    /// The leading `WITH ...` clause with its keyword, or the empty string.
    pub with: String,
    /// The name of the target table.
    pub table: String,
    /// The name by which expressions refer to the target row: its alias, or else `table`.
    pub alias: String,
    /// The `OR ...` clause.
    pub conflict_policy: ConflictPolicy,
    /// The clauses that depend on the verb.
    pub action: DmlAction,
    /// The trailing `ORDER BY ... LIMIT ...` of UPDATE or DELETE, or the empty string.
    pub order_and_limit: String,
    /// The result columns after `RETURNING`.
    pub returning: Option<String>,
}

/// The clauses of a [`Dml`] that depend on its verb.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DmlAction {
    /// `INSERT` or `REPLACE`.
    Insert {
        /// The column list, if there is one.
        columns: Option<Vec<String>>,
        /// The rows to insert.
        source: InsertSource,
        /// The `ON CONFLICT` clauses in order.
        upserts: Vec<Upsert>,
    },
    /// `UPDATE`.
    Update {
        /// The assignments in order, one per column.
        assignments: Vec<Assignment>,
        /// The text after `FROM`.
        from: Option<String>,
        /// The expression after `WHERE`.
        filter: Option<String>,
    },
    /// `DELETE`.
    Delete {
        /// The expression after `WHERE`.
        filter: Option<String>,
    },
}

/// The rows of an INSERT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InsertSource {
    /// `DEFAULT VALUES`.
    DefaultValues,
    /// A `VALUES` list with its keyword. An element may be `DEFAULT`.
    Values(String),
    /// Any other query.
    Select(String),
}

/// `column = expression`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The name of the assigned column.
    pub column: String,
    /// The new value, or `None` for `DEFAULT`.
    pub expression: Option<String>,
}

/// One `ON CONFLICT` clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upsert {
    /// The columns of the unique key, or `None` for any key.
    pub target: Option<Vec<String>>,
    /// The assignments of `DO UPDATE`; empty for `DO NOTHING`.
    pub assignments: Vec<Assignment>,
    /// The expression after `WHERE` in `DO UPDATE`.
    pub filter: Option<String>,
}

/// The keywords that start a query.
const QUERY_KEYWORDS: [&str; 3] = ["SELECT", "WITH", "VALUES"];
/// The phrases that end an expression or a FROM clause of UPDATE and DELETE.
const TRAILING_CLAUSES: [&str; 4] = ["WHERE", "RETURNING", "ORDER BY", "LIMIT"];
/// The phrases that end the source or an upsert of an INSERT. `ON conflict.id` is a join.
const INSERT_CLAUSES: [&str; 4] =
    ["ON CONFLICT (", "ON CONFLICT DO", "ON CONFLICT ON", "RETURNING"];
/// Keywords that would continue the SELECT in which a clause is embedded.
const SELECT_CLAUSES: [&str; 6] = ["SELECT", "GROUP BY", "HAVING", "UNION", "INTERSECT", "EXCEPT"];

impl Dml {
    /// Parses one statement without its semicolon.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let tokens = tokenize(text)?;
        check_parentheses(&tokens)?;
        Parser { source: text, reader: TokenReader::new(&tokens) }.parse_dml()
    }
}

struct Parser<'t, 'a> {
    source: &'a str,
    reader: TokenReader<'t, 'a>,
}

impl Parser<'_, '_> {
    fn get_text(&self, tokens: &[Token<'_>]) -> String {
        get_source_text(self.source, tokens).to_owned()
    }

    fn parse_dml(mut self) -> Result<Dml, SqlError> {
        let with = take_with_clause(&mut self.reader);
        let (table, alias, action);
        let mut conflict_policy = ConflictPolicy::Abort;
        if self.reader.accept("DELETE FROM") {
            (table, alias) = self.parse_target()?;
            action = DmlAction::Delete { filter: self.parse_clause("WHERE", &TRAILING_CLAUSES)? };
        } else if self.reader.accept("UPDATE") {
            conflict_policy = self.parse_conflict_policy()?;
            (table, alias) = self.parse_target()?;
            action = DmlAction::Update {
                assignments: self.parse_assignments()?,
                from: self.parse_clause("FROM", &TRAILING_CLAUSES)?,
                filter: self.parse_clause("WHERE", &TRAILING_CLAUSES)?,
            };
        } else {
            conflict_policy = if self.reader.accept("REPLACE") {
                ConflictPolicy::Replace
            } else {
                self.reader.expect("INSERT")?;
                self.parse_conflict_policy()?
            };
            self.reader.expect("INTO")?;
            (table, alias) = self.parse_target()?;
            action = self.parse_insert()?;
        }
        // SQLite puts RETURNING before ORDER BY and LIMIT; the other order is accepted too.
        let mut returning = self.parse_returning()?;
        let mut order_and_limit = String::new();
        let has_limit = self.reader.is_next(&["ORDER", "LIMIT"]);
        if has_limit && !matches!(action, DmlAction::Insert { .. }) {
            order_and_limit = self.take_text(&["RETURNING"])?;
            if returning.is_none() {
                returning = self.parse_returning()?;
            }
        }
        self.reader.expect_end()?;
        let with = self.get_text(with);
        Ok(Dml { with, table, alias, conflict_policy, action, order_and_limit, returning })
    }

    fn parse_conflict_policy(&mut self) -> Result<ConflictPolicy, SqlError> {
        if !self.reader.accept("OR") || self.reader.accept("ABORT") {
            Ok(ConflictPolicy::Abort)
        } else if self.reader.accept("IGNORE") {
            Ok(ConflictPolicy::Ignore)
        } else if self.reader.accept("REPLACE") {
            Ok(ConflictPolicy::Replace)
        } else if self.reader.accept("FAIL") || self.reader.accept("ROLLBACK") {
            Err(SqlError::Unsupported("OR FAIL or OR ROLLBACK (a statement is atomic)".into()))
        } else {
            Err(self.reader.create_error("ABORT, IGNORE or REPLACE").into())
        }
    }

    /// Returns the table name and its alias.
    fn parse_target(&mut self) -> Result<(String, String), SqlError> {
        const FOLLOWING: [&str; 10] = [
            "SET",
            "WHERE",
            "RETURNING",
            "ORDER",
            "LIMIT",
            "VALUES",
            "SELECT",
            "WITH",
            "DEFAULT",
            "USING",
        ];
        self.reader.accept("main .");
        let table = self.reader.expect_identifier()?;
        let is_alias = |token: &Token<'_>| {
            token.get_identifier().is_some() && !token.is_any_keyword(&FOLLOWING)
        };
        let has_alias = self.reader.accept("AS") || self.reader.peek().is_some_and(is_alias);
        let alias = if has_alias { self.reader.expect_identifier()? } else { table.clone() };
        Ok((table, alias))
    }

    /// Consumes a non-empty part of a clause, up to one of `terminators`.
    fn take_text(&mut self, terminators: &[&str]) -> Result<String, SqlError> {
        let tokens = self.reader.take_until(&[terminators, &SELECT_CLAUSES].concat());
        if tokens.is_empty() {
            Err(self.reader.create_error("an expression").into())
        } else {
            Ok(self.get_text(tokens))
        }
    }

    fn parse_clause(
        &mut self,
        keyword: &str,
        terminators: &[&str],
    ) -> Result<Option<String>, SqlError> {
        self.reader.accept(keyword).then(|| self.take_text(terminators)).transpose()
    }

    fn parse_returning(&mut self) -> Result<Option<String>, SqlError> {
        self.parse_clause("RETURNING", &["FROM", "WHERE", "ORDER BY", "LIMIT"])
    }

    fn parse_assignments(&mut self) -> Result<Vec<Assignment>, SqlError> {
        self.reader.expect("SET")?;
        let mut assignments = Vec::new();
        loop {
            if self.reader.is_next(&["("]) {
                self.parse_row_assignment(&mut assignments)?;
            } else {
                let column = self.reader.expect_identifier()?;
                self.reader.expect("=")?;
                let text =
                    self.take_text(&[&[",", "FROM", "ON"], &TRAILING_CLAUSES[..]].concat())?;
                assignments.push(create_assignment(column, text));
            }
            if !self.reader.accept(",") {
                return Ok(assignments);
            }
        }
    }

    /// Parses `(a, b) = (x, y)` or `(a, b) = (SELECT ...)` into one assignment per column.
    fn parse_row_assignment(&mut self, assignments: &mut Vec<Assignment>) -> Result<(), SqlError> {
        let columns = self.reader.expect_identifier_list()?;
        self.reader.expect("=")?;
        let group = self.reader.take_group()?;
        let texts: Vec<String> = if TokenReader::new(group).is_next(&QUERY_KEYWORDS) {
            let names: Vec<_> = (0..columns.len()).map(|index| format!("c{index}")).collect();
            let with = format!(
                "WITH anabranch_values ({}) AS ({})",
                names.join(", "),
                self.get_text(group)
            );
            names
                .iter()
                .map(|name| format!("({with} SELECT {name} FROM anabranch_values)"))
                .collect()
        } else {
            split_list(group).into_iter().map(|item| self.get_text(item)).collect()
        };
        if texts.len() != columns.len() {
            return Err(SqlError::Invalid(format!(
                "{} columns assigned {} values",
                columns.len(),
                texts.len()
            )));
        }
        assignments.extend(
            columns.into_iter().zip(texts).map(|(column, text)| create_assignment(column, text)),
        );
        Ok(())
    }

    fn parse_insert(&mut self) -> Result<DmlAction, SqlError> {
        let columns = self.reader.accept_identifier_list()?;
        let source = if self.reader.accept("DEFAULT VALUES") {
            InsertSource::DefaultValues
        } else if self.reader.is_next(&QUERY_KEYWORDS) {
            let tokens = self.reader.take_until(&INSERT_CLAUSES);
            let text = self.get_text(tokens);
            if is_values_list(tokens) {
                InsertSource::Values(text)
            } else {
                InsertSource::Select(text)
            }
        } else {
            return Err(self.reader.create_error("VALUES, SELECT or DEFAULT VALUES").into());
        };
        let mut upserts: Vec<Upsert> = Vec::new();
        // Only the last clause may omit its target.
        while upserts.last().is_none_or(|last| last.target.is_some())
            && self.reader.accept("ON CONFLICT")
        {
            upserts.push(self.parse_upsert()?);
        }
        Ok(DmlAction::Insert { columns, source, upserts })
    }

    fn parse_upsert(&mut self) -> Result<Upsert, SqlError> {
        let target = self.reader.accept_identifier_list()?;
        self.reader.expect("DO")?;
        if self.reader.accept("NOTHING") {
            return Ok(Upsert { target, assignments: Vec::new(), filter: None });
        }
        self.reader.expect("UPDATE")?;
        let assignments = self.parse_assignments()?;
        Ok(Upsert { target, assignments, filter: self.parse_clause("WHERE", &INSERT_CLAUSES)? })
    }
}

fn create_assignment(column: String, text: String) -> Assignment {
    Assignment {
        column,
        expression: Some(text).filter(|text| !text.eq_ignore_ascii_case("DEFAULT")),
    }
}

fn is_values_list(tokens: &[Token<'_>]) -> bool {
    let mut reader = TokenReader::new(tokens);
    let mut has_row = reader.accept("VALUES");
    while has_row && reader.take_group().is_ok() {
        if reader.peek().is_none() {
            return true;
        }
        has_row = reader.accept(",");
    }
    false
}
