//! The dialect of a migration, which its first statement can name.
//!
//! In dialect 3 a text means what it means in a statement. In dialect 2, an INSERT, UPDATE or DELETE keeps
//! SQLite's value of `->>` in some positions, and any text keeps the time of a date beside text.
//! Dialect 1 is that of releases up to 0.2.0, which left JSON
//! values and PostgreSQL's operators to SQLite. It is also that of a stored file that names none. A new
//! file gets the lowest dialect that gives it the current meaning, and none if its meaning depends on
//! none, so that other files keep their chain hashes.

use std::sync::Arc;

use anabranch_frontend::{Token, TokenReader, split_statements, tokenize};
use anabranch_table::Schema;

use crate::{MigrateError, MigrationFile, Plan, Result};

const DIALECT_PRAGMA: &str = "PRAGMA anabranch_dialect";

/// How the texts of a migration are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// With SQLite's meaning of JSON values and patterns.
    Untranslated = 1,
    /// With PostgreSQL's meaning, except for the spelling of some values in data statements.
    Translated = 2,
    /// As a statement is read.
    Spelled = 3,
}

impl Dialect {
    /// The dialects that a release can have added to a file that named none.
    pub const IMPLICIT: [Self; 2] = [Self::Translated, Self::Spelled];
}

/// Returns the dialect that `statement` names, if it is the pragma for that.
pub(crate) fn parse_dialect(statement: &[Token<'_>]) -> Result<Option<Dialect>> {
    let mut reader = TokenReader::new(statement);
    if !reader.accept(DIALECT_PRAGMA) {
        return Ok(None);
    }
    match reader.get_remaining().iter().map(|token| token.text).collect::<Vec<_>>()[..] {
        ["=", "1"] => Ok(Some(Dialect::Untranslated)),
        ["=", "2"] => Ok(Some(Dialect::Translated)),
        ["=", "3"] => Ok(Some(Dialect::Spelled)),
        _ => Err(MigrateError::invalid(format!(
            "{DIALECT_PRAGMA} must be followed by = 1, = 2 or = 3"
        ))),
    }
}

impl MigrationFile {
    /// Returns this file with `dialect`, unless it names one. Each statement stays on its line.
    pub fn with_dialect(&self, dialect: Dialect) -> Self {
        let mut text = self.normalize_text();
        let tokens = tokenize(&text).unwrap_or_default();
        let first = split_statements(&tokens).next();
        match first.filter(|it| matches!(parse_dialect(it), Ok(None))).map(|it| it[0].offset) {
            Some(offset) => {
                text.insert_str(offset, &format!("{DIALECT_PRAGMA} = {}; ", dialect as u8));
                Self { text, ..self.clone() }
            }
            None => self.clone(),
        }
    }
}

impl Plan {
    /// As [`Plan::compile`], but gives `file` the `dialect` if its meaning depends on one, or
    /// [`Dialect::Spelled`] if `dialect` does not suffice. Also returns the file that is to be stored.
    pub fn compile_in_dialect(
        previous: &Arc<Schema>,
        file: &MigrationFile,
        dialect: Dialect,
    ) -> Result<(MigrationFile, Self)> {
        let (file, result) = Self::select_dialect(previous, file, dialect);
        Ok((file, result?))
    }

    /// As [`Self::compile_in_dialect`], but also returns the file if it does not compile.
    pub fn select_dialect(
        previous: &Arc<Schema>,
        file: &MigrationFile,
        dialect: Dialect,
    ) -> (MigrationFile, Result<Self>) {
        let (mut selected, mut result) = (file.clone(), Self::compile(previous, file));
        for dialect in [dialect, Dialect::Spelled] {
            if result.as_ref().is_err_and(MigrateError::is_missing_dialect) {
                selected = file.with_dialect(dialect);
                result = Self::compile(previous, &selected);
            }
        }
        (selected, result)
    }
}
