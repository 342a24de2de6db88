//! Restores the settings `commit_mode` and `commit_message`, which the library's connection holds.

use anabranch_client::{CommitMode, Connection};
use anabranch_sql::StatementKind;

use crate::command::Command;
use crate::error::Result;

/// The values that a session started with.
pub(super) struct CommitDefaults {
    mode: CommitMode,
    message: String,
}

impl CommitDefaults {
    pub fn from_connection(connection: &Connection) -> Self {
        let message = connection.get_commit_message().to_owned();
        Self { mode: connection.get_commit_mode(), message }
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
        Ok(resets_mode != resets_message)
    }
}
