//! Decides whether a row exists, from the writes to it at all versions.

use anabranch_table::MergeRule;

use super::amendment::AmendedWrite;
use super::row::{AmendedRow, CellHeads, CellWrite, ObservedWrite, find_heads};
use super::schema::{Cells, RowName, Table, list_references};
use super::step::Step;
use super::{Commit, CommitSet, Oracle, WriteKind};

impl Oracle {
    /// Returns the inserts and deletes of the key `name` before `version`, and the updates of its
    /// copied cells, back to the last migration that changed keys: those that count, for each version
    /// from the newest, and those that are amended.
    pub(super) fn collect_older_writes(
        &self,
        commits: &CommitSet,
        version: u32,
        name: &RowName,
    ) -> (Vec<Vec<ObservedWrite<'_>>>, Vec<AmendedWrite>) {
        let (mut versions, mut all_amended) = (Vec::new(), Vec::new());
        let mut copied = self.schemas[version as usize][&name.0].list_value_columns();
        for older in (1..version).rev() {
            let [input, output] = [older, older + 1].map(|it| &self.schemas[it as usize]);
            let Some(table) = input.get(&name.0) else { break };
            for (number, step) in &self.migrations[older as usize] {
                let mut computed = Vec::new();
                match step {
                    Step::Update(column, ..) if *number == name.0 => computed.push(*column),
                    Step::Rekey(..) | Step::SetPrimaryKey(_) if *number == name.0 => {
                        computed.extend(&table.key);
                    }
                    Step::Insert { source, .. } if *source == name.0 => computed.extend(&table.key),
                    Step::Rekey(..) => {
                        let references = [input, output].map(|it| list_references(it, *number));
                        let own = references.into_iter().flatten().filter(|it| it.0 == name.0);
                        computed.extend(own.map(|it| it.1));
                    }
                    _ => {}
                }
                if computed.iter().any(|column| table.key.contains(column)) {
                    return (versions, all_amended);
                }
                copied.retain(|column| !computed.contains(column));
            }
            copied.retain(|column| {
                let rule = output[&name.0].columns[column].rule;
                table.columns.get(column).is_some_and(|it| it.rule == rule)
            });
            let mut writes = self.collect_writes(commits, older).remove(name).unwrap_or_default();
            writes.retain(|it| {
                it.write.kind != WriteKind::Update || copied.iter().any(|&c| it.is_writing(c))
            });
            writes.iter_mut().for_each(|it| it.write.cells.retain(|c, _| copied.contains(c)));
            // The writes of older versions to this key are those of another row.
            let is_new_row = writes
                .iter()
                .any(|it| it.write.kind == WriteKind::Insert && it.observed_base.is_none());
            versions.push(writes);
            let amended = self.collect_amended_writes(commits, older).remove(name).into_iter();
            all_amended.extend(
                amended.flatten().filter(|it| it.column.is_none_or(|c| copied.contains(&c))),
            );
            if is_new_row {
                break;
            }
        }
        (versions, all_amended)
    }
}

/// Returns whether the row exists after the merge, or `None` for a conflict.
pub fn merge_existence(
    base: Option<&Cells>,
    heads: &[&ObservedWrite],
    older: &[Vec<ObservedWrite>],
    amended: &AmendedRow,
    table: &Table,
    inherited: &CellHeads,
) -> Option<bool> {
    let is_delete = |it: &ObservedWrite| it.write.kind == WriteKind::Delete;
    let views: Vec<_> = heads.iter().map(|head| head.commit.list_seen()).collect();
    for (head, view) in heads.iter().zip(&views) {
        let mut deletes = older.iter().flatten().filter(|it| is_delete(it));
        if head.write.kind == WriteKind::Update
            && head.observed_base.is_some()
            && deletes.any(|it| !view.contains(&it.commit.number))
        {
            return None;
        }
    }
    let (exists, seen) =
        (!is_delete(heads[0]), CommitSet::from_iter(views.iter().flatten().copied()));
    let (mut all_heads, mut superseded) = (heads.to_vec(), seen.clone());
    for head in older.iter().flat_map(|writes| find_heads(writes.iter())) {
        if !superseded.contains(&head.commit.number) {
            superseded.extend(head.commit.list_seen());
            let is_concurrent =
                heads.iter().all(|it| !head.commit.ancestors.contains(&it.commit.number));
            let is_relevant = match is_delete(head) {
                true => heads.iter().any(|it| it.observed_base.is_some()),
                false => base.is_some(),
            };
            all_heads.extend((is_concurrent && is_relevant).then_some(head));
        }
    }
    if all_heads.iter().any(|head| is_delete(head) == exists) {
        return None;
    }
    let Some(base) = base.filter(|_| !exists) else {
        let is_removed = base.is_none() && heads.iter().all(|head| head.observed_base.is_some());
        return (!exists || !is_removed).then_some(exists);
    };

    // Deletes stand against a change of the base that amendments or writes seen by one of them explain.
    let is_missed = |number: usize| views.iter().any(|view| !view.contains(&number));
    let is_stale = |it: &AmendedWrite| views.iter().any(|view| it.is_stale(amended.commits, view));
    let replacements = (older.iter().flatten())
        .filter(|it| it.write.kind != WriteKind::Update)
        .map(|it| it.commit.number);
    let inserts = inherited.values().flatten().filter(|it| !it.is_update).flat_map(|it| it.commit);
    let mut all_amended = amended.inherited.values().flatten().chain(&amended.older);
    let is_replaced = replacements.chain(inserts).any(is_missed)
        || all_amended.any(|it| it.column.is_none() && is_stale(it));
    // A migration may convert a reference, or change a count, in a row that is deleted.
    let is_maintained = |column| {
        table.find_parent(column).is_some() || table.columns[&column].rule == Some(MergeRule::Sum)
    };
    let is_explained = heads.iter().any(|head| head.observed_base.is_some())
        && table.list_value_columns().iter().filter(|&&it| !is_maintained(it)).all(|column| {
            heads.iter().any(|head| head.get_observed_value(*column) == Some(&base[column]))
                || inherited
                    .get(column)
                    .into_iter()
                    .flatten()
                    .flat_map(|it| it.commit)
                    .any(is_missed)
                || amended.inherited.get(column).into_iter().flatten().any(is_stale)
        });
    let unseen = list_unseen_writes(amended.commits, Some(base), inherited, heads);
    (unseen.is_empty() && (is_replaced || is_explained)).then_some(false)
}

/// Returns the `inherited` writes that none of `heads` saw, without the resolutions in their favor.
fn list_unseen_writes(
    commits: &[Commit],
    base: Option<&Cells>,
    inherited: &CellHeads,
    heads: &[&ObservedWrite],
) -> Vec<CellWrite> {
    let is_seen = |column, write: &CellWrite, head: &ObservedWrite| {
        write.commit.is_none_or(|number| {
            head.commit.list_seen().contains(&number)
                || (commits[number].ancestors.contains(&head.commit.number)
                    && head.is_writing(column)
                    && head.get_observed_value(column) == base.map(|cells| &cells[&column]))
        })
    };
    let unseen = inherited.iter().flat_map(|(&column, writes)| {
        writes.iter().filter(move |write| !heads.iter().any(|head| is_seen(column, write, head)))
    });
    unseen.cloned().collect()
}
