//! Runs short commands in the fetch daemon's worker processes, which keep their connections but
//! nothing of a clone between commands. See `journal/command-forwarding.md`.

mod client_cache;
mod worker;

use anabranch_base::{ErrorCode, get_variable};
use anabranch_client::Repository;
use anabranch_forwarding::{Event, LOST_WORKER_VARIABLE};

pub use self::client_cache::load_credentials;
pub use self::worker::run_worker;
use crate::context::Context;
use crate::error::CommandError;

pub const OWN_EXECUTABLE: &str = "/proc/self/exe";

/// Whether a command whose outcome is unknown is safe to repeat.
#[derive(Clone, Copy)]
pub enum Idempotence {
    Idempotent,
    NotIdempotent,
}

/// Returns the command's exit status, or `None` if this process must run the command.
pub fn forward_command(idempotence: Idempotence, context: &mut Context) -> Option<u8> {
    let last_event = match get_variable(LOST_WORKER_VARIABLE).as_deref() {
        Some("started") => Event::Started,
        Some(_) => Event::Executed,
        None => anabranch_forwarding::forward_command(OWN_EXECUTABLE.as_ref(), || {
            Repository::find_store_directory(context.get_directory()).ok()
        }),
    };
    match last_event {
        Event::Ready => None,
        Event::Started => Some(context.finish(Err(create_lost_worker_error(idempotence)))),
        Event::Executed => {
            // An error object could be the second JSON object on stdout.
            let error = create_lost_worker_error(idempotence);
            context.output.print_error(&error);
            Some(error.code.get_exit_status())
        }
        Event::Exited { status } => Some(status),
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
