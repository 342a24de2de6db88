//! The JSON objects of the reports that both the command line and the SQL functions return.

use itertools::Itertools;
use serde_json::{Value, json};

use crate::{
    AcceptedLoss, JsonRow, ListedWrite, MergeReport, MigrateReport, ResolveReport, ResultSet,
    SettledClaim, SettledScript, SyncReport, WriteListing, make_names_distinct,
};

impl WriteListing {
    /// Returns the object `report` with a field for each list that is not empty.
    pub fn add_to_json(&self, mut report: Value) -> Value {
        let convert_write = |write: &ListedWrite| {
            json!({
                "commit": write.commit.to_string(),
                "schema_version": write.schema_version,
                "table": write.table,
                "key": JsonRow(&write.key),
                "column": write.column,
            })
        };
        for (name, writes) in [
            ("discarded_writes", &self.discarded),
            ("kept_writes", &self.kept),
            ("skipped_writes", &self.skipped),
        ] {
            if !writes.is_empty() {
                report[name] = writes.iter().map(convert_write).collect();
            }
        }
        let convert_loss = |AcceptedLoss { schema_version, table, key }: &AcceptedLoss| json!({ "schema_version": schema_version, "table": table, "key": JsonRow(key) });
        if !self.accepted_losses.is_empty() {
            report["accepted_losses"] = self.accepted_losses.iter().map(convert_loss).collect();
        }
        report
    }
}

impl SyncReport {
    /// Returns the report with the field names of `anabranch sync --json`.
    pub fn to_json(&self) -> Value {
        let acknowledged_commits = self.acknowledged_commits.iter().map(ToString::to_string);
        let mut report = json!({
            "acknowledged_commits": acknowledged_commits.collect_vec(),
            "pulled_commit_count": self.pulled_commit_count,
            "resolved_conflict_count": self.resolved_conflict_count,
            "upgraded_versions": self.upgraded_versions,
            "staged_version": self.staged_version,
            "dirty": self.has_uncommitted_changes,
            "bytes_sent": self.bytes_sent,
            "bytes_received": self.bytes_received,
        });
        if !self.dropped_rows.is_empty() {
            report["dropped_rows"] = json!(self.dropped_rows);
        }
        if !self.settled_scripts.is_empty() {
            report["settled_scripts"] =
                self.settled_scripts.iter().map(SettledScript::to_json).collect();
        }
        if !self.settled_claims.is_empty() {
            report["settled_claims"] =
                self.settled_claims.iter().map(SettledClaim::to_json).collect();
        }
        if !self.outcome_ids.is_empty() {
            report["outcome_ids"] = self.outcome_ids.iter().map(ToString::to_string).collect();
        }
        if let Some(branch) = &self.recovery_branch {
            report["recovery_branch"] = json!(branch);
        }
        self.writes.add_to_json(report)
    }
}

/// Returns the distinct names of the columns, and each row as an object.
fn convert_result(ResultSet { columns, rows }: ResultSet) -> (Vec<String>, Vec<Value>) {
    let names = make_names_distinct(columns.iter().map(|column| column.name.as_str()));
    let convert_row = |row| json!(JsonRow(&names.iter().cloned().zip::<crate::Row>(row).collect()));
    let rows = rows.into_iter().map(convert_row).collect();
    (names, rows)
}

impl SettledScript {
    /// Returns the script's ID and message, and the fields that `anabranch sql --json` has for it.
    pub fn to_json(&self) -> Value {
        if let Some((code, message)) = &self.error {
            let error = json!({"code": code.as_str(), "message": message});
            return json!({"id": self.id.to_string(), "message": self.message, "error": error});
        }
        let (names, rows) = convert_result(self.results.last().cloned().unwrap_or_default());
        json!({
            "id": self.id.to_string(),
            "message": self.message,
            "columns": names,
            "rows": rows,
            "changed_row_count": self.changed_row_count,
            "commit": self.commit.map(|id| id.to_string()),
        })
    }
}

impl SettledClaim {
    /// Returns the claim's ID and message, and its commit and rows or its error.
    pub fn to_json(&self) -> Value {
        let mut object = json!({"id": self.id.to_string(), "message": self.message});
        match &self.result {
            Ok(commit) => object["commit"] = json!(commit.map(|id| id.to_string())),
            Err(loss) => {
                let code = crate::ErrorCode::Conflict.as_str();
                object["error"] = json!({"code": code, "message": loss.reason})
            }
        }
        if let Some((names, rows)) = self.result_set.clone().map(convert_result) {
            (object["columns"], object["rows"]) = (names.into(), rows.into());
        }
        object
    }
}

impl MergeReport {
    /// Returns the report with the field names of `anabranch merge --json`.
    pub fn to_json(&self) -> Value {
        self.writes.add_to_json(json!({
            "merged_commit_count": self.merged_commit_count,
            "resolved_conflict_count": self.resolved_conflict_count,
            "commit": self.commit.map(|id| id.to_string()),
        }))
    }
}

impl ResolveReport {
    /// Returns the object `report` with the fields that only some resolutions have.
    pub fn add_to_json(&self, mut report: Value) -> Value {
        if self.has_discarded_choices {
            report["discarded_earlier_choices"] = json!(true);
        }
        self.writes.add_to_json(report)
    }
}

impl MigrateReport {
    /// Returns the report with the field names of `anabranch migrate --json`.
    pub fn to_json(&self) -> Value {
        json!({
            "applied": self.applied,
            "resumed": self.is_resumed,
            "schema_version": self.schema_version,
            "dropped_row_count": self.dropped_row_count,
            "dropped_rows": self.dropped_rows,
        })
    }
}
