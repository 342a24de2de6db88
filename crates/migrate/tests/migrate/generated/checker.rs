//! Runs one statement in every way, and compares the results.

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrateError, MigrationRun, Plan};
use anabranch_sql::SqlError;
use anabranch_table::Snapshot;

use super::generator::{Generator, OrderDependence, Spelling};
use super::reference::{Contents, Reference};
use super::statement::Statement;
use crate::fixture::Database;

/// The number of statements in each late change.
const LATE_CHANGE_LENGTHS: [usize; 2] = [2, 8];

/// What a statement did.
#[derive(Clone, Debug)]
enum Outcome {
    Rows(Contents),
    /// The rows violate a constraint.
    Violation(String),
    Error(String),
}

/// Two executions of a statement disagree.
#[derive(Debug)]
pub struct Fault {
    pub kind: String,
    pub details: String,
}

/// What became of a statement for which all executions agree.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agreement {
    ChangedRows,
    ChangedNothing,
    ViolatedConstraint,
    /// A migration refuses it, for this reason.
    Refused(String),
}

/// A generated database in one spelling.
pub struct Subject {
    pub generator: Generator,
    pub database: Database,
    /// The statements that created `database`.
    pub script: String,
    /// The statements of each late change, and `database` after them.
    pub late_changes: Vec<(String, Database)>,
}

impl Subject {
    pub fn new(seed: u64, spelling: Spelling) -> Self {
        let mut generator = Generator::new(seed, spelling);
        let ddl = generator.generate_schema();
        let (rows, database) =
            apply_valid(&Database::new(&ddl, "").with_deferred_edits(), generator.generate_rows());
        let late_changes = LATE_CHANGE_LENGTHS.map(|length| {
            apply_valid(&database, (0..length).map(|_| generator.generate_late_change()).collect())
        });
        Self { generator, database, script: ddl + &rows, late_changes: late_changes.into() }
    }
}

/// Returns those of `statements` that violate no constraint, and `database` after them.
fn apply_valid(database: &Database, mut statements: Vec<String>) -> (String, Database) {
    let mut database = database.clone();
    statements.retain(|sql| {
        let result = database.try_execute(sql);
        result
            .inspect_err(|error| {
                assert_eq!(error.get_code(), ErrorCode::Constraint, "{sql}: {error}")
            })
            .is_ok()
    });
    (statements.iter().map(|sql| format!("{sql};\n")).collect(), database)
}

/// One statement in each spelling.
#[derive(Clone, Debug)]
pub struct Case {
    pub distinct: Statement,
    pub colliding: Statement,
    pub sqlite: Statement,
}

/// The same generated database in each spelling.
pub struct Checker {
    pub distinct: Subject,
    pub colliding: Subject,
    reference: Reference,
    reference_generator: Generator,
    initial_contents: Contents,
}

impl Checker {
    pub fn new(seed: u64) -> Self {
        let [distinct, colliding] =
            [Spelling::Distinct, Spelling::Colliding].map(|spelling| Subject::new(seed, spelling));
        let initial_contents = read_contents(&distinct.database, &distinct.database.snapshot);
        let mut reference_generator = Generator::new(seed, Spelling::Sqlite);
        let ddl = reference_generator.generate_schema();
        let names = reference_generator.tables.iter().map(|table| table.name.clone()).collect();
        let reference = Reference::new(&ddl, names, &initial_contents);
        // The reference copies its rows, but must draw the same random numbers.
        reference_generator.generate_rows();
        for _ in 0..LATE_CHANGE_LENGTHS.iter().sum() {
            reference_generator.generate_late_change();
        }
        Self { distinct, colliding, reference, reference_generator, initial_contents }
    }

    pub fn generate_case(&mut self) -> Case {
        Case {
            distinct: self.distinct.generator.generate_statement(),
            colliding: self.colliding.generator.generate_statement(),
            sqlite: self.reference_generator.generate_statement(),
        }
    }

    pub fn check_case(&self, case: &Case) -> Result<Agreement, Fault> {
        let (database, Statement { text, order_dependence, .. }) =
            (&self.distinct.database, &case.distinct);
        let plan = database.compile(text);
        let is_determined = match order_dependence {
            OrderDependence::None => true,
            OrderDependence::Possible => plan.is_ok(),
            OrderDependence::Survivor => false,
        };
        let in_sql = run_statement(database, text);
        if let Some(literal) = find_refused_literal(&in_sql)
            && plan.is_err()
            && !text.contains(&format!("(+{literal})"))
        {
            // SQLite keeps the original, so its rows differ if a refused literal had been converted.
            let mut case = case.clone();
            mark_refused_literals(database, &mut case.distinct, literal);
            mark_refused_literals(&self.colliding.database, &mut case.colliding, literal);
            return self.check_case(&case);
        }
        if let (Outcome::Error(message), Err(_)) = (&in_sql, &plan)
            && message.ends_with("is not supported")
        {
            return Ok(Agreement::Refused(format!("also by sql: {message}")));
        }
        if is_determined {
            self.check_sql(case, &in_sql)?;
        }

        let renamed = self.colliding.database.try_migrate(&case.colliding.text);
        let renamed = renamed.map_or_else(Outcome::from, |migration| {
            read_run(&self.colliding.database, &migration.plan, Ok(migration.run))
        });
        let plan = match plan {
            Ok(plan) => plan,
            Err(error) => {
                let (reason, refusal) = (describe_refusal(&error), Outcome::from(error));
                compare("colliding names change a migration", &refusal, &renamed)?;
                let details = format!("{refusal:?}");
                let kind = "a migration rejects a valid statement".into();
                return reason.map(Agreement::Refused).ok_or(Fault { kind, details });
            }
        };
        let run = plan.run(&database.create_context(), &database.snapshot);
        let successful_run = run.as_ref().ok().cloned();
        let migrated = read_run(database, &plan, run);
        if is_unresolved_collision(text, &migrated) {
            return Ok(Agreement::Refused("IGNORE or REPLACE meets a UNIQUE index".into()));
        }
        if is_determined {
            compare("a migration differs from sql", &in_sql, &migrated)?;
        }
        compare("colliding names change a migration", &migrated, &renamed)?;
        if let Some(run) = successful_run {
            self.check_propagation(&plan, &run, is_determined.then_some(text))?;
        }
        Ok(match migrated {
            Outcome::Rows(rows) if rows == self.initial_contents => Agreement::ChangedNothing,
            Outcome::Rows(_) => Agreement::ChangedRows,
            _ => Agreement::ViolatedConstraint,
        })
    }

    /// Compares `in_sql` with the results of plain SQLite and of the colliding names.
    fn check_sql(&self, case: &Case, in_sql: &Outcome) -> Result<(), Fault> {
        if let [Some(distinct), Some(colliding), Some(sqlite)] =
            [&case.distinct.query, &case.colliding.query, &case.sqlite.query]
// A tie between 0 and 0.0 shows in a query, even if it is stored as one value.
&& case.distinct.order_dependence == OrderDependence::None
        {
            let expected = self.reference.run_query(sqlite).map(|rows| Contents::new([rows]));
            let actual = run_query(&self.distinct.database, distinct);
            compare("sql differs from SQLite", &expected.into(), &actual)?;
            let renamed = run_query(&self.colliding.database, colliding);
            compare("colliding names change sql", &actual, &renamed)?;
        }
        let expected = self.reference.run_statement(&case.sqlite.text).into();
        if !is_checked_row_by_row(&case.sqlite.text, &expected) {
            compare("sql differs from SQLite", &expected, in_sql)?;
        }
        let renamed = run_statement(&self.colliding.database, &case.colliding.text);
        compare("colliding names change sql", in_sql, &renamed)
    }

    /// Compares the propagation of each late change with a full run, and with `statement` in `sql`.
    fn check_propagation(
        &self,
        plan: &Plan,
        run: &MigrationRun,
        statement: Option<&String>,
    ) -> Result<(), Fault> {
        for (script, input) in &self.distinct.late_changes {
            let add_script = |fault: Fault| Fault {
                details: format!("{}\nafter the late change:\n{script}", fault.details),
                ..fault
            };
            let context = input.create_context();
            let propagated = plan.propagate(&context, run, &input.snapshot);
            let recomputed = plan.run(&context, &input.snapshot);
            if propagated.as_ref().ok() != recomputed.as_ref().ok() {
                let kind = "propagation differs from a full run".into();
                return Err(add_script(Fault { kind, details: String::new() }));
            }
            let propagated = read_run(input, plan, propagated);
            if let Some(text) = statement.filter(|text| !is_unresolved_collision(text, &propagated))
            {
                compare("propagation differs from sql", &run_statement(input, text), &propagated)
                    .map_err(add_script)?;
            }
        }
        Ok(())
    }
}

/// A listed difference: SQLite checks the unique keys of an UPDATE after each row.
fn is_checked_row_by_row(text: &str, in_sqlite: &Outcome) -> bool {
    !text.contains(" INTO ")
        && matches!(in_sqlite, Outcome::Violation(message) if message.starts_with("UNIQUE"))
}

/// A listed limit: a migration resolves only collisions in the primary key, and fails on others.
fn is_unresolved_collision(text: &str, migrated: &Outcome) -> bool {
    ["IGNORE", "REPLACE", "DO NOTHING"].iter().any(|keyword| text.contains(keyword))
        && matches!(migrated, Outcome::Violation(message) if message.contains("users have (code)"))
}

/// Returns the reason of a deliberate refusal, without the names in it.
fn describe_refusal(error: &MigrateError) -> Option<String> {
    match error {
        MigrateError::Statement { cause, .. } => describe_refusal(cause),

        MigrateError::Sql(SqlError::Unsupported(feature)) => {
            Some(feature.split(" through ").next()?.into())
        }
        _ => error.get_hint().map(|hint| format!("hint: {hint:.70}")),
    }
}

fn compare(check: &str, expected: &Outcome, actual: &Outcome) -> Result<(), Fault> {
    let (difference, details) = match (expected, actual) {
        (Outcome::Rows(expected), Outcome::Rows(actual)) if expected != actual => {
            let (missing, unexpected) = (expected.subtract(actual), actual.subtract(expected));
            ("other rows", format!("missing: {missing:#?}\nunexpected: {unexpected:#?}"))
        }
        _ if std::mem::discriminant(expected) == std::mem::discriminant(actual) => return Ok(()),
        (Outcome::Rows(_), Outcome::Violation(message) | Outcome::Error(message)) => {
            ("only one fails", format!("unexpected error: {message}"))
        }
        (Outcome::Violation(message) | Outcome::Error(message), Outcome::Rows(_)) => {
            ("only one fails", format!("expected error: {message}"))
        }
        _ => ("other error", format!("expected {expected:?}, but got {actual:?}")),
    };
    Err(Fault { kind: format!("{check}: {difference}"), details })
}

fn read_contents(database: &Database, snapshot: &Snapshot) -> Contents {
    Contents::new(snapshot.schema.tables.values().map(|table| {
        let entries = snapshot.get_rows_tree(table.id).scan(&database.nodes).into_entries();
        let rows = entries.map(|entry| {
            let (key, value) = entry.unwrap();
            let row = table.decode_row(&key, &value).unwrap();
            table.list_visible_columns().map(|(index, _)| row[index].clone()).collect()
        });
        rows.collect()
    }))
}

fn read_run(database: &Database, plan: &Plan, run: Result<MigrationRun, MigrateError>) -> Outcome {
    run.map(|run| read_contents(database, &run.get_output(plan))).into()
}

fn run_statement(database: &Database, sql: &str) -> Outcome {
    let mut database = database.clone();
    database.try_execute(sql).map(|_| read_contents(&database, &database.snapshot)).into()
}

fn run_query(database: &Database, sql: &str) -> Outcome {
    database.clone().try_execute(sql).map(|result| Contents::new([result.rows])).into()
}

impl<E: Into<Outcome>> From<Result<Contents, E>> for Outcome {
    fn from(result: Result<Contents, E>) -> Self {
        result.map_or_else(E::into, Self::Rows)
    }
}

impl Outcome {
    fn from_error(error: impl ToString, is_violation: bool) -> Self {
        if is_violation {
            Self::Violation(error.to_string())
        } else {
            Self::Error(error.to_string())
        }
    }
}

impl From<SqlError> for Outcome {
    fn from(error: SqlError) -> Self {
        Self::from_error(&error, error.get_code() == ErrorCode::Constraint)
    }
}

impl From<MigrateError> for Outcome {
    fn from(error: MigrateError) -> Self {
        Self::from_error(&error, error.get_code() == ErrorCode::Constraint)
    }
}

impl From<rusqlite::Error> for Outcome {
    fn from(error: rusqlite::Error) -> Self {
        // Every generated statement is valid, so that two errors cannot pass for an agreement.
        let code = error.sqlite_error_code();
        assert_eq!(code, Some(rusqlite::ErrorCode::ConstraintViolation), "SQLite failed: {error}");
        Self::Violation(error.to_string())
    }
}

/// Returns the quoted number for which a comparison was refused.
fn find_refused_literal(outcome: &Outcome) -> Option<&str> {
    let Outcome::Error(message) = outcome else { return None };
    let (prefix, _) = message.split_once(" with a computed number")?;
    Some(prefix.split_once("cannot compare the text ")?.1)
}

/// Adds a unary plus, with which a comparison is accepted, to each refused occurrence of `literal`.
fn mark_refused_literals(database: &Database, statement: &mut Statement, literal: &str) {
    let marked = format!("(+{literal})");
    for sql in [&mut statement.text].into_iter().chain(&mut statement.query) {
        *sql = sql.replace(literal, &marked);
        let starts = Vec::from_iter(sql.rmatch_indices(&marked).map(|(start, _)| start));
        for start in starts {
            let mut restored = sql.clone();
            restored.replace_range(start..start + marked.len(), literal);
            if find_refused_literal(&run_statement(database, &restored)).is_none() {
                *sql = restored;
            }
        }
    }
}
