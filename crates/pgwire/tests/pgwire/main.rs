//! Tests of the endpoint through real drivers, and through a socket for what no driver sends.

mod commit_modes;
mod external_drivers;
mod lifecycle;
mod portals;
mod postgresql_comparison;
mod postgresql_syntax;
mod queries;
mod support;
mod transactions;
