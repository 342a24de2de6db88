//! Fits the start of the feed to a clone that has some of its commits already.
//!
//! A clone has commits beyond its last pull after a push, a claim or a merge. The feed omits those. The remote's values
//! in the lines before them lack their writes, so those lines are adjusted until they lead from the clone's rows to the
//! remote's. See `journal/decisions/start-of-the-feed.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, Entry, RowDelta};
use anabranch_protocol::{Cursor, FeedCommit, FeedRequest};
use anabranch_table::{RowId, Schema, TableSchema};
use anabranch_tree::Direction;
use serde::{Deserialize, Serialize};

use super::watcher::{Changes, FeedSource};
use crate::storage::Workspace;
use crate::{Error, Result};

/// The most rows that are adjusted. Their changes stay in memory until their lines are read.
const MAX_ROW_COUNT: usize = 100_000;

/// Replaces the changes of rows in one line. `None` removes a change.
pub(super) type Replacements = BTreeMap<RowId, Option<RowDelta>>;

/// The start of a commit's ID, which keeps a cursor short.
pub(super) type ShortId = [u8; 8];

pub(super) fn shorten_id(id: CommitId) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}

/// How the feed of a clone differs from the remote's. Cursors contain its encoding, and do not expire.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overlap {
    /// The commits that the clone has, and that the remote has acknowledged after its last pull.
    pub known_commits: BTreeSet<ShortId>,
    /// For the lines of the other commits.
    pub replacements: BTreeMap<ShortId, Replacements>,
}

/// A row that differs between the remote and the reader's copy at some line.
#[derive(Default)]
struct DivergentRow {
    /// Leads from the remote's row to that of the copy.
    difference: Option<RowDelta>,
    /// The last line that lists the row, and its change there.
    last_change: Option<(ShortId, Option<RowDelta>)>,
}

/// Compares the commits after the last pull of `workspace` with those of the remote.
pub(super) fn find_overlap(workspace: &Workspace, source: &Arc<FeedSource>) -> Result<Overlap> {
    let (published, head) = (workspace.state.branch.published, workspace.get_head());
    let read_entries = || {
        let indexes = published.index + 1..=u64::MAX;
        head.read_entries(workspace.stores.get_nodes(), indexes, Direction::Forward)
    };
    // The index of the entry that has each commit.
    let mut local_commits = HashMap::new();
    for entry in read_entries()? {
        let entry = entry?;
        local_commits.extend(entry.commits.iter().map(|it| (it.commit.id(), entry.get_index())));
    }
    let mut overlap = Overlap::default();
    if local_commits.is_empty() {
        return Ok(overlap);
    }

    // The remote merges an entry as a whole, so the last known commit affects the lines of its whole entry.
    let (mut end_index, mut local_end_index, mut first_other_index) = (0, 0, u64::MAX);
    visit_commits(source, published.into(), |commit, _| {
        let index = commit.info.cursor.entry.index;
        match local_commits.remove(&commit.info.id) {
            Some(local_index) => {
                overlap.known_commits.insert(shorten_id(commit.info.id));
                (end_index, local_end_index) = (index, local_end_index.max(local_index));
            }
            None => first_other_index = first_other_index.min(index),
        }
        Ok(!local_commits.is_empty() || (index == end_index && first_other_index > end_index))
    })?;
    if first_other_index > end_index {
        return Ok(overlap);
    }

    let schema = workspace.get_history().get_schema(head, head.get_version())?;
    let mut adjuster = Adjuster { schema: &schema, rows: BTreeMap::new(), lines: BTreeMap::new() };
    let (mut has_commits, table_name) = (false, source.get_table_name());
    for entry in read_entries()?.take((local_end_index - published.index) as usize) {
        let entry = entry?;
        // No entry records how the earlier commits have changed the rows of a later version.
        if has_commits && !entry.upgrades.is_empty() {
            return Err(create_refusal("precede a migration"));
        }
        has_commits |= !entry.commits.is_empty();
        adjuster.add_local_entry(&entry, table_name)?;
    }
    let mut last_line = None;
    visit_commits(source, published.into(), |commit, line_schema| {
        let (id, index) = (shorten_id(commit.info.id), commit.info.cursor.entry.index);
        // A reader takes the rows again when the version changes.
        if index <= end_index && line_schema.version == schema.version {
            let line = (!overlap.known_commits.contains(&id)).then_some(id);
            let mut changes = Changes::new(source, line_schema, commit, Replacements::new());
            while let Some((row, change)) = changes.read_delta()? {
                adjuster.add_remote_change(row, change, line)?;
            }
            last_line = line.or(last_line);
        }
        Ok(index <= end_index)
    })?;
    overlap.replacements = adjuster.finish(last_line)?;
    Ok(overlap)
}

/// Calls `visit` for each commit after `cursor` that the remote has now, until it returns false.
fn visit_commits(
    source: &FeedSource,
    mut cursor: Cursor,
    mut visit: impl FnMut(FeedCommit, &Arc<Schema>) -> Result<bool>,
) -> Result<()> {
    let (mut schema, mut known_version) = (Arc::default(), None);
    loop {
        let request = FeedRequest { cursor: Some(cursor), known_version, ..FeedRequest::default() };
        let page = source.read_page(request)?;
        // Only an empty page is known to be current.
        if page.is_at_end && page.commits.is_empty() {
            return Ok(());
        }
        (schema, cursor) = (page.schema.unwrap_or(schema), page.cursor);
        known_version = Some(schema.version);
        for commit in page.commits {
            if !visit(commit, &schema)? {
                return Ok(());
            }
        }
    }
}

fn create_refusal(cause: &str) -> Error {
    Error::refuse_with_hint(
        ErrorCode::Limit,
        format!(
            "the feed cannot start from this clone's rows, because it has commits that follow \
             unpulled ones on the remote and {cause}"
        ),
        "run `anabranch pull`, read the rows again, and repeat the command",
    )
}

/// Follows the difference between the remote's rows and the reader's copy from line to line.
struct Adjuster<'a> {
    schema: &'a Schema,
    rows: BTreeMap<RowId, DivergentRow>,
    lines: BTreeMap<ShortId, Replacements>,
}

impl Adjuster<'_> {
    fn add_local_entry(&mut self, entry: &Entry, table_name: Option<&str>) -> Result<()> {
        let watched_table = table_name.map(|name| self.schema.find_table(name).map(|it| it.id));
        let is_watched = |table| watched_table.is_none_or(|id| id == Some(table));
        let changes = entry.list_row_changes(self.schema.version, is_watched);
        for (row, change) in changes.ok_or_else(|| create_refusal("have a bulk write"))? {
            let table = self.schema.require_table(row.table)?;
            let state = self.track_row(&row)?;
            state.difference = compose_deltas(table, &row, state.difference.take(), Some(change))?;
        }
        Ok(())
    }

    /// `line` is the commit that lists `change`, or `None` if the feed omits it.
    fn add_remote_change(
        &mut self,
        row: RowId,
        change: RowDelta,
        line: Option<ShortId>,
    ) -> Result<()> {
        if line.is_some() && !self.rows.contains_key(&row) {
            return Ok(());
        }
        let (table, state) = (self.schema.require_table(row.table)?, self.track_row(&row)?);
        // A line keeps the cells in which the copy equals the remote.
        let (listed, withheld) = match (line, &state.difference, change) {
            (Some(_), None, change) => (Some(change), None),
            (Some(_), Some(RowDelta::Update(divergent)), RowDelta::Update(cells)) => {
                let (withheld, listed): (Vec<_>, _) = (cells.into_iter())
                    .partition(|cell| divergent.iter().any(|it| it.column == cell.column));
                (create_update(listed), create_update(withheld))
            }
            (_, _, change) => (None, Some(change)),
        };
        let is_adjusted = withheld.is_some();
        let undo = withheld.map(RowDelta::invert);
        state.difference = compose_deltas(table, &row, undo, state.difference.take())?;
        if let Some(line) = line {
            state.last_change = Some((line, listed.clone()));
            if is_adjusted {
                self.lines.entry(line).or_default().insert(row, listed);
            }
        }
        Ok(())
    }

    fn track_row(&mut self, row: &RowId) -> Result<&mut DivergentRow> {
        if self.rows.len() >= MAX_ROW_COUNT && !self.rows.contains_key(row) {
            return Err(create_refusal(&format!("change more than {MAX_ROW_COUNT} rows")));
        }
        Ok(self.rows.entry(row.clone()).or_default())
    }

    /// Adds what still differs in a row to the last line that lists it, or else to `last_line`.
    fn finish(mut self, last_line: Option<ShortId>) -> Result<BTreeMap<ShortId, Replacements>> {
        for (row, DivergentRow { difference, last_change }) in self.rows {
            let last_change = last_change.or(last_line.map(|line| (line, None)));
            if let (Some(difference), Some((line, listed))) = (difference, last_change) {
                let table = self.schema.require_table(row.table)?;
                let change = compose_deltas(table, &row, listed, Some(difference.invert()))?;
                self.lines.entry(line).or_default().insert(row, change);
            }
        }
        Ok(self.lines)
    }
}

fn create_update(cells: Vec<anabranch_history::CellChange>) -> Option<RowDelta> {
    (!cells.is_empty()).then_some(RowDelta::Update(cells))
}

/// Returns the net change of `first` and then `second`.
fn compose_deltas(
    table: &TableSchema,
    row: &RowId,
    first: Option<RowDelta>,
    second: Option<RowDelta>,
) -> Result<Option<RowDelta>> {
    let (first, second) = match (first, second) {
        (Some(RowDelta::Update(mut cells)), Some(RowDelta::Update(later_cells))) => {
            for later in later_cells {
                match cells.iter_mut().find(|cell| cell.column == later.column) {
                    Some(cell) => cell.after = later.after,
                    None => cells.push(later),
                }
            }
            cells.retain(|cell| cell.before != cell.after);
            cells.sort_by_key(|cell| table.columns.iter().position(|it| it.id == cell.column));
            return Ok(create_update(cells));
        }
        (Some(first), Some(second)) => (first, second),
        (first, second) => return Ok(first.or(second)),
    };
    let middle = match (&first, &second) {
        (RowDelta::Insert(bytes), _) | (_, RowDelta::Delete(bytes)) => {
            Some(table.decode_row(&row.key, bytes)?)
        }
        _ => None,
    };
    let before = first.invert().apply(table, &row.key, middle.clone())?;
    let after = second.apply(table, &row.key, middle)?;
    Ok(RowDelta::compute(table, before.as_ref(), after.as_ref()))
}
