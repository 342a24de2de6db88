//! The effects that an entry records: the reversible changes that its merge made to the trees.
//!
//! Most head rows change exactly as one commit wrote them or as their base row changed. Such a
//! change is implied, and only the others are listed.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::HASH_LENGTH;
use anabranch_table::{
    ColumnId, Key, RootHash, RowChange, RowId, SchemaVersion, TableId, TableSchema, Value,
};
use anabranch_tree::Tree;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AcceptedCommit, RowDelta, TableWrites};

/// What one entry changed at one schema version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VersionEffect {
    pub version: SchemaVersion,
    /// The root hash of the head after the entry. A clone's own entry has none if the head has
    /// deltas.
    #[serde(with = "zero_if_absent")]
    pub root_hash: Option<RootHash>,
    /// The head changes that differ from the implied ones. `None` cancels an implied change.
    pub head: BTreeMap<TableId, TreeEffect<Option<RowDelta>>>,
    /// Present if the entry created the version or wrote to an older one.
    pub base: Option<BaseEffect>,
    /// The origins of bulk-written rows whose source maps to no row any more. A bulk write does
    /// not list its origins, so nothing else leads to these rows if the source returns.
    pub observers: BTreeSet<Observer>,
}

/// Encodes an optional hash as the hash alone, so that the bytes and IDs of entries that have one are
/// those of format version 1.
mod zero_if_absent {
    use anabranch_table::RootHash;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(hash: &Option<RootHash>, output: S) -> Result<S::Ok, S::Error> {
        hash.unwrap_or_default().serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<RootHash>, D::Error> {
        Ok(Some(RootHash::deserialize(input)?).filter(|hash| *hash != RootHash::default()))
    }
}

/// The fact that a writer of `row` saw the migration to `version` map `source` towards that row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Observer {
    pub version: SchemaVersion,
    pub source: RowId,
    pub row: RowId,
}

/// What one entry changed in the output of one migration.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct BaseEffect {
    /// The hash of the base trees and the lineage after the entry.
    pub hash: [u8; HASH_LENGTH],
    pub tables: BTreeMap<TableId, TreeEffect<RowDelta>>,
    pub lineage: BTreeMap<u32, LineageEffect>,
    /// The affected rows of the previous version with their targets, for clones that lack that
    /// version's trees. In a table that keeps its keys, only rows without a target are listed.
    /// `None` if the rows are too many to list.
    pub relocations: Option<Relocations>,
    pub redirects: Vec<Redirect>,
}

pub(crate) type Relocations = Vec<(RowId, Vec<RowId>)>;

/// The last fields of a [`BaseEffect`]. Without redirects they have the encoding of the optional
/// relocations alone, so that the entries of format versions 1 and 2 keep their IDs.
#[derive(Serialize, Deserialize)]
enum EncodedMoves<R, D> {
    Unlisted,
    Listed(R),
    WithRedirects(Option<R>, D),
}

impl Serialize for BaseEffect {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { hash, tables, lineage, relocations, redirects } = self;
        let moves = match (relocations.as_ref(), redirects.is_empty()) {
            (None, true) => EncodedMoves::Unlisted,
            (Some(relocations), true) => EncodedMoves::Listed(relocations),
            (relocations, false) => EncodedMoves::WithRedirects(relocations, redirects),
        };
        (hash, tables, lineage, moves).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BaseEffect {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (hash, tables, lineage, moves) = Deserialize::deserialize(deserializer)?;
        let (relocations, redirects) = match moves {
            EncodedMoves::Unlisted => (None, Vec::new()),
            EncodedMoves::Listed(relocations) => (Some(relocations), Vec::new()),
            EncodedMoves::WithRedirects(relocations, redirects) => (relocations, redirects),
        };
        Ok(Self { hash, tables, lineage, relocations, redirects })
    }
}

/// The fact that a key of a base no longer identifies the row that it did before the entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Redirect {
    pub table: TableId,
    /// `None` if the keys of the table are too many to list.
    pub key: Option<RedirectedKey>,
    pub scope: RedirectScope,
    /// The rows of older versions whose writes in the entry caused it. It is empty if those are unknown.
    pub causes: Vec<(SchemaVersion, RowId)>,
}

/// What a redirect affects besides the references to its key. The variant order is part of the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RedirectScope {
    /// No row has the key. It affects a write only once another row has taken the key.
    #[default]
    Removed,
    /// Nothing else, since the origins of a write tell whether its row has moved.
    References,
    /// Every write to the row.
    Writes,
    /// Nothing. Only release 0.2.0 records it, for a row that concurrent commits deleted.
    Deleted,
    /// Nothing by itself. The copy without lineage under the key is not confirmed to have kept its source.
    Unconfirmed,
    /// Nothing. Every copy of the table for which the entry has no other redirect has kept its source.
    Confirmed,
}

/// A value of a primary or unique key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RedirectedKey {
    /// The primary key of the row that had the value.
    pub row: Key,
    pub cells: Vec<(ColumnId, Value)>,
}

impl BaseEffect {
    /// Returns the effect of the entry that creates a version whose base has `hash`.
    pub fn from_new_version(hash: [u8; HASH_LENGTH]) -> Self {
        Self { hash, relocations: Some(Vec::new()), ..Self::default() }
    }
}

/// The value before and after, for each changed key of a lineage tree.
pub(crate) type LineageEffect = TreeEffect<(Option<Bytes>, Option<Bytes>)>;

/// The change of one tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TreeEffect<T> {
    /// One change for each key, ordered by key.
    Keys(Vec<(Key, T)>),
    /// Too many keys to list.
    Replace { before: Tree, after: Tree },
}

impl<T> TreeEffect<T> {
    fn count_keys(&self) -> usize {
        match self {
            Self::Keys(changes) => changes.len(),
            Self::Replace { .. } => 0,
        }
    }

    fn list_trees(&self) -> Vec<Tree> {
        match self {
            Self::Keys(_) => Vec::new(),
            Self::Replace { before, after } => vec![before.clone(), after.clone()],
        }
    }
}

impl VersionEffect {
    pub fn list_trees(&self) -> Vec<Tree> {
        let mut trees: Vec<_> = self.head.values().flat_map(TreeEffect::list_trees).collect();
        if let Some(base) = &self.base {
            trees.extend(base.tables.values().flat_map(TreeEffect::list_trees));
            trees.extend(base.lineage.values().flat_map(TreeEffect::list_trees));
        }
        trees
    }

    /// Returns the number of listed changes of the head, the base and the lineage.
    pub fn count_listed_changes(&self) -> usize {
        let base_counts = self.base.iter().flat_map(|base| {
            let table_counts = base.tables.values().map(TreeEffect::count_keys);
            table_counts.chain(base.lineage.values().map(TreeEffect::count_keys))
        });
        self.head.values().map(TreeEffect::count_keys).chain(base_counts).sum()
    }

    /// Returns every head change outside replaced tables, given the commits of the same entry.
    pub fn list_head_deltas<'a>(
        &'a self,
        commits: &'a [AcceptedCommit],
    ) -> impl Iterator<Item = (TableId, &'a Key, &'a RowDelta)> {
        let mut deltas = list_implied_deltas(self.version, commits, self.base.as_ref());
        for (&table, effect) in &self.head {
            match effect {
                TreeEffect::Keys(overrides) => {
                    let overrides = overrides.iter().map(|(key, delta)| (key, delta.as_ref()));
                    deltas.entry(table).or_default().extend(overrides);
                }
                TreeEffect::Replace { .. } => drop(deltas.remove(&table)),
            }
        }
        deltas.into_iter().flat_map(|(table, deltas)| {
            deltas.into_iter().filter_map(move |(key, delta)| Some((table, key, delta?)))
        })
    }
}

/// The implied change of each row of each table; `None` if the row has several candidates.
pub(crate) type ImpliedDeltas<'a> = BTreeMap<TableId, BTreeMap<&'a Key, Option<&'a RowDelta>>>;

/// Returns the head changes of `version` that need not be listed.
pub(crate) fn list_implied_deltas<'a>(
    version: SchemaVersion,
    commits: &'a [AcceptedCommit],
    base: Option<&'a BaseEffect>,
) -> ImpliedDeltas<'a> {
    let mut implied = ImpliedDeltas::new();
    let mut add_candidate = |table: TableId, key: &'a Key, delta: &'a RowDelta| {
        let deltas = implied.entry(table).or_default();
        deltas.entry(key).and_modify(|delta| *delta = None).or_insert(Some(delta));
    };
    let changesets = commits.iter().flat_map(|accepted| &accepted.commit.changesets);
    for changeset in changesets.filter(|changeset| changeset.version == version) {
        for (table, writes) in &changeset.tables {
            if let TableWrites::Rows(writes) = writes {
                writes.iter().for_each(|write| add_candidate(*table, &write.key, &write.delta));
            }
        }
    }
    for (table, effect) in base.iter().flat_map(|base| &base.tables) {
        if let TreeEffect::Keys(deltas) = effect {
            deltas.iter().for_each(|(key, delta)| add_candidate(*table, key, delta));
        }
    }
    implied
}

/// Returns the overrides that turn `implied` into exactly `changes`.
pub(crate) fn list_overrides(
    table: &TableSchema,
    changes: &[RowChange],
    mut implied: BTreeMap<&Key, Option<&RowDelta>>,
) -> Vec<(Key, Option<RowDelta>)> {
    let mut overrides = Vec::new();
    for change in changes {
        let delta = RowDelta::compute(table, change.before.as_ref(), change.after.as_ref());
        if implied.remove(&change.key).flatten() != delta.as_ref() {
            overrides.push((change.key.clone(), delta));
        }
    }
    let cancelled = implied.into_iter().filter(|(_, delta)| delta.is_some());
    overrides.extend(cancelled.map(|(key, _)| (key.clone(), None)));
    overrides.sort_by(|left, right| left.0.cmp(&right.0));
    overrides
}
