//! How strictly a migration is compiled.

use std::cell::Cell;

use crate::{MigrateError, Result};

/// The rules for a new migration, or those for one that a database has already applied.
///
/// An applied migration must compile, because its schema and lineage are needed. A statement that
/// is unsafe to recompute only marks it. The steps are the same under both rules.
#[derive(Debug)]
pub(crate) struct Rules {
    /// A new migration must also be free of ties between two spellings of a number in the data, and
    /// of statements that mean something else in a transaction.
    pub is_new: bool,
    is_refused: Cell<bool>,
}

impl Rules {
    pub fn for_new_migration() -> Self {
        Self { is_new: true, is_refused: Cell::new(false) }
    }

    pub fn for_applied_migration() -> Self {
        Self { is_new: false, is_refused: Cell::new(false) }
    }

    /// Fails a new migration, or marks an applied one, because its result can differ between clones.
    pub fn refuse(&self, cause: impl Into<String>, hint: &'static str) -> Result<()> {
        self.mark_refused();
        if self.is_new { Err(MigrateError::nondeterministic(cause, hint)) } else { Ok(()) }
    }

    pub fn mark_refused(&self) {
        self.is_refused.set(true);
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused.get()
    }
}
