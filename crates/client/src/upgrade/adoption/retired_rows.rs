//! Selects the synced rows that local statements read when a lazy clone leaves a retired version.
//!
//! A full clone pulls up to the upgrade and reads its own rows. A lazy clone cannot pull a retired version, and
//! no node rebuilds its root once that has expired. The remote still serves the entries of that version.

use std::collections::BTreeSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, HistoryError};
use anabranch_mirror::RemoteLog;
use anabranch_protocol::Migrations;
use anabranch_table::{SchemaVersion, Snapshot};
use itertools::Itertools;

use super::missed_commits::merge_missed_commits;
use crate::commit_factory::CommitFactory;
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
    factory: &CommitFactory,
    workspace: &mut Workspace,
    (migrations, remote_log): (&Migrations, &RemoteLog),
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
    let needs_own_rows = has_work_on_inputs(workspace, published, last)?;
    let next = SchemaVersion(own_version.0 + 1);
    if needs_own_rows && has_all_commits && try_pulled_rows(workspace, published)? {
        return Ok(());
    }
    if needs_own_rows
        && !has_all_commits
        && find_upgrade_offset(next) == find_upgrade_offset(last)
        && let Some(upgrade) = migrations.chain.get(own_version.0 as usize)
        && try_own_rows(workspace, published, |it| {
            merge_missed_commits(factory, it, remote_log, upgrade.entry_index - 1)
        })?
    {
        return Ok(());
    }
    if is_published_exact && !needs_own_rows {
        let mut attempt = workspace.clone();
        if adopt_local_tables_from_later_version(&mut attempt, published)? {
            *workspace = attempt;
            return Ok(());
        }
    }
    if has_all_commits && !needs_own_rows && try_pulled_rows(workspace, published)? {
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
    if has_all_commits || !try_pulled_rows(workspace, published)? {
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

/// Returns whether the unpushed work of `workspace` may change a table that a migration up to `last` reads.
fn has_work_on_inputs(
    workspace: &Workspace,
    published: &Branch,
    last: SchemaVersion,
) -> Result<bool> {
    let (own_version, working_set) = (workspace.get_version(), workspace.get_working_set());
    let mut tables = BTreeSet::from_iter(working_set.tables.keys().copied());
    let commits = workspace.read_unacknowledged_commits()?.map_ok(|pending| pending.commit);
    for commit in commits.chain(working_set.get_stashed_commits().iter().cloned().map(Ok)) {
        for changeset in commit?.list_affected_changesets() {
            // An earlier migration can have moved those rows to any table.
            if changeset.version < own_version {
                return Ok(true);
            }
            tables.extend(changeset.tables.iter().map(|(table, _)| *table));
        }
    }
    for version in (own_version.0 + 1..=last.0).map(SchemaVersion) {
        let plan = workspace.get_history().get_plan(published, version)?;
        if tables.iter().any(|&table| plan.reads_table(table)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Like [`try_own_rows`], on the rows of the last pull with the clone's work.
fn try_pulled_rows(workspace: &mut Workspace, published: &Branch) -> Result<bool> {
    try_own_rows(workspace, published, |it| it.get_snapshot().map(Some))
}

/// Migrates the local tables on the result of `read_input`, which derives from the clone's own rows. Returns
/// `false`, without a change, if that is `None` or those rows have expired.
fn try_own_rows(
    workspace: &mut Workspace,
    published: &Branch,
    read_input: impl FnOnce(&Workspace) -> Result<Option<Snapshot>>,
) -> Result<bool> {
    let Some(source) = workspace.stores.get_lazy_source() else { return Ok(false) };
    // `fetch --complete`, which otherwise serves large migrations, cannot download a retired version.
    let (history, mut attempt) = (workspace.get_history().clone(), workspace.clone());
    attempt.stores.history =
        history.with_context(history.get_context().clone().without_fetch_limit());
    let migrate = || match read_input(&attempt)? {
        Some(input) => adopt_local_tables(&mut attempt, input, published).map(|()| true),
        None => Ok(false),
    };
    if !source.get_failures().run_unless_expired(migrate)?.unwrap_or(Ok(false))? {
        return Ok(false);
    }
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
