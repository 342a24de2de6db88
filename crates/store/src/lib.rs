//! Content-addressed chunk storage, safe for many processes.
//!
//! A [`Chunk`] is an immutable byte string that lists the chunks it refers to. A [`ChunkStore`]
//! maps hashes to chunks. [`DiskStore`] is the durable implementation, and a [`StateFile`] is the
//! mutable record that names a client's root chunks. All file access goes through [`FileSystem`],
//! so that tests can inject crashes. `docs/internals/storage-format.md` specifies the bytes.

mod cache;
mod chunk;
mod chunk_store;
mod copy;
mod disk;
mod envelope;
mod error;
mod file_system;
mod inline;
mod layered;
mod lock;
mod memory;
mod packed;
mod state_file;

pub use cache::ChunkCache;
pub use chunk::{Chunk, ChunkHash, MAX_CHUNK_LENGTH};
pub use chunk_store::ChunkStore;
pub use copy::{ChunkFetcher, CopyOptions, CopyReport, copy_missing_chunks};
pub use disk::{
    DEFAULT_LEASE_TIMEOUT, DiskStore, GcOptions, GcReport, InventoryStatus, Lease, LeaseStatus,
    Pin, StoreFingerprint, StoreJob, StoreKind, Usage, VerifyReport, WriteGuard,
    read_chunk_from_disk,
};
pub use error::{IoResultExt, StoreError};
pub use file_system::{
    BulkPriority, File, FileIdentity, FileMetadata, FileSystem, LockMode, Mapping, OpenMode,
    OsFileSystem, PAGE_SIZE, Permissions, SimulatedFileSystem, enable_paced_writeback,
    get_aligned_pages, open_with_owner, read_without_blocking,
};
pub use inline::{InlineBuffers, InlineStore, RetainedBuffers};
pub use layered::LayeredStore;
pub use lock::{Lock, poll_until_some};
pub use memory::MemoryStore;
pub use packed::PackedChunks;
pub use state_file::{MAX_ANNOTATION_LENGTH, MAX_STATE_LENGTH, State, StateContents, StateFile};

type Result<T, E = StoreError> = std::result::Result<T, E>;
