//! Compares what the remote has acknowledged to the sandboxes with what a full clone holds afterwards.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::sandbox::SandboxResult;
use crate::dataset::IssueId;
use crate::product::{BULK_TIMEOUT, Product};
use crate::record::LogEntry;

const AGENT_QUERY: &str = "SELECT commit_count, issue FROM agents LEFT JOIN \
    (SELECT assignee, group_concat(id) AS issue FROM issues WHERE status = 'in_progress' GROUP BY assignee) \
    ON assignee = 'agent-' || agents.id ORDER BY agents.id";

/// The remote's state after a run.
#[derive(Serialize, Deserialize)]
pub struct FinalState {
    /// The messages of the agents' commits.
    commit_messages: Vec<String>,
    /// By the index of the sandbox.
    agents: Vec<AgentRow>,
    has_sandbox_record: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct AgentRow {
    commit_count: usize,
    /// The issues that the agent holds.
    issue: Option<String>,
}

impl FinalState {
    /// Pulls and verifies `admin`, a full clone, and reads it.
    pub fn read(admin: &Product) -> Result<Self> {
        admin.execute_command(&["pull"])?;
        admin.execute_command(&["verify"])?;
        let mut log: Value = admin.query_json(&["log"], BULK_TIMEOUT)?;
        let log: Vec<LogEntry> = serde_json::from_value(log["commits"].take())?;
        let messages = log.into_iter().map(|entry| entry.message);
        let mut output: Value = admin.query_json(&["sql", AGENT_QUERY], BULK_TIMEOUT)?;
        let clones: Value = admin.query_json(&["remote", "clones"], BULK_TIMEOUT)?;
        Ok(Self {
            commit_messages: messages.filter(|message| message.starts_with("agent ")).collect(),
            agents: serde_json::from_value(output["rows"].take())?,
            has_sandbox_record: clones.to_string().contains("sandbox-"),
        })
    }

    /// Checks that no command has failed, that each acknowledged commit is in the log and in the rows
    /// once, that each sandbox holds its issue, and that the remote has recorded no sandbox.
    pub fn check_results(&self, results: &[SandboxResult]) -> Result<()> {
        let errors = Vec::from_iter(results.iter().filter_map(|it| it.error.as_ref()));
        ensure!(errors.is_empty(), "{} sandboxes failed; the first: {}", errors.len(), errors[0]);
        let mut indexes = Vec::from_iter(results.iter().map(|result| result.index as usize));
        indexes.sort_unstable();
        ensure!(
            indexes.into_iter().eq(0..self.agents.len()),
            "there are {} results, but each of {} sandboxes must have one",
            results.len(),
            self.agents.len()
        );
        let mut logged = Vec::from_iter(&self.commit_messages);
        let mut acknowledged = Vec::from_iter(results.iter().flat_map(|it| &it.commit_messages));
        logged.sort();
        acknowledged.sort();
        ensure!(
            logged == acknowledged,
            "the log's {} commits are not the {} acknowledged ones",
            logged.len(),
            acknowledged.len()
        );
        for SandboxResult { index, claimed_issue, commit_messages, .. } in results {
            let issue = Some(IssueId(*claimed_issue).to_string());
            let expected = AgentRow { commit_count: commit_messages.len(), issue };
            let row = &self.agents[*index as usize];
            ensure!(*row == expected, "sandbox {index} has {row:?}, not {expected:?}");
        }
        ensure!(!self.has_sandbox_record, "the remote has recorded a sandbox");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_finds_each_kind_of_difference() {
        let check = |change: fn(&mut FinalState, &mut Vec<SandboxResult>)| {
            let commit_messages = vec!["agent 0 commit 1".to_owned()];
            let agents = vec![AgentRow { commit_count: 1, issue: Some(IssueId(7).to_string()) }];
            let result = SandboxResult {
                claimed_issue: 7,
                commit_messages: commit_messages.clone(),
                ..SandboxResult::default()
            };
            let mut state = FinalState { commit_messages, agents, has_sandbox_record: false };
            let mut results = vec![result];
            change(&mut state, &mut results);
            state.check_results(&results).is_ok()
        };
        assert!(check(|_, _| {}));
        assert!(!check(|state, _| state.commit_messages.clear()));
        assert!(!check(|state, _| state.commit_messages.extend_from_within(..)));
        assert!(!check(|state, _| state.agents[0].commit_count = 2));
        assert!(!check(|state, _| state.agents[0].issue = None));
        assert!(!check(|state, _| state.agents.push(AgentRow { commit_count: 0, issue: None })));
        assert!(!check(|state, _| state.has_sandbox_record = true));
        assert!(!check(|_, results| results[0].error = Some("a sync failed".into())));
    }
}
