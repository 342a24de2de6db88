//! `server --config FILE`: one node as the whole process.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_store::IoResultExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::error::{Result, ServerError};
use crate::{Config, RunningNode};

/// How long a start waits for the lock of the PID file, which `cluster status` takes briefly and a
/// killed predecessor holds until the kernel has closed its files.
const PID_LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs the node that `config_path` describes until SIGTERM or SIGINT, then shuts it down
/// gracefully. Logs go to stderr as JSON lines.
pub fn run_server(config_path: &Path) -> Result<()> {
    let config = Config::load(config_path)?;
    initialize_logging(config.log_level.as_deref().unwrap_or("info"))?;
    let _pid_file = config.pid_file.as_deref().map(lock_pid_file).transpose()?;
    raise_open_file_limit();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build();
    let runtime = runtime.with_path("start a runtime for", config_path)?;
    let register = |kind| {
        let _scope = runtime.enter();
        signal(kind).with_path("handle signals for", config_path)
    };
    let mut terminate = register(SignalKind::terminate())?;
    let mut interrupt = register(SignalKind::interrupt())?;

    let node = RunningNode::start(config)?;
    runtime.block_on(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });
    node.shut_down();
    Ok(())
}

fn initialize_logging(level: &str) -> Result<()> {
    use tracing_subscriber::layer::SubscriberExt;
    let level: tracing::Level = level.parse().map_err(|_| {
        let message = format!("log_level {level:?} is not error, warn, info, debug or trace");
        ServerError::refuse(ErrorCode::InvalidInput, message)
    })?;
    let targets = tracing_subscriber::filter::Targets::new()
        .with_target("anabranch", level)
        .with_default(tracing::Level::ERROR);
    let format = tracing_subscriber::fmt::layer().json().flatten_event(true);
    let format = format.with_writer(std::io::stderr).log_internal_errors(false);
    // A program that embeds the node and has its own subscriber keeps it.
    let subscriber = tracing_subscriber::registry().with(format).with(targets);
    drop(tracing::subscriber::set_global_default(subscriber));
    Ok(())
}

fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
}

fn lock_pid_file(path: &Path) -> Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path);
    let mut file = file.with_path("open", path)?;
    let deadline = Instant::now() + PID_LOCK_TIMEOUT;
    while file.try_lock().is_err() {
        if Instant::now() > deadline {
            let message = format!("the node is already running: {} is locked", path.display());
            return Err(ServerError::refuse(ErrorCode::Usage, message));
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    // A fixed width overwrites the previous ID in place, which also works on a full disk.
    let text = format!("{:<10}\n", std::process::id());
    file.write_all(text.as_bytes()).with_path("write", path)?;
    Ok(file)
}

/// Returns the ID of the process that holds the lock of the PID file at `path`.
pub(crate) fn read_running_pid(path: &Path) -> Option<u32> {
    let file = File::open(path).ok()?;
    file.try_lock_shared().err()?;
    std::io::read_to_string(file).ok()?.trim().parse().ok()
}
