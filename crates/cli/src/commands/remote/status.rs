//! `remote status` and `remote clones`.

use anabranch_protocol::{
    BranchStatus, CloneRecord, DatabaseId, DatabaseStatus, NodeStatus, RemoteClient, UpgradeState,
    UpgradeStatus,
};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::commands::cluster::print_node_problem;
use crate::error::{CommandError, Result};
use crate::output::{BOLD, Output, YELLOW};
use crate::quantity::format_unix_seconds;

/// Prints the nodes and the URL's database, or all databases if the URL names none.
pub fn print_status(client: &RemoteClient, output: &mut Output) -> Result<()> {
    let mut status = client.get_cluster_status()?;
    if let Ok(name) = client.get_url().get_database() {
        status.databases.retain(|database| database.name == name);
    }
    output.print_json(json!({
        "nodes": status.nodes,
        "databases": status.databases.iter().map(convert_database).collect_vec(),
    }))?;
    let convert_node = |NodeStatus { address, role, is_serving, term, applied_index, .. }| {
        let serving = if is_serving { "yes" } else { "no" };
        [address, role.to_string(), serving.into(), term.to_string(), applied_index.to_string()]
    };
    let rows = status.nodes.iter().cloned().map(convert_node);
    output.print_table(["node", "role", "serving", "term", "applied index"], rows)?;
    for node in &status.nodes {
        print_node_problem(&node.address, &node.alarm, &node.recovery_reason, output)?;
    }
    for warning in status.nodes.iter().flat_map(describe_damage) {
        output.print_spans(&[(YELLOW, &warning)])?;
    }
    status.databases.iter().try_for_each(|database| {
        output.print_line("")?;
        print_branches(database, output)
    })
}

fn describe_damage(NodeStatus { address, damage, .. }: &NodeStatus) -> Vec<String> {
    let count = damage.unrepairable_chunk_count;
    let chunks =
        (count > 0).then(|| format!("Node {address} lacks {count} chunk(s) that no peer has"));
    let databases = (damage.suspended_databases.iter())
        .map(|(name, id)| format!("Node {address} has suspended the database {name} with ID {id}"));
    chunks.into_iter().chain(databases).collect()
}

/// Fails unless `id` is that of the URL's database, which may be suspended.
pub fn check_database_id(client: &RemoteClient, id: DatabaseId) -> Result<()> {
    let (name, nodes) = (client.get_url().get_database()?, client.get_cluster_status()?.nodes);
    let actual_id = match nodes.iter().find_map(|node| node.damage.suspended_databases.get(name)) {
        Some(suspended_id) => suspended_id.clone(),
        None => client.get_database_status()?.id.to_string(),
    };
    if actual_id != id.to_string() {
        let message = format!("{id} is not the ID of the database {name:?}");
        return Err(CommandError::create_usage(message));
    }
    Ok(())
}

/// Prints `database` as the whole result of a command.
pub fn print_database(database: &DatabaseStatus, output: &mut Output) -> Result<()> {
    output.print_json(convert_database(database))?;
    print_branches(database, output)
}

fn print_branches(database: &DatabaseStatus, output: &mut Output) -> Result<()> {
    let frozen = if database.is_frozen { " (frozen)" } else { "" };
    output.print_spans(&[(BOLD, &format!("Database {}", database.name)), (YELLOW, frozen)])?;
    let rows = database.branches.iter().map(|branch| {
        [
            branch.name.clone(),
            branch.chain.len().to_string(),
            branch.first_live_version.to_string(),
            branch.commit_count.to_string(),
            format!("{:.12}", branch.root_hash),
            branch.upgrade.as_ref().map_or("none".into(), describe_upgrade),
        ]
    });
    output.print_table(["branch", "version", "oldest live", "commits", "root", "upgrade"], rows)?;
    for BranchStatus { name, irreproducible_versions, .. } in &database.branches {
        for version in irreproducible_versions {
            let line = format!(
                "Migration {version} of {name} is irreproducible, so clones copy its stored result"
            );
            output.print_spans(&[(YELLOW, &line)])?;
        }
    }
    Ok(())
}

fn get_state_name(state: &UpgradeState) -> &'static str {
    match state {
        UpgradeState::Building(_) => "building",
        UpgradeState::Staged => "staged",
        UpgradeState::Switched { .. } => "switched",
        UpgradeState::Failed(_) => "failed",
        UpgradeState::Absent => "cancelled",
    }
}

fn describe_state(state: &UpgradeState) -> Option<String> {
    match state {
        UpgradeState::Building(progress) => {
            Some(format!("{} {}/{}", progress.phase, progress.done, progress.total))
        }
        UpgradeState::Failed(failure) => Some(failure.message.clone()),
        _ => None,
    }
}

fn describe_upgrade(UpgradeStatus { version, name, state, .. }: &UpgradeStatus) -> String {
    let details = describe_state(state).map(|details| format!(": {details}")).unwrap_or_default();
    format!("version {version} ({name}) {}{details}", get_state_name(state))
}

fn convert_database(database: &DatabaseStatus) -> Value {
    json!({
        "name": database.name,
        "id": database.id.to_string(),
        "frozen": database.is_frozen,
        "branches": database.branches.iter().map(convert_branch).collect_vec(),
    })
}

fn convert_branch(branch: &BranchStatus) -> Value {
    json!({
        "name": branch.name,
        "schema_version": branch.chain.len(),
        "schema_hash": branch.chain.last().map(|info| info.chain_hash).unwrap_or_default().to_string(),
        "oldest_live_version": branch.first_live_version,
        "irreproducible_versions": branch.irreproducible_versions,
        "root_hash": branch.root_hash.to_string(),
        "commit_count": branch.commit_count,
        "entry_count": branch.tip.index,
        "upgrade": branch.upgrade.as_ref().map(|upgrade| json!({
            "schema_version": upgrade.version,
            "name": upgrade.name,
            "state": get_state_name(&upgrade.state),
            "details": describe_state(&upgrade.state),
        })),
    })
}

pub fn print_clones(client: &RemoteClient, output: &mut Output) -> Result<()> {
    let clones = client.list_clones()?;
    output.print_json(json!({ "clones": clones.iter().map(convert_clone).collect_vec() }))?;
    let rows = clones.into_iter().map(|clone| {
        let refusal = clone.last_refusal.map_or("none".into(), |refusal| {
            format!("{} at {}", refusal.code, format_unix_seconds(refusal.time))
        });
        let contact = format_unix_seconds(clone.contact_time);
        let work = match clone.work_versions {
            None => "unknown".into(),
            Some(versions) if versions.is_empty() => "none".into(),
            Some(versions) => versions.iter().join(", "),
        };
        [clone.name, clone.branch, clone.version.to_string(), work, contact, refusal]
    });
    output.print_table(
        ["name", "branch", "version", "older work", "last contact", "last refusal"],
        rows,
    )
}

fn convert_clone(clone: &CloneRecord) -> Value {
    json!({
        "id": clone.id.to_string(),
        "name": clone.name,
        "branch": clone.branch,
        "schema_version": clone.version,
        "work_versions": clone.work_versions,
        "last_contact": format_unix_seconds(clone.contact_time),
        "last_refusal": clone.last_refusal.map(|refusal| json!({
            "time": format_unix_seconds(refusal.time),
            "code": refusal.code.as_str(),
        })),
    })
}
