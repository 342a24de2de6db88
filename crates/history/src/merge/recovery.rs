//! Detects writes that are concurrent only because a restored log has lost the commits between them.
//!
//! A write that descends from the graft of a lost entry has lost ancestors, which another clone may
//! recover. If it had replaced the value of one, a `MERGE` rule would restore that value. Such a
//! result is a conflict. So is a rule that would merge an inserted row with the one that a lost commit
//! had deleted. Until the lost entry is recovered, any concurrent commit may be its ancestor.

use anabranch_table::{MergeRule, TableSchema, Value};

use super::cell::{Candidate, CellHeads, ColumnReference, DecodedWrite, Inherited};
use crate::stamp::{Stamp, find_heads};
use crate::timeline::{RecoveryGraft, get_loss_time};
use crate::{CellChange, WriteKind};

/// The grafts that stand for lost commits which the author of one write had.
pub(crate) struct LostAncestors<'a> {
    own_grafts: Vec<&'a RecoveryGraft>,
    grafts: &'a [RecoveryGraft],
}

impl<'a> LostAncestors<'a> {
    /// Returns those of `grafts` that the commit with `stamp` descends from, unless its author had
    /// pulled them. A write of the `kind` of a resolution may repeat a row from before that pull.
    pub fn find(grafts: &'a [RecoveryGraft], stamp: &Stamp, kind: WriteKind) -> Option<Self> {
        let own_grafts =
            Vec::from_iter(grafts.iter().filter(|RecoveryGraft { stamp: graft, .. }| {
                get_loss_time(graft).is_some()
                    && stamp.descends_from(graft)
                    && (stamp.ancestors.get_prefix() <= graft.position
                        || matches!(kind, WriteKind::Resolution | WriteKind::Provisional))
            }));
        (!own_grafts.is_empty()).then_some(Self { own_grafts, grafts })
    }

    /// Returns the positions of the grafts, which identify the lost commits.
    pub fn list_graft_positions(&self) -> Vec<u64> {
        self.own_grafts.iter().map(|graft| graft.stamp.position).collect()
    }

    /// Returns whether a clone has recovered the commit of each graft.
    pub fn are_recovered(&self) -> bool {
        self.own_grafts.iter().all(|graft| graft.recovered.is_some())
    }

    /// Returns whether `commit` descends from one of the grafts.
    pub fn precedes(&self, commit: &Stamp) -> bool {
        self.own_grafts.iter().any(|graft| commit.descends_from(&graft.stamp))
    }

    /// Returns whether `commit` may be among the lost commits.
    pub fn may_contain(&self, commit: &Stamp) -> bool {
        self.own_grafts.iter().any(|graft| {
            graft.recovered.as_ref().is_some_and(|recovered| recovered.includes(commit))
                || (Some(commit.time) <= get_loss_time(&graft.stamp)
                    && may_be_lost_ancestor(Some(commit), graft, self.grafts))
        })
    }
}

/// Returns whether a rule of `table` would merge an insert among `writes` with an earlier row under
/// its key: with a write that its author may have had, or with a base row (`has_unseen_base`).
pub(super) fn has_insert_over_lost_row(
    grafts: &[RecoveryGraft],
    table: &TableSchema,
    writes: &[DecodedWrite],
    has_unseen_base: impl Fn(&DecodedWrite) -> bool,
) -> bool {
    if grafts.is_empty() || table.columns.iter().all(|column| column.merge_rule.is_none()) {
        return false;
    }
    let resets = find_heads(writes.iter().filter(|write| !write.is_update()), |write| &write.stamp);
    resets.into_iter().filter(|reset| !reset.is_delete()).any(|insert| {
        LostAncestors::find(grafts, &insert.stamp, insert.write.kind).is_some_and(|lost| {
            let mut stamps = writes.iter().map(|write| &write.stamp);
            has_unseen_base(insert)
                || stamps.any(|it| !insert.stamp.includes(it) && lost.may_contain(it))
        })
    })
}

/// Returns the values of the cell `at` whose every write one of `writes` may have replaced before the
/// loss that one of `grafts` stands for.
pub(super) fn list_possibly_replaced_values(
    grafts: &[RecoveryGraft],
    writes: &[DecodedWrite],
    at: ColumnReference,
    (base, inherited): (Option<&Value>, &Inherited),
) -> Vec<Value> {
    let Some(rule) = at.column.merge_rule.filter(|_| !grafts.is_empty()) else { return Vec::new() };
    let heads = CellHeads::find(writes, at);
    let (written, mut unseen) = heads.list_candidates(inherited.candidates.clone());
    // No write explains that the authors saw another base cell, so a lost one has changed it.
    let has_lost_ancestors =
        |it: &&DecodedWrite| LostAncestors::find(grafts, &it.stamp, WriteKind::Edit).is_some();
    if let Some(base) = base.filter(|it| unseen.is_empty() && !heads.has_observed(it))
        && heads.heads.iter().any(has_lost_ancestors)
    {
        unseen.push(Candidate::from_computed_value(base.clone()));
    }
    let (replaced, others): (Vec<_>, Vec<_>) =
        written.into_iter().chain(unseen).partition(|candidate| {
            writes.iter().any(|write| {
                let change = write.find_cell_change(at.column.id);
                // A resolution at an older version has supplied the row from before `write`.
                if candidate.is_resolution
                    && candidate.descends_from(write)
                    && !heads.heads.iter().any(|head| candidate.is_seen_by(head))
                    && LostAncestors::find(grafts, &write.stamp, write.write.kind).is_some()
                {
                    return change.is_some_and(|it| may_replace(rule, it, &candidate.value, true));
                }
                // The resolution of an earlier recovery can repeat a value that `write` has replaced.
                if candidate.is_resolution
                    && let Some(stamp) = &candidate.stamp
                    && !stamp.includes(&write.stamp)
                    && !heads.heads.iter().any(|head| head.stamp.descends_from(stamp))
                    && let Some(lost) = LostAncestors::find(grafts, &write.stamp, WriteKind::Edit)
                    && lost.precedes(stamp)
                    && change.is_some_and(|it| may_replace(rule, it, &candidate.value, false))
                {
                    return true;
                }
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
