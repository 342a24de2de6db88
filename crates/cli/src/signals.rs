//! Graceful termination of commands that run until they are stopped, and the exit of child processes.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::iterator::Signals;

use crate::error::Result;

/// How long a signal waits for a write to a reader that has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Resets SIGCHLD, which the parent may have left ignored. A wait for a child would then fail, and
/// `Command::spawn` would panic instead of returning the error of a child that cannot start.
pub fn reset_child_signal() {
    // SAFETY: the call takes no pointers, and this program has no handler for SIGCHLD.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// Returns a flag that the first SIGTERM or SIGINT sets. A second one ends the process.
pub fn register_stop_flag() -> Result<Arc<AtomicBool>> {
    let should_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        flag::register_conditional_default(signal, Arc::clone(&should_stop))?;
        flag::register(signal, Arc::clone(&should_stop))?;
    }
    Ok(should_stop)
}

/// Makes SIGTERM and SIGINT end the process with status 0 as soon as `output_lock` is free. If it stays
/// locked, the signal has its default effect.
pub fn exit_on_signal(output_lock: Arc<Mutex<()>>) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let deadline = Instant::now() + WRITE_TIMEOUT;
        while Instant::now() < deadline {
            if let Ok(_guard) = output_lock.try_lock() {
                std::process::exit(0);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        signal_hook::low_level::emulate_default_handler(signal).ok();
    })?;
    Ok(())
}
