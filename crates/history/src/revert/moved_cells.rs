//! Finds the values that outlive a retracted write because of an update of its row's primary key.

use std::collections::BTreeSet;

use super::{create_move_conflict, list_rekeyed_tables};
use crate::history::get_table;
use crate::merge::{DecodedWrite, WriteReader, WriteStatus};
use crate::{Amendment, AmendmentKind, Changeset, Commit, Conflict, Result, RowDelta};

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
