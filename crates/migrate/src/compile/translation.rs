//! Applies the [dialect](crate::dialect) of a migration, and finds the texts whose meaning depends on one.

use std::sync::Arc;

use anabranch_frontend::{
    Action, Catalog, Query, Resolved, StatementError, TextRole, get_stored_role, has_equal_rows,
    mark_spelled, mark_translated, resolve_constant, resolve_new_check, resolve_query,
    resolve_statement, resolve_stored_check,
};
use anabranch_table::{Schema, TableSchema, View};

use super::Compiler;
use crate::ddl::{Alteration, ColumnChange, Constraint, ConstraintKind, Ddl};
use crate::{Dialect, MigrateError, Result};

type Resolution<T> = std::result::Result<T, StatementError>;

impl Compiler {
    /// Returns the role in which the data statements are resolved.
    pub(super) fn get_role(&self) -> TextRole {
        match self.dialect {
            Some(Dialect::Spelled) => TextRole::DataMigration,
            _ => self.get_definition_role(),
        }
    }

    /// Returns the role in which the views, constraints and defaults are resolved.
    pub(super) fn get_definition_role(&self) -> TextRole {
        match self.dialect {
            Some(Dialect::Spelled) => TextRole::SpelledDefinition,
            Some(Dialect::Translated) => TextRole::Definition,
            None | Some(Dialect::Untranslated) => TextRole::Untranslated,
        }
    }

    /// Returns whether the file is new and names no dialect or dialect 2, so that it must mean what it
    /// would in dialect 3.
    fn must_have_current_meaning(&self) -> bool {
        self.rules.is_new && matches!(self.dialect, None | Some(Dialect::Translated))
    }

    /// Records the dialect in the texts that `ddl` stores.
    pub(super) fn mark_definitions(&self, ddl: &mut Ddl) {
        let mark_text = match self.dialect {
            Some(Dialect::Spelled) => mark_spelled,
            Some(Dialect::Translated) => mark_translated,
            None | Some(Dialect::Untranslated) => return,
        };
        list_stored_texts(ddl).into_iter().for_each(|text| *text = mark_text(text));
    }

    /// Fails if the data statement `sql` needs a dialect that the file does not name.
    pub(super) fn check_statement_dialect(&self, catalog: Catalog<'_>, sql: &str) -> Result<()> {
        if !self.must_have_current_meaning() {
            return Ok(());
        }
        let schema = self.translate_created_views();
        let schema = schema.as_ref().unwrap_or(&self.schema);
        let get_query = |Resolved { action, .. }| match action {
            Action::Query(query) => query,
            Action::Mutation(mutation) => mutation.selection,
        };
        let translated = Catalog { schema, role: TextRole::DataMigration, ..catalog };
        require_equal_rows(
            resolve_statement(&translated, sql, &[]).map(get_query),
            resolve_statement(&catalog, sql, &[]).map(get_query),
        )
    }

    /// As [`Self::check_statement_dialect`], for a new constraint of `table`, or else a new default.
    pub(super) fn check_expression_dialect(
        &self,
        table: Option<&Arc<TableSchema>>,
        text: &str,
    ) -> Result<()> {
        let resolve = |text: &str| match table {
            Some(table) => resolve_new_check(table, text),
            None => resolve_constant(text),
        };
        match self.must_have_current_meaning() {
            true => require_equal_rows(resolve(&mark_spelled(text)), resolve(text)),
            false => resolve(text).map(drop).map_err(Into::into),
        }
    }

    /// Fails if the migration leaves a view or a constraint whose meaning depends on its dialect, unless
    /// that was so in `previous`, or it was given one. A type change can cause that.
    pub(super) fn check_definition_dialects(&self, previous: &Schema) -> Result<()> {
        let create_error = |subject: String| MigrateError::Unsupported {
            feature: format!("changing a type under {subject} (its meaning would change)"),
            hint: "drop it before the change, and create it again afterwards",
        };
        let has_old_tables =
            previous.tables.iter().all(|it| self.schema.tables.get(it.0) == Some(it.1));
        for view in &self.schema.views {
            let is_created = self.created_views.contains(&view.name);
            if is_created && !self.must_have_current_meaning() || !is_created && has_old_tables {
                continue;
            }
            match check_view(&self.schema, view, is_created) {
                Err(error) if is_created => return Err(error),
                Err(_)
                    if previous
                        .find_view(&view.name)
                        .is_some_and(|it| check_view(previous, it, false).is_ok())
                        && self.dialect != Some(Dialect::Untranslated) =>
                {
                    return Err(create_error(format!("view {}", view.name)));
                }
                _ => {}
            }
        }
        for table in self.schema.tables.values() {
            let old_table = previous.get_table(table.id);
            if old_table == Some(table) || self.dialect == Some(Dialect::Untranslated) {
                continue;
            }
            for check in table.checks.iter().filter(|it| is_ambiguous(table, &it.expression)) {
                let mut old_checks =
                    old_table.iter().flat_map(|it| it.checks.iter().map(move |old| (it, old)));
                match old_checks.find(|(_, old)| old.name == check.name) {
                    Some((old_table, old)) if is_ambiguous(old_table, &old.expression) => {}
                    Some(_) => return Err(create_error(format!("constraint {}", check.name))),
                    None => return Err(MigrateError::MissingDialect),
                }
            }
        }
        Ok(())
    }

    /// Returns the working schema with the views of this migration in dialect 3, if it has any.
    fn translate_created_views(&self) -> Option<Schema> {
        let mut schema = (!self.created_views.is_empty()).then(|| self.schema.clone())?;
        for view in schema.views.iter_mut().filter(|it| self.created_views.contains(&it.name)) {
            view.query = mark_spelled(&view.query);
        }
        Some(schema)
    }
}

/// Fails with the error of `translated`, or if `untranslated` is another query.
fn require_equal_rows(
    translated: Resolution<Query>,
    untranslated: Resolution<Query>,
) -> Result<()> {
    let translated = translated?;
    match untranslated.is_ok_and(|query| has_equal_rows(&translated, &query)) {
        true => Ok(()),
        false => Err(MigrateError::MissingDialect),
    }
}

/// Fails if the rows or the column types of `view` depend on a dialect that it does not record. A stored
/// view that records one keeps it.
fn check_view(schema: &Schema, view: &View, is_new_text: bool) -> Result<()> {
    let stored_role = get_stored_role(&view.query);
    if !is_new_text && stored_role != TextRole::Untranslated {
        return Ok(());
    }
    let resolve =
        |role| resolve_query(&Catalog { role, is_new_text, ..Catalog::new(schema) }, &view.query);
    match (resolve(TextRole::SpelledDefinition), resolve(stored_role)) {
        // Its validation reports that.
        (Err(_), Err(_)) => Ok(()),
        (Ok(left), Ok(right)) if left.list_columns() == right.list_columns() => {
            require_equal_rows(Ok(left), Ok(right))
        }
        _ => Err(MigrateError::MissingDialect),
    }
}

/// Returns whether the constraint `text` of `table` depends on a dialect that it does not record.
fn is_ambiguous(table: &Arc<TableSchema>, text: &str) -> bool {
    let resolve = |text: &str| resolve_stored_check(table, text);
    get_stored_role(text) == TextRole::Untranslated
        && require_equal_rows(resolve(&mark_spelled(text)), resolve(text)).is_err()
}

/// Returns the view, the constraints and the defaults in `ddl`.
fn list_stored_texts(ddl: &mut Ddl) -> Vec<&mut String> {
    fn find_check(constraint: &mut Constraint) -> Option<&mut String> {
        if let ConstraintKind::Check(text) = &mut constraint.kind { Some(text) } else { None }
    }
    fn list_altered_texts(alteration: &mut Alteration) -> Vec<&mut String> {
        match alteration {
            Alteration::AddColumn { column, constraints, .. } => {
                constraints.iter_mut().filter_map(find_check).chain(&mut column.default).collect()
            }
            Alteration::AddConstraint(constraint) => Vec::from_iter(find_check(constraint)),
            Alteration::AlterColumn { change: ColumnChange::Default(Some(text)), .. } => vec![text],
            _ => Vec::new(),
        }
    }
    match ddl {
        Ddl::CreateView { view, .. } => vec![&mut view.query],
        Ddl::CreateTable(table) => {
            let defaults = table.columns.iter_mut().flat_map(|column| &mut column.default);
            table.constraints.iter_mut().filter_map(find_check).chain(defaults).collect()
        }
        Ddl::AlterTable { alterations, .. } => {
            alterations.iter_mut().flat_map(list_altered_texts).collect()
        }
        Ddl::CreateIndex(_) | Ddl::Drop { .. } => Vec::new(),
    }
}
