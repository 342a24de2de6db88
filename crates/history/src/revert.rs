//! Finds the amendments that revert a commit.

mod moved_cells;
mod references;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_sql::ReadColumns;
use anabranch_table::{Key, RowChange, RowId, SchemaVersion, TableId, TableSchema};
use anabranch_tree::{Edit, persist_trees};
use itertools::{Itertools, iproduct};

use crate::changeset::{edit_rows, read_row};
use crate::history::get_table;
use crate::merge::{
    AmendedWrite, DecodedWrite, WriteReader, WriteStatus, compute_copy_identity,
    list_amended_writes, visit_entries,
};
use crate::stamp::Stamp;
use crate::timeline::{SkippedCopies, TimelineReader};
use crate::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitKind, Conflict, ConflictKind,
    History, Result, RowDelta, RowWrite, TableWrites, Timeline, WriteKind,
};

impl History {
    /// Returns the amendments with which a commit that descends from all of `branch` undoes
    /// `commits`: one user's commit, after its stashed changes.
    pub fn list_reverting_amendments(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        commits: &[Commit],
    ) -> Result<Result<Vec<Amendment>, Conflict>> {
        let reader = TimelineReader::new(self, branch, timeline);
        let mut inverted = invert_commits(commits);
        let later = list_later_commits(&reader, commits)?;
        let writes = WriteReader { history: self, branch, reader: &reader };
        if let Some(conflict) = moved_cells::find_copy_of_retracted_write(writes, commits, &later)?
        {
            return Ok(Err(conflict));
        }
        if let Some(conflict) = moved_cells::find_value_kept_by_resolution(writes, commits, &later)?
        {
            return Ok(Err(conflict));
        }
        let automatic = Vec::from_iter(later.iter().filter(|it| is_automatic(it)).cloned());
        for resolving in automatic.iter().filter(|it| !commits.contains(it)) {
            inverted.extend(retract_provisional_writes(self, branch, resolving, commits)?);
        }
        inverted.extend(retract_repeated_cascades(writes, commits, &later)?);
        match retract_copies(self, branch, &automatic, commits)? {
            Ok(retractions) => inverted.extend(retractions),
            Err(conflict) => return Ok(Err(conflict)),
        }
        let select_unsettled = |repeats_retractions| -> Result<_> {
            let mut selected = inverted.clone();
            for amendment in &mut selected {
                remove_settled_writes(writes, commits, &later, amendment, repeats_retractions)?;
            }
            selected.retain(|amendment| !amendment.writes.tables.is_empty());
            Ok(selected)
        };
        let amendments = select_unsettled(false)?;
        for amendment in &amendments {
            if let Some(conflict) =
                references::find_redirected_reference(writes, amendment, commits)?
            {
                return Ok(Err(conflict));
            }
            if let Some(conflict) = references::find_redirected_child(writes, amendment)? {
                return Ok(Err(conflict));
            }
        }
        let others = later.iter().filter(|it| !commits.contains(it));
        let rekeyed_tables: BTreeSet<_> = others.flat_map(list_rekeyed_tables).collect();
        for amendment in &amendments {
            if let Some(conflict) = find_copied_update(writes, amendment, commits, &rekeyed_tables)?
            {
                return Ok(Err(conflict));
            }
            if let Some(conflict) = find_repeated_delete(writes, amendment, &amendments)? {
                return Ok(Err(conflict));
            }
        }
        // A later resolution can restore what an earlier one has retracted, unless a revert follows that.
        let resolved = later.iter().filter(|it| is_resolution(it)).flat_map(|it| &it.amendments);
        let mut targets = resolved.map(|amendment| amendment.target);
        let has_lost = targets.any(|id| commits.iter().any(|commit| commit.id() == id));
        let mut selected = if has_lost { select_unsettled(true)? } else { amendments };
        for amendment in inverted.iter().filter(|it| it.kind == AmendmentKind::Restore) {
            selected.extend(invert_repeated_retractions(writes, commits, amendment)?);
        }
        Ok(Ok(selected))
    }
}

/// Returns the tables in which `commit` updates a primary key.
fn list_rekeyed_tables(commit: &Commit) -> impl Iterator<Item = TableId> {
    let tables = commit.changesets.iter().flat_map(|changeset| &changeset.tables);
    let is_rekeying = |writes: &TableWrites| match writes {
        TableWrites::Rows(writes) => writes.iter().any(|it| it.kind.is_key_update()),
        TableWrites::Bulk(write) => {
            writes.has_former_keys() || write.read_columns.contains(&ReadColumns::LEGACY_FORMER_KEY)
        }
    };
    tables.filter(move |(_, writes)| is_rekeying(writes)).map(|(table, _)| *table)
}

/// Returns a conflict if `amendment` names an update of a row whose key a commit other than `reverted`
/// has since updated. The new key has a copy of the row's cells, which no amendment changes.
fn find_copied_update(
    writes: WriteReader,
    Amendment { target, writes: changeset, .. }: &Amendment,
    reverted: &[Commit],
    rekeyed_tables: &BTreeSet<TableId>,
) -> Result<Option<Conflict>> {
    let WriteReader { history, branch, reader } = writes;
    let Some(target) = reader.find_commit_near(target, u64::MAX)? else { return Ok(None) };
    let is_move = |write: &DecodedWrite| {
        write.get_inserted_row().is_none()
            && write.write.kind.is_key_update()
            && write.stamp.descends_from(&target)
            && reverted.iter().all(|commit| commit.id() != write.stamp.id)
    };
    let schema = history.get_schema(branch, changeset.version)?;
    for (id, amended) in changeset.tables.iter().filter(|(id, _)| rekeyed_tables.contains(id)) {
        for item in amended.list_deltas(history.get_nodes(), get_table(&schema, *id)?) {
            let (key, RowDelta::Update(_)) = item? else { continue };
            for version in (changeset.version.0..=branch.get_version().0).map(SchemaVersion) {
                let record = history.get_record(branch, version)?;
                let keeps_keys =
                    version == changeset.version || record.lineage_map.is_identity(*id);
                let Some(table) = record.schema.get_table(*id).filter(|_| keeps_keys) else {
                    break;
                };
                let (live, _) =
                    writes.list_live(version, table, &key, target.position, |_| true)?;
                // A later insert or delete of that key concerns another row.
                let mut replacements = live.iter().filter(|it| !it.is_update() || is_move(it));
                match replacements.find(|it| it.stamp.descends_from(&target)) {
                    Some(write) if is_move(write) => {
                        return Ok(Some(create_move_conflict(version, table, key)));
                    }
                    Some(_) => break,
                    None => {}
                }
            }
        }
    }
    Ok(None)
}

/// Returns a conflict if `amendment`, one of `amendments`, retracts the delete of a row whose key was then
/// inserted and deleted again, and that insert is undone. The second delete would remove this row.
fn find_repeated_delete(
    writes: WriteReader,
    Amendment { target, kind, writes: changeset }: &Amendment,
    amendments: &[Amendment],
) -> Result<Option<Conflict>> {
    let WriteReader { history, branch, reader } = writes;
    let target = reader.find_commit_near(target, u64::MAX)?;
    let Some(target) = target.filter(|_| *kind == AmendmentKind::Retract) else { return Ok(None) };
    let (schema, position) = (history.get_schema(branch, changeset.version)?, target.position + 1);
    for (id, amended) in &changeset.tables {
        if reader.find_first_delete(*id, position, &SkippedCopies::None)?.is_none() {
            continue;
        }
        for item in amended.list_deltas(history.get_nodes(), get_table(&schema, *id)?) {
            let (key, RowDelta::Delete(_)) = item? else { continue };
            let table = get_table(&schema, *id)?;
            let mut earlier =
                list_amended_writes(reader, changeset.version, table, &key, position)?;
            earlier.retain(|write| write.target.id == target.id);
            let is_repeated = |write: &DecodedWrite| {
                write.is_counted_delete()
                    && !write.write.kind.is_resolution()
                    && write.stamp.descends_from(&target)
                    && !earlier.iter().any(|it| it.is_stale_for(write))
                    && amendments.iter().all(|it| it.target != write.stamp.id)
            };
            for version in (changeset.version.0..=branch.get_version().0).map(SchemaVersion) {
                let record = history.get_record(branch, version)?;
                let keeps_keys =
                    version == changeset.version || record.lineage_map.is_identity(*id);
                let Some(table) = record.schema.get_table(*id).filter(|_| keeps_keys) else {
                    break;
                };
                let (live, _) =
                    writes.list_live_with_newest_values(version, table, &key, position)?;
                let Some(next) =
                    live.iter().find(|it| !it.is_update() && it.stamp.descends_from(&target))
                else {
                    continue;
                };
                if is_repeated(next) {
                    let message = format!(
                        "the key {} of {} was inserted and deleted again",
                        table.format_key(&key),
                        table.name
                    );
                    let conflict = create_move_conflict(version, table, key);
                    return Ok(Some(Conflict {
                        kind: ConflictKind::Existence,
                        message,
                        ..conflict
                    }));
                }
                break;
            }
        }
    }
    Ok(None)
}

fn create_move_conflict(version: SchemaVersion, table: &TableSchema, key: Key) -> Conflict {
    let message = format!(
        "row {} of {} was edited and then given another key",
        table.format_key(&key),
        table.name
    );
    let (kind, rows) = (ConflictKind::Moved, vec![RowId { table: table.id, key }]);
    Conflict {
        version,
        kind,
        rows,
        columns: Vec::new(),
        message,
        consequences: Vec::new(),
        causes: Vec::new(),
    }
}

/// Returns the amendments with which a descendant undoes everything that `commits` did.
fn invert_commits(commits: &[Commit]) -> Vec<Amendment> {
    let ids: HashSet<_> = commits.iter().map(Commit::id).collect();
    let mut undoing = Vec::new();
    // A stashed separating commit can move other commits' rows, so it stays.
    for commit in commits.iter().filter(|it| it.kind != CommitKind::Stashed || !it.moves_rows()) {
        let retract = |writes| Amendment::new(commit.id(), AmendmentKind::Retract, writes);
        undoing.extend(commit.changesets.iter().map(retract));
        for amendment in commit.amendments.iter().filter(|it| !ids.contains(&it.target)) {
            let kind = match amendment.kind {
                AmendmentKind::Retract => AmendmentKind::Restore,
                AmendmentKind::Restore => AmendmentKind::Retract,
                AmendmentKind::Confirm => continue,
            };
            // One of `commits` can have undone an earlier one already.
            match undoing.iter().position(|undo| undo == amendment) {
                Some(index) => drop(undoing.remove(index)),
                None => undoing.push(Amendment { kind, ..amendment.clone() }),
            }
        }
    }
    undoing
}

/// Removes the writes that already have the status that `amendment` gives them. `later` has the
/// amendments that can have done so. With `repeats_retractions`, those that only resolutions have
/// retracted stay. Reverting the revert does not restore them.
fn remove_settled_writes(
    WriteReader { history, reader, .. }: WriteReader,
    reverted: &[Commit],
    later: &[Commit],
    amendment: &mut Amendment,
    repeats_retractions: bool,
) -> Result<()> {
    let Amendment { target, kind, writes: Changeset { version, tables } } = amendment;
    let Some(target) = reader.find_commit_near(target, u64::MAX)? else { return Ok(()) };
    let (nodes, schema) = (history.get_nodes(), history.get_schema(reader.branch, *version)?);
    let status =
        if *kind == AmendmentKind::Retract { WriteStatus::Retracted } else { WriteStatus::Live };
    // A resolution of uncommitted changes is reverted with their commit, so it settles nothing, and its
    // revert must not undo a revert of the writes that lost.
    let stashed = later.iter().filter(|it| it.kind == CommitKind::Stashed && !it.moves_rows());
    let stashed_ids: HashSet<_> = stashed.map(Commit::id).collect();
    let is_reverted = |stamp: &Stamp| reverted.iter().any(|commit| commit.id() == stamp.id);
    let resolutions = later.iter().filter(|it| repeats_retractions && is_resolution(it));
    let resolution_ids: HashSet<_> = resolutions.map(Commit::id).collect();
    let is_earlier = |stamp: &Stamp, write: &AmendedWrite| {
        !is_reverted(stamp)
            && write.list_commits().any(|it| is_reverted(it) && it.descends_from(stamp))
    };
    let is_settled = |write: &AmendedWrite| {
        let mut retractions = write.list_retractions().into_iter();
        match (write.get_status(), status) {
            (WriteStatus::Retracted, WriteStatus::Retracted) => retractions.any(|it| {
                is_reverted(it)
                    || !(stashed_ids.contains(&it.id) || resolution_ids.contains(&it.id))
            }),
            (WriteStatus::Retracted, _)
                if write.get_status_in_view(|it| is_earlier(it, write))
                    == WriteStatus::Retracted =>
            {
                true
            }
            (WriteStatus::Retracted, _) => {
                write.list_commits().any(|it| stashed_ids.contains(&it.id) && is_reverted(it))
                    && retractions.any(|it| !is_reverted(it) && !stashed_ids.contains(&it.id))
            }
            (current, _) => current == status,
        }
    };
    for (table, writes) in tables.iter_mut() {
        let table = get_table(&schema, *table)?;
        let remove_settled = |key: &Key, mut delta: RowDelta| -> Result<Option<RowDelta>> {
            let mut settled = list_amended_writes(reader, *version, table, key, target.position)?;
            if status == WriteStatus::Retracted {
                settled = settled.into_iter().map(AmendedWrite::remove_cancelled_reverts).collect();
            }
            settled.retain(|it| it.target.id == target.id && is_settled(it));
            if let RowDelta::Update(cells) = &mut delta {
                cells.retain(|cell| !settled.iter().any(|it| it.is_writing(cell.column)));
                settled.retain(|_| cells.is_empty());
            }
            Ok(settled.is_empty().then_some(delta))
        };
        match writes {
            TableWrites::Rows(writes) => {
                for write in std::mem::take(writes) {
                    let delta = remove_settled(&write.key, write.delta.clone())?;
                    writes.extend(delta.map(|delta| RowWrite { delta, ..write }));
                }
            }
            TableWrites::Bulk(write) => {
                // The amendments that this one inverts settle nothing.
                let mut others = Vec::new();
                visit_entries(nodes, reader.branch, target.position, |entry| {
                    for commit in entry.commits.iter().map(|accepted| &accepted.commit) {
                        let is_selected = |it: &&Amendment| {
                            (it.target, it.writes.version) == (target.id, *version)
                                && (it.kind == *kind || !reverted.contains(commit))
                        };
                        others.extend(commit.amendments.iter().filter(is_selected).cloned());
                    }
                })?;
                let others =
                    others.iter().flat_map(|it| &it.writes.tables).filter(|it| it.0 == table.id);
                let keys = others.flat_map(|(_, writes)| writes.list_deltas(nodes, table));
                let (mut edits, mut settled_keys) = (Vec::new(), Vec::new());
                for key in keys.map_ok(|(key, _)| key).collect::<Result<BTreeSet<_>>>()? {
                    let Some(delta) = write.find_delta(nodes, table, &key)? else { continue };
                    let before = read_row(nodes, table, &write.before, &key)?;
                    let after = match remove_settled(&key, delta)? {
                        Some(delta) => delta.apply(table, &key, before)?,
                        None => {
                            settled_keys.push(Edit { key: key.0.clone(), value: None });
                            before
                        }
                    };
                    edits.push(RowChange { key, before: None, after });
                }
                write.after = edit_rows(nodes, table, &write.after, edits)?;
                persist_trees(nodes, [&write.after])?;
                write.edit_key_updates(nodes, &settled_keys)?;
            }
        }
    }
    tables.retain(|(_, writes)| match writes {
        TableWrites::Rows(writes) => !writes.is_empty(),
        TableWrites::Bulk(write) => {
            write.before.root_hash() != write.after.root_hash() || !write.key_updates.is_empty()
        }
    });
    Ok(())
}

/// Returns a further retraction of those writes of `restoration` that had lost a conflict before
/// `reverted` retracted them. See [`AmendedWrite::count_repeated_retractions`].
fn invert_repeated_retractions(
    WriteReader { history, branch, reader }: WriteReader,
    reverted: &[Commit],
    restoration: &Amendment,
) -> Result<Option<Amendment>> {
    let Some(target) = reader.find_commit_near(&restoration.target, u64::MAX)? else {
        return Ok(None);
    };
    let (version, mut lost) = (restoration.writes.version, Vec::new());
    visit_entries(reader.nodes, branch, target.position, |entry| {
        let resolutions = entry.commits.iter().filter(|it| is_resolution(&it.commit));
        for amendment in resolutions.flat_map(|it| &it.commit.amendments) {
            if (amendment.target, amendment.writes.version) == (target.id, version) {
                lost.extend(amendment.writes.tables.iter().cloned());
            }
        }
    })?;
    let is_inverted = |write: &AmendedWrite| {
        let (counts, heads) = (write.count_repeated_retractions(), write.list_retractions());
        let is_reverted =
            counts.iter().any(|(stamp, count)| count % 2 == 1 && heads.contains(stamp));
        let mut own =
            counts.iter().filter(|it| reverted.iter().any(|commit| commit.id() == it.0.id));
        write.target.id == target.id
            && own.any(|&(_, count)| count > 0 && (count % 2 == 1) == is_reverted)
    };
    let (schema, mut rows) = (history.get_schema(branch, version)?, BTreeMap::new());
    for ((id, writes), (other_id, restored)) in iproduct!(&lost, &restoration.writes.tables) {
        let table = get_table(&schema, *id)?;
        for item in writes.list_deltas(reader.nodes, table).take_while(|_| id == other_id) {
            let (key, _) = item?;
            let mut parts = list_amended_writes(reader, version, table, &key, target.position)?;
            parts.retain(is_inverted);
            let delta = restored.find_delta(reader.nodes, table, &key)?;
            let Some(mut delta) = delta.filter(|_| !parts.is_empty()) else { continue };
            if let RowDelta::Update(cells) = &mut delta {
                cells.retain(|cell| parts.iter().any(|it| it.is_writing(cell.column)));
            }
            rows.insert(RowId { table: *id, key: key.clone() }, RowWrite::from_delta(key, delta));
        }
    }
    let mut retraction =
        Amendment::new(target.id, AmendmentKind::Retract, &Changeset::from_rows(version, &rows));
    history.compact_amendments(branch, std::slice::from_mut(&mut retraction))?;
    Ok((!rows.is_empty()).then_some(retraction))
}

/// Returns the commits since `commits` that have amendments, copies, resolving writes or key updates.
fn list_later_commits(reader: &TimelineReader, commits: &[Commit]) -> Result<Vec<Commit>> {
    let first = commits.first().map(|first| reader.find_commit_near(&first.id(), u64::MAX));
    let first_position = first.transpose()?.flatten().map_or(u64::MAX, |stamp| stamp.position);
    let is_relevant = |commit: &&Commit| {
        !commit.amendments.is_empty()
            || is_automatic(commit)
            || has_resolving_writes(commit)
            || list_rekeyed_tables(commit).next().is_some()
    };
    let mut later = Vec::new();
    visit_entries(reader.nodes, reader.branch, first_position, |entry| {
        later.extend(entry.commits.iter().map(|it| &it.commit).filter(is_relevant).cloned());
    })?;
    Ok(later)
}

fn has_resolving_writes(commit: &Commit) -> bool {
    let mut writes = commit.changesets.iter().flat_map(Changeset::list_row_writes);
    writes.any(|(_, write)| write.kind.is_resolution())
}

/// Returns whether the amendments of `commit` decide conflicts.
fn is_resolution(commit: &Commit) -> bool {
    !commit.is_revert() && !commit.moves_rows()
}

fn is_automatic(commit: &Commit) -> bool {
    let mut writes = commit.changesets.iter().flat_map(Changeset::list_row_writes);
    writes.any(|(_, it)| matches!(it.kind, WriteKind::Copy(_) | WriteKind::Provisional))
}

/// Returns the retractions of the deletes with which choices among `later` have repeated the cascades of
/// `commits`, because the opposing write was at a retired version.
fn retract_repeated_cascades(
    writes: WriteReader,
    commits: &[Commit],
    later: &[Commit],
) -> Result<Vec<Amendment>> {
    let (WriteReader { history, branch, reader }, mut retractions) = (writes, Vec::new());
    if branch.first_live_version.0 <= 1 || !later.iter().any(has_resolving_writes) {
        return Ok(retractions);
    }
    for commit in commits {
        let Some(stamp) = reader.find_commit_near(&commit.id(), u64::MAX)? else { continue };
        for changeset in &commit.changesets {
            let (version, mut repeated) = (changeset.version, BTreeMap::<_, BTreeMap<_, _>>::new());
            let schema = history.get_schema(branch, version)?;
            for (row, _) in changeset.list_row_writes().filter(|(_, write)| write.is_cascaded()) {
                let table = get_table(&schema, row.table)?;
                let (mut live, _) = writes.list_live_with_newest_values(
                    version,
                    table,
                    &row.key,
                    stamp.position,
                )?;
                // A repeated delete also settles the other deletes of the row against the retired write.
                live.retain(|it| {
                    it.stamp.descends_from(&stamp)
                        || (it.is_delete()
                            && commits.iter().all(|commit| commit.id() != it.stamp.id))
                });
                // A statement's delete of such a child has a mark.
                let is_repeated = |it: &DecodedWrite| {
                    it.is_delete()
                        && it.write.kind == WriteKind::Resolution
                        && it.write.relative_columns.is_empty()
                };
                if live.iter().all(is_repeated) {
                    live.retain(|write| write.stamp.descends_from(&stamp));
                    if live.is_empty() || has_newer_delete(writes, version, &row, stamp.position)? {
                        continue;
                    }
                    for DecodedWrite { stamp, write, .. } in live {
                        repeated.entry(stamp.id).or_default().insert(row.clone(), write);
                    }
                }
            }
            retractions.extend(repeated.iter().map(|(&id, deletes)| {
                Amendment::new(id, AmendmentKind::Retract, &Changeset::from_rows(version, deletes))
            }));
        }
    }
    Ok(retractions)
}

/// Returns whether a version after `version` has a live delete of `row` at `first_position` or later.
fn has_newer_delete(
    writes: WriteReader,
    version: SchemaVersion,
    row: &RowId,
    first_position: u64,
) -> Result<bool> {
    for version in (version.0 + 1..=writes.branch.get_version().0).map(SchemaVersion) {
        let record = writes.history.get_record(writes.branch, version)?;
        let table = record.schema.get_table(row.table);
        let Some(table) = table.filter(|_| record.lineage_map.is_identity(row.table)) else {
            break;
        };
        let (live, _) =
            writes.list_live_with_newest_values(version, table, &row.key, first_position)?;
        if live.iter().any(DecodedWrite::is_delete) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the retractions of the provisional writes of `resolving` that rely on writes of `commits`.
fn retract_provisional_writes(
    history: &History,
    branch: &Branch,
    resolving: &Commit,
    commits: &[Commit],
) -> Result<Vec<Amendment>> {
    let is_reverted = |it: &&Amendment| {
        it.kind == AmendmentKind::Confirm && commits.iter().any(|commit| commit.id() == it.target)
    };
    let mut rows = BTreeSet::new();
    for Amendment { writes: changeset, .. } in resolving.amendments.iter().filter(is_reverted) {
        let schema = history.get_schema(branch, changeset.version)?;
        for &(table, ref writes) in &changeset.tables {
            for delta in writes.list_deltas(history.get_nodes(), get_table(&schema, table)?) {
                rows.insert(RowId { table, key: delta?.0 });
            }
        }
    }
    // The provisional write can be to the row before a migration changed its key.
    let writes = commits.iter().flat_map(|it| &it.changesets).flat_map(Changeset::list_row_writes);
    let bases =
        writes.filter(|(row, _)| rows.contains(row)).filter_map(|it| it.1.observed_base.as_ref());
    let sources: Vec<_> = bases.flat_map(|it| &it.origins).map(|it| it.source.clone()).collect();
    rows.extend(sources);
    Ok(retract_writes(resolving, |row, kind| kind == WriteKind::Provisional && rows.contains(row)))
}

/// Returns the retractions of the copies that `automatic` commits have made of the rows which
/// `commits` inserted. A copy that includes other commits' writes is a conflict.
fn retract_copies(
    history: &History,
    branch: &Branch,
    automatic: &[Commit],
    commits: &[Commit],
) -> Result<Result<Vec<Amendment>, Conflict>> {
    let separating: Vec<_> = automatic.iter().filter(|commit| commit.moves_rows()).collect();
    let mut identities = HashSet::new();
    for commit in &separating {
        let mut moved_rows: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for Amendment { target, writes: changeset, .. } in &commit.amendments {
            for (row, _) in changeset.list_row_writes() {
                moved_rows.entry((changeset.version, row)).or_default().push(*target);
            }
        }
        moved_rows.retain(|_, writers| commits.iter().any(|it| writers.contains(&it.id())));
        for ((version, row), writers) in moved_rows {
            let [insert] = writers[..] else {
                let schema = history.get_schema(branch, version)?;
                let table = get_table(&schema, row.table)?;
                return Ok(Err(create_move_conflict(version, table, row.key)));
            };
            identities.insert(compute_copy_identity(&row, insert));
        }
    }
    let is_copy = |_: &RowId, kind| matches!(kind, WriteKind::Copy(it) if identities.contains(&it));
    Ok(Ok(separating.iter().flat_map(|commit| retract_writes(commit, is_copy)).collect()))
}

/// Returns the retractions of the listed writes of `commit` that `is_selected` accepts.
fn retract_writes(
    commit: &Commit,
    is_selected: impl Fn(&RowId, WriteKind) -> bool,
) -> Vec<Amendment> {
    let retract = |changeset: &Changeset| {
        let selected = changeset.list_row_writes().filter(|(row, it)| is_selected(row, it.kind));
        let selected: BTreeMap<_, _> = selected.map(|(row, write)| (row, write.clone())).collect();
        let writes = Changeset::from_rows(changeset.version, &selected);
        (!selected.is_empty()).then(|| Amendment::new(commit.id(), AmendmentKind::Retract, &writes))
    };
    commit.changesets.iter().filter_map(retract).collect()
}
