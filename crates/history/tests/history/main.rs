//! Tests of commits, log entries and the merge through the public API.

mod ancestry;
mod branch_cost;
mod choices;
mod cost;
mod deltas;
mod entry_index;
mod fixture;
mod guard;
mod guard_cost;
mod hostile;
mod identical_rows;
mod large;
mod late_deltas;
mod late_work;
mod leader_cost;
mod legacy_writes;
mod model;
mod moves;
mod oracle;
mod recording;
mod simulation;
mod unrelated_migration;
mod vectors;
