//! The consequences that lose a value and keep its row: an overwritten cell of a row that no late
//! commit wrote, and text that a type change would have refused in an existing row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anabranch_migrate::LostDigits;
use anabranch_table::SchemaVersion;

use super::acceptances::Acceptances;
use super::causes::CauseFinder;
use super::overwritten_cells::OverwrittenCells;
use super::writes::LateWrites;
use super::{Causes, ConsequenceCheck, LISTED_ROW_COUNT, VersionedRow};
use crate::{Branch, Conflict, ConflictKind, Result};

/// How a row loses a value.
struct Loss {
    column: String,
    /// The text that loses digits, or `None` if the cell is overwritten.
    literal: Option<String>,
}

type Losses = BTreeMap<VersionedRow, Loss>;

#[derive(Clone, Copy)]
pub(super) struct ChangedValues<'a>(pub ConsequenceCheck<'a>);

impl ChangedValues<'_> {
    /// See [`ConsequenceCheck::find_conflicts`].
    pub fn find_conflicts(
        self,
        writes: &LateWrites,
        acceptances: &Acceptances,
        finds_causes: bool,
        limit: usize,
    ) -> Result<Vec<Conflict>> {
        let ConsequenceCheck { before, after, version, .. } = self.0;
        if before.get_run(version).is_none() || after.get_run(version).is_none() {
            return Ok(Vec::new());
        }
        let list_losses = |from: &Branch, to: &Branch, limit| {
            ChangedValues(ConsequenceCheck { before: from, after: to, ..self.0 }).list_losses(
                writes,
                acceptances,
                limit,
            )
        };
        if list_losses(before, after, 1)?.is_empty() {
            return Ok(Vec::new());
        }
        // The merge can also bring commits that have passed this migration on a remote.
        let finder = CauseFinder(self.0);
        let baseline = finder.revert_writes(writes)?;
        let losses = list_losses(&baseline, after, if finds_causes { usize::MAX } else { limit })?;

        let (mut causes, mut unexplained) = (Causes::new(), BTreeSet::new());
        for row in losses.keys() {
            match writes.find_written_source(row)? {
                None if finds_causes => unexplained.insert(row.clone()),
                source => {
                    causes.entry(source.unwrap_or(row.clone())).or_default().insert(row.clone())
                }
            };
        }
        if !unexplained.is_empty() {
            let select_affected = |from: &Branch, to: &Branch| {
                let rows = list_losses(from, to, usize::MAX)?.into_keys();
                Ok(rows.filter(|row| unexplained.contains(row)).collect())
            };
            for (cause, rows) in
                finder.find_causes(baseline, writes, &unexplained, select_affected)?
            {
                causes.entry(cause).or_default().extend(rows);
            }
        }
        let oldest = causes.keys().next().map(|(version, _)| *version);
        let causes = causes.into_iter().take_while(|((version, _), _)| Some(*version) == oldest);
        causes.map(|(cause, rows)| self.create_conflict(cause, rows, &losses)).collect()
    }

    /// Returns up to `limit` rows that lose a value between `before` and `after`, and are not accepted.
    fn list_losses(
        self,
        writes: &LateWrites,
        acceptances: &Acceptances,
        limit: usize,
    ) -> Result<Losses> {
        let ConsequenceCheck { history, before, after, version } = self.0;
        let mut losses = Losses::new();
        let (Some(old_run), Some(run), Some(oldest_version)) =
            (before.get_run(version), after.get_run(version), writes.get_oldest_version())
        else {
            return Ok(losses);
        };
        let mut add_loss = |row: VersionedRow, column: &str, literal: Option<&String>| {
            if losses.len() < limit && !acceptances.covers_row(&row)? {
                losses.insert(row, Loss { column: column.to_owned(), literal: literal.cloned() });
            }
            Ok(if losses.len() < limit {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        };
        let plan = history.get_plan(after, version)?;
        let mut add_text = |text: LostDigits| -> Result<ControlFlow<()>> {
            let LostDigits { sources, converted_row, column, literal } = text;
            let previous = SchemaVersion(version.0 - 1);
            let mut rows = Vec::from_iter(sources.into_iter().map(|source| (previous, source)));
            // A row without lineage, such as a group, exists only in the output.
            if rows.is_empty() {
                rows.push((version, converted_row));
            }
            let mut flow = ControlFlow::Continue(());
            for row in rows {
                flow = add_loss(row, &column, Some(&literal))?;
            }
            Ok(flow)
        };
        plan.visit_lost_digits(history.get_context(), [old_run, run], &mut add_text)?;
        OverwrittenCells { check: self.0, oldest_version }.visit_rows(&mut |row, column| {
            match writes.is_written(&row)? {
                true => Ok(ControlFlow::Continue(())),
                false => add_loss(row, column, None),
            }
        })?;
        Ok(losses)
    }

    fn create_conflict(
        self,
        cause: VersionedRow,
        rows: BTreeSet<VersionedRow>,
        losses: &Losses,
    ) -> Result<Conflict> {
        let (version, first) = (self.0.version, rows.first().expect("a cause has a consequence"));
        let Loss { column, literal } = &losses[first];
        let cell = format!("{column} in {}", self.0.format_row(first)?);
        let subject = match *first == cause {
            true => "a late commit".to_owned(),
            false => format!("a late write to {}", self.0.format_row(&cause)?),
        };
        let effect = match literal {
            Some(text) => {
                format!("lose a sign, a leading zero or a digit of {text}, the value of {cell}")
            }
            None => format!("overwrite {cell}"),
        };
        let others = match rows.len() - 1 {
            0 => String::new(),
            count => format!(", and change {count} more"),
        };
        let listed = rows.iter().filter(|row| row.0 == cause.0 && **row != cause);
        Ok(Conflict {
            version: cause.0,
            kind: ConflictKind::Migration,
            rows: ([&cause].into_iter().chain(listed.take(LISTED_ROW_COUNT)))
                .map(|(_, row)| row.clone())
                .collect(),
            columns: Vec::new(),
            message: format!("{subject} would make migration {version} {effect}{others}"),
            consequences: Vec::from_iter(rows),
            causes: Vec::new(),
        })
    }
}
