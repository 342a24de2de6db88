//! The view of the disk store that all threads of a node share.

use std::path::PathBuf;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore, StoreError};
use parking_lot::{RwLock, RwLockUpgradableReadGuard};

/// A [`DiskStore`] whose view can be replaced underneath the trees that read through it.
#[derive(Clone)]
pub(crate) struct SharedView {
    store: Arc<RwLock<DiskStore>>,
    #[cfg(feature = "testing")]
    pub cold_disk: Arc<std::sync::OnceLock<Arc<super::cold_disk::ColdDisk>>>,
}

impl SharedView {
    pub fn new(store: DiskStore) -> Self {
        Self {
            store: Arc::new(RwLock::new(store)),
            #[cfg(feature = "testing")]
            cold_disk: Arc::default(),
        }
    }

    pub fn get_store(&self) -> DiskStore {
        self.store.read().clone()
    }

    /// Closes the segments at `paths`, which a collection has removed, and so frees their space. States
    /// older than that collection can no longer be read.
    pub fn release_segments(&self, paths: &[PathBuf]) {
        self.replace_view(|store| store.get_view_without(paths));
    }

    /// Like [`Self::release_segments`], for the segments that any collection has removed.
    pub fn release_removed_segments(&self) {
        self.replace_view(DiskStore::get_current_view);
    }

    fn replace_view(&self, create_view: impl FnOnce(&DiskStore) -> DiskStore) {
        let store = self.store.upgradable_read();
        let current = create_view(&store);
        let mut store = RwLockUpgradableReadGuard::upgrade(store);
        let previous = std::mem::replace(&mut *store, current);
        // Closing a removed file can take long, so it must not happen under the lock.
        drop(store);
        drop(previous);
    }
}

impl ChunkStore for SharedView {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        #[cfg(feature = "testing")]
        self.cold_disk.get().inspect(|disk| disk.load_chunk(hash));
        self.get_store().get_chunk(hash)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        #[cfg(feature = "testing")]
        if self.cold_disk.get().is_some_and(|disk| !disk.is_cached(hash)) {
            return None;
        }
        self.get_store().find_chunk(hash)
    }

    fn start_read(&self, hash: &ChunkHash) {
        #[cfg(feature = "testing")]
        self.cold_disk.get().inspect(|disk| disk.start_read(hash));
        self.get_store().start_read(hash);
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.get_store().contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        #[cfg(feature = "testing")]
        self.cold_disk.get().inspect(|disk| disk.add_chunks(chunks.iter().map(Chunk::hash)));
        self.get_store().put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.get_store().sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        self.get_store().create_bulk_writer()
    }
}
