//! Commits. A commit's ID is the hash of its content and never changes.

mod replacement;

use std::collections::HashSet;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use anabranch_base::{DecodeError, HASH_LENGTH, Hasher, Record, decode, define_hash_type, encode};
use anabranch_table::{ChainHash, RowId, SchemaVersion};
use anabranch_tree::Tree;
use serde::{Deserialize, Serialize};

pub use self::replacement::ReplacedCommit;
pub(crate) use self::replacement::Replacement;
use crate::legacy::CanonicalCommit;
use crate::{Amendment, Changeset, EntryReference, OmittedWrite, TableWrites};

define_hash_type! {
    /// The hash of a commit's content. A log entry is a merge commit and has one too.
    CommitId
}

/// A direct ancestor of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parent {
    /// A log entry, and so every commit up to it in its log.
    Entry(EntryReference),
    /// One commit.
    Commit(CommitId),
}

impl Parent {
    /// Returns the ID of the entry or commit.
    pub fn get_id(&self) -> CommitId {
        match self {
            Self::Entry(entry) => entry.id,
            Self::Commit(id) => *id,
        }
    }
}

/// What a commit stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitKind {
    /// A user's commit.
    #[default]
    Regular,
    /// A user's commit that the remote refuses if an unseen commit wrote what it read.
    Claim,
    /// Uncommitted changes that edited rows cannot express, such as writes of an older version.
    /// They are delivered as a part of the user's next commit, which descends from them.
    /// The parts of a resolution that spans several pushes have this kind too.
    Stashed,
    /// The header of a log entry. A merge between branches copies the source's entries in this
    /// form, because the source's commits name them as parents.
    Entry {
        /// The entry's index in its own log.
        index: u64,
        /// The hash of everything in the entry but its parents.
        body_hash: [u8; HASH_LENGTH],
    },
    /// The substitute for a commit or an entry that a restored remote has lost. It has no writes.
    /// While the log lacks `missing`, a commit that names it as a parent descends from the graft.
    Graft {
        /// The ID of the lost commit or entry.
        missing: CommitId,
    },
}

/// The fields of a commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitContent {
    /// What the commit stands for.
    pub kind: CommitKind,
    /// The direct ancestors.
    pub parents: Vec<Parent>,
    /// The version of the clone that wrote the commit. In an entry header it is the version that
    /// the entry's log had reached on the remote, and the ID does not cover it.
    pub schema_version: SchemaVersion,
    /// The hash of the migration chain up to `schema_version`.
    pub chain_hash: ChainHash,
    /// The author's name.
    pub author: String,
    /// Microseconds since the Unix epoch, by the author's clock.
    pub time: i64,
    /// A random number, so that two clones making the same increment make two commits.
    pub nonce: u64,
    /// The author's description.
    pub message: String,
    /// The writes, ordered by version. Only a conflict resolution or a revert writes to a version
    /// older than `schema_version`.
    pub changesets: Vec<Changeset>,
    /// The decisions on writes of ancestors.
    pub amendments: Vec<Amendment>,
    /// The rows that a migration may drop or rekey because of the late commits among its ancestors.
    pub accepted_consequences: Vec<(SchemaVersion, RowId)>,
    /// In an entry header, the versions of the log's later [`crate::EntryKind::CopiedUpgrade`]s, and
    /// those for which the entry was late. The ID does not cover them.
    pub late_versions: Vec<SchemaVersion>,
    /// In the graft of an undeliverable commit, what that commit wrote. [`Commit`] encodes it.
    #[serde(skip)]
    pub omitted_writes: Vec<OmittedWrite>,
    /// The commits whose writes this one has taken over. [`Commit`] encodes them.
    #[serde(skip)]
    pub replaced_commits: Vec<ReplacedCommit>,
}

impl CommitContent {
    /// Returns the changesets that name every row which the commit writes or amends.
    pub fn list_affected_changesets(&self) -> impl Iterator<Item = &Changeset> + Clone {
        self.changesets.iter().chain(self.amendments.iter().map(|amendment| &amendment.writes))
    }
}

/// An immutable commit. Cloning is cheap.
#[derive(Clone)]
pub struct Commit {
    id: CommitId,
    body: Arc<CommitBody>,
}

struct CommitBody {
    content: CommitContent,
    /// The content that the commit stores, if [`CommitContent::mark_legacy_key_updates`] has changed it.
    stored_content: Option<Box<CommitContent>>,
    /// The encoding of the stored content. A log entry copies it, and its reader hashes it as it is.
    bytes: Box<[u8]>,
}

impl Commit {
    /// The message of a commit that resolves conflicts with the remote.
    pub const RESOLUTION_MESSAGE: &str = "Resolve conflicts with the remote";
    /// The message of each part of a resolution.
    pub const RESOLUTION_PART_MESSAGE: &str = "Part of a resolution";

    /// Computes the ID of `content`.
    pub fn new(content: CommitContent) -> Self {
        let bytes = encode(&CanonicalCommit(&content)).into();
        Self::from_encoded(content, bytes)
    }

    /// Like [`Self::new`], given the encoding of `content`.
    pub(crate) fn from_encoded(content: CommitContent, bytes: Box<[u8]>) -> Self {
        let id = if matches!(content.kind, CommitKind::Entry { .. }) && content.schema_version.0 > 0
        {
            let (schema_version, late_versions) = Default::default();
            Self::new(CommitContent { schema_version, late_versions, ..content.clone() }).id
        } else {
            CommitId(Hasher::with_domain("commit 1").update(&bytes).finalize())
        };
        let (content, stored_content) = match content.mark_legacy_key_updates() {
            Some(marked) => (marked, Some(Box::new(content))),
            None => (content, None),
        };
        Self { id, body: Arc::new(CommitBody { content, stored_content, bytes }) }
    }

    /// Returns the content that [`Self::as_bytes`] encodes.
    pub(crate) fn get_stored_content(&self) -> &CommitContent {
        self.body.stored_content.as_deref().unwrap_or(self)
    }

    /// Returns the commit's encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.body.bytes
    }

    /// Returns the commit's ID.
    pub fn id(&self) -> CommitId {
        self.id
    }

    /// Returns how a descendant names this commit.
    pub fn to_parent(&self) -> Parent {
        match self.kind {
            CommitKind::Entry { index, .. } => Parent::Entry(EntryReference { index, id: self.id }),
            _ => Parent::Commit(self.id),
        }
    }

    /// Returns whether this is the header of a log entry.
    pub fn is_header(&self) -> bool {
        matches!(self.kind, CommitKind::Entry { .. })
    }

    /// Returns whether release 0.1.0 made the writes of this commit.
    pub fn has_legacy_writes(&self) -> bool {
        self.get_stored_content().changesets.iter().flat_map(|it| &it.tables).any(|(_, writes)| {
            match writes {
                TableWrites::Rows(writes) => writes.first().is_some_and(|it| it.kind.is_legacy()),
                TableWrites::Bulk(write) => write.is_legacy,
            }
        })
    }

    /// Returns whether this is a header whose commits are not late for the migration to `version`.
    pub(crate) fn is_acknowledged_through(&self, version: SchemaVersion) -> bool {
        self.is_header() && version <= self.schema_version && !self.late_versions.contains(&version)
    }

    /// Returns whether this is a part of a later resolving commit, whose nonce it has.
    pub fn is_resolution_part(&self) -> bool {
        self.kind == CommitKind::Stashed && self.message == Self::RESOLUTION_PART_MESSAGE
    }

    /// Returns the message of a commit that reverts this one.
    pub fn format_revert_message(&self) -> String {
        let subject = self.message.lines().next().unwrap_or_default();
        format!("Revert \"{subject}\"\n\nThis reverts commit {}.", self.id)
    }

    /// Returns the version that a branch must have to accept the commit.
    pub fn get_required_version(&self) -> SchemaVersion {
        if self.is_header() { SchemaVersion(0) } else { self.schema_version }
    }

    /// Returns whether a user made this commit, so that it is listed and counted.
    pub fn is_visible(&self) -> bool {
        matches!(self.kind, CommitKind::Regular | CommitKind::Claim)
    }

    /// Returns the oldest version that the commit writes to or amends.
    pub fn get_oldest_written_version(&self) -> Option<SchemaVersion> {
        self.list_affected_changesets().map(|changeset| changeset.version).min()
    }

    /// Returns the number of row writes and bulk writes that the commit makes or amends.
    pub fn count_writes(&self) -> usize {
        let tables = self.list_affected_changesets().flat_map(|changeset| &changeset.tables);
        let count_writes = |(_, writes): &(_, TableWrites)| match writes {
            TableWrites::Rows(writes) => writes.len(),
            TableWrites::Bulk(_) => 1,
        };
        tables.map(count_writes).sum()
    }

    /// Returns the trees of bulk writes. Their chunks must be present to merge the commit.
    pub fn list_trees(&self) -> Vec<Tree> {
        let writes = self.list_affected_changesets().flat_map(|changeset| &changeset.tables);
        let bulk_writes = writes.filter_map(|(_, writes)| match writes {
            TableWrites::Bulk(write) => Some(write),
            TableWrites::Rows(_) => None,
        });
        let trees = bulk_writes.flat_map(|write| write.list_trees());
        trees.filter(|tree| !tree.is_empty()).cloned().collect()
    }
}

/// Returns the commits that are not a parent of another of `commits`.
pub fn find_tips(commits: &[Commit]) -> Vec<Parent> {
    let parents = commits.iter().flat_map(|commit| &commit.parents);
    let parents: HashSet<_> = parents.map(Parent::get_id).collect();
    commits.iter().filter(|commit| !parents.contains(&commit.id())).map(Commit::to_parent).collect()
}

impl PartialEq for Commit {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl fmt::Debug for Commit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Commit").field(&self.id).field(&self.body.content).finish()
    }
}

impl AsRef<Self> for Commit {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl Deref for Commit {
    type Target = CommitContent;

    fn deref(&self) -> &CommitContent {
        &self.body.content
    }
}

impl Record for Commit {
    const NAME: &'static str = "commit";
    const FORMAT_VERSION: u8 = 4;

    fn decode_older_version(_version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        decode(Self::NAME, body)
    }
}
