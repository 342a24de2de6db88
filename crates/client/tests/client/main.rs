//! Tests of the library against a remote with real sockets and disks.

mod backlogs;
mod backups;
mod branches;
mod claims;
mod conflicts;
mod copies;
mod crashes;
mod duplicates;
mod garbage;
mod keys;
mod late_commits;
mod migration_shapes;
mod migrations;
mod model;
mod reinserts;
mod resolutions;
mod retirement;
mod scenario;
mod storage;
mod support;
mod sync;
mod system_tables;
mod transactions;
mod uncommitted;
mod undo;
mod versions;
