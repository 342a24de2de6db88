//! Conflicts: the reasons why a set of commits has no merged state.

use anabranch_migrate::RowFailure;
use anabranch_table::{RowId, SchemaVersion, Violation, ViolationKind};
use serde::{Deserialize, Serialize};

use crate::WriteTarget;

/// Why rows conflict. The variant order is part of the protocol: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ConflictKind {
    /// Concurrent writes to the same cells do not merge.
    Cell,
    /// One side deleted the row and the other wrote it.
    Existence,
    /// An older-version commit gave the row another key while this version wrote or deleted it.
    Moved,
    /// The merged rows violate a UNIQUE constraint.
    Unique,
    /// The merged rows violate a foreign key.
    ForeignKey,
    /// The merged row violates a CHECK constraint, a NOT NULL constraint or a size limit.
    Check,
    /// An unseen commit wrote what a claim read in a row that it matched.
    Claim,
    /// The merged rows make the next migration fail.
    Migration,
    /// An unseen commit changed something else that a claim read.
    StaleRead,
    /// Different rows have one content key. Users see it only if neither can move to another key.
    KeyCollision,
    /// Like `Moved`, but the migration can no longer tell whether or where the row has moved.
    UntracedMove,
    /// A row refers to a primary key that belonged to another row when the reference was written.
    ReusedKey,
    /// A resolution undoes a write that no conflict has named. Only the resolving clone reports it.
    Undone,
}

impl ConflictKind {
    /// Returns whether the writes to one row conflict, so that it has no merged state.
    pub fn is_write_conflict(self) -> bool {
        matches!(
            self,
            Self::Cell | Self::Existence | Self::KeyCollision | Self::Moved | Self::UntracedMove
        )
    }

    /// Returns the value of `kind` in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Cell => "cell",
            Self::Existence => "existence",
            Self::Moved | Self::UntracedMove => "moved",
            Self::Unique => "unique",
            Self::ForeignKey | Self::ReusedKey => "foreign_key",
            Self::Check => "check",
            Self::Claim => "claim",
            Self::Migration => "migration",
            Self::StaleRead => "stale_read",
            Self::KeyCollision => "existence",
            Self::Undone => "undone",
        }
    }
}

/// One conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// The version whose rows conflict. A resolution writes to this version.
    pub version: SchemaVersion,
    /// Why they conflict.
    pub kind: ConflictKind,
    /// The rows involved. The first is the subject; the others are, for example, the row with the
    /// same unique value, the absent parent, or the key that the row moved to.
    pub rows: Vec<RowId>,
    /// The names of the columns involved.
    pub columns: Vec<String>,
    /// A description that names the table and the key.
    pub message: String,
    /// The rows that a migration would drop or rekey because of a late write to the first of `rows`.
    /// A commit accepts that with [`crate::CommitContent::accepted_consequences`].
    pub consequences: Vec<(SchemaVersion, RowId)>,
    /// The keys and cells whose writes cause the conflict, the most direct first. A choice discards the
    /// losing writes of the first that has any. Only the merge that found the conflict knows them.
    #[serde(skip)]
    pub causes: Vec<WriteTarget>,
}

impl Conflict {
    /// Returns whether writes to the cells of one row conflict, and not two rows.
    pub fn is_between_cells(&self) -> bool {
        self.kind == ConflictKind::Cell && self.causes.iter().all(|it| it.column.is_some())
    }

    pub(crate) fn from_violation(version: SchemaVersion, violation: Violation) -> Self {
        let kind = match violation.kind {
            ViolationKind::Unique => ConflictKind::Unique,
            ViolationKind::ForeignKey => ConflictKind::ForeignKey,
            _ => ConflictKind::Check,
        };
        let Violation { rows, columns, message, .. } = violation;
        Self { version, kind, rows, columns, message, consequences: Vec::new(), causes: Vec::new() }
    }

    /// Converts a failure of the migration that follows `version`.
    pub fn from_failure(version: SchemaVersion, failure: RowFailure) -> Self {
        let RowFailure { rows, columns, message } = failure;
        let message = format!("migration {} would fail: {message}", version.0 + 1);
        Self {
            version,
            kind: ConflictKind::Migration,
            rows,
            columns,
            message,
            consequences: Vec::new(),
            causes: Vec::new(),
        }
    }
}
