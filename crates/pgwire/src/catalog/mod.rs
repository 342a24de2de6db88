//! `pg_catalog` and `information_schema`, computed from the schema of each statement's snapshot.
//!
//! These are ordinary read-only tables and functions, so any query over them works, not only psql's.

mod builder;
mod functions;
mod information_schema;
mod objects;
mod pg_catalog;
mod types;

use anabranch_client::Connection;
use anabranch_sql::{Token, TokenReader, contains_phrase, split_list};

use self::builder::CatalogSource;

/// The catalogs of features that Anabranch lacks, which psql reads with functions that it lacks too.
const ABSENT_CATALOGS: [&str; 6] =
    ["pg_inherits", "pg_policy", "pg_publication", "pg_rewrite", "pg_statistic_ext", "pg_trigger"];
const AGGREGATE_FUNCTIONS: [&str; 7] =
    ["array_agg", "avg", "count", "max", "min", "string_agg", "sum"];

/// What a client said about itself, and the ID that it was given.
#[derive(Clone)]
pub(crate) struct Identity {
    pub user: String,
    pub database: String,
    pub process_id: i32,
}

pub(crate) fn register_catalog(connection: &mut Connection, identity: &Identity) {
    let source = CatalogSource::new(identity.clone());
    let tables = pg_catalog::define_tables(&source).into_iter();
    for table in tables.chain(information_schema::define_tables(&source)) {
        connection.register_table(table);
    }
    for function in functions::define_functions(&source) {
        connection.register_function(function);
    }
}

/// If every arm of the query `tokens` is an inner join with an absent catalog, returns a query with
/// the same number of columns and no rows.
pub(crate) fn answer_absent_catalog(tokens: &[Token<'_>]) -> Option<String> {
    let mut reader = TokenReader::new(tokens);
    loop {
        reader.expect("SELECT").ok()?;
        let items = reader.take_until(&["FROM"]);
        reader.expect("FROM").ok()?;
        let sources = reader.take_until(&["WHERE", "ORDER BY", "UNION"]);
        let is_absent = |source: &&[Token<'_>]| {
            let mut reader = TokenReader::new(source);
            reader.accept("pg_catalog .") && ABSENT_CATALOGS.iter().any(|name| reader.accept(name))
        };
        if !split_list(sources).iter().any(is_absent)
            || contains_phrase(items, &AGGREGATE_FUNCTIONS)
            || contains_phrase(sources, &["RIGHT", "FULL"])
        {
            return None;
        }
        reader.take_until(&["UNION"]);
        if !reader.accept("UNION") {
            return Some(format!(
                "SELECT {} LIMIT 0",
                vec!["NULL"; split_list(items).len()].join(", ")
            ));
        }
    }
}
