//! Upgrades of the remote.
//!
//! The replicated state says only that an upgrade is pending. Every node runs the migration itself
//! (`builds`), so no table data crosses the network and any node can be lost at any moment. The
//! leader (`coordinator`) ends the upgrade with one command: the switch, or a failure.

mod checked_rows;
mod coordinator;
mod retirement;
mod runs;
mod store_wait;
mod target;

pub(crate) use self::coordinator::UpgradeCoordinator;
pub(crate) use self::retirement::require_no_pending_work;
pub(crate) use self::runs::RunRefresher;
pub(crate) use self::target::stage_built_upgrades;
