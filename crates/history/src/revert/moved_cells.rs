//! Finds the values that outlive a retracted write because another write has copied them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::ForeignKeyAction;

use super::references::have_equal_cells;
use super::{create_move_conflict, is_resolution, list_rekeyed_tables};
use crate::history::get_table;
use crate::merge::{DecodedWrite, WriteReader, WriteStatus};
use crate::{
    Amendment, AmendmentKind, Changeset, Commit, Conflict, ConflictKind, Result, RowDelta,
    WriteKind,
};

/// Returns the amendments with which `commit` retracts writes of `reverted`.
fn list_retractions<'a>(commit: &'a Commit, reverted: &[Commit]) -> Vec<&'a Amendment> {
    let is_selected = |it: &&Amendment| {
        it.kind == AmendmentKind::Retract && reverted.iter().any(|commit| commit.id() == it.target)
    };
    commit.amendments.iter().filter(is_selected).collect()
}

/// Returns a conflict if one of the `later` commits has retracted an insert or an update of `reverted`,
/// but a key update that copied it stands. The revert would have nothing to undo, and leave the values.
pub(super) fn find_copy_of_retracted_write(
    writes: WriteReader,
    reverted: &[Commit],
    later: &[Commit],
) -> Result<Option<Conflict>> {
    let WriteReader { history, branch, reader } = writes;
    let rekeyed_tables: BTreeSet<_> = later.iter().flat_map(list_rekeyed_tables).collect();
    for amendment in later.iter().flat_map(|commit| list_retractions(commit, reverted)) {
        let Some(target) = reader.find_commit_near(&amendment.target, u64::MAX)? else { continue };
        let Changeset { version, tables } = &amendment.writes;
        for (id, retracted) in tables.iter().filter(|(id, _)| rekeyed_tables.contains(id)) {
            let schema = history.get_schema(branch, *version)?;
            let table = get_table(&schema, *id)?;
            for item in retracted.list_deltas(history.get_nodes(), table) {
                let (key, RowDelta::Insert(_) | RowDelta::Update(_)) = item? else { continue };
                let (live, amended) =
                    writes.list_live(*version, table, &key, target.position, |_| true)?;
                let is_copy = |write: &DecodedWrite| {
                    let mut parts = amended.iter().filter(|it| it.target.id == target.id);
                    write.is_former_key()
                        && reverted.iter().all(|commit| commit.id() != write.stamp.id)
                        && parts.any(|it| {
                            it.get_status() == WriteStatus::Retracted && it.is_stale_for(write)
                        })
                };
                // A later insert or delete of that key concerns another row.
                let mut replacements =
                    live.iter().filter(|it| !it.is_update() || it.is_former_key());
                if replacements.find(|it| it.stamp.descends_from(&target)).is_some_and(is_copy) {
                    return Ok(Some(create_move_conflict(*version, table, key)));
                }
            }
        }
    }
    Ok(None)
}

/// Returns a conflict if a resolution among `later` has retracted an insert or an update of `reverted`,
/// but has kept its values: by inserting the row again, by keeping it under its next key, or in favor of
/// an `ON UPDATE CASCADE` that followed the written reference.
pub(super) fn find_value_kept_by_resolution(
    writes: WriteReader,
    reverted: &[Commit],
    later: &[Commit],
) -> Result<Option<Conflict>> {
    let WriteReader { history, branch, reader } = writes;
    let others = later.iter().filter(|commit| !reverted.contains(commit));
    let (mut new_keys, mut rekeyed_tables) = (BTreeMap::new(), BTreeSet::new());
    for commit in others {
        rekeyed_tables.extend(list_rekeyed_tables(commit).map(|table| (commit.id(), table)));
        for (row, write) in commit.changesets.iter().flat_map(Changeset::list_row_writes) {
            new_keys.extend(
                write.original_key.clone().map(|key| ((commit.id(), row.table, key), row.key)),
            );
        }
    }
    let resolutions = later.iter().filter(|commit| is_resolution(commit));
    for amendment in resolutions.flat_map(|commit| list_retractions(commit, reverted)) {
        let Some(target) = reader.find_commit_near(&amendment.target, u64::MAX)? else { continue };
        let version = amendment.writes.version;
        let schema = history.get_schema(branch, version)?;
        for (row, retracted) in amendment.writes.list_row_writes() {
            let table = get_table(&schema, row.table)?;
            let list_live = |key| writes.list_live(version, table, key, target.position, |_| true);
            let (mut live, amended) = list_live(&row.key)?;
            live.retain(|write| {
                write.stamp.descends_from(&target)
                    && reverted.iter().all(|it| it.id() != write.stamp.id)
            });
            let parts = amended.iter().filter(|it| {
                it.target.id == target.id && it.get_status() == WriteStatus::Retracted
            });
            let mut is_kept = false;
            for part in parts {
                if let Some(column) = part.column {
                    let keys = table.foreign_keys.iter().filter(|key| {
                        key.on_update == ForeignKeyAction::Cascade && key.columns.contains(&column)
                    });
                    let is_cascaded = |write: &DecodedWrite| {
                        let mut parents =
                            keys.clone().map(|key| (write.stamp.id, key.parent_table));
                        write.is_update()
                            && (write.write.kind.is_resolution()
                                || parents.any(|it| rekeyed_tables.contains(&it)))
                    };
                    let mut following = live.iter().filter(|write| write.is_writing(column));
                    is_kept |= following.clone().any(|write| part.is_stale_for(write))
                        && following.all(is_cascaded);
                } else if let RowDelta::Insert(inserted) = &retracted.delta {
                    let inserted = table.decode_row(&row.key, inserted)?;
                    let mut replacements = live.iter().filter(|write| !write.is_update());
                    is_kept |= replacements.next_back().is_some_and(|write| {
                        write.write.kind == WriteKind::Resolution
                            && write
                                .get_inserted_row()
                                .is_some_and(|it| have_equal_cells(table, (it, &inserted)))
                    });
                    let removals =
                        amended.iter().filter(|it| it.is_replacing_row()).map(|it| &it.target);
                    let removal = removals
                        .filter(|it| it.descends_from(&target))
                        .min_by_key(|it| it.position);
                    if let Some(removal) = removal
                        && let Some(key) = new_keys.get(&(removal.id, row.table, row.key.clone()))
                    {
                        let last = list_live(key)?
                            .0
                            .into_iter()
                            .rfind(|it| !it.is_update() || it.is_former_key());
                        is_kept |= last.is_some_and(|write| write.stamp.id == removal.id);
                    }
                }
            }
            if is_kept {
                let message = format!(
                    "a resolution has kept its values of row {} of {}",
                    table.format_key(&row.key),
                    table.name
                );
                let conflict = create_move_conflict(version, table, row.key);
                return Ok(Some(Conflict { kind: ConflictKind::Cell, message, ..conflict }));
            }
        }
    }
    Ok(None)
}
