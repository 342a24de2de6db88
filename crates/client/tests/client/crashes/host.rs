//! Clones on a simulated disk, and the faults that stop an operation on them.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anabranch_client::{
    CloneRequest, ErrorCode, Options, PushOptions, Repository, Result, RootHash, SchemaVersion,
};
use anabranch_store::SimulatedFileSystem;

use crate::support::{CloneKind, Remote, TestClone, format_rows};

/// The clone that the fault hits.
pub const VICTIM: &str = "/victim";
/// The clone that created the database. It shares the victim's store, if that is shared.
pub const NEIGHBOR: &str = "/neighbor";
/// The seed of a new disk, unless [`Fault::derive_seed`] gives it one.
pub const INITIAL_SEED: u64 = 0;
/// The seed of a disk that meets no fault. A copy must not repeat the random numbers of its original.
pub const FAULTLESS_SEED: u64 = 1;

static DATABASE_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process dies, and its unsynced writes stay in the page cache.
    Kill,
    /// The power fails, and no unsynced write survives.
    DroppedWrites,
    /// The power fails, and a random subset of the unsynced sectors and names survives.
    TornWrites,
    /// No file can grow for the rest of the operation.
    FullDisk,
    /// The next sync fails, and the writes that it covered never become durable.
    FailedSync,
    /// Like `FailedSync`, but the step counts syncs. Unlike the number of mutations, which depends
    /// on the hashes, that number is equal on all hosts.
    FailedSyncByIndex,
}

impl Fault {
    pub const ALL: [Self; 5] =
        [Self::Kill, Self::DroppedWrites, Self::TornWrites, Self::FullDisk, Self::FailedSync];

    /// Returns the seed of the case that has this fault at `step`. Its parity alternates with the step.
    pub fn derive_seed(self, step: u64) -> u64 {
        (self as u64 + 1) * 1_000_001 + step
    }
}

/// What a user can see of a clone's rows and commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contents {
    schema_version: SchemaVersion,
    root_hash: RootHash,
    is_dirty: bool,
    commit_count: u64,
    local_rows: String,
}

/// One process on a simulated disk, whose clones use the database `database` of `remote`.
pub struct Host<'a> {
    pub remote: &'a Remote,
    pub process: SimulatedFileSystem,
    database: String,
}

impl<'a> Host<'a> {
    /// Creates a database at version 1 with `rows_sql` committed, and its clone [`NEIGHBOR`].
    pub fn create(remote: &'a Remote, seed: u64, rows_sql: &str) -> Self {
        // The length of the name is fixed, because it affects the layout of the clones' files.
        let database = format!("database-{:06}", DATABASE_COUNT.fetch_add(1, Ordering::Relaxed));
        let host = Self { remote, process: SimulatedFileSystem::new(seed), database };
        let neighbor =
            Repository::init(Path::new(NEIGHBOR), host.get_store_directory(), host.get_options());
        let neighbor = remote.wrap(neighbor.unwrap());
        neighbor.migrate_to(1);
        neighbor.commit_sql(rows_sql);
        neighbor.add_remote("origin", &host.get_url()).unwrap();
        neighbor.push(PushOptions::default()).unwrap();
        host
    }

    /// Returns a host with a copy of the disk and the same database.
    pub fn copy(&self, seed: u64) -> Self {
        Self { process: self.process.copy_disk(seed), database: self.database.clone(), ..*self }
    }

    /// Returns another process on the same disk.
    pub fn spawn_process(&self) -> Self {
        Self { process: self.process.spawn_process(), database: self.database.clone(), ..*self }
    }

    /// Runs `operation` and returns the number of its writes, syncs and directory changes.
    pub fn count_steps(&self, operation: impl FnOnce(&Self) -> Result<()>) -> u64 {
        let host = self.spawn_process();
        operation(&host).unwrap();
        host.process.get_mutation_count()
    }

    fn get_url(&self) -> String {
        self.remote.cluster.get_url(&self.database).to_string()
    }

    fn get_store_directory(&self) -> Option<&'static Path> {
        self.remote.shares_store.then_some(Path::new("/store"))
    }

    pub fn get_options(&self) -> Options {
        let file_system = self.process.to_shared();
        Options { file_system, thread_count: Some(1), ..self.remote.get_options() }
    }

    pub fn create_clone(&self, directory: &str) -> Result<TestClone> {
        let (store_directory, is_lazy) =
            (self.get_store_directory(), self.remote.clone_kind != CloneKind::Full);
        let request = CloneRequest { store_directory, is_lazy, ..CloneRequest::default() };
        Repository::clone_from(&self.get_url(), Path::new(directory), request, self.get_options())
            .map(|repository| self.remote.wrap(repository))
    }

    pub fn open_clone(&self, directory: &str) -> Result<TestClone> {
        Ok(self.remote.wrap(Repository::open(Path::new(directory), self.get_options())?))
    }

    /// Returns the contents of a clone, or `None` if `directory` is not a clone.
    pub fn read_contents(&self, directory: &str) -> Result<Option<Contents>> {
        let clone = match self.open_clone(directory) {
            Err(error) if error.get_code() == ErrorCode::NotFound => return Ok(None),
            clone => clone?,
        };
        let status = clone.get_status()?;
        Ok(Some(Contents {
            schema_version: status.schema_version,
            root_hash: status.root_hash,
            is_dirty: status.is_dirty,
            commit_count: status.commit_count,
            local_rows: format_rows(&clone.connect_sql()?.query("SELECT * FROM leases", &[])?),
        }))
    }

    pub fn get_remote_root(&self) -> RootHash {
        let status = self.remote.cluster.create_client(&self.database).get_database_status();
        status.unwrap().branches[0].root_hash
    }

    /// Runs `operation` with `fault` after `step` writes, syncs and directory changes, and then
    /// replaces the process by a healthy one.
    pub fn run_with_fault(
        &mut self,
        fault: Fault,
        step: u64,
        operation: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        self.process = self.process.spawn_process();
        if let Fault::FullDisk | Fault::FailedSync | Fault::FailedSyncByIndex = fault {
            let (process, is_injected) = (self.process.clone(), AtomicBool::new(false));
            self.process.set_operation_hook(move || {
                let step_count = match fault {
                    Fault::FailedSyncByIndex => process.get_sync_count(),
                    _ => process.get_mutation_count(),
                };
                if step_count >= step && !is_injected.swap(true, Ordering::AcqRel) {
                    match fault {
                        Fault::FullDisk => process.set_capacity(Some(process.get_used_bytes())),
                        _ => process.fail_next_sync(),
                    }
                }
            });
        } else {
            self.process.kill_after(step);
        }
        let result = operation(self);
        self.process.set_operation_hook(|| {});
        self.process.set_capacity(None);
        self.process.kill();
        self.process = match fault {
            Fault::DroppedWrites => self.process.lose_all_unsynced(),
            Fault::TornWrites => self.process.lose_power(),
            _ => self.process.spawn_process(),
        };
        result
    }
}
