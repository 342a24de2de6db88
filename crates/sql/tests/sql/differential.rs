//! Runs random queries and DML here and on plain SQLite, and compares results, errors and tables.
//!
//! Each history runs once on canonical trees and once on deltas, and both must end in equal trees.
//!
//! The generator avoids the documented differences: it writes only values of the column's type, and
//! changes unique columns one row at a time. `DIFFERENTIAL_SEED_COUNT` sets the length of the run.

use anabranch_table::{CanonicalTables, Row, Value};
use anabranch_tree::{BulkContext, DeltaScope};
use rand::prelude::*;
use rusqlite::types::ValueRef;

use crate::support::Database;

const TABLES: &str = "
    CREATE TABLE p (k INTEGER NOT NULL, s TEXT UNIQUE, i INTEGER DEFAULT 1 CHECK (i <> 7), r REAL, b BLOB, PRIMARY KEY (k))#;
    CREATE TABLE c (k INTEGER NOT NULL REFERENCES p (k) ON DELETE CASCADE ON UPDATE CASCADE, s TEXT NOT NULL,
        i INTEGER REFERENCES p (k) ON DELETE SET NULL, r REAL, b BLOB, PRIMARY KEY (s, k))#;
    CREATE TABLE h (k INTEGER, s TEXT, i INTEGER, r REAL, b BLOB);";
const TABLE_NAMES: [&str; 3] = ["p", "c", "h"];
const COLUMNS: [&str; 5] = ["k", "s", "i", "r", "b"];
const TEXTS: [&str; 12] = [
    "''",
    "'a'",
    "'A'",
    "'ab'",
    "'b'",
    "'5'",
    "'5.0'",
    "' 5'",
    "'10'",
    "'-1'",
    "'é'",
    "'a' || char(1)",
];
const EXTREMES: [&str; 7] = [
    "9223372036854775807",
    "-9223372036854775808",
    "1e19",
    "-0.0",
    "9007199254740993",
    "'1e1'",
    "'2.5'",
];

struct Generator(StdRng);

impl Generator {
    fn pick(&mut self, items: &[&'static str]) -> &'static str {
        items.choose(&mut self.0).unwrap()
    }

    fn generate_value(&mut self, column: &str) -> String {
        match column {
            _ if self.0.random_ratio(1, 12) => "NULL".into(),
            "s" => self.pick(&TEXTS).into(),
            "r" => format!("{:.1}", f64::from(self.0.random_range(-4..12)) / 2.0),
            "b" => self.pick(&["x''", "x'00'", "x'0001'", "x'61'", "x'ff'"]).into(),
            _ => self.0.random_range(-2..12).to_string(),
        }
    }

    /// Returns a literal that usually has the type of `column`.
    fn generate_operand(&mut self, column: &str) -> String {
        match self.0.random_range(0..10) {
            0 => self.pick(&EXTREMES).into(),
            1 | 2 => {
                let other = self.pick(&COLUMNS);
                self.generate_value(other)
            }
            _ => self.generate_value(column),
        }
    }

    fn generate_condition(&mut self, alias: &str, depth: u32) -> String {
        let (column, other, table) =
            (self.pick(&COLUMNS), self.pick(&COLUMNS), self.pick(&TABLE_NAMES));
        let [first, second, third] = [(); 3].map(|()| self.generate_operand(column));
        let operator = self.pick(&["=", "=", "<", "<=", ">", ">=", "<>", "IS", "IS NOT"]);
        let name = format!("{alias}.{column}");
        match self.0.random_range(0..if depth == 0 { 9 } else { 17 }) {
            0..=2 => format!("{name} {operator} {first}"),
            3 => format!("{first} {operator} {name}"),
            4 => format!("{name} BETWEEN {first} AND {second}"),
            5 => format!("{name} IN ({first}, {second}, {third})"),
            6 => format!("{name} IS {}", self.pick(&["NULL", "NOT NULL"])),
            7 => format!(
                "({name}, {alias}.{other}) {operator} ({first}, {})",
                self.generate_value(other)
            ),
            8 => format!(
                "{alias}.s {}",
                self.pick(&[
                    "= 'A' COLLATE NOCASE",
                    "> 'a' COLLATE NOCASE",
                    "LIKE 'a%'",
                    "GLOB 'a*'"
                ])
            ),
            9 => format!(
                "{name} IN (SELECT {other} FROM {table} z WHERE {})",
                self.generate_condition("z", 0)
            ),
            10 => format!("EXISTS (SELECT 1 FROM {table} z WHERE z.{other} {operator} {name})"),
            11 => format!("({name}, {alias}.{other}) IN (SELECT {column}, {other} FROM {table})"),
            choice => {
                let connective = if choice < 14 { "OR" } else { "AND" };
                format!(
                    "({} {connective} {})",
                    self.generate_condition(alias, depth - 1),
                    self.generate_condition(alias, depth - 1)
                )
            }
        }
    }

    /// Returns a query, and whether its order is fully determined.
    fn generate_query(&mut self) -> (String, bool) {
        let (table, other_table) = (self.pick(&TABLE_NAMES), self.pick(&TABLE_NAMES));
        let (first, second, filter) =
            (self.pick(&COLUMNS), self.pick(&COLUMNS), self.generate_condition("x", 2));
        let from = format!("FROM {table} x WHERE {filter}");
        match self.0.random_range(0..7) {
            0 => (format!("SELECT * {from}"), false),
            1 | 2 => {
                let directions =
                    [self.pick(&["", "DESC", "DESC", "NULLS LAST"]), self.pick(&["", "DESC"])];
                (
                    format!(
                        "SELECT {first}, {second} {from} ORDER BY 1 {}, 2 {} LIMIT 9",
                        directions[0], directions[1]
                    ),
                    true,
                )
            }
            3 => (format!("SELECT {first}, count(*), max({second}) {from} GROUP BY 1"), false),
            4 => (
                format!("SELECT {}({first}) {from}", self.pick(&["min", "max", "DISTINCT "])),
                false,
            ),
            _ => {
                let (join, operator) = (
                    self.pick(&["", "", "LEFT", "RIGHT", "FULL"]),
                    self.pick(&["=", "=", "IS", "<"]),
                );
                let second = if self.0.random() { first } else { second };
                let condition = format!(
                    "x.{first} {operator} y.{second} AND {}",
                    self.generate_condition("y", 0)
                );
                (
                    format!(
                        "SELECT * FROM {table} x {join} JOIN {other_table} y ON {condition} WHERE {filter} OR x.k > 2"
                    ),
                    false,
                )
            }
        }
    }

    fn generate_write(&mut self) -> String {
        let table = self.pick(&TABLE_NAMES);
        let filter = self.generate_condition(table, 1);
        let policy = self.pick(&["", "", "OR IGNORE", "OR REPLACE"]);
        let (key, value) = (self.generate_value("k"), self.generate_value("s"));
        let sql = match self.0.random_range(0..16) {
            0 => format!("DELETE FROM {table} WHERE {filter} AND k % 3 = {key} % 3"),
            1 => format!(
                "UPDATE {table} SET r = r + 0.5, b = {} WHERE {filter}",
                self.generate_value("b")
            ),
            2 => format!(
                "UPDATE {} {table} SET i = i + 1 WHERE {filter}",
                self.pick(&["", "OR IGNORE"])
            ),
            3 => format!(
                "UPDATE {policy} p SET k = {}, s = {value} WHERE k = {key}",
                self.generate_value("k")
            ),
            4 => format!(
                "UPDATE h SET r = p.r FROM p WHERE p.k = h.i AND {}",
                self.generate_condition("p", 0)
            ),
            5 => format!(
                "INSERT OR IGNORE INTO c (k, s, r) SELECT k, {value}, r FROM p WHERE {}",
                self.generate_condition("p", 0)
            ),
            6 => format!(
                "INSERT INTO p (k, s) VALUES ({key}, {value}), (3, NULL) ON CONFLICT (k) DO UPDATE SET i = i + excluded.i WHERE {} ON CONFLICT DO NOTHING",
                self.generate_condition("p", 0)
            ),
            _ => {
                let rows =
                    [(); 2].map(|()| COLUMNS.map(|column| self.generate_value(column)).join(", "));
                format!("INSERT {policy} INTO {table} VALUES ({})", rows.join("), ("))
            }
        };
        sql + " RETURNING k, s, i"
    }

    fn generate_indexes(&mut self) -> String {
        let generate_index = |number| {
            let column_count = self.0.random_range(1..=3);
            let columns: Vec<_> = COLUMNS.sample(&mut self.0, column_count).copied().collect();
            format!(
                "CREATE INDEX index_{number} ON {} ({});",
                self.pick(&TABLE_NAMES),
                columns.join(", ")
            )
        };
        (0..7).map(generate_index).collect()
    }
}

fn run_on_sqlite(connection: &rusqlite::Connection, sql: &str) -> rusqlite::Result<Vec<Row>> {
    let mut statement = connection.prepare(sql)?;
    let column_count = statement.column_count();
    let convert = |value: ValueRef<'_>| match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(text) => str::from_utf8(text).unwrap().into(),
        ValueRef::Blob(bytes) => bytes.to_vec().into(),
    };
    statement
        .query_map([], |row| {
            (0..column_count).map(|index| row.get_ref(index).map(convert)).collect()
        })?
        .collect()
}

/// Returns the final trees. From each step of `scopes` on, writes become deltas of its scope.
fn run_history(seed: u64, scopes: &[(usize, DeltaScope)]) -> CanonicalTables {
    let mut generator = Generator(StdRng::seed_from_u64(seed));
    let indexes = generator.generate_indexes();
    let mut database = Database::new(&(TABLES.replace('#', "") + &indexes));
    // The reference has no secondary indexes, so its answers do not depend on them.
    let reference = rusqlite::Connection::open_in_memory().unwrap();
    reference
        .execute_batch(&(TABLES.replace('#', " WITHOUT ROWID") + "PRAGMA automatic_index = OFF"))
        .unwrap();
    let compare = |database: &mut Database, sql: &str, is_ordered: bool| {
        let mut actual = database.try_execute(sql, &[]).map(|(_, result)| result.rows);
        let mut expected = run_on_sqlite(&reference, sql);
        if !is_ordered {
            actual.iter_mut().chain(&mut expected).for_each(|rows| rows.sort());
        }
        assert_eq!(
            actual.as_ref().ok(),
            expected.as_ref().ok(),
            "seed {seed}: {sql}\n{indexes}\n{:?} {:?}",
            actual.as_ref().err(),
            expected.as_ref().err()
        );
    };
    for step in 0..150 {
        if let Some(&(_, scope)) = scopes.iter().find(|(first_step, _)| *first_step == step) {
            database.defer_edits(scope);
        }
        compare(&mut database, &generator.generate_write(), false);
        for table in TABLE_NAMES {
            compare(&mut database, &format!("SELECT * FROM {table}"), false);
            compare(&mut database, &format!("SELECT count(*) FROM {table}"), false);
        }
        for _ in 0..4 {
            let (sql, is_ordered) = generator.generate_query();
            compare(&mut database, &sql, is_ordered);
        }
    }
    let (snapshot, nodes) = (&database.transaction.snapshot, &database.nodes);
    assert_eq!(database.has_deltas(), !scopes.is_empty(), "seed {seed}");
    assert_eq!(snapshot.verify(&BulkContext::new(nodes), 1).unwrap(), [], "seed {seed}");
    snapshot.compact(nodes).unwrap()
}

#[test]
fn random_histories_agree_with_sqlite() {
    let seed_count =
        std::env::var("DIFFERENTIAL_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let scopes = [(40, DeltaScope::Shared), (80, DeltaScope::Private), (120, DeltaScope::Private)];
    for seed in 0..seed_count {
        assert_eq!(run_history(seed, &scopes), run_history(seed, &[]), "seed {seed}");
    }
}
