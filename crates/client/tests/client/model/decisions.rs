//! Records which writes a resolution overrules: those that it lists, those that its SQL overwrites, and
//! those of the rows that it lets a migration drop.

use std::collections::BTreeSet;

use anabranch_client::{ConflictKind, ConflictReport, ListedWrite, Side, Value, WriteListing};
use itertools::Itertools;

use super::ledger::Effect;
use super::schema::WriteId;
use super::user::User;

/// The sides of one merge, and the choices so far.
pub struct Choices {
    our_writes: BTreeSet<WriteId>,
    their_writes: BTreeSet<WriteId>,
    pub winners: Vec<Side>,
    has_sql: bool,
    /// The updates that have lost, and must not be visible after the merge.
    defeated: BTreeSet<WriteId>,
    /// The writes whose cells `resolve --sql` has written, or whose rows a migration may drop.
    overruled: BTreeSet<WriteId>,
    /// The updates whose values `resolve --sql` has written.
    repeated: BTreeSet<WriteId>,
}

impl Choices {
    /// Returns whether each side that has won a conflict has the transaction `id`.
    fn is_winning(&self, id: WriteId) -> bool {
        self.winners.iter().all(|&side| match side {
            Side::Ours => self.our_writes.contains(&id),
            Side::Theirs => self.their_writes.contains(&id),
        })
    }
}

impl User<'_> {
    pub fn start_choices(&mut self, their_writes: &BTreeSet<WriteId>) -> Result<Choices, String> {
        Ok(Choices {
            our_writes: self.read_contents()?.receipts,
            their_writes: their_writes.clone(),
            winners: Vec::new(),
            has_sql: false,
            defeated: BTreeSet::new(),
            overruled: BTreeSet::new(),
            repeated: BTreeSet::new(),
        })
    }

    /// Records that `winner` has won `conflicts`, by a statement for each cell if `is_sql`.
    pub fn record_choice(
        &mut self,
        choices: &mut Choices,
        conflicts: &[ConflictReport],
        winner: Side,
        is_sql: bool,
    ) {
        choices.winners.push(winner);
        choices.has_sql |= is_sql;
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::Migration) {
            let (rows, writes) =
                (self.record.list_named_rows(conflict), &self.record.ledger.writes);
            let known = choices.our_writes.union(&choices.their_writes);
            choices.overruled.extend(known.filter(|id| rows.contains(&writes[id].row)));
        }
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::Cell) {
            let (winning_row, losing_row) = match winner {
                Side::Ours => (&conflict.ours, &conflict.theirs),
                Side::Theirs => (&conflict.theirs, &conflict.ours),
            };
            let rows = self.record.list_named_rows(conflict);
            for (&id, write) in &self.record.ledger.writes {
                let Effect::Set(column) = write.effect else { continue };
                if !rows.contains(&write.row) || conflict.columns.iter().all(|it| it != column) {
                    continue;
                }
                let cell = (column.to_owned(), Value::Integer(id));
                if winning_row.iter().flatten().any(|it| *it == cell) {
                    choices.repeated.extend(is_sql.then_some(id));
                    continue;
                }
                if losing_row.iter().flatten().any(|it| *it == cell) {
                    choices.defeated.insert(id);
                }
                let is_known =
                    choices.our_writes.contains(&id) || choices.their_writes.contains(&id);
                choices.overruled.extend((is_sql && is_known).then_some(id));
            }
        }
    }

    /// Records the `listing` of a complete merge, and checks that its losers are invisible.
    pub fn record_listing(
        &mut self,
        mut choices: Choices,
        listing: &WriteListing,
    ) -> Result<(), String> {
        let mut overruled = std::mem::take(&mut choices.overruled);
        for listed in &listing.discarded {
            let (ids, is_exact) = self.find_listed_writes(listed);
            let ledger = &self.record.ledger;
            let is_decided = |id| ledger.overruled.contains(&id) || ledger.withdrawn.contains(&id);
            let ids = ids.into_iter().filter(|&id| {
                is_exact
                    || is_decided(id)
                    || !choices.is_winning(id)
                        && (choices.our_writes.contains(&id) || choices.their_writes.contains(&id))
            });
            let ids = Vec::from_iter(ids);
            self.record.transcript.push(format!("    discarded {ids:?}, {listed}"));
            // For a conflict of keys, `--sql` first chooses the side whose row is shown.
            let is_winning = |&&id: &&WriteId| choices.is_winning(id) && !is_decided(id);
            if let Some(id) = ids.iter().find(is_winning).filter(|_| !choices.has_sql) {
                return Err(format!("discarded write of the winner: write {id}, {listed}"));
            }
            let is_defeated = |&id: &WriteId| {
                (listed.column.is_some() || ledger.writes[&id].effect == Effect::Insert)
                    && (is_exact || choices.winners.iter().all_equal() && !choices.is_winning(id))
            };
            let defeated = Vec::from_iter(ids.iter().copied().filter(is_defeated));
            choices.defeated.extend(defeated);
            overruled.extend(ids);
        }
        let mut kept = choices.repeated.clone();
        for listed in &listing.kept {
            let (ids, _) = self.find_listed_writes(listed);
            self.record.transcript.push(format!("    kept {ids:?}, {listed}"));
            kept.extend(ids.into_iter().filter(|&id| choices.is_winning(id)));
        }
        // A side whose revert has lost has the write without its receipt.
        self.record.ledger.restored.extend(kept.intersection(&self.record.reverted));
        let repeated = choices.repeated.intersection(&overruled);
        self.record.ledger.repeated.extend(repeated);
        self.record.ledger.overruled.extend(overruled);
        let contents = self.read_contents()?;
        let mut defeated = choices.defeated.difference(&choices.repeated);
        match defeated.find(|&&id| self.record.ledger.is_visible(id, &contents)) {
            Some(id) => Err(format!("visible loser of a conflict: write {id}, in {contents:?}")),
            None => Ok(()),
        }
    }

    /// Returns the writes to the row and the column of `listed`, and whether they are limited to its
    /// commit. The log has no commit for uncommitted changes.
    fn find_listed_writes(&self, listed: &ListedWrite) -> (Vec<WriteId>, bool) {
        let mut receipts = BTreeSet::new();
        let result = self.clone.show(&listed.commit.to_string(), &mut |difference| {
            if let ("receipts", Value::Integer(id)) = (&*difference.table, &difference.key[0].1) {
                receipts.insert(*id);
            }
            Ok(())
        });
        let is_exact = result.is_ok() && !receipts.is_empty();
        let (row, record) = (self.record.find_listed_row(listed), &self.record);
        let writes = record.ledger.writes.iter().filter(|(id, write)| {
            let has_table = match &*listed.table {
                "notes" => write.effect == Effect::Set("note"),
                _ => !record.ledger.note_updates.contains(id),
            };
            Some(&write.row) == row.as_ref()
                && has_table
                && listed.column.as_deref().is_none_or(|it| write.get_column() == Some(it))
                && (!is_exact || receipts.contains(id))
        });
        (writes.map(|(id, _)| *id).collect(), is_exact)
    }
}
