//! The SQL that agents commit. The product and the SQLite replay run the same text.
//!
//! Apart from claims, edits of different agents commute: a cell is written by one agent only, or
//! its statement mirrors its MERGE rule or its writers' conflict policies. Any other conflict is a
//! false conflict, and the final rows do not depend on the order in which the remote merged.

use serde::{Deserialize, Serialize};

use super::Workload;
use super::conflicts::Policy;
use crate::dataset::schema::Table;
use crate::dataset::{Dataset, HISTORY_END, IssueId, Timestamp};
use crate::random::{Random, Stream};

/// A read counts the run's events and at most this many of the newest generated events.
const READ_WINDOW_EVENT_COUNT: u64 = 5000;

/// One commit of one agent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edit {
    /// Position among the agent's attempted commits, from 1.
    pub sequence: u32,
    pub sql: String,
    /// The generated issue that `sql` refers to.
    pub issue: u64,
    /// The other generated issue of an inserted dependency.
    pub dependency_target: Option<u64>,
    /// The generated events that `sql` updates or deletes.
    pub events: Vec<u64>,
    /// The changes to `Observation::event_count` and `Observation::comment_count`.
    pub event_delta: i64,
    pub comment_delta: i64,
    /// Whether `sql` writes the cell of a planned conflict on `issue`.
    pub is_contested: bool,
}

/// Returns the message that identifies a commit in the log.
pub fn format_commit_message(agent: u32, sequence: u32) -> String {
    format!("agent {agent} commit {sequence}")
}

/// Returns the index of the oldest generated event that a read counts. It is even.
fn get_read_window_start(dataset: &Dataset) -> u64 {
    dataset.get_row_count(Table::Events).saturating_sub(READ_WINDOW_EVENT_COUNT)
}

/// Returns the number of generated events that a read counts.
pub fn count_window_events(dataset: &Dataset) -> i64 {
    (dataset.get_row_count(Table::Events) - get_read_window_start(dataset)) as i64
}

/// Returns the query whose single cell `Observation::parse` reads. It is valid at every version.
pub fn format_read_query(dataset: &Dataset, contested_issue: u64) -> String {
    let window_start = dataset.get_creation_time(Table::Events, get_read_window_start(dataset));
    format!(
        "SELECT (SELECT count(*) FROM events WHERE created_at >= '{window_start}') || ' ' || \
         (SELECT count(*) FROM comments WHERE created_at >= '{}') || ' ' || \
         coalesce(sum(commit_count), 0) || ' ' || \
         (SELECT '{contested_issue} ' || CAST(substr(description, 2) AS INTEGER) FROM issues \
         WHERE id = '{}') || ' ' || \
         coalesce(group_concat(id || ':' || last_sequence, ' '), '') AS observation FROM agents",
        Timestamp(HISTORY_END),
        IssueId(contested_issue)
    )
}

/// Builds the edit with number `sequence` of `agent`.
pub struct EditBuilder<'a> {
    dataset: &'a Dataset,
    agent: u64,
    agent_count: u64,
    /// The agents below this one are not simulated.
    real_agent_count: u64,
    version: u32,
    time: Timestamp,
    random: Random,
    edit: Edit,
}

impl<'a> EditBuilder<'a> {
    /// `offset` is the time since the start of the run; `version` is the clone's schema version.
    pub fn new(
        workload: &Workload,
        dataset: &'a Dataset,
        (agent, sequence): (u32, u32),
        version: u32,
        offset: u64,
    ) -> Self {
        let agent = u64::from(agent);
        Self {
            dataset,
            agent,
            agent_count: workload.get_agent_count().into(),
            real_agent_count: (workload.get_agent_count() - workload.simulated_clone_count).into(),
            version,
            time: Timestamp(HISTORY_END + offset + u64::from(sequence)),
            random: Random::new(workload.seed, Stream::Edits, agent << 32 | u64::from(sequence)),
            edit: Edit { sequence, ..Edit::default() },
        }
    }

    /// Returns an edit of 2 to 5 rows.
    pub fn build_ordinary(mut self) -> Edit {
        let issue_count = self.dataset.issue_count;
        self.edit.issue = issue_count - 1 - self.random.draw_skewed(issue_count);
        if self.agent >= self.real_agent_count {
            self.select_own_issue();
        } else {
            // This gives an issue for which `Workload::is_shared_issue` holds.
            let owner = self.edit.issue % self.agent_count;
            self.edit.issue -= owner - owner % self.real_agent_count;
        }
        match self.random.draw_below(100) {
            0..30 => self.add_comment(),
            30..55 => self.update_own_issue(),
            55..75 => self.record_activity(""),
            75..83 => self.add_dependency(),
            83..88 => self.add_issue(),
            88..94 => self.change_own_event(),
            _ => {}
        }
        if self.random.draw_bool(0.2) {
            self.add_event("label_added");
        }
        self.finish("updated", "")
    }

    /// Returns one side of the planned conflict on `issue`. Generated text sorts before `~`.
    pub fn build_contested(mut self, issue: u64) -> Edit {
        (self.edit.issue, self.edit.is_contested) = (issue, true);
        self.add_statement(format!(
            "UPDATE issues SET description = max(description, '~{}') WHERE id = '{}'",
            Policy::from_agent(self.agent as u32).get_rank(),
            IssueId(issue)
        ));
        self.finish("updated", "")
    }

    /// Returns a claim, whose first statement changes one row if `issue` is still open.
    pub fn build_claim(mut self, issue: u64) -> Edit {
        self.edit.issue = issue;
        self.add_statement(format!(
            "UPDATE issues SET status = 'in_progress', assignee = 'agent-{}' \
             WHERE id = '{}' AND status = 'open'",
            self.agent,
            IssueId(issue)
        ));
        self.finish("claimed", "")
    }

    /// Returns the edit with which a host tells the others that its agents have finished.
    pub fn build_host_completion(self) -> Edit {
        self.finish("finished", ", finished_count = 1")
    }

    fn finish(mut self, event_kind: &str, extra_assignments: &str) -> Edit {
        self.add_event(event_kind);
        self.add_statement(format!(
            "UPDATE agents SET last_sequence = {}, commit_count = commit_count + 1\
             {extra_assignments} WHERE id = {}",
            self.edit.sequence, self.agent
        ));
        self.edit
    }

    fn add_statement(&mut self, statement: String) {
        self.edit.sql += &statement;
        self.edit.sql += ";\n";
    }

    fn generate_text(&mut self, mean_length: u64) -> String {
        self.dataset.generate_text(&mut self.random, mean_length)
    }

    fn add_event(&mut self, kind: &str) {
        let (agent, sequence) = (self.agent, self.edit.sequence);
        let (id_column, id_value) = match self.version {
            1 => ("id, ", format!("'{:016x}', ", self.random.draw_u64())),
            _ => ("", String::new()),
        };
        let text = self.generate_text(2 * self.dataset.get_event_text_length());
        self.add_statement(format!(
            "INSERT INTO events ({id_column}issue_id, kind, actor, new_value, created_at) \
             VALUES ({id_value}'{}', '{kind}', 'agent-{agent}', '{sequence} {text}', '{}')",
            IssueId(self.edit.issue),
            self.time
        ));
        self.edit.event_delta += 1;
    }

    fn add_comment(&mut self) {
        let body = self.generate_text(120);
        self.add_statement(format!(
            "INSERT INTO comments (issue_id, author, body, created_at) \
             VALUES ('{}', 'agent-{}', '{body}', '{}')",
            IssueId(self.edit.issue),
            self.agent,
            self.time
        ));
        self.edit.comment_delta += 1;
        let has_counter = self.version >= 3;
        self.record_activity(if has_counter { ", comment_count = comment_count + 1" } else { "" });
    }

    /// Writes the cells that agents share, in profiles that have MERGE rules for them.
    fn record_activity(&mut self, extra_assignments: &str) {
        if self.dataset.profile.has_merge_rules() {
            self.add_statement(format!(
                "UPDATE issues SET view_count = view_count + 1, \
                 updated_at = max(updated_at, '{}'){extra_assignments} WHERE id = '{}'",
                self.time,
                IssueId(self.edit.issue)
            ));
        }
    }

    /// Selects the nearest issue whose index is `agent` modulo `agent_count`.
    fn select_own_issue(&mut self) {
        let distance = self.edit.issue.saturating_sub(self.agent);
        self.edit.issue = self.agent + distance - distance % self.agent_count;
    }

    fn update_own_issue(&mut self) {
        self.select_own_issue();
        let (title, priority) = (self.generate_text(40), self.random.draw_below(5));
        let mut assignments = format!("title = '{title}', priority = {priority}");
        if self.version >= 3 && !self.dataset.profile.has_merge_rules() {
            assignments += &format!(", title_length = {}", title.len());
        }
        self.add_statement(format!(
            "UPDATE issues SET {assignments}, updated_at = max(updated_at, '{}') WHERE id = '{}'",
            self.time,
            IssueId(self.edit.issue)
        ));
    }

    fn add_dependency(&mut self) {
        let target = IssueId(self.random.draw_below(self.dataset.issue_count));
        self.edit.dependency_target = Some(target.0);
        self.add_statement(format!(
            "INSERT INTO dependencies (issue_id, depends_on_id, kind, created_by, created_at) \
             VALUES ('{}', '{target}', 'blocks', 'agent-{}', '{}')",
            IssueId(self.edit.issue),
            self.agent,
            self.time
        ));
    }

    fn add_issue(&mut self) {
        let (title, description) = (self.generate_text(40), self.generate_text(160));
        let (agent, sequence, time) = (self.agent, self.edit.sequence, self.time);
        self.add_statement(format!(
            "INSERT INTO issues (id, title, description, priority, created_at, updated_at) \
             VALUES ('is-{agent}-{sequence}', '{title}', '{description}', 2, '{time}', '{time}')"
        ));
    }

    /// Updates or deletes a generated event, with its duplicate, that no other edit touches.
    /// It selects by time, because the rekey changes `id`.
    fn change_own_event(&mut self) {
        let distance = 2 * (u64::from(self.edit.sequence) * self.agent_count + self.agent);
        let Some(index) = self.dataset.get_row_count(Table::Events).checked_sub(distance) else {
            return;
        };
        let copy_count = 1 + u64::from(self.dataset.is_duplicate_event(index + 1));
        self.edit.events = (index..index + copy_count).collect();
        let time = self.dataset.get_creation_time(Table::Events, index);
        if self.random.draw_bool(0.5) {
            self.add_statement(format!(
                "UPDATE events SET new_value = 'redacted' WHERE created_at = '{time}'"
            ));
            return;
        }
        self.add_statement(format!("DELETE FROM events WHERE created_at = '{time}'"));
        if index >= get_read_window_start(self.dataset) {
            self.edit.event_delta -= copy_count as i64;
        }
    }
}
