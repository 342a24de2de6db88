//! Keys that the database derives: content keys, and the hidden keys of tables without a key.
//!
//! A content key is a function of the row's source cells and an ordinal, and of nothing else, so
//! every clone derives the same key for the same content.

use anabranch_base::compute_hash;
use serde::{Deserialize, Serialize};

use crate::cell::append_cell;
use crate::{AsValueRef, ColumnId, Key, KeyRange, TableSchema, Value, ValueRef};

/// Separates the hashes of content keys from all other hashes. It is short because the hash
/// function's cost grows with each block of 64 bytes.
const HASH_DOMAIN: &[u8] = b"key\0";
const MAX_TIME_PREFIX: i64 = (1 << 48) - 1;

/// No content has more rows than this, so a key with a larger ordinal belongs to other content.
const ORDINAL_COUNT: u64 = 1 << 32;

/// What happens when rows derive the same content key. The variant order is part of the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DuplicateRule {
    /// A rekey fails, and so does an insert.
    #[default]
    Fail,
    /// A rekey keeps the row with the smallest encoding. An insert fails.
    Collapse,
    /// The key covers every other column, and identical rows take the ordinals 0, 1, 2 and so on.
    Keep,
}

/// The definition of a primary key that is derived from the row when it is inserted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentKey {
    /// The UUID column that holds the key. It is the whole primary key.
    pub column: ColumnId,
    /// The columns that are hashed, in order.
    pub source_columns: Vec<ColumnId>,
    /// The TIMESTAMP or INTEGER source column that gives the key its leading 48 bits.
    pub ordered_by: Option<ColumnId>,
    /// What happens to rows with equal source cells.
    pub on_duplicate: DuplicateRule,
}

/// Derives the content keys of one table without allocating. Create one for each thread.
#[derive(Clone, Debug)]
pub struct KeyDeriver {
    /// The column index and absent value of each source column.
    sources: Vec<(usize, Value)>,
    order_column_index: Option<usize>,
    hash_input: Vec<u8>,
}

impl KeyDeriver {
    /// Returns a deriver for `content_key` that reads rows of `table`.
    pub fn new(table: &TableSchema, content_key: &ContentKey) -> Self {
        let sources = table.get_column_indexes(&content_key.source_columns);
        Self {
            sources: sources.map(|i| (i, table.columns[i].absent_value.clone())).collect(),
            order_column_index: content_key.ordered_by.and_then(|id| table.get_column_index(id)),
            hash_input: Vec::new(),
        }
    }

    /// Returns the key of `row`, a version 8 UUID. `ordinal` is 0 unless another row holds that key:
    /// an edited one, or an identical one under [`DuplicateRule::Keep`]. The key cell is not read.
    pub fn derive_uuid(&mut self, row: &[impl AsValueRef], ordinal: u64) -> [u8; 16] {
        let input = &mut self.hash_input;
        input.clear();
        input.extend_from_slice(HASH_DOMAIN);
        // Omitting trailing absent cells keeps the key of a row unchanged by an added column.
        let mut end = input.len();
        for (index, absent_value) in &self.sources {
            let value = row[*index].as_value_ref();
            input.push(value.get_type().map_or(0, |column_type| column_type as u8 + 1));
            append_cell(value, input);
            if value != absent_value.as_value_ref() {
                end = input.len();
            }
        }
        let hash = compute_hash(&input[..end]);
        let mut uuid: [u8; 16] = std::array::from_fn(|index| hash[index]);
        if let Some(index) = self.order_column_index {
            let prefix = match row[index].as_value_ref() {
                ValueRef::Timestamp(microseconds) => microseconds / 1000,
                ValueRef::Integer(integer) => integer,
                _ => 0,
            };
            uuid[..6].copy_from_slice(&prefix.clamp(0, MAX_TIME_PREFIX).to_be_bytes()[2..]);
        }
        uuid[6] = uuid[6] & 0x0f | 0x80;
        // The bit after the variant is cleared so that adding an ordinal cannot carry into it.
        uuid[8] = uuid[8] & 0x1f | 0x80;
        add_ordinal(uuid, ordinal)
    }
}

/// Returns the content key with `ordinal`, given the key with ordinal 0. The keys of identical rows
/// are consecutive, so a sort groups them and one range scan finds the smallest free ordinal.
pub fn add_ordinal(first_uuid: [u8; 16], ordinal: u64) -> [u8; 16] {
    u128::from_be_bytes(first_uuid).wrapping_add(ordinal.into()).to_be_bytes()
}

/// Returns the encoded keys of all ordinals of the content key `first_uuid`.
pub fn get_ordinal_range(first_uuid: [u8; 16]) -> KeyRange {
    let encode = |ordinal| encode_content_key(first_uuid, ordinal).0.into();
    KeyRange { start: encode(0), end: encode(ORDINAL_COUNT) }
}

/// Returns whether the encoded content key `key` is in [`get_ordinal_range`] of `first_uuid`.
pub fn has_ordinal_of(key: &[u8], first_uuid: [u8; 16]) -> bool {
    let get_ordinal =
        |uuid| u128::from_be_bytes(uuid).wrapping_sub(u128::from_be_bytes(first_uuid));
    key.last_chunk().is_some_and(|&uuid| get_ordinal(uuid) < ORDINAL_COUNT.into())
}

/// Returns the encoded primary key with `ordinal`, given the content key with ordinal 0.
pub fn encode_content_key(first_uuid: [u8; 16], ordinal: u64) -> Key {
    Key::from_values([ValueRef::Uuid(add_ordinal(first_uuid, ordinal))])
}

/// Generates the hidden keys of the rows that one transaction inserts, in increasing order.
///
/// A key is 56 bits of the transaction's start time in microseconds, a 32-bit counter and 40 bits
/// of the hash of a salt, so rows keep their insertion order and rows of two clones never fuse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenKeyGenerator {
    next_key: u128,
}

impl HiddenKeyGenerator {
    const COUNTER_SHIFT: u32 = 40;
    const TIME_SHIFT: u32 = 72;

    /// Returns a generator. `salt` must cover the clone's ID and a nonce.
    pub fn new(start_microseconds: i64, salt: &[u8]) -> Self {
        let salt = compute_hash(salt)[..5].iter().fold(0, |bits, &b| bits << 8 | u128::from(b));
        Self { next_key: u128::from(start_microseconds.cast_unsigned()) << Self::TIME_SHIFT | salt }
    }

    /// Returns the next key.
    pub fn generate_uuid(&mut self) -> [u8; 16] {
        let uuid = self.get_uuid_at(0);
        self.skip_keys(1);
        uuid
    }

    /// Returns the key that follows the next `offset` keys, without advancing.
    pub fn get_uuid_at(&self, offset: u64) -> [u8; 16] {
        self.next_key.wrapping_add(u128::from(offset) << Self::COUNTER_SHIFT).to_be_bytes()
    }

    /// Advances past `key_count` keys.
    pub fn skip_keys(&mut self, key_count: u64) {
        self.next_key = u128::from_be_bytes(self.get_uuid_at(key_count));
    }
}
