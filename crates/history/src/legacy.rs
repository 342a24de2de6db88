//! Encodes commits so that those of format version 1 keep their bytes, and therefore their IDs.
//!
//! Commits and their writes are embedded in other records and have no version byte of their own.
//! Instead, version 2 starts with a tag that the first field of version 1 never has.

use std::collections::BTreeMap;

use anabranch_base::{HASH_LENGTH, decode, encode};
use anabranch_migrate::Lineage;
use anabranch_table::{ChainHash, ColumnId, SchemaVersion};
use anabranch_tree::Tree;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BulkWrite, Changeset, Commit, CommitContent, CommitKind, OmittedWrite, Parent};

/// The fields of a version 1 commit after its kind.
type CommitFields =
    (Vec<Parent>, SchemaVersion, ChainHash, String, i64, u64, String, Vec<Changeset>);

/// Version 1 starts with the tag of its [`CommitKind`].
#[derive(Deserialize)]
enum EncodedCommit {
    Regular(CommitFields),
    Claim(CommitFields),
    Carried(CommitFields),
    Entry(u64, [u8; HASH_LENGTH], CommitFields),
    Version2(CommitContent),
    WithOmittedWrites(CommitContent, Vec<OmittedWrite>),
}

const COMMIT_VERSION_2_TAG: u8 = 4;
const OMITTED_WRITES_TAG: u8 = 5;

/// A commit is encoded in version 1 whenever that has room for it, so it has one encoding.
impl Serialize for Commit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let content: &CommitContent = self;
        let CommitContent {
            kind,
            parents,
            schema_version,
            chain_hash,
            author,
            time,
            nonce,
            message,
            changesets,
            amendments,
            accepted_consequences,
            late_versions,
            omitted_writes,
        } = content;
        if !omitted_writes.is_empty() {
            return (OMITTED_WRITES_TAG, content, omitted_writes).serialize(serializer);
        }
        let has_version_1_kind = match kind {
            CommitKind::Regular
            | CommitKind::Claim
            | CommitKind::Carried
            | CommitKind::Entry { .. } => true,
            CommitKind::Graft { .. } => false,
        };
        if has_version_1_kind
            && amendments.is_empty()
            && accepted_consequences.is_empty()
            && late_versions.is_empty()
        {
            (kind, parents, schema_version, chain_hash, author, time, nonce, message, changesets)
                .serialize(serializer)
        } else {
            (COMMIT_VERSION_2_TAG, content).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Commit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (kind, fields) = match EncodedCommit::deserialize(deserializer)? {
            EncodedCommit::Regular(fields) => (CommitKind::Regular, fields),
            EncodedCommit::Claim(fields) => (CommitKind::Claim, fields),
            EncodedCommit::Carried(fields) => (CommitKind::Carried, fields),
            EncodedCommit::Entry(index, body_hash, fields) => {
                (CommitKind::Entry { index, body_hash }, fields)
            }
            EncodedCommit::Version2(content) => return Ok(Self::new(content)),
            EncodedCommit::WithOmittedWrites(content, omitted_writes) => {
                return Ok(Self::new(CommitContent { omitted_writes, ..content }));
            }
        };
        let (parents, schema_version, chain_hash, author, time, nonce, message, changesets) =
            fields;
        Ok(Self::new(CommitContent {
            kind,
            parents,
            schema_version,
            chain_hash,
            author,
            time,
            nonce,
            message,
            changesets,
            ..CommitContent::default()
        }))
    }
}

/// The fields of a bulk write after `before`.
type BulkWriteFields = (Tree, Tree, BTreeMap<SchemaVersion, Lineage>, Vec<ColumnId>);

/// Version 1 starts with the tree `before`, which is an optional root hash and entry count.
#[derive(Deserialize)]
enum EncodedBulkWrite {
    FromEmptyTree(BulkWriteFields),
    FromRoot(([u8; HASH_LENGTH], u64), BulkWriteFields),
    Version2(Tree, BulkWriteFields),
}

const BULK_WRITE_VERSION_2_TAG: u8 = 2;

impl Serialize for BulkWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { is_legacy, before, after, base, lineage, read_columns } = self;
        let fields = (before, after, base, lineage, read_columns);
        match is_legacy {
            true => fields.serialize(serializer),
            false => (BULK_WRITE_VERSION_2_TAG, fields).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for BulkWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (is_legacy, before, fields) = match EncodedBulkWrite::deserialize(deserializer)? {
            EncodedBulkWrite::FromEmptyTree(fields) => (true, Tree::default(), fields),
            EncodedBulkWrite::FromRoot(root, fields) => {
                let before = decode("tree", &encode(&Some(root)));
                (true, before.map_err(serde::de::Error::custom)?, fields)
            }
            EncodedBulkWrite::Version2(before, fields) => (false, before, fields),
        };
        let (after, base, lineage, read_columns) = fields;
        Ok(Self { is_legacy, before, after, base, lineage, read_columns })
    }
}
