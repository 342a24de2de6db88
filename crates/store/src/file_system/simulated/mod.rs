//! A file system in memory that injects faults, deterministically from a seed.
//!
//! It gives no more than the guarantees in the parent module. At a power loss, each unsynced
//! sector, length change and directory operation survives or not, independently of all others.

mod disk;
mod file;
mod inode;

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use disk::Disk;
use file::SimulatedFile;
use inode::{Inode, InodeRef};
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;

use super::{File, FileIdentity, FileMetadata, FileSystem, OpenMode, Permissions};

type Hook = Arc<dyn Fn() + Send + Sync>;

/// One process's access to a simulated disk. Clones belong to the same process.
///
/// Every operation of a dead process fails, and its locks are free. The methods that are not part
/// of [`FileSystem`] work on a dead process too.
#[derive(Clone)]
pub struct SimulatedFileSystem {
    disk: Arc<Mutex<Disk>>,
    process: Arc<Process>,
}

#[derive(Default)]
struct Process {
    id: u64,
    mutation_count: AtomicU64,
    sync_count: AtomicU64,
    /// The number of reads or listings of each inode.
    read_counts: Mutex<HashMap<u64, u64>>,
    /// The mutation that kills the process, counted from 1, or 0 for none.
    fatal_mutation: AtomicU64,
    is_next_sync_failing: AtomicBool,
    hook: Mutex<Option<Hook>>,
}

impl SimulatedFileSystem {
    /// Returns the first process of a disk that holds only the directory `/`.
    pub fn new(seed: u64) -> Self {
        Self { disk: Arc::new(Mutex::new(Disk::new(seed))), process: Arc::default() }
            .spawn_process()
    }

    /// Returns another process on the same disk.
    pub fn spawn_process(&self) -> Self {
        let mut disk = self.disk.lock();
        let id = disk.allocate_id();
        disk.live_processes.insert(id);
        Self { disk: self.disk.clone(), process: Arc::new(Process { id, ..Process::default() }) }
    }

    /// Returns the first process of an independent disk on which the current files are durable.
    /// They keep their inode numbers, so a test can prepare a state once and crash it many times.
    pub fn copy_disk(&self, seed: u64) -> Self {
        let disk = Arc::new(Mutex::new(self.disk.lock().copy(seed)));
        Self { disk, process: Arc::default() }.spawn_process()
    }

    /// Returns this process as a trait object.
    pub fn to_shared(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.clone())
    }

    /// Ends this process like `kill -9`: its writes stay in the page cache.
    pub fn kill(&self) {
        self.disk.lock().live_processes.remove(&self.process.id);
    }

    /// Lets `mutation_count` more writes, syncs and directory changes of this process succeed, and
    /// kills it in the next one. If that is a write, a prefix of it is applied.
    pub fn kill_after(&self, mutation_count: u64) {
        let fatal_mutation = self.get_mutation_count() + mutation_count + 1;
        self.process.fatal_mutation.store(fatal_mutation, Ordering::Relaxed);
    }

    /// Returns whether this process has neither been killed nor lost power.
    pub fn is_alive(&self) -> bool {
        self.disk.lock().live_processes.contains(&self.process.id)
    }

    /// Ends all processes, keeps a random subset of the unsynced changes, and returns a new process.
    pub fn lose_power(&self) -> Self {
        self.disk.lock().lose_power(None);
        self.spawn_process()
    }

    /// Like [`SimulatedFileSystem::lose_power`], but only the file system crashes, so the boot ID stays.
    pub fn crash_and_remount(&self) -> Self {
        let mut disk = self.disk.lock();
        disk.lose_power(None);
        disk.boot_id -= 1;
        drop(disk);
        self.spawn_process()
    }

    /// Like [`SimulatedFileSystem::lose_power`], but keeps no unsynced change.
    pub fn lose_all_unsynced(&self) -> Self {
        self.disk.lock().lose_power(Some(0.0));
        self.spawn_process()
    }

    /// Advances the result of [`FileSystem::get_time`], which otherwise stands still.
    pub fn advance_time(&self, duration: Duration) {
        self.disk.lock().time += duration;
    }

    /// Sets the result of [`FileSystem::get_machine_id`], which is `None` by default.
    pub fn set_machine_id(&self, machine_id: u64) {
        self.disk.lock().machine_id = Some(machine_id);
    }

    /// Limits the total length of all files. A write beyond it is cut short and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.disk.lock().capacity = capacity_bytes;
    }

    /// Makes [`FileSystem::get_free_bytes`] report the capacity. By default a full disk is
    /// unpredictable, as if another program filled it.
    pub fn report_capacity(&self) {
        self.disk.lock().is_capacity_reported = true;
    }

    /// Returns the total length of all files, each rounded up to 4,096 bytes.
    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// Fails this process's next file sync with a full disk. The file's unsynced writes stay
    /// readable, but no later sync makes them durable.
    pub fn fail_next_sync(&self) {
        self.process.is_next_sync_failing.store(true, Ordering::Relaxed);
    }

    /// Makes file syncs succeed without effect, to show that a durability test can fail.
    pub fn ignore_syncs(&self, is_ignored: bool) {
        self.disk.lock().is_sync_ignored = is_ignored;
    }

    /// Calls `hook` before each operation of this process, reads included. The process is in
    /// effect paused there, and the hook may act as another process.
    pub fn set_operation_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        *self.process.hook.lock() = Some(Arc::new(hook));
    }

    /// Returns the number of writes, syncs and directory changes that this process attempted.
    pub fn get_mutation_count(&self) -> u64 {
        self.process.mutation_count.load(Ordering::Relaxed)
    }

    /// Returns the number of file and directory syncs of this process.
    pub fn get_sync_count(&self) -> u64 {
        self.process.sync_count.load(Ordering::Relaxed)
    }

    /// Returns how often this process has read from the file at `path`, or listed the directory.
    pub fn get_read_count(&self, path: &Path) -> io::Result<u64> {
        let number = self.disk.lock().resolve(path)?.lock().number;
        Ok(self.process.read_counts.lock().get(&number).copied().unwrap_or(0))
    }

    /// Returns the path and length of every file, ordered by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let mut files = Vec::new();
        self.disk.lock().visit_tree(|path, inode| {
            if !inode.is_directory {
                files.push((path.to_owned(), inode.contents.current.len() as u64));
            }
        });
        files
    }

    /// Inverts one byte of a file, in the page cache and on disk.
    pub fn flip_byte(&self, path: &Path, offset: u64) -> io::Result<()> {
        let disk = self.disk.lock();
        let inode = disk.resolve(path)?;
        let contents = &mut inode.lock().contents;
        *contents.current.get_mut(offset as usize).ok_or(ErrorKind::UnexpectedEof)? ^= 0xff;
        if let Some(byte) = contents.durable.get_mut(offset as usize) {
            *byte ^= 0xff;
        }
        Ok(())
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let hook = self.process.hook.lock().clone();
        if let Some(hook) = hook {
            hook();
        }
        let disk = self.disk.lock();
        if disk.live_processes.contains(&self.process.id) {
            Ok(disk)
        } else {
            Err(create_dead_process_error())
        }
    }

    fn begin_mutation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.begin_operation()?;
        self.count_mutation(&mut disk).map(|()| disk)
    }

    fn count_read(&self, inode: &Inode) {
        *self.process.read_counts.lock().entry(inode.number).or_default() += 1;
    }

    fn count_mutation(&self, disk: &mut Disk) -> io::Result<()> {
        let mutation = self.process.mutation_count.fetch_add(1, Ordering::Relaxed) + 1;
        if mutation == self.process.fatal_mutation.load(Ordering::Relaxed) {
            disk.live_processes.remove(&self.process.id);
            return Err(create_dead_process_error());
        }
        Ok(())
    }
}

fn create_dead_process_error() -> io::Error {
    io::Error::other("the simulated process is dead")
}

fn get_inode_metadata(inode: &InodeRef) -> FileMetadata {
    let inode = inode.lock();
    FileMetadata {
        length: inode.contents.current.len() as u64,
        identity: FileIdentity { device: 1, inode: inode.number, birth_time: None },
        link_count: inode.link_count,
        is_directory: inode.is_directory,
        modification_time: 0,
        change_time: 0,
        permissions: Permissions::default(),
    }
}

impl FileSystem for SimulatedFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_operation()?;
        let id = disk.allocate_id();
        if mode == OpenMode::CreateNew
            || mode == OpenMode::OpenOrCreate && disk.resolve(path).is_err()
        {
            self.count_mutation(&mut disk)?;
            disk.link(path, Inode::create(id, false))?;
        }
        let inode = disk.resolve_typed(path, false)?;
        inode.lock().open_files.insert(id, self.process.id);
        Ok(Arc::new(SimulatedFile { process: self.clone(), inode, id, mode }))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        let disk = self.begin_operation()?;
        Ok(get_inode_metadata(&disk.resolve(path)?))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        let number = disk.allocate_id();
        disk.link(path, Inode::create(number, true))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.begin_operation()?;
        let directory = disk.resolve_typed(path, true)?;
        let directory = directory.lock();
        self.count_read(&directory);
        Ok(directory.entries.current.keys().cloned().collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        self.process.sync_count.fetch_add(1, Ordering::Relaxed);
        let operation_ids = disk.resolve_typed(path, true)?.lock().entries.sync();
        disk.durable_operations.extend(operation_ids.into_iter().map(|id| (id, true)));
        Ok(())
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        let inode = disk.resolve(source)?;
        match disk.resolve(destination) {
            Ok(existing) if Arc::ptr_eq(&existing, &inode) => Ok(()),
            Ok(existing) if !existing.lock().entries.current.is_empty() => {
                Err(ErrorKind::DirectoryNotEmpty.into())
            }
            _ if destination.starts_with(source) => Err(ErrorKind::InvalidInput.into()),
            _ => disk.set_entries(&[(destination, Some(inode)), (source, None)]),
        }
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        let inode = disk.resolve_typed(source, false)?;
        disk.link(destination, inode)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        disk.resolve_typed(path, false)?;
        disk.set_entries(&[(path, None)])
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        if !disk.resolve_typed(path, true)?.lock().entries.current.is_empty() {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        disk.set_entries(&[(path, None)])
    }

    fn generate_nonce(&self) -> u64 {
        self.disk.lock().random.random()
    }

    fn get_free_bytes(&self, _path: &Path) -> Option<u64> {
        let disk = self.disk.lock();
        let capacity = disk.capacity.filter(|_| disk.is_capacity_reported)?;
        Some(capacity.saturating_sub(disk.get_used_bytes()))
    }

    fn get_time(&self) -> Duration {
        self.disk.lock().time
    }

    fn get_boot_id(&self) -> Option<u64> {
        Some(self.disk.lock().boot_id)
    }

    fn get_machine_id(&self) -> Option<u64> {
        self.disk.lock().machine_id
    }
}
