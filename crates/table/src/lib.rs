//! Schemas, rows, keys, indexes and constraints.
//!
//! This crate maps typed rows onto prolly trees. Every value, key and row has exactly one encoding,
//! so equal contents have equal canonical trees and an equal [`RootHash`]. It holds SQL only as text.
//!
//! | Layer | Types |
//! |---|---|
//! | Values | [`Value`], [`ValueRef`], [`ColumnType`] |
//! | Catalog | [`Schema`], [`TableSchema`] |
//! | Encodings | [`Key`], [`TableSchema::encode_row`], [`RowReader`], [`KeyDeriver`] |
//! | Contents | [`Snapshot`], [`RowChange`], [`diff_rows`], [`find_violations`] |
//! | Whole tables | [`BulkLoader`], [`build_indexes`], [`find_table_violations`] |

mod bulk;
mod cell;
mod column_type;
mod constraints;
mod content_key;
mod error;
mod identifiers;
mod key;
pub mod limits;
mod reader;
mod real_text;
mod row;
mod scan;
mod schema;
mod schema_validation;
mod snapshot;
mod timestamp;
mod trees;
mod value;

pub use bulk::{
    BulkLoader, IndexEmitter, LoadOutcome, RejectedRow, RowWriter, build_index_trees,
    build_indexes, find_bulk_violations, find_table_violations, update_indexes,
};
pub use cell::{encode_cell, split_encoded_cells};
pub use column_type::ColumnType;
pub use constraints::{Violation, ViolationKind, find_violations};
pub use content_key::{
    ContentKey, DuplicateRule, HiddenKeyGenerator, KeyDeriver, add_ordinal, encode_content_key,
    get_ordinal_range, has_ordinal_of,
};
pub use error::{Result, TableError};
pub use identifiers::{ChainHash, ColumnId, IndexId, RootHash, SchemaVersion, TableId};
pub use key::{Key, KeyRange, RowId, append_key_cell, decode_key_cells, split_key_cells};
pub use reader::{Cells, RowReader, RowView};
pub use scan::{find_free_ordinal, list_ordinal_rows};
pub use schema::{
    AccessPath, Check, ChildEffect, ChildValue, Column, ForeignKey, ForeignKeyAction,
    HIDDEN_KEY_NAME, Index, MergeRule, ParentEvent, Schema, TableSchema, View,
};
pub use snapshot::{RowChange, Snapshot, decode_difference, diff_rows};
pub use timestamp::{DateOrder, format_timestamp, parse_local_timestamp, parse_timestamp};
pub use trees::{CanonicalTables, TableTrees};
pub use value::{AsValueRef, Row, Value, ValueRef, format_uuid};
