//! What one handle remembers of its clone: the open stores and the last state that it read.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anabranch_base::Record;
use anabranch_store::{State, StateFile, StoreFingerprint};
use parking_lot::Mutex;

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
    pub has_written: AtomicBool,
    contents: Mutex<Contents>,
}

struct Contents {
    stores: Stores,
    /// The fingerprints of the files that `stores` has open, from their first use on.
    fingerprints: Option<Fingerprints>,
    /// Whether a workspace has been loaded through `stores`.
    is_used: bool,
    workspace: Option<Arc<(State, Arc<Workspace>)>>,
}

impl StateCache {
    pub fn new(stores: Stores, state_file: StateFile) -> Self {
        let contents = Contents { stores, fingerprints: None, is_used: false, workspace: None };
        Self { state_file, has_written: false.into(), contents: Mutex::new(contents) }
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

    /// Returns the current fingerprints. If they have changed, everything cached is dropped.
    pub fn revalidate(&self, options: &Options) -> Result<Fingerprints> {
        let mut contents = self.contents.lock();
        let fingerprints = Fingerprints::read(&contents.stores, &self.state_file)?;
        if contents.fingerprints.is_some_and(|known| known != fingerprints) {
            (contents.stores, contents.workspace) = (contents.stores.reopen(options)?, None);
        }
        Ok(*contents.fingerprints.insert(fingerprints))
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

    /// Returns the workspace of `stored`, a state that was read from the file, or of a later one.
    pub fn load_workspace(&self, mut stored: State) -> Result<Arc<Workspace>> {
        loop {
            let mut contents = self.contents.lock();
            match contents.workspace.as_deref() {
                Some((known, workspace)) if *known == stored => return Ok(Arc::clone(workspace)),
                _ if contents.is_used => contents.stores = contents.stores.get_current_view(),
                _ => contents.is_used = true,
            }
            // The state keeps its chunks alive. If it is still current after the view has opened
            // every file, then the view holds all of them.
            contents.stores.list_stores().try_for_each(|store| store.refresh())?;
            if !self.state_file.is_current(&stored)?
                && let latest = self.state_file.read()?
                && latest != stored
            {
                stored = latest;
                continue;
            }
            let state = CloneState::from_record(&stored.payload)?;
            let workspace = Arc::new(Workspace::load(contents.stores.clone(), state)?);
            contents.workspace = Some(Arc::new((stored, Arc::clone(&workspace))));
            return Ok(workspace);
        }
    }
}
