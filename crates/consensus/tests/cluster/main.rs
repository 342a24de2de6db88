//! Clusters of nodes in one process, with real sockets and files.

mod application;
mod disk_faults;
mod fault_schedules;
mod harness;
mod membership;
mod proxy;
mod replication;
