//! What the users did, and what they may therefore rely on. It knows nothing of how merges work.

use std::collections::{BTreeMap, BTreeSet};

use super::schema::{Contents, WriteId};

/// Each increment adds its own power of 4, so a total shows how often each one counts.
pub const MAX_INCREMENT_COUNT: u32 = 30;

/// The writes of `resolve --sql` have IDs from this one on.
pub const FIRST_STATEMENT_ID: WriteId = 1002;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    Insert,
    Delete,
    /// Sets this column to [`Write::value`].
    Set(&'static str),
    /// Adds 4 to this power to `views`.
    Increment(u32),
}

#[derive(Debug)]
pub struct Write {
    pub row: String,
    pub effect: Effect,
    /// The write's ID, unless a statement of `resolve --sql` repeats the value of a side.
    pub value: Option<i64>,
    /// The writes that its clone had.
    pub seen: BTreeSet<WriteId>,
    pub version: u32,
    /// The newest version to which a migration may have converted it while it was uncommitted.
    pub newest_version: u32,
    /// Whether it deletes a row that only an uncommitted insert made, so that neither is committed.
    pub cancels_insert: bool,
}

impl Write {
    pub fn get_column(&self) -> Option<&'static str> {
        match self.effect {
            Effect::Set(column) => Some(column),
            Effect::Increment(_) => Some("views"),
            Effect::Insert | Effect::Delete => None,
        }
    }
}

#[derive(Default)]
pub struct Ledger {
    pub writes: BTreeMap<WriteId, Write>,
    /// The writes that lost a resolution, or that a migration was meant to remove.
    pub overruled: BTreeSet<WriteId>,
    /// The latter.
    pub dropped: BTreeSet<WriteId>,
    /// The transactions that a user reverted or reset, or was told to repeat.
    pub withdrawn: BTreeSet<WriteId>,
    /// The reverted writes whose revert lost a resolution. They count again, without their receipts.
    pub restored: BTreeSet<WriteId>,
    /// The deletes of issues that also deleted a row of `notes`. No foreign key relates the two
    /// rows, so a resolution that restores the issue does not restore its note.
    pub note_deletions: BTreeSet<WriteId>,
    /// Those of them that do not delete that row, because their commit inserts it again or a choice has restored it.
    pub replaced_notes: BTreeSet<WriteId>,
    /// The updates of a row of `notes`. A conflict of another table does not concern them.
    pub note_updates: BTreeSet<WriteId>,
    /// Those of them that found no such row, and inserted it.
    pub note_inserts: BTreeSet<WriteId>,
    /// The deletes of issues that had a title.
    pub titled_deletes: BTreeSet<WriteId>,
    /// The inserts of issues whose key is derived from their name and their absent title. No issue
    /// with a title has that key.
    pub untitled_inserts: BTreeSet<WriteId>,
    /// The inserts of issues, each with its value of `views`.
    pub inserted_views: BTreeMap<WriteId, i64>,
    /// The claims that failed.
    pub refused: BTreeSet<WriteId>,
}

/// Returns whether `row` is `parent` or one of its comments.
pub fn is_within(row: &str, parent: &str) -> bool {
    row.strip_prefix(parent).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Ledger {
    /// Records each `uncommitted` insert that restores the row of `head` that a delete has removed. The two
    /// are no write.
    pub fn record_replacements(&mut self, head: &Contents, uncommitted: &BTreeSet<WriteId>) {
        for (&id, &views) in self.inserted_views.iter().filter(|it| uncommitted.contains(it.0)) {
            let row = &self.writes[&id].row;
            let is_identical = |cells: &BTreeMap<String, i64>| {
                cells["views"] == views
                    && cells.keys().all(|it| it == "views" || head.has_notes && it == "note")
            };
            let is_delete = |id: &&WriteId| {
                self.writes[id].effect == Effect::Delete && self.writes[id].row == *row
            };
            if head.rows.get(row).is_some_and(is_identical) {
                self.overruled.extend(uncommitted.range(..id).filter(is_delete).chain([&id]));
            }
        }
    }

    /// Checks the `contents` of the remote, which has acknowledged the writes `acknowledged`.
    pub fn check_contents(
        &self,
        contents: &Contents,
        acknowledged: &BTreeSet<WriteId>,
    ) -> Result<(), String> {
        for (id, write) in &self.writes {
            let fail =
                |problem: &str| Err(format!("{problem}: write {id}, {write:?}, in {contents:?}"));
            let is_present = contents.receipts.contains(id);
            if !is_present && acknowledged.contains(id) && !self.withdrawn.contains(id) {
                return fail("lost transaction");
            }
            if is_present && self.refused.contains(id) {
                return fail("applied a failed claim");
            }
            let limit = i64::from(is_present || self.withdrawn.contains(id));
            if count_increments(write, contents).is_some_and(|count| count > limit) {
                return fail("repeated increment");
            }
            if is_present
                && !self.is_excused(*id, contents)
                && !self.is_visible_or_replaced(*id, contents)
            {
                return fail(if write.effect == Effect::Delete {
                    "lost delete"
                } else {
                    "lost write"
                });
            }
            if !is_present && !self.restored.contains(id) && self.is_visible(*id, contents) {
                return fail("visible write of an absent transaction");
            }
            if is_present && self.has_changed_reinserted_row(*id, contents) {
                return fail("update of a deleted row");
            }
        }
        Ok(())
    }

    /// Returns whether `contents` has the value or the new row of the write `id`. If several writes have
    /// that value, it belongs to the last one in effect.
    pub fn is_visible(&self, id: WriteId, contents: &Contents) -> bool {
        let write = &self.writes[&id];
        let Some(cells) = contents.rows.get(&write.row) else { return false };
        match write.effect {
            Effect::Set(column) => {
                let is_present = |id: &WriteId| contents.receipts.contains(id);
                let is_in_effect = |other: &WriteId| {
                    is_present(other) && !(is_present(&id) && self.overruled.contains(other))
                };
                let mut equal = self.writes.iter().filter(|(_, it)| {
                    (&it.row, it.effect, it.value) == (&write.row, write.effect, write.value)
                });
                write.value.is_some()
                    && cells.get(column) == write.value.as_ref()
                    && equal.rfind(|(id, _)| is_in_effect(id)).is_none_or(|(last, _)| *last == id)
            }
            Effect::Increment(_) => count_increments(write, contents) != Some(0),
            // A new row has the ID of its insert in its name.
            Effect::Insert => write.row.ends_with(&id.to_string()),
            Effect::Delete => false,
        }
    }

    fn is_excused(&self, id: WriteId, contents: &Contents) -> bool {
        let write = &self.writes[&id];
        let mut deletes =
            self.note_deletions.intersection(&contents.receipts).map(|id| &self.writes[id]);
        let is_deleted_note = write.effect == Effect::Set("note")
            && deletes.any(|delete| delete.row == write.row && delete.seen.contains(&id));
        // A statement that repeats a value changes nothing in a row that a migration drops with that value.
        let is_dropped = write.value.is_some_and(|it| self.dropped.contains(&it));
        self.overruled.contains(&id)
            || self.withdrawn.contains(&id)
            || is_deleted_note
            || is_dropped
    }

    /// Returns whether the update `id` is visible although a concurrent delete of its row stands.
    fn has_changed_reinserted_row(&self, id: WriteId, contents: &Contents) -> bool {
        let write = &self.writes[&id];
        let is_concurrent_delete = |other_id: &WriteId| {
            let other = &self.writes[other_id];
            (other.effect, &other.row) == (Effect::Delete, &write.row)
                && !other.cancels_insert
                && !self.has_newer_row(other, &write.row, contents)
                && !(self.is_excused(*other_id, contents)
                    || self.has_other_key(*other_id, contents)
                    || write.effect == Effect::Set("note")
                        && self.replaced_notes.contains(other_id)
                    || other.seen.contains(&id)
                    || write.seen.contains(other_id))
        };
        write.get_column().is_some()
            && !self.note_inserts.contains(&id)
            && self.is_visible(id, contents)
            && contents.receipts.iter().any(is_concurrent_delete)
    }

    /// Returns whether the delete `id` concerned another issue of the same name than `contents` has. One
    /// of the two was inserted again without a title, and the other has a title in its key.
    fn has_other_key(&self, id: WriteId, contents: &Contents) -> bool {
        let delete = &self.writes[&id];
        let has_same_name = |id: &&WriteId| self.writes[id].row == delete.row;
        let visible = self.writes.keys().filter(has_same_name);
        let visible = visible.filter(|&&id| self.is_visible(id, contents));
        let mut inserts =
            self.untitled_inserts.intersection(&contents.receipts).filter(has_same_name);
        inserts.any(|insert| {
            let follows_insert = |id| self.writes[id].seen.contains(insert);
            match delete.seen.contains(insert) {
                true => {
                    self.overruled.contains(insert)
                        && contents.rows[&delete.row].contains_key("title")
                        && !visible.clone().any(follows_insert)
                }
                false => self.titled_deletes.contains(&id) && visible.clone().all(follows_insert),
            }
        })
    }

    /// Returns whether `contents` has an insert of `row` that the rules merge with the concurrent `delete`.
    fn has_newer_row(&self, delete: &Write, row: &str, contents: &Contents) -> bool {
        contents.receipts.difference(&delete.seen).map(|id| &self.writes[id]).any(|insert| {
            let mut seen = insert.seen.iter().filter_map(|id| self.writes.get(id));
            // A late delete merges with a delete of the same row, whose key can be in use again.
            let follows_delete = insert.newest_version > delete.version
                && seen.any(|it| it.effect == Effect::Delete && it.row == row);
            insert.effect == Effect::Insert
                && insert.row == row
                && (delete.cancels_insert || follows_delete)
        })
    }

    fn is_visible_or_replaced(&self, id: WriteId, contents: &Contents) -> bool {
        let write = &self.writes[&id];
        let mut later = self.writes.iter().filter(|(other_id, other)| {
            (contents.receipts.contains(other_id) || self.restored.contains(other_id))
                && other.seen.contains(&id)
        });
        let overwrites =
            |(_, other): (_, &Write)| other.row == write.row && other.effect == write.effect;
        let is_reinserted = |delete: &Write| self.has_newer_row(delete, &write.row, contents);
        let removes_row = |(&other_id, other): (&WriteId, &Write)| {
            is_within(&write.row, &other.row)
                && match other.effect {
                    Effect::Delete => {
                        !contents.rows.contains_key(&write.row)
                            || is_reinserted(other)
                            || other.row == write.row && self.has_other_key(other_id, contents)
                    }
                    // Its author found the row deleted.
                    Effect::Insert => true,
                    Effect::Set(_) | Effect::Increment(_) => false,
                }
        };
        // A statement that repeats a value changes nothing for the author of a newer version who had it.
        let is_repetition = |it: &(&WriteId, &Write)| {
            id >= FIRST_STATEMENT_ID
                && contents.receipts.contains(it.0)
                && it.1.newest_version > write.version
                && write.value.is_none_or(|value| it.1.seen.contains(&value))
        };
        if later.clone().chain(self.writes.iter().filter(is_repetition)).any(removes_row) {
            return true;
        }
        let Some(cells) = contents.rows.get(&write.row) else {
            return write.effect == Effect::Delete
                || write.value.is_some_and(|it| contents.orphaned_notes.contains(&it))
                || later.any(overwrites);
        };
        let is_losing_delete = |id: &WriteId| {
            let other = &self.writes[id];
            (other.effect, &other.row) == (Effect::Delete, &write.row)
                && self.overruled.contains(id)
        };
        match write.effect {
            Effect::Insert => true,
            // It cancelled an uncommitted reinsert, and the delete of the former row has lost.
            Effect::Delete if write.cancels_insert && write.seen.iter().any(is_losing_delete) => {
                true
            }
            // It cancelled an uncommitted insert or had another key, and another clone has inserted the row.
            Effect::Delete => is_reinserted(write) || self.has_other_key(id, contents),
            Effect::Increment(_) => count_increments(write, contents) == Some(1),
            Effect::Set(column) => {
                let value = cells.get(column).copied();
                let mut overwriting = later.filter(|it| overwrites(*it)).map(|(_, it)| it.value);
                let wins_by_rule = column == "priority" && value > write.value;
                // A value that this write had replaced must not return, unless a later write repeats it.
                let is_new = value.is_some_and(|value| !write.seen.contains(&value));
                value == write.value
                    || is_new && wins_by_rule
                    || overwriting.any(|other| is_new || other == value)
            }
        }
    }
}

fn count_increments(write: &Write, contents: &Contents) -> Option<i64> {
    let Effect::Increment(exponent) = write.effect else { return None };
    Some(contents.rows.get(&write.row)?["views"] >> (2 * exponent) & 3)
}
