//! Prolly trees: immutable ordered maps from bytes to bytes, stored as content-addressed chunks.
//!
//! The shape of a tree, and so its root hash, is a function of its entries alone. Trees that
//! share entries share chunks, which makes the cost of [`Tree::diff`] follow the difference.
//! [`Tree::apply`] keeps new nodes in memory until [`persist_trees`] writes them. The [`bulk`]
//! module builds trees from inputs that do not fit in memory. A [`LayeredTree`] defers small edits as
//! deltas, which are cheaper to write than nodes.

mod apply;
mod batch;
mod boundary;
mod budget;
mod buffered;
mod builder;
pub mod bulk;
mod cache;
mod chunker;
mod cursor;
mod diff;
mod error;
mod fetch;
mod layered;
mod node;
mod node_store;
mod parallel;
mod paths;
mod preload;
mod read_ahead;
mod retention;
mod traversal_store;
mod tree;
mod validate;

pub use apply::Edit;
pub use batch::map_batch;
pub use budget::WorkBudget;
pub use buffered::BufferedTree;
pub use builder::TreeBuilder;
pub use bulk::BulkContext;
pub use cursor::{Cursor, Direction};
pub use diff::{Diff, Difference};
pub use error::{Result, TreeError};
pub use fetch::PathFetcher;
pub use layered::{Change, DeltaScope, LayeredCursor, LayeredDiff, LayeredTree};
pub use node::{ChunkKind, MAX_KEY_LENGTH, MAX_VALUE_LENGTH, classify_chunk, count_leaf_entries};
pub use node_store::{NodeStore, VisitTrees, persist_trees};
pub use paths::{PathCollector, PathQuery, PathTarget};
pub use preload::Preloader;
pub use retention::list_retained_chunks;
pub use traversal_store::TraversalStore;
pub use tree::{KeyRange, Tree};
