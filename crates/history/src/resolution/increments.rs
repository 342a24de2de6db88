//! Selects the increments of `MERGE SUM` cells that lose a CHECK conflict.

use std::collections::BTreeMap;

use anabranch_sql::find_check_violations;
use anabranch_table::{MergeRule, Row, RowChange, Value};

use super::choice::Choice;
use super::sides::SideWrite;
use crate::history::get_table;
use crate::{AmendmentKind, Conflict, ConflictKind, Result, RowDelta};

impl Choice<'_> {
    /// Removes from `losing` the increments that can stand in `conflict`. Only those with the sign of
    /// their side's net change lose, newest first, until the row satisfies its CHECK constraints.
    pub fn select_violating_increments(
        &self,
        conflict: &Conflict,
        losing: Vec<SideWrite>,
    ) -> Result<Vec<SideWrite>> {
        let (ConflictKind::Check, [id]) = (conflict.kind, &conflict.rows[..]) else {
            return Ok(losing);
        };
        let (history, table) = (self.merge.history, get_table(&self.merged_rows.schema, id.table)?);
        let Some(mut row) = self.merged_rows.get_row(history.get_nodes(), id.table, &id.key)?
        else {
            return Ok(losing);
        };
        let (mut increments, mut net_changes) = (Vec::new(), BTreeMap::<_, i128>::new());
        for (write_index, write) in losing.iter().enumerate() {
            let RowDelta::Update(cells) = &write.delta else { return Ok(losing) };
            let index = table.get_column_index(cells[0].column);
            let Some(index) = index.filter(|_| write.row.table == id.table) else { continue };
            let (before, after) = match write.undo {
                AmendmentKind::Retract => (&cells[0].before, &cells[0].after),
                _ => (&cells[0].after, &cells[0].before),
            };
            match (table.columns[index].merge_rule, before, after) {
                (Some(MergeRule::Sum), Value::Integer(before), Value::Integer(after)) => {
                    let difference = i128::from(*after) - i128::from(*before);
                    *net_changes.entry(index).or_default() += difference;
                    increments.push((write.stamp.position, write_index, index, difference));
                }
                _ if write.version == self.version => row[index] = before.clone(),
                _ => {}
            }
        }
        let is_valid = |row: &Row| -> Result<bool> {
            let change = RowChange { key: id.key.clone(), before: None, after: Some(row.clone()) };
            Ok(find_check_violations(table, &[change])?.is_empty())
        };
        let mut are_kept = vec![false; losing.len()];
        increments.iter().for_each(|&(_, write_index, ..)| are_kept[write_index] = true);
        increments.retain(|(.., index, it)| it.signum() == net_changes[index].signum());
        increments.sort_unstable();
        if !are_kept.contains(&true) {
            return Ok(losing);
        }
        while !are_kept.contains(&false) || !is_valid(&row)? {
            if let Some((_, write_index, index, difference)) = increments.pop()
                && let Value::Integer(value) = row[index]
                && let Ok(value) = i64::try_from(i128::from(value) - difference)
            {
                (row[index], are_kept[write_index]) = (Value::Integer(value), false);
            } else {
                return Ok(losing);
            }
        }
        let writes = losing.into_iter().zip(are_kept);
        Ok(writes.filter_map(|(write, is_kept)| (!is_kept).then_some(write)).collect())
    }
}
