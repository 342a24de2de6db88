//! Keeps `docs/internals/promise-tests.md` from naming a test or a check that does not exist.

use std::fs;
use std::path::Path;

/// Returns the text of all Rust files under `path`.
fn read_sources(path: &Path) -> String {
    if path.is_dir() {
        fs::read_dir(path).unwrap().map(|entry| read_sources(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}

#[test]
fn every_named_test_and_check_exists() {
    let sources = read_sources(concat!(env!("CARGO_MANIFEST_DIR"), "/..").as_ref());
    let rows = include_str!("../../../docs/internals/promise-tests.md").lines();
    let cells: Vec<&str> = rows.filter_map(|row| row.split('|').nth(2)).collect();
    for (delimiter, prefix, suffix) in [('`', "fn ", "()"), ('*', "=> \"", "\",")] {
        let mut names: Vec<&str> =
            cells.iter().flat_map(|cell| cell.split(delimiter).skip(1).step_by(2)).collect();
        assert!(!names.is_empty(), "the tables have no name between {delimiter} characters");
        names.retain(|name| !sources.contains(&format!("{prefix}{name}{suffix}")));
        assert!(names.is_empty(), "promise-tests.md names {names:?}, which do not exist");
    }
}
