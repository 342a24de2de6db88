//! A recursive descent parser for SQLite's queries and DML, with the PostgreSQL extensions.
//!
//! It checks the limits on nesting, so neither it nor a walk over its tree can overflow the stack.

mod cast;
mod dml;
mod expression;
mod postgresql;
mod query;

use std::collections::HashMap;

pub use self::postgresql::LOCKING_CLAUSES;
pub(crate) use self::postgresql::UNNEST_FUNCTION;
use crate::limits::{
    LITERAL_BYTES_PER_NODE, MAX_EXPRESSION_DEPTH, MAX_LIST_LENGTH, MAX_NESTING_DEPTH,
    MAX_PARAMETER_COUNT, check_limit, run_with_stack,
};
use crate::operators::Keywords;
use crate::syntax::{Expression, Name, Statement};
use crate::text::{KeywordClass, classify_keyword};
use crate::{Result, StatementError, Token, TokenKind, TokenReader, tokenize};

/// A syntax tree, and what its text had.
pub(crate) struct Parsed<T> {
    pub tree: T,
    /// The number of nodes that the text can have without any expansion.
    pub size: usize,
    /// The largest parameter number.
    pub parameter_count: usize,
    /// For each use of a parameter, the byte offset of its end and its index.
    pub parameter_ends: Vec<(usize, usize)>,
    pub has_query: bool,
}

/// Returns the query or DML statement `text` with a cast to `type_name` after each parameter whose
/// index is in `indexes`.
pub fn cast_parameters(text: &str, indexes: &[usize], type_name: &str) -> Result<String> {
    let ends = parse_statement(text)?.parameter_ends;
    let (mut output, mut start) = (String::new(), 0);
    for (end, _) in ends.into_iter().filter(|(_, index)| indexes.contains(index)) {
        output.extend([&text[start..end], "::", type_name, " "]);
        start = end;
    }
    Ok(output + &text[start..])
}

/// Parses a query or a DML statement, and returns whether it follows `EXPLAIN`.
pub(crate) fn parse_statement(text: &str) -> Result<Parsed<(Statement<'_>, bool)>> {
    parse_text(text, |parser| {
        let is_explain = parser.accept("EXPLAIN QUERY PLAN") || parser.accept("EXPLAIN");
        let with = query::parse_with(parser)?;
        let statement = if parser.reader.is_next(&["SELECT", "VALUES", "("]) {
            Statement::Query(query::parse_arms(parser, with)?)
        } else {
            Statement::Dml(dml::parse_dml(parser, with)?.into())
        };
        Ok((statement, is_explain))
    })
}

pub(crate) fn parse_expression(text: &str) -> Result<Parsed<Expression<'_>>> {
    parse_text(text, expression::parse_expression)
}

fn parse_text<'a, T>(
    source: &'a str,
    parse: impl FnOnce(&mut Parser<'_, 'a>) -> Result<T>,
) -> Result<Parsed<T>> {
    let tokens = tokenize(source)?;
    let mut parser = Parser {
        source,
        reader: TokenReader::new(&tokens),
        parenthesis_depth: 0,
        expression_depth: 0,
        deepest_leaf: 0,
        parameter_numbers: HashMap::new(),
        parameter_count: 0,
        parameter_ends: Vec::new(),
        has_query: false,
        name_offset: 0,
    };
    let tree = parse(&mut parser)?;
    parser.reader.expect_end()?;
    let Parser { parameter_count, parameter_ends, has_query, .. } = parser;
    Ok(Parsed {
        tree,
        size: tokens.len() + source.len() / LITERAL_BYTES_PER_NODE,
        parameter_count,
        parameter_ends,
        has_query,
    })
}

/// A position in a statement. The rules of the grammar are functions that advance it.
struct Parser<'t, 'a> {
    source: &'a str,
    reader: TokenReader<'t, 'a>,
    parenthesis_depth: usize,
    /// The number of expressions that are known to enclose the position.
    expression_depth: usize,
    /// The depth of the deepest node of the current expression. An operator that follows the
    /// expression makes it an operand, which increases this without any recursion.
    deepest_leaf: usize,
    parameter_numbers: HashMap<&'a str, usize>,
    parameter_count: usize,
    parameter_ends: Vec<(usize, usize)>,
    has_query: bool,
    /// The byte offset of the last name.
    name_offset: usize,
}

impl<'a> Parser<'_, 'a> {
    fn accept(&mut self, phrase: &str) -> bool {
        self.reader.accept(phrase)
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        self.reader.expect(phrase)
    }

    /// Consumes the first of `phrases` that is next, and returns it.
    fn accept_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.accept(phrase))
    }

    fn accept_keywords<T: Keywords>(&mut self) -> Option<T> {
        T::SPELLINGS.iter().find(|(phrase, _)| self.accept(phrase)).map(|(_, value)| *value)
    }

    /// Parses what follows `phrase`, if that is next.
    fn parse_clause<T>(
        &mut self,
        phrase: &str,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        if self.accept(phrase) { parse(self).map(Some) } else { Ok(None) }
    }

    fn parse_parenthesized<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        self.parenthesis_depth += 1;
        check_limit("depth of nested parentheses", self.parenthesis_depth, MAX_NESTING_DEPTH)?;
        let inner = run_with_stack(self.parenthesis_depth, || parse(self))?;
        self.parenthesis_depth -= 1;
        self.expect(")").map(|()| inner)
    }

    /// Parses one or more elements with commas between them.
    fn parse_unbounded_list<T>(
        &mut self,
        mut parse: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut elements = Vec::new();
        while elements.is_empty() || self.accept(",") {
            elements.push(parse(self)?);
        }
        Ok(elements)
    }

    /// As [`Self::parse_unbounded_list`], for a list that the resolver searches linearly.
    fn parse_list<T>(&mut self, parse: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let elements = self.parse_unbounded_list(parse)?;
        check_limit("number of elements in a clause", elements.len(), MAX_LIST_LENGTH)?;
        Ok(elements)
    }

    /// Records that a node of the current expression has `depth`.
    fn record_leaf_depth(&mut self, depth: usize) -> Result<()> {
        self.deepest_leaf = self.deepest_leaf.max(depth);
        check_limit("depth of an expression", depth, MAX_EXPRESSION_DEPTH)
    }

    fn accept_name(&mut self) -> Option<Name<'a>> {
        let token = self.reader.peek()?;
        let name = get_name(token)?;
        self.name_offset = token.offset;
        self.reader.take(1);
        Some(name)
    }

    fn expect_name(&mut self) -> Result<Name<'a>> {
        self.accept_name().ok_or_else(|| self.reader.create_error("a name"))
    }

    fn expect_name_list(&mut self) -> Result<Vec<Name<'a>>> {
        self.parse_parenthesized(|parser| parser.parse_list(Self::expect_name))
    }

    fn accept_name_list(&mut self) -> Result<Option<Vec<Name<'a>>>> {
        self.reader.is_next(&["("]).then(|| self.expect_name_list()).transpose()
    }

    fn accept_alias(&mut self) -> Result<Option<Name<'a>>> {
        match self.reader.get_remaining() {
            [first, ..] if first.is_keyword("AS") => self.parse_clause("AS", Self::expect_name),
            [first, _, third, ..] if first.is_keyword("WINDOW") && third.is_keyword("AS") => {
                Ok(None)
            }
            _ if postgresql::is_clause_next(self) => Ok(None),
            [first, ..] if classify_keyword(first.text) == Some(KeywordClass::Join) => Ok(None),
            _ => Ok(self.accept_name()),
        }
    }

    /// Parses the name of a table, and returns whether it has a schema.
    fn expect_table_name(&mut self) -> Result<(Name<'a>, bool)> {
        let first = self.expect_name()?;
        let Some(name) = self.parse_clause(".", Self::expect_name)? else {
            return Ok((first, false));
        };
        if !is_schema_name(&first) {
            return Err(StatementError::UnknownTable(format!("{first}.{name}")));
        }
        let keeps_schema = first.eq_ignore_ascii_case(INFORMATION_SCHEMA);
        Ok((if keeps_schema { format!("{INFORMATION_SCHEMA}.{name}").into() } else { name }, true))
    }

    /// Returns the index of the parameter that is spelled `text`.
    fn number_parameter(&mut self, token: &Token<'a>) -> Result<usize> {
        let text = token.text;
        let (next_number, suffix) = (self.parameter_count + 1, &text[1..]);
        let number = if text == "?" {
            next_number
        } else if text.starts_with(['?', '$']) && suffix.bytes().all(|byte| byte.is_ascii_digit()) {
            suffix.parse().unwrap_or(usize::MAX)
        } else if suffix.contains('$') {
            return Err(StatementError::Unsupported("a dollar-quoted string".into()));
        } else {
            *self.parameter_numbers.entry(text).or_insert(next_number)
        };
        if !(1..=MAX_PARAMETER_COUNT).contains(&number) {
            let message = format!("parameter {text} is not between 1 and {MAX_PARAMETER_COUNT}");
            return Err(StatementError::Limit(message));
        }
        self.parameter_count = self.parameter_count.max(number);
        self.parameter_ends.push((token.get_end_offset(), number - 1));
        Ok(number - 1)
    }
}

/// The only schema that is a part of its tables' names.
const INFORMATION_SCHEMA: &str = "information_schema";

fn is_schema_name(name: &str) -> bool {
    let schemas = ["main", "public", "pg_catalog", INFORMATION_SCHEMA];
    schemas.iter().any(|schema| name.eq_ignore_ascii_case(schema))
}

/// Returns the name that `token` denotes where the grammar expects one. As in SQLite, a string can.
fn get_name<'a>(token: &Token<'a>) -> Option<Name<'a>> {
    match token.kind {
        TokenKind::Word if classify_keyword(token.text) == Some(KeywordClass::Reserved) => None,
        _ => token.get_identifier().or_else(|| token.get_string()),
    }
}
