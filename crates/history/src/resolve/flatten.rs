//! Moves a resolution above the newer writes that it descends from, when their version is aborted.
//!
//! A write to an older version lies beneath all writes to the newest one, even beneath those of its
//! own ancestors. Once they share a version it supersedes them, so it must include their effect.

use anabranch_table::{MergeRule, Row, TableSchema, Value};
use itertools::Itertools;

use crate::changeset::get_column_index;
use crate::downgrade::TableConverter;
use crate::merge::{WriteReader, merge_cells};
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitContent, CommitId, History,
    LogTimeline, Result, RowDelta, RowWrite, TableWrites,
};

impl History {
    /// Returns the content of `commit`. If it was made on the newest version of `branch`, its resolving
    /// writes to the previous one gain the effect of those of its ancestors that `is_replayed` accepts.
    pub fn include_newer_writes(
        &self,
        branch: &Branch,
        commit: &Commit,
        is_replayed: impl Fn(CommitId) -> bool,
    ) -> Result<CommitContent> {
        let (version, mut content) = (branch.get_version(), CommitContent::clone(commit));
        let changeset = content.changesets.iter_mut().find(|it| it.version.0 + 1 == version.0);
        let Some(changeset) = changeset.filter(|_| commit.schema_version == version) else {
            return Ok(content);
        };
        let (timeline, position) = (LogTimeline::default(), branch.get_first_position(version));
        let reader = TimelineReader::new(self, branch, &timeline);
        let Some(stamp) = reader.find_commit(&commit.id(), position)? else { return Ok(content) };
        let is_included = |other: &Stamp| stamp.descends_from(other) && is_replayed(other.id);
        let log = WriteReader { history: self, branch, reader: &reader };
        let (record, older) =
            (self.get_record(branch, version)?, self.get_head_at(branch, changeset.version)?);
        for (table, writes) in &mut changeset.tables {
            let converter = TableConverter::new(self, branch, &record, &older, *table)?;
            let (Some(converter), TableWrites::Rows(writes)) = (converter, writes) else {
                continue;
            };
            for write in writes.iter_mut().filter(|write| write.kind.is_resolution()) {
                let key = write.key.clone();
                let live = log.list_live(version, converter.source, &key, position, |_| true)?.0;
                let mut deltas = Vec::new();
                for newer in live.iter().filter(|newer| is_included(&newer.stamp)) {
                    deltas.extend(converter.convert_write(&newer.write)?.map(|it| it.delta));
                }
                include_deltas(converter.target.table, write, &deltas)?;
                write.relative_columns =
                    write.delta.select_written_columns(&write.relative_columns);
                if !deltas.is_empty() {
                    write.observed_base = converter.target.observe(&key, &write.delta)?;
                }
                // `write` must not build on a write that a later commit retracts, so it retracts that too.
                let has_seen = |other: &Stamp| stamp.includes(other);
                for seen in log.list_live(version, converter.source, &key, position, has_seen)?.0 {
                    let target = seen.stamp.id;
                    if is_included(&seen.stamp) && live.iter().all(|it| it.stamp.id != target) {
                        let tables = vec![(*table, TableWrites::Rows(vec![seen.write]))];
                        let writes = Changeset { version, tables };
                        content.amendments.push(Amendment::new(
                            target,
                            AmendmentKind::Retract,
                            &writes,
                        ));
                    }
                }
            }
        }
        Ok(content)
    }
}

/// Merges the consecutive `deltas` into `write`. Its cell stays if it is the latest one, and also if
/// they conflict, because the same commit then has another write to that cell.
fn include_deltas(table: &TableSchema, write: &mut RowWrite, deltas: &[RowDelta]) -> Result<()> {
    let key = &write.key;
    let absent_row = table.columns.iter().map(|column| column.absent_value.clone()).collect_vec();
    let resolved = write.delta.apply(table, key, Some(absent_row.clone()))?.unwrap_or(absent_row);
    // An update can follow a concurrent delete that a later write superseded.
    let apply_delta = |row: Option<Row>, delta: RowDelta| {
        delta.apply(table, key, row.or_else(|| Some(resolved.clone())))
    };
    let Some(mut row) = deltas.iter().cloned().try_fold(Some(resolved.clone()), apply_delta)?
    else {
        write.delta = deltas[deltas.len() - 1].clone();
        return Ok(());
    };
    let mut inverses = deltas.iter().rev().cloned().map(RowDelta::invert);
    let base = inverses.try_fold(Some(row.clone()), apply_delta)?;
    let is_counter = |index: usize| table.columns[index].merge_rule == Some(MergeRule::Sum);
    let merge_cell = |index: usize, newer: &Value| {
        let base_cell = base.as_ref().map(|base| &base[index]).filter(|_| is_counter(index));
        merge_cells(table.columns[index].merge_rule, base_cell, [&resolved[index], newer])
            .unwrap_or_else(|| resolved[index].clone())
    };
    let is_reinserted = deltas.iter().any(|delta| matches!(delta, RowDelta::Insert(_)));
    match &mut write.delta {
        RowDelta::Insert(encoded) => {
            row.iter_mut().enumerate().for_each(|(index, cell)| *cell = merge_cell(index, cell));
            *encoded = table.encode_row(&row);
        }
        delta if is_reinserted => *delta = RowDelta::Insert(table.encode_row(&row)),
        RowDelta::Update(cells) => {
            for cell in cells {
                let index = get_column_index(table, cell.column)?;
                // An increment supersedes nothing.
                if !is_counter(index) {
                    cell.after = merge_cell(index, &row[index]);
                }
            }
        }
        RowDelta::Delete(_) => {}
    }
    Ok(())
}
