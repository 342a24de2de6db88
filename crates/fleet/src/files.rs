//! Listing, measuring and copying directories.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::process::run_tool;

/// Returns the files with `extension` in `directories`.
pub fn list_files(directories: &[PathBuf], extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        let entries = fs::read_dir(directory);
        for entry in entries.with_context(|| format!("listing {}", directory.display()))? {
            paths.push(entry?.path());
        }
    }
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    Ok(paths)
}

/// Copies `source` to the new directory `destination`, keeping hard links within it.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_tool(Command::new("cp").arg("-a").arg(source).arg(destination))
}

/// Removes the files under `directory` from the page cache, on Linux.
pub fn evict_cached_pages(directory: &Path) -> Result<()> {
    let mut paths = Vec::new();
    visit_files(directory, &mut |path, _| paths.push(path.to_owned()))?;
    for path in paths {
        let file = fs::File::open(path)?;
        // Dirty pages are not evicted.
        file.sync_data()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// Calls `visit` for each regular file under `directory`, skipping any deleted meanwhile.
pub fn visit_files(directory: &Path, visit: &mut dyn FnMut(&Path, &fs::Metadata)) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        match fs::symlink_metadata(&path) {
            Ok(metadata) if metadata.is_dir() => match visit_files(&path, visit) {
                Err(_) if !path.exists() => {}
                result => result?,
            },
            Ok(metadata) if metadata.is_file() => visit(&path, &metadata),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the allocated bytes under `directory`, counting each hard-linked file once.
pub fn measure_disk_use(directory: &Path) -> Result<u64> {
    let (mut inodes, mut byte_count) = (HashSet::new(), 0);
    visit_files(directory, &mut |_, metadata| {
        if inodes.insert(metadata.ino()) {
            byte_count += metadata.blocks() * 512;
        }
    })?;
    Ok(byte_count)
}
