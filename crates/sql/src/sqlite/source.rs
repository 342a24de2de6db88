//! Verifies which SQLite the program has linked.
//!
//! The build script of `libsqlite3-sys` links the system's library if `LIBSQLITE3_SYS_USE_PKG_CONFIG` is
//! set, and a program that embeds this crate can patch that dependency. Another SQLite can give a
//! migration another result.

use std::ffi::CStr;

use crate::SqlError;

/// Before changing this, check the function vectors and the compatibility tests of `anabranch-migrate`.
const EXPECTED_SOURCE_ID: &str =
    "2026-12-07 14:18:39 c63252be05c68d554991a6c822b67595ea358916c16f2c27d1c611000e56a985";

/// Fails unless the linked SQLite is the one that defines the results of migrations.
pub fn require_pinned_sqlite() -> Result<(), SqlError> {
    // SAFETY: The function has no preconditions, and returns a static C string.
    let source_id = unsafe { CStr::from_ptr(libsqlite3_sys::sqlite3_sourceid()) };
    check_source_id(&source_id.to_string_lossy())
}

fn check_source_id(actual: &str) -> Result<(), SqlError> {
    if actual == EXPECTED_SOURCE_ID {
        return Ok(());
    }
    Err(SqlError::Unsupported(format!(
        "running a migration with the SQLite source {actual:?} instead of the bundled {EXPECTED_SOURCE_ID:?} \
         (build without LIBSQLITE3_SYS_USE_PKG_CONFIG)"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pinned_source_is_accepted() {
        require_pinned_sqlite().unwrap();
        let other =
            "2022-12-28 14:03:47 df5c253c0b3dd24916e4ec7cf77d3db5294cc9fd45ae7b9c5e82ad8197f3alt1";
        let message = check_source_id(other).unwrap_err().to_string();
        assert!(message.contains(other) && message.contains(EXPECTED_SOURCE_ID), "{message}");
    }
}
