//! A query and its printed form must have the same result in plain SQLite.
//!
//! The printed form leaves no name to SQLite, so equal results show that the parser and the resolver
//! read the text as SQLite does. `ANABRANCH_ROUND_TRIP_COUNT` lengthens the runs.

use anabranch_frontend::{Catalog, Query, print_query, resolve_query};
use anabranch_table::Schema;
use rand::prelude::*;
use rusqlite::Connection;

use crate::grammar::expand_phrase;
use crate::support::{create_schema, open_sqlite};

/// The seeds of the queries among the first million whose outcome needs a special rule.
const RARE_SEEDS: [u64; 7] = [37_674, 490_778, 619_057, 730_993, 748_597, 959_668, 993_863];

#[derive(Debug, PartialEq)]
enum Outcome {
    SameRows,
    Invalid,
    OtherRows(String),
    OneFails(String),
}

struct Checker {
    schema: Schema,
    sqlite: Connection,
}

impl Checker {
    fn new() -> Self {
        Self { schema: create_schema(), sqlite: open_sqlite() }
    }

    fn run_query(&mut self, sql: &str) -> rusqlite::Result<Vec<String>> {
        // A mutated recursive query may never end.
        self.sqlite.progress_handler(1_000_000, Some(|| true))?;
        let mut statement = self.sqlite.prepare(sql)?;
        let indexes = 0..statement.column_count();
        let format_row = |row: &rusqlite::Row<'_>| {
            let values = indexes.clone().map(|index| row.get::<_, rusqlite::types::Value>(index));
            Ok(format!("{:?}", values.collect::<Result<Vec<_>, _>>()?))
        };
        statement.query_map([], format_row)?.collect()
    }

    /// Runs `sql`, and its tree after `edit_tree`.
    fn compare_results(&mut self, sql: &str, edit_tree: fn(&mut Query)) -> Outcome {
        let expected = self.run_query(sql);
        let mut query = match resolve_query(&Catalog::new(&self.schema), sql) {
            Ok(query) => query,
            Err(error) if expected.is_err() || is_known_refusal(&error.to_string()) => {
                return Outcome::Invalid;
            }
            Err(error) => return Outcome::OneFails(format!("refused: {error}")),
        };
        edit_tree(&mut query);
        let printed = print_query(&query).sql;
        let mut results = [expected, self.run_query(&printed)];
        if query.order_by.is_empty() {
            results.iter_mut().flatten().for_each(|rows| rows.sort());
        }
        let describe = |[expected, actual]: &[_; 2]| {
            format!("expected {expected:?}\ngot {actual:?}\nfrom {printed}")
        };
        match &results {
            [Ok(expected), Ok(actual)] if expected == actual => Outcome::SameRows,
            [Ok(_), Ok(actual)] if Self::is_result_of_other_plan(sql, &query, actual) => {
                Outcome::SameRows
            }
            [Ok(_), Ok(_)] => Outcome::OtherRows(describe(&results)),
            [Err(_), Err(_)] => Outcome::Invalid,
            [Err(error), _] if is_star_failure(&error.to_string()) => Outcome::Invalid,
            // SQLite does not see that `t.a` is the `USING` column of joins in parentheses.
            [Err(error), _]
                if error.to_string().contains("ORDER BY term does not match")
                    && sql.contains("USING ( a ) ) AS x") =>
            {
                Outcome::Invalid
            }
            _ => Outcome::OneFails(describe(&results)),
        }
    }

    /// Returns whether SQLite returns `rows` for the aggregate query `sql` when it reads its tables
    /// in another order. A bare column comes from an arbitrary row of its group.
    fn is_result_of_other_plan(sql: &str, query: &Query, rows: &[String]) -> bool {
        let returns_rows = |pragma: &str| {
            let mut checker = Self::new();
            checker.sqlite.execute_batch(pragma).unwrap();
            let mut expected = checker.run_query(sql).unwrap();
            if query.order_by.is_empty() {
                expected.sort();
            }
            expected == rows
        };
        query.get_select().is_some_and(|select| select.is_aggregate)
            && ["PRAGMA reverse_unordered_selects = ON", "PRAGMA automatic_index = OFF"]
                .into_iter()
                .any(returns_rows)
    }
}

/// Returns whether `message` refuses one of the mistakes that SQLite can overlook: an aggregate or
/// a row value that it never evaluates, or `t.a` with two items named `t`. The manual lists the
/// refusal of a collated `USING` column.
fn is_known_refusal(message: &str) -> bool {
    let ambiguous_name = message.strip_prefix("ambiguous column name: ");
    ["misuse of", "row value misused", "USING or NATURAL on a column with COLLATE"]
        .iter()
        .any(|start| message.starts_with(start))
        || ambiguous_name.is_some_and(|name| name.contains('.'))
}

/// Returns whether `message` is about a name that SQLite wrote itself when it expanded `*`. Those
/// start with a schema, or with the number or alias of joins in parentheses.
fn is_star_failure(message: &str) -> bool {
    let name = message.split_once(": ").and_then(|(_, rest)| rest.split(' ').next());
    name.is_some_and(|name| {
        ["main.", "*.", "(join-", "x."].iter().any(|start| name.starts_with(start))
    })
}

/// Checks queries that `phrase` expands to, with up to `max_mutation_count` random edits.
fn check_generated(phrase: &'static str, max_mutation_count: usize, min_valid_percent: u64) {
    let count =
        std::env::var("ANABRANCH_ROUND_TRIP_COUNT").map_or(20_000, |text| text.parse().unwrap());
    let (mut checker, mut valid_count, mut failures) = (Checker::new(), 0, Vec::new());
    for seed in (0..count).chain(RARE_SEEDS.into_iter().filter(|seed| *seed >= count)) {
        let (mut random, mut tokens) = (StdRng::seed_from_u64(seed), Vec::new());
        expand_phrase(&mut random, phrase, 0, &mut tokens);
        for _ in 0..random.random_range(max_mutation_count.min(1)..=max_mutation_count) {
            let start = random.random_range(0..=tokens.len());
            let end = tokens.len().min(start + random.random_range(0..3));
            let inserted = tokens.choose(&mut random).copied().filter(|_| random.random());
            tokens.splice(start..end, inserted);
        }
        let sql = tokens.join(" ");
        match checker.compare_results(&sql, |_| {}) {
            Outcome::SameRows => valid_count += 1,
            Outcome::Invalid => {}
            // Each parser overlooks a few mistakes, such as those in a window that is never used.
            Outcome::OneFails(_) if max_mutation_count > 0 => {}
            Outcome::OneFails(difference) | Outcome::OtherRows(difference) => {
                failures.push(format!("seed {seed}: {sql}\n{difference}"));
            }
        }
    }
    println!("{valid_count} of {count} queries from {phrase} were valid");
    failures.sort_by_key(String::len);
    let shortest = failures[..failures.len().min(10)].join("\n\n");
    assert!(failures.is_empty(), "{} queries differ:\n\n{shortest}", failures.len());
    assert!(100 * valid_count >= min_valid_percent * count);
}

#[test]
fn names_resolve_as_in_sqlite() {
    check_generated("<query>", 0, 15);
}

#[test]
fn operators_have_sqlites_precedence() {
    check_generated("SELECT <chain> <binary> <chain>", 0, 80);
}

#[test]
fn mutated_queries_keep_their_meaning_or_fail() {
    check_generated("<query>", 2, 2);
}

#[test]
fn checker_detects_swapped_limit_operands() {
    let swap_operands = |query: &mut Query| std::mem::swap(&mut query.limit, &mut query.offset);
    let (mut checker, sql) = (Checker::new(), "SELECT a FROM t ORDER BY a LIMIT 0, 1");
    assert_eq!(checker.compare_results(sql, |_| {}), Outcome::SameRows);
    assert!(matches!(checker.compare_results(sql, swap_operands), Outcome::OtherRows(_)));
}
