//! The files that name the tables for whose greatest key a query of the clone has asked.
//!
//! Each is empty and is never removed, so a query creates it without the clone's lock. It is not synced, because
//! a power loss also ends the client that has the query's result.

use std::path::PathBuf;

use anabranch_sql::NumberedTables;
use anabranch_store::{OpenMode, open_with_owner};
use anabranch_table::TableId;

use crate::storage::CloneStorage;

fn get_marker_path(storage: &CloneStorage, table: TableId) -> PathBuf {
    storage.get_state_file().path().with_file_name(format!("numbered-{}", table.0))
}

impl NumberedTables for CloneStorage {
    fn contains_table(&self, table: TableId) -> bool {
        self.get_options().file_system.exists(&get_marker_path(self, table)).unwrap_or(true)
    }

    fn record_table(&self, table: TableId) -> bool {
        let (file_system, path) = (&*self.get_options().file_system, get_marker_path(self, table));
        open_with_owner(file_system, &path, OpenMode::CreateNew, self.get_state_file().path())
            .is_ok()
    }
}
