//! Parses INSERT, UPDATE and DELETE.

use super::Parser;
use super::expression::parse_expression;
use super::query::{parse_joins, parse_ordering, parse_output, parse_query};
use crate::syntax::{
    Assignment, Change, CommonTable, Dml, DmlAction, Insert, Ordering, Output, Upsert,
};
use crate::{ConflictPolicy, DmlVerb, Result, StatementError};

/// Parses the part of a statement that follows `with`.
pub(super) fn parse_dml<'a>(
    parser: &mut Parser<'_, 'a>,
    with: Vec<CommonTable<'a>>,
) -> Result<Dml<'a>> {
    let (verb, conflict_policy) = parse_verb(parser)?;
    let (table, _) = parser.expect_table_name()?;
    let alias = if parser.reader.is_next(&["WITH"]) { None } else { parser.accept_alias()? };
    let action = match verb {
        DmlVerb::Insert => DmlAction::Insert(parse_insert(parser)?),
        DmlVerb::Update => DmlAction::Update(Change {
            assignments: parse_assignments(parser)?,
            from: parser.parse_clause("FROM", parse_joins)?.unwrap_or_default(),
            filter: parser.parse_clause("WHERE", parse_expression)?,
        }),
        DmlVerb::Delete => DmlAction::Delete(Change {
            filter: parser.parse_clause("WHERE", parse_expression)?,
            ..Change::default()
        }),
    };
    // SQLite puts RETURNING before ORDER BY and LIMIT; the other order is accepted too.
    let mut returning = parse_returning(parser)?;
    let ordering =
        if verb == DmlVerb::Insert { Ordering::default() } else { parse_ordering(parser)? };
    if returning.is_empty() {
        returning = parse_returning(parser)?;
    }
    Ok(Dml { with, table, alias, conflict_policy, action, returning, ordering })
}

/// Parses the keywords before the name of the target.
fn parse_verb(parser: &mut Parser<'_, '_>) -> Result<(DmlVerb, ConflictPolicy)> {
    if parser.accept("INSERT") {
        let conflict_policy = parse_conflict_policy(parser)?;
        parser.expect("INTO").map(|()| (DmlVerb::Insert, conflict_policy))
    } else if parser.accept("REPLACE") {
        parser.expect("INTO").map(|()| (DmlVerb::Insert, ConflictPolicy::Replace))
    } else if parser.accept("UPDATE") {
        Ok((DmlVerb::Update, parse_conflict_policy(parser)?))
    } else if parser.accept("DELETE") {
        parser.expect("FROM").map(|()| (DmlVerb::Delete, ConflictPolicy::Abort))
    } else {
        Err(parser.reader.create_error("SELECT, VALUES, INSERT, UPDATE or DELETE"))
    }
}

fn parse_conflict_policy(parser: &mut Parser<'_, '_>) -> Result<ConflictPolicy> {
    if !parser.accept("OR") {
        return Ok(ConflictPolicy::Abort);
    }
    if parser.reader.is_next(&["FAIL", "ROLLBACK"]) {
        let subject = "OR FAIL or OR ROLLBACK (a statement is atomic)";
        return Err(StatementError::Unsupported(subject.into()));
    }
    parser.accept_keywords().ok_or_else(|| parser.reader.create_error("ABORT, IGNORE or REPLACE"))
}

fn parse_returning<'a>(parser: &mut Parser<'_, 'a>) -> Result<Vec<Output<'a>>> {
    if parser.accept("RETURNING") { parser.parse_list(parse_output) } else { Ok(Vec::new()) }
}

fn parse_assignments<'a>(parser: &mut Parser<'_, 'a>) -> Result<Vec<Assignment<'a>>> {
    parser.expect("SET")?;
    parser.parse_list(|parser| {
        let columns = match parser.accept_name_list()? {
            Some(names) => names,
            None => vec![parser.expect_name()?],
        };
        if !parser.accept("==") {
            parser.expect("=")?;
        }
        Ok(Assignment { columns, value: parse_expression(parser)? })
    })
}

fn parse_insert<'a>(parser: &mut Parser<'_, 'a>) -> Result<Insert<'a>> {
    let columns = parser.accept_name_list()?;
    let has_rows = columns.is_some() || !parser.accept("DEFAULT VALUES");
    let source = has_rows.then(|| parse_query(parser)).transpose()?;
    let mut upserts: Vec<Upsert<'a>> = Vec::new();
    // Only the last clause may omit its target.
    while upserts.last().is_none_or(|last| last.target.is_some()) && parser.accept("ON CONFLICT") {
        let target = parser.accept_name_list()?;
        parser.expect("DO")?;
        let mut update = None;
        if !parser.accept("NOTHING") {
            parser.expect("UPDATE")?;
            let assignments = parse_assignments(parser)?;
            let filter = parser.parse_clause("WHERE", parse_expression)?;
            update = Some(Change { assignments, from: Vec::new(), filter });
        }
        upserts.push(Upsert { target, update });
    }
    Ok(Insert { columns, source, upserts })
}
