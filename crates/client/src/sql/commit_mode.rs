//! What a connection does with a transaction that has written.

use std::str::FromStr;

use anabranch_base::ErrorCode;
use anabranch_sql::{Outcome, RowSink, Statement};
use anabranch_table::Value;

use super::connection::is_write;
use super::transaction::OpenTransaction;
use super::{Connection, ScriptOptions};
use crate::commit::{check_message_length, commit_workspace};
use crate::commit_factory::CommitFactory;
use crate::sync::{pull_without_report, sync_transaction};
use crate::{CommitId, Error, Result};

pub(super) const MODE_SETTING: &str = "commit_mode";
pub(super) const MESSAGE_SETTING: &str = "commit_message";

/// The number of characters of a statement that a default commit message has.
const MAX_DEFAULT_MESSAGE_LENGTH: usize = 200;

/// What ends a transaction that has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CommitMode {
    /// Its changes stay in the working set.
    #[default]
    Manual,
    /// It commits the working set, and the clone syncs. If that fails, the commit stays, and the error
    /// has the code `InDoubt`.
    Sync,
    /// It is a claim. A lost or stale one fails with [`Error::Serialization`] after a pull.
    Claim,
    /// Each statement that writes runs as with [`Connection::execute_on_remote`]. One inside a
    /// transaction or a script is refused.
    Remote,
}

impl CommitMode {
    const ALL: [Self; 4] = [Self::Manual, Self::Sync, Self::Claim, Self::Remote];

    /// Returns the value of the setting `commit_mode`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Manual => "manual",
            Self::Sync => "sync",
            Self::Claim => "claim",
            Self::Remote => "remote",
        }
    }
}

impl FromStr for CommitMode {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Self::ALL.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(name)).ok_or_else(|| {
            let names = Self::ALL.map(Self::as_str).join(", ");
            let message = format!("{MODE_SETTING} must be one of {names}, not {name:?}");
            Error::refuse(ErrorCode::InvalidInput, message)
        })
    }
}

/// The settings `commit_mode` and `commit_message`, and the transaction that they apply to.
#[derive(Default)]
pub(super) struct CommitSettings {
    pub mode: CommitMode,
    /// If it is empty, the text of a transaction's first write is its message.
    pub message: String,
    /// The default message of the open transaction, once it has written.
    pub default_message: Option<String>,
}

impl CommitSettings {
    /// Must precede each statement that writes in the open transaction.
    pub fn record_write(&mut self, statement: &Statement) -> Result<()> {
        if self.mode == CommitMode::Remote {
            return Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!("with {MODE_SETTING} = remote, a write cannot be a part of a transaction"),
                "send the statement by itself, without BEGIN or other writes; a driver needs its autocommit mode",
            ));
        }
        self.default_message.get_or_insert_with(|| format_default_message(statement));
        Ok(())
    }

    /// Ends the open transaction, and returns its message if it has written.
    pub fn take_message(&mut self) -> Option<String> {
        let default = self.default_message.take()?;
        Some(if self.message.is_empty() { default } else { self.message.clone() })
    }
}

fn format_default_message(statement: &Statement) -> String {
    format!("{:.MAX_DEFAULT_MESSAGE_LENGTH$}", statement.text())
}

impl Connection {
    /// Returns the setting `commit_mode`.
    pub fn get_commit_mode(&self) -> CommitMode {
        self.commit_settings.mode
    }

    /// Implements `SET commit_mode`. It also applies to the open transaction, which must not have written.
    pub fn set_commit_mode(&mut self, mode: CommitMode) -> Result<()> {
        if mode == self.commit_settings.mode {
            return Ok(());
        }
        if self.commit_settings.default_message.is_some() {
            let message = format!("{MODE_SETTING} cannot change after a write in the transaction");
            return Err(Error::refuse_with_hint(ErrorCode::Usage, message, "set it first"));
        }
        if mode != CommitMode::Manual {
            self.connections.get_remote_branch(&*self.storage.load_workspace()?, None)?;
        }
        self.commit_settings.mode = mode;
        Ok(())
    }

    /// Returns the setting `commit_message`.
    pub fn get_commit_message(&self) -> &str {
        &self.commit_settings.message
    }

    /// Implements `SET commit_message`: the message of the commits that the commit mode makes. If it is
    /// empty, each has the text of its first write.
    pub fn set_commit_message(&mut self, message: &str) -> Result<()> {
        check_message_length(message)?;
        self.commit_settings.message = message.to_owned();
        Ok(())
    }

    /// Returns whether the remote runs `statement`, if no transaction is open.
    pub fn is_remote_write(&self, statement: &Statement) -> bool {
        self.commit_settings.mode == CommitMode::Remote && is_write(statement)
    }

    pub(super) fn run_remote_statement(
        &mut self,
        statement: &Statement,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<Outcome> {
        let message = match self.get_commit_message() {
            "" => format_default_message(statement),
            message => message.to_owned(),
        };
        let options = ScriptOptions { parameters, ..ScriptOptions::default() };
        let report = self.run_on_remote(std::slice::from_ref(statement), &message, &options, sink);
        Ok(Outcome { changed_row_count: report.map_err(forbid_retry)?.changed_row_count })
    }

    /// Stores `transaction` as the commit mode says. It has a `message` if it has written.
    pub(super) fn store_transaction(
        &mut self,
        mut transaction: OpenTransaction,
        message: Option<String>,
    ) -> Result<()> {
        let version = transaction.get_version();
        match (self.commit_settings.mode, message) {
            (CommitMode::Claim, Some(message)) => {
                let result = transaction.push_as_claim(&self.connections, &message);
                result.map(drop).map_err(|error| self.explain_claim_failure(error))
            }
            (CommitMode::Sync, Some(message)) => {
                let factory = CommitFactory::new(self.storage.get_options());
                let commit =
                    transaction.change_workspace(|it| commit_workspace(&factory, it, &message))?;
                self.commit_and_sync(transaction, commit)
            }
            (mode, None) if mode != CommitMode::Manual && transaction.explicit_commit.is_some() => {
                let commit = transaction.explicit_commit;
                self.commit_and_sync(transaction, commit)
            }
            _ => transaction.commit().map(|()| self.version = version),
        }
    }

    /// Stores `transaction`, which has made `commit`, and syncs.
    fn commit_and_sync(
        &mut self,
        transaction: OpenTransaction,
        commit: Option<CommitId>,
    ) -> Result<()> {
        let version = transaction.get_version();
        let branch_name = transaction.get_workspace().state.branch_name.clone();
        transaction.commit()?;
        self.version = version;
        let result = sync_transaction(&self.storage, &self.connections, &branch_name);
        result.map(drop).map_err(|error| {
            let commit = commit.map(|id| format!(" as {id:.12}")).unwrap_or_default();
            Error::refuse_with_hint(
                ErrorCode::InDoubt,
                format!("the transaction was committed{commit}, but the sync failed: {error}"),
                "do not repeat the transaction; run `SELECT anabranch_sync()`",
            )
        })
    }

    /// Returns an error that advises a retry only if the claim is discarded, and then pulls for that retry.
    fn explain_claim_failure(&self, error: Error) -> Error {
        let (Error::ClaimLost(reason) | Error::ClaimStale(reason)) = error else {
            return forbid_retry(error);
        };
        match pull_without_report(&self.storage, &self.connections, None) {
            Err(error) if error.get_code() != ErrorCode::Unavailable => error,
            _ => Error::Serialization(reason),
        }
    }
}

/// Gives a write in doubt the code `InDoubt`, because a driver repeats a statement after `Unavailable`.
fn forbid_retry(error: Error) -> Error {
    let Error::InDoubt(_) = error else { return error };
    let hint = "do not repeat the transaction; run `SELECT anabranch_sync()` on this connection to \
                learn the outcome";
    Error::refuse_with_hint(ErrorCode::InDoubt, error.to_string(), hint)
}
