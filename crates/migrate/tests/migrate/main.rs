//! Tests of migrations through the public API.

mod catalog;
mod compatibility;
mod cost;
mod determinism;
mod edited_rows;
mod files;
mod fixture;
mod foreign_keys;
mod fuzz;
mod generated;
mod key_dependence;
mod meaning;
mod propagation;
mod references;
mod rekey;
mod resources;
mod resume;
mod schema_changes;
mod vectors;
