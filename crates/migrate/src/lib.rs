//! Deterministic migrations and their incremental propagation.
//!
//! [`Plan::compile`] turns a [`MigrationFile`] into steps, or refuses it unless its result is a
//! function of the rows alone. [`Plan::run`] applies the steps to a snapshot. [`Plan::propagate`]
//! moves a finished [`MigrationRun`] to any other input at a cost that follows the difference, and
//! yields exactly the trees, lineage or failure that a new run would.
//!
//! | Module | Job |
//! |---|---|
//! | `file`, `dialect`, `undo_sections`, `ddl` | Files, the chain hash and DDL syntax |
//! | `analysis`, `rules` | Determinism of a resolved query, and the rows that it depends on |
//! | `compile`, `step` | From statements to steps |
//! | `execute` | One step, in bulk or by propagation |
//! | `plan`, `run`, `lineage` | Whole migrations, their results and the origins of their rows |
//! | `data_flow`, `identity`, `lost_digits`, `passage`, `retained_cells`, `undeclared_references`, `untraced_sources` | What a migration can do with a table, and what a run did with a row |

mod analysis;
mod compile;
mod data_flow;
mod ddl;
mod dialect;
mod error;
mod execute;
mod file;
mod final_key;
mod identity;
mod lineage;
mod lost_digits;
mod passage;
mod plan;
mod retained_cells;
mod rules;
mod run;
mod step;
mod undeclared_references;
mod undo_sections;
mod untraced_sources;

pub use data_flow::{DataFlow, PositionalKey};
pub use ddl::format_identifier;
pub use dialect::Dialect;
pub use error::{MigrateError, Result, RowFailure};
pub use execute::SourceSets;
pub use file::{MigrationFile, compute_chain_hash, read_migration_directory};
pub use lineage::{Lineage, LineageMap, Source};
pub use lost_digits::LostDigits;
pub use passage::Passage;
pub use plan::{DroppedRow, LocalOutput, Plan, StepDescription, SyncedInput};
pub use retained_cells::RetainedCells;
pub use run::MigrationRun;
pub use undeclared_references::UndeclaredReference;
pub use untraced_sources::{Candidates, UntracedSources};
