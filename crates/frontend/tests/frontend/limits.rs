//! Statements at the limits fit a thread's default stack, and those past them are refused.

use anabranch_frontend::limits::{MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH};
use anabranch_frontend::{Catalog, StatementError, find_reads, print_query, resolve_query};
use anabranch_table::{Schema, View};

use crate::support::create_schema;

const STACK_BYTES: usize = 2 << 20;

/// Resolves, prints, walks, copies and drops `sql`.
fn process_query(schema: &Schema, sql: &str) -> Result<(), StatementError> {
    let process = || {
        let query = resolve_query(&Catalog::new(schema), sql)?;
        assert_eq!(print_query(&query.clone()), print_query(&query));
        find_reads(&query);
        Ok(())
    };
    let builder = std::thread::Builder::new().name(format!("{sql:.40}")).stack_size(STACK_BYTES);
    std::thread::scope(|scope| builder.spawn_scoped(scope, process).unwrap().join().unwrap())
}

#[track_caller]
fn assert_limit_error(schema: &Schema, sql: &str) {
    let result = process_query(schema, sql);
    assert!(matches!(result, Err(StatementError::Limit(_))), "{sql:.60}: {result:?}");
}

/// Returns a query over `count` common tables, each of which is `body` with `@` for the previous one.
fn chain_common_tables(body: &str, count: usize) -> String {
    let define =
        |index| format!(", c{} AS ({})", index + 1, body.replace('@', &format!("c{index}")));
    let definitions: String = (0..count).map(define).collect();
    format!("WITH c0 AS (SELECT 1 AS a){definitions} SELECT a FROM c{count}")
}

#[test]
fn nesting_is_accepted_up_to_the_limit() {
    let schema = create_schema();
    let (expression_depth, query_depth) = (MAX_EXPRESSION_DEPTH - 1, MAX_NESTING_DEPTH);
    for (opening, closing, depth) in [
        ("", " + 1", expression_depth),
        ("", " IN (1)", expression_depth),
        ("", "::int", expression_depth / 2),
        ("", " COLLATE nocase", expression_depth),
        ("NOT ", "", expression_depth),
        ("1 BETWEEN ", " AND 2", expression_depth),
        ("CASE WHEN a THEN ", " END", expression_depth),
        ("(", ")", query_depth),
        ("coalesce(1, ", ")", query_depth),
        ("(SELECT ", ")", query_depth),
        ("(SELECT 1 FROM t WHERE NOT NOT NOT - ", ")", query_depth - 1),
        ("(SELECT 1 FROM t JOIN (SELECT 1) ON NOT NOT NOT - ", ")", query_depth - 1),
        ("(SELECT 1 ORDER BY NOT NOT NOT - ", ")", query_depth - 1),
        ("a IN (SELECT ", ")", query_depth),
        ("(SELECT sum(1) OVER (ORDER BY ", "))", query_depth / 2),
        ("* FROM (SELECT ", ")", query_depth),
    ] {
        let nest = |depth| format!("SELECT {}1{}", opening.repeat(depth), closing.repeat(depth));
        let suffix = if opening.starts_with('*') { "" } else { " FROM t" };
        assert_eq!(process_query(&schema, &(nest(depth) + suffix)), Ok(()), "{opening}{closing}");
        assert_limit_error(&schema, &(nest(depth + 2) + suffix));
        assert_limit_error(&schema, &nest(100_000));
    }
}

#[test]
fn chains_of_definitions_count_as_nesting() {
    let mut schema = create_schema();
    let chain = |count| chain_common_tables("SELECT a FROM @", count);
    assert_eq!(process_query(&schema, &chain(MAX_NESTING_DEPTH - 1)), Ok(()));
    assert_limit_error(&schema, &chain(1900));
    // Each use is resolved on top of an earlier one, so no single resolution is deep.
    let uses = "SELECT 1 FROM c150, c300, c450, c600";
    assert_limit_error(&schema, &chain(600).replace("SELECT a FROM c600", uses));
    schema.views.extend((0..5000).map(|index| View {
        name: format!("v{index}"),
        column_names: Vec::new(),
        query: format!("SELECT * FROM v{}", index + 1),
    }));
    assert_limit_error(&schema, "SELECT * FROM v0");
}

#[test]
fn exponential_expansion_is_refused() {
    let schema = create_schema();
    assert_limit_error(&schema, &chain_common_tables("SELECT x.a FROM @ x, @ y", 60));
    let aliases = format!("SELECT {}1{}", "(SELECT ".repeat(60), " AS x WHERE x + x)".repeat(60));
    assert_limit_error(&schema, &aliases);
    let recursion = "WITH r (x) AS (SELECT (".repeat(40)
        + "SELECT 1"
        + &") UNION SELECT x FROM r) SELECT x FROM r".repeat(40);
    assert_limit_error(&schema, &recursion);
}

#[test]
fn long_lists_of_rows_and_members_are_not_limited() {
    let schema = create_schema();
    let rows = format!("VALUES (1, 'a'){}", ", (1, 'a')".repeat(1_100_000));
    assert_eq!(process_query(&schema, &rows), Ok(()));
    let members = format!("SELECT 1 IN (1{})", ", 1".repeat(100_000));
    assert_eq!(process_query(&schema, &members), Ok(()));
    assert_limit_error(&schema, &format!("SELECT *{} FROM t", ", *".repeat(1000)));
    assert_limit_error(&schema, &format!("SELECT 1 FROM t{}", ", t".repeat(100_000)));
}

#[test]
fn long_alias_is_not_repeated_for_each_column() {
    let sql = format!("SELECT {} FROM t AS {}", ["a"; 100].join(", "), "x".repeat(100_000));
    let printed = print_query(&resolve_query(&Catalog::new(&create_schema()), &sql).unwrap());
    assert!(printed.sql.len() < sql.len(), "{} bytes", printed.sql.len());
}
