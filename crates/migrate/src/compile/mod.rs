//! Compiles a migration file to steps, by applying each statement to a working schema.
//!
//! Between statements the schema is valid, every index of it is built and every constraint holds.
//! Later statements rely on that: a unique key proves that a lookup finds one row, and a missing
//! parent identifies the rows that a cascade deletes.

mod alter_table;
mod cascade;
mod definitions;
mod foreign_key_pragmas;
mod insert;
mod insert_order;
mod key_dependence;
mod omission;
mod query;
mod references;
mod rekey;
mod rename;
mod selection;
mod source_keys;
mod spelling;
mod translation;
mod update;
mod update_cascade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_base::Hasher;
use anabranch_frontend::{
    DmlVerb, Mutation, Token, TokenReader, get_source_text, resolve_default, split_statements,
    tokenize,
};
use anabranch_sql::DeterministicEngine;
use anabranch_table::{
    ChainHash, ColumnId, ForeignKey, Index, IndexId, Schema, TableId, TableSchema,
};

use self::foreign_key_pragmas::ForeignKeyState;
use self::insert_order::list_rows;
use self::key_dependence::{KEY_HINT, find_key_name, record_step};
pub(crate) use self::omission::Omission;
use self::update::RowEdit;
use self::update_cascade::UpdateCascade;
use crate::analysis::StoredValues;
use crate::ddl::{Ddl, parse_ddl};
use crate::dialect::parse_dialect;
use crate::lineage::{Copying, Transition, Unmoved};
use crate::rules::Rules;
use crate::step::{
    Cell, CollisionRule, IdleEngines, Operation, Origin, Producer, Regroup, Statement, Step,
};
use crate::undo_sections::refuse_undo_statements;
use crate::{Dialect, LineageMap, MigrateError, MigrationFile, Result, compute_chain_hash};

/// The IDs from here on belong to tables and indexes that exist only inside a migration, so that
/// the IDs of declared objects do not depend on how statements are compiled.
const FIRST_TEMPORARY_ID: u32 = 1 << 31;

pub(crate) struct Compilation {
    pub schema: Arc<Schema>,
    pub steps: Vec<Step>,
    pub lineage_map: LineageMap,
    /// See [`Rules::refuse`].
    pub is_refused: bool,
    pub omission: Option<Omission>,
}

struct Compiler {
    rules: Rules,
    /// The dialect that the file names.
    dialect: Option<Dialect>,
    foreign_keys: ForeignKeyState,
    omission: Option<Omission>,
    schema: Schema,
    chain_hash: ChainHash,
    /// The file name and line of the current statement.
    location: String,
    statement: Statement,
    steps: Vec<Step>,
    transitions: Vec<Transition>,
    built_indexes: BTreeSet<(TableId, IndexId)>,
    /// Hidden indexes that earlier steps built, and whose tables have not been written since.
    hidden_indexes: Vec<(TableId, Index)>,
    /// Tables that this migration created and has not inserted into. They need no steps.
    empty_tables: BTreeSet<TableId>,
    /// The names of the views that this migration created or replaced.
    created_views: BTreeSet<String>,
    stored: StoredValues,
    /// Tables whose UNIQUE constraints and foreign keys the current statement may have broken.
    unverified_tables: BTreeSet<TableId>,
    /// The foreign keys whose actions are being compiled, to detect a cycle.
    active_cascades: Vec<(TableId, ForeignKey)>,
    /// The `ON UPDATE` actions of the current statement that have changed their children.
    finished_cascades: Vec<UpdateCascade>,
    /// Tables whose content keys were derived from values that have been converted since.
    stale_content_keys: BTreeSet<TableId>,
    /// Counts temporary IDs and intermediate schemas.
    next_serial: u32,
    engine: DeterministicEngine,
    idle_engines: IdleEngines,
}

pub(crate) fn compile_migration(
    previous: &Schema,
    file: &MigrationFile,
    rules: Rules,
) -> Result<Compilation> {
    if previous.version.0.checked_add(1) != Some(file.version.0) {
        return Err(MigrateError::VersionMismatch {
            previous: previous.version,
            actual: file.version,
        });
    }
    let mut compiler =
        Compiler::new(previous, compute_chain_hash(&previous.chain_hash, file)?, rules);
    let text = file.normalize_text();
    let tokens = tokenize(&text)?;
    if compiler.rules.is_new {
        refuse_undo_statements(file, &text, &tokens)?;
    }
    let (mut line, mut counted_offset) = (1, 0);
    // The line on which each column first got a value that depends on other rows.
    let mut dependence_lines = BTreeMap::new();
    for tokens in split_statements(&tokens) {
        line += text[counted_offset..tokens[0].offset].matches('\n').count();
        counted_offset = tokens[0].offset;
        compiler.location = format!("{}:{line}", file.get_file_name());
        compiler
            .compile_statement(&text, tokens)
            .map_err(|error| error.locate(file, Some(line)))?;
        for &column in &compiler.stored.dependent_columns {
            dependence_lines.entry(column).or_insert(line);
        }
    }
    compiler.attach_foreign_keys().map_err(|error| error.locate(file, None))?;
    for column in &compiler.stored.dependent_columns {
        if let Some(name) = find_key_name(&compiler.schema, column.0, column.1, &compiler.rules) {
            let cause = format!(
                "the key {name} depends on other rows, so clones that migrate at different commits \
                 would give one row different keys"
            );
            let line = dependence_lines.get(column).copied();
            compiler.rules.refuse(cause, KEY_HINT).map_err(|error| error.locate(file, line))?;
        }
    }
    if compiler.rules.is_new {
        compiler.check_definition_dialects(previous).map_err(|error| error.locate(file, None))?;
        compiler.validate_views(previous).map_err(|error| error.locate(file, None))?;
        compiler.require_current_content_keys().map_err(|error| error.locate(file, None))?;
    }
    if let Some(omission) = &compiler.omission {
        compiler.transitions.truncate(omission.transition_count);
    }
    let schema =
        Schema { version: file.version, chain_hash: compiler.chain_hash, ..compiler.schema };
    let lineage_map = LineageMap::new(previous, &schema, compiler.transitions);
    Ok(Compilation {
        schema: Arc::new(schema),
        steps: compiler.steps,
        lineage_map,
        is_refused: compiler.rules.is_refused(),
        omission: compiler.omission,
    })
}

impl Compiler {
    fn new(previous: &Schema, chain_hash: ChainHash, rules: Rules) -> Self {
        Self {
            rules,
            dialect: None,
            foreign_keys: ForeignKeyState::default(),
            omission: None,
            schema: previous.clone(),
            chain_hash,
            location: String::new(),
            statement: Statement::default(),
            steps: Vec::new(),
            transitions: Vec::new(),
            built_indexes: previous
                .tables
                .values()
                .flat_map(|table| list_index_ids(table))
                .collect(),
            hidden_indexes: Vec::new(),
            empty_tables: BTreeSet::new(),
            created_views: BTreeSet::new(),
            stored: StoredValues::default(),
            unverified_tables: BTreeSet::new(),
            active_cascades: Vec::new(),
            finished_cascades: Vec::new(),
            stale_content_keys: BTreeSet::new(),
            next_serial: 0,
            engine: DeterministicEngine::new(),
            idle_engines: IdleEngines::default(),
        }
    }

    fn compile_statement(&mut self, source: &str, tokens: &[Token<'_>]) -> Result<()> {
        // A migration is one transaction anyway.
        if tokens[0].is_any_keyword(&["BEGIN", "COMMIT"])
            && tokens[1..].iter().all(|token| token.is_keyword("TRANSACTION"))
        {
            return Ok(());
        }
        if let Some(dialect) = parse_dialect(tokens)? {
            if self.statement.index > 0 || self.dialect.replace(dialect).is_some() {
                return Err(MigrateError::invalid(
                    "only the first statement can name the dialect".into(),
                ));
            }
            return Ok(());
        }
        if self.accept_foreign_key_pragma(tokens)? {
            return Ok(());
        }
        let is_mutation =
            tokens[0].is_any_keyword(&["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"]);
        self.statement = Statement { index: self.statement.index + 1, is_mutation };
        if is_mutation {
            let sql = get_source_text(source, tokens);
            self.compile_or_omit(sql, |compiler| compiler.compile_mutation(sql, tokens))?;
            return self.finish_statement();
        }
        let mut ddl = parse_ddl(source, tokens)?;
        self.mark_definitions(&mut ddl);
        match ddl {
            Ddl::CreateTable(definition) => self.create_table(definition)?,
            Ddl::CreateIndex(definition) => self.create_index(definition)?,
            Ddl::CreateView { view, if_not_exists, replaces } => {
                self.create_view(view, if_not_exists, replaces)
            }
            Ddl::Drop { kind, name, if_exists } => self.drop_object(kind, &name, if_exists)?,
            Ddl::AlterTable { table, alterations } => {
                let table = self.find_table(&table)?.id;
                for alteration in alterations {
                    self.alter_table(table, alteration)?;
                    self.finish_statement()?;
                }
            }
        }
        self.finish_statement()
    }

    fn compile_mutation(&mut self, sql: &str, tokens: &[Token<'_>]) -> Result<()> {
        let mutation = self.resolve_mutation(sql)?;
        self.check_skipped_actions(&mutation)?;
        if tokens.iter().any(|token| token.is_keyword("DEFAULT")) {
            self.check_assigned_defaults(&mutation)?;
        }
        match mutation.verb {
            DmlVerb::Insert => self.compile_insert(mutation, has_nested_with(tokens)),
            DmlVerb::Update => self.compile_update(mutation),
            DmlVerb::Delete => self.delete_with_cascades(&RowEdit::from_mutation(mutation)?),
        }
    }

    /// Calls `compile`, which compiles `sql`. If that fails in an applied migration, reverts its
    /// effects, records an [`Omission`] and returns `None`.
    fn compile_or_omit<T>(
        &mut self,
        sql: &str,
        compile: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        if self.rules.is_new {
            return compile(self).map(Some);
        }
        let (schema, step_count, transition_count) =
            (self.schema.clone(), self.steps.len(), self.transitions.len());
        let error = match compile(self) {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        self.schema = schema;
        self.steps.truncate(step_count);
        self.transitions.truncate(transition_count);
        self.hidden_indexes.clear();
        self.active_cascades.clear();
        self.rules.mark_refused();
        let omission = self.omission.get_or_insert_with(|| Omission::new(&error, transition_count));
        omission.add_tables(&self.schema, sql).map(|()| None)
    }

    /// Fails with the name of the column if `mutation` assigns a default that is not deterministic.
    fn check_assigned_defaults(&self, mutation: &Mutation) -> Result<()> {
        let rows = list_rows(&mutation.selection);
        for &index in &mutation.assigned_columns {
            let default = resolve_default(&mutation.table, index)?;
            if rows.iter().any(|row| row.contains(&&default)) {
                self.evaluate_default(&mutation.table, index)?;
            }
        }
        Ok(())
    }

    /// Restores the invariants that hold between statements.
    fn finish_statement(&mut self) -> Result<()> {
        self.schema.tables.retain(|&table, _| !is_temporary(table));
        self.finished_cascades.clear();
        self.schema.update_implicit_indexes();
        self.schema.validate()?;
        for table in self.schema.tables.clone().into_values() {
            let missing: Vec<_> = list_index_ids(&table)
                .filter(|id| self.built_indexes.insert(*id))
                .map(|(_, index)| index)
                .collect();
            self.push_index_step(&table, missing, table.is_local);
        }
        for table in std::mem::take(&mut self.unverified_tables) {
            let table = self.get_table(table)?;
            if table.has_key_constraints() {
                // The foreign keys of other tables have their own steps.
                let mut input = Arc::unwrap_or_clone(self.freeze_schema());
                input
                    .tables
                    .values_mut()
                    .filter(|other| other.id != table.id)
                    .for_each(|other| Arc::make_mut(other).foreign_keys.clear());
                let description = format!("verify the unique and foreign keys of {}", table.name);
                self.push_step(description, Arc::new(input), table, Operation::VerifyKeys);
            }
        }
        Ok(())
    }

    fn find_table(&self, name: &str) -> Result<Arc<TableSchema>> {
        self.schema
            .find_table(name)
            .cloned()
            .ok_or_else(|| MigrateError::invalid(format!("no such table: {name}")))
    }

    fn get_table(&self, table: TableId) -> Result<Arc<TableSchema>> {
        Ok(self.schema.require_table(table)?.clone())
    }

    fn allocate_temporary_id(&mut self) -> u32 {
        self.next_serial += 1;
        FIRST_TEMPORARY_ID + self.next_serial
    }

    /// Returns the working schema under a chain hash of its own, by which engines cache statements.
    fn freeze_schema(&mut self) -> Arc<Schema> {
        let mut hasher = Hasher::with_domain("anabranch intermediate schema");
        hasher.update(&self.chain_hash.0).update(&self.allocate_temporary_id().to_be_bytes());
        Arc::new(Schema { chain_hash: ChainHash(hasher.finalize()), ..self.schema.clone() })
    }

    /// Adds a step that builds `indexes` of `table`, which need not be in the working schema.
    fn push_index_step(&mut self, table: &Arc<TableSchema>, indexes: Vec<IndexId>, is_local: bool) {
        if indexes.is_empty() || self.empty_tables.contains(&table.id) {
            return;
        }
        let built = table.indexes.iter().filter(|index| indexes.contains(&index.id));
        let columns: Vec<_> = built
            .map(|index| format!("({})", table.get_column_names(&index.columns).join(", ")))
            .collect();
        let (description, input) =
            (format!("index {} on {}", table.name, columns.join(", ")), self.freeze_schema());
        self.push_step(description, input, table.clone(), Operation::BuildIndexes(indexes));
        self.steps.last_mut().expect("the table is not known to be empty").is_local = is_local;
    }

    /// Adds a step that reads `input_schema` and leaves `table`, unless the table stays empty.
    fn push_step(
        &mut self,
        description: String,
        input_schema: Arc<Schema>,
        table: Arc<TableSchema>,
        mut operation: Operation,
    ) {
        if matches!(
            operation,
            Operation::Rewrite(_) | Operation::Regroup(_) | Operation::MapKeys { .. }
        ) {
            self.hidden_indexes.retain(|(indexed_table, _)| *indexed_table != table.id);
        }
        if let Operation::Regroup(Regroup { is_insert: true, .. }) = operation {
            self.empty_tables.remove(&table.id);
        } else if self.empty_tables.contains(&table.id) {
            return;
        }
        let transition_count = self.transitions.len();
        if !table.is_local && !is_temporary(table.id) {
            let has_freed_keys = self
                .steps
                .iter()
                .any(|step| step.table.id == table.id && step.operation.frees_keys());
            let transition =
                create_transition(&input_schema, &table, &mut operation, has_freed_keys);
            self.transitions.extend(transition);
        }
        let (location, is_local) = (self.location.clone(), table.is_local);
        let step = Step {
            location,
            statement: self.statement,
            description,
            input_schema,
            table,
            is_local,
            transition_count,
            operation,
        };
        record_step(&mut self.stored, &step);
        self.steps.push(step);
    }
}

/// Returns whether a statement has a `WITH` clause at its start and another outside parentheses.
fn has_nested_with(tokens: &[Token<'_>]) -> bool {
    let mut reader = TokenReader::new(tokens);
    reader.accept("WITH") && reader.take_until(&["WITH"]).len() < tokens.len() - 1
}

fn is_temporary(table: TableId) -> bool {
    table.0 >= FIRST_TEMPORARY_ID
}

fn list_index_ids(table: &TableSchema) -> impl Iterator<Item = (TableId, IndexId)> {
    table.indexes.iter().map(|index| (table.id, index.id))
}

fn find_column(table: &TableSchema, name: &str) -> Result<usize> {
    let index = table.find_visible_column_index(name);
    index.ok_or_else(|| {
        MigrateError::invalid(format!("table {} has no column named {name}", table.name))
    })
}

fn find_column_ids(table: &TableSchema, names: &[String]) -> Result<Vec<ColumnId>> {
    names.iter().map(|name| Ok(table.columns[find_column(table, name)?].id)).collect()
}

/// Returns the cells that copy each column of `output` from the column of `input` with its ID.
fn list_copying_cells(input: &TableSchema, output: &TableSchema) -> Vec<Cell> {
    let columns = output.columns.iter();
    columns
        .map(|column| {
            input
                .get_column_index(column.id)
                .map_or(Cell::Constant(Default::default()), Cell::Source)
        })
        .collect()
}

/// Returns the effect of `operation` on lineage, and marks a regroup that has one as traced.
///
/// Rows without a source need no tracing unless they can take the key of an input row, which they
/// can if they replace it or if an earlier step `has_freed_keys`.
fn create_transition(
    input: &Schema,
    table: &TableSchema,
    operation: &mut Operation,
    has_freed_keys: bool,
) -> Option<Transition> {
    match operation {
        Operation::Rewrite(rewrite) if !rewrite.assigned_columns.is_empty() => {
            Some(Transition::Compute { table: table.id, columns: rewrite.assigned_columns.clone() })
        }
        Operation::Regroup(regroup) => {
            let producers: Vec<_> = regroup
                .producers
                .iter()
                .map(|producer| describe_copying(input, table, producer))
                .collect();
            regroup.is_traced = has_freed_keys
                || producers.iter().any(Option::is_some)
                || regroup.on_collision == CollisionRule::Replace;
            let unmoved = match (regroup.is_insert, regroup.omits_unmoved) {
                (true, _) => Unmoved::Existing,
                (false, true) => Unmoved::Produced,
                (false, false) => Unmoved::Absent,
            };
            regroup.is_traced.then_some(Transition::Regroup {
                table: table.id,
                key_cell_count: table.primary_key.len(),
                unmoved,
                producers,
            })
        }
        _ => None,
    }
}

fn describe_copying(input: &Schema, table: &TableSchema, producer: &Producer) -> Option<Copying> {
    let Origin::Row(source) = producer.origin else { return None };
    let source = input.get_table(source)?;
    let columns =
        table.columns.iter().zip(&producer.cells).filter_map(|(column, cell)| match *cell {
            Cell::Source(index) if source.columns[index].column_type == column.column_type => {
                Some((column.id, source.columns[index].id))
            }
            _ => None,
        });
    Some(Copying { table: source.id, columns: columns.collect() })
}
