//! Ends the disputes that only the moves of identical inserts have caused.
//!
//! Users decide whether a row exists, and moves only decide which [`Instance`] it has.
//! So the amendments by users stand, and the others yield.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::DuplicateRule;
use itertools::Itertools;

use super::Side;
use super::duplicates::is_used;
use super::restore::RestoredWrite;
use super::sides::Sides;
use crate::history::get_table;
use crate::merge::{DecodedWrite, Instance, WriteStatus};
use crate::stamp::{Stamp, find_heads};
use crate::{AmendmentKind, Result, WriteKind, WriteTarget};

/// The amendments of each key.
pub(super) type Reconciliation = BTreeMap<WriteTarget, Vec<RestoredWrite>>;

/// Returns amendments that leave one instance of each row that has an amended one under `first_key`, or none
/// of a reverted row. Returns `None` if users disagree, or if a write builds on what they would change.
pub(super) fn reconcile_instances(
    sides: &Sides,
    first_key: &WriteTarget,
    moved_side: Side,
) -> Result<Option<Reconciliation>> {
    let (mut amendments, mut pending) = (Reconciliation::new(), vec![first_key.clone()]);
    let schema = sides.merge.history.get_schema(sides.merge.merged, first_key.version)?;
    let table = get_table(&schema, first_key.row.table)?;
    // Whether each instance stays in effect, by its key and its position.
    let (mut decisions, mut visited, mut has_moves) = (BTreeMap::new(), BTreeSet::new(), false);
    while let Some(key) = pending.pop() {
        if !visited.insert(key.clone()) {
            continue;
        }
        let history = sides.read_target(&key)?;
        let inserts = history.list_writes().filter(|it| it.is_plain_insert());
        for insert in inserts.filter(|it| history.find_amended(it).is_some()) {
            if decisions.contains_key(&(key.clone(), insert.stamp.position)) {
                continue;
            }
            let mut instances = sides.writes.list_instances(key.version, table, insert)?;
            instances.retain(|it| !sides.is_resolving(&it.write.stamp));
            has_moves |= instances.len() > 1;
            let Some(exists) = find_users_decision(sides, &instances)? else { return Ok(None) };
            // A copy of release 0.2.0 does not name its insert, which a revert of that move has restored.
            let first_kind = instances.first().map(|it| it.write.write.kind);
            if !exists && matches!(first_kind, Some(WriteKind::Copy(_))) {
                return Ok(None);
            }
            let mut ranks = Vec::new();
            for instance in
                instances.iter().filter(|it| get_status(sides, it) != WriteStatus::Retracted)
            {
                let writes = &sides.read_key(key.version, &instance.key.row)?.writes;
                ranks.push((
                    !is_used(writes, &instance.write),
                    get_status(sides, instance) == WriteStatus::Disputed,
                    sides.find_side(&instance.write.stamp) == Some(moved_side),
                    instance.write.stamp.position,
                ));
            }
            let kept_position = ranks.into_iter().min().filter(|_| exists).map(|rank| rank.3);
            for instance @ Instance { key, write, .. } in &instances {
                let is_kept = kept_position == Some(write.stamp.position);
                let kind = match get_status(sides, instance) {
                    _ if !is_kept => AmendmentKind::Retract,
                    WriteStatus::Live => AmendmentKind::Confirm,
                    _ => AmendmentKind::Restore,
                };
                amendments
                    .entry(key.clone())
                    .or_default()
                    .push(RestoredWrite::new(write, key, kind));
                decisions.insert((key.clone(), write.stamp.position), is_kept);
                pending.push(key.clone());
            }
        }
    }
    for (key, writes) in &mut amendments {
        let find_decision = |stamp: &Stamp| decisions.get(&(key.clone(), stamp.position)).copied();
        if has_stale_write(sides, key, find_decision)? {
            return Ok(None);
        }
        // The commit decides the whole key, so it repeats the status of each amended delete.
        let history = sides.read_target(key)?;
        for write in history.list_writes().filter(|it| !it.is_plain_insert()) {
            let kind = match history.find_amended(write).map(|it| it.get_status()) {
                None => continue,
                Some(WriteStatus::Retracted) if !has_moves => return Ok(None),
                Some(WriteStatus::Retracted) => AmendmentKind::Retract,
                Some(_) => AmendmentKind::Confirm,
            };
            writes.push(RestoredWrite::new(write, key, kind));
        }
    }
    let has_ordinals =
        table.content_key.as_ref().is_some_and(|it| it.on_duplicate == DuplicateRule::Keep);
    Ok(((has_moves || has_ordinals) && amendments.contains_key(first_key)).then_some(amendments))
}

/// Returns the status of `instance` without the resolving commit.
fn get_status(sides: &Sides, instance: &Instance) -> WriteStatus {
    let amended = instance.get_amended();
    amended.map_or(WriteStatus::Live, |it| it.get_status_in_view(|it| !sides.is_resolving(it)))
}

/// Returns whether the row of `instances` exists after its newest amendments by users, unless they disagree.
fn find_users_decision(sides: &Sides, instances: &[Instance]) -> Result<Option<bool>> {
    let mut stamps = Vec::new();
    for instance in instances {
        let amendments = instance.get_amended().into_iter().flat_map(|it| it.get_amendments());
        for (stamp, _) in amendments.filter(|it| !sides.is_resolving(&it.0)) {
            if !sides.find_operation(stamp, &instance.key)?.is_some_and(|it| it.is_automatic) {
                stamps.push(stamp);
            }
        }
    }
    stamps.sort_by_key(|stamp| stamp.position);
    stamps.dedup();
    let has_row = |author| instances.iter().any(|it| it.is_effective_for(author));
    let mut decisions = find_heads(stamps.into_iter(), |it| it).into_iter().map(has_row);
    Ok(decisions.all_equal_value().map_or_else(|unequal| unequal.is_none().then_some(true), Some))
}

/// Returns whether a write to `key` or its cells that stays in effect had a write to the key with another
/// status than that will have. `find_decision` tells whether an instance stays.
fn has_stale_write(
    sides: &Sides,
    key: &WriteTarget,
    find_decision: impl Fn(&Stamp) -> Option<bool>,
) -> Result<bool> {
    let (history, row) = (sides.read_target(key)?, sides.read_key(key.version, &key.row)?);
    let is_merged = |stamp: &Stamp| !sides.is_resolving(stamp);
    let stays = |write: &DecodedWrite| {
        find_decision(&write.stamp).unwrap_or_else(|| history.is_effective(write, is_merged))
    };
    let updates = row.list_cell_writes().filter(|it| it.is_effective()).map(|it| it.write);
    let authors = history.list_writes().filter(|it| stays(it)).chain(updates).collect_vec();
    Ok(history.list_writes().any(|write| {
        let is_disputed =
            history.find_amended(write).is_some_and(|it| it.get_status() == WriteStatus::Disputed);
        let mut later = authors.iter().filter(|it| it.stamp.descends_from(&write.stamp));
        (is_disputed && find_decision(&write.stamp).is_none())
            || later.any(|it| {
                history.is_effective(write, |seen| it.stamp.includes(seen)) != stays(write)
            })
    }))
}
