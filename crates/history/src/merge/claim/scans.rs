//! Checks the scans of a claim against the log entries that it missed.
//!
//! The effects of those entries give each changed row as the claim's author pulled it, and the head
//! gives it as it is now. A scan is stale if it covers either state and they differ in a column that
//! it read. Where the author saw neither state, because of its own writes, the check assumes the
//! worst. That is safe and ends: the author pulls, and the entries are no longer missed.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::Record;
use anabranch_sql::{Scan, TableReads};
use anabranch_table::{Key, RowId, SchemaVersion, Snapshot, TableId, TableSchema};
use anabranch_tree::{Direction, NodeStore};

use crate::effect::TreeEffect;
use crate::history::get_table;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::{ClaimGuard, Conflict, ConflictKind, Entry, Result, RowDelta, TableWrites};

/// A claim with scans that has missed more than either amount is stale without a check.
const MAX_MISSED_COMMIT_COUNT: u64 = 1024;
const MAX_MISSED_BYTE_COUNT: usize = 1 << 20;

/// Returns a reason why one of the scans of `guard` is stale. `claim` is a commit of `incoming`.
pub(super) fn find_stale_scan(
    rows: &RowMerger,
    incoming: &Entry,
    claim: &Stamp,
    guard: &ClaimGuard,
) -> Result<Option<Conflict>> {
    let scans = &guard.scans;
    let (nodes, branch, version) = (rows.reader.nodes, rows.reader.branch, rows.version);
    let report_unchecked = |reason: &str| {
        let (kind, message) =
            (ConflictKind::StaleRead, format!("the clone has not pulled {reason}"));
        Ok(Some(Conflict {
            version,
            kind,
            rows: Vec::new(),
            columns: Vec::new(),
            message,
            consequences: Vec::new(),
            causes: Vec::new(),
        }))
    };
    let (prefix, mut position) = (claim.ancestors.get_prefix(), branch.end_position);
    if position.saturating_sub(prefix) > MAX_MISSED_COMMIT_COUNT {
        return report_unchecked(&format!("more than {MAX_MISSED_COMMIT_COUNT} commits"));
    }
    let tables = scans.keys().map(|&table| (table, TableChanges::default())).collect();
    let (mut missed, mut byte_count) = (MissedChanges { version, tables, ..Default::default() }, 0);
    let indexes = branch.find_first_held_index(nodes)?..=branch.tip.index;
    let mut entries = branch.read_encoded_entries(nodes, indexes, Direction::Backward)?;
    while position > prefix {
        let Some(encoded) = entries.next().transpose()? else {
            return report_unchecked("entries that the log no longer holds");
        };
        byte_count += encoded.len();
        if byte_count > MAX_MISSED_BYTE_COUNT {
            return report_unchecked(&format!(
                "more than {MAX_MISSED_BYTE_COUNT} bytes of commits"
            ));
        }
        let entry = Entry::from_record(&encoded)?;
        missed.add_entry(&entry, claim);
        position = entry.first_position;
    }
    missed.add_entry(incoming, claim);
    if missed.has_unseen_commits && guard.has_read_log() {
        return report_unchecked("all commits of the log that the claim read");
    }

    let head = rows.history.get_head_at(branch, version)?;
    for (&table_id, changes) in &missed.tables {
        let (table, reads) = (get_table(&head.schema, table_id)?, &scans[&table_id]);
        let owns_all_rows = missed.has_own_older_writes || changes.has_unlisted_own_rows;
        let has_own_rows = owns_all_rows || !changes.own_keys.is_empty();
        if changes.has_unlisted_unseen_rows || missed.has_unseen_older_writes && has_own_rows {
            return report_unchecked(&format!(
                "bulk or late commits that can affect {}",
                table.name
            ));
        }
        let key = match changes.find_stale_own_row(reads, owns_all_rows) {
            None if !owns_all_rows => changes.find_stale_pulled_row(nodes, &head, table, reads)?,
            key => key,
        };
        if let Some(key) = key {
            let row = RowId { table: table_id, key: key.clone() };
            let reason = "was changed by another commit in a range that the claim read";
            let kind = ConflictKind::StaleRead;
            return Ok(Some(rows.create_conflict(table, kind, vec![row], Vec::new(), reason)));
        }
    }
    Ok(None)
}

/// What happened since the last entry that the author pulled. An ancestor of the claim is *own*, and
/// any other commit is *unseen*.
#[derive(Default)]
struct MissedChanges {
    version: SchemaVersion,
    /// One element for each scanned table.
    tables: BTreeMap<TableId, TableChanges>,
    has_unseen_commits: bool,
    has_own_older_writes: bool,
    has_unseen_older_writes: bool,
}

#[derive(Default)]
struct TableChanges {
    /// The changes of each row of the head, newest first.
    head_deltas: BTreeMap<Key, Vec<RowDelta>>,
    unseen_writes: Vec<(Key, RowDelta)>,
    /// The keys that own commits and the incoming entry write.
    own_keys: BTreeSet<Key>,
    has_unlisted_own_rows: bool,
    has_unlisted_unseen_rows: bool,
}

impl MissedChanges {
    /// Entries of the log are added newest first.
    fn add_entry(&mut self, entry: &Entry, claim: &Stamp) {
        let (effect, mut has_unseen_writes) = (entry.get_effect(self.version), false);
        let mut has_unseen_older_writes = false;
        for (stamp, commit) in
            entry.list_stamped_commits().filter(|(it, _)| it.position < claim.position)
        {
            let is_own = claim.descends_from(&stamp);
            self.has_unseen_commits |= !is_own && commit.is_visible();
            for changeset in commit.list_affected_changesets() {
                has_unseen_writes |= !is_own;
                if changeset.version < self.version {
                    self.has_own_older_writes |= is_own;
                    has_unseen_older_writes |= !is_own;
                    continue;
                }
                for (table, writes) in &changeset.tables {
                    let Some(changes) = self.tables.get_mut(table) else { continue };
                    changes.add_writes(writes, is_own);
                    // The incoming entry has no effect yet, so only its writes tell what it changes.
                    if let (TableWrites::Rows(writes), None) = (writes, effect) {
                        changes.own_keys.extend(writes.iter().map(|write| write.key.clone()));
                    }
                }
            }
        }
        self.has_unseen_older_writes |= has_unseen_older_writes;
        for (table, key, delta) in effect.iter().flat_map(|it| it.list_head_deltas(&entry.commits))
        {
            if let Some(changes) = self.tables.get_mut(&table) {
                changes.head_deltas.entry(key.clone()).or_default().push(delta.clone());
            }
        }
        for (table, changes) in &mut self.tables {
            let head_effect = effect.and_then(|effect| effect.head.get(table));
            let is_replaced = matches!(head_effect, Some(TreeEffect::Replace { .. }));
            // An entry from before the upgrade has no effect at this version.
            changes.has_unlisted_unseen_rows |=
                (has_unseen_writes && is_replaced) || (has_unseen_older_writes && effect.is_none());
            changes.has_unlisted_own_rows |= is_replaced;
        }
    }
}

impl TableChanges {
    fn add_writes(&mut self, writes: &TableWrites, is_own: bool) {
        match (writes, is_own) {
            (TableWrites::Rows(writes), true) => {
                self.own_keys.extend(writes.iter().map(|write| write.key.clone()));
            }
            (TableWrites::Rows(writes), false) => {
                self.unseen_writes
                    .extend(writes.iter().map(|it| (it.key.clone(), it.delta.clone())));
            }
            (TableWrites::Bulk(_), true) => self.has_unlisted_own_rows = true,
            (TableWrites::Bulk(_), false) => self.has_unlisted_unseen_rows = true,
        }
    }

    /// Checks the rows that own commits wrote. The values that the author saw in them are unknown.
    fn find_stale_own_row(&self, reads: &TableReads, owns_all_rows: bool) -> Option<&Key> {
        let is_stale = |(key, delta): &&(Key, RowDelta)| {
            (owns_all_rows || self.own_keys.contains(key))
                && reads.scans.iter().any(|scan| may_affect_scan(scan, key, delta))
        };
        self.unseen_writes.iter().find(is_stale).map(|(key, _)| key)
    }

    /// Checks the rows that the claim's transaction found as the author had pulled them.
    fn find_stale_pulled_row(
        &self,
        nodes: &NodeStore,
        head: &Snapshot,
        table: &TableSchema,
        reads: &TableReads,
    ) -> Result<Option<&Key>> {
        for (key, deltas) in self.head_deltas.iter().filter(|it| !self.own_keys.contains(it.0)) {
            let is_candidate =
                |scan: &&Scan| deltas.iter().any(|it| may_affect_scan(scan, key, it));
            let mut candidates = reads.scans.iter().filter(is_candidate).peekable();
            if candidates.peek().is_none() {
                continue;
            }
            let current = head.get_row(nodes, table.id, key)?;
            let undo_delta = |row, delta: &RowDelta| delta.clone().invert().apply(table, key, row);
            let pulled = deltas.iter().try_fold(current.clone(), undo_delta)?;
            let is_stale = |scan: &Scan| {
                let is_changed = pulled.is_some() != current.is_some()
                    || table.columns.iter().enumerate().any(|(index, column)| {
                        let [before, after] =
                            [&pulled, &current].map(|row| Some(&row.as_ref()?[index]));
                        before != after && scan.columns.contains(&column.id)
                    });
                is_changed
                    && (reads.written_keys.contains_key(key)
                        || pulled
                            .iter()
                            .chain(&current)
                            .any(|row| scan.covers_row(table, key, row)))
            };
            if candidates.any(is_stale) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

fn may_affect_scan(scan: &Scan, key: &Key, delta: &RowDelta) -> bool {
    let is_column_read = match delta {
        RowDelta::Update(cells) => cells.iter().any(|cell| scan.columns.contains(&cell.column)),
        RowDelta::Insert(_) | RowDelta::Delete(_) => true,
    };
    is_column_read && scan.may_cover_key(key)
}
