//! Generated statements have one meaning.
//!
//! Each statement must give the same rows in `sql`, as a migration and propagated after a late
//! change; in plain SQLite; and with columns and aliases renamed so that they collide.
//!
//! `ANABRANCH_STATEMENT_SEEDS=FIRST..END` selects the seeds. With one seed, the report includes the
//! statements that create its database.

mod checker;
mod expression;
mod from_clause;
mod generator;
mod query;
mod reference;
mod schema;
mod statement;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use checker::{Agreement, Case, Checker, Fault};
use parking_lot::Mutex;

const DEFAULT_SEEDS: Range<u64> = 0..100;
const STATEMENTS_PER_SEED: usize = 50;
const MAX_THREAD_COUNT: usize = 8;
/// The number of examples that the report shows for each kind of fault.
const EXAMPLE_COUNT: usize = 3;

#[derive(Default)]
struct Report {
    agreement_counts: BTreeMap<Agreement, usize>,
    /// The description of each fault, by its kind.
    faults: BTreeMap<String, Vec<String>>,
}

fn check_seed(seed: u64, report: &Mutex<Report>) {
    let mut checker = Checker::new(seed);
    for _ in 0..STATEMENTS_PER_SEED {
        let case = checker.generate_case();
        let result = catch_unwind(AssertUnwindSafe(|| checker.check_case(&case)));
        match result.unwrap_or_else(|payload| {
            let details = payload.downcast_ref::<String>().cloned().unwrap_or_default();
            Err(Fault { kind: "panic".into(), details })
        }) {
            Ok(agreement) => *report.lock().agreement_counts.entry(agreement).or_default() += 1,
            Err(Fault { kind, details }) => {
                let mut description = format!("seed {seed}: {}\n", case.distinct.text);
                if kind.starts_with("colliding") {
                    description += &format!("colliding: {}\n", case.colliding.text);
                }
                report.lock().faults.entry(kind).or_default().push(description + &details);
            }
        }
    }
}

#[test]
fn generated_statements_have_one_meaning() {
    let seeds = std::env::var("ANABRANCH_STATEMENT_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("the seeds must be FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    if seeds.end - seeds.start == 1 {
        let Checker { distinct, colliding, .. } = Checker::new(seeds.start);
        println!("{}\n-- With colliding names:\n{}", distinct.script, colliding.script);
    }
    let statement_count = seeds.clone().count() * STATEMENTS_PER_SEED;
    let (seeds, report) = (Mutex::new(seeds), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get().min(MAX_THREAD_COUNT) {
            let remaining_seeds = std::iter::from_fn(|| seeds.lock().next());
            scope.spawn(|| remaining_seeds.for_each(|seed| check_seed(seed, &report)));
        }
    });

    let Report { agreement_counts, mut faults } = report.into_inner();
    for (kind, descriptions) in &mut faults {
        descriptions.sort_by_key(|description| description.find('\n'));
        descriptions.iter().take(EXAMPLE_COUNT).for_each(|text| println!("== {kind}\n{text}\n"));
    }
    println!("{statement_count:>8} statements");
    agreement_counts.iter().for_each(|(agreement, count)| println!("{count:>8} {agreement:?}"));
    faults.iter().for_each(|(kind, faults)| println!("{:>8} FAULT: {kind}", faults.len()));
    assert!(faults.is_empty(), "some statements have more than one meaning");
    assert!(agreement_counts[&Agreement::ChangedRows] > statement_count / 4);
}

#[test]
fn checker_reports_a_statement_with_another_meaning() {
    let checker = Checker::new(0);
    let create_statement = |table: &str, condition: &str| statement::Statement {
        text: format!("DELETE FROM {table} WHERE {condition}"),
        query: None,
        order_dependence: generator::OrderDependence::None,
    };
    let check_conditions = |colliding, sqlite| {
        let case = Case {
            distinct: create_statement("notes", "true"),
            colliding: create_statement("notes", colliding),
            sqlite: create_statement("written.notes", sqlite),
        };
        checker.check_case(&case).map_err(|fault| fault.kind)
    };
    assert_eq!(check_conditions("true", "true"), Ok(Agreement::ChangedRows));
    assert_eq!(
        check_conditions("true", "false"),
        Err("sql differs from SQLite: other rows".into())
    );
    assert_eq!(
        check_conditions("false", "true"),
        Err("colliding names change sql: other rows".into())
    );
}
