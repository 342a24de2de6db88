//! Moving the current branch back.

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, TableWrites};
use anabranch_sql::{ReadColumns, ReadLog};
use anabranch_table::SchemaVersion;

use crate::storage::Update;
use crate::{Error, Repository, Result, VersionError};

/// What a reset does with the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ResetMode {
    /// The rows stay, and the changes of the removed commits become uncommitted.
    #[default]
    KeepChanges,
    /// The rows become those of the revision. Pushed commits return with the next pull.
    Hard,
}

impl Repository {
    /// Moves the current branch to `revision`. The schema version does not change. Commits in doubt
    /// are settled with the remote first, so that none can be applied twice.
    pub fn reset(&self, revision: &str, mode: ResetMode) -> Result<()> {
        let mut update = Update::begin(self)?;
        update.state.stopped_merge = None;
        if revision.eq_ignore_ascii_case("HEAD") {
            if mode == ResetMode::Hard {
                update.edit_working_set().clear();
            }
            return update.finish();
        }
        update.settle_commits()?;
        let old = crate::storage::Workspace::clone(&update);
        let checkout = self.check_out(&update, revision)?;
        if checkout.branch.get_version() > old.get_version() {
            let (local, other_version) = (old.get_version(), checkout.branch.get_version());
            return Err(
                VersionError::Older { local, other: revision.to_owned(), other_version }.into()
            );
        }
        let checkout = self.upgrade_checkout(&update, checkout, old.get_head())?;
        let (old_state, state) = (&old.state.branch, &checkout.state);
        let has_other_published_rows = state.upstream != old_state.upstream
            || state.progress.pushed_commit_count != old_state.progress.pushed_commit_count;
        if mode == ResetMode::KeepChanges && has_other_published_rows {
            return Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!(
                    "{revision} differs from this branch in pushed commits, whose changes must not be committed again"
                ),
                "run `anabranch revert` to undo a pushed commit, or `anabranch reset --hard`",
            ));
        }
        update.state.branch = checkout.state;
        update.set_head(checkout.branch);
        update.edit_working_set().clear();
        if mode == ResetMode::KeepChanges {
            update.add_pins(old_state.pins.iter().copied())?;
            let mut reads = old.get_working_set().reads.clone();
            for pending in old.list_unacknowledged_commits()? {
                record_reads(&pending.commit, old.get_version(), &mut reads);
            }
            update.set_snapshot(&old.get_snapshot()?, &reads)?;
        }
        update.add_pins([])?;
        update.finish()
    }
}

/// Adds the columns that `commit` both read and wrote, so that writing them again stays relative.
pub(crate) fn record_reads(commit: &Commit, version: SchemaVersion, reads: &mut ReadLog) {
    let to_read = |columns: &[_]| ReadColumns {
        assignment: columns.iter().copied().collect(),
        ..ReadColumns::default()
    };
    let changesets = commit.changesets.iter().filter(|changeset| changeset.version <= version);
    for (table, writes) in changesets.flat_map(|changeset| &changeset.tables) {
        match writes {
            TableWrites::Bulk(write) => {
                reads.record_table_read(*table, &to_read(&write.read_columns))
            }
            TableWrites::Rows(writes) => {
                for write in writes.iter().filter(|write| !write.relative_columns.is_empty()) {
                    reads.record_read(*table, &write.key, &to_read(&write.relative_columns));
                }
            }
        }
    }
}
