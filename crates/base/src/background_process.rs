//! Starts the processes that outlive a command, with nothing of that command's context.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

/// The kinds of background process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackgroundRole {
    /// It works for other commands, so it has a session of its own and does not start at a low priority.
    Daemon,
    /// It has a session of its own, and keeps a low priority that the system does not let it leave.
    Server,
    /// Like a server, but in the caller's session, within which the kernel applies its nice value.
    Helper,
}

/// Starts `command` outside the caller's process group, without its descriptors above 2, and with default
/// signal handling, scheduling class and priorities. The caller sets the three streams.
///
/// # Errors
///
/// Those of [`Command::spawn`], and `PermissionDenied` if a daemon may not leave the caller's low priority.
pub fn spawn_background_process(mut command: Command, role: BackgroundRole) -> io::Result<Child> {
    let reset_process = move || {
        // SAFETY: these calls take no pointers.
        check_status(unsafe {
            if role == BackgroundRole::Helper { libc::setpgid(0, 0) } else { libc::setsid() }
        })?;
        close_descriptors_on_exec();
        reset_signals();
        match reset_priority() {
            Err(error) if role == BackgroundRole::Daemon => Err(error),
            _ => Ok(()),
        }
    };
    // SAFETY: `reset_process` makes only system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(reset_process) }.spawn()
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Closing them at once would also close the pipe through which `spawn` learns of a failure.
fn close_descriptors_on_exec() {
    /// Bounds the loop on kernels before 5.11, if the limit on open files is huge.
    const MAX_DESCRIPTOR_COUNT: libc::c_long = 1 << 16;
    // SAFETY: these calls take no pointers, and change only the flags of descriptors.
    unsafe {
        #[cfg(target_os = "linux")]
        if libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC)
            == 0
        {
            return;
        }
        for descriptor in 3..libc::sysconf(libc::_SC_OPEN_MAX).clamp(1024, MAX_DESCRIPTOR_COUNT) {
            libc::fcntl(descriptor as libc::c_int, libc::F_SETFD, libc::FD_CLOEXEC);
        }
    }
}

/// Ignored and blocked signals survive `exec`.
fn reset_signals() {
    const MAX_SIGNAL: libc::c_int = 64;
    // SAFETY: `mask` is valid for writes and reads. A signal that cannot be changed only gives an error.
    unsafe {
        for signal in 1..=MAX_SIGNAL {
            libc::signal(signal, libc::SIG_DFL);
        }
        let mut mask = std::mem::zeroed();
        libc::sigemptyset(&raw mut mask);
        libc::sigprocmask(libc::SIG_SETMASK, &raw const mask, std::ptr::null_mut());
    }
}

/// Changes only what differs from the default, because a sandbox may forbid these calls altogether.
fn reset_priority() -> io::Result<()> {
    // SAFETY: `parameters` is valid for reads, and the other calls take no pointers.
    unsafe {
        #[cfg(target_os = "linux")]
        {
            const IOPRIO_WHO_PROCESS: libc::c_int = 1;
            if libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, 0) > 0 {
                libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, 0);
            }
            if libc::sched_getscheduler(0) > libc::SCHED_OTHER {
                let parameters: libc::sched_param = std::mem::zeroed();
                check_status(libc::sched_setscheduler(
                    0,
                    libc::SCHED_OTHER,
                    &raw const parameters,
                ))?;
            }
        }
        if libc::getpriority(libc::PRIO_PROCESS, 0) != 0 {
            check_status(libc::setpriority(libc::PRIO_PROCESS, 0, 0))?;
        }
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;
    use std::process::Stdio;

    use super::*;

    #[test]
    fn process_inherits_no_descriptor_and_no_ignored_signal() {
        let file = std::fs::File::open("/dev/null").unwrap();
        let descriptor = file.as_raw_fd();
        let mut command = Command::new("sh");
        command.args(["-c", "grep SigIgn /proc/self/status; test ! -e /proc/self/fd/100"]);
        let prepare_context = move || {
            // SAFETY: these calls take no pointers.
            unsafe {
                libc::signal(libc::SIGTERM, libc::SIG_IGN);
                check_status(libc::dup2(descriptor, 100))
            }
        };
        // SAFETY: `prepare_context` makes only system calls.
        unsafe { command.pre_exec(prepare_context) }.stdout(Stdio::piped());
        let child = spawn_background_process(command, BackgroundRole::Helper).unwrap();
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "descriptor 100 is open");
        let mask = String::from_utf8(output.stdout).unwrap();
        let mask = u64::from_str_radix(mask.split_whitespace().last().unwrap(), 16).unwrap();
        assert_eq!(mask & 1 << (libc::SIGTERM - 1), 0);
    }
}
