//! Migration files and the hash of a chain of them.
//!
//! Two files with equal hashes compile to plans with equal results. The hash therefore ignores
//! only what the compiler ignores too: the file name, comments, whitespace, line endings, empty
//! statements and the case of unquoted words.

use std::collections::BTreeSet;
use std::path::Path;

use anabranch_base::Hasher;
use anabranch_sql::{TokenKind, split_statements, tokenize};
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use crate::undo_sections::is_undo_name;
use crate::{MigrateError, Result};

/// The largest length of the name and the text of a migration together.
pub(crate) const MAX_MIGRATION_BYTES: usize = 16 << 20;

/// A larger file is refused before it is read. Release 0.1.0 had no limit, but could not publish a
/// migration that exceeds one message of the protocol.
const MAX_READ_BYTES: u64 = 96 << 20;

/// The text of one migration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationFile {
    /// The schema version that the migration creates.
    pub version: SchemaVersion,
    /// The part of the file name between the version and `.sql`.
    pub name: String,
    /// The SQL statements.
    pub text: String,
}

impl MigrationFile {
    /// Returns the file name, such as `0002_rekey_events.sql`.
    pub fn get_file_name(&self) -> String {
        let separator = if self.name.is_empty() { "" } else { "_" };
        format!("{:04}{separator}{}.sql", self.version.0, self.name)
    }

    /// Fails if the file is too large to publish.
    pub fn check_size(&self) -> Result<()> {
        match self.name.len() + self.text.len() {
            0..=MAX_MIGRATION_BYTES => Ok(()),
            byte_count => {
                Err(MigrateError::TooLarge { file_name: self.get_file_name(), byte_count })
            }
        }
    }

    /// Returns the text with LF line endings, also inside string literals.
    pub(crate) fn normalize_text(&self) -> String {
        self.text.replace("\r\n", "\n").replace('\r', "\n")
    }
}

/// Returns the hash of the chain that ends with `file`, where `previous` covers its predecessors.
pub fn compute_chain_hash(previous: &ChainHash, file: &MigrationFile) -> Result<ChainHash> {
    let text = file.normalize_text();
    let tokens = tokenize(&text).map_err(|error| MigrateError::from(error).locate(file, None))?;
    let mut hasher = Hasher::with_domain("anabranch migration chain");
    hasher.update(&previous.0).update(&file.version.0.to_be_bytes());
    for statement in split_statements(&tokens) {
        hasher.update(&(statement.len() as u64).to_be_bytes());
        for token in statement {
            hasher.update(&(token.text.len() as u64).to_be_bytes());
            match token.kind {
                TokenKind::Word | TokenKind::Number | TokenKind::Blob => {
                    hasher.update(token.text.to_ascii_uppercase().as_bytes())
                }
                _ => hasher.update(token.text.as_bytes()),
            };
        }
    }
    Ok(ChainHash(hasher.finalize()))
}

/// Returns the `NNNN_name.sql` files of `directory` in version order.
///
/// The versions must be consecutive, but need not start at 1. Hidden files, files with another
/// extension and the undo file of another file, such as `0001_a.down.sql`, are ignored.
pub fn read_migration_directory(directory: &Path) -> Result<Vec<MigrationFile>> {
    let create_io_error = |path: &Path, source| MigrateError::Io { path: path.to_owned(), source };
    let create_error = |reason| MigrateError::InvalidFile { path: directory.to_owned(), reason };
    let mut files = Vec::new();
    for entry in directory.read_dir().map_err(|error| create_io_error(directory, error))? {
        let path = entry.map_err(|error| create_io_error(directory, error))?.path();
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let is_sql =
            path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("sql"));
        if !is_sql || stem.starts_with('.') {
            continue;
        }
        let create_error =
            |reason: &str| MigrateError::InvalidFile { path: path.clone(), reason: reason.into() };
        let (version, name) = parse_file_stem(&stem).ok_or_else(|| {
            create_error("the name must have the form NNNN_name.sql, where NNNN is at least 1")
        })?;
        let byte_count = path.metadata().map_err(|error| create_io_error(&path, error))?.len();
        if byte_count > MAX_READ_BYTES {
            let file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            return Err(MigrateError::TooLarge { file_name, byte_count: byte_count as usize });
        }
        let bytes = std::fs::read(&path).map_err(|error| create_io_error(&path, error))?;
        let text = String::from_utf8(bytes).map_err(|_| create_error("the text is not UTF-8"))?;
        files.push(MigrationFile { version, name: name.to_owned(), text });
    }
    let forward_files = files.iter().filter(|file| !is_undo_name(&file.name));
    let forward_versions: BTreeSet<_> = forward_files.map(|file| file.version).collect();
    files.retain(|file| !is_undo_name(&file.name) || !forward_versions.contains(&file.version));
    files.sort_by(|left, right| (left.version, &left.name).cmp(&(right.version, &right.name)));
    for (left, right) in files.iter().zip(files.iter().skip(1)) {
        let names = format!("{} and {}", left.get_file_name(), right.get_file_name());
        match right.version.0 - left.version.0 {
            0 => return Err(create_error(format!("{names} have the same version"))),
            1 => {}
            _ => return Err(create_error(format!("the versions between {names} are missing"))),
        }
    }
    Ok(files)
}

fn parse_file_stem(stem: &str) -> Option<(SchemaVersion, &str)> {
    let (digits, name) = stem.split_once('_').unwrap_or((stem, ""));
    let version = digits.parse().ok().filter(|&version| version > 0)?;
    digits.bytes().all(|byte| byte.is_ascii_digit()).then_some((SchemaVersion(version), name))
}
