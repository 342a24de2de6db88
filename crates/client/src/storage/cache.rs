//! What one handle remembers of its clone: the open stores and the last state that it read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anabranch_mirror::LazySource;
use anabranch_store::{State, StateFile, StoreFingerprint};
use parking_lot::Mutex;

use super::push_mark::{decode_state, restore_lost_mark};
use super::{CloneState, Fingerprint, Stores, Workspace};
use crate::{Options, Result};

/// Changes when another program overwrites the clone, or overwrites or replaces its shared store.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Fingerprints {
    pub clone: Fingerprint,
    pub store: Option<StoreFingerprint>,
}

impl Fingerprints {
    pub fn read(stores: &Stores, state_file: &StateFile) -> Result<Self> {
        Ok(Self {
            clone: Fingerprint::read(&*stores.file_system, state_file)?,
            store: if stores.private.is_some() { stores.shared.read_fingerprint()? } else { None },
        })
    }
}

pub(crate) struct StateCache {
    pub state_file: StateFile,
    /// The number of changes that users have made through this handle.
    pub write_count: AtomicU64,
    /// Used only while `is_lazy`.
    lazy_source: Arc<LazySource>,
    is_lazy: AtomicBool,
    contents: Mutex<Contents>,
}

struct Contents {
    stores: Stores,
    /// The fingerprints of the files that `stores` has open, from their first use on.
    fingerprints: Option<Fingerprints>,
    /// Whether a workspace has been loaded through `stores`.
    is_used: bool,
    /// The state that was last read or written.
    stored: Arc<State>,
    /// The last workspace that was loaded, with its state.
    workspace: Option<(Arc<State>, Arc<Workspace>)>,
}

impl StateCache {
    pub fn new(
        stores: Stores,
        state_file: StateFile,
        stored: State,
        lazy_source: Arc<LazySource>,
    ) -> Self {
        let is_lazy = stores.get_lazy_source().is_some().into();
        let contents = Contents {
            stores,
            fingerprints: None,
            is_used: false,
            stored: stored.into(),
            workspace: None,
        };
        Self {
            state_file,
            write_count: 0.into(),
            lazy_source,
            is_lazy,
            contents: Mutex::new(contents),
        }
    }

    /// Returns the source of chunks, if the clone was lazy in the last state that was loaded.
    pub fn get_lazy_source(&self) -> Option<&Arc<LazySource>> {
        self.is_lazy.load(Ordering::Relaxed).then_some(&self.lazy_source)
    }

    /// Returns the source of chunks, even if the clone is no longer lazy.
    pub(super) fn get_any_source(&self) -> &Arc<LazySource> {
        &self.lazy_source
    }

    pub fn get_stores(&self) -> Stores {
        self.contents.lock().stores.clone()
    }

    /// Closes the files that garbage collection has deleted, unless a reader still uses them.
    pub fn renew_stores(&self) -> Stores {
        let mut contents = self.contents.lock();
        (contents.stores, contents.workspace) = (contents.stores.get_current_view(), None);
        contents.stores.clone()
    }

    /// Returns the current fingerprints. If they have changed, or the clone's own store was replaced,
    /// everything cached is dropped.
    pub fn revalidate(&self, options: &Options) -> Result<Fingerprints> {
        let mut contents = self.contents.lock();
        let fingerprints = Fingerprints::read(&contents.stores, &self.state_file)?;
        // A write through a stale handle would go to a deleted segment.
        let is_stale = contents.stores.get_own_store().is_stale()?;
        if is_stale {
            // This fails if the whole clone was moved or deleted.
            self.state_file.is_current(&contents.stored)?;
        }
        let is_shared_store_moved =
            contents.stores.private.is_some() && contents.stores.shared.has_moved_segments()?;
        if is_stale
            || is_shared_store_moved
            || contents.fingerprints.is_some_and(|known| known != fingerprints)
        {
            (contents.stores, contents.workspace) = (contents.stores.reopen(options)?, None);
        }
        Ok(*contents.fingerprints.insert(fingerprints))
    }

    /// Replaces the cached views by ones without removed segments. Workspaces in use keep theirs.
    pub fn close_removed_segments(&self) {
        let mut contents = self.contents.lock();
        (contents.stores, contents.workspace) = (contents.stores.get_current_view(), None);
    }

    /// Takes the next fingerprints as those of the open files, after this handle has changed them.
    pub fn forget_fingerprints(&self) {
        self.contents.lock().fingerprints = None;
    }

    /// Returns the cached workspace if it is still the clone's state.
    pub fn find_current_workspace(&self) -> Result<Option<Arc<Workspace>>> {
        let Some(cached) = self.contents.lock().workspace.clone() else { return Ok(None) };
        Ok(self.state_file.is_current(&cached.0)?.then(|| Arc::clone(&cached.1)))
    }

    /// Returns the newest state, which it reads only if the file has changed.
    pub fn read_state(&self) -> Result<Arc<State>> {
        let known = Arc::clone(&self.contents.lock().stored);
        match self.state_file.is_current(&known)? {
            true => Ok(known),
            false => Ok(self.set_state(self.state_file.read()?)),
        }
    }

    /// Records and returns a state that was just read or written.
    pub fn set_state(&self, stored: State) -> Arc<State> {
        let stored = Arc::new(stored);
        self.contents.lock().stored = Arc::clone(&stored);
        stored
    }

    /// Returns the workspace of `stored`, a state that was read from the file, or of a later one.
    pub fn load_workspace(&self, mut stored: Arc<State>) -> Result<Arc<Workspace>> {
        let mut contents = self.contents.lock();
        let workspace = loop {
            match &contents.workspace {
                Some((known, workspace)) if known.has_same_record(&stored) => {
                    let mut workspace = Arc::clone(workspace);
                    if known.annotation != stored.annotation {
                        let Workspace { stores, state, .. } = Arc::make_mut(&mut workspace);
                        *state = decode_state(&stored)?;
                        restore_lost_mark(stores.get_nodes(), &self.state_file, state)?;
                    }
                    break workspace;
                }
                // A new view lists the segments.
                _ if contents.is_used => contents.stores = contents.stores.get_current_view(),
                _ => contents.stores.list_stores().try_for_each(|store| store.refresh())?,
            }
            contents.is_used = true;
            // The state keeps its chunks alive. If it is still current after the view has opened
            // every file, then the view holds all of them.
            if !self.state_file.is_current(&stored)?
                && let latest = self.state_file.read()?
                && !latest.has_same_record(&stored)
            {
                stored = latest.into();
                continue;
            }
            let mut state = decode_state(&stored)?;
            // `fetch --complete` or a restore has changed the kind of the clone.
            if self.is_lazy.swap(state.mode.is_lazy, Ordering::Relaxed) != state.mode.is_lazy {
                contents.stores = contents.stores.with_lazy_source(self.get_lazy_source().cloned());
            }
            contents.stores.chunks.load_state(&stored)?;
            restore_lost_mark(contents.stores.get_nodes(), &self.state_file, &mut state)?;
            break Arc::new(Workspace::load(contents.stores.clone(), state)?);
        };
        contents.workspace = Some((stored, Arc::clone(&workspace)));
        Ok(workspace)
    }
}

/// Decodes `stored`, and makes its inline chunks readable through `stores`.
pub(crate) fn load_state(stores: &Stores, stored: &State) -> Result<CloneState> {
    stores.chunks.load_state(stored)?;
    decode_state(stored)
}
