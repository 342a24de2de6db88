//! Creating and opening a clone, and reading its current state.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{Branch, CommitContent, CommitKind};
use anabranch_protocol::{CloneAncestry, CloneId, DEFAULT_BRANCH, RemoteClient};
use anabranch_store::{ChunkStore, IoResultExt, StateFile};
use anabranch_tree::NodeStore;
use parking_lot::Mutex;

use crate::storage::{
    BranchState, CloneState, Fingerprint, Location, Stores, Update, Workspace, relocate_clone,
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
    state_file: StateFile,
    cache: Mutex<Cache>,
    /// Open connections, by URL.
    remote_clients: Mutex<HashMap<String, Arc<RemoteClient>>>,
    is_collecting_garbage: AtomicBool,
}

struct Cache {
    stores: Stores,
    /// Whether a workspace has been loaded through `stores`.
    is_used: bool,
    /// The workspace of one generation of the state file.
    workspace: Option<(u64, Arc<Workspace>)>,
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
        let (repository, state) = Self::open_stores(directory, options, false)?;
        let (stores, state_file) = (repository.get_stores(), repository.get_state_file());
        let fingerprint = Fingerprint::read(&*stores.file_system, state_file)?;
        if !state.location.matches(&fingerprint) {
            repository.adopt_copy()?;
        } else if stores.private.is_some()
            && !stores.shared.contains_pin(&state.id.to_string(), state_file)?
        {
            repository.restore_pin(state.id)?;
        }
        Ok(repository)
    }

    /// Like [`Repository::open`], but creates an empty store in place of a deleted one, so that
    /// [`Repository::repair`] can fill it.
    pub fn open_for_repair(directory: &Path, options: Options) -> Result<Self> {
        Ok(Self::open_stores(directory, options, true)?.0)
    }

    /// Returns the clone and its state.
    fn open_stores(
        directory: &Path,
        options: Options,
        should_create: bool,
    ) -> Result<(Self, CloneState)> {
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
            file_system,
            &metadata_directory,
            state.store_directory.as_deref(),
            should_create,
        );
        let stores = stores.map_err(|error| match error.get_code() {
            ErrorCode::NotFound => {
                Error::refuse(ErrorCode::Missing, format!("the clone's store is gone: {error}"))
            }
            _ => error,
        })?;
        Ok((Self::assemble(directory, stores, state_file, options), state))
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
        let stores =
            Stores::open(file_system, &metadata_directory, store_directory.as_deref(), true)?;
        Ok(configure_stores(&stores, options))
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
        };
        initialize(&mut state);
        let file_system = Arc::clone(&options.file_system);
        let path = get_state_path(&directory);
        let state_file =
            StateFile::create(file_system, &path, &state.list_roots(), &state.to_record())?;
        let repository = Self::assemble(&directory, stores, state_file, options);
        repository.adopt_location().inspect_err(|_| {
            // The first error is the one to report.
            let _ = repository.remove_unused_state(&state);
        })?;
        Ok(repository)
    }

    /// Records where the clone is, and pins it under the resulting ID.
    fn adopt_location(&self) -> Result<()> {
        let mut update = Update::begin(self)?;
        let (file_system, state_file) = (&*self.get_options().file_system, self.get_state_file());
        let fingerprint = Fingerprint::create(file_system, state_file)?;
        relocate_clone(&mut update.state, fingerprint, file_system);
        update.stores.shared.register_pin(&update.state.id.to_string(), state_file)?;
        update.save()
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
        let stores = configure_stores(&stores, &options);
        let inner = Inner {
            directory: directory.to_owned(),
            options,
            state_file,
            cache: Mutex::new(Cache { stores, is_used: false, workspace: None }),
            remote_clients: Mutex::default(),
            is_collecting_garbage: AtomicBool::new(false),
        };
        Self(Arc::new(inner), None)
    }

    /// Returns a handle that always reads `workspace`. It must not be used to write.
    pub(crate) fn pin_workspace(&self, workspace: Arc<Workspace>) -> Self {
        Self(Arc::clone(&self.0), Some(workspace))
    }

    /// Pins the clone as `id`, and restores what the shared store lost while the clone had no pin.
    fn restore_pin(&self, id: CloneId) -> Result<()> {
        let stores = self.get_stores();
        let _guards = stores.begin_write()?;
        stores.shared.register_pin(&id.to_string(), self.get_state_file())?;
        self.restore_unpinned_chunks()
    }

    /// Gives a copied clone an ID and a pin of its own.
    fn adopt_copy(&self) -> Result<()> {
        let nonce = self.get_options().file_system.generate_nonce();
        self.restore_pin(CloneId(anabranch_base::compute_hash(&nonce.to_le_bytes())))?;
        self.adopt_location()
    }

    /// Returns the clone's directory.
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Returns the settings of this handle.
    pub fn get_options(&self) -> &Options {
        &self.0.options
    }

    pub(crate) fn get_state_file(&self) -> &StateFile {
        &self.0.state_file
    }

    pub(crate) fn get_stores(&self) -> Stores {
        self.0.cache.lock().stores.clone()
    }

    /// Closes the files that garbage collection has deleted, unless a reader still uses them.
    pub(crate) fn renew_stores(&self) -> Stores {
        let mut cache = self.0.cache.lock();
        (cache.stores, cache.workspace) = (cache.stores.get_current_view(), None);
        cache.stores.clone()
    }

    pub(crate) fn get_remote_clients(&self) -> &Mutex<HashMap<String, Arc<RemoteClient>>> {
        &self.0.remote_clients
    }

    pub(crate) fn get_garbage_collection_flag(&self) -> &AtomicBool {
        &self.0.is_collecting_garbage
    }

    pub(crate) fn read_state(&self) -> Result<CloneState> {
        Ok(CloneState::from_record(&self.0.state_file.read()?.payload)?)
    }

    /// Returns the clone's current state. It stays readable however the clone changes later.
    pub(crate) fn load_workspace(&self) -> Result<Arc<Workspace>> {
        if let Some(workspace) = &self.1 {
            return Ok(Arc::clone(workspace));
        }
        let cached = self.0.cache.lock().workspace.clone();
        if let Some((generation, workspace)) = cached
            && self.0.state_file.is_current(generation)?
        {
            return Ok(workspace);
        }
        let mut stored = self.0.state_file.read()?;
        loop {
            let mut cache = self.0.cache.lock();
            match &cache.workspace {
                Some((generation, workspace)) if *generation == stored.generation => {
                    return Ok(Arc::clone(workspace));
                }
                _ if cache.is_used => cache.stores = cache.stores.get_current_view(),
                _ => cache.is_used = true,
            }
            // The state pins its chunks. If it is still current after the view has opened every
            // file, then the view holds all of them.
            cache.stores.list_stores().try_for_each(|store| store.refresh())?;
            let confirmed = self.0.state_file.read()?;
            if confirmed.generation == stored.generation {
                let state = CloneState::from_record(&stored.payload)?;
                let workspace = Arc::new(Workspace::load(cache.stores.clone(), state)?);
                cache.workspace = Some((stored.generation, Arc::clone(&workspace)));
                return Ok(workspace);
            }
            stored = confirmed;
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

fn configure_stores(stores: &Stores, options: &Options) -> Stores {
    let memory_shares = options.memory_limit.map(|memory_limit| {
        let (cache_size, chunks) = (memory_limit / 8, Arc::clone(&stores.shared));
        (NodeStore::with_cache_size(chunks, cache_size), memory_limit - cache_size)
    });
    stores.with_context(|mut context| {
        if let Some((cache, job_memory)) = &memory_shares {
            let nodes = cache.with_chunk_store(Arc::clone(context.nodes().get_chunk_store()));
            context = context.with_nodes(&nodes).with_memory_limit(*job_memory);
        }
        if let Some(priority) = options.priority {
            context = context.with_priority(priority);
        }
        if let Some(thread_count) = options.thread_count {
            context = context.with_thread_count(thread_count);
        }
        let Some(callback) = options.progress.clone() else { return context };
        context.with_progress(move |progress| callback(&progress.into()))
    })
}
