//! Upgrades of the remote.
//!
//! The replicated state says only that an upgrade is pending. Every node runs the migration itself
//! (`build`), so no table data crosses the network and any node can be lost at any moment. The
//! leader (`coordinator`) ends the upgrade with one command: the switch, or a failure.

mod build;
mod builder;
mod coordinator;
mod retirement;
mod runs;

use anabranch_migrate::MigrateError;
use anabranch_protocol::UpgradeFailure;

pub(crate) use self::build::Builds;
pub(crate) use self::coordinator::coordinate_upgrades;
pub(crate) use self::retirement::require_no_pending_work;
pub(crate) use self::runs::maintain_runs;
use crate::error::ServerError;

fn describe_failure(error: ServerError) -> UpgradeFailure {
    let (code, message) = (error.get_code(), error.to_string());
    let failures = match error {
        ServerError::Migrate(MigrateError::RowsRejected { failures, .. }) => failures,
        _ => Vec::new(),
    };
    UpgradeFailure { code, message, failures }
}
