//! Tests of queries and DML through the public API. Schemas are defined by migrations.

mod deterministic;
mod dialect;
mod differential;
mod dml;
mod errors;
mod foreign_keys;
mod keys;
mod logic_test;
mod metered;
mod planner;
mod postgresql_syntax;
mod read_ahead;
mod read_log;
mod resolution;
mod resource_limits;
mod sqlite_build;
mod support;
mod tracker;
mod type_mismatches;
mod typed_comparison;
