//! Pins the results that clones must agree on, so that no dependency upgrade changes them unnoticed.

use std::collections::BTreeSet;

use anabranch_sql::{DETERMINISTIC_FUNCTIONS, tokenize};

use crate::fixture::{Database, create_tracker};

/// Lines of `expression => value`. An expression is evaluated over the rows (1, 'a'), (2, 'b') and
/// (2, NULL) of `t (n, s)`, and the value is the distinct results as SQL literals.
const FUNCTION_VECTORS: &str = include_str!("function_vectors.txt");

#[test]
fn every_allowed_function_has_its_pinned_result() {
    let database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, s TEXT); CREATE TABLE results (value TEXT)",
        "INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 2, NULL)",
    );
    let (mut called, mut actual) = (BTreeSet::new(), String::new());
    for line in FUNCTION_VECTORS.lines() {
        let expression = line.split(" => ").next().unwrap();
        called.extend(tokenize(expression).unwrap().iter().map(|token| token.text.to_lowercase()));
        let migration =
            database.migrate(&format!("INSERT INTO results SELECT quote({expression}) FROM t"));
        actual +=
            &format!("{expression} => {}\n", migration.query("SELECT DISTINCT value FROM results"));
    }
    assert!(actual == FUNCTION_VECTORS, "the results are now:\n{actual}");
    let unpinned: Vec<_> =
        DETERMINISTIC_FUNCTIONS.iter().filter(|name| !called.contains(**name)).collect();
    assert!(unpinned.is_empty(), "{unpinned:?}");
}

#[test]
fn rekey_has_pinned_keys_and_hashes() {
    let migration = create_tracker().migrate(
        "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP; INSERT INTO notes SELECT kind FROM issues",
    );
    let output = migration.get_output();
    assert_eq!(
        output.query("SELECT id FROM events"),
        "019b76da-a800-82b9-8a0f-f73cbf25b458; 019b76da-a800-82b9-8a0f-f73cbf25b459; \
         019b7c01-0400-8440-9e5f-1cf3e08c068a; 019b8127-6000-88df-855e-9dd0cdf74f6a"
    );
    let (chain, root) =
        (output.snapshot.schema.chain_hash, output.snapshot.get_root_hash().unwrap());
    let lineage = migration.run.get_lineage()[&0].root_hash().unwrap();
    assert_eq!(
        format!("{chain:.16} {root:.16} {lineage:.16}"),
        "3bfa17a9e68cb3db 6903e25bc199e7ad e7375836c3a8f094"
    );
}
