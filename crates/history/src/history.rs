//! The context of all history operations, and access to a branch's migration chain.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_base::{HASH_LENGTH, Record};
use anabranch_migrate::{LineageMap, MigrationFile, Plan, Source};
use anabranch_table::{
    ChainHash, ColumnId, RootHash, Row, RowId, Schema, SchemaVersion, Snapshot, TableId,
    TableSchema,
};
use anabranch_tree::bulk::EvaluationLimits;
use anabranch_tree::{BulkContext, Edit, NodeStore};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::base_view::LineageView;
use crate::changeset::read_row;
use crate::timeline::TimelineReader;
use crate::{BULK_ROW_COUNT, Branch, HistoryError, Parent, Result, Timeline, VersionInfo};

/// What a branch stores about one version, so that reading and merging compile no migration.
#[derive(Serialize, Deserialize)]
pub(crate) struct VersionRecord {
    pub file: MigrationFile,
    pub schema: Arc<Schema>,
    pub lineage_map: LineageMap,
    /// The tables whose rows this migration or an earlier one can give another key.
    pub traced_tables: BTreeSet<TableId>,
}

impl Record for VersionRecord {
    const NAME: &'static str = "schema version";
    const FORMAT_VERSION: u8 = 1;
}

/// Decoded records and compiled plans. A chain hash determines neither, because it ignores the case
/// of names, and two databases or clones may differ in that.
#[derive(Default)]
struct VersionCache {
    records: Mutex<HashMap<RecordKey, Arc<VersionRecord>>>,
    /// By the previous chain hash and the migration's length. Its own hash would need its tokens.
    plans: Mutex<HashMap<(ChainHash, usize), Vec<CachedPlan>>>,
    /// The results of [`History::get_plan`]. Finding one in `plans` compares whole schemas.
    record_plans: Mutex<HashMap<RecordKey, Arc<Plan>>>,
    /// The total length of the encoded records and of the plans' migrations.
    byte_count: Mutex<usize>,
}

impl VersionCache {
    /// Far more than the live versions need, which are read again after the cache has been cleared.
    const MAX_BYTE_COUNT: usize = 128 << 20;

    /// Accounts for a new item of `length` bytes, and clears the cache first if it does not fit.
    fn reserve(&self, length: usize) {
        let mut byte_count = self.byte_count.lock();
        if *byte_count + length > Self::MAX_BYTE_COUNT {
            self.records.lock().clear();
            self.plans.lock().clear();
            self.record_plans.lock().clear();
            *byte_count = 0;
        }
        *byte_count += length;
    }
}

/// The root hash of the tree that holds a record, and its version.
type RecordKey = ([u8; HASH_LENGTH], SchemaVersion);

fn get_record_key(branch: &Branch, version: SchemaVersion) -> RecordKey {
    (branch.version_records.root_hash().unwrap_or_default().0, version)
}

struct CachedPlan {
    file: MigrationFile,
    plan: Arc<Plan>,
}

/// Reads and derives [`Branch`] values. Cloning is cheap and shares the caches.
#[derive(Clone)]
pub struct History {
    bulk: BulkContext,
    cache: Arc<VersionCache>,
    pub(crate) bulk_row_count: usize,
    pub(crate) max_linked_count: usize,
    pub(crate) max_merge_size: usize,
    pub(crate) max_check_cost: Option<u64>,
    pub(crate) allows_repetitions: bool,
    pub(crate) remote_timeline: Option<Arc<crate::RemoteTimeline>>,
    evaluation_limits: Option<EvaluationLimits>,
    #[cfg(debug_assertions)]
    pub(crate) mutation: Option<crate::Mutation>,
}

impl History {
    /// Returns a history that reads and writes the trees of `bulk`, within its resource limits.
    pub fn new(bulk: BulkContext) -> Self {
        Self {
            bulk,
            cache: Arc::default(),
            bulk_row_count: BULK_ROW_COUNT,
            max_linked_count: crate::MAX_LINKED_COUNT,
            max_merge_size: usize::MAX,
            max_check_cost: None,
            allows_repetitions: false,
            remote_timeline: None,
            evaluation_limits: None,
            #[cfg(debug_assertions)]
            mutation: None,
        }
    }

    /// Returns a history whose merges violate a rule, for a test of an oracle.
    #[cfg(debug_assertions)]
    pub fn with_mutation(self, mutation: Option<crate::Mutation>) -> Self {
        Self { mutation, ..self }
    }

    /// Returns a history whose merges fail with `ExpensiveCheck` above `max_check_cost`.
    pub(crate) fn with_max_check_cost(&self, max_check_cost: Option<u64>) -> Self {
        Self { max_check_cost, ..self.clone() }
    }

    /// Returns a history whose merges do not fail with `RepeatedCommit`. It is for a part of a log,
    /// which can have a commit and its replacement without the retraction that follows them.
    pub fn allow_repetitions(&self) -> Self {
        Self { allows_repetitions: true, ..self.clone() }
    }

    /// Returns a history over another store or with other limits that shares this one's caches.
    pub fn with_context(&self, bulk: BulkContext) -> Self {
        Self { bulk, ..self.clone() }
    }

    /// Returns a history that stores a change of more than `bulk_row_count` rows in one table as a
    /// pair of trees. The default is [`BULK_ROW_COUNT`]; nodes need not agree on the value.
    pub fn with_bulk_row_count(self, bulk_row_count: usize) -> Self {
        Self { bulk_row_count, ..self }
    }

    /// Returns a history whose commits tell their operations apart only if those have at most
    /// `max_linked_count` keys and cells together.
    pub fn with_max_linked_count(self, max_linked_count: usize) -> Self {
        Self { max_linked_count, ..self }
    }

    /// Returns a history whose merges fail if a migration exceeds `limits` on their rows. A replay has no
    /// limits, because its work has been accepted.
    pub fn with_evaluation_limits(self, limits: EvaluationLimits) -> Self {
        Self { evaluation_limits: Some(limits), ..self }
    }

    /// Returns the context for a migration of rows that have not been accepted yet.
    pub fn create_limited_context(&self) -> BulkContext {
        self.bulk.clone().with_evaluation_limits(self.evaluation_limits.clone())
    }

    /// Returns a history whose merges fail with [`HistoryError::MemoryLimit`] if the rows, writes and
    /// sets of ancestors that they hold exceed `max_merge_size` bytes. By default there is no limit.
    pub fn with_max_merge_size(self, max_merge_size: usize) -> Self {
        Self { max_merge_size, ..self }
    }

    /// Returns a history whose merges look the remote's entries up in `source`, instead of reading them.
    pub fn with_remote_timeline(self, source: Option<Arc<dyn crate::TimelineSource>>) -> Self {
        Self { remote_timeline: source.map(crate::RemoteTimeline::new).map(Arc::new), ..self }
    }

    /// Returns the store of all trees.
    pub fn get_nodes(&self) -> &NodeStore {
        self.bulk.nodes()
    }

    /// Returns the context of large operations.
    pub fn get_context(&self) -> &BulkContext {
        &self.bulk
    }

    /// Returns the schema of `version`, which need not be held.
    pub fn get_schema(&self, branch: &Branch, version: SchemaVersion) -> Result<Arc<Schema>> {
        if version.0 == 0 {
            return Ok(Arc::default());
        }
        Ok(Arc::clone(&self.get_record(branch, version)?.schema))
    }

    /// Returns a history that shares this one's caches and uses `nodes`.
    pub fn with_nodes(&self, nodes: &NodeStore) -> Self {
        self.with_context(self.get_context().clone().with_nodes(nodes))
    }

    /// Returns the rows of the newest version.
    pub fn get_head(&self, branch: &Branch) -> Result<Snapshot> {
        self.get_head_at(branch, branch.get_version())
    }

    /// Like [`Self::compute_root_hash`], but trusts the last entry's hash if the head has deltas.
    pub fn find_root_hash(&self, branch: &Branch) -> Result<RootHash> {
        let (nodes, index) = (self.get_nodes(), branch.tip.index);
        let mut known = self.get_head(branch)?.get_root_hash();
        if known.is_none() && branch.holds_entry(nodes, index)? {
            known = branch.get_entry(nodes, index)?.get_root_hash(branch.get_version());
        }
        known.map_or_else(|| self.compute_root_hash(branch), Ok)
    }

    /// Computes the root hash of the newest version from its rows.
    pub fn compute_root_hash(&self, branch: &Branch) -> Result<RootHash> {
        Ok(self.get_head(branch)?.compute_root_hash(self.get_nodes())?)
    }

    /// Returns the rows of the held `version`.
    pub fn get_head_at(&self, branch: &Branch, version: SchemaVersion) -> Result<Snapshot> {
        let tables = branch.get_state(version)?.head.clone();
        Ok(Snapshot { schema: self.get_schema(branch, version)?, tables })
    }

    /// Returns the row that the migration to the held `version` outputs, before that version's
    /// own commits are merged over it.
    pub fn get_base_row(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<Row>> {
        let schema = self.get_schema(branch, version)?;
        let rows = branch.get_state(version)?.get_base_tree(row.table);
        read_row(self.get_nodes(), get_table(&schema, row.table)?, &rows, &row.key)
    }

    /// Returns whether the migration to the held `version` outputs no row of `table`.
    pub fn is_base_empty(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        table: TableId,
    ) -> Result<bool> {
        Ok(branch.get_state(version)?.get_base_tree(table).is_empty())
    }

    /// Returns the rows of the previous version that the migration to `version` copied to `row`.
    /// There are none if the migration changed its key and the previous version is retired.
    pub fn list_sources(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Vec<Source>> {
        LineageView::new(self, branch).list_sources(version, row)
    }

    /// Returns whether `branch`, which `timeline` describes, has `commit`, which may be an entry.
    pub fn contains_commit(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        commit: &Parent,
    ) -> Result<bool> {
        if let Parent::Entry(entry) = commit
            && branch.contains_entry(self.get_nodes(), entry)?
        {
            return Ok(true);
        }
        let reader = TimelineReader::new(self, branch, timeline);
        Ok(reader.find_commit(&commit.get_id(), 0)?.is_some())
    }

    /// Returns whether the migration to `version` can give rows another key or copy them.
    pub fn is_moving_rows(&self, branch: &Branch, version: SchemaVersion) -> Result<bool> {
        let record = self.get_record(branch, version)?;
        Ok(record.traced_tables.iter().any(|&table| !record.lineage_map.is_identity(table)))
    }

    /// Returns the migration that creates `version`.
    pub fn get_migration(&self, branch: &Branch, version: SchemaVersion) -> Result<MigrationFile> {
        let encoded = self.read_record(branch, version)?;
        Ok(VersionRecord::from_record(&encoded)?.file)
    }

    /// Returns the compiled migration that creates `version`, even if it would be refused today.
    /// Its schema is always the stored one.
    pub fn get_plan(&self, branch: &Branch, version: SchemaVersion) -> Result<Arc<Plan>> {
        let key = get_record_key(branch, version);
        if let Some(plan) = self.cache.record_plans.lock().get(&key) {
            return Ok(Arc::clone(plan));
        }
        let record = self.get_record(branch, version)?;
        match self.compile_applied_plan(branch, &record.file) {
            Err(HistoryError::Migrate(cause)) => {
                let previous = self.get_schema(branch, SchemaVersion(version.0 - 1))?;
                Ok(Arc::new(Plan::from_stored_schema(previous, record.schema.clone(), &cause)))
            }
            // No root hash covers the schema, or the value that rows read for an added column.
            Ok(plan) if *plan.schema() != record.schema => {
                Ok(Arc::new(plan.with_stored_schema(record.schema.clone())))
            }
            Ok(plan) => {
                self.cache.record_plans.lock().insert(key, Arc::clone(&plan));
                Ok(plan)
            }
            error => error,
        }
    }

    /// Compiles `file` against the version of `branch` that precedes it, unless its result cannot be
    /// reproduced. A new file must also pass the stricter [`Plan::compile`].
    pub fn compile_plan(&self, branch: &Branch, file: &MigrationFile) -> Result<Arc<Plan>> {
        match self.compile_applied_plan(branch, file) {
            Ok(plan) if !plan.is_refused() => Ok(plan),
            // Only the rules for a new migration report the first error of the file.
            _ => {
                let previous = SchemaVersion(file.version.0.saturating_sub(1));
                Ok(Arc::new(Plan::compile(&self.get_schema(branch, previous)?, file)?))
            }
        }
    }

    /// Returns whether a later migration of `branch` drops `column` before anything has read it.
    pub(crate) fn is_column_discarded(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        table: TableId,
        column: ColumnId,
    ) -> Result<bool> {
        for last in (version.0 + 1..=branch.get_version().0).map(SchemaVersion) {
            match self.get_schema(branch, last)?.get_table(table) {
                Some(table) if table.get_column_index(column).is_some() => continue,
                Some(_) => {}
                None => break,
            }
            for version in (version.0 + 1..=last.0).map(SchemaVersion) {
                if self.get_plan(branch, version)?.get_data_flow().is_reading_column(table, column)
                {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Like [`Self::compile_plan`], with [`Plan::compile_applied`].
    pub fn compile_applied_plan(&self, branch: &Branch, file: &MigrationFile) -> Result<Arc<Plan>> {
        let previous = self.get_schema(branch, SchemaVersion(file.version.0.saturating_sub(1)))?;
        let key = (previous.chain_hash, file.text.len());
        let is_match = |cached: &&CachedPlan| {
            cached.file == *file && *cached.plan.previous_schema() == previous
        };
        if let Some(cached) = self.cache.plans.lock().get(&key).into_iter().flatten().find(is_match)
        {
            return Ok(Arc::clone(&cached.plan));
        }
        let plan = Arc::new(Plan::compile_applied(&previous, file)?);
        let cached = CachedPlan { file: file.clone(), plan: Arc::clone(&plan) };
        self.cache.reserve(file.name.len() + file.text.len());
        self.cache.plans.lock().entry(key).or_default().push(cached);
        Ok(plan)
    }

    pub(crate) fn get_record(
        &self,
        branch: &Branch,
        version: SchemaVersion,
    ) -> Result<Arc<VersionRecord>> {
        let key = get_record_key(branch, version);
        if let Some(record) = self.cache.records.lock().get(&key) {
            return Ok(Arc::clone(record));
        }
        let encoded = self.read_record(branch, version)?;
        let record = Arc::new(VersionRecord::from_record(&encoded)?);
        self.cache.reserve(encoded.len());
        self.cache.records.lock().insert(key, Arc::clone(&record));
        Ok(record)
    }

    fn read_record(&self, branch: &Branch, version: SchemaVersion) -> Result<Bytes> {
        let encoded = branch.version_records.get(self.get_nodes(), &version.0.to_be_bytes())?;
        encoded.ok_or(HistoryError::VersionNotHeld(version))
    }

    /// Extends the chain of `branch` by `file`, as a part of the branch's next entry.
    pub(crate) fn extend_chain(
        &self,
        branch: &mut Branch,
        file: &MigrationFile,
    ) -> Result<Arc<Plan>> {
        let previous = branch.get_version();
        if file.version.0 != previous.0 + 1 {
            let message = format!("migration {} does not follow version {previous}", file.version);
            return Err(HistoryError::Inconsistent(message));
        }
        let plan = self.compile_applied_plan(branch, file)?;
        let (schema, lineage_map) = (Arc::clone(plan.schema()), plan.lineage_map().clone());
        let mut traced_tables = match previous.0 {
            0 => BTreeSet::new(),
            _ => self.get_record(branch, previous)?.traced_tables.clone(),
        };
        let tables = schema.tables.values().map(|table| table.id);
        traced_tables.extend(tables.filter(|&table| !lineage_map.is_identity(table)));
        let record = VersionRecord { file: file.clone(), schema, lineage_map, traced_tables };
        self.append_record(branch, &record).map(|()| plan)
    }

    /// Extends the chain of `branch` by the version of `record`, as a part of its next entry.
    pub(crate) fn append_record(&self, branch: &mut Branch, record: &VersionRecord) -> Result<()> {
        branch.chain.push(VersionInfo {
            chain_hash: record.schema.chain_hash,
            entry_index: branch.tip.index + 1,
            first_position: branch.end_position,
        });
        assert_eq!(branch.get_version(), record.file.version);
        let key = Bytes::copy_from_slice(&record.file.version.0.to_be_bytes());
        let edit = Edit { key, value: Some(record.to_record().into()) };
        branch.version_records = branch.version_records.apply(self.get_nodes(), &[edit])?;
        Ok(())
    }
}

/// Returns a table that stored history names.
pub(crate) fn get_table(schema: &Schema, table: TableId) -> Result<&Arc<TableSchema>> {
    schema.get_table(table).ok_or_else(|| {
        let message = format!("schema version {} has no table {}", schema.version, table.0);
        HistoryError::Inconsistent(message)
    })
}
