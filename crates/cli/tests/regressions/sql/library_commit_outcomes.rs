//! Runs an INSERT in a transaction, and prints whether its last `COMMIT` succeeded.
//! Argument 2 is `lock_timeout` or `failed_statement`. `CONTROL=1` leaves that trigger out.
use std::time::Duration;

use anabranch_client::{ErrorCode, Options, Repository};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, trigger] = &arguments[..] else {
        return Err("expected DIRECTORY and TRIGGER".into());
    };
    let has_trigger = |name| trigger == name && std::env::var("CONTROL").as_deref() != Ok("1");
    let options = Options { lock_timeout: Duration::from_millis(300), ..Options::default() };
    let repository = Repository::open(directory.as_ref() as &std::path::Path, options)?;
    let (mut connection, mut other_writer) = (repository.connect_sql()?, repository.connect_sql()?);
    connection.query("BEGIN", &[])?;
    connection.query("INSERT INTO labels VALUES (2)", &[])?;
    if has_trigger("failed_statement") {
        assert!(connection.query("INSERT INTO labels VALUES (1)", &[]).is_err());
    }
    if has_trigger("lock_timeout") {
        other_writer.begin_exclusive_transaction()?;
    }
    let mut result = connection.query("COMMIT", &[]);
    other_writer.query("ROLLBACK", &[]).ok();
    if let Err(error) = &result
        && error.get_code() == ErrorCode::Unavailable
    {
        eprintln!("{error}; hint: {:?}", error.get_hint());
        result = connection.query("COMMIT", &[]);
    }
    println!("{}", if result.is_ok() { "committed" } else { "failed" });
    Ok(())
}
