//! Puts seeded, well-typed expressions and declared parameters in each position of a statement or a migration.
//!
//! Wherever a real PostgreSQL answers, `serve` must give the same answer or refuse the statement. The grammar
//! omits the differences that `docs/postgresql.md` lists.

use anabranch_client::{MigrationFile, MigrationSource, SchemaVersion};
use itertools::Itertools;
use rand::prelude::*;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::postgresql_comparison::{PostgresqlServer, TextParameter};
use crate::support::{TestServer, query_text};

const STATEMENT_COUNT: usize = 2500;
const MIGRATION_COUNT: usize = 40;
const MAX_DEPTH: usize = 3;

const SCHEMA: &str = "
    CREATE TABLE d (id BIGINT PRIMARY KEY, m JSONB, t TEXT, at TIMESTAMPTZ, out_text TEXT, out_json JSONB);
    CREATE TABLE copies (id BIGINT PRIMARY KEY, out_text TEXT, out_json JSONB);";
const ROWS: &str = r#"
    INSERT INTO d (id, m, t, at) VALUES
      (1, '{"v": true, "w": "true"}', 'true', '2026-01-31 10:00'),
      (2, '{"v": 1.10, "w": 1.1}', '1.1', '2026-03-01'),
      (3, '{"v": 7, "w": "7"}', '7', '2025-12-31 23:59:59'),
      (4, '{"v": 12345678901234567890, "w": 0}', '0', '2026-01-31'),
      (5, '{"v": "8", "w": false}', '1', NULL),
      (6, '{"v": null}', NULL, '2026-02-01');"#;

/// The spellings of each type, which is a letter after `#`: text, JSON, number, date and local time.
/// `P` is text that is no result of `->>`, because joining by two such results is a listed difference.
/// A spelling with a [`Type`] is the value of a parameter.
#[rustfmt::skip]
const LEAVES: &[(char, &str, Option<Type>)] = &[
    ('T', "(m ->> 'v')", None), ('T', "(m ->> 'w')", None), ('T', "(m #>> '{v}')", None), ('T', "t", None),
    ('T', "true", Some(Type::TEXT)), ('T', "7", Some(Type::VARCHAR)),
    ('P', "t", None), ('P', "true", Some(Type::TEXT)), ('P', "7", Some(Type::VARCHAR)),
    ('J', "(m -> 'v')", None), ('J', r#"["bug"]"#, Some(Type::JSONB)), ('J', r#"{"v": 7}"#, Some(Type::JSONB)),
    ('J', r#""7""#, Some(Type::JSONB)),
    ('N', "id", None), ('N', "19.99", Some(Type::NUMERIC)), ('N', "7", Some(Type::NUMERIC)),
    ('N', "0.5", Some(Type::FLOAT8)), ('N', "3", Some(Type::INT4)),
    ('D', "at::date", None), ('D', "2026-01-31", Some(Type::DATE)),
    ('L', "at::timestamp", None), ('L', "2026-01-31 10:00:00", Some(Type::TIMESTAMP)),
];

/// The operations that yield each type. `#A` has any type.
#[rustfmt::skip]
const OPERATIONS: &[(char, &str)] = &[
    ('T', "coalesce(#T, #T)"), ('T', "nullif(#T, #T)"), ('T', "nullif(#T, '7')"), ('T', "nullif(#T, '')"),
    ('T', "CASE WHEN id > 2 THEN #T ELSE #T END"), ('T', "(SELECT #T)"), ('T', "(#T || #T)"), ('T', "upper(#T)"),
    ('T', "(#D)::text"), ('T', "(#L)::text"), ('T', "jsonb_typeof(#J)"), ('T', "(jsonb_build_object('k', #A) ->> 'k')"),
    ('P', "coalesce(#P, #P)"), ('P', "nullif(#P, #T)"), ('P', "(SELECT #P)"), ('P', "lower(#T)"),
    ('J', "to_jsonb(#A)"), ('J', "jsonb_build_object('k', #A)"), ('J', "jsonb_build_array(#A, #A)"),
    ('J', "to_jsonb(ARRAY[#A])"), ('J', "(#J || #J)"), ('J', "(#T)::jsonb"), ('J', "coalesce(#J, #J)"),
    ('J', "nullif(#J, #J)"), ('J', "(#J -> 'v')"),
    ('D', "coalesce(#D, #D)"), ('D', "greatest(#D, #D)"), ('D', "(#L)::date"), ('D', "(#D + 1)"),
    ('L', "(#D + interval '1 hour')"), ('L', "date_trunc('month', #L)"),
];

#[rustfmt::skip]
const QUERIES: &[&str] = &[
    "SELECT #T FROM d", "SELECT (#J)::jsonb::text FROM d",
    "SELECT id::text FROM d WHERE #T = #P", "SELECT id::text FROM d WHERE #P IN (#T, #T)",
    "SELECT id::text FROM d WHERE #J = #J", "SELECT id::text FROM d WHERE #J @> #J",
    "SELECT id::text FROM d WHERE #D < #L", "SELECT id::text FROM d WHERE date(at) >= #D - 30",
    "SELECT (#D - #D)::text FROM d", "SELECT (date(at) - date(#L))::text FROM d",
    "SELECT t FROM d EXCEPT SELECT #T FROM d", "SELECT #T FROM d INTERSECT SELECT t FROM d",
    "SELECT #T FROM d UNION SELECT #T FROM d", "SELECT #T FROM d UNION ALL SELECT #T FROM d",
];

#[rustfmt::skip]
const WRITES: &[&str] = &[
    "UPDATE d SET out_text = #T", "UPDATE d SET out_json = #J", "UPDATE d SET out_text = #D",
    "UPDATE d SET (out_text, out_json) = (SELECT #T, #J)",
    "INSERT INTO copies SELECT id, #T, #J FROM d",
    "INSERT INTO copies (id, out_text) SELECT id, v FROM (SELECT id, #T AS v FROM d) s",
];

const WRITTEN_ROWS: &str = "SELECT id, out_text, out_json::jsonb::text FROM d
    UNION ALL SELECT -id, out_text, out_json::jsonb::text FROM copies ORDER BY 1";
const RESET: &str = "DELETE FROM copies; UPDATE d SET out_text = NULL, out_json = NULL";

#[derive(Debug, Default)]
struct Case {
    sql: String,
    parameters: Vec<(TextParameter, Type)>,
}

impl Case {
    fn generate(random: &mut StdRng, templates: &[&str], has_parameters: bool) -> Self {
        let (mut case, depth) = (Self::default(), random.random_range(0..=MAX_DEPTH));
        let template = templates.choose(random).unwrap();
        case.append_template(random, template, depth, has_parameters);
        case
    }

    fn append_template(
        &mut self,
        random: &mut StdRng,
        template: &str,
        depth: usize,
        has_parameters: bool,
    ) {
        let mut parts = template.split('#');
        self.sql.extend(parts.next());
        for part in parts {
            let value_type = match part.chars().next().unwrap() {
                'A' => *['T', 'J', 'N', 'D', 'L'].choose(random).unwrap(),
                value_type => value_type,
            };
            let operations = OPERATIONS.iter().filter(|it| it.0 == value_type && depth > 0);
            let leaves =
                LEAVES.iter().filter(|it| it.0 == value_type && (has_parameters || it.2.is_none()));
            match (
                operations.choose(random).filter(|_| random.random()),
                leaves.choose(random).unwrap(),
            ) {
                (Some((_, template)), _) => {
                    self.append_template(random, template, depth - 1, has_parameters)
                }
                (None, (_, text, None)) => self.sql += text,
                (None, (_, text, Some(parameter_type))) => {
                    self.parameters.push((TextParameter(text), parameter_type.clone()));
                    self.sql += &format!("${}", self.parameters.len());
                }
            }
            self.sql += &part[1..];
        }
    }

    /// Returns the sorted rows of a query or the rows after a write, or `None` if the statement fails.
    async fn run(&self, client: &Client) -> Option<String> {
        let parameters =
            self.parameters.iter().map(|(text, it)| (text as _, it.clone())).collect_vec();
        if self.sql.starts_with("SELECT") {
            let rows = client.query_typed(&self.sql, &parameters).await.ok()?;
            let cells = rows.iter().map(|row| format!("{:?}", row.try_get::<_, Option<String>>(0)));
            return Some(cells.sorted().join(", "));
        }
        client.batch_execute("BEGIN").await.unwrap();
        let rows = match client.query_typed(&self.sql, &parameters).await {
            Ok(_) => Some(query_text(client, WRITTEN_ROWS).await),
            Err(_) => None,
        };
        client.batch_execute("ROLLBACK").await.unwrap();
        rows
    }
}

#[derive(Default)]
struct Tally {
    equal_count: usize,
    refused_count: usize,
    failures: Vec<String>,
}

impl Tally {
    fn record_answer(&mut self, case: &Case, expected: &str, actual: Option<String>) {
        match actual {
            None => self.refused_count += 1,
            Some(actual) if actual == expected => self.equal_count += 1,
            Some(actual) => {
                let parameters =
                    case.parameters.iter().map(|(text, it)| format!("{} {it}", text.0)).join(", ");
                self.failures.push(format!(
                    "{} [{parameters}]\n  expected {expected}\n  actual   {actual}",
                    case.sql
                ));
            }
        }
    }

    fn assert_agreement(mut self) {
        println!(
            "{} equal, {} refused, {} different",
            self.equal_count,
            self.refused_count,
            self.failures.len()
        );
        self.failures.sort_by_key(String::len);
        assert!(self.failures.is_empty(), "{}", self.failures.join("\n"));
        assert!(self.equal_count > 2 * self.refused_count);
    }
}

async fn create_tables(client: &Client) {
    client.batch_execute(SCHEMA).await.unwrap();
    client.batch_execute(ROWS).await.unwrap();
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn generated_statements_agree_with_postgresql() {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start_empty());
    let (reference, client) = (postgresql.connect().await, server.connect().await);
    create_tables(&reference).await;
    create_tables(&client).await;
    let (mut random, mut tally) = (StdRng::seed_from_u64(1), Tally::default());
    let templates = [QUERIES, WRITES].concat();
    for _ in 0..STATEMENT_COUNT {
        let case = Case::generate(&mut random, &templates, true);
        if let Some(expected) = case.run(&reference).await {
            tally.record_answer(&case, &expected, case.run(&client).await);
        }
    }
    tally.assert_agreement();
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn generated_migrations_agree_with_postgresql() {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start_empty());
    let reference = postgresql.connect().await;
    create_tables(&reference).await;
    let mut files = Vec::new();
    let mut try_migration = |text: &str| {
        let version = SchemaVersion(files.len() as u32 + 1);
        files.push(MigrationFile { version, name: "step".into(), text: text.into() });
        let is_applied = server.repository.migrate(MigrationSource::Files(&files), None).is_ok();
        files.truncate(files.len() - usize::from(!is_applied));
        is_applied
    };
    assert!(try_migration(SCHEMA));
    server.connect().await.batch_execute(ROWS).await.unwrap();
    let (mut random, mut tally) = (StdRng::seed_from_u64(1), Tally::default());
    for _ in 0..MIGRATION_COUNT {
        let case = Case::generate(&mut random, WRITES, false);
        let Some(expected) = case.run(&reference).await else { continue };
        let is_applied = try_migration(&case.sql);
        let client = server.connect().await;
        let rows = query_text(&client, WRITTEN_ROWS).await;
        tally.record_answer(&case, &expected, is_applied.then_some(rows));
        client.batch_execute(RESET).await.unwrap();
    }
    tally.assert_agreement();
}
