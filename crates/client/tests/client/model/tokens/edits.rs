//! The SQL of an edit, and the changes that its author saw it make.

use itertools::Itertools;

use super::ledger::{Change, Effect};
use super::schema::{Column, Snapshot, Table, Token};
use super::steps::{Edit, StepId};

/// Returns `None` if a row of `edit` is not in `rows`. An insert or an increment adds `amount` to
/// `views`, and `get_key_offset` returns what migrations have added to the keys of a table.
pub fn format_edit(
    id: StepId,
    edit: &Edit,
    rows: &Snapshot,
    amount: i64,
    get_key_offset: impl Fn(Table) -> i64,
) -> Option<String> {
    let get_table = |token: &Token| Some(rows.get(token)?.key.0);
    let get_key = |token: &Token| rows.get(token).map(|it| it.key.1[0] + get_key_offset(it.key.0));
    let format_value = |table, column: Column, value: Option<i64>| match value {
        None => Some("NULL".to_owned()),
        Some(token) if column.get_parent_table().is_some() => Some(get_key(&token)?.to_string()),
        Some(key) if column == Column::Id => Some((key + get_key_offset(table)).to_string()),
        Some(value) => Some(value.to_string()),
    };
    let format_update = |token: &Token, assignment: String| {
        let name = get_table(token)?.get_name();
        Some(format!("UPDATE {name} SET {assignment} WHERE token = {token}"))
    };
    match edit {
        Edit::Insert(table, cells) => {
            let names = cells.keys().map(|column| column.get_name()).join(", ");
            let values = cells.iter().map(|(&it, &value)| format_value(*table, it, Some(value)));
            let (name, values) = (table.get_name(), values.collect::<Option<Vec<_>>>()?.join(", "));
            Some(format!(
                "INSERT INTO {name} (token, views, {names}) VALUES ({id}, {amount}, {values})"
            ))
        }
        Edit::Set(token, column, value) => {
            let is_change = rows.get(token)?.cells[column] != *value;
            let value = format_value(get_table(token)?, *column, *value).filter(|_| is_change)?;
            format_update(token, format!("{} = {value}", column.get_name()))
        }
        Edit::Increment(_) if amount == 0 => None,
        Edit::Increment(token) => format_update(token, format!("views = views + {amount}")),
        Edit::Delete(token) => {
            Some(format!("DELETE FROM {} WHERE token = {token}", get_table(token)?.get_name()))
        }
        Edit::SwapKeys(first, second) if first == second => None,
        Edit::SwapKeys(first, second) => {
            let (name, sum) = (get_table(first)?.get_name(), get_key(first)? + get_key(second)?);
            Some(format!("UPDATE {name} SET id = {sum} - id WHERE token IN ({first}, {second})"))
        }
        Edit::ShiftKeys(table) => Some(format!("UPDATE {} SET id = id + 1", table.get_name())),
    }
}

/// Returns the changes of the write that turned `before` into `after`. It deleted the row `deleted` directly.
pub fn describe_write(before: &Snapshot, after: &Snapshot, deleted: Option<Token>) -> Vec<Change> {
    let mut changes = Vec::new();
    for &token in before.keys().chain(after.keys()).unique() {
        let (old, new) = (before.get(&token), after.get(&token));
        let mut add_effect = |effect| changes.push(Change { token, effect });
        match (old, new) {
            (_, None) if deleted == Some(token) => add_effect(Effect::Delete),
            (_, None) => add_effect(Effect::Cascade),
            (None, Some(new)) => {
                add_effect(Effect::Insert);
                add_effect(Effect::Add(new.views));
                new.cells.iter().for_each(|(&it, &value)| add_effect(Effect::Set(it, value)));
            }
            (Some(old), Some(new)) => {
                for (&column, &value) in &new.cells {
                    if old.cells[&column] != value && deleted.is_some() {
                        add_effect(Effect::SetNull(column));
                    } else if old.cells[&column] != value {
                        add_effect(Effect::Set(column, value));
                    } else if old.stored_cells[&column] != new.stored_cells[&column] {
                        add_effect(Effect::FollowKey(column));
                    }
                }
                if old.views != new.views {
                    add_effect(Effect::Add(new.views - old.views));
                }
            }
        }
    }
    changes
}
