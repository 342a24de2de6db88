//! The state that all simulated processes share.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::inode::{Inode, InodeRef, Survival};

const BLOCK_LENGTH: u64 = 4096;

pub struct Disk {
    pub root: InodeRef,
    pub random: StdRng,
    pub live_processes: BTreeSet<u64>,
    pub capacity: Option<u64>,
    pub is_capacity_reported: bool,
    pub is_sync_ignored: bool,
    pub time: Duration,
    pub boot_id: u64,
    pub mount_id: u64,
    pub machine_id: Option<u64>,
    /// Directory operations that a sync of either of their directories made durable.
    pub durable_operations: BTreeMap<u64, bool>,
    last_id: u64,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self {
            root: Inode::create(0, true),
            random: StdRng::seed_from_u64(seed),
            live_processes: BTreeSet::new(),
            capacity: None,
            is_capacity_reported: false,
            is_sync_ignored: false,
            time: Duration::ZERO,
            boot_id: 0,
            mount_id: 0,
            machine_id: None,
            durable_operations: BTreeMap::new(),
            last_id: 0,
        }
    }

    /// Returns a disk without processes on which the current files are durable.
    pub fn copy(&self, seed: u64) -> Self {
        let root = Inode::copy_tree(&self.root, &mut BTreeMap::new());
        let Self { last_id, time, boot_id, mount_id, machine_id, .. } = *self;
        Self { root, last_id, time, boot_id, mount_id, machine_id, ..Self::new(seed) }
    }

    /// Returns a new ID for a process, inode, open file or operation.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns the inode at `path`. Relative paths start at the root.
    pub fn resolve(&self, path: &Path) -> io::Result<InodeRef> {
        let mut ancestors = vec![self.root.clone()];
        for component in path.components() {
            match component {
                Component::Normal(name) => {
                    let parent = ancestors[ancestors.len() - 1].lock();
                    let child = parent.entries.current.get(&*name.to_string_lossy()).cloned();
                    drop(parent);
                    ancestors.push(child.ok_or(ErrorKind::NotFound)?);
                }
                Component::ParentDir => ancestors.truncate((ancestors.len() - 1).max(1)),
                _ => {}
            }
        }
        Ok(ancestors.swap_remove(ancestors.len() - 1))
    }

    /// Returns the inode at `path`, which must be a directory if and only if `is_directory`.
    pub fn resolve_typed(&self, path: &Path, is_directory: bool) -> io::Result<InodeRef> {
        let inode = self.resolve(path)?;
        if inode.lock().is_directory != is_directory {
            return Err(if is_directory {
                ErrorKind::NotADirectory
            } else {
                ErrorKind::IsADirectory
            }
            .into());
        }
        Ok(inode)
    }

    /// Sets or removes directory entries in one atomic operation.
    pub fn set_entries(&mut self, changes: &[(&Path, Option<InodeRef>)]) -> io::Result<()> {
        let resolve_parent = |(path, _): &(&Path, _)| {
            let name =
                path.file_name().ok_or(ErrorKind::InvalidInput)?.to_string_lossy().into_owned();
            Ok((self.resolve_typed(path.parent().unwrap_or(path), true)?, name))
        };
        let parents = changes.iter().map(resolve_parent).collect::<io::Result<Vec<_>>>()?;
        let operation_id = self.allocate_id();
        for ((parent, name), (_, target)) in parents.iter().zip(changes) {
            parent.lock().entries.set(operation_id, name, target.clone());
        }
        Ok(())
    }

    /// Gives `inode` the name `path`, which must not exist.
    pub fn link(&mut self, path: &Path, inode: InodeRef) -> io::Result<()> {
        if self.resolve(path).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.set_entries(&[(path, Some(inode))])
    }

    /// Calls `visit` for each name of each inode, before the inode's entries are read.
    pub fn visit_tree(&self, mut visit: impl FnMut(&Path, &mut Inode)) {
        let mut pending = vec![(PathBuf::from("/"), self.root.clone())];
        while let Some((path, inode)) = pending.pop() {
            let mut inode = inode.lock();
            visit(&path, &mut inode);
            let children = inode.entries.current.iter().rev();
            pending.extend(children.map(|(name, child)| (path.join(name), child.clone())));
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        let mut lengths = BTreeMap::new();
        self.visit_tree(|_, inode| {
            lengths.insert(inode.number, inode.contents.current.len() as u64);
        });
        lengths.into_values().map(|length| length.next_multiple_of(BLOCK_LENGTH)).sum()
    }

    /// Returns the length up to which a file of `length` bytes can grow.
    pub fn get_max_length(&self, length: usize) -> usize {
        let Some(capacity) = self.capacity else { return usize::MAX };
        let free_bytes =
            capacity.saturating_sub(self.get_used_bytes()) / BLOCK_LENGTH * BLOCK_LENGTH;
        length.next_multiple_of(BLOCK_LENGTH as usize).saturating_add(free_bytes as usize)
    }

    /// Ends all processes. Each unsynced change survives with `probability`, or with one that the
    /// seed chooses.
    pub fn lose_power(&mut self, probability: Option<f64>) {
        self.live_processes.clear();
        self.boot_id += 1;
        self.mount_id += 1;
        let mut random = StdRng::seed_from_u64(self.random.random());
        let probability =
            probability.unwrap_or_else(|| [0.0, 0.3, 0.6, 0.95][random.random_range(0..4)]);
        let mut operations = std::mem::take(&mut self.durable_operations);
        let mut survival =
            Survival { random: &mut random, probability, operations: &mut operations };
        self.visit_tree(|_, inode| {
            inode.contents.lose_power(&mut survival);
            inode.entries.lose_power(&mut survival);
            inode.link_count = 0;
        });
        self.visit_tree(|_, inode| inode.link_count += 1);
    }
}
