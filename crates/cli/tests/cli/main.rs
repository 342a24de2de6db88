//! End-to-end tests of the `anabranch` binary.

mod cluster;
mod compatibility;
mod concurrency;
mod daemon;
mod forwarding;
mod irreproducible;
mod lazy;
mod maintenance;
mod manual;
mod output;
mod permissions;
mod pin_conversion;
mod regression_runner;
mod released_delivery;
mod released_history;
mod released_resolutions;
mod remote_failures;
mod rollback;
mod serve;
mod sqlite_import;
mod store_kinds;
mod support;
mod terminal;
mod tracker;
mod transcripts;
mod watch;
