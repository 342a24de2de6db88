//! A small replacement for `anabranch`, whose loading costs more than a short command's work.
//!
//! It forwards the command to a worker of the fetch daemon, or else executes the `anabranch` in its
//! own directory. See `journal/decisions/command-forwarding.md`.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anabranch_base::ErrorCode;
use anabranch_client::Repository;
use anabranch_forwarding::{LOST_WORKER_VARIABLE, Outcome, forward_command};

fn main() -> ExitCode {
    let own_path = std::env::current_exe().unwrap_or_default();
    let executable = own_path.with_file_name("anabranch");
    let loss = match forward_command(&executable, |it| Repository::inspect_clone(it).ok()) {
        Outcome::NotStarted => None,
        Outcome::Lost(loss) => Some(loss),
        Outcome::Exited(status) => return status.into(),
    };
    let variable = loss.map(|loss| (LOST_WORKER_VARIABLE, loss.get_name()));
    let mut command = Command::new(&executable);
    // Executing a renamed copy of this program, or a link to it, would never end.
    let error = match executable.canonicalize() {
        Ok(path) if path != own_path && own_path.is_absolute() => {
            command.args(std::env::args_os().skip(1)).envs(variable).exec()
        }
        _ => io::Error::other("the full program must be in the directory of anabranch-forward"),
    };
    eprintln!("error: cannot execute {}: {error}", executable.display());
    loss.map_or(ErrorCode::Io, |_| ErrorCode::InDoubt).get_exit_status().into()
}
