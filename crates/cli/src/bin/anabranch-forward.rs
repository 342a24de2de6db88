//! A small replacement for `anabranch`, whose loading costs more than a short command's work.
//!
//! It forwards the command to a worker of the fetch daemon, or else executes the `anabranch` in its
//! own directory. See `journal/command-forwarding.md`.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anabranch_base::ErrorCode;
use anabranch_client::Repository;
use anabranch_forwarding::{Event, LOST_WORKER_VARIABLE, forward_command};

fn main() -> ExitCode {
    let own_path = std::env::current_exe().unwrap_or_default();
    let executable = own_path.with_file_name("anabranch");
    let find_store = || Repository::find_store_directory(&guess_clone_directory()?).ok();
    let lost_worker = match forward_command(&executable, find_store) {
        Event::Ready => None,
        Event::Started => Some("started"),
        Event::Executed => Some("executed"),
        Event::Exited { status } => return status.into(),
    };
    let variable = lost_worker.map(|value| (LOST_WORKER_VARIABLE, value));
    let mut command = Command::new(&executable);
    // Executing a renamed copy of this program, or a link to it, would never end.
    let error = match executable.canonicalize() {
        Ok(path) if path != own_path && own_path.is_absolute() => {
            command.args(std::env::args_os().skip(1)).envs(variable).exec()
        }
        _ => io::Error::other("the full program must be in the directory of anabranch-forward"),
    };
    eprintln!("error: cannot execute {}: {error}", executable.display());
    lost_worker.map_or(ErrorCode::Io, |_| ErrorCode::InDoubt).get_exit_status().into()
}

/// Returns the directory of a command that workers run. A wrong guess costs only time, because the
/// worker parses the arguments itself and refuses what it must not run.
fn guess_clone_directory() -> Option<PathBuf> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let names = ["commit", "pull", "push", "sql", "status", "sync"];
    arguments.iter().find(|argument| names.iter().any(|name| argument == name))?;
    let directory = arguments.into_iter().skip_while(|argument| argument != "-C").nth(1);
    Some(directory.map_or(".".into(), PathBuf::from))
}
