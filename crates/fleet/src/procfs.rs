//! What Linux reports about processes and the machine. On other systems every value is absent.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const TICKS_PER_SECOND: f64 = 100.0;
const SECTOR_BYTES: u64 = 512;

/// The path and the allocated bytes of files that are deleted but still open, by inode.
pub type DeletedFiles = HashMap<u64, (PathBuf, u64)>;

/// The directory of one process in `/proc`. A process that is exiting lacks some values.
#[derive(PartialEq, Eq, Hash)]
pub struct ProcessDirectory(PathBuf);

impl ProcessDirectory {
    pub fn new(process_id: u32) -> Self {
        Self(format!("/proc/{process_id}").into())
    }

    /// Returns the processes of one run, each with its arguments separated by NUL. They are those
    /// that have the random name of `work_directory` in an argument.
    pub fn list_for_run(work_directory: &Path) -> Vec<(Self, String)> {
        let run_name = work_directory.file_name().unwrap_or_default().to_string_lossy();
        let select_process = |process: Self| {
            let arguments = process.read_file("cmdline")?;
            arguments.contains(&*run_name).then_some((process, arguments))
        };
        iter_paths(Path::new("/proc")).map(Self).filter_map(select_process).collect()
    }

    pub fn get_id(&self) -> Option<rustix::process::Pid> {
        rustix::process::Pid::from_raw(self.0.file_name()?.to_str()?.parse().ok()?)
    }

    fn read_file(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.0.join(name)).ok()
    }

    /// Returns the fields of `stat` that follow the command name.
    fn read_statistics(&self) -> Option<String> {
        Some(self.read_file("stat")?.rsplit_once(") ")?.1.to_owned())
    }

    /// Returns the user and system time consumed so far.
    pub fn read_cpu_seconds(&self) -> Option<f64> {
        Some(sum_fields(&self.read_statistics()?, &[11, 12])? as f64 / TICKS_PER_SECOND)
    }

    /// Returns whether a signal has stopped the process.
    pub fn is_paused(&self) -> bool {
        self.read_statistics().is_some_and(|text| text.starts_with('T'))
    }

    /// Returns the number after each of `labels` in a file such as `status` or `io`, or 0.
    pub fn read_numbers<const N: usize>(&self, file_name: &str, labels: [&str; N]) -> [u64; N] {
        let text = self.read_file(file_name).unwrap_or_default();
        labels.map(|label| {
            text.lines().find_map(|line| sum_fields(line.strip_prefix(label)?, &[0])).unwrap_or(0)
        })
    }

    /// Makes the peak resident memory the current one.
    pub fn reset_peak_memory(&self) -> std::io::Result<()> {
        fs::write(self.0.join("clear_refs"), "5")
    }

    pub fn add_deleted_files(&self, deleted_files: &mut DeletedFiles) {
        for descriptor in iter_paths(&self.0.join("fd")) {
            if let Ok(metadata) = fs::metadata(&descriptor)
                && metadata.nlink() == 0
                && let Ok(path) = fs::read_link(&descriptor)
            {
                deleted_files.insert(metadata.ino(), (path, metadata.blocks() * SECTOR_BYTES));
            }
        }
    }
}

/// Returns the time that all cores have spent in processes, the kernel and interrupts.
pub fn read_machine_cpu_seconds() -> Option<f64> {
    let text = fs::read_to_string("/proc/stat").ok()?;
    Some(sum_fields(text.lines().next()?, &[1, 2, 3, 6, 7])? as f64 / TICKS_PER_SECOND)
}

/// Returns the completed write requests of all disks, and their bytes.
pub fn read_disk_writes() -> (u64, u64) {
    // Loop and mapper devices have no `device`. Their requests are counted on the disk below them.
    let disks = iter_paths(Path::new("/sys/block")).filter(|disk| disk.join("device").exists());
    let texts: Vec<_> = disks.filter_map(|it| fs::read_to_string(it.join("stat")).ok()).collect();
    let sum_field = |index| texts.iter().filter_map(|text| sum_fields(text, &[index])).sum::<u64>();
    (sum_field(4), sum_field(6) * SECTOR_BYTES)
}

fn sum_fields(text: &str, indexes: &[usize]) -> Option<u64> {
    indexes.iter().map(|&index| text.split_whitespace().nth(index)?.parse::<u64>().ok()).sum()
}

/// Returns the entries of `directory`, or none if it does not exist.
fn iter_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn deleted_file_counts_while_it_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let directory = fs::canonicalize(directory.path()).unwrap();
        let count_bytes = || {
            let mut deleted_files = DeletedFiles::new();
            ProcessDirectory::new(std::process::id()).add_deleted_files(&mut deleted_files);
            let files = deleted_files.values().filter(|(path, _)| path.starts_with(&directory));
            files.map(|(_, byte_count)| byte_count).sum::<u64>()
        };
        let mut file = fs::File::create(directory.join("file")).unwrap();
        file.write_all(&[1; 8192]).and_then(|()| file.sync_all()).unwrap();
        assert_eq!(count_bytes(), 0);
        fs::remove_file(directory.join("file")).unwrap();
        assert!(count_bytes() > 0);
        drop(file);
        assert_eq!(count_bytes(), 0);
    }
}
