//! Binds values that no column can hold, and prints what is stored. `CONTROL=1` binds valid values.
use anabranch_client::{Options, Repository, Value};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory =
        std::env::args().nth(1).ok_or("expected the clone's directory as argument 1")?;
    let mut connection =
        Repository::open(directory.as_ref() as &std::path::Path, Options::default())?
            .connect_sql()?;
    let is_control = std::env::var("CONTROL").is_ok_and(|value| value == "1");
    // The invalid timestamp is in nanoseconds, where the variant takes microseconds.
    let (real, time) = if is_control {
        (1.5, 1_772_360_528_000_000)
    } else {
        (f64::NAN, 1_772_360_528_000_000_000)
    };
    for (column, value) in [("score", Value::Real(real)), ("created_at", Value::Timestamp(time))] {
        let sql = format!("UPDATE samples SET {column} = $1 RETURNING {column}");
        match connection.query(&sql, std::slice::from_ref(&value)) {
            Ok(result) if result.rows[0][0] != value => {
                println!("{column}={:?}", result.rows[0][0])
            }
            _ => println!("{column}=exact_or_refused"),
        }
    }
    Ok(())
}
