//! Times statements that no cache has seen, on an empty table. Every row count is checked.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use anabranch_sql::{Engine, ResultSet, Statement, Transaction};
use anabranch_store::MemoryStore;
use anabranch_table::{ColumnType, Schema, Snapshot, View};
use anabranch_tree::NodeStore;

fn create_schema() -> Schema {
    let mut schema = Schema::default();
    let table = schema.add_table("issues");
    let id = table.add_column("id", ColumnType::Integer).id;
    table.set_primary_key(vec![id]);
    table.add_column("created_at", ColumnType::Timestamp);
    for index in 0..18 {
        table.add_column(&format!("text_{index}"), ColumnType::Text);
    }
    let query = "SELECT * FROM issues WHERE text_0 = 'open'".into();
    schema.views.push(View { name: "open_issues".into(), column_names: Vec::new(), query });
    schema
}

fn main() -> Result<(), Box<dyn Error>> {
    let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
    let snapshot = Snapshot::new(Arc::new(create_schema()));
    let mut engine = Engine::new(nodes);
    let format_insert = |row_count: u64| {
        let rows = (0..row_count).map(|id| format!("({id}, '2026-03-01 10:00', 'issue @')"));
        let rows = rows.collect::<Vec<_>>().join(", ");
        format!("INSERT INTO issues (id, created_at, text_0) VALUES {rows}")
    };
    // `@` stands for the number of the run, which makes each text new.
    for (name, template, run_count, expected_row_count) in [
        ("first statement of the process", "SELECT * FROM issues WHERE id = -1", 1, 0),
        ("point query, 1 column", "SELECT text_0 FROM issues WHERE id = @", 5000, 0),
        ("point query, 20 columns", "SELECT * FROM issues WHERE id = @", 5000, 0),
        ("point query on a view", "SELECT text_1 FROM open_issues WHERE id = @", 5000, 0),
        ("point update", "UPDATE issues SET text_0 = text_1 || 'x' WHERE id = @", 5000, 0),
        ("insert of 1 row", &format_insert(1), 5000, 1),
        ("insert of 100,000 rows", &format_insert(100_000), 5, 100_000),
    ] {
        let mut durations = Vec::new();
        for run in 0..run_count {
            let sql = template.replace('@', &run.to_string());
            let mut transaction = Transaction::new(snapshot.clone(), b"benchmark");
            let (mut result, start) = (ResultSet::default(), Instant::now());
            let outcome =
                engine.execute(&mut transaction, &Statement::parse(&sql)?, &[], &mut result)?;
            durations.push(start.elapsed());
            assert_eq!(outcome.changed_row_count + result.rows.len() as u64, expected_row_count);
        }
        durations.sort();
        println!("{name:<32}{:>12.1} µs", durations[run_count / 2].as_secs_f64() * 1e6);
    }
    Ok(())
}
