//! Creating and opening the files of a clone, and reading its current state.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::Branch;
use anabranch_mirror::{Connector, Mirror};
use anabranch_protocol::{CloneAncestry, CloneId, DEFAULT_BRANCH};
use anabranch_store::{
    ChunkStore, DiskStore, FileSystem, IoResultExt, OsFileSystem, State, StateFile,
};

use super::collection::CollectionScheduler;
use super::lazy::create_source;
use super::push_mark::decode_state;
use super::stores::STORE_DIRECTORY;
use super::{
    BranchState, CloneLock, CloneState, Location, MissingChunkPolicy, OpenStore, StateCache,
    Stores, Workspace, register_complete_clone, try_register_clone,
};
use crate::outcomes::{Requester, RunningCalls};
use crate::{Error, Options, Result};

/// The subdirectory of a clone that holds all of its data.
pub(crate) const METADATA_DIRECTORY: &str = ".anabranch";
pub(super) const STATE_FILE: &str = "state";

/// Returns the current state of a clone.
pub(crate) type StateReader = Box<dyn Fn() -> Result<CloneState> + Send + Sync>;

/// Work that the storage layer starts and the layers above it implement.
pub(crate) trait Maintenance: Send + Sync {
    /// Removes the shared store's mirrors and migration results if any of them lacks a chunk.
    fn remove_damaged_caches(&self, stores: &Stores) -> Result<()>;

    /// Downloads the chunks that the shared store has lost, and rebuilds the clone's work on them.
    fn rebuild_branches(&self, storage: &CloneStorage, lock: &Arc<CloneLock>) -> Result<()>;

    /// Collects those of the clone's stores that have enough garbage.
    fn collect_due_garbage(&self, storage: &CloneStorage) -> Result<()>;

    /// Returns the connection to the default remote of the state that `read_state` returns.
    fn create_connector(&self, read_state: StateReader) -> Connector;
}

/// The open files of one clone. Copies of this handle share them, and the reader of their reports.
#[derive(Clone)]
pub(crate) struct CloneStorage(Arc<Inner>, Arc<Requester>);

struct Inner {
    directory: PathBuf,
    options: Arc<Options>,
    cache: StateCache,
    scheduler: CollectionScheduler,
    maintenance: Box<dyn Maintenance>,
    running_calls: RunningCalls,
}

impl CloneStorage {
    /// Creates a clone without tables, commits or remotes.
    pub fn create_empty(
        directory: &Path,
        store_directory: Option<&Path>,
        options: Arc<Options>,
        maintenance: Box<dyn Maintenance>,
    ) -> Result<Self> {
        let stores = Self::create_stores(directory, store_directory, &options)?;
        let _guards = stores.begin_write()?;
        let Mirror { branch, hash } = Mirror::write(&stores.mirror_store, &Branch::default())?;
        let branch = BranchState::from_published(&branch, hash, None);
        Self::create(directory, stores, options, maintenance, |state| state.branch = branch)
    }

    /// Opens the clone in `directory`, or in the nearest directory above it that is a clone.
    pub fn open(
        directory: &Path,
        options: Arc<Options>,
        maintenance: Box<dyn Maintenance>,
        open_store: OpenStore,
    ) -> Result<Self> {
        let file_system = &options.file_system;
        let directory = &find_clone_directory(&**file_system, directory)?;
        let state_file = StateFile::open(Arc::clone(file_system), &get_state_path(directory))?;
        let stored = state_file.read()?;
        let state = decode_state(&stored)?;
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
        let stores = match state.mode.is_lazy {
            true => stores.with_lazy_source(Some(create_source(&options, &metadata_directory))),
            false => stores,
        };
        Ok(Self::assemble(directory, stores, state_file, stored, options, maintenance))
    }

    /// Fails if root would have to create the directory of a store for another user's clone, who could
    /// then not use it. Root must not give that user a path that only the clone's state names.
    pub fn require_store_directories(directory: &Path, options: &Options) -> Result<()> {
        let file_system = &options.file_system;
        if file_system.get_user_id() != Some(0) {
            return Ok(());
        }
        let directory = find_clone_directory(&**file_system, directory)?;
        let state_path = get_state_path(&directory);
        let metadata = file_system.get_metadata(&state_path).with_path("stat", &state_path)?;
        let owner_id = metadata.permissions.user_id;
        if owner_id == 0 {
            return Ok(());
        }
        let state = decode_state(&StateFile::open(Arc::clone(file_system), &state_path)?.read()?)?;
        let own = directory.join(METADATA_DIRECTORY).join(STORE_DIRECTORY);
        for path in state.store_directory.iter().chain([&own]) {
            if !file_system.exists(path).with_path("examine", path)? {
                return Err(Error::refuse_with_hint(
                    ErrorCode::Usage,
                    format!(
                        "the store {} is gone, and the clone's owner, user {owner_id}, could not use one that root creates",
                        path.display()
                    ),
                    "run `anabranch verify --repair` as that user, or first create that directory for them",
                ));
            }
        }
        Ok(())
    }

    /// Implements [`crate::Repository::inspect_clone`].
    pub fn inspect_clone(directory: &Path) -> Result<(PathBuf, u64)> {
        let directory = find_clone_directory(&OsFileSystem, directory)?;
        let state_file = StateFile::open(Arc::new(OsFileSystem), &get_state_path(&directory))?;
        let stored = state_file.read()?;
        let shared = CloneState::from_record(&stored.payload)?.store_directory;
        let get_own_store = || directory.join(METADATA_DIRECTORY).join(STORE_DIRECTORY);
        Ok((shared.unwrap_or_else(get_own_store), stored.generation))
    }

    /// Creates the directories and stores of a new clone. A repeat continues an unfinished one.
    pub fn create_stores(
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
        let store_directory = store_directory.map(resolve_store_directory).transpose()?;
        if let Some(store_directory) = &store_directory {
            super::require_shareable_store(file_system, store_directory)?;
        }
        file_system
            .create_directory_all(&metadata_directory)
            .with_path("create", &metadata_directory)?;
        Stores::open(options, &metadata_directory, store_directory.as_deref(), DiskStore::create)
    }

    /// Like [`Self::create_stores`], for a lazy clone whose remote `connector` reaches.
    pub fn create_lazy_stores(
        directory: &Path,
        connector: Connector,
        options: &Options,
    ) -> Result<Stores> {
        let stores = Self::create_stores(directory, None, options)?;
        let directory = std::path::absolute(directory).with_path("resolve", directory)?;
        let source = create_source(options, &directory.join(METADATA_DIRECTORY));
        source.set_connector(connector);
        Ok(stores.with_lazy_source(Some(source)))
    }

    /// Writes the state file, which turns `directory` into a clone. The caller holds write guards,
    /// and `initialize` sets a branch whose chunks are durable.
    pub fn create(
        directory: &Path,
        stores: Stores,
        options: Arc<Options>,
        maintenance: Box<dyn Maintenance>,
        initialize: impl FnOnce(&mut CloneState),
    ) -> Result<Self> {
        let directory = std::path::absolute(directory).with_path("resolve", directory)?;
        let mut state: CloneState = CloneState {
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
            migration: None,
            delivery: Default::default(),
            deleted_parents: Default::default(),
            mode: Default::default(),
        };
        state.mode.is_lazy = stores.get_lazy_source().is_some();
        initialize(&mut state);
        if let Some(source) = stores.get_lazy_source() {
            Workspace::load(stores.clone(), state.clone())?.retain_delivery_inputs(None)?;
            source.get_failures().require_no_failure(0)?;
            stores.shared.sync()?;
        }
        let file_system = Arc::clone(&options.file_system);
        let path = get_state_path(&directory);
        let state_file =
            StateFile::create(file_system, &path, &state.list_roots(), &state.to_record())?;
        let stored = state_file.read()?;
        let storage = Self::assemble(&directory, stores, state_file, stored, options, maintenance);
        let lock = CloneLock::acquire(&storage);
        lock.and_then(|lock| register_complete_clone(&storage, &lock)).inspect_err(|_| {
            // The first error is the one to report.
            let _ = storage.remove_unused_state(&state);
        })?;
        Ok(storage)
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

    fn assemble(
        directory: &Path,
        stores: Stores,
        state_file: StateFile,
        stored: State,
        options: Arc<Options>,
        maintenance: Box<dyn Maintenance>,
    ) -> Self {
        let source = stores.get_lazy_source().cloned();
        let source =
            source.unwrap_or_else(|| create_source(&options, &directory.join(METADATA_DIRECTORY)));
        // Another process can change the remote's URL at any time.
        let (file_system, path) = (Arc::clone(&options.file_system), get_state_path(directory));
        let read_state =
            move || decode_state(&StateFile::open(file_system.clone(), &path)?.read()?);
        source.set_connector(maintenance.create_connector(Box::new(read_state)));
        let requester = Requester::create_for_commands(options.defers_receipts);
        let inner = Inner {
            directory: directory.to_owned(),
            cache: StateCache::new(stores, state_file, stored, source),
            scheduler: CollectionScheduler::new(options.garbage_collector.clone()),
            options,
            maintenance,
            running_calls: RunningCalls::default(),
        };
        Self(inner.into(), requester.into())
    }

    /// Implements [`crate::Repository::create_session`].
    pub fn create_session(&self, name: &str) -> Result<Self> {
        Ok(Self(Arc::clone(&self.0), Requester::create_session(name, self)?.into()))
    }

    pub fn get_running_calls(&self) -> &RunningCalls {
        &self.0.running_calls
    }

    pub fn get_requester(&self) -> &Arc<Requester> {
        &self.1
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    pub fn get_options(&self) -> &Arc<Options> {
        &self.0.options
    }

    pub fn get_state_file(&self) -> &StateFile {
        &self.0.cache.state_file
    }

    pub fn get_stores(&self) -> Stores {
        self.0.cache.get_stores()
    }

    pub fn get_cache(&self) -> &StateCache {
        &self.0.cache
    }

    pub(super) fn get_maintenance(&self) -> &dyn Maintenance {
        &*self.0.maintenance
    }

    pub fn read_state(&self) -> Result<CloneState> {
        decode_state(&*self.0.cache.read_state()?)
    }

    /// Returns the clone's current state. It stays readable however the clone changes later.
    pub fn load_workspace(&self) -> Result<Arc<Workspace>> {
        match self.0.cache.find_current_workspace()? {
            Some(workspace) => Ok(workspace),
            None => {
                self.0.cache.load_workspace(try_register_clone(self, MissingChunkPolicy::Download)?)
            }
        }
    }

    /// Starts a garbage collection if one is due. The caller holds no write guard.
    pub fn collect_garbage_if_due(&self, stores: &Stores) {
        self.0.scheduler.start_if_due(self, stores);
    }
}

/// Returns the path under which a clone records its shared store `directory`. It does not lead through
/// the working directory, which may be the clone and be moved later.
fn resolve_store_directory(directory: &Path) -> Result<PathBuf> {
    let mut path = std::path::absolute(directory).with_path("resolve", directory)?;
    let prefix = path.ancestors().find(|prefix| prefix.ends_with(Component::ParentDir));
    if let Some(prefix) = prefix
        && let (Ok(resolved), Ok(suffix)) = (prefix.canonicalize(), path.strip_prefix(prefix))
    {
        path = resolved.join(suffix);
    }
    if path.to_str().is_none() {
        let message = format!("the path of the shared store, {}, is not UTF-8", path.display());
        let hint = "name the store by a path that is UTF-8, such as that of a symbolic link to it";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    Ok(path)
}

/// Returns the absolute path of `directory`, or of the nearest directory above it, that is a clone.
fn find_clone_directory(file_system: &dyn FileSystem, directory: &Path) -> Result<PathBuf> {
    let absolute = std::path::absolute(directory).with_path("resolve", directory)?;
    // After `..` or a symbolic link, a prefix of the path need not be a directory above it.
    let resolved = absolute.canonicalize().unwrap_or_else(|_| absolute.clone());
    let mut candidates = std::iter::once(absolute.as_path()).chain(resolved.ancestors().skip(1));
    let is_clone =
        |directory: &&Path| file_system.exists(&get_state_path(directory)).unwrap_or(true);
    let exists = || file_system.exists(&absolute).unwrap_or(false);
    let directory = candidates.find(is_clone).filter(|found| *found == absolute || exists());
    directory.map(Path::to_owned).ok_or_else(|| {
        Error::refuse_with_hint(
            ErrorCode::NotFound,
            format!("{} is not inside a clone", absolute.display()),
            "pass `-C DIRECTORY`, or create a clone with `anabranch init` or `anabranch clone`",
        )
    })
}

fn get_state_path(directory: &Path) -> PathBuf {
    directory.join(METADATA_DIRECTORY).join(STATE_FILE)
}
