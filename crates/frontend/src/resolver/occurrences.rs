//! Finds the names in a query that denote one table or column, so that it can be renamed.

use std::collections::BTreeSet;

use anabranch_table::TableId;

use crate::syntax::{self, ColumnName};
use crate::{Expression, ExpressionKind, Item, NodeId, Source};

/// A stored table, or one of its columns.
#[derive(Clone, Copy, Debug)]
pub struct SchemaObject {
    /// The table.
    pub table: TableId,
    /// The index of the column in the table.
    pub column_index: Option<usize>,
}

/// The names so far that denote `object`. Without an object, nothing is recorded.
#[derive(Default)]
pub(super) struct Occurrences {
    pub object: Option<SchemaObject>,
    /// The byte offset of each name in the text.
    pub offsets: BTreeSet<usize>,
    /// The items that have the object's name, or a column with its name.
    items: BTreeSet<NodeId>,
}

impl Occurrences {
    /// Records that `join` resolved to `item`.
    pub fn record_item(&mut self, join: &syntax::Join<'_>, item: &Item) {
        if let (Some(object), Source::Table(table, _)) = (self.object, &item.source)
            && let syntax::Source::Named { offset, .. } = join.source
            && table.id == object.table
        {
            let is_table = object.column_index.is_none();
            self.offsets.extend(is_table.then_some(offset));
            self.items.extend((!is_table || join.alias.is_none()).then_some(item.id));
        }
    }

    /// Records that `name` resolved to `value`.
    pub fn record_column(&mut self, name: &ColumnName<'_>, value: &Expression) {
        if name.table.is_some() {
            self.record_qualifier(name.table_offset, value);
        }
        if let (Some(object), ExpressionKind::Column(column)) = (self.object, &value.kind)
            && object.column_index == Some(column.index)
            && self.items.contains(&column.item)
        {
            self.offsets.insert(name.offset);
        }
    }

    /// Records that the name at `offset` denotes the item of the column `value`.
    pub fn record_qualifier(&mut self, offset: usize, value: &Expression) {
        if let (Some(object), ExpressionKind::Column(column)) = (self.object, &value.kind)
            && object.column_index.is_none()
            && self.items.contains(&column.item)
        {
            self.offsets.insert(offset);
        }
    }
}
