//! Reports a published migration for which a remote computes other rows than an earlier release did.
//!
//! The remote's input can differ from the published one, so their root hashes need not show that. The
//! clone replays the entries that the remote lacks, which computes each migration on its published input.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, HistoryError, Parent};
use anabranch_mirror::MissingHistory;
use anabranch_table::SchemaVersion;

use super::exchange::Exchange;
use super::upstream::{Attachment, save_recovery_branch};
use crate::revisions::has_recovery_branch;
use crate::{Error, Result};

/// Fails once if this release does not reproduce a published migration after the entry with
/// `common_index`. The branch must hold those entries. The remote is at `remote_version`.
pub(super) fn check_lost_migrations(
    exchange: &mut Exchange,
    attachment: Attachment,
    common_index: u64,
    remote_version: SchemaVersion,
) -> Result<()> {
    let (stores, head) = (exchange.update.stores.clone(), exchange.update.get_head().clone());
    let (nodes, state) = (stores.get_nodes(), &exchange.update.state.branch);
    let last_index = head.get_version_info(state.published_version).unwrap_or_default().entry_index;
    if last_index <= common_index || has_recovery_branch(exchange.update)? {
        return Ok(());
    }
    let get_entry = |index| head.find_entry_reference(nodes, index).map(Option::unwrap_or_default);
    let is_remote_older = remote_version < state.published_version;
    let is_other_remote =
        state.upstream.as_ref().is_some_and(|it| it.remote != exchange.remote.upstream.remote);
    let must_check = match attachment {
        // The clone that has delivered the upgrade's entry has checked it.
        Attachment::Recover => {
            let upgrade = [Parent::Entry(get_entry(last_index)?)];
            is_remote_older || exchange.remote.settle_commits(&upgrade)?.is_empty()
        }
        Attachment::Push => is_remote_older && is_other_remote,
        Attachment::Pull | Attachment::Rewind => false,
    };
    if !must_check {
        return Ok(());
    }
    let start = if common_index == 0 {
        Branch::default()
    } else {
        let (entry, version) = (get_entry(common_index)?, head.get_version_at(common_index));
        let mirrors = exchange.remote.open_mirrors(&stores)?;
        match mirrors.load_state(entry, version, MissingHistory::default()) {
            // The remote has retired the version, so nothing has the migration's input.
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => return Ok(()),
            result => result?.branch,
        }
    };
    match stores.history.verify_upgrades(&start, &head, last_index) {
        Err(HistoryError::DivergedMigration { version, .. }) => {
            report_changed_migration(exchange, version)
        }
        result => Ok(result?),
    }
}

/// Keeps the rows of the current branch on a new one, and fails because migration `version` changes them.
pub(super) fn report_changed_migration(
    exchange: &mut Exchange,
    version: SchemaVersion,
) -> Result<()> {
    save_recovery_branch(exchange)?;
    let name = exchange.report.recovery_branch.as_deref().unwrap_or_default();
    Err(Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!(
            "the remote computes migration {version} again, with other rows than an earlier \
             release had published; the branch {name:?} keeps the former rows"
        ),
        format!(
            "repeat the command with `--upgrade` and run `anabranch sync`; `anabranch diff {name}` then \
             shows the rows that have changed"
        ),
    ))
}
