//! Tests of the endpoint through real drivers, and through a socket for what no driver sends.

mod commit_modes;
mod cursors;
mod external_drivers;
mod generated_expressions;
mod libraries;
mod lifecycle;
mod pools;
mod portals;
mod postgresql_comparison;
mod postgresql_syntax;
mod queries;
mod support;
mod transactions;
