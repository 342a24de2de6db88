//! Keeps the rows of local tables when a switch first reaches a schema, and when the last branch of
//! a schema is deleted. They have no other copy.

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::MigrateError;
use anabranch_table::{ChainHash, SchemaVersion, Snapshot};

use super::local_tables::{
    BranchVersions, adopt_local_tables, adopt_local_tables_from_branch, has_local_table,
};
use super::older_local_tables::derive_older_tables;
use crate::connections::ConnectionCache;
use crate::storage::{BranchState, LocalTables, Workspace};
use crate::{Error, Result};

/// Gives the schema of `target` the local tables of the current branch, unless it has its own.
pub(crate) fn prepare_local_tables(
    workspace: &mut Workspace,
    connections: &ConnectionCache,
    target: &Branch,
    target_state: &BranchState,
) -> Result<()> {
    let (history, head) = (workspace.get_history().clone(), workspace.get_head().clone());
    if head.get_chain_hash() == target.get_chain_hash()
        || has_reached_schema(workspace, target.get_chain_hash())
        || !has_local_table(&*history.get_schema(target, target.get_version())?)
    {
        return Ok(());
    }
    let chains = head.get_chain().iter().zip(target.get_chain());
    let common_count =
        chains.take_while(|(left, right)| left.chain_hash == right.chain_hash).count();
    let common_version = SchemaVersion(common_count as u32);
    let (stores, state) = (workspace.stores.clone(), workspace.state.clone());
    let mirror_store = &stores.mirror_store;
    let fetch_origin_version = |branch: &BranchState, version| {
        Ok(connections.open_origin_mirrors(&stores, &state, branch)?.fetch_version(version)?.branch)
    };
    let fetch_version = &|version| fetch_origin_version(&state.branch, version);
    let versions = BranchVersions { history: &history, branch: &head, mirror_store, fetch_version };
    for version in (common_version.0.max(1) + 1..=head.get_version().0).rev() {
        copy_to_previous_version(workspace, &versions, SchemaVersion(version))?;
    }
    let input = if common_version == head.get_version() {
        workspace.get_snapshot()?
    } else if has_local_steps(workspace, target, common_version)? {
        history.get_head_at(&head, common_version)?
    } else {
        Snapshot::new(history.get_schema(target, common_version)?)
    };
    let start = workspace.clone();
    match adopt_local_tables(workspace, input, target) {
        Err(Error::Migrate(MigrateError::RowsRejected { .. })) => *workspace = start,
        result => return result,
    }
    // The current branch's rows need no download, but only those of `target` must pass its migrations.
    let fetch_version = &|version| fetch_origin_version(target_state, version);
    let versions =
        BranchVersions { history: &history, branch: target, mirror_store, fetch_version };
    adopt_local_tables_from_branch(workspace, common_version, &versions)
}

/// Gives the version before `version` of `versions` its local tables, unless it has its own.
fn copy_to_previous_version(
    workspace: &mut Workspace,
    versions: &BranchVersions,
    version: SchemaVersion,
) -> Result<()> {
    let plan = versions.history.get_plan(versions.branch, version)?;
    let (source, target) = (plan.schema().chain_hash, plan.previous_schema().chain_hash);
    if has_reached_schema(workspace, target) {
        return Ok(());
    }
    let copied = derive_older_tables(versions, &plan, get_tables(workspace, source))?;
    workspace.edit_working_set().local_bases.insert([source, target], copied.clone());
    workspace.set_local_tables(target, copied);
    Ok(())
}

/// Moves to the current branch the local writes that only the schemas of `deleted` have, or fails.
/// `workspace` no longer has that branch, whose name was `name`.
pub(crate) fn keep_local_writes(
    workspace: &mut Workspace,
    name: &str,
    deleted: &Branch,
) -> Result<()> {
    let heads = workspace.list_heads()?;
    let (mut kept, mut dropped) = (Vec::new(), vec![deleted.get_chain_hash()]);
    Workspace::add_branch_schemas(&heads, &mut kept);
    Workspace::add_branch_schemas(
        &[&heads[..], std::slice::from_ref(deleted)].concat(),
        &mut dropped,
    );
    dropped.retain(|schema| !kept.contains(schema));
    let mut is_kept = true;
    for &schema in &dropped {
        is_kept &= is_migrated(workspace, &heads, schema)?
            || is_derived(workspace, schema, &kept, &dropped)?;
    }
    if is_kept {
        return Ok(());
    }
    let (head, version) = (&heads[0], deleted.get_version());
    let is_older = has_schema(head, deleted.get_chain_hash());
    if is_older && !has_local_steps(workspace, head, version)? {
        let input = Snapshot::new(workspace.get_history().get_schema(head, version)?);
        return adopt_local_tables(workspace, input, head);
    }
    let current = &workspace.state.branch_name;
    let commands = if is_older {
        format!("`anabranch migrate --from-branch {current}` on that branch")
    } else if has_schema(deleted, head.get_chain_hash()) {
        format!("`anabranch migrate --from-branch {name}` here")
    } else {
        "`anabranch migrate abort` on that branch, or export its local tables,".to_owned()
    };
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("the branch {name:?} has writes to local tables that no other branch has"),
        format!("run {commands} to keep them, or `anabranch branch -D {name}` to discard them"),
    ))
}

/// Returns whether one of `heads` is newer than `schema`, whose local tables have not changed since
/// they were last migrated.
fn is_migrated(workspace: &Workspace, heads: &[Branch], schema: ChainHash) -> Result<bool> {
    Ok(heads.iter().any(|head| has_schema(head, schema))
        && has_base_rows(workspace, [schema, schema])?)
}

/// Returns whether the local tables of `schema` are as they came from one of the schemas `kept`,
/// directly or through some of `others`.
fn is_derived(
    workspace: &Workspace,
    schema: ChainHash,
    kept: &[ChainHash],
    others: &[ChainHash],
) -> Result<bool> {
    let others: Vec<_> = others.iter().copied().filter(|&other| other != schema).collect();
    let links = workspace.get_working_set().local_bases.keys();
    let links: Vec<_> =
        links.filter(|[source, target]| *target == schema && source != target).collect();
    for &&link @ [source, _] in &links {
        let is_source_kept = kept.contains(&source)
            || others.contains(&source) && is_derived(workspace, source, kept, &others)?;
        if is_source_kept && has_base_rows(workspace, link)? {
            return Ok(true);
        }
    }
    Ok(links.is_empty() && get_tables(workspace, schema).is_empty())
}

/// Returns whether the local tables of the second of `schemas` equal the base of `schemas`.
fn has_base_rows(workspace: &Workspace, schemas: [ChainHash; 2]) -> Result<bool> {
    let base = workspace.get_working_set().local_bases.get(&schemas).cloned().unwrap_or_default();
    let [base, current] = [base, get_tables(workspace, schemas[1])]
        .map(|tables| Snapshot { tables, ..Snapshot::default() });
    Ok(base.has_equal_tables(workspace.stores.get_nodes(), &current)?)
}

fn get_tables(workspace: &Workspace, schema: ChainHash) -> LocalTables {
    workspace.get_working_set().local_tables.get(&schema).cloned().unwrap_or_default()
}

fn has_reached_schema(workspace: &Workspace, schema: ChainHash) -> bool {
    let working_set = workspace.get_working_set();
    let mut schemas =
        working_set.local_tables.keys().chain(working_set.local_bases.keys().flatten());
    schemas.any(|&other| other == schema)
}

fn has_schema(branch: &Branch, schema: ChainHash) -> bool {
    branch.get_chain().iter().any(|info| info.chain_hash == schema)
}

/// Returns whether a migration of `branch` after `version` reads or writes local rows.
fn has_local_steps(workspace: &Workspace, branch: &Branch, version: SchemaVersion) -> Result<bool> {
    for version in (version.0 + 1..=branch.get_version().0).map(SchemaVersion) {
        if workspace.get_history().get_plan(branch, version)?.has_local_steps() {
            return Ok(true);
        }
    }
    Ok(false)
}
