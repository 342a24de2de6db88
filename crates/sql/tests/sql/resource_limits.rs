//! Statements that are large, deep or endless.

use crate::support::{Database, format_numbers};

const TABLE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)";

/// Runs `test` with the stack of a node's threads.
fn run_on_small_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(2 << 20).spawn(test).unwrap().join().unwrap();
}

/// Returns a WITH clause for `c0` to `c{count}`, each of which is `query` over the previous one as `@`.
fn format_chain(count: usize, query: &str) -> String {
    let format_table = |index: usize| {
        format!(", c{} AS ({})", index + 1, query.replace('@', &format!("c{index}")))
    };
    format!("WITH c0 AS (SELECT n FROM t){}", (0..count).map(format_table).collect::<String>())
}

#[test]
fn unique_index_is_enforced_beside_a_deferred_index_of_its_column() {
    let mut database = Database::new(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT, padding TEXT);
        CREATE INDEX by_email ON users (email, id); CREATE UNIQUE INDEX one_email ON users (email)",
    );
    database.execute(&format!(
        "{} INSERT OR IGNORE INTO users SELECT n, n % 10000, hex(zeroblob(2000)) FROM numbers",
        format_numbers(11_000)
    ));
    assert_eq!(database.query("SELECT count(*), max(id) FROM users"), "10000|10000");
}

#[test]
fn longest_pattern_needs_no_large_thread() {
    run_on_small_stack(|| {
        let (text, pattern) = ("a".repeat(24_000), "%a".repeat(24_000));
        let mut database = Database::new(
            "CREATE TABLE rules (pattern TEXT, example TEXT, is_match INTEGER, CHECK (example GLOB pattern))",
        );
        database.execute(&format!(
            "INSERT INTO rules VALUES (replace('{pattern}', '%', '*'), '{text}', 0)"
        ));
        database.migrate(&format!("UPDATE rules SET is_match = example LIKE '{pattern}'")).unwrap();
        let query = "SELECT is_match, glob(pattern, example) FROM rules";
        assert_eq!(database.query(query), "1|1");
    });
}

#[test]
fn chain_that_merges_into_a_deep_or_large_expression_runs() {
    let deep_sum = format!("SELECT n{} AS n FROM @", "+1".repeat(900));
    let many_arms =
        format!("SELECT n FROM @{}", " UNION ALL SELECT n FROM t WHERE n < 0".repeat(400));
    for (count, query, expected) in [
        (150, deep_sum, "135001"),
        (40, many_arms, "1"),
        (60, "SELECT n + n - n AS n FROM @".into(), "1"),
        (60, "SELECT DISTINCT n + n - n AS n FROM @ WHERE n > 0".into(), "1"),
    ] {
        run_on_small_stack(move || {
            let mut database =
                Database::new(&format!("{TABLE}; CREATE TABLE u (n INTEGER PRIMARY KEY)"));
            database.execute("INSERT INTO t VALUES (1, 1)");
            let chain = format_chain(count, &query);
            assert_eq!(database.query(&format!("{chain} SELECT n FROM c{count}")), expected);
            database.migrate(&format!("{chain} INSERT INTO u SELECT n FROM c{count}")).unwrap();
            assert_eq!(database.query("SELECT n FROM u"), expected);
        });
    }
}

#[test]
fn path_that_grows_on_a_cycle_fails_its_migration() {
    for (operator, step) in [
        ("UNION ALL", "parents.id || '/' || route"),
        ("UNION", "parents.id || '/' || route"),
        ("UNION ALL", "route || route"),
    ] {
        let mut database =
            Database::new("CREATE TABLE issues (id TEXT PRIMARY KEY, parent TEXT, path TEXT)");
        let migration = format!(
            "WITH RECURSIVE up (id, ancestor, route) AS (
                SELECT id, parent, id FROM issues
                {operator} SELECT up.id, parents.parent, {step} FROM up JOIN issues parents ON parents.id = ancestor)
            UPDATE issues SET path = (SELECT max(route) FROM up WHERE up.id = issues.id AND ancestor IS NULL)"
        );
        database.execute("INSERT INTO issues VALUES ('a', NULL, NULL), ('b', 'a', NULL)");
        database.migrate(&migration).unwrap();
        let expected = if step == "route || route" { "a; bb" } else { "a; a/b" };
        assert_eq!(database.query("SELECT path FROM issues"), expected);
        database.execute("UPDATE issues SET parent = 'b' WHERE id = 'a'");
        let message = database.migrate(&migration).unwrap_err().to_string();
        assert!(message.contains("exceeded their size limit"), "{message}");
    }
}

#[test]
fn full_join_over_a_long_chain_is_checked_for_collations() {
    for query in
        [format!("SELECT n{} AS n FROM @", "+0".repeat(900)), "SELECT n + n - n AS n FROM @".into()]
    {
        run_on_small_stack(move || {
            let mut database = Database::new(TABLE);
            database.execute("INSERT INTO t VALUES (1, 1)");
            let sql =
                format!("{} SELECT n FROM c100 FULL JOIN t USING (n)", format_chain(100, &query));
            assert_eq!(database.query(&sql), "1");
        });
    }
}

#[test]
fn recursion_whose_rows_do_not_grow_may_pass_on_any_length() {
    let mut database =
        Database::new("CREATE TABLE texts (body TEXT); CREATE TABLE counts (n INTEGER)");
    database.execute(
        "INSERT INTO texts VALUES (replace(hex(zeroblob(4000)), '00', printf('%.99c ', 'x')))",
    );
    // The rests are 800 MB together.
    let migration = "WITH RECURSIVE words (word, rest) AS (
            SELECT '', body FROM texts
            UNION ALL SELECT substr(rest, 1, 99), substr(rest, 101) FROM words WHERE rest <> '')
        INSERT INTO counts SELECT count(*) FROM words WHERE word <> ''";
    database.migrate(migration).unwrap();
    assert_eq!(database.query("SELECT n FROM counts"), "4000");
}

#[test]
fn join_of_compound_views_still_searches_their_tables() {
    let arms = ["SELECT id, n FROM t"; 24].join(" UNION ALL ");
    let mut database = Database::new(&format!("{TABLE}; CREATE VIEW v AS {arms}"));
    database.execute(&format!("{} INSERT INTO t SELECT n, n FROM numbers", format_numbers(1000)));
    let plan = database
        .explain("SELECT * FROM v a JOIN v b ON b.id = a.n JOIN v c ON c.id = b.n WHERE a.id = 5");
    assert!(plan.iter().any(|step| step.contains("search primary key")), "{plan:?}");
}
