//! Encodes commits so that those of format version 1 keep their bytes, and therefore their IDs.
//!
//! Commits and their writes are embedded in other records and have no version byte of their own.
//! Instead, version 2 starts with a tag that the first field of version 1 never has.

use std::collections::BTreeMap;

use anabranch_base::{HASH_LENGTH, decode, encode};
use anabranch_migrate::Lineage;
use anabranch_table::{ChainHash, ColumnId, Key, SchemaVersion};
use anabranch_tree::Tree;
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    BulkWrite, Changeset, Commit, CommitContent, CommitKind, OmittedWrite, Parent, ReplacedCommit,
    RowWrite, WriteKind, WriteMetadata,
};

/// The fields of a version 1 commit after its kind.
type CommitFields =
    (Vec<Parent>, SchemaVersion, ChainHash, String, i64, u64, String, Vec<Changeset>);

/// Version 1 starts with the tag of its [`CommitKind`].
#[derive(Deserialize)]
enum EncodedCommit {
    Regular(CommitFields),
    Claim(CommitFields),
    Stashed(CommitFields),
    Entry(u64, [u8; HASH_LENGTH], CommitFields),
    Version2(CommitContent),
    WithOmittedWrites(CommitContent, Vec<OmittedWrite>),
    /// The length and the bytes of another variant. It occurs only in a log entry.
    Delimited(Bytes),
    WithReplacedCommits(CommitContent, Vec<ReplacedCommit>),
}

const COMMIT_VERSION_2_TAG: u8 = 4;
const OMITTED_WRITES_TAG: u8 = 5;
const DELIMITED_TAG: u32 = 6;
const REPLACED_COMMITS_TAG: u8 = 7;

/// A commit is encoded in version 1 whenever that has room for it, so it has one encoding.
pub(crate) struct CanonicalCommit<'a>(pub &'a CommitContent);

impl Serialize for CanonicalCommit<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let content = self.0;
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
            replaced_commits,
        } = content;
        if !replaced_commits.is_empty() {
            return (REPLACED_COMMITS_TAG, content, replaced_commits).serialize(serializer);
        }
        if !omitted_writes.is_empty() {
            return (OMITTED_WRITES_TAG, content, omitted_writes).serialize(serializer);
        }
        let has_version_1_kind = match kind {
            CommitKind::Regular
            | CommitKind::Claim
            | CommitKind::Stashed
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
        EncodedCommit::deserialize(deserializer)?.into_content().map(Self::new)
    }
}

impl Serialize for Commit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        CanonicalCommit(self.get_stored_content()).serialize(serializer)
    }
}

/// A commit within a log entry. Its length lets a reader hash its bytes without encoding it again.
///
/// A push must not use this form: the nested decoding has no memory limit, and does not check that
/// the bytes are canonical.
pub(crate) mod delimited {
    use super::*;

    pub fn serialize<S: Serializer>(commit: &Commit, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_variant(
            "EncodedCommit",
            DELIMITED_TAG,
            "Delimited",
            &ByteString(commit.as_bytes()),
        )
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Commit, D::Error> {
        match EncodedCommit::deserialize(deserializer)? {
            EncodedCommit::Delimited(bytes) => {
                let encoded: EncodedCommit = decode("commit", &bytes).map_err(D::Error::custom)?;
                Ok(Commit::from_encoded(encoded.into_content()?, Vec::from(bytes).into()))
            }
            version_1 => version_1.into_content().map(Commit::new),
        }
    }

    /// Is copied at once, whereas serde encodes a slice byte by byte.
    struct ByteString<'a>(&'a [u8]);

    impl Serialize for ByteString<'_> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_bytes(self.0)
        }
    }
}

impl EncodedCommit {
    fn into_content<E: Error>(self) -> Result<CommitContent, E> {
        let (kind, fields) = match self {
            Self::Regular(fields) => (CommitKind::Regular, fields),
            Self::Claim(fields) => (CommitKind::Claim, fields),
            Self::Stashed(fields) => (CommitKind::Stashed, fields),
            Self::Entry(index, body_hash, fields) => {
                (CommitKind::Entry { index, body_hash }, fields)
            }
            Self::Version2(content) => return Ok(content),
            Self::WithOmittedWrites(content, omitted_writes) => {
                return Ok(CommitContent { omitted_writes, ..content });
            }
            Self::WithReplacedCommits(content, replaced_commits) => {
                return Ok(CommitContent { replaced_commits, ..content });
            }
            Self::Delimited(_) => return Err(E::custom("a delimited commit is not allowed here")),
        };
        let (parents, schema_version, chain_hash, author, time, nonce, message, changesets) =
            fields;
        Ok(CommitContent {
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
        })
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
    WithKeyUpdates(Tree, BulkWriteFields, Tree),
    WithMetadata(Tree, BulkWriteFields, Tree),
}

const BULK_WRITE_VERSION_2_TAG: u8 = 2;
const KEY_UPDATES_TAG: u8 = 3;
const BULK_METADATA_TAG: u8 = 4;

impl Serialize for BulkWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { is_legacy, before, after, base, lineage, read_columns, key_updates, metadata } =
            self;
        let fields = (before, after, base, lineage, read_columns);
        if let Some(metadata) = metadata {
            return (BULK_METADATA_TAG, fields, metadata).serialize(serializer);
        }
        match is_legacy {
            true => fields.serialize(serializer),
            false if key_updates.is_empty() => {
                (BULK_WRITE_VERSION_2_TAG, fields).serialize(serializer)
            }
            false => (KEY_UPDATES_TAG, fields, key_updates).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for BulkWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut key_updates, mut metadata) = (Tree::default(), None);
        let (is_legacy, before, fields) = match EncodedBulkWrite::deserialize(deserializer)? {
            EncodedBulkWrite::FromEmptyTree(fields) => (true, Tree::default(), fields),
            EncodedBulkWrite::FromRoot(root, fields) => {
                let before = decode("tree", &encode(&Some(root)));
                (true, before.map_err(serde::de::Error::custom)?, fields)
            }
            EncodedBulkWrite::Version2(before, fields) => (false, before, fields),
            EncodedBulkWrite::WithKeyUpdates(before, fields, keys) => {
                key_updates = keys;
                (false, before, fields)
            }
            EncodedBulkWrite::WithMetadata(before, fields, tree) => {
                metadata = Some(tree);
                (false, before, fields)
            }
        };
        let (after, base, lineage, read_columns) = fields;
        Ok(Self { is_legacy, before, after, base, lineage, read_columns, key_updates, metadata })
    }
}

/// The tags of [`WriteKind`] in format version 3, and those of writes that have further fields.
#[derive(Deserialize)]
enum EncodedWriteKind {
    LegacyEdit,
    LegacyResolution,
    Edit,
    Resolution,
    Copy([u8; 16]),
    Provisional,
    KeyUpdate,
    Replacement,
    FormerKey,
    WithOriginalKey(WriteKind, Key),
    WithMetadata(WriteKind, Option<Key>, Option<WriteMetadata>),
    /// An edit with the default metadata.
    UnlinkedEdit,
}

const ORIGINAL_KEY_TAG: u8 = 9;
const METADATA_TAG: u8 = 10;
const UNLINKED_EDIT_TAG: u8 = 11;

impl Serialize for RowWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            key,
            delta,
            kind,
            relative_columns,
            guarded_columns,
            observed_base,
            original_key,
            metadata,
        } = self;
        let rest = (relative_columns, guarded_columns, observed_base);
        match (kind, original_key, metadata) {
            (WriteKind::Edit, None, Some(metadata)) if *metadata == WriteMetadata::default() => {
                (key, delta, UNLINKED_EDIT_TAG, rest).serialize(serializer)
            }
            (WriteKind::Reinsert, ..) | (.., Some(_)) => {
                let fields = (METADATA_TAG, kind, original_key, metadata);
                (key, delta, fields, rest).serialize(serializer)
            }
            (_, None, None) => (key, delta, kind, rest).serialize(serializer),
            (_, Some(original), None) => {
                (key, delta, (ORIGINAL_KEY_TAG, kind, original), rest).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for RowWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (key, delta, kind, relative_columns, guarded_columns, observed_base) =
            Deserialize::deserialize(deserializer)?;
        let mut metadata = None;
        let (kind, original_key) = match kind {
            EncodedWriteKind::LegacyEdit => (WriteKind::LegacyEdit, None),
            EncodedWriteKind::LegacyResolution => (WriteKind::LegacyResolution, None),
            EncodedWriteKind::Edit => (WriteKind::Edit, None),
            EncodedWriteKind::Resolution => (WriteKind::Resolution, None),
            EncodedWriteKind::Copy(identity) => (WriteKind::Copy(identity), None),
            EncodedWriteKind::Provisional => (WriteKind::Provisional, None),
            EncodedWriteKind::KeyUpdate => (WriteKind::KeyUpdate, None),
            EncodedWriteKind::Replacement => (WriteKind::Replacement, None),
            EncodedWriteKind::FormerKey => (WriteKind::FormerKey, None),
            EncodedWriteKind::WithOriginalKey(kind, original_key) => (kind, Some(original_key)),
            EncodedWriteKind::WithMetadata(kind, original_key, fields) => {
                metadata = fields;
                (kind, original_key)
            }
            EncodedWriteKind::UnlinkedEdit => {
                metadata = Some(WriteMetadata::default());
                (WriteKind::Edit, None)
            }
        };
        Ok(Self {
            key,
            delta,
            kind,
            relative_columns,
            guarded_columns,
            observed_base,
            original_key,
            metadata,
        })
    }
}
