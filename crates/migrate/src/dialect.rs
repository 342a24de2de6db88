//! The dialect of a migration, which its first statement can name.
//!
//! In dialect 2 a text means what it means in a statement. Dialect 1 is that of releases up to 0.2.0,
//! which left JSON values and PostgreSQL's operators to SQLite. It is also that of a stored file that
//! names none. A new file gets the statement only if its meaning depends on it, so that other files keep
//! their chain hashes.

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
    /// As a statement is read.
    Translated = 2,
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
        _ => Err(MigrateError::invalid(format!("{DIALECT_PRAGMA} must be followed by = 1 or = 2"))),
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
    /// As [`Plan::compile`], but gives `file` the `dialect` if its meaning depends on one. Also returns
    /// the file that is to be stored.
    pub fn compile_in_dialect(
        previous: &Arc<Schema>,
        file: &MigrationFile,
        dialect: Dialect,
    ) -> Result<(MigrationFile, Self)> {
        match Self::compile(previous, file) {
            Err(error) if error.is_missing_dialect() => {
                let file = file.with_dialect(dialect);
                Self::compile(previous, &file).map(|plan| (file, plan))
            }
            result => Ok((file.clone(), result?)),
        }
    }
}
