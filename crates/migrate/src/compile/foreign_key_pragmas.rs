//! The pragmas that generators for SQLite put around the rebuild of a table.
//!
//! Foreign keys are always enforced. With `foreign_keys = OFF`, SQLite would skip their actions, so a statement that
//! has one is refused. It would also let a foreign key wait for the next table with the name of its parent.

use anabranch_frontend::{DmlVerb, Mutation, Token, TokenReader};
use anabranch_table::{ChildEffect, ParentEvent, TableId, TableSchema};

use super::Compiler;
use crate::ddl::{Constraint, ConstraintKind, ForeignKeyDefinition};
use crate::{MigrateError, Result};

/// The effects of those pragmas so far.
#[derive(Default)]
pub(super) struct ForeignKeyState {
    is_off: bool,
    /// The foreign keys whose parent has been dropped, each with its table and its name.
    detached: Vec<(TableId, String, ForeignKeyDefinition)>,
}

impl Compiler {
    /// Applies `statement` if it is one of those pragmas, and returns whether it is.
    pub(super) fn accept_foreign_key_pragma(&mut self, statement: &[Token<'_>]) -> Result<bool> {
        let mut reader = TokenReader::new(statement);
        // Both only decide when a violation fails, and each statement is checked at its end.
        if reader.accept("PRAGMA foreign_key_check") || reader.accept("PRAGMA defer_foreign_keys") {
            return Ok(true);
        }
        if !reader.accept("PRAGMA foreign_keys =") {
            return Ok(false);
        }
        let is_spelled = |spellings: [&str; 4]| matches!(reader.get_remaining(), [value] if spellings.iter().any(|it| value.text.eq_ignore_ascii_case(it)));
        self.foreign_keys.is_off = is_spelled(["OFF", "0", "false", "no"]);
        if !self.foreign_keys.is_off && !is_spelled(["ON", "1", "true", "yes"]) {
            return Err(reader.create_error("ON or OFF").into());
        }
        if !self.foreign_keys.is_off {
            self.attach_foreign_keys()?;
        }
        Ok(true)
    }

    /// Fails if `mutation` can run a foreign key action that SQLite would skip.
    pub(super) fn check_skipped_actions(&self, mutation: &Mutation) -> Result<()> {
        let table = &mutation.table;
        let is_assigned =
            |column| mutation.assigned_columns.iter().any(|&it| table.columns[it].id == column);
        for (_, key) in
            self.schema.list_references_to(table.id).filter(|_| self.foreign_keys.is_off)
        {
            let event = match mutation.verb {
                DmlVerb::Delete => ParentEvent::Delete,
                DmlVerb::Update if key.parent_columns.iter().copied().any(is_assigned) => {
                    ParentEvent::Update
                }
                _ => continue,
            };
            if matches!(key.get_effect(event), ChildEffect::Delete | ChildEffect::Assign(_)) {
                return Err(MigrateError::Unsupported {
                    feature: format!(
                        "skipping the action of foreign key {} with PRAGMA foreign_keys = OFF",
                        key.name
                    ),
                    hint: "remove the pragma to run the action, or drop the foreign key first",
                });
            }
        }
        Ok(())
    }

    /// Takes the foreign keys that refer to the dropped `parent` out of the schema, if they may wait.
    pub(super) fn detach_foreign_keys(&mut self, parent: &TableSchema) -> Result<()> {
        let references =
            self.schema.list_references_to(parent.id).filter(|_| self.foreign_keys.is_off);
        let detached: Vec<_> = references
            .map(|(child, key)| {
                let definition = ForeignKeyDefinition {
                    columns: child.get_column_names(&key.columns),
                    parent: parent.name.clone(),
                    parent_columns: Some(parent.get_column_names(&key.parent_columns)),
                    on_delete: key.on_delete,
                    on_update: key.on_update,
                };
                (child.id, key.name.clone(), definition)
            })
            .collect();
        for (child, ..) in &detached {
            self.schema
                .get_table_mut(*child)?
                .foreign_keys
                .retain(|key| key.parent_table != parent.id);
        }
        self.foreign_keys.detached.extend(detached);
        Ok(())
    }

    /// Adds the waiting foreign keys again. The parent's unique indexes follow its rename, so this waits
    /// until foreign keys are on.
    pub(super) fn attach_foreign_keys(&mut self) -> Result<()> {
        for (child, name, definition) in std::mem::take(&mut self.foreign_keys.detached) {
            if self.schema.get_table(child).is_none() {
                continue;
            }
            if self.schema.find_table(&definition.parent).is_none() {
                let parent = &definition.parent;
                return Err(MigrateError::invalid(format!(
                    "cannot drop table {parent}: foreign key {name} refers to it"
                )));
            }
            self.add_constraint(
                child,
                Constraint { name: Some(name), kind: ConstraintKind::ForeignKey(definition) },
            )?;
            self.finish_statement()?;
        }
        Ok(())
    }
}
