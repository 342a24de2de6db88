//! Child processes that end with their owner. Signals go only to children not yet reaped, so a
//! reused process ID is never signalled.

use std::fs::File;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

use crate::procfs::ProcessDirectory;
use crate::time::{
    MILLISECOND, SECOND, SIGNAL_POLL_INTERVAL, check_interrupt, get_time, sleep_for,
};

/// Raises this process's soft limit of open files to the hard one.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// A child process that is stopped and reaped when dropped.
pub struct Process {
    pub child: Child,
    stop_signal: Signal,
}

/// Output of a process that has ended.
pub struct Output {
    pub status: ExitStatus,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.spawn();
        let child = child.with_context(|| format!("starting {:?}", command.get_program()))?;
        Ok(Self { child, stop_signal: Signal::KILL })
    }

    /// Makes `drop` send SIGTERM, for a process that must first stop its own children.
    pub fn with_graceful_stop(mut self) -> Self {
        self.stop_signal = Signal::TERM;
        self
    }

    /// Starts `command` with pipes for `collect_output`.
    pub fn spawn_piped(command: &mut Command) -> Result<Self> {
        Self::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped()))
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    pub fn send_signal(&mut self, signal: Signal) {
        if self.is_running() {
            // The only possible failure is that the process has just exited.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Waits for the process to exit, or for this process to be interrupted.
    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        while self.is_running() {
            sleep_for(20 * MILLISECOND)?;
        }
        Ok(self.child.wait()?)
    }

    /// Reads both pipes to their end, sending each of `signals` at its time, in order. It wakes
    /// as soon as the process exits, so it adds no polling delay to a measurement.
    pub fn collect_output(mut self, mut signals: &[(u64, Signal)]) -> Result<Output> {
        let stdout = self.child.stdout.take().map(OwnedFd::from);
        let stderr = self.child.stderr.take().map(OwnedFd::from);
        let mut pipes = [stdout, stderr].map(|pipe| pipe.map(File::from));
        let (mut outputs, mut buffer) = ([Vec::new(), Vec::new()], [0; 16 * 1024]);
        while pipes.iter().any(Option::is_some) {
            check_interrupt()?;
            let mut timeout = SIGNAL_POLL_INTERVAL;
            if let Some((&(time, signal), rest)) = signals.split_first() {
                timeout = timeout.min(time.saturating_sub(get_time()));
                if timeout == 0 {
                    self.send_signal(signal);
                    signals = rest;
                }
            }
            let Some(index) = find_readable_pipe(&pipes, timeout)? else { continue };
            match pipes[index].as_mut().map_or(Ok(0), |pipe| pipe.read(&mut buffer))? {
                0 => pipes[index] = None,
                length => outputs[index].extend_from_slice(&buffer[..length]),
            }
        }
        let [stdout, stderr] = outputs;
        Ok(Output { status: self.child.wait()?, stdout, stderr })
    }

    pub fn get_directory(&self) -> ProcessDirectory {
        ProcessDirectory::new(self.child.id())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(self.stop_signal);
        let _ = self.child.wait();
    }
}

fn find_readable_pipe(pipes: &[Option<File>], timeout: u64) -> Result<Option<usize>> {
    let (indexes, mut descriptors): (Vec<usize>, Vec<PollFd>) = (pipes.iter().enumerate())
        .filter_map(|(index, pipe)| Some((index, PollFd::new(pipe.as_ref()?, PollFlags::IN))))
        .unzip();
    let timeout =
        Timespec { tv_sec: (timeout / SECOND) as _, tv_nsec: (timeout % SECOND * 1000) as _ };
    match poll(&mut descriptors, Some(&timeout)) {
        Ok(_) | Err(rustix::io::Errno::INTR) => {}
        Err(error) => return Err(error.into()),
    }
    let position = descriptors.iter().position(|descriptor| !descriptor.revents().is_empty());
    Ok(position.map(|position| indexes[position]))
}

/// Ends the fetch daemons that commands have started for the stores in `work_directory`. They would
/// write to it during its removal, or outlive a run whose data is kept.
pub fn stop_daemons(work_directory: &Path) {
    let list_daemons = || {
        let processes = ProcessDirectory::list_for_run(work_directory).into_iter();
        processes.filter(|(_, arguments)| arguments.contains("\0daemon\0run\0"))
    };
    list_daemons()
        .filter_map(|(it, _)| it.get_id())
        .for_each(|id| _ = kill_process(id, Signal::KILL));
    let deadline = get_time() + SECOND;
    while list_daemons().next().is_some() && get_time() < deadline {
        std::thread::yield_now();
    }
}

/// Runs a system tool to completion and fails if it does.
pub fn run_tool(command: &mut Command) -> Result<()> {
    let status = Process::spawn(command)?.wait_for_exit()?;
    anyhow::ensure!(status.success(), "{:?} ended with {status}", command.get_program());
    Ok(())
}
