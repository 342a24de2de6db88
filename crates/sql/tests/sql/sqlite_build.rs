//! Results and settings that must not depend on how SQLite is compiled or first used.

use anabranch_sql::{SqlError, evaluate_constant};
use anabranch_table::Value;

/// To see this fail without the rounding on x86-64, build with `CFLAGS=-mfma`.
#[test]
fn unix_times_round_as_without_floating_point_contraction() {
    const EPOCH_MILLISECONDS: f64 = 210_866_760_000_000.0;
    let round = |milliseconds: f64| (milliseconds + 0.5) as i64 % 60_000;
    let mut checked_count = 0;
    for microseconds in 0..1_000_000 {
        let seconds = 1_772_366_400.0 + f64::from(microseconds) / 1e6 + 2e-7;
        let expected = round(seconds * 1000.0 + EPOCH_MILLISECONDS);
        if expected == round(seconds.mul_add(1000.0, EPOCH_MILLISECONDS)) {
            continue;
        }
        let expected = Value::Text(format!("{:02}.{:03}", expected / 1000, expected % 1000));
        for arguments in [format!("{seconds}, 'unixepoch'"), format!("'{seconds}', 'auto'")] {
            let actual = evaluate_constant(&format!("strftime('%f', {arguments})")).unwrap();
            assert_eq!(actual, expected, "{arguments}");
        }
        checked_count += 1;
    }
    assert!(checked_count >= 20, "only {checked_count} times depend on contraction");
}

#[test]
fn ties_that_contraction_could_break_are_refused() {
    for arguments in
        ["'2026-03-01', '+0.0004999999999999999 seconds'", "'10:00:00.00149999999999999999'"]
    {
        let result = evaluate_constant(&format!("strftime('%f', {arguments})"));
        assert!(matches!(result, Err(SqlError::Nondeterministic(_))), "{arguments}: {result:?}");
    }
    for (arguments, expected) in [
        ("'2026-03-01', '+0.0005 seconds'", "00.001"),
        ("'2026-03-01T10:00:00.000500Z'", "00.001"),
        ("'2026-03-01', '+' || (1.0 / 7) || ' minutes'", "08.571"),
        ("'10:00:00.12345678901234567890'", "00.123"),
    ] {
        let actual = evaluate_constant(&format!("strftime('%f', {arguments})")).unwrap();
        assert_eq!(actual, expected.into(), "{arguments}");
    }
}

#[test]
fn memory_statistics_are_off_without_any_engine() {
    let _connection = rusqlite::Connection::open_in_memory().unwrap();
    // SAFETY: The function has no preconditions.
    assert_eq!(unsafe { rusqlite::ffi::sqlite3_memory_used() }, 0);
}
