//! The commits that wrote one row, under each key that it has had.
//!
//! The migrations' lineage gives the row's key at every older version. A retired version has no
//! lineage, but each later write to the row records its origins, which add the missing keys.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{
    AmendmentKind, Branch, Changeset, CommitId, CommitKind, Entry, Parent, RowDelta, TableWrites,
};
use anabranch_store::{Chunk, ChunkFetcher, ChunkHash, ChunkStore, StoreError};
use anabranch_table::{Key, RowId, SchemaVersion, TableSchema};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::amendments::AmendedRows;
use super::diff::find_table;
use super::entries::EntryReader;
use super::{CommitInfo, ReadView, RowDifference};
use crate::connections::ConnectionCache;
use crate::storage::{BranchState, Workspace};
use crate::{Error, Result};

/// One commit's write to a row.
#[derive(Clone, Debug, PartialEq)]
pub struct RowRevision {
    /// The commit.
    pub commit: CommitInfo,
    /// The write as its author made it, with the names and the key of its schema version.
    pub difference: RowDifference,
}

/// Implements [`crate::Repository::read_row_history`].
pub(crate) fn read_row_history(
    view: &ReadView,
    revision: Option<&str>,
    table: &str,
    key: &[impl AsRef<str>],
) -> Result<Box<dyn Iterator<Item = Result<RowRevision>>>> {
    let workspace = &view.workspace;
    let checkout = view.get_revision_reader().check_out(revision.unwrap_or("HEAD"))?;
    let version = checkout.branch.get_version();
    let schema = workspace.get_history().get_schema(&checkout.branch, version)?;
    let table = find_table(&schema, table)?;
    if table.is_local {
        let message = format!("table {} is local, so its rows have no history", table.name);
        return Err(Error::refuse(ErrorCode::Usage, message));
    }
    let row = RowId { table: table.id, key: table.parse_key(key)? };
    let mut entries =
        EntryReader::new(&view.connections, workspace, &checkout.branch, &checkout.state)?;
    let store = FetchingStore {
        connections: view.connections.clone(),
        workspace: Arc::clone(workspace),
        state: checkout.state.clone(),
    };
    let mut tracer = RowTracer {
        nodes: workspace.stores.get_nodes().with_chunk_store(Arc::new(store)),
        workspace: Arc::clone(workspace),
        branch: checkout.branch,
        pushed_position: checkout.state.progress.pushed_position,
        rows: BTreeSet::new(),
        children: HashMap::new(),
    };
    tracer.add_row(version, row)?;
    let read_entry = move || Some(entries.next()?.and_then(|it| tracer.read_entry(&it, &entries)));
    Ok(Box::new(std::iter::from_fn(read_entry).flatten_ok()))
}

/// Finds the writes to one row in entries that arrive newest first.
struct RowTracer {
    workspace: Arc<Workspace>,
    nodes: NodeStore,
    branch: Branch,
    pushed_position: u64,
    /// The row's identities at each version.
    rows: BTreeSet<(SchemaVersion, RowId)>,
    /// The user's commit that names each parent not yet reached. Stashed changes belong to it.
    children: HashMap<CommitId, CommitInfo>,
}

impl RowTracer {
    fn add_row(&mut self, version: SchemaVersion, row: RowId) -> Result<()> {
        let mut pending = vec![(version, row)];
        while let Some((version, row)) = pending.pop() {
            if self.rows.insert((version, row.clone())) {
                let history = self.workspace.get_history();
                let sources = history.list_sources(&self.branch, version, &row)?;
                pending
                    .extend(sources.into_iter().map(|it| (SchemaVersion(version.0 - 1), it.row)));
            }
        }
        Ok(())
    }

    fn read_entry(
        &mut self,
        entry: &Entry,
        older_entries: &EntryReader,
    ) -> Result<Vec<RowRevision>> {
        let mut revisions = Vec::new();
        for (offset, accepted) in entry.commits.iter().enumerate().rev() {
            let child = self.children.remove(&accepted.commit.id());
            let is_pushed = entry.first_position + (offset as u64) < self.pushed_position;
            let commit = child
                .filter(|_| accepted.commit.kind == CommitKind::Stashed)
                .unwrap_or_else(|| CommitInfo::new(accepted, is_pushed));
            for parent in &accepted.commit.parents {
                if let Parent::Commit(id) = parent {
                    self.children.insert(*id, commit.clone());
                }
            }
            let mut differences = Vec::new();
            for changeset in accepted.commit.changesets.iter().rev() {
                self.visit_deltas(changeset, |table, key, delta| {
                    differences.push(RowDifference::new(changeset.version, table, key, delta)?);
                    Ok(())
                })?;
            }
            let (amendments, mut amended_rows) = (accepted.commit.amendments.iter().rev(), None);
            for amendment in amendments.filter(|it| it.kind != AmendmentKind::Confirm) {
                let nodes = self.nodes.clone();
                self.visit_deltas(&amendment.writes, |table, key, delta| {
                    let rows = match &mut amended_rows {
                        Some(rows) => rows,
                        None => amended_rows.insert(AmendedRows::read(
                            &nodes,
                            entry,
                            offset,
                            older_entries.fork()?,
                        )?),
                    };
                    differences.push(rows.describe_change(amendment, table, key, delta)?);
                    Ok(())
                })?;
            }
            let create_revision = |difference| RowRevision { commit: commit.clone(), difference };
            revisions.extend(differences.into_iter().map(create_revision));
        }
        Ok(revisions)
    }

    /// Visits the writes of `changeset` to the row.
    fn visit_deltas(
        &mut self,
        changeset: &Changeset,
        mut visit: impl FnMut(&TableSchema, &Key, RowDelta) -> Result<()>,
    ) -> Result<()> {
        let version = changeset.version;
        let schema = self.workspace.get_history().get_schema(&self.branch, version)?;
        let mut origins = Vec::new();
        let rows = self.rows.iter().filter(|(row_version, _)| *row_version == version);
        for ((_, row), (table, writes)) in rows.cartesian_product(&changeset.tables) {
            if row.table != *table {
                continue;
            }
            let (table, key) = (schema.require_table(*table)?, &row.key);
            match writes {
                TableWrites::Rows(writes) => {
                    let index = writes.binary_search_by(|write| write.key.cmp(key));
                    let Ok(write) = index.map(|index| &writes[index]) else { continue };
                    visit(table, key, write.delta.clone())?;
                    origins.extend(write.observed_base.iter().flat_map(|base| &base.origins));
                }
                TableWrites::Bulk(write) => {
                    if let Some(delta) = write.find_delta(&self.nodes, table, key)? {
                        visit(table, key, delta)?;
                    }
                }
            }
        }
        for origin in origins {
            self.add_row(SchemaVersion(origin.version.0.saturating_sub(1)), origin.source.clone())?;
        }
        Ok(())
    }
}

/// Reads a chunk that the clone lacks from the remote, without storing it. One row of an old bulk
/// write then costs one path of its tree instead of the whole table.
struct FetchingStore {
    connections: ConnectionCache,
    workspace: Arc<Workspace>,
    state: BranchState,
}

impl FetchingStore {
    fn get_local_store(&self) -> &dyn ChunkStore {
        &**self.workspace.stores.get_nodes().get_chunk_store()
    }
}

impl ChunkStore for FetchingStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        match self.get_local_store().get_chunk(hash) {
            Err(StoreError::Missing(_)) if self.state.upstream.is_some() => {
                let remote = self.connections.get_origin_branch(
                    &self.workspace.stores,
                    &self.workspace.state,
                    &self.state,
                );
                let remote = remote.map_err(|error| StoreError::External {
                    code: error.get_code(),
                    message: error.to_string(),
                })?;
                let mut chunks = remote.client.fetch_chunks(&[*hash])?.into_iter();
                chunks.find(|chunk| chunk.hash() == *hash).ok_or(StoreError::Missing(*hash))
            }
            result => result,
        }
    }

    /// A lazy clone fetches by path what this does not find. A restricted token cannot fetch by hash alone.
    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.get_local_store().find_chunk(hash)
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.get_local_store().contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.get_local_store().put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.get_local_store().sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        self.get_local_store().create_bulk_writer()
    }
}
