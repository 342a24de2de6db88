//! The rows that differ between two states, and the rows that one commit wrote.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{AmendmentKind, Commit, CommitKind, Entry, RowDelta};
use anabranch_mirror::Downloader;
use anabranch_sql::SqlError;
use anabranch_table::{Key, Schema, SchemaVersion, Snapshot, TableSchema};
use anabranch_tree::{Difference, NodeStore};

use super::amendments::AmendedRows;
use super::checkout::{Checkout, FoundCommit};
use super::entries::EntryReader;
use super::merge_base::check_out_merge_base;
use super::{CommitInfo, ReadView};
use crate::commit::commit_workspace;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::{list_kept_parts, name_key, name_row};
use crate::storage::Workspace;
use crate::{Error, NamedRow, Result};

/// One inserted, updated or deleted row.
#[derive(Clone, Debug, PartialEq)]
pub struct RowDifference {
    /// The version that names the table and the columns.
    pub schema_version: SchemaVersion,
    /// The table.
    pub table: String,
    /// The primary key.
    pub key: NamedRow,
    /// `None` for an insert, the whole row for a delete, and the changed cells for an update.
    pub before: Option<NamedRow>,
    /// `None` for a delete, the whole row for an insert, and the changed cells for an update. If the
    /// commit undoes a write that is not the only one to a cell, that cell is absent.
    pub after: Option<NamedRow>,
}

impl RowDifference {
    /// Returns `insert`, `update` or `delete`.
    pub fn get_kind(&self) -> &'static str {
        match (&self.before, &self.after) {
            (None, _) => "insert",
            (_, None) => "delete",
            _ => "update",
        }
    }

    /// Returns the difference between two encoded rows, or `None` if they are equal.
    pub(super) fn compute(
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        before: Option<&[u8]>,
        after: Option<&[u8]>,
    ) -> Result<Option<Self>> {
        let decode = |row: Option<&[u8]>| row.map(|row| table.decode_row(key, row)).transpose();
        let delta = RowDelta::compute(table, decode(before)?.as_ref(), decode(after)?.as_ref());
        delta.map(|delta| Self::new(version, table, key, delta)).transpose()
    }

    pub(crate) fn new(
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        delta: RowDelta,
    ) -> Result<Self> {
        let decode = |encoded: &[u8]| -> Result<_> {
            Ok(Some(name_row(table, table.decode_row(key, encoded)?)))
        };
        let (before, after) = match delta {
            RowDelta::Insert(row) => (None, decode(&row)?),
            RowDelta::Delete(row) => (decode(&row)?, None),
            RowDelta::Update(cells) => {
                let name_cell = |cell: anabranch_history::CellChange| {
                    let name = table
                        .get_column(cell.column)
                        .map(|column| column.name.clone())
                        .unwrap_or_default();
                    ((name.clone(), cell.before), (name, cell.after))
                };
                let (before, after) = cells.into_iter().map(name_cell).unzip();
                (Some(before), Some(after))
            }
        };
        Ok(Self {
            schema_version: version,
            table: table.name.clone(),
            key: name_key(table, key)?,
            before,
            after,
        })
    }
}

/// Receives differences in order of table and key. An error ends the listing.
pub(crate) type Visitor<'a> = &'a mut dyn FnMut(RowDifference) -> Result<()>;

/// Implements [`crate::Repository::read_diff`].
pub(crate) fn read_diff(
    view: &ReadView,
    from: Option<&str>,
    to: Option<&str>,
    table: Option<&str>,
) -> Result<impl Iterator<Item = Result<RowDifference>> + use<>> {
    let workspace = &view.workspace;
    let guards = workspace.stores.begin_write()?;
    let history = workspace.get_history();
    let from = from.unwrap_or("HEAD");
    let (from, is_merge_base) = from.strip_suffix("...").map_or((from, false), |name| (name, true));
    let mut before = view.get_revision_reader().check_out(from)?;
    let mut after = view.get_revision_reader().check_out(to.unwrap_or("HEAD"))?;
    if is_merge_base {
        before = check_out_merge_base(view, &before, &after)?;
    }
    require_reproducible(view, &before, &after)?;
    let is_working_set = to.is_none() && after.branch.get_version() >= before.branch.get_version();
    // Only an upgrade writes chunks. A reader that pauses must not delay garbage collection without need.
    let is_upgraded = before.branch.get_version() != after.branch.get_version();
    let guards = (is_upgraded || is_merge_base).then_some(guards);
    if before.branch.get_version() <= after.branch.get_version() {
        before = view.get_revision_reader().upgrade_checkout(before, &after.branch)?;
    } else {
        if to.is_none() {
            let mut committed = Workspace::clone(workspace);
            commit_workspace(
                &CommitFactory::new(view.connections.get_options()),
                &mut committed,
                "",
            )?;
            after.branch = committed.get_head().clone();
        }
        after = view.get_revision_reader().upgrade_checkout(after, &before.branch)?;
    }
    let after =
        if is_working_set { workspace.get_snapshot()? } else { history.get_head(&after.branch)? };
    let nodes = workspace.stores.get_nodes().clone();
    let differences = diff_snapshots(nodes, history.get_head(&before.branch)?, after, table)?;
    // No root pins the chunks of an upgraded state, so the iterator owns the guards.
    Ok(differences.inspect(move |_| {
        let _guards = &guards;
    }))
}

/// Fails if an irreproducible migration lies between two states. Its recomputed rows would differ
/// from the stored ones, although no commit has changed them.
fn require_reproducible(view: &ReadView, left: &Checkout, right: &Checkout) -> Result<()> {
    let mut checkouts = [left, right];
    checkouts.sort_by_key(|checkout| checkout.branch.get_version());
    let [older, newer] = checkouts;
    let first = older.branch.get_version();
    let mut versions = Vec::from_iter(newer.branch.list_irreproducible_versions());
    if first < newer.state.published_version {
        let Workspace { stores, state, .. } = &*view.workspace;
        let list_remote_versions = || -> Result<_> {
            let remote = view.connections.get_origin_branch(stores, state, &newer.state)?;
            Ok(remote.client.get_migrations(remote.get_name(), first)?.irreproducible_versions)
        };
        // Two states that the clone holds can be compared offline.
        versions.extend(list_remote_versions().unwrap_or_default());
    }
    for version in (first.0 + 1..=newer.branch.get_version().0).map(SchemaVersion) {
        if versions.contains(&version)
            || view.workspace.get_history().get_plan(&newer.branch, version)?.is_refused()
        {
            return Err(Error::refuse_with_hint(
                ErrorCode::SchemaVersion,
                format!(
                    "this release cannot reproduce migration {version}, which lies between the revisions"
                ),
                "compare revisions on one side of it, or run `anabranch show` for each commit",
            ));
        }
    }
    Ok(())
}

/// Implements [`crate::Repository::describe_commit`].
pub(crate) fn describe_commit(view: &ReadView, revision: &str) -> Result<CommitInfo> {
    Ok(find_described_commit(view, revision)?.1)
}

fn find_described_commit(view: &ReadView, revision: &str) -> Result<(FoundCommit, CommitInfo)> {
    let (found, id) = view.get_revision_reader().find_commit_and_id(revision)?;
    let position = found.entry.first_position + found.offset as u64;
    let is_pushed = position < found.source.state.progress.pushed_position;
    let info = CommitInfo { id, ..CommitInfo::new(&found.entry.commits[found.offset], is_pushed) };
    Ok((found, info))
}

/// Implements [`crate::Repository::show`].
pub(crate) fn show_commit(view: &ReadView, revision: &str, visit: Visitor) -> Result<CommitInfo> {
    let workspace = &view.workspace;
    let _guards = workspace.stores.begin_write()?;
    let (found, info) = find_described_commit(view, revision)?;
    let branch = found.source.branch.clone();
    let mut kept_parts = list_kept_parts(workspace, found.get_commit())?;
    let (entry, older_entries) = (found.entry.clone(), found.older_entries.fork()?);
    let parts = list_commit_parts(&view.connections, workspace, found)?;
    kept_parts.retain(|kept| parts.iter().all(|part| part.id() != kept.id()));
    for commit in kept_parts.into_iter().chain(parts) {
        let amendments = commit.amendments.iter().filter(|it| it.kind != AmendmentKind::Confirm);
        let amended_rows = match amendments.clone().next() {
            Some(_) => read_amended_rows(
                workspace.stores.get_nodes(),
                &commit,
                entry.clone(),
                older_entries.fork()?,
            )?,
            None => AmendedRows::default(),
        };
        let written = commit.changesets.iter().map(|it| (None, it));
        for (amendment, changeset) in amendments.map(|it| (Some(it), &it.writes)).chain(written) {
            let schema = workspace.get_history().get_schema(&branch, changeset.version)?;
            for (table, writes) in &changeset.tables {
                let table = schema.require_table(*table)?;
                for item in writes.list_deltas(workspace.stores.get_nodes(), table) {
                    let (key, delta) = item?;
                    visit(match amendment {
                        Some(amendment) => {
                            amended_rows.describe_change(amendment, table, &key, delta)?
                        }
                        None => RowDifference::new(changeset.version, table, &key, delta)?,
                    })?;
                }
            }
        }
    }
    Ok(info)
}

/// Returns whether the commit with `parts`, as [`list_commit_parts`] returns them, only joins its parents.
pub(super) fn is_merge_commit(parts: &[Commit]) -> bool {
    parts
        .iter()
        .all(|it| it.kind != CommitKind::Claim && it.list_affected_changesets().next().is_none())
}

/// Reads the rows that `commit` amends. It is in `entry` or in one of `older_entries`, or else in no log.
fn read_amended_rows(
    nodes: &anabranch_tree::NodeStore,
    commit: &Commit,
    entry: Entry,
    older_entries: EntryReader,
) -> Result<AmendedRows> {
    let mut entries = [Ok(entry)].into_iter().chain(older_entries);
    while let Some(entry) = entries.next().transpose()? {
        if let Some(offset) = entry.commits.iter().position(|it| it.commit.id() == commit.id()) {
            return AmendedRows::read(nodes, &entry, offset, entries);
        }
    }
    Ok(AmendedRows::default())
}

/// Returns the stashed changes of the commit, oldest first, and then the commit. The chunks
/// of their bulk writes are present afterwards.
pub(super) fn list_commit_parts(
    connections: &ConnectionCache,
    workspace: &Workspace,
    found: FoundCommit,
) -> Result<Vec<Commit>> {
    let commit = found.get_commit().clone();
    let prefix = found.entry.commits[found.offset].ancestors.get_prefix();
    let position = found.entry.first_position + found.offset as u64;
    let mut unseen_count = commit
        .parents
        .iter()
        .filter(|parent| matches!(parent, anabranch_history::Parent::Commit(_)))
        .count();
    let mut parts = vec![commit.clone()];
    let mut entries = [Ok(found.entry)].into_iter().chain(found.older_entries);
    while unseen_count > 0
        && let Some(entry) = entries.next().transpose()?
    {
        for parent in
            entry.commits.iter().rev().filter(|a| commit.parents.contains(&a.commit.to_parent()))
        {
            unseen_count = unseen_count.saturating_sub(1);
            if parent.commit.kind == CommitKind::Stashed {
                parts.push(parent.commit.clone());
            }
        }
        if entry.first_position <= prefix && prefix < position {
            break;
        }
    }
    parts.reverse();
    let roots: Vec<_> =
        parts.iter().flat_map(Commit::list_trees).filter_map(|tree| tree.root_hash()).collect();
    let state = &found.source.state;
    if !roots.is_empty() && position < state.progress.pushed_position && state.upstream.is_some() {
        let remote = connections.get_origin_branch(&workspace.stores, &workspace.state, state)?;
        Downloader { store: &workspace.stores.mirror_store, remote: &remote.to_log() }
            .download_chunks(&roots, &[])?;
    }
    Ok(parts)
}

fn diff_snapshots(
    nodes: NodeStore,
    before: Snapshot,
    after: Snapshot,
    table: Option<&str>,
) -> Result<impl Iterator<Item = Result<RowDifference>> + use<>> {
    let version = after.schema.version;
    let tables: Vec<_> = match table {
        None => after.schema.tables.values().cloned().collect(),
        Some(name) => vec![Arc::clone(find_table(&after.schema, name)?)],
    };
    Ok(tables.into_iter().filter(|table| !table.is_local).flat_map(move |table| {
        let differences =
            before.get_rows_tree(table.id).diff(&nodes, &after.get_rows_tree(table.id));
        let describe = move |difference: Result<Difference, _>| {
            let Difference { key, before, after } = difference?;
            let (before, after) = (before.as_deref(), after.as_deref());
            RowDifference::compute(version, &table, &Key(key), before, after)
        };
        differences.map(describe).filter_map(Result::transpose)
    }))
}

pub(super) fn find_table<'a>(schema: &'a Schema, name: &str) -> Result<&'a Arc<TableSchema>> {
    Ok(schema.find_table(name).ok_or_else(|| SqlError::UnknownTable(name.to_owned()))?)
}
