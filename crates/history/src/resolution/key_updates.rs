//! Pairs the delete and the insert that an update of a primary key is stored as.
//!
//! A commit records which belong together only if it updates few keys. Otherwise an insert whose
//! origin is ambiguous stays unpaired, because retracting it with another row's delete loses a row.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, Row, TableSchema};
use anabranch_tree::NodeStore;

use crate::{Result, RowDelta, TableWrites};

/// Returns the old and the new key of each row whose primary key `writes` updated.
/// `get_cascaded_key` returns the key that `ON UPDATE CASCADE` gives to a row.
pub(super) fn find_key_updates(
    nodes: &NodeStore,
    table: &TableSchema,
    writes: &TableWrites,
    get_cascaded_key: impl Fn(&Row) -> Key,
) -> Result<Vec<(Key, Key)>> {
    // The keys of the key updates with their original keys, if they can be told from other writes.
    let (mut assigned_columns, keys): (BTreeSet<ColumnId>, Option<BTreeMap<_, _>>) = match writes {
        TableWrites::Bulk(write) if write.is_legacy => return Ok(Vec::new()),
        TableWrites::Bulk(write) => {
            let is_listed = !write.key_updates.is_empty() && !write.has_only_key_updates();
            let keys = is_listed.then(|| write.list_key_updates(nodes).collect::<Result<_>>());
            (write.read_columns.iter().copied().collect(), keys.transpose()?)
        }
        TableWrites::Rows(writes) => {
            let updates = writes.iter().filter(|write| write.kind.is_key_update());
            let columns = updates.clone().flat_map(|write| &write.relative_columns);
            let keys = updates.map(|write| (write.key.clone(), write.original_key.clone()));
            (columns.copied().collect(), Some(keys.collect()))
        }
    };
    assigned_columns.retain(|column| table.primary_key.contains(column));
    if assigned_columns.is_empty() {
        return Ok(Vec::new());
    }

    let (mut old_rows, mut new_rows, mut has_update) = (BTreeMap::new(), BTreeMap::new(), false);
    for item in writes.list_deltas(nodes, table) {
        let (key, delta) = item?;
        if keys.as_ref().is_some_and(|keys| !keys.contains_key(&key)) {
            continue;
        }
        let (rows, encoded) = match delta {
            RowDelta::Delete(row) => (&mut old_rows, row),
            RowDelta::Insert(row) => (&mut new_rows, row),
            RowDelta::Update(_) => {
                has_update = true;
                continue;
            }
        };
        rows.insert(key.clone(), table.decode_row(&key, &encoded)?);
    }
    let mut pairs = Vec::new();
    for (new_key, old_key) in keys.into_iter().flatten() {
        if let Some(old_key) = old_key
            && new_rows.contains_key(&new_key)
            && old_rows.remove(&old_key).is_some()
        {
            new_rows.remove(&new_key);
            pairs.push((old_key, new_key));
        }
    }
    old_rows.retain(|old_key, row| {
        let Some((new_key, _)) = new_rows.remove_entry(&get_cascaded_key(row)) else { return true };
        pairs.push((old_key.clone(), new_key));
        false
    });

    // The old and the new keys of the rows that are equal in all other columns.
    let mut groups = BTreeMap::<Row, [Vec<Key>; 2]>::new();
    for (index, rows) in [old_rows, new_rows].into_iter().enumerate() {
        for (key, row) in rows {
            let cells = table.columns.iter().zip(row);
            let cells = cells.filter(|(column, _)| !assigned_columns.contains(&column.id));
            groups.entry(cells.map(|(_, value)| value).collect()).or_default()[index].push(key);
        }
    }
    let (mut deleted, mut inserted) = (Vec::new(), Vec::new());
    for [old_keys, new_keys] in groups.into_values() {
        if old_keys.len() == new_keys.len() {
            pairs.extend(old_keys.into_iter().zip(new_keys));
        } else {
            deleted.extend(old_keys);
            inserted.extend(new_keys);
        }
    }
    // Other cells of the row changed too. After `SET id = id + 1`, an updated key can be its origin.
    if deleted.len() == 1 && inserted.len() == 1 && !has_update {
        pairs.extend(deleted.into_iter().zip(inserted));
    }
    Ok(pairs)
}
