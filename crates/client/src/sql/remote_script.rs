//! Has the remote's leader run a script on its newest rows.

use anabranch_base::ErrorCode;
use anabranch_protocol::MAX_SCRIPT_MESSAGE_LENGTH;
use anabranch_sql::{RowSink, Script, ScriptStatement, Statement, StatementKind};
use anabranch_table::Value;

use super::{CommitMode, Connection, ScriptOptions, ScriptReport};
use crate::requests::{FinishedScript, ScriptTarget};
use crate::sync::run_scripts;
use crate::{Error, Result};

impl Connection {
    /// Has the leader run `script` on the branch's newest rows and commit it with `message`. The clone
    /// has then pulled that commit. See [`ScriptOptions::is_on_remote`].
    pub fn execute_on_remote(
        &mut self,
        script: &str,
        parameters: &[Value],
        message: &str,
        expected_row_count: Option<u64>,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        let options = ScriptOptions {
            commit_message: Some(message),
            is_on_remote: true,
            expected_row_count,
            parameters,
            ..ScriptOptions::default()
        };
        self.execute_script(script, options, sink)
    }

    pub(super) fn run_on_remote(
        &mut self,
        statements: &[Statement],
        message: &str,
        options: &ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        self.require_writable()?;
        if message.len() > MAX_SCRIPT_MESSAGE_LENGTH {
            let message = format!(
                "the commit message has {} bytes, and the limit is {MAX_SCRIPT_MESSAGE_LENGTH}",
                message.len()
            );
            return Err(Error::refuse(ErrorCode::Limit, message));
        }
        if self.is_version_deferred {
            self.begin_script(false)?;
        }
        let mut script =
            Script { statements: Vec::new(), expected_row_count: options.expected_row_count };
        for statement in remove_enclosing_transaction(statements) {
            let parameters = self.bind_parameters(statement, options)?.into_owned();
            script.statements.push(ScriptStatement::new(statement, parameters)?);
        }
        let target = ScriptTarget {
            version: self.version,
            branch_name: self.branch_name.clone(),
            requires_pull: self.get_commit_mode() == CommitMode::Remote,
        };
        let (storage, connections) = (&self.storage, &self.connections);
        let reservation = storage.reserve_outcome()?;
        let result = connections.get_script_queue().run_script(
            target,
            (script, message.to_owned()),
            reservation.clone(),
            |batch| run_scripts(storage, connections, batch),
        );
        let result = result.and_then(|finished| {
            match finished.output.results.iter().try_for_each(|result| result.write_to(sink)) {
                Ok(()) => Ok(finished),
                Err(error) if finished.commit.is_some() => Err(Error::from(error).into_in_doubt()),
                Err(error) => Err(error.into()),
            }
        });
        if !matches!(result, Err(Error::InDoubt(_))) {
            storage.deliver_outcomes(vec![reservation.clone()], result.is_err());
        }
        let FinishedScript { output, commit, mut report } =
            result.map_err(|error| reservation.add_id_to(error))?;
        report.outcome_ids.push(reservation.get_id());
        let changed_row_count = output.changed_row_count;
        Ok(ScriptReport {
            changed_row_count,
            commit,
            push: Some(report),
            ..ScriptReport::default()
        })
    }
}

/// A script is one transaction in any case, so `BEGIN` and `COMMIT` around all of it change nothing.
fn remove_enclosing_transaction(statements: &[Statement]) -> &[Statement] {
    match statements {
        [first, inner @ .., last]
            if matches!(first.kind(), StatementKind::Begin { is_read_only: false, .. })
                && *last.kind() == StatementKind::Commit =>
        {
            inner
        }
        _ => statements,
    }
}
