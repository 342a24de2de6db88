//! Translates an SQLite schema into a migration.
//!
//! Each optional definition is tried on the migration compiler by itself. One that it refuses is
//! left out, with the compiler's reason as the notice, so the result always compiles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_migrate::{Dialect, MigrateError, MigrationFile, Plan};
use anabranch_sql::{Token, TokenReader, get_source_text, quote_identifier, tokenize};
use anabranch_table::{ColumnType, Schema, SchemaVersion};
use rusqlite::{Connection, Params, Row};

use super::columns::{SourceColumn, match_foreign_key_types, read_columns};
use super::format_name_list;
use super::types::read_value;
use crate::Result;

pub(super) struct Translation {
    pub migration: MigrationFile,
    pub notices: Vec<String>,
    pub table_names: Vec<String>,
    pub view_names: Vec<String>,
}

struct Translator<'a> {
    connection: &'a Connection,
    /// The schema after `statements`.
    schema: Arc<Schema>,
    statements: Vec<String>,
    notices: Vec<String>,
}

pub(super) fn translate_schema(connection: &Connection) -> Result<Translation> {
    const OBJECTS: &str = "
        SELECT coalesce(l.type, s.type), s.name, s.sql
        FROM sqlite_schema s LEFT JOIN pragma_table_list l ON l.name = s.name AND s.type = 'table'
        WHERE s.sql IS NOT NULL AND s.name NOT LIKE 'sqlite\\_%' ESCAPE '\\'
        ORDER BY s.type <> 'table', s.rowid";
    let mut translator = Translator {
        connection,
        schema: Arc::default(),
        statements: Vec::new(),
        notices: Vec::new(),
    };
    let mut objects: Vec<(String, String, String)> =
        translator.query(OBJECTS, [], |row| row.try_into())?;
    mark_user_tables(&mut objects);
    let views = objects.iter().filter(|(kind, ..)| kind == "view");
    let views: Vec<_> =
        views.map(|(_, name, sql)| (format!("view {name}"), sql.as_str())).collect();
    let mut tables = BTreeMap::new();
    for (_, name, sql) in objects.iter().filter(|(kind, ..)| kind == "table") {
        let checks = list_checks(sql)?;
        let dependents: Vec<_> = checks
            .iter()
            .map(|check| (check.clone(), check.as_str()))
            .chain(views.clone())
            .collect();
        tables.insert(name.to_ascii_lowercase(), read_columns(connection, name, &dependents)?);
    }
    match_foreign_key_types(connection, &mut tables)?;
    let (mut table_names, mut view_names, mut postponed_views) =
        (Vec::new(), Vec::new(), Vec::new());
    for (kind, name, sql) in objects {
        match kind.as_str() {
            "table" => {
                translator.translate_table(&name, &sql, &tables[&name.to_ascii_lowercase()])?;
                table_names.push(name);
            }
            // The storage of a virtual table, which has its own notice.
            "shadow" => {}
            "virtual" => {
                _ = translator.add_optional_statement(&format!("virtual table {name}"), sql)
            }
            // It can read a view that was created after it.
            "view" if translator.compile(&sql).is_err() => postponed_views.push((name, sql)),
            _ => {
                let is_added = translator.add_optional_statement(&format!("{kind} {name}"), sql);
                view_names.extend((is_added && kind == "view").then_some(name));
            }
        }
    }
    while !postponed_views.is_empty() {
        let valid_index =
            postponed_views.iter().position(|(_, sql)| translator.compile(sql).is_ok());
        let (name, sql) = postponed_views.remove(valid_index.unwrap_or(0));
        let is_added = translator.add_optional_statement(&format!("view {name}"), sql);
        view_names.extend(is_added.then_some(name));
    }
    table_names.iter().try_for_each(|name| translator.translate_foreign_keys(name))?;

    let Translator { statements, notices, .. } = translator;
    let comments =
        notices.iter().map(|notice| format!("-- {}\n", notice.replace(char::is_control, " ")));
    // The semicolon goes on its own line only where a trailing comment could hide it.
    let statements = statements.iter().map(|sql| match sql.lines().last() {
        Some(line) if line.contains("--") => format!("\n{sql}\n;\n"),
        _ => format!("\n{sql};\n"),
    });
    let text = comments.chain(statements).collect::<String>().trim_start().to_owned();
    let migration = create_migration(SchemaVersion(1), text);
    // The views and constraints keep the meaning that they had in SQLite.
    let (migration, _) =
        Plan::compile_in_dialect(&Arc::default(), &migration, Dialect::Untranslated)?;
    Ok(Translation { migration, notices, table_names, view_names })
}

/// SQLite calls a table the storage of a virtual table by its name alone. If that virtual table
/// creates no such table, then this one is the user's.
fn mark_user_tables(objects: &mut [(String, String, String)]) {
    let virtual_tables = objects.iter().filter(|(kind, ..)| kind == "virtual");
    let definitions: BTreeMap<_, _> =
        virtual_tables.map(|(_, name, sql)| (name.to_ascii_lowercase(), sql.clone())).collect();
    for (kind, name, _) in objects.iter_mut().filter(|(kind, ..)| kind == "shadow") {
        let name = name.to_ascii_lowercase();
        let sql = name.rsplit_once('_').and_then(|(owner, _)| definitions.get(owner));
        if sql.is_none_or(|sql| !creates_table(sql, &name)) {
            *kind = "table".into();
        }
    }
}

/// Returns whether `sql`, the definition of a virtual table, creates the lowercase `table_name`.
fn creates_table(sql: &str, table_name: &str) -> bool {
    let is_created = Connection::open_in_memory().and_then(|scratch| {
        scratch.execute(sql, [])?;
        scratch.prepare("SELECT 1 FROM sqlite_schema WHERE lower(name) = ?")?.exists([table_name])
    });
    // The definition can need its content table or an application's tokenizer. Only the options
    // `content` and `columnsize` or `matchinfo` then show that a table may be the user's.
    is_created.unwrap_or_else(|_| {
        let options: &[_] = match table_name.rsplit('_').next() {
            Some("content") => &["content"],
            Some("docsize") => &["columnsize", "matchinfo"],
            _ => &[],
        };
        let is_option = |pair: &[Token<'_>]| {
            options.iter().any(|option| pair[0].is_keyword(option)) && pair[1].is_symbol("=")
        };
        !tokenize(sql).is_ok_and(|tokens| tokens.windows(2).any(is_option))
    })
}

fn create_migration(version: SchemaVersion, text: String) -> MigrationFile {
    MigrationFile { version, name: "import_sqlite".into(), text }
}

/// Returns an expression with the text that `default` has in SQLite, whatever the column's type.
fn translate_default(default: &str) -> &str {
    if default.eq_ignore_ascii_case("CURRENT_TIMESTAMP") {
        "datetime(CURRENT_TIMESTAMP)"
    } else {
        default
    }
}

fn format_table(name: &str, definitions: &[String]) -> String {
    format!("CREATE TABLE {} (\n  {}\n)", quote_identifier(name), definitions.join(",\n  "))
}

/// Returns the CHECK constraints in the `source` of a table, which no pragma reports.
fn list_checks(source: &str) -> Result<Vec<String>> {
    let (tokens, mut checks) = (tokenize(source)?, Vec::new());
    for mut reader in (0..tokens.len()).map(|start| TokenReader::new(&tokens[start..])) {
        if reader.accept("CHECK") {
            checks.push(format!("CHECK ({})", get_source_text(source, reader.take_group()?)));
        }
    }
    Ok(checks)
}

/// Returns the collations other than BINARY in the `source` of a table, however they are quoted.
fn list_collations(source: &str) -> Result<BTreeSet<String>> {
    let tokens = tokenize(source)?;
    let names = tokens.windows(2).filter(|pair| pair[0].is_keyword("COLLATE")).filter_map(|pair| {
        Some(pair[1].get_string().or_else(|| pair[1].get_identifier())?.to_ascii_uppercase())
    });
    Ok(names.filter(|name| name != "BINARY").collect())
}

impl Translator<'_> {
    fn query<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        Ok(self
            .connection
            .prepare(sql)?
            .query_map(parameters, read_row)?
            .collect::<Result<_, _>>()?)
    }

    /// Returns the schema that `sql` would produce.
    fn compile(&self, sql: &str) -> Result<Arc<Schema>, MigrateError> {
        let migration = create_migration(SchemaVersion(self.schema.version.0 + 1), sql.to_owned());
        Ok(Plan::compile_in_dialect(&self.schema, &migration, Dialect::Untranslated)?
            .1
            .schema()
            .clone())
    }

    /// Returns the schema that `sql` would produce, or records why `subject` is left out.
    fn try_definition(&mut self, subject: &str, sql: &str) -> Option<Arc<Schema>> {
        if tokenize(sql).is_ok_and(|tokens| tokens.iter().any(|token| token.text.contains('\r'))) {
            self.record_omission(
                subject,
                "a migration reads CR inside quotes as LF; write char(13)",
            );
            return None;
        }
        match self.compile(sql) {
            Ok(schema) => return Some(schema),
            // The location would name a trial migration that the user never sees.
            Err(MigrateError::Statement { cause, .. }) => {
                self.record_omission(subject, &cause.to_string())
            }
            Err(error) => self.record_omission(subject, &error.to_string()),
        }
        None
    }

    fn record_omission(&mut self, subject: &str, reason: &str) {
        self.notices.push(format!("{subject} is left out: {reason}"));
    }

    fn add_optional_statement(&mut self, subject: &str, sql: String) -> bool {
        let Some(schema) = self.try_definition(subject, &sql) else { return false };
        self.schema = schema;
        self.statements.push(sql);
        true
    }

    fn translate_table(
        &mut self,
        name: &str,
        source: &str,
        columns: &[SourceColumn],
    ) -> Result<()> {
        let mut definitions: Vec<_> =
            columns.iter().map(|column| self.translate_column(name, column)).collect();
        definitions.extend(self.translate_primary_key(name, columns));
        self.compile(&format_table(name, &definitions))?;

        let defaults = columns
            .iter()
            .enumerate()
            .filter_map(|(i, column)| Some((i, column.default.as_ref()?)));
        for (index, default) in defaults {
            let mut extended = definitions.clone();
            extended[index] += &format!(" DEFAULT ({})", translate_default(default));
            let subject = format!("the default of column {name}.{}", columns[index].name);
            if self.try_definition(&subject, &format_table(name, &extended)).is_some() {
                // The compiler evaluates no default that reads the clock.
                let query = format!("SELECT ({})", translate_default(default));
                let value =
                    self.connection.query_row(&query, [], |row| row.get_ref(0).map(read_value));
                match value.map(|value| columns[index].column_type.coerce(value)) {
                    Ok(Err(error)) => self.record_omission(&subject, &error.to_string()),
                    _ => definitions = extended,
                }
            }
        }
        self.record_unsupported_clauses(name, source)?;
        self.record_lost_rowids(name, columns)?;
        let checks = self.remove_collated_checks(name, columns, list_checks(source)?);
        for constraint in self.list_unique_constraints(name)?.into_iter().chain(checks) {
            let subject = format!("{constraint} of table {name}");
            definitions.push(constraint);
            if self.try_definition(&subject, &format_table(name, &definitions)).is_none() {
                definitions.pop();
            }
        }
        let sql = format_table(name, &definitions);
        self.schema = self.compile(&sql)?;
        self.statements.push(sql);
        Ok(())
    }

    fn translate_column(&mut self, table: &str, column: &SourceColumn) -> String {
        let SourceColumn { name, survey, column_type, type_reason, .. } = column;
        if survey.is_changed_by(*column_type) {
            let notice =
                format!("column {table}.{name} spells some values differently as {column_type}");
            self.notices.push(notice);
        }
        if survey.is_truncated_by(*column_type) {
            self.notices.push(format!(
                "column {table}.{name} has times with nanoseconds, which {column_type} truncates to microseconds"
            ));
        }
        if let Some(reason) = type_reason {
            self.notices.push(format!("column {table}.{name} is {column_type}, because {reason}"));
        }
        if name.contains('\r') {
            self.notices.push(format!("the name of column {table}.{name:?} has LF in place of CR"));
        }
        if column.is_generated {
            self.notices.push(format!(
                "generated column {table}.{name} is an ordinary column with its present values"
            ));
        }
        format!(
            "{} {column_type}{}",
            quote_identifier(name),
            if column.is_not_null { " NOT NULL" } else { "" }
        )
    }

    fn translate_primary_key(&mut self, table: &str, columns: &[SourceColumn]) -> Option<String> {
        let mut key: Vec<_> = columns.iter().filter(|column| column.key_position > 0).collect();
        key.sort_by_key(|column| column.key_position);
        let names = format_name_list(key.iter().map(|column| column.name.as_str()));
        if key.iter().any(|column| column.survey.has_null) {
            self.notices.push(format!(
                "the primary key of table {table} is a UNIQUE constraint, because it holds NULL"
            ));
            return Some(format!("UNIQUE ({names})"));
        }
        if let [column] = key[..]
            && column.column_type == ColumnType::Integer
        {
            self.notices.push(format!(
                "column {table}.{} is not assigned automatically: supply it in inserts, or REKEY the table",
                column.name
            ));
        }
        (!key.is_empty()).then(|| format!("PRIMARY KEY ({names})"))
    }

    fn list_unique_constraints(&self, table: &str) -> Result<Vec<String>> {
        const INDEXES: &str =
            "SELECT name FROM pragma_index_list(?) WHERE origin = 'u' ORDER BY seq DESC";
        const COLUMNS: &str = "SELECT name FROM pragma_index_info(?) ORDER BY seqno";
        let indexes: Vec<String> = self.query(INDEXES, [table], |row| row.get(0))?;
        let constraints = indexes.iter().map(|index| {
            let names: Vec<String> = self.query(COLUMNS, [index], |row| row.get(0))?;
            Ok(format!("UNIQUE ({})", format_name_list(names.iter().map(String::as_str))))
        });
        constraints.collect()
    }

    /// Leaves out the `checks` that present rows violate without the collation of a column.
    fn remove_collated_checks(
        &mut self,
        table: &str,
        columns: &[SourceColumn],
        mut checks: Vec<String>,
    ) -> Vec<String> {
        let names = columns.iter().map(|column| quote_identifier(&column.name));
        let cells: Vec<_> = names.map(|name| format!("{name} COLLATE BINARY AS {name}")).collect();
        let (cells, quoted_table) = (cells.join(", "), quote_identifier(table));
        checks.retain(|check| {
            let condition = check.trim_start_matches("CHECK");
            let query = format!(
                "SELECT 1 FROM (SELECT {cells} FROM {quoted_table}) AS {quoted_table} WHERE NOT {condition}"
            );
            // The migration compiler explains a condition that cannot be evaluated.
            let has_row = |query: &str| self.connection.query_row(query, [], |_| Ok(())).is_ok();
            let is_violated = has_row(&query)
                && !has_row(&format!("SELECT 1 FROM {quoted_table} WHERE NOT {condition}"));
            if is_violated {
                let reason = "some rows violate it when text compares byte by byte";
                self.record_omission(&format!("{check} of table {table}"), reason);
            }
            !is_violated
        });
        checks
    }

    /// Records the clauses that only the `source` of a table shows.
    fn record_unsupported_clauses(&mut self, table: &str, source: &str) -> Result<()> {
        const UNSUPPORTED: [(&str, &str); 2] = [
            ("ON CONFLICT", "a violation is an error unless the statement says otherwise"),
            ("INITIALLY DEFERRED", "foreign keys are checked at the end of each statement"),
        ];
        let tokens = tokenize(source)?;
        let list_readers = || (0..tokens.len()).map(|start| TokenReader::new(&tokens[start..]));
        for name in list_collations(source)? {
            let subject = format!("COLLATE {name} in table {table}");
            self.record_omission(&subject, "text compares byte by byte");
        }
        for (phrase, effect) in UNSUPPORTED {
            if list_readers().any(|mut reader| reader.accept(phrase)) {
                self.record_omission(&format!("{phrase} in table {table}"), effect);
            }
        }
        Ok(())
    }

    /// Records that a table without a primary key loses its rowids, unless they only count its rows.
    fn record_lost_rowids(&mut self, table: &str, columns: &[SourceColumn]) -> Result<()> {
        let is_unused = |name: &&str| columns.iter().all(|it| !it.name.eq_ignore_ascii_case(name));
        let has_key = columns.iter().any(|column| column.key_position > 0);
        let rowid = ["rowid", "oid", "_rowid_"].into_iter().find(is_unused).filter(|_| !has_key);
        let Some(rowid) = rowid else { return Ok(()) };
        let query = format!(
            "SELECT coalesce(min({rowid}) <> 1 OR max({rowid}) <> count(*), 0) FROM {}",
            quote_identifier(table)
        );
        if self.connection.query_row(&query, [], |row| row.get(0))? {
            let reason = "it is no column; if other data holds its values, copy it to one first";
            self.record_omission(&format!("the rowid of table {table}"), reason);
        }
        Ok(())
    }

    /// Returns the number of rows of `table` that match a row of `parent` only under a collation.
    /// `pairs` has each referring column, and the referenced one unless that is the primary key's.
    fn count_collated_references(
        &self,
        table: &str,
        parent: &str,
        pairs: &[(String, Option<String>)],
    ) -> Result<i64> {
        const SOURCE: &str =
            "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
        const KEY: &str = "SELECT name FROM pragma_table_info(?) WHERE pk > 0 ORDER BY pk";
        let sources: Vec<String> = self.query(SOURCE, [parent], |row| row.get(0))?;
        if list_collations(&sources.concat())?.is_empty() {
            return Ok(0);
        }
        let key: Vec<String> = self.query(KEY, [parent], |row| row.get(0))?;
        let (mut conditions, mut cells, mut parent_columns) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (column, parent_column)) in pairs.iter().enumerate() {
            let Some(parent_column) = parent_column.as_ref().or(key.get(index)) else {
                return Ok(0);
            };
            conditions.push(format!("{} IS NOT NULL", quote_identifier(column)));
            // As in a foreign key, the parent's affinity applies.
            cells.push(format!("+{} COLLATE BINARY", quote_identifier(column)));
            parent_columns.push(parent_column.as_str());
        }
        // `NOT IN` would scan the parents for each row value that it does not find.
        let (table, parent) = (quote_identifier(table), quote_identifier(parent));
        let query = format!(
            "SELECT (SELECT count(*) FROM {table} WHERE {}) - count(*) FROM {table} WHERE ({}) IN (SELECT {} FROM {parent})",
            conditions.join(" AND "),
            cells.join(", "),
            format_name_list(parent_columns)
        );
        Ok(self.connection.query_row(&query, [], |row| row.get(0))?)
    }

    fn translate_foreign_keys(&mut self, table: &str) -> Result<()> {
        const KEYS: &str = "SELECT DISTINCT id, \"table\", on_delete, on_update FROM pragma_foreign_key_list(?) ORDER BY id DESC";
        const COLUMNS: &str =
            "SELECT \"from\", \"to\" FROM pragma_foreign_key_list(?) WHERE id = ? ORDER BY seq";
        const ORPHANS: &str = "SELECT count(*) FROM pragma_foreign_key_check(?) WHERE fkid = ?";
        let keys: Vec<(i64, String, String, String)> =
            self.query(KEYS, [table], |row| row.try_into())?;
        for (id, parent, on_delete, on_update) in keys {
            let pairs: Vec<(String, Option<String>)> =
                self.query(COLUMNS, (table, id), |row| row.try_into())?;
            let columns = format_name_list(pairs.iter().map(|(column, _)| column.as_str()));
            let subject = format!("the foreign key from {table} ({columns}) to {parent}");
            match self.connection.query_row(ORPHANS, (table, id), |row| row.get::<_, i64>(0)) {
                Err(error) => self.record_omission(&subject, &error.to_string()),
                Ok(count @ 1..) => {
                    self.record_omission(&subject, &format!("{count} rows have no parent"))
                }
                Ok(_)
                    if let count @ 1.. =
                        self.count_collated_references(table, &parent, &pairs)? =>
                {
                    let reason =
                        format!("{count} rows have no parent when text compares byte by byte");
                    self.record_omission(&subject, &reason)
                }
                Ok(_) => {
                    let (table, parent) = (quote_identifier(table), quote_identifier(&parent));
                    let mut sql = format!(
                        "ALTER TABLE {table} ADD FOREIGN KEY ({columns}) REFERENCES {parent}"
                    );
                    let parent_columns =
                        format_name_list(pairs.iter().filter_map(|(_, name)| name.as_deref()));
                    if !parent_columns.is_empty() {
                        sql += &format!(" ({parent_columns})");
                    }
                    for (event, action) in [("DELETE", on_delete), ("UPDATE", on_update)] {
                        if action != "NO ACTION" {
                            sql += &format!(" ON {event} {action}");
                        }
                    }
                    self.add_optional_statement(&subject, sql);
                }
            }
        }
        Ok(())
    }
}
