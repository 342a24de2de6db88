//! Finding keys by ranges of the primary tree or of an index.

use anabranch_tree::{Direction, LayeredCursor, LayeredTree, NodeStore};

use crate::{
    AccessPath, AsValueRef, ColumnId, Key, KeyRange, Result, Row, Snapshot, TableError,
    TableSchema, encode_content_key, get_ordinal_range,
};

impl KeyRange {
    /// Returns a cursor over the entries of `tree` in this range.
    pub fn open_cursor(
        &self,
        nodes: &NodeStore,
        tree: &LayeredTree,
        direction: Direction,
    ) -> LayeredCursor {
        let (start, end) = self.get_bounds();
        tree.range(nodes, start, end, direction)
    }
}

impl Snapshot {
    /// Returns the keys of at most `limit` rows of `table` whose `columns` hold `values`.
    ///
    /// `columns`, in any order, must lead the primary key or an index, as those of a unique key
    /// and of both sides of a foreign key do.
    pub fn find_keys(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        columns: &[ColumnId],
        values: &[impl AsValueRef],
        limit: usize,
    ) -> Result<Vec<Key>> {
        let (path, path_columns) = table.require_prefix_path(columns)?;
        let prefix = Key::from_values(list_positions(columns, path_columns).map(|i| &values[i]));
        let tree = self.get_tree(table.id, path);
        let index = match path {
            AccessPath::PrimaryKey if columns.len() == table.primary_key.len() => {
                return Ok(tree.get(nodes, &prefix)?.map(|_| prefix).into_iter().collect());
            }
            AccessPath::PrimaryKey => None,
            AccessPath::Index(id) => Some(table.get_index(id)?),
        };
        let range = KeyRange::from_encoded_prefix(&prefix);
        let mut entries = range.open_cursor(nodes, &tree, Direction::Forward);
        let mut keys = Vec::new();
        while keys.len() < limit
            && let Some((entry, _)) = entries.next()?
        {
            keys.push(Key::from_slice(index.map_or(Ok(entry), |i| i.get_primary_key(entry))?));
        }
        Ok(keys)
    }
}

impl TableSchema {
    pub(crate) fn require_prefix_path(
        &self,
        columns: &[ColumnId],
    ) -> Result<(AccessPath, &[ColumnId])> {
        self.find_prefix_path(columns).ok_or_else(|| {
            let names = self.get_column_names(columns).join(", ");
            TableError::InvalidSchema(format!("table {} has no index on ({names})", self.name))
        })
    }
}

/// Returns the position in `columns` of each of `permuted_columns`.
pub(crate) fn list_positions(
    columns: &[ColumnId],
    permuted_columns: &[ColumnId],
) -> impl Iterator<Item = usize> {
    permuted_columns.iter().filter_map(|id| columns.iter().position(|column| column == id))
}

/// Returns the rows of the primary tree `rows` that hold an ordinal of the content key `first_uuid`.
/// They were inserted with that content, and may have been edited since.
pub fn list_ordinal_rows(
    nodes: &NodeStore,
    table: &TableSchema,
    rows: &LayeredTree,
    first_uuid: [u8; 16],
) -> Result<Vec<(Key, Row)>> {
    let mut entries = get_ordinal_range(first_uuid).open_cursor(nodes, rows, Direction::Forward);
    let mut found = Vec::new();
    while let Some((key, value)) = entries.next()? {
        found.push((Key::from_slice(key), table.decode_row(key, value)?));
    }
    Ok(found)
}

/// Returns the smallest ordinal, from `min_ordinal` on, whose content key is not in the primary
/// tree `rows`. `first_uuid` is the key with ordinal 0.
pub fn find_free_ordinal(
    nodes: &NodeStore,
    rows: &LayeredTree,
    first_uuid: [u8; 16],
    min_ordinal: u64,
) -> Result<u64> {
    let get_key = |ordinal| encode_content_key(first_uuid, ordinal);
    if rows.get(nodes, &get_key(min_ordinal))?.is_none() {
        return Ok(min_ordinal);
    }
    // The first `count` ordinals are all taken exactly if their range holds `count` rows, so ranks
    // find the first gap without reading the identical rows.
    let first_rank = rows.get_rank(nodes, &get_key(min_ordinal))?;
    let are_all_taken = |count: u64| -> Result<bool> {
        Ok(rows.get_rank(nodes, &get_key(min_ordinal + count))? - first_rank == count)
    };
    let (mut taken_count, mut bound) = (1, 2);
    while are_all_taken(bound)? {
        (taken_count, bound) = (bound, 2 * bound);
    }
    while bound - taken_count > 1 {
        let middle = taken_count.midpoint(bound);
        *if are_all_taken(middle)? { &mut taken_count } else { &mut bound } = middle;
    }
    Ok(min_ordinal + taken_count)
}
