//! Runs short commands in the fetch daemon's worker processes, which keep their connections but
//! nothing of a clone between commands. See `journal/decisions/command-forwarding.md`.

mod client_cache;
mod worker;

use std::sync::LazyLock;

use anabranch_base::ErrorCode;
use anabranch_client::Repository;
use anabranch_forwarding::{Loss, Outcome, forward_command};

pub use self::client_cache::load_credentials;
pub use self::worker::run_worker;
use crate::context::Context;
use crate::daemon::DaemonSettings;
use crate::error::CommandError;

pub const OWN_EXECUTABLE: &str = "/proc/self/exe";

/// What the workers have done with this process's command.
static OUTCOME: LazyLock<Outcome> = LazyLock::new(|| match DaemonSettings::load() {
    Ok(_) => forward_command(OWN_EXECUTABLE.as_ref(), |it| Repository::inspect_clone(it).ok()),
    Err(_) => Outcome::NotStarted,
});

/// The loader calls this after the standard library has recorded the arguments, at priority 99, and before
/// mimalloc's constructor, at 101. A forwarded command needs neither that nor the Rust runtime.
#[cfg(all(target_os = "linux", target_env = "gnu", not(test)))]
#[used]
#[unsafe(link_section = ".init_array.00100")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn exit_if_forwarded() {
        if std::env::args_os().len() > 0
            && let Outcome::Exited(status) = *OUTCOME
        {
            signal_hook::low_level::exit(status.into());
        }
    }
    exit_if_forwarded
};

/// Whether a command whose outcome is unknown is safe to repeat.
#[derive(Clone, Copy, PartialEq)]
pub enum Idempotence {
    Idempotent,
    NotIdempotent,
}

/// Returns the exit status of a command that a worker has started, or `None` if this process must run it.
pub fn finish_forwarded_command(idempotence: Idempotence, context: &mut Context) -> Option<u8> {
    match *OUTCOME {
        Outcome::NotStarted => None,
        // Nothing has happened that the first run would have had to report.
        Outcome::Lost(Loss::BeforeWrite) if idempotence == Idempotence::Idempotent => None,
        Outcome::Lost(Loss::DuringOutput) => {
            // An error object could be the second JSON object on stdout.
            let error = create_lost_worker_error(idempotence);
            context.output.print_error(&error);
            Some(error.code.get_exit_status())
        }
        Outcome::Lost(_) => Some(context.finish(Err(create_lost_worker_error(idempotence)))),
        Outcome::Exited(status) => Some(status),
    }
}

fn create_lost_worker_error(idempotence: Idempotence) -> CommandError {
    let message = "the fetch daemon's worker was killed or paused while it ran this command";
    match idempotence {
        Idempotence::Idempotent => {
            CommandError::new(ErrorCode::Unavailable, message).with_hint("repeat the command")
        }
        Idempotence::NotIdempotent => CommandError::new(ErrorCode::InDoubt, message)
            .with_hint("check `anabranch status` and the rows before you repeat the command"),
    }
}
