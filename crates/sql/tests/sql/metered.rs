//! The budget of a script bounds every kind of work, and changes no result.

use anabranch_base::ErrorCode;
use anabranch_sql::{
    Script, ScriptEngine, ScriptOutput, ScriptStatement, SqlError, parse_statements,
};
use anabranch_tree::DeltaScope;

use crate::support::Database;

const SERIES: &str = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

fn create_database(row_count: usize) -> Database {
    let mut database = Database::new(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, code TEXT, rank INTEGER);
         CREATE INDEX issues_by_code ON issues (code, rank);
         CREATE TABLE events (
           id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id) ON DELETE CASCADE
         );
         CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)",
    );
    database.execute(&format!(
        "INSERT INTO issues {SERIES} SELECT i, NULL, '1', -i FROM n LIMIT {row_count};
         INSERT INTO events SELECT id, 1 FROM issues"
    ));
    database.defer_edits(DeltaScope::Private);
    database
}

fn run_script(
    engine: &mut ScriptEngine,
    database: &Database,
    text: &str,
) -> Result<ScriptOutput, SqlError> {
    let statements = parse_statements(text)?;
    let statements = statements.iter().map(|it| ScriptStatement::new(it, Vec::new()));
    let script =
        Script { statements: statements.collect::<Result<_, _>>()?, expected_row_count: None };
    engine.run_script(&mut database.transaction.clone(), &script).map(|(output, _)| output)
}

#[test]
fn each_kind_of_unbounded_work_exceeds_the_budget() {
    let database = create_database(100_000);
    let mut engine = ScriptEngine::new(database.nodes.clone());
    let long = |character: char| format!("printf('%.200000c', '{character}')");
    let (long_a, long_b) = (long('a'), long('b'));
    let nest = |depth, innermost: &str, wrap: &dyn Fn(String) -> String| {
        (0..depth).fold(innermost.to_owned(), |inner, _| wrap(inner))
    };
    let doubled_tables =
        (1..30).map(|it| format!("t{it} AS (SELECT a.x FROM t{0} a, t{0} b)", it - 1));
    let columns = (0..1500).map(|index| format!("x || {index}")).collect::<Vec<_>>().join(", ");
    for script in [
        format!("{SERIES} SELECT count(*) FROM n"),
        format!("{SERIES} SELECT i FROM n"),
        format!("{SERIES} SELECT count(*) FROM (SELECT {long_a} || i FROM n ORDER BY 1)"),
        format!("{SERIES} SELECT count(DISTINCT zeroblob(200000) || i) FROM n"),
        format!(
            "{SERIES}, v (x) AS MATERIALIZED (SELECT {long_a}) SELECT sum(length(x)) FROM v, n"
        ),
        format!("WITH v (x) AS MATERIALIZED (SELECT {long_a}) SELECT {columns} FROM v"),
        format!(
            "WITH t0 (x) AS (SELECT 1), {} SELECT * FROM t29",
            Vec::from_iter(doubled_tables).join(", ")
        ),
        nest(40, "SELECT id AS x FROM issues", &|inner| {
            format!("SELECT x + x AS x FROM ({inner})")
        }),
        "SELECT length(randomblob(100000000))".into(),
        format!("SELECT trim({long_a}, {long_b} || 'a')"),
        format!("SELECT instr({long_a}, substr({long_a}, 100000) || 'b')"),
        format!("SELECT {long_a} LIKE '%' || substr({long_a}, 160000) || 'b'"),
        format!("SELECT {long_a} REGEXP '(a?){{9000}}b'"),
        "SELECT count(*) FROM issues WHERE owner = 'ada'".into(),
        "SELECT id FROM issues WHERE code = 1 ORDER BY rank LIMIT 1".into(),
        "UPDATE issues SET owner = 'ada' WHERE id <= 1000".into(),
        format!("UPDATE issues SET owner = {long_a} WHERE id <= 20"),
        "DELETE FROM issues WHERE id = 1".into(),
        "SELECT 1;".repeat(3000),
        format!("SELECT '{}'", "a".repeat(40_000)),
    ] {
        let code =
            run_script(&mut engine, &database, &script).map(drop).map_err(|it| it.get_code());
        assert_eq!(code, Err(ErrorCode::Limit), "{script:.200}");
        let probe = "UPDATE issues SET owner = printf('%.1000c', 'a') WHERE id = 2";
        assert_eq!(run_script(&mut engine, &database, probe).unwrap().changed_row_count, 1);
    }
}

#[test]
fn budget_allows_a_queue_without_an_index_and_a_few_hundred_writes() {
    let database = create_database(20_000);
    let mut engine = ScriptEngine::new(database.nodes.clone());
    let script = "UPDATE issues SET owner = 'ada'
        WHERE id IN (SELECT id FROM issues WHERE owner IS NULL ORDER BY rank LIMIT 1) RETURNING id";
    let output = run_script(&mut engine, &database, script).unwrap();
    assert_eq!(
        (output.changed_row_count, &output.results[0].rows),
        (1, &vec![vec![20_000.into()]])
    );
    let script = "UPDATE issues SET owner = 'bob' WHERE id <= 500";
    assert_eq!(run_script(&mut engine, &database, script).unwrap().changed_row_count, 500);
}

#[test]
fn metered_functions_give_the_results_of_plain_ones() {
    let mut database = create_database(3);
    let mut engine = ScriptEngine::new(database.nodes.clone());
    let query = r#"SELECT instr('banana', 'n'), instr(x'0102', x'02'), replace(121, 1, 3.5),
        trim('xxaxx', 'x'), ltrim(NULL, 'x'), rtrim('aéé', 'é'), trim(' a '), unhex('01-02', '-'),
        'Abc' LIKE 'a%', 'a_c' LIKE 'a!_c' ESCAPE '!', 'abc' GLOB 'A*', 'ab' REGEXP '^\w+$',
        json_array(json_patch('{"a":1}', '{"b":2}')), json(jsonb_patch('{"a":1}', '{"a":null}')),
        hex(replace(CAST(x'ff41' AS TEXT), 'A', 'B')),
        (SELECT count(*) FROM issues WHERE code LIKE '1%')"#;
    let expected = database.try_execute(query, &[]).unwrap().1;
    assert_eq!(run_script(&mut engine, &database, query).unwrap().results, [expected]);
    let error = run_script(&mut engine, &database, "SELECT json_patch('{', '{}')").unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Sql, "{error}");
}

#[test]
fn script_uses_no_local_table() {
    let database = create_database(3);
    let mut engine = ScriptEngine::new(database.nodes.clone());
    for script in [
        "SELECT count(*) FROM notes",
        "INSERT INTO notes VALUES (1)",
        "DELETE FROM notes",
        "UPDATE issues SET rank = 0 WHERE id NOT IN (SELECT id FROM notes)",
        "UPDATE issues SET rank = 0 RETURNING (SELECT max(id) FROM notes)",
        "INSERT INTO issues (id) VALUES (1)
         ON CONFLICT DO UPDATE SET rank = (SELECT count(*) FROM notes)",
    ] {
        let error = run_script(&mut engine, &database, script).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Sql, "{script}: {error}");
    }
}
