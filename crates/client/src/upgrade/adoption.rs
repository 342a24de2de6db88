//! Upgrades a clone with the remote's stored result of a migration that it cannot reproduce.

mod missed_commits;
mod retired_rows;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::{MigrationFile, Plan, compute_chain_hash};
use anabranch_mirror::{MissingHistory, RemoteLog};
use anabranch_protocol::Migrations;
use anabranch_table::{SchemaVersion, Snapshot};

use self::retired_rows::upgrade_lazy_local_tables;
use super::local_tables::adopt_local_tables;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::keep_undeliverable_commits;
use crate::pending::list_pending_commits;
use crate::remote::require_common_chain;
use crate::storage::{CloneStorage, Update, Workspace};
use crate::uncommitted::stash_edits;
use crate::{Error, Result, VersionError};

/// Returns the remote's migrations, if it answers and has published or staged the local `file`.
pub(super) fn find_publication(
    connections: &ConnectionCache,
    workspace: &Workspace,
    file: &MigrationFile,
) -> Option<Migrations> {
    let (head, state) = (workspace.get_head(), &workspace.state);
    // A plain mistake in a new file is reported without waiting for the network.
    if state.branch.progress.upstream_version < file.version {
        let plan = workspace.get_history().compile_applied_plan(head, file).ok()?;
        let result = Plan::compile(plan.previous_schema(), file);
        if result.is_err_and(|error| error.is_syntax_or_name_error()) {
            return None;
        }
    }
    let remote = connections.get_origin_branch(&workspace.stores, state, &state.branch).ok()?;
    let migrations = remote.client.get_migrations(remote.get_name(), head.get_version()).ok()?;
    require_common_chain(head, &migrations.chain, "the remote").ok()?;
    let next = migrations.published.first().or(migrations.staged.as_ref())?;
    let compute_hash = |file| compute_chain_hash(&head.get_chain_hash(), file).ok();
    (compute_hash(file)? == compute_hash(next)?).then_some(migrations)
}

/// Moves the clone from the version before `version` to the first live version from there on, and
/// returns that version. The caller is the clone's one migrator and holds write guards.
///
/// Unpushed work stays in the log, but shows only in the tables that the migration leaves alone. The
/// next sync delivers that part and moves the rest to a branch. A lazy clone's work of a retired version shows in no
/// table, so a branch of that version keeps it, and the result is the error that names that branch.
pub(super) fn adopt_version(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    migrations: &Migrations,
    version: SchemaVersion,
) -> Result<SchemaVersion> {
    let start = storage.load_workspace()?;
    let (name, upstream) = (&start.state.branch_name, &start.state.branch.upstream);
    if let Some(upstream) = upstream.as_ref().filter(|upstream| upstream.branch != *name) {
        return Err(Error::refuse_with_hint(
            ErrorCode::SchemaVersion,
            format!("this release cannot reproduce migration {version} for the branch {name:?}"),
            format!(
                "run `anabranch switch {}`, `anabranch migrate` and `anabranch merge {name}`",
                upstream.branch
            ),
        ));
    }
    let version = version.max(migrations.first_live_version);
    let mirrors =
        connections.open_origin_mirrors(&start.stores, &start.state, &start.state.branch)?;
    let info = migrations.chain.get(version.0 as usize - 1).copied().unwrap_or_default();
    let entry = mirrors.get_remote_log().fetch_entry_reference(info.entry_index)?;
    let published = mirrors.load_state(entry, version, MissingHistory::default())?;

    let mut update = Update::begin(storage)?;
    if update.get_head().get_chain_hash() != start.get_head().get_chain_hash()
        || update.state.branch_name != *name
    {
        let message = format!("the clone switched branches during migration {version}");
        return Err(Error::refuse(ErrorCode::Cancelled, message));
    }
    pull_unless_refused(&mut update, connections)?;
    let factory = CommitFactory::new(storage.get_options());
    let (history, time) = (update.get_history().clone(), factory.get_time());
    let remote = (migrations, mirrors.get_remote_log());
    upgrade_local_tables(&factory, &mut update, remote, &published.branch)?;
    if update.has_rows_or_changes() {
        stash_edits(&factory, &mut update)?;
    }
    let undeliverable = keep_retired_work(&mut update, &published.branch)?;
    if let Some(stashed) = &mut update.edit_working_set().stashed {
        stashed.branch = history.adopt_version(&stashed.branch, &published.branch, time)?;
    }
    let head = history.adopt_version(update.get_head(), &published.branch, time)?;
    update.set_head(head);
    update.add_pins([published.hash])?;
    (update.state.stopped_merge, update.state.migration) = (None, None);
    // Once the upgrade entry is pulled, no command needs to repeat the migration.
    pull_unless_refused(&mut update, connections)?;
    update.save()?;
    undeliverable.map_or(Ok(version), Err)
}

/// Moves the local tables to the version of `published`, the state at an upgrade entry.
fn upgrade_local_tables(
    factory: &CommitFactory,
    update: &mut Update,
    (migrations, remote_log): (&Migrations, &RemoteLog),
    published: &Branch,
) -> Result<()> {
    let (own_version, mut reading_versions) = (update.get_version(), Vec::new());
    if own_version < migrations.first_live_version {
        for version in (own_version.0 + 1..=published.get_version().0).map(SchemaVersion) {
            if update.get_history().get_plan(published, version)?.has_local_steps_on_synced_rows() {
                reading_versions.push(version);
            }
        }
    }
    if update.state.mode.is_lazy
        && let Some((&first, &last)) = reading_versions.first().zip(reading_versions.last())
    {
        let remote = (migrations, remote_log);
        return upgrade_lazy_local_tables(factory, update, remote, published, (first, last));
    }
    // A damaged clone may lack the rows of a retired version.
    let input = match own_version < migrations.first_live_version && reading_versions.is_empty() {
        true => Snapshot::new(update.get_history().get_schema(update.get_head(), own_version)?),
        false => update.get_snapshot()?,
    };
    adopt_local_tables(update, input, published)
}

/// If `published` has retired a lazy clone's version, copies the branch while its rows still have the
/// undeliverable writes. Returns the error that reports them.
fn keep_retired_work(update: &mut Update, published: &Branch) -> Result<Option<Error>> {
    if !update.state.mode.is_lazy || update.get_version() >= published.get_first_live_version() {
        return Ok(None);
    }
    let (nodes, state) = (update.stores.get_nodes(), &update.state.branch);
    let pending = list_pending_commits(nodes, update.get_head(), state, state.published.index)?;
    let pending = Vec::from_iter(pending.into_iter().map(|it| it.commit));
    match keep_undeliverable_commits(update, published, &pending) {
        Err(error @ Error::SchemaVersion(VersionError::Undeliverable { .. })) => Ok(Some(error)),
        result => result.map(|()| None),
    }
}

/// Pulls the entries of the clone's version. If its own work prevents that, a later sync reports why.
fn pull_unless_refused(update: &mut Update, connections: &ConnectionCache) -> Result<()> {
    let unpulled = (**update).clone();
    match update.pull_up_to_upgrade(connections) {
        Err(error)
            if matches!(error.get_code(), ErrorCode::Conflict | ErrorCode::SchemaVersion) =>
        {
            **update = unpulled;
            Ok(())
        }
        result => result,
    }
}
