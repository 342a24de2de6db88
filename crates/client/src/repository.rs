//! Creating and opening a clone, and reading its current state.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{Branch, CommitContent, CommitKind};
use anabranch_protocol::{CloneAncestry, CloneId, DEFAULT_BRANCH, RemoteClient};
use anabranch_store::{ChunkStore, DiskStore, IoResultExt, StateFile};
use parking_lot::Mutex;

use crate::storage::{
    BranchState, CloneCache, CloneLock, CloneState, Location, MissingChunkPolicy, OpenStore,
    Stores, Workspace, register_complete_clone, try_register_clone,
};
use crate::{Error, Options, Result};

/// The subdirectory of a clone that holds all of its data.
pub(crate) const METADATA_DIRECTORY: &str = ".anabranch";
const STATE_FILE: &str = "state";

/// A handle to a clone. Any number of handles, threads and processes may use one clone at once.
///
/// Cloning the handle is cheap. Opening takes constant time and never migrates.
#[derive(Clone)]
pub struct Repository(
    Arc<Inner>,
    /// The state that this handle reads instead of the current one.
    Option<Arc<Workspace>>,
);

struct Inner {
    directory: PathBuf,
    options: Options,
    cache: CloneCache,
    /// Open connections, by URL.
    remote_clients: Mutex<HashMap<String, Arc<RemoteClient>>>,
    is_collecting_garbage: AtomicBool,
}

impl Repository {
    /// Creates an empty database in `directory`, at schema version 0 and on the branch `main`.
    /// With `store_directory`, the clone shares that store with the other clones that name it.
    pub fn init(
        directory: &Path,
        store_directory: Option<&Path>,
        options: Options,
    ) -> Result<Self> {
        let stores = Self::create_stores(directory, store_directory, &options)?;
        let _guards = stores.begin_write()?;
        let branch = Branch::default();
        let hash = stores.shared_history.get_nodes().put_object(&branch, &[])?;
        stores.shared.sync()?;
        let branch = BranchState::from_published(&branch, hash, None);
        Self::create(directory, stores, options, |state| state.branch = branch)
    }

    /// Opens the clone in `directory`, or in the nearest directory above it that is a clone.
    pub fn open(directory: &Path, options: Options) -> Result<Self> {
        Self::open_stores(directory, options, DiskStore::open)
    }

    /// Like [`Repository::open`], but also opens a store that is deleted or damaged, so that
    /// [`Repository::repair`] can fill it.
    pub fn open_for_repair(directory: &Path, options: Options) -> Result<Self> {
        Self::open_stores(directory, options, DiskStore::open_for_repair)
    }

    fn open_stores(directory: &Path, options: Options, open_store: OpenStore) -> Result<Self> {
        let file_system = &options.file_system;
        let absolute = std::path::absolute(directory).with_path("resolve", directory)?;
        let mut candidates = absolute.ancestors();
        let is_clone =
            |directory: &&Path| file_system.exists(&get_state_path(directory)).unwrap_or(true);
        let exists = || file_system.exists(&absolute).unwrap_or(false);
        let directory = candidates.find(is_clone).filter(|found| *found == absolute || exists());
        let directory = directory.ok_or_else(|| {
            Error::refuse_with_hint(
                ErrorCode::NotFound,
                format!("{} is not inside a clone", absolute.display()),
                "pass `-C DIRECTORY`, or create a clone with `anabranch init` or `anabranch clone`",
            )
        })?;
        let state_file = StateFile::open(Arc::clone(file_system), &get_state_path(directory))?;
        let state = CloneState::from_record(&state_file.read()?.payload)?;
        let metadata_directory = directory.join(METADATA_DIRECTORY);
        let stores = Stores::open(
            &options,
            &metadata_directory,
            state.store_directory.as_deref(),
            open_store,
        );
        let stores = stores.map_err(|error| match error.get_code() {
            ErrorCode::NotFound => {
                Error::refuse(ErrorCode::Missing, format!("the clone's store is gone: {error}"))
            }
            _ => error,
        })?;
        Ok(Self::assemble(directory, stores, state_file, options))
    }

    /// Creates the directories and stores of a new clone. A repeat continues an unfinished one.
    pub(crate) fn create_stores(
        directory: &Path,
        store_directory: Option<&Path>,
        options: &Options,
    ) -> Result<Stores> {
        let file_system = &options.file_system;
        let state_path = get_state_path(directory);
        if file_system.exists(&state_path).with_path("examine", &state_path)? {
            return Err(Error::refuse(
                ErrorCode::Usage,
                format!("{} is already a clone", directory.display()),
            ));
        }
        let resolve = |path: &Path| std::path::absolute(path).with_path("resolve", path);
        let metadata_directory = resolve(directory)?.join(METADATA_DIRECTORY);
        let store_directory = store_directory.map(resolve).transpose()?;
        file_system
            .create_directory_all(&metadata_directory)
            .with_path("create", &metadata_directory)?;
        Stores::open(options, &metadata_directory, store_directory.as_deref(), DiskStore::create)
    }

    /// Writes the state file, which turns `directory` into a clone. The caller holds write guards,
    /// and `initialize` sets a branch whose chunks are durable.
    pub(crate) fn create(
        directory: &Path,
        stores: Stores,
        options: Options,
        initialize: impl FnOnce(&mut CloneState),
    ) -> Result<Self> {
        let directory = std::path::absolute(directory).with_path("resolve", directory)?;
        let mut state = CloneState {
            id: CloneId::default(),
            name: directory.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            ancestry: CloneAncestry::default(),
            location: Location::Unrecorded,
            store_directory: stores.private.as_ref().map(|_| stores.shared.directory().to_owned()),
            remotes: BTreeMap::new(),
            branch_name: DEFAULT_BRANCH.to_owned(),
            branch: BranchState::default(),
            saved_branches: None,
            working_set: None,
            stopped_merge: None,
            claim_in_doubt: None,
            migration: None,
            pushed_commits: None,
            disjoint_branches: None,
        };
        initialize(&mut state);
        let file_system = Arc::clone(&options.file_system);
        let path = get_state_path(&directory);
        let state_file =
            StateFile::create(file_system, &path, &state.list_roots(), &state.to_record())?;
        let repository = Self::assemble(&directory, stores, state_file, options);
        let lock = CloneLock::acquire(&repository);
        lock.and_then(|lock| register_complete_clone(&repository, &lock)).inspect_err(|_| {
            // The first error is the one to report.
            let _ = repository.remove_unused_state(&state);
        })?;
        Ok(repository)
    }

    /// Lets a failed `init` or `clone` be repeated, unless another process has written to the clone.
    fn remove_unused_state(&self, initial_state: &CloneState) -> Result<()> {
        let state_file = self.get_state_file();
        if let Some(_lock) = state_file.lock(Duration::ZERO)?
            && self.read_state()?.list_roots() == initial_state.list_roots()
        {
            let path = state_file.path();
            self.get_options().file_system.remove_file(path).with_path("remove", path)?;
        }
        Ok(())
    }

    fn assemble(directory: &Path, stores: Stores, state_file: StateFile, options: Options) -> Self {
        let inner = Inner {
            directory: directory.to_owned(),
            options,
            cache: CloneCache::new(stores, state_file),
            remote_clients: Mutex::default(),
            is_collecting_garbage: AtomicBool::new(false),
        };
        Self(Arc::new(inner), None)
    }

    /// Returns a handle that always reads `workspace`. It must not be used to write.
    pub(crate) fn pin_workspace(&self, workspace: Arc<Workspace>) -> Self {
        Self(Arc::clone(&self.0), Some(workspace))
    }

    /// Returns the clone's directory.
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Returns the settings of this handle.
    pub fn get_options(&self) -> &Options {
        &self.0.options
    }

    /// Returns whether an operation of this handle, or of a clone of it, has changed the clone.
    pub fn has_written(&self) -> bool {
        self.0.cache.has_written.load(Ordering::Relaxed)
    }

    pub(crate) fn get_state_file(&self) -> &StateFile {
        &self.0.cache.state_file
    }

    pub(crate) fn get_stores(&self) -> Stores {
        self.0.cache.get_stores()
    }

    pub(crate) fn get_cache(&self) -> &CloneCache {
        &self.0.cache
    }

    pub(crate) fn get_remote_clients(&self) -> &Mutex<HashMap<String, Arc<RemoteClient>>> {
        &self.0.remote_clients
    }

    pub(crate) fn get_garbage_collection_flag(&self) -> &AtomicBool {
        &self.0.is_collecting_garbage
    }

    pub(crate) fn read_state(&self) -> Result<CloneState> {
        Ok(CloneState::from_record(&self.get_state_file().read()?.payload)?)
    }

    /// Returns the clone's current state. It stays readable however the clone changes later.
    pub(crate) fn load_workspace(&self) -> Result<Arc<Workspace>> {
        if let Some(workspace) = &self.1 {
            return Ok(Arc::clone(workspace));
        }
        match self.0.cache.find_current_workspace()? {
            Some(workspace) => Ok(workspace),
            None => {
                self.0.cache.load_workspace(try_register_clone(self, MissingChunkPolicy::Download)?)
            }
        }
    }

    /// Returns the fields of a commit at the newest version of `branch`, without parents or writes.
    pub(crate) fn describe_commit(
        &self,
        branch: &Branch,
        kind: CommitKind,
        message: &str,
    ) -> CommitContent {
        let options = self.get_options();
        CommitContent {
            kind,
            schema_version: branch.get_version(),
            chain_hash: branch.get_chain_hash(),
            author: options.get_author(),
            time: self.get_time(),
            nonce: options.file_system.generate_nonce(),
            message: message.to_owned(),
            ..CommitContent::default()
        }
    }

    pub(crate) fn get_time(&self) -> i64 {
        (self.get_options().clock)()
    }
}

impl std::fmt::Debug for Repository {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Repository").field(&self.0.directory).finish()
    }
}

fn get_state_path(directory: &Path) -> PathBuf {
    directory.join(METADATA_DIRECTORY).join(STATE_FILE)
}
