//! Selects the synced rows that local statements read when a lazy clone leaves a retired version.
//!
//! A full clone pulls up to the upgrade and reads its own rows. A lazy clone cannot pull a retired version, and
//! no node rebuilds its root once that has expired.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, HistoryError};
use anabranch_protocol::Migrations;
use anabranch_table::SchemaVersion;

use crate::storage::Workspace;
use crate::upgrade::local_tables::{
    BranchVersions, adopt_local_tables, adopt_local_tables_from_branch,
    adopt_local_tables_from_later_version,
};
use crate::{Error, Result, Warning};

/// Followed by a version, the name of the branch that keeps that version's local tables. A user who has created
/// it accepts that local statements read other rows than those of a full clone.
const BACKUP_BRANCH_PREFIX: &str = "local-tables-of-version-";

/// Moves the local tables of a lazy clone of a retired version to the version of `published`, the state at an
/// upgrade entry. `first` and `last` are the first and the last migration whose local statements read synced rows.
pub(super) fn upgrade_lazy_local_tables(
    workspace: &mut Workspace,
    migrations: &Migrations,
    published: &Branch,
    (first, last): (SchemaVersion, SchemaVersion),
) -> Result<()> {
    let (own_version, state) = (workspace.get_version(), &workspace.state.branch);
    // Two states have equal offsets if only upgrade entries lie between them.
    let compute_offset = |index: u64, version: SchemaVersion| index.checked_sub(version.0.into());
    let find_upgrade_offset = |version: SchemaVersion| {
        compute_offset(migrations.chain.get(version.0 as usize - 1)?.entry_index, version)
    };
    let has_late_commit =
        state.get_last_upstream_entry().is_some_and(|it| it.index > published.get_tip().index);
    let is_published_exact = !has_late_commit
        && find_upgrade_offset(first) == find_upgrade_offset(published.get_version());
    let has_all_commits = find_upgrade_offset(last)
        == compute_offset(state.published.index, own_version)
        || (!has_late_commit && state.progress.pushed_commit_count == published.get_commit_count());
    // A full clone's local statements also read its undeliverable work, which the remote's rows lack.
    let prefers_own_rows = has_all_commits
        && (workspace.get_working_set().is_dirty() || workspace.has_unacknowledged_commits());
    if prefers_own_rows && try_own_rows(workspace, published)? {
        return Ok(());
    }
    if is_published_exact {
        let mut attempt = workspace.clone();
        if adopt_local_tables_from_later_version(&mut attempt, published)? {
            *workspace = attempt;
            return Ok(());
        }
    }
    if has_all_commits && !prefers_own_rows && try_own_rows(workspace, published)? {
        return Ok(());
    }

    let name = format!("{BACKUP_BRANCH_PREFIX}{own_version}");
    if !has_backup_branch(workspace, &name)? {
        return Err(Error::refuse_with_hint(
            ErrorCode::SchemaVersion,
            format!(
                "migration {last} fills a local table from rows of a retired version, which this \
                 lazy clone lacks and the remote no longer serves"
            ),
            format!(
                "run `anabranch branch {name}`, which keeps the present local tables, and repeat \
                 the command; the migration then reads the rows of the last pull, or those that a \
                 new clone reads if they have expired"
            ),
        ));
    }
    let mut source = "the rows of the last pull";
    if has_all_commits || !try_own_rows(workspace, published)? {
        source = "the rows of a later version";
        let stores = workspace.stores.clone();
        let versions = BranchVersions {
            history: &stores.history,
            branch: published,
            mirror_store: &stores.mirror_store,
            fetch_version: &|it| Err(HistoryError::RetiredVersion(it).into()),
        };
        adopt_local_tables_from_branch(workspace, own_version, &versions)?;
    }
    let warning = Warning::IncompleteLocalTables(format!(
        "migration {last} has read {source}; the branch {name:?} has the earlier local tables"
    ));
    workspace.stores.mirror_store.warnings.iter().for_each(|callback| callback(&warning));
    Ok(())
}

/// Migrates the local tables on the clone's own rows. Returns `false`, without a change, if those have expired.
fn try_own_rows(workspace: &mut Workspace, published: &Branch) -> Result<bool> {
    let Some(source) = workspace.stores.get_lazy_source() else { return Ok(false) };
    // `fetch --complete`, which otherwise serves large migrations, cannot download a retired version.
    let (history, mut attempt) = (workspace.get_history().clone(), workspace.clone());
    attempt.stores.history =
        history.with_context(history.get_context().clone().without_fetch_limit());
    let input = workspace.get_snapshot()?;
    let migrate = || adopt_local_tables(&mut attempt, input, published);
    let Some(result) = source.get_failures().run_unless_expired(migrate)? else { return Ok(false) };
    result?;
    attempt.stores.history = history;
    *workspace = attempt;
    Ok(true)
}

/// Returns whether the branch `name` exists and has the local tables of the current one.
fn has_backup_branch(workspace: &Workspace, name: &str) -> Result<bool> {
    let Some(state) = workspace.read_saved_branches()?.0.remove(name) else { return Ok(false) };
    let head: Branch = workspace.stores.get_nodes().get_object(&state.head)?;
    Ok(head.get_chain_hash() == workspace.get_head().get_chain_hash())
}
