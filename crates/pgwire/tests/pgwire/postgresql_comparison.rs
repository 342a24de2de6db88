//! Runs the same comparisons, conversions and parameters on a real PostgreSQL server.
//!
//! Wherever PostgreSQL answers, `serve` must give the same answer, refuse the statement, or show a
//! difference that `docs/postgresql.md` lists.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anabranch_table::ColumnType;
use bytes::BytesMut;
use itertools::{Itertools, iproduct};
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Config};

use crate::support::{TestServer, connect_with};

type BoxedError = Box<dyn std::error::Error + Sync + Send>;

const SETUP: &str = "
    CREATE TABLE c (id BIGINT PRIMARY KEY, f BOOLEAN, at TIMESTAMPTZ, u UUID, i BIGINT, r FLOAT8, t TEXT);
    INSERT INTO c VALUES
      (1, TRUE, '2026-03-01 10:22:08', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 3, 0.1, 'true'),
      (2, FALSE, '2026-03-01', 'ffeebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 10, 2.5, '10'),
      (3, TRUE, '2026-03-01 12:22:08', '00eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', -7, 3, '3.0'),
      (4, FALSE, '2026-02-28 23:59:59.999999', NULL, 9007199254740993, 9007199254740992, '2026-03-01'),
      (5, NULL, NULL, NULL, NULL, NULL, NULL);";
const INDEXES: &str = "
    CREATE INDEX c_f ON c (f); CREATE INDEX c_at ON c (at); CREATE INDEX c_u ON c (u);
    CREATE INDEX c_i ON c (i); CREATE INDEX c_r ON c (r); CREATE INDEX c_t ON c (t);";

/// Some columns, the types that are compared with them, and spellings of their values.
struct Family {
    columns: &'static [&'static str],
    types: &'static [Type],
    spellings: &'static [&'static str],
    /// Further expressions over the column `@` and the operand `#`.
    expressions: &'static [&'static str],
}

#[rustfmt::skip]
const FAMILIES: [Family; 4] = [
    Family {
        columns: &["f"],
        types: &[Type::BOOL],
        spellings: &["true", "FALSE", "t", "no", "on", "1", "0", " True "],
        expressions: &[
            "NOT #", "@ AND #", "# OR @", "# IS TRUE", "# IS NOT FALSE", "(i > 3) = #", "(NOT @) = #",
            "CASE WHEN # THEN 1 ELSE 2 END", "(@ IS NULL) = #",
        ],
    },
    Family {
        columns: &["at"],
        types: &[Type::TIMESTAMPTZ, Type::TIMESTAMP, Type::DATE],
        spellings: &[
            "2026-03-01", "2026-03-01 10:22:08", "2026-03-01T12:22:08+02:00", "2026-3-1 5:22:08-05",
            "March 1, 2026", "20260301", "2026-02-28 23:59:59.999999Z", "2026-02-28 23:59:59.9999996",
            "2026-03-01 00:30+01", "2026-03-01 +02",
        ],
        expressions: &["@::date = #", "@ - #", "now() > #"],
    },
    Family {
        columns: &["u"],
        types: &[Type::UUID],
        spellings: &[
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11",
            "a0eebc999c0b4ef8bb6d6bb9bd380a11", "{ffeebc99-9c0b-4ef8-bb6d-6bb9bd380a11}",
        ],
        expressions: &["@::text = #"],
    },
    Family {
        columns: &["i", "r"],
        types: &[Type::INT2, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC],
        spellings: &[
            "3", "-7", "010", "3.0", "2.5", "0.1", "0.10", "1e1", "9007199254740993",
            "9007199254740993.0", "18446744073709551615", "Infinity",
        ],
        expressions: &[
            "@ + #", "@ / #", "# / 2", "@ * # > 7", "@ % #", "abs(@) = #", "-@ < #", "(#)::bigint", "@::bigint = #",
            "(SELECT count(*) FROM c) > #", "(SELECT sum(id) FROM c) > #",
        ],
    },
];

#[rustfmt::skip]
const PREDICATES: [&str; 19] = [
    "@ = #", "# = @", "@ <> #", "@ < #", "# <= @", "@ IN (#)", "@ NOT IN (#, #)", "@ BETWEEN # AND #",
    "# BETWEEN @ AND @", "@ IS DISTINCT FROM #", "(@, 1) = (#, 1)", "(@, id) > (#, 1)", "# IN (SELECT @ FROM c)",
    "coalesce(@, #) = #", "nullif(@, #) IS NULL", "CASE @ WHEN # THEN TRUE END", "CASE WHEN id < 4 THEN @ END >= #",
    "(SELECT d.@ FROM c d WHERE d.id = c.id) = #", "@ IN (SELECT @ FROM c WHERE id = 2 UNION SELECT #)",
];

/// A parameter in the text format.
#[derive(Debug)]
pub struct TextParameter(pub &'static str);

impl ToSql for TextParameter {
    fn to_sql(&self, _: &Type, output: &mut BytesMut) -> Result<IsNull, BoxedError> {
        output.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// A result cell in a spelling that does not depend on the width of its type.
struct Cell(String);

impl FromSql<'_> for Cell {
    fn from_sql(cell_type: &Type, bytes: &[u8]) -> Result<Self, BoxedError> {
        Ok(Self(match *cell_type {
            Type::BOOL => bool::from_sql(cell_type, bytes)?.to_string(),
            Type::INT2 => i16::from_sql(cell_type, bytes)?.to_string(),
            Type::INT4 => i32::from_sql(cell_type, bytes)?.to_string(),
            Type::INT8 => i64::from_sql(cell_type, bytes)?.to_string(),
            Type::FLOAT8 => (f64::from_sql(cell_type, bytes)? + 0.0).to_string(),
            Type::TEXT => String::from_sql(cell_type, bytes)?,
            _ => hex::encode(bytes),
        }))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

#[derive(Debug)]
struct Case {
    sql: String,
    spelling: &'static str,
    /// The declared type of `$1`, if the operand is a parameter.
    parameter_type: Option<Type>,
    /// Whether the result is a number that was cast to text, since PostgreSQL's may be a `numeric`.
    is_number: bool,
}

impl Case {
    async fn run(&self, client: &Client) -> Option<String> {
        let parameter = TextParameter(self.spelling);
        let parameters = self.parameter_type.iter().map(|it| (&parameter as _, it.clone()));
        let rows = client.query_typed(&self.sql, &parameters.collect_vec()).await.ok()?;
        let format_cell = |cell: Option<Cell>| match cell {
            None => "NULL".into(),
            Some(Cell(text)) if !self.is_number => text,
            Some(Cell(text)) => match text.split_once('.').unwrap_or((&text, "")) {
                (whole, zeros)
                    if zeros.trim_matches('0').is_empty()
                        && let Ok(it) = whole.parse::<i64>() =>
                {
                    it.to_string()
                }
                _ => format!("{:.12e}", text.parse::<f64>().unwrap()),
            },
        };
        Some(rows.iter().map(|row| format_cell(row.get(0))).join(" "))
    }

    /// Returns the row of the table of differences in `docs/postgresql.md` that applies.
    fn find_listed_difference(&self, expected: &str, actual: &str) -> Option<&'static str> {
        let is_same_as = |column_type: ColumnType| {
            let [expected, actual] =
                [expected, actual].map(|text| column_type.parse_text(text).ok());
            expected.is_some() && expected == actual
        };
        let has_long_number =
            |text: &str| text.parse::<f64>().is_ok_and(|it| it.abs() >= 2e15 && it.is_finite());
        // Row 4 holds the numbers of 16 digits.
        let differs_only_in_row_4 = match self.sql.starts_with("SELECT id") {
            true => expected.replace(['4', ' '], "") == actual.replace(['4', ' '], ""),
            false => expected.split(' ').zip(actual.split(' ')).positions(|(a, b)| a != b).eq([3]),
        };
        let is_integer = self.spelling.parse::<i64>().is_ok();
        let has_real = !is_integer
            || self
                .sql
                .split(|it: char| !it.is_alphanumeric())
                .any(|it| ["r", "float4", "float8", "numeric"].contains(&it))
            || matches!(self.parameter_type, Some(Type::FLOAT4 | Type::FLOAT8))
            || self.parameter_type == Some(Type::NUMERIC) && self.sql.contains('/');
        if self.spelling.ends_with(".9999996") {
            Some("seventh fractional digit")
        } else if !is_integer
            && self.sql.contains("SET t =")
            && self.parameter_type == Some(Type::FLOAT4)
        {
            Some("a `float4` parameter")
        } else if self.sql.contains("SET t =")
            && (is_same_as(ColumnType::Timestamp)
                || is_same_as(ColumnType::Real)
                || is_same_as(ColumnType::Boolean))
        {
            Some("as text").filter(|_| {
                self.parameter_type != Some(Type::NUMERIC)
                    || ["1e1", "010"].contains(&self.spelling)
            })
        } else if self.spelling.parse::<f64>().is_ok()
            && self.sql.contains('\'')
            && !self.sql.contains("'::")
            && (self.spelling == "Infinity"
                || ["count(", "sum(", "abs(", "coalesce(", "nullif(", "(-", "END >=", "UNION"]
                    .iter()
                    .any(|it| self.sql.contains(it)))
        {
            Some("`count(*) > '3'`")
        } else if self.sql.contains('%') && has_real {
            Some("`5.5 % 2`")
        } else if has_real
            && self.spelling.parse::<f64>().is_ok()
            && (has_long_number(self.spelling) || differs_only_in_row_4)
        {
            Some("more than 15 digits")
        } else {
            None
        }
    }
}

fn list_cases(family: &Family) -> Vec<Case> {
    let mut cases = Vec::new();
    for (&column, &spelling) in iproduct!(family.columns, family.spellings) {
        let mut operands =
            vec![(format!("'{spelling}'"), None), ("$1".into(), Some(Type::UNKNOWN))];
        if spelling.parse().is_ok_and(f64::is_finite) || ["true", "FALSE"].contains(&spelling) {
            operands.push((format!("({spelling})"), None));
        }
        for operand_type in family.types {
            operands.push(("$1".into(), Some(operand_type.clone())));
            operands.push((format!("$1::{operand_type}"), Some(Type::UNKNOWN)));
            operands.push((format!("'{spelling}'::{operand_type}"), None));
        }
        let filters =
            PREDICATES.map(|it| (format!("SELECT id FROM c WHERE {it} ORDER BY id"), false));
        let projections = family.expressions.iter().chain(&["coalesce(@, #)"]).map(|expression| {
            let is_number = expression.contains(['+', '/', '%']);
            (
                format!(
                    "SELECT ({expression}){} FROM c ORDER BY id",
                    if is_number { "::text" } else { "" }
                ),
                is_number,
            )
        });
        let writes = ["@", "t"].map(|it| (format!("UPDATE w SET {it} = # RETURNING {it}"), false));
        let templates = filters.into_iter().chain(projections).chain(writes);
        for ((template, is_number), (operand, parameter_type)) in iproduct!(templates, operands) {
            let sql = template.replace('@', column).replace('#', &operand);
            cases.push(Case { sql, spelling, parameter_type, is_number });
        }
    }
    cases
}

/// A server that listens only on a socket in its own directory.
pub struct PostgresqlServer(tempfile::TempDir);

impl PostgresqlServer {
    /// PostgreSQL refuses to run as root.
    const UNPRIVILEGED_ID: u32 = 65_534;

    pub fn start() -> Self {
        let server = Self(tempfile::tempdir().unwrap());
        if server.0.path().metadata().unwrap().uid() == 0 {
            std::os::unix::fs::chown(server.0.path(), Some(Self::UNPRIVILEGED_ID), None).unwrap();
        }
        let options = format!(
            "-h '' -k {} -F -c TimeZone=UTC -c log_min_messages=fatal",
            server.0.path().display()
        );
        assert!(server.run_pg_ctl(&[
            "initdb",
            "-o",
            "--no-sync --auth=trust --username=postgres --locale=C.UTF-8"
        ]));
        assert!(server.run_pg_ctl(&["start", "--log=log", "-o", &options]));
        server
    }

    /// Returns the directory of its socket.
    pub fn get_host(&self) -> &Path {
        self.0.path()
    }

    pub async fn connect(&self) -> Client {
        connect_with(Config::new().host_path(self.0.path()).user("postgres")).await.unwrap()
    }

    fn run_pg_ctl(&self, arguments: &[&str]) -> bool {
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/drivers/pg_ctl");
        let mut command = Command::new(program.canonicalize().unwrap());
        command.args(arguments).args(["--silent", "--pgdata=data"]).current_dir(self.0.path());
        command.uid(self.0.path().metadata().unwrap().uid()).status().unwrap().success()
    }
}

impl Drop for PostgresqlServer {
    fn drop(&mut self) {
        self.run_pg_ctl(&["stop", "--mode=immediate"]);
    }
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn typed_comparisons_and_parameters_agree_with_postgresql() {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start());
    let reference = postgresql.connect().await;
    let (client, cases) =
        (server.connect().await, FAMILIES.iter().flat_map(list_cases).collect_vec());
    let scratch_table =
        SETUP.split(';').next().unwrap().replace(" c ", " w ") + "; INSERT INTO w (id) VALUES (1);";
    let (mut counts, mut failures) = (BTreeMap::<_, usize>::new(), Vec::new());
    for script in [&(scratch_table + SETUP), INDEXES] {
        reference.batch_execute(script).await.unwrap();
        client.batch_execute(script).await.unwrap();
        for case in
            cases.iter().filter(|case| script != INDEXES || case.sql.starts_with("SELECT id"))
        {
            let Some(expected) = case.run(&reference).await else { continue };
            let outcome = match case.run(&client).await {
                None => "refused",
                Some(actual) if actual == expected => "equal",
                Some(actual) => {
                    case.find_listed_difference(&expected, &actual).unwrap_or_else(|| {
                        let Case { sql, spelling, parameter_type, .. } = case;
                        failures.push(format!(
                            "{sql} | {spelling} {parameter_type:?} | {expected} | {actual}"
                        ));
                        "different"
                    })
                }
            };
            *counts.entry(outcome).or_default() += 1;
        }
    }
    println!("{counts:?}");
    assert!(
        failures.is_empty(),
        "statement | operand | expected | actual\n{}",
        failures.join("\n")
    );
    assert!(counts.remove("equal") > counts.remove("refused").map(|count| 5 * count));
    for difference in counts.keys() {
        assert!(
            include_str!("../../../../docs/postgresql.md").contains(difference),
            "{difference}"
        );
    }
}

#[tokio::test]
async fn parameters_keep_their_values() {
    let server = TestServer::start();
    let client = server.connect().await;
    for (sql, spelling, parameter_type, expected) in [
        ("SELECT count(*) FROM issues WHERE NOT $1", "true", Type::UNKNOWN, Some("0")),
        (
            "INSERT INTO samples (i) VALUES ($1) RETURNING i",
            "9007199254740993.0",
            Type::NUMERIC,
            Some("9007199254740993"),
        ),
        (
            "INSERT INTO samples (t) VALUES ($1) RETURNING t",
            "18446744073709551615",
            Type::NUMERIC,
            Some("18446744073709551615"),
        ),
        (
            "INSERT INTO samples (r) VALUES ($1) RETURNING r",
            "18446744073709551615",
            Type::NUMERIC,
            None,
        ),
        ("SELECT $1 / 2", "3", Type::NUMERIC, Some("1.5")),
        ("SELECT $1 = DATE '2026-03-01'", "2026-03-01 00:30+01", Type::DATE, Some("true")),
    ] {
        let case = Case {
            sql: sql.into(),
            spelling,
            parameter_type: Some(parameter_type),
            is_number: false,
        };
        assert_eq!(case.run(&client).await.as_deref(), expected, "{case:?}");
    }
}
