//! Finds the changes that a resolution or a revert lists, and checks the listing against the ledger.

use anabranch_client::{CommitId, ListedWrite, NamedRow, WriteListing};
use itertools::Itertools;

use super::ledger::{
    Action, Change, ChangeId, ChangeSet, Decision, Effect, EventSet, Ledger, Status,
};
use super::schema::{KEY_OFFSET, RowKey, Snapshot, Table, Token, to_integer};

/// One side of a merge.
#[derive(Clone, Default)]
pub struct BranchState {
    pub events: EventSet,
    pub rows: Snapshot,
}

/// The events of one commit or of the uncommitted changes, with the rows before and after them.
#[derive(Clone, Default)]
pub struct Batch {
    pub events: EventSet,
    /// One pair for each merge while they were uncommitted, and then one for the commit.
    pub snapshots: Vec<Snapshot>,
    /// The events that were uncommitted during a merge, which may have stashed them in a part.
    pub merged_events: EventSet,
    /// The uncommitted changes that a resolution has discarded. The commit need not have them.
    pub dropped_changes: ChangeSet,
    /// The same as the resolution has listed them.
    pub dropped_writes: Vec<ListedWrite>,
    /// The ID of the commit, and then those of its parents, which include its stashed parts.
    pub commit_ids: Vec<CommitId>,
}

impl Batch {
    fn list_changes(&self, ledger: &Ledger) -> Vec<(ChangeId, Change)> {
        let changes = ledger.list_changes(&self.events);
        changes.filter(|(id, _)| !self.dropped_changes.contains(id)).collect()
    }
}

pub fn find_token(row: &Option<NamedRow>) -> Option<Token> {
    to_integer(&row.as_ref()?.iter().find(|(column, _)| column == "token")?.1)
}

fn to_row_key(table: &str, key: &NamedRow) -> Option<RowKey> {
    let table = Table::ALL.into_iter().find(|it| it.get_name() == table)?;
    Some((table, key.iter().map(|(_, value)| to_integer(value).unwrap() % KEY_OFFSET).collect()))
}

/// Returns the changes that `writes` name. A write of none of `commits` is one of `uncommitted`.
pub fn find_listed_changes(
    ledger: &Ledger,
    writes: &[ListedWrite],
    commits: &[Batch],
    uncommitted: &Batch,
) -> ChangeSet {
    let mut changes = ChangeSet::new();
    for write in writes {
        let commit = commits.iter().find(|it| it.commit_ids.contains(&write.commit));
        let batch = commit.unwrap_or(uncommitted);
        if batch.dropped_writes.contains(write) {
            continue;
        }
        let key = to_row_key(&write.table, &write.key);
        let rows = batch.snapshots.iter().flatten();
        let tokens = rows.filter(|(_, row)| Some(&row.key) == key.as_ref()).map(|(&it, _)| it);
        let tokens = tokens.collect_vec();
        // The write of a key has all cells of its row.
        let is_named = |change: &Change| {
            let column = match change.effect {
                Effect::Add(_) => Some("views".to_owned()),
                _ => change.get_column().map(|it| it.get_name()),
            };
            tokens.contains(&change.token) && (write.column.is_none() || write.column == column)
        };
        let mut named = batch.list_changes(ledger);
        // A migration either converts the uncommitted edits, or leaves them at their version.
        let get_version = |id: &ChangeId| ledger.events[id.0].version.unwrap_or(0);
        named.retain(|(id, it)| is_named(it) && get_version(id) <= write.schema_version.0);
        let is_part = batch.commit_ids.iter().skip(1).contains(&write.commit);
        // The events of a commit without merged ones can only be statements.
        named.retain(|(id, _)| {
            !is_part || batch.merged_events.is_empty() || batch.merged_events.contains(&id.0)
        });
        let has_parts = batch.commit_ids.len() != 2;
        let get_part = |id: &ChangeId| if has_parts { get_version(id) } else { 0 };
        changes.extend(named.into_iter().map(|(id, _)| id).max_set_by_key(get_part));
    }
    changes
}

/// Returns the changes that may be in a stashed part, while `writes` name the key of their row in the commit
/// after that part.
pub fn list_possibly_stashed_changes(
    ledger: &Ledger,
    writes: &[ListedWrite],
    commits: &[Batch],
) -> ChangeSet {
    let mut changes = ChangeSet::new();
    for write in writes.iter().filter(|it| it.column.is_none()) {
        let batch =
            commits.iter().find(|it| it.commit_ids[0] == write.commit && it.commit_ids.len() > 2);
        let Some(batch) = batch else { continue };
        let named = find_listed_changes(ledger, std::slice::from_ref(write), commits, batch);
        if named.iter().any(|id| !batch.merged_events.contains(&id.0)) {
            changes.extend(named.into_iter().filter(|id| batch.merged_events.contains(&id.0)));
        }
    }
    changes
}

pub fn format_listing(listing: &WriteListing) -> String {
    let WriteListing { discarded, kept, skipped, .. } = listing;
    let lists = [("discarded", discarded), ("kept", kept), ("skipped", skipped)];
    let lines = lists.into_iter().flat_map(|(name, writes)| {
        writes.iter().map(move |write| format!("\n      {name} {write}"))
    });
    lines.collect()
}

/// Checks that `decision` reverses nothing that `winner` has, unless `loser` had discarded it before.
/// A statement among `assignments` also settles which of the earlier writes to its cell are in effect.
pub fn check_winning_changes(
    ledger: &Ledger,
    decision: &Decision,
    [winner, loser]: [&EventSet; 2],
    assignments: &[Change],
) -> Result<(), String> {
    let is_assigned = |id: ChangeId| {
        let change = ledger.get_changes(id.0)[id.1];
        assignments
            .iter()
            .any(|it| (it.token, it.get_column()) == (change.token, change.get_column()))
    };
    let has_status = |known: &EventSet, id: ChangeId, status| {
        known.contains(&id.0) && !is_assigned(id) && ledger.get_status(id, known) == status
    };
    let is_winning = |&&id: &&ChangeId| {
        has_status(winner, id, Status::Required)
            && (!loser.contains(&id.0) || has_status(loser, id, Status::Required))
    };
    if let Some(id) = decision.discarded.iter().find(is_winning) {
        return Err(format!("property 6, discarded write of the winner: change {id:?}"));
    }
    match decision.kept.iter().find(|&&id| has_status(winner, id, Status::Discarded)) {
        Some(id) => {
            Err(format!("property 6, kept write that the winner had discarded: change {id:?}"))
        }
        None => Ok(()),
    }
}

/// Checks that `listed`, which the revert of `commits` lists, only inverts choices for their uncommitted changes.
pub fn check_inverted_choices<'a>(
    ledger: &Ledger,
    listed: &Decision,
    commits: impl Iterator<Item = &'a Batch>,
) -> Result<(), String> {
    let mut inverted = Decision::default();
    for &id in commits.flat_map(|commit| &commit.events) {
        if let Action::Resolution(Decision { discarded, kept }) = &ledger.events[id].action {
            inverted.kept.extend(discarded);
            inverted.discarded.extend(kept);
        }
    }
    let kept = listed.kept.difference(&inverted.kept);
    match kept.chain(listed.discarded.difference(&inverted.discarded)).next() {
        Some(id) => {
            Err(format!("property 6, revert of a write that no choice decided: change {id:?}"))
        }
        None => Ok(()),
    }
}

/// Returns what the revert of `commit` does in a state that has the events `known`.
/// Fails unless `skipped` has exactly those of its changes that are not in effect.
pub fn create_revert(
    ledger: &Ledger,
    commit: &Batch,
    known: &EventSet,
    skipped: &ChangeSet,
) -> Result<Decision, String> {
    let mut revert = Decision::default();
    for (id, change) in commit.list_changes(ledger) {
        // A commit has no write of a row that it both inserts and deletes.
        // It has no action either that gives a reference its former NULL.
        let cells = commit.snapshots.iter().rev().take(2).map(|rows| {
            rows.get(&change.token).zip(change.get_column()).map(|(row, column)| row.cells[&column])
        });
        let is_unchanged = matches!(change.effect, Effect::SetNull(_)) && cells.eq([Some(None); 2]);
        let is_recorded = !ledger.events[id.0].is_optional
            && !is_unchanged
            && commit.snapshots.iter().rev().take(2).any(|rows| rows.contains_key(&change.token));
        match (ledger.get_status(id, known), skipped.contains(&id)) {
            (Status::Required, true) => {
                return Err(format!("property 6, skipped write that is in effect: change {id:?}"));
            }
            (Status::Discarded, false) if is_recorded => {
                return Err(format!("property 6, skipped write that is not listed: change {id:?}"));
            }
            (Status::Discarded, _) | (_, true) => {}
            _ => _ = revert.discarded.insert(id),
        }
    }
    for &id in &commit.events {
        if let Action::Revert(Decision { discarded, kept }) = &ledger.events[id].action {
            revert.kept.extend(discarded);
            revert.discarded.extend(kept);
        }
    }
    Ok(revert)
}
