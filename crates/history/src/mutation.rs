//! Deliberate violations of merge rules, with which tests show that the oracles detect a faulty engine.
//!
//! This module and its uses exist only with debug assertions, so a release build has none of them.

/// One violation of a merge rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// An insert that has moved to another ordinal may be in effect twice.
    AcceptTwoInstances,
    /// A copy stays in effect after a concurrent revert of its insert.
    IgnoreRevertOfMovedInsert,
    /// A retracted delete returns when a later commit amends another write of its row.
    RestoreDeleteImplicitly,
    /// A migration may drop any late row under a key that it has dropped before.
    AcceptAnyRowUnderDroppedKey,
    /// A row counts as unmoved if an earlier migration than the newest one has moved it.
    IgnoreIntermediateMove,
    /// An acceptance of a dropped row also covers concurrent writes to that row.
    AcceptConcurrentLoss,
    /// An acceptance of a dropped row covers every row of an older version.
    AcceptAnyOlderRow,
}
