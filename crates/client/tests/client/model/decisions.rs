//! Records what a resolution does: the writes that it lists as discarded, the rows that it lets a migration
//! drop, and the writes of its SQL. Checks that it discards only what the conflicts require.

use std::collections::BTreeSet;

use anabranch_client::{ConflictKind, ConflictReport, ListedWrite, Side, Value, WriteListing};
use itertools::Itertools;

use super::ledger::{Effect, FIRST_STATEMENT_ID, Write, is_within};
use super::schema::WriteId;
use super::user::User;

/// The sides of one merge, and the choices so far.
pub struct Choices {
    our_writes: BTreeSet<WriteId>,
    their_writes: BTreeSet<WriteId>,
    pub winners: Vec<Side>,
    /// The rows whose conflicts `resolve --sql` has decided.
    assigned_rows: BTreeSet<String>,
    /// The updates that have lost, and must not be visible after the merge.
    defeated: BTreeSet<WriteId>,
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

/// Returns whether two writes can conflict, or one can depend on the other.
fn are_related(left: &Write, right: &Write) -> bool {
    // A migration can derive a key from a title or a body.
    let has_key = |write: &Write, other: &Write| match write.effect {
        Effect::Set("title" | "body") => write.version < other.version,
        effect => matches!(effect, Effect::Insert | Effect::Delete),
    };
    let is_same_cell = (&left.row, left.effect) == (&right.row, right.effect);
    let concerns =
        |write: &Write, other: &Write| has_key(write, other) && is_within(&other.row, &write.row);
    is_same_cell || concerns(left, right) || concerns(right, left)
}

impl User<'_> {
    pub fn start_choices(&mut self, their_writes: &BTreeSet<WriteId>) -> Result<Choices, String> {
        Ok(Choices {
            our_writes: self.read_contents()?.receipts,
            their_writes: their_writes.clone(),
            winners: Vec::new(),
            assigned_rows: BTreeSet::new(),
            defeated: BTreeSet::new(),
        })
    }

    /// Records the writes of statements that give the cells of `conflicts` the values of `side`, and returns
    /// the inserts of their receipts.
    pub fn record_statements(
        &mut self,
        choices: &Choices,
        conflicts: &[ConflictReport],
        side: Side,
    ) -> String {
        let mut receipts = String::new();
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::Cell) {
            let version = conflict.schema_version.0.min(self.get_published_version());
            let cells = if side == Side::Ours { &conflict.ours } else { &conflict.theirs };
            let Some(row) = self.record.list_named_rows(conflict).pop_first() else { continue };
            for (name, value) in
                cells.iter().flatten().filter(|it| conflict.columns.contains(&it.0))
            {
                let columns = ["title", "owner", "note", "priority", "body"];
                let Some(column) = columns.into_iter().find(|it| it == name) else { continue };
                // Such an ID has no event.
                let id = FIRST_STATEMENT_ID + 4 * self.record.statement_count;
                let mut seen = &choices.our_writes | &choices.their_writes;
                seen.extend(self.record.pending_statements.keys());
                let write = Write {
                    row: row.clone(),
                    effect: Effect::Set(column),
                    value: if let Value::Integer(value) = value { Some(*value) } else { None },
                    seen,
                    version,
                    newest_version: version,
                    cancels_insert: false,
                };
                self.record.statement_count += 1;
                self.record.pending_statements.insert(id, write);
                self.record.ledger.note_updates.extend((conflict.table == "notes").then_some(id));
                receipts += &format!(" INSERT INTO receipts VALUES ({id});");
            }
        }
        receipts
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
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::Cell) {
            let (winning_row, losing_row) = match winner {
                Side::Ours => (&conflict.ours, &conflict.theirs),
                Side::Theirs => (&conflict.theirs, &conflict.ours),
            };
            let rows = self.record.list_named_rows(conflict);
            for (&id, write) in &self.record.ledger.writes {
                let Effect::Set(column) = write.effect else { continue };
                let has_value = |row: &Option<Vec<_>>| {
                    row.iter().flatten().contains(&(column.to_owned(), Value::Integer(id)))
                };
                if rows.contains(&write.row)
                    && conflict.columns.iter().any(|it| it == column)
                    && has_value(losing_row)
                    && !has_value(winning_row)
                {
                    choices.defeated.insert(id);
                }
            }
            choices.assigned_rows.extend(rows.into_iter().filter(|_| is_sql));
        }
    }

    /// Records the `listing` of a complete merge, and checks that its losers are invisible.
    pub fn record_listing(
        &mut self,
        mut choices: Choices,
        listing: &WriteListing,
    ) -> Result<(), String> {
        let contents = self.read_contents()?;
        let statement_ids = self.record.pending_statements.keys().copied().collect_vec();
        for (id, write) in std::mem::take(&mut self.record.pending_statements) {
            if contents.receipts.contains(&id) {
                // The statements count as ours in the later rounds.
                choices.our_writes.insert(id);
                let is_retired = write.version <= self.record.forcibly_retired_version;
                self.record.ledger.withdrawn.extend(is_retired.then_some(id));
                self.record.ledger.writes.insert(id, write);
            }
        }
        let uncommitted = &contents.receipts - &self.read_head()?.receipts;
        let mut discarded = Vec::new();
        for listed in &listing.discarded {
            let mut ids = self.find_listed_writes(listed, &uncommitted);
            let ledger = &mut self.record.ledger;
            let deletes = ids
                .extract_if(.., |id| listed.table == "notes" && ledger.note_deletions.contains(id));
            ledger.replaced_notes.extend(deletes.collect_vec());
            // A statement of this merge shares its commit with the write that it has replaced.
            let is_shown = |id: &WriteId| {
                let write = &ledger.writes[id];
                contents.rows.get(&write.row).map(|it| it.get(write.get_column().unwrap()).copied())
                    == Some(write.value)
            };
            if ids.len() > 1 {
                ids.retain(|id| !(statement_ids.contains(id) && is_shown(id)));
            }
            self.record.transcript.push(format!("    discarded {ids:?}, {listed}"));
            let is_decided = |id| ledger.overruled.contains(&id) || ledger.withdrawn.contains(&id);
            // If the key of an assigned row conflicts, `--sql` first chooses the side whose row is shown.
            let is_assigned = |id| {
                choices.assigned_rows.iter().any(|row| is_within(&ledger.writes[&id].row, row))
            };
            let is_winning =
                |&&id: &&WriteId| choices.is_winning(id) && !is_decided(id) && !is_assigned(id);
            if let Some(id) = ids.iter().find(is_winning) {
                return Err(format!("discarded write of the winner: write {id}, {listed}"));
            }
            let is_defeated = |id: &&WriteId| {
                listed.column.is_some() || ledger.writes[id].effect == Effect::Insert
            };
            // The commit can have a part of an older version, whose write to the cell stands.
            let newest = ids.iter().max_set_by_key(|id| ledger.writes[id].version);
            choices.defeated.extend(newest.into_iter().filter(is_defeated));
            discarded.push(ids);
        }
        // The ledger has an update of `is_spam` as that of the body in the same statement.
        let flags = listing.discarded.iter().filter(|it| it.column.as_deref() == Some("is_spam"));
        let bodies = flags.map(|it| ListedWrite { column: Some("body".into()), ..it.clone() });
        let flagged = bodies.map(|it| self.find_listed_writes(&it, &uncommitted));
        self.check_scope(&choices, &discarded.iter().cloned().chain(flagged).collect_vec())?;
        self.record.ledger.overruled.extend(discarded.concat());
        for listed in &listing.kept {
            let ids = self.find_listed_writes(listed, &uncommitted);
            self.record.transcript.push(format!("    kept {ids:?}, {listed}"));
            self.record
                .returned
                .extend(ids.iter().filter(|id| self.record.ledger.overruled.contains(id)));
            // A side whose revert has lost has the write without its receipt.
            self.record
                .ledger
                .restored
                .extend(ids.iter().filter(|id| self.record.reverted.contains(id)));
        }
        for loss in &listing.accepted_losses {
            self.record.add_event("accepted loss", loss);
            let (row, ledger) =
                (self.record.find_row(&loss.table, &loss.key), &mut self.record.ledger);
            let known = choices.our_writes.union(&choices.their_writes);
            ledger.dropped.extend(known.filter(|id| Some(&ledger.writes[id].row) == row.as_ref()));
            ledger.overruled.extend(&ledger.dropped);
        }
        match choices.defeated.iter().find(|&&id| self.record.ledger.is_visible(id, &contents)) {
            Some(id) => Err(format!("visible loser of a conflict: write {id}, in {contents:?}")),
            None => Ok(()),
        }
    }

    /// Fails unless each of `discarded` has a write that conflicts with the other side or with a migration, or
    /// that is related to another such write.
    fn check_scope(&self, choices: &Choices, discarded: &[Vec<WriteId>]) -> Result<(), String> {
        let (ledger, version) =
            (&self.record.ledger, self.clone.get_status().unwrap().schema_version.0);
        let is_opposed = |id: &WriteId| {
            let write = &ledger.writes[id];
            let side = if choices.our_writes.contains(id) {
                &choices.our_writes
            } else {
                &choices.their_writes
            };
            let known = choices.our_writes.union(&choices.their_writes);
            let others = known
                .filter(|it| !side.contains(it))
                .chain(&ledger.overruled)
                .chain(&ledger.withdrawn);
            // A late comment can be spam, and a late title can change the keys of comments.
            let has_consequence = write.version < version
                && (write.row.contains('/') && write.effect != Effect::Delete
                    || write.effect == Effect::Set("title"));
            has_consequence
                || others.filter_map(|it| ledger.writes.get(it)).any(|it| are_related(write, it))
        };
        let (mut reached, mut open): (Vec<_>, Vec<_>) =
            discarded.iter().partition(|ids| ids.is_empty() || ids.iter().any(is_opposed));
        while let Some(lost) = reached.pop() {
            let follows = |ids: &mut &Vec<WriteId>| {
                ids.iter()
                    .cartesian_product(lost)
                    .any(|(a, b)| are_related(&ledger.writes[a], &ledger.writes[b]))
            };
            reached.extend(open.extract_if(.., follows));
        }
        open.first().map_or(Ok(()), |ids| Err(format!("discarded unrelated write: {ids:?}")))
    }

    /// Returns the writes of the commit of `listed` to its row and its column. A stashed commit is a part of the
    /// commit that names it, or else of the `uncommitted` writes.
    fn find_listed_writes(
        &self,
        listed: &ListedWrite,
        uncommitted: &BTreeSet<WriteId>,
    ) -> Vec<WriteId> {
        let log = self.clone.read_log(None).unwrap().map(Result::unwrap).collect_vec();
        let commit = log.iter().find(|it| it.id == listed.commit);
        let commit = commit.or_else(|| log.iter().rfind(|it| it.parents.contains(&listed.commit)));
        let mut receipts = if commit.is_some() { BTreeSet::new() } else { uncommitted.clone() };
        if let Some(commit) = commit {
            let result = self.clone.show(&commit.id.to_string(), &mut |difference| {
                if let ("receipts", Value::Integer(id)) = (&*difference.table, &difference.key[0].1)
                {
                    receipts.insert(*id);
                }
                Ok(())
            });
            result.unwrap();
        }
        let (row, record) = (self.record.find_listed_row(listed), &self.record);
        let writes = record.ledger.writes.iter().filter(|(id, write)| {
            let has_table = match &*listed.table {
                "notes" => {
                    write.effect == Effect::Set("note") || record.ledger.note_deletions.contains(id)
                }
                _ => !record.ledger.note_updates.contains(id),
            };
            Some(&write.row) == row.as_ref()
                && has_table
                && listed.column.as_deref().is_none_or(|it| write.get_column() == Some(it))
                && receipts.contains(id)
                && write.version <= listed.schema_version.0
        });
        writes.map(|(id, _)| *id).collect()
    }
}
