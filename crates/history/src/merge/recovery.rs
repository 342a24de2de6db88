//! Detects writes that are concurrent only because a restored log has lost the commits between them.
//!
//! A write that descends from the graft of a lost entry has lost ancestors, which another clone may
//! recover. If it had replaced the value of one, a `MERGE` rule would restore that value. Such a
//! result is a conflict. Until the lost entry is recovered, any concurrent commit may be its ancestor.

use anabranch_table::{MergeRule, Value};

use super::cell::{CellHeads, ColumnReference, DecodedWrite, Inherited};
use crate::CellChange;
use crate::stamp::Stamp;
use crate::timeline::RecoveryGraft;

/// Returns the values of the cell `at` whose every write one of `writes` may have replaced before the
/// loss that one of `grafts` stands for.
pub(super) fn list_possibly_replaced_values(
    grafts: &[RecoveryGraft],
    writes: &[DecodedWrite],
    at: ColumnReference,
    inherited: &Inherited,
) -> Vec<Value> {
    let Some(rule) = at.column.merge_rule.filter(|_| !grafts.is_empty()) else { return Vec::new() };
    let (written, unseen) =
        CellHeads::find(writes, at).list_candidates(inherited.candidates.clone());
    let (replaced, others): (Vec<_>, Vec<_>) =
        written.into_iter().chain(unseen).partition(|candidate| {
            writes.iter().any(|write| {
                let change = write.find_cell_change(at.column.id);
                let is_older =
                    candidate.stamp.as_ref().is_some_and(|it| it.time <= write.stamp.time);
                change.is_some_and(|change| may_replace(rule, change, &candidate.value, is_older))
                    && grafts.iter().any(|graft| {
                        write.stamp.descends_from(&graft.stamp)
                            && may_be_lost_ancestor(candidate.stamp.as_ref(), graft, grafts)
                    })
            })
        });
    let values = replaced.into_iter().map(|candidate| candidate.value);
    values.filter(|value| others.iter().all(|other| other.value != *value)).collect()
}

/// Returns whether `commit`, which is `None` if unknown, may be the lost commit of `graft` or its ancestor.
/// A recovered commit can itself descend from another of `grafts`.
fn may_be_lost_ancestor(
    commit: Option<&Stamp>,
    graft: &RecoveryGraft,
    grafts: &[RecoveryGraft],
) -> bool {
    let Some(commit) = commit else { return true };
    let (mut pending, mut unvisited) = (vec![graft], Vec::from_iter(grafts));
    while let Some(graft) = pending.pop() {
        match &graft.recovered {
            _ if commit.includes(&graft.stamp) => {}
            Some(recovered) if !recovered.includes(commit) => {
                pending.extend(unvisited.extract_if(.., |it| recovered.descends_from(&it.stamp)));
            }
            _ => return true,
        }
    }
    false
}

/// Returns whether `change` moved its cell away from `value`, or past it, against `rule`. If `value`
/// was written earlier (`is_older`), a commit that is still lost may have done that before `change`.
fn may_replace(rule: MergeRule, change: &CellChange, value: &Value, is_older: bool) -> bool {
    let is_losing = |other: &Value| match rule {
        MergeRule::Max => *other == Value::Null || other < value,
        MergeRule::Min => *other == Value::Null || other > value,
        MergeRule::Latest | MergeRule::Sum => other != value,
    };
    is_losing(&change.after) && (is_older || !is_losing(&change.before))
}
