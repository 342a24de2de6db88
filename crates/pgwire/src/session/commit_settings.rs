//! Restores the settings that the library's connection holds.

use anabranch_client::{CommitMode, Connection, Value};
use anabranch_sql::StatementKind;

use crate::command::Command;
use crate::error::{Result, WireError};

/// The values that a session started with.
pub(super) struct CommitDefaults {
    mode: CommitMode,
    message: String,
    /// The `branch` and the `schema_version` that the startup message has required.
    requirements: Vec<(String, String)>,
}

pub(super) fn set_connection_setting(
    connection: &mut Connection,
    name: &str,
    value: &str,
) -> Result<()> {
    connection.query(&format!("SET {name} = {}", Value::from(value).to_sql_literal()), &[])?;
    Ok(())
}

impl CommitDefaults {
    pub fn new(connection: &Connection, mut requirements: Vec<(String, String)>) -> Self {
        requirements.retain(|(name, _)| {
            ["branch", "schema_version"].iter().any(|it| it.eq_ignore_ascii_case(name))
        });
        let message = connection.get_commit_message().to_owned();
        Self { mode: connection.get_commit_mode(), message, requirements }
    }

    /// Restores the values that `command` resets. Returns whether that is all it does.
    pub fn apply_reset(&self, command: &Command, connection: &mut Connection) -> Result<bool> {
        let name = match (command, command.get_kind()) {
            (Command::Reset(None) | Command::DiscardAll, _) => None,
            (Command::Reset(Some(name)), _) => Some(name),
            (_, Some(StatementKind::Set { name, value }))
                if value.eq_ignore_ascii_case("DEFAULT") =>
            {
                Some(name)
            }
            _ => return Ok(false),
        };
        let [resets_mode, resets_message] = ["commit_mode", "commit_message"]
            .map(|setting| name.is_none_or(|name| name.eq_ignore_ascii_case(setting)));
        if resets_mode {
            connection.set_commit_mode(self.mode)?;
        }
        if resets_message {
            connection.set_commit_message(&self.message)?;
        }
        let mut has_reset_requirement = false;
        for (setting, value) in &self.requirements {
            if name.is_none_or(|name| name.eq_ignore_ascii_case(setting)) {
                // A new connection would be refused too, so the pool must not hand this one out again.
                set_connection_setting(connection, setting, value)
                    .map_err(WireError::into_fatal)?;
                has_reset_requirement = true;
            }
        }
        Ok(name.is_some() && (resets_mode || resets_message || has_reset_requirement))
    }
}
