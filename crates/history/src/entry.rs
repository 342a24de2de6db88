//! Log entries. An entry is the merge commit of one batch of commits, with the merge's effects.

use anabranch_base::{DecodeError, Record, compute_hash, decode_prefix, encode};
use anabranch_migrate::MigrationFile;
use anabranch_table::{RootHash, RowId, SchemaVersion, TableId};
use anabranch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::effect::{TreeEffect, VersionEffect};
use crate::stamp::{Sequence, Stamp};
use crate::{Ancestors, Branch, Commit, CommitContent, CommitId, CommitKind, Parent, RowDelta};

/// Names one entry of a log. The default names the empty start that all logs share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryReference {
    /// The number of entries up to and including this one.
    pub index: u64,
    /// The entry's ID, which covers every earlier entry.
    pub id: CommitId,
}

/// A commit, and its position in the causal order of the log that accepted it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptedCommit {
    /// The commit.
    #[serde(with = "crate::legacy::delimited")]
    pub commit: Commit,
    /// The positions of its ancestors.
    pub ancestors: Ancestors,
    /// The ID of the token that pushed it.
    pub token_id: Option<u64>,
    /// Its sequence, in which `first` is the distance back from the commit's own position.
    pub(crate) relative_sequence: Sequence,
}

impl AcceptedCommit {
    pub(crate) fn new(commit: Commit, stamp: &Stamp, token_id: Option<u64>) -> Self {
        let first = stamp.position - stamp.sequence.first;
        let relative_sequence = Sequence { first, ..stamp.sequence };
        Self { commit, ancestors: stamp.ancestors.clone(), token_id, relative_sequence }
    }

    /// Returns whether this commit descends from `other`, which has `position` in the same log.
    pub fn descends_from(&self, other: &AcceptedCommit, position: u64) -> bool {
        self.ancestors.contains_position(position, other.get_sequence(position))
    }

    fn get_sequence(&self, position: u64) -> Sequence {
        let first = position.saturating_sub(self.relative_sequence.first);
        Sequence { first, ..self.relative_sequence }
    }

    pub(crate) fn get_stamp(&self, position: u64) -> Stamp {
        Stamp {
            position,
            sequence: self.get_sequence(position),
            ancestors: self.ancestors.clone(),
            time: self.commit.time,
            id: self.commit.id(),
        }
    }
}

/// What an entry records besides its commits and migrations. Format version 1 has an optional
/// retired version here, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// Nothing else.
    #[default]
    Regular,
    /// This version and all older ones accept no further commits.
    Retirement(SchemaVersion),
    /// The entry's migration was written for another branch, so the earlier commits of this log are
    /// late for it.
    CopiedUpgrade,
}

/// One step of a branch's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The entry before this one.
    pub previous: EntryReference,
    /// The position of the first of `commits`.
    pub first_position: u64,
    /// Microseconds since the Unix epoch, by the clock of whoever merged.
    pub time: i64,
    /// The accepted commits, ancestors first.
    pub commits: Vec<AcceptedCommit>,
    /// The migrations that this entry applies. A remote's entry has commits or one migration.
    pub upgrades: Vec<MigrationFile>,
    /// Whether the entry is a retirement or a copied upgrade.
    pub kind: EntryKind,
    /// What changed at each affected version, oldest version first.
    pub(crate) effects: Vec<VersionEffect>,
}

impl Entry {
    /// Returns an entry without content that follows the tip of `branch`.
    pub(crate) fn new(branch: &Branch, time: i64) -> Self {
        Self {
            previous: branch.tip,
            first_position: branch.end_position,
            time,
            commits: Vec::new(),
            upgrades: Vec::new(),
            kind: EntryKind::Regular,
            effects: Vec::new(),
        }
    }

    /// Returns the entry's index in its log. The first entry has index 1.
    pub fn get_index(&self) -> u64 {
        self.previous.index.saturating_add(1)
    }

    /// Returns the position after the last of this entry's commits.
    pub fn get_end_position(&self) -> u64 {
        self.first_position.saturating_add(self.commits.len() as u64)
    }

    /// Returns the entry as a merge commit without writes. Its ID is the entry's ID.
    pub fn to_commit(&self) -> Commit {
        let placements: Vec<_> = (self.commits.iter())
            .map(|accepted| (&accepted.ancestors, accepted.token_id, accepted.relative_sequence))
            .collect();
        let body = (self.first_position, placements, &self.upgrades, self.kind, &self.effects);
        let commits = self.commits.iter().map(|accepted| accepted.commit.to_parent());
        Commit::new(CommitContent {
            kind: CommitKind::Entry {
                index: self.get_index(),
                body_hash: compute_hash(&encode(&body)),
            },
            parents: [Parent::Entry(self.previous)].into_iter().chain(commits).collect(),
            time: self.time,
            ..CommitContent::default()
        })
    }

    /// Like [`Self::to_commit`], and states that the entry's commits have passed through the
    /// migrations up to `log_version`, and are late only for those of `late_versions`.
    pub fn to_header(
        &self,
        log_version: SchemaVersion,
        late_versions: Vec<SchemaVersion>,
    ) -> Commit {
        let content = CommitContent::clone(&self.to_commit());
        Commit::new(CommitContent { schema_version: log_version, late_versions, ..content })
    }

    /// Returns the migrations up to `version` that come after a write of the entry's commits.
    pub fn list_late_versions(&self, version: SchemaVersion) -> Vec<SchemaVersion> {
        let written = self.commits.iter().filter_map(|it| it.commit.get_oldest_written_version());
        (written.fold(version, Ord::min).0 + 1..=version.0).map(SchemaVersion).collect()
    }

    /// Returns the version that the entry retires.
    pub fn get_retired_version(&self) -> Option<SchemaVersion> {
        match self.kind {
            EntryKind::Retirement(version) => Some(version),
            EntryKind::Regular | EntryKind::CopiedUpgrade => None,
        }
    }

    /// Returns the entry's index and ID.
    pub fn compute_reference(&self) -> EntryReference {
        EntryReference { index: self.get_index(), id: self.to_commit().id() }
    }

    /// Returns whether replaying the entry changes only rows and lineage entries that it lists.
    pub fn has_only_row_changes(&self) -> bool {
        self.upgrades.is_empty()
            && self.get_retired_version().is_none()
            && self.list_trees().is_empty()
    }

    /// Returns the number of writes and of other changes that the entry lists, at all versions. Its replay
    /// changes no more rows of a table.
    pub fn count_listed_changes(&self) -> usize {
        let write_count: usize = self.commits.iter().map(|it| it.commit.count_writes()).sum();
        write_count + self.effects.iter().map(VersionEffect::count_listed_changes).sum::<usize>()
    }

    /// Returns the root hash of `version` after this entry, if the entry affects that version. An
    /// entry that a clone made may lack it.
    pub fn get_root_hash(&self, version: SchemaVersion) -> Option<RootHash> {
        self.get_effect(version)?.root_hash
    }

    /// Returns the trees of bulk writes and bulk effects. Their chunks must be present to replay
    /// the entry or to merge against it.
    pub fn list_trees(&self) -> Vec<Tree> {
        let written = self.commits.iter().flat_map(|accepted| accepted.commit.list_trees());
        let effective = self.effects.iter().flat_map(|effect| effect.list_trees());
        let mut trees: Vec<Tree> = written.chain(effective).collect();
        trees.retain(|tree| !tree.is_empty());
        trees.sort_by_key(Tree::root_hash);
        trees.dedup();
        trees
    }

    /// Decodes `previous` and `first_position` alone, in time independent of the entry's size.
    pub(crate) fn decode_start(encoded: &[u8]) -> Result<(EntryReference, u64), DecodeError> {
        let (_format_version, start): (u8, _) = decode_prefix(Self::NAME, encoded)?;
        Ok(start)
    }

    /// Returns the number of users' commits.
    pub fn count_visible_commits(&self) -> u64 {
        self.commits.iter().filter(|accepted| accepted.commit.is_visible()).count() as u64
    }

    pub(crate) fn get_effect(&self, version: SchemaVersion) -> Option<&VersionEffect> {
        self.effects.iter().find(|effect| effect.version == version)
    }

    /// Returns the net changes to the rows of `version` in the selected tables, or `None` if the entry
    /// replaces one of their trees.
    pub fn list_row_changes(
        &self,
        version: SchemaVersion,
        is_selected: impl Fn(TableId) -> bool,
    ) -> Option<Vec<(RowId, RowDelta)>> {
        let Some(effect) = self.get_effect(version) else { return Some(Vec::new()) };
        let mut selected = effect.head.iter().filter(|(table, _)| is_selected(**table));
        selected.all(|(_, it)| !matches!(it, TreeEffect::Replace { .. })).then(|| {
            (effect.list_head_deltas(&self.commits).filter(|(table, ..)| is_selected(*table)))
                .map(|(table, key, delta)| (RowId { table, key: key.clone() }, delta.clone()))
                .collect()
        })
    }

    /// Returns each commit with its stamp.
    pub(crate) fn list_stamped_commits(&self) -> impl Iterator<Item = (Stamp, &Commit)> {
        (self.first_position..)
            .zip(&self.commits)
            .map(|(position, accepted)| (accepted.get_stamp(position), &accepted.commit))
    }
}

impl Record for Entry {
    const NAME: &'static str = "log entry";
    const FORMAT_VERSION: u8 = 4;

    fn decode_older_version(_version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        anabranch_base::decode(Self::NAME, body)
    }
}
