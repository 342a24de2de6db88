//! Checks an incoming commit against the schema. No commit is trusted: one that passes can be
//! decoded and evaluated by every later merge and replay.

use std::sync::OnceLock;

use anabranch_migrate::Lineage;
use anabranch_sql::ReadColumns;
use anabranch_table::{AsValueRef, ColumnId, Key, RowId, SchemaVersion, TableSchema, Value};
use anabranch_tree::Tree;
use anabranch_tree::bulk::Stage;
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::window::visit_entries;
use crate::branch::compact_lineage;
use crate::memory::{BATCH_ITEM_COUNT, list_batches};
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{
    Amendment, Branch, BulkWrite, CellChange, Changeset, Commit, CommitKind, History, HistoryError,
    Origin, Result, RowDelta, RowWrite, TableWrites, WriteMetadata,
};

/// The log's commits that write to an older version, from some position on and ordered by that
/// version. The validations of one merge share them, so that the log is not read for each commit.
#[derive(Default)]
pub(super) struct LateCommits(Mutex<(Option<u64>, Vec<VersionedStamp>)>);

type VersionedStamp = (SchemaVersion, Stamp);

/// A reason why a commit is invalid, or a failure to find out.
enum Rejection {
    Invalid(String),
    Failed(HistoryError),
}

impl<E: Into<HistoryError>> From<E> for Rejection {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

type Validation = std::result::Result<(), Rejection>;

fn require(condition: bool, reason: impl FnOnce() -> String) -> Validation {
    if condition { Ok(()) } else { Err(Rejection::Invalid(reason())) }
}

fn reject(error: impl std::fmt::Display) -> Rejection {
    Rejection::Invalid(error.to_string())
}

/// Validates `commit` for `branch`, whose chain includes the merge's own upgrades. The result holds
/// if the earlier ones of the `incoming` commits are valid too.
pub(super) fn validate_commit(
    history: &History,
    branch: &Branch,
    late_commits: &LateCommits,
    incoming: &[(Stamp, &Commit)],
    stamp: &Stamp,
    commit: &Commit,
) -> Result<()> {
    let info = branch.get_version_info(commit.schema_version);
    if !commit.is_header() && info.map(|info| info.chain_hash) != Some(commit.chain_hash) {
        let version = commit.schema_version;
        return Err(HistoryError::ChainMismatch { commit: commit.id(), version });
    }
    history.require_deliverable(branch, commit)?;
    let earlier = &incoming[..incoming.partition_point(|it| it.0.position < stamp.position)];
    let oldest_unpulled_write = OnceLock::new();
    let validator =
        Validator { history, branch, late_commits, earlier, stamp, oldest_unpulled_write };
    validator.validate_changesets(commit).map_err(|rejection| match rejection {
        Rejection::Invalid(reason) => HistoryError::InvalidCommit { commit: commit.id(), reason },
        Rejection::Failed(error) => error,
    })
}

/// Fails unless each of `commits` amends only its ancestors. `reader` must have indexed them.
pub(super) fn validate_amendment_targets(
    reader: &TimelineReader,
    commits: &[(Stamp, &Commit)],
) -> Result<()> {
    for (stamp, commit) in commits {
        for Amendment { target, .. } in &commit.amendments {
            let found = reader.find_commit_near(target, stamp.position)?;
            // A graft leaves ancestors out of the log.
            if !found.is_some_and(|found| stamp.descends_from(&found)) && !reader.has_grafts(0)? {
                let reason = format!("it amends commit {target:.12}, which is not its ancestor");
                return Err(HistoryError::InvalidCommit { commit: commit.id(), reason });
            }
        }
    }
    Ok(())
}

struct Validator<'a> {
    history: &'a History,
    branch: &'a Branch,
    late_commits: &'a LateCommits,
    /// The incoming commits before this one.
    earlier: &'a [(Stamp, &'a Commit)],
    stamp: &'a Stamp,
    oldest_unpulled_write: OnceLock<Option<SchemaVersion>>,
}

impl Validator<'_> {
    fn validate_changesets(&self, commit: &Commit) -> Validation {
        let is_entry = matches!(commit.kind, CommitKind::Entry { .. });
        let has_writes = commit.list_affected_changesets().next().is_some();
        require(!is_entry || !has_writes, || "an entry header has writes".into())?;
        let versions = commit.changesets.iter().map(|changeset| changeset.version);
        let is_ordered =
            [SchemaVersion(0)].into_iter().chain(versions.clone()).is_sorted_by(|a, b| a < b);
        require(is_ordered && versions.max() <= Some(commit.schema_version), || {
            format!("its changesets are not ordered from version 1 to {}", commit.schema_version)
        })?;
        for Amendment { writes: Changeset { version, .. }, .. } in &commit.amendments {
            require((SchemaVersion(1)..=commit.schema_version).contains(version), || {
                format!("it amends schema version {version} from version {}", commit.schema_version)
            })?;
        }
        for changeset in commit.list_affected_changesets() {
            self.validate_changeset(changeset, commit.kind == CommitKind::Claim)?;
        }
        Ok(())
    }

    fn validate_changeset(&self, changeset: &Changeset, is_claim: bool) -> Validation {
        let version = changeset.version;
        self.require_held(version)?;
        let schema = self.history.get_schema(self.branch, version)?;
        require(changeset.tables.is_sorted_by(|a, b| a.0 < b.0), || {
            "its tables are not ordered".into()
        })?;
        for (table_id, writes) in &changeset.tables {
            let table = schema.get_table(*table_id).filter(|table| !table.is_local);
            let table = table.ok_or_else(|| {
                reject(format!("schema version {version} has no synced table {}", table_id.0))
            })?;
            match writes {
                TableWrites::Rows(writes) => {
                    require(writes.is_sorted_by(|a, b| a.key < b.key), || {
                        format!("its writes to {} are not ordered by key", table.name)
                    })?;
                    writes
                        .iter()
                        .try_for_each(|write| self.validate_write(version, table, write))?;
                }
                TableWrites::Bulk(write) => {
                    require(!is_claim, || format!("a claim has a bulk write to {}", table.name))?;
                    self.validate_bulk_write(version, table, write)?;
                }
            }
        }
        Ok(())
    }

    fn require_held(&self, version: SchemaVersion) -> Validation {
        if version < self.branch.get_oldest_held_version() {
            self.branch.get_state(version)?;
        }
        Ok(())
    }

    /// The log records how the rows of `version` moved from one of its states to the next. If the
    /// author saw another state, only the run can tell whether a row has moved since.
    fn require_traceable(&self, version: SchemaVersion) -> Validation {
        let previous = SchemaVersion(version.0 - 1);
        if self.stamp.ancestors.get_prefix() < self.branch.get_first_position(version) {
            return Ok(self.branch.require_held_unless_retired(previous)?);
        }
        if let Err(error) = self.branch.require_held_unless_retired(previous)
            && self.find_oldest_unpulled_write()?.is_some_and(|oldest| oldest < version)
        {
            return Err(error.into());
        }
        Ok(())
    }

    /// Returns the oldest version that an ancestor writes to which is in the log but which the
    /// author had not pulled, or `None` if no commit that the author had not pulled is late.
    fn find_oldest_unpulled_write(&self) -> Result<Option<SchemaVersion>> {
        let (ancestors, branch) = (&self.stamp.ancestors, self.branch);
        if !ancestors.is_sparse() || ancestors.get_prefix() >= branch.late_end_position {
            return Ok(None);
        }
        let mut late = self.late_commits.0.lock();
        let (first_position, commits) = &mut *late;
        if first_position.is_none_or(|position| ancestors.get_prefix() < position) {
            let mut found = Vec::new();
            visit_entries(self.history.get_nodes(), branch, ancestors.get_prefix(), |entry| {
                for (stamp, commit) in entry.list_stamped_commits() {
                    let oldest = commit.get_oldest_written_version();
                    found.extend(
                        oldest.filter(|&it| it < branch.get_version()).map(|it| (it, stamp)),
                    );
                }
            })?;
            found.sort_by_key(|(version, _)| *version);
            (*first_position, *commits) = (Some(ancestors.get_prefix()), found);
        }
        let is_unpulled =
            |stamp: &Stamp| stamp.position >= ancestors.get_prefix() && ancestors.contains(stamp);
        let find_oldest = || commits.iter().find(|(_, stamp)| is_unpulled(stamp)).map(|it| it.0);
        Ok(*self.oldest_unpulled_write.get_or_init(find_oldest))
    }

    fn validate_write(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        write: &RowWrite,
    ) -> Validation {
        match &write.delta {
            RowDelta::Insert(row) | RowDelta::Delete(row) => {
                let is_insert = matches!(write.delta, RowDelta::Insert(_));
                validate_encoded_row(table, &write.key, row, is_insert)?;
            }
            RowDelta::Update(cells) => {
                validate_key(table, &write.key)?;
                require(cells.iter().map(|cell| cell.column).all_unique(), || {
                    format!("an update of {} names a column twice", table.name)
                })?;
                for cell in cells {
                    let index = validate_cell(table, cell.column, &cell.before)?;
                    validate_cell(table, cell.column, &cell.after)?;
                    let column = &table.columns[index];
                    require(
                        !table.is_key_column(index) || is_key_value(table, &write.key, cell),
                        || format!("an update sets the key column {}.{}", table.name, column.name),
                    )?;
                    require(column.is_nullable || cell.after != Value::Null, || {
                        format!("an update sets {}.{} to NULL", table.name, column.name)
                    })?;
                }
            }
        }
        write.original_key.iter().try_for_each(|key| validate_key(table, key))?;
        if let Some(metadata) = &write.metadata {
            self.validate_metadata(version, table, &write.key, metadata)?;
        }
        let is_mark = |id: ColumnId| match write.delta {
            RowDelta::Insert(_) => id == ReadColumns::FORMER_KEY || is_dropped_column(table, id),
            RowDelta::Update(_) => id == ReadColumns::DELETED_PARENT,
            RowDelta::Delete(_) => id == ReadColumns::DIRECT_DELETE,
        };
        let read_columns = write.relative_columns.iter().filter(|&&id| !is_mark(id));
        for &column in read_columns.chain(&write.guarded_columns) {
            validate_cell(table, column, &Value::Null)?;
        }
        let Some(base) = &write.observed_base else { return Ok(()) };
        for (column, value) in &base.cells {
            validate_cell(table, *column, value)?;
        }
        self.validate_origins(version, &base.origins)
    }

    fn validate_metadata(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        metadata: &WriteMetadata,
    ) -> Validation {
        if let Some(row) = &metadata.inserted_row {
            validate_encoded_row(table, key, row, true)?;
        }
        for (row, _) in &metadata.inserted_children {
            self.validate_origin_row(version, row)?;
        }
        for parent in &metadata.parents {
            let index = parent.foreign_key_index;
            let foreign_key = table.foreign_keys.get(index as usize).ok_or_else(|| {
                reject(format!("a write names foreign key {index}, which {} lacks", table.name))
            })?;
            if let Some(key) = parent.key.clone() {
                self.validate_origin_row(version, &RowId { table: foreign_key.parent_table, key })?;
            }
            self.validate_origins(version, &parent.origins)?;
        }
        Ok(())
    }

    fn validate_origins(&self, version: SchemaVersion, origins: &[Origin]) -> Validation {
        for origin in origins {
            require((2..=version.0).contains(&origin.version.0), || {
                format!("an origin names schema version {}", origin.version)
            })?;
            self.validate_origin_row(SchemaVersion(origin.version.0 - 1), &origin.source)?;
            self.validate_origin_row(origin.version, &origin.target)?;
            self.require_traceable(origin.version)?;
        }
        Ok(())
    }

    fn validate_origin_row(&self, version: SchemaVersion, row: &RowId) -> Validation {
        let schema = self.history.get_schema(self.branch, version)?;
        let table = schema.get_table(row.table).ok_or_else(|| {
            reject(format!("an origin names table {}, which version {version} lacks", row.table.0))
        })?;
        validate_key(table, &row.key)
    }

    /// Validates the lineage of the migration to `version` where it differs from the branch's.
    fn validate_lineage(&self, version: SchemaVersion, lineage: &Lineage) -> Validation {
        require((2..=self.branch.get_version().0).contains(&version.0), || {
            format!("a lineage names schema version {version}")
        })?;
        self.require_traceable(version)?;
        let nodes = self.history.get_nodes();
        let known = self.branch.lineage.get(&version).cloned().unwrap_or_default();
        let known = compact_lineage(nodes, &known)?;
        for (step, tree) in lineage {
            tree.validate(nodes, &known.get(step).cloned().unwrap_or_default()).map_err(reject)?;
        }
        let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
        for source in lineage_map.stream_remapped_sources(nodes, &known, lineage) {
            self.validate_origin_row(SchemaVersion(version.0 - 1), &source.map_err(reject)?)?;
        }
        Ok(())
    }

    fn validate_bulk_write(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        write: &BulkWrite,
    ) -> Validation {
        let state = self.branch.versions.get(&version).cloned().unwrap_or_default();
        let head =
            state.get_head_tree(table.id).compact(&self.history.get_nodes().with_write_through());
        let head = head.map_err(reject)?;
        // Each of a series of bulk commits differs more from the head, but little from the one before.
        let ancestors = self.earlier.iter().rev().filter(|it| self.stamp.descends_from(&it.0));
        let changesets =
            ancestors.flat_map(|it| &it.1.changesets).filter(|it| it.version == version);
        let earlier_rows = changesets.flat_map(|it| &it.tables).find_map(|writes| match writes {
            (id, TableWrites::Bulk(earlier)) if *id == table.id => Some(&earlier.after),
            _ => None,
        });
        self.validate_rows_tree(table, &write.before, earlier_rows.unwrap_or(&head))?;
        self.validate_rows_tree(table, &write.after, &write.before)?;
        let nodes = self.history.get_nodes();
        let base = state.get_base_tree(table.id).compact(&nodes.with_write_through());
        self.validate_rows_tree(table, &write.base, &base.map_err(reject)?)?;
        for tree in write.list_key_trees() {
            tree.validate(nodes, &Tree::default()).map_err(reject)?;
        }
        for entry in write.list_metadata(nodes) {
            let (key, entry) = entry.map_err(reject)?;
            [key].iter().chain(&entry.original_key).try_for_each(|key| validate_key(table, key))?;
            for (row, _) in &entry.inserted_children {
                self.validate_origin_row(version, row)?;
            }
            for &column in &entry.rewritten_columns {
                let index = validate_cell(table, column, &Value::Null)?;
                require(!table.is_key_column(index), || {
                    format!("a bulk write rewrites a key column of {}", table.name)
                })?;
            }
        }
        for entry in write.list_key_updates(nodes) {
            let (key, original_key) = entry?;
            [key].iter().chain(&original_key).try_for_each(|key| validate_key(table, key))?;
        }
        for (&version, lineage) in &write.lineage {
            self.validate_lineage(version, lineage)?;
        }
        // A row has origins even where the lineage is empty, because it has kept its key so far.
        if self.history.get_record(self.branch, version)?.traced_tables.contains(&table.id) {
            let first_version = self.branch.first_live_version.0.max(1) + 1;
            for version in (first_version..=version.0).map(SchemaVersion) {
                if self.history.is_moving_rows(self.branch, version)? {
                    self.require_traceable(version)?;
                }
            }
        }
        write
            .read_columns
            .iter()
            .filter(|&&id| {
                !ReadColumns::PSEUDOCOLUMNS.contains(&id) && !is_dropped_column(table, id)
            })
            .try_for_each(|&id| validate_cell(table, id, &Value::Null).map(drop))
    }

    fn validate_rows_tree(
        &self,
        table: &TableSchema,
        tree: &Tree,
        known_valid: &Tree,
    ) -> Validation {
        let nodes = self.history.get_nodes();
        tree.validate(nodes, known_valid).map_err(reject)?;
        // One thread computes a difference. If most rows are new, all threads scan all rows instead.
        if tree.len() / 2 > known_valid.len() + BATCH_ITEM_COUNT as u64 {
            let stage = Stage::new(format!("validate {}", table.name));
            let scan = self.history.get_context().start_job().scan_tree(&stage, tree, |rows, _| {
                while let Some((key, row)) = rows.next()? {
                    validate_encoded_row(table, &Key(key.to_vec().into()), row, true)?;
                }
                Ok(())
            });
            return scan.map(drop);
        }
        // The tree of an amendment can have a few rows of a large table.
        let known_valid =
            if tree.len() < known_valid.len() / 2 { &Tree::default() } else { known_valid };
        let rows = known_valid.diff(nodes, tree).filter_map_ok(|it| Some((Key(it.key), it.after?)));
        visit_batches(list_batches(rows, |(_, row)| row.len()), |batch| {
            batch?.iter().try_for_each(|(key, row)| validate_encoded_row(table, key, row, true))
        })
    }
}

/// Visits `batches` in parallel, or on the calling thread if there is only one.
pub(super) fn visit_batches<T: Send, E: Send>(
    mut batches: impl Iterator<Item = T> + Send,
    visit: impl Fn(T) -> Result<(), E> + Send + Sync,
) -> Result<(), E> {
    let Some(first) = batches.next() else { return Ok(()) };
    match batches.next() {
        None => visit(first),
        Some(second) => [first, second].into_iter().chain(batches).par_bridge().try_for_each(visit),
    }
}

/// A deleted row only has to decode: a resolution may delete a row that does not exist.
fn validate_encoded_row(
    table: &TableSchema,
    key: &Key,
    encoded: &[u8],
    is_stored: bool,
) -> Validation {
    if is_stored {
        return table.decode_untrusted_row(key, encoded).map(drop).map_err(reject);
    }
    validate_key(table, key)?;
    table.decode_row(key, encoded).map(drop).map_err(reject)
}

/// Returns whether `cell` keeps the value that `key` has in its column; see [`RowDelta::from_equal_row`].
fn is_key_value(table: &TableSchema, key: &Key, cell: &CellChange) -> bool {
    let mut cells = table.primary_key.iter().zip(table.decode_key(key).unwrap_or_default());
    cell.before == cell.after && cells.any(|(id, value)| *id == cell.column && value == cell.after)
}

fn validate_key(table: &TableSchema, key: &Key) -> Validation {
    let values = table.decode_key(key).map_err(reject)?;
    require(
        Key::from_values(&values) == *key && key.len() <= anabranch_table::limits::MAX_KEY_BYTES,
        || format!("key {} of {} is not encoded canonically", table.format_key(key), table.name),
    )
}

/// Returns the column's index, if `value` is NULL or a canonical value of the column's type.
fn validate_cell(
    table: &TableSchema,
    column: ColumnId,
    value: &Value,
) -> std::result::Result<usize, Rejection> {
    let index = table.get_column_index(column);
    let index =
        index.ok_or_else(|| reject(format!("{} has no column {}", table.name, column.0)))?;
    if *value != Value::Null {
        table.validate_cell(index, value.as_value_ref()).map_err(reject)?;
    }
    Ok(index)
}

/// Returns whether `table` once had the column `id`. In an earlier release, an insert listed such a column
/// as read if its script had read and dropped it. No merge looks up a read column that the table lacks.
fn is_dropped_column(table: &TableSchema, id: ColumnId) -> bool {
    id < table.next_column_id && table.get_column_index(id).is_none()
}
