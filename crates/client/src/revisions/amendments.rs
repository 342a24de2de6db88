//! Shows the amendments of a commit as changes of rows.
//!
//! Retracting a write gives a row the values from before that write only if no other write has changed
//! them. Otherwise the commit does not tell the new values, and none are shown.

use std::collections::{HashMap, HashSet};

use anabranch_history::{
    AcceptedCommit, Amendment, AmendmentKind, BulkWrite, Changeset, CommitId, Entry, RowDelta,
    TableWrites,
};
use anabranch_table::{ColumnId, Key, RowId, TableId, TableSchema};
use anabranch_tree::NodeStore;

use super::RowDifference;
use crate::Result;

/// A write or an amendment that an ancestor of the amending commit, or that commit, has made.
struct Event {
    /// The index of that commit in [`AmendedRows::commits`].
    commit_index: usize,
    /// The commit of the write that is made or amended.
    writer: CommitId,
    amendment: Option<AmendmentKind>,
    /// See [`RowDelta::list_amendable_parts`].
    parts: Vec<Option<ColumnId>>,
}

/// What has happened to the rows that one commit amends, since the authors of the amended writes saw them.
#[derive(Default)]
pub(super) struct AmendedRows {
    /// With their positions, newest first.
    commits: Vec<(u64, AcceptedCommit)>,
    target_indexes: HashMap<CommitId, usize>,
    /// Newest first.
    row_events: HashMap<RowId, Vec<Event>>,
    /// The events that may concern any row of a table.
    table_events: HashMap<TableId, Vec<Event>>,
}

impl AmendedRows {
    /// Reads the ancestors of the commit at `offset` of `entry`. `older_entries` are newest first.
    pub fn read(
        nodes: &NodeStore,
        entry: &Entry,
        offset: usize,
        mut older_entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Self> {
        let (amending, mut result) = (&entry.commits[offset], Self::default());
        let amendments = amending.commit.amendments.iter();
        let amendments = Vec::from_iter(amendments.filter(|it| it.kind != AmendmentKind::Confirm));
        let mut targets: HashSet<_> = amendments.iter().map(|it| it.target).collect();
        let scope = Scope::new(&amendments);
        let (mut current, mut first_position) = (Some(entry.clone()), u64::MAX);
        while let Some(entry) = current.take().filter(|_| !amendments.is_empty()) {
            for (offset, accepted) in entry.commits.iter().enumerate().rev() {
                let (id, position) = (accepted.commit.id(), entry.first_position + offset as u64);
                if id != amending.commit.id() && !amending.descends_from(accepted, position) {
                    continue;
                }
                let is_target = targets.remove(&id);
                if is_target {
                    first_position = first_position.min(accepted.ancestors.get_prefix());
                    result.target_indexes.insert(id, result.commits.len());
                }
                if result.add_events(nodes, accepted, &scope) || is_target {
                    result.commits.push((position, accepted.clone()));
                }
            }
            if !targets.is_empty() || first_position < entry.first_position {
                current = older_entries.next().transpose()?;
            }
        }
        Ok(result)
    }

    /// Adds the events of `accepted`, the next of [`Self::commits`]. Returns whether it has any.
    fn add_events(&mut self, nodes: &NodeStore, accepted: &AcceptedCommit, scope: &Scope) -> bool {
        let (commit, commit_index, mut has_event) = (&accepted.commit, self.commits.len(), false);
        let written = commit.changesets.iter().map(|it| (commit.id(), None, it));
        let amended = commit.amendments.iter().map(|it| (it.target, Some(it.kind), &it.writes));
        for (writer, amendment, changeset) in written.chain(amended) {
            let create_event = |parts| Event { commit_index, writer, amendment, parts };
            for &(table, ref writes) in &changeset.tables {
                let Some(&version) = scope.versions.get(&table) else { continue };
                match writes {
                    // A migration can have changed the keys of an older version.
                    TableWrites::Rows(writes) if changeset.version.0 >= version => {
                        for write in writes {
                            let row = RowId { table, key: write.key.clone() };
                            if scope.bulk_tables.contains(&table) || scope.rows.contains(&row) {
                                let event = create_event(write.delta.list_amendable_parts());
                                self.row_events.entry(row).or_default().push(event);
                                has_event = true;
                            }
                        }
                    }
                    TableWrites::Bulk(write)
                        if changeset.version.0 >= version
                            && scope.is_unaffected(nodes, table, write) => {}
                    _ => {
                        self.table_events.entry(table).or_default().push(create_event(vec![None]));
                        has_event = true;
                    }
                }
            }
        }
        has_event
    }

    /// Returns the change that `amendment` makes to the row with `key`, given the amended `delta`.
    pub fn describe_change(
        &self,
        amendment: &Amendment,
        table: &TableSchema,
        key: &Key,
        delta: RowDelta,
    ) -> Result<RowDifference> {
        let row = RowId { table: table.id, key: key.clone() };
        let mut unknown = delta.list_amendable_parts();
        unknown.retain(|&part| !self.is_only_change(amendment.target, &row, part));
        let delta = if amendment.kind == AmendmentKind::Retract { delta.invert() } else { delta };
        let mut difference = RowDifference::new(amendment.writes.version, table, key, delta)?;
        for part in unknown {
            let name = part.and_then(|id| table.get_column(id)).map(|column| &column.name);
            difference
                .after
                .get_or_insert_default()
                .retain(|cell| name.is_some_and(|it| *it != cell.0));
        }
        Ok(difference)
    }

    /// Returns whether `part` of `row` has changed only through the write of `target` since its author saw it.
    fn is_only_change(&self, target: CommitId, row: &RowId, part: Option<ColumnId>) -> bool {
        let Some(&index) = self.target_indexes.get(&target) else { return false };
        let is_unseen = |event: &&Event| {
            let (position, commit) = &self.commits[event.commit_index];
            event.writer != target
                && !self.commits[index].1.descends_from(commit, *position)
                && event.parts.iter().any(|it| part.is_none() || it.is_none() || *it == part)
        };
        let is_empty = |events: Option<&Vec<Event>>| {
            // Each write is followed by its amendments, of which the newest is first.
            let mut retractions = HashMap::new();
            for event in events.into_iter().flatten().filter(is_unseen) {
                for other in
                    event.parts.iter().filter(|it| part.is_none() || it.is_none() || **it == part)
                {
                    let write = (event.writer, other);
                    match event.amendment {
                        Some(kind) => _ = retractions.entry(write).or_insert(kind),
                        None if retractions.remove(&write) == Some(AmendmentKind::Retract) => {}
                        None => return false,
                    }
                }
            }
            retractions.into_values().all(|kind| kind == AmendmentKind::Confirm)
        };
        is_empty(self.row_events.get(row)) && is_empty(self.table_events.get(&row.table))
    }
}

/// The rows that some amendments name.
#[derive(Default)]
struct Scope {
    /// For each table, the number of the newest version at which it is amended.
    versions: HashMap<TableId, u32>,
    rows: HashSet<RowId>,
    bulk_tables: HashSet<TableId>,
}

impl Scope {
    fn new(amendments: &[&Amendment]) -> Self {
        let mut scope = Self::default();
        for changeset @ Changeset { version, tables } in amendments.iter().map(|it| &it.writes) {
            scope.rows.extend(changeset.list_row_writes().map(|(row, _)| row));
            for (table, writes) in tables {
                let newest = scope.versions.entry(*table).or_default();
                *newest = version.0.max(*newest);
                scope.bulk_tables.extend(matches!(writes, TableWrites::Bulk(_)).then_some(*table));
            }
        }
        scope
    }

    /// Returns whether `write` is known to change none of the rows. The clone may lack its trees.
    fn is_unaffected(&self, nodes: &NodeStore, table: TableId, write: &BulkWrite) -> bool {
        !self.bulk_tables.contains(&table)
            && self.rows.iter().filter(|row| row.table == table).all(|row| {
                let rows = [&write.before, &write.after].map(|tree| tree.get(nodes, &row.key));
                matches!(rows, [Ok(before), Ok(after)] if before == after)
            })
    }
}
