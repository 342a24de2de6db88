//! What every command receives: the global options, the output, and the way to its clone or remote.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_client::{GarbageCollector, Options, Repository};
use anabranch_protocol::{ClientOptions, RemoteClient};

use crate::commands::spawn_garbage_collector;
use crate::config::load_author;
use crate::error::Result;
use crate::output::Output;

/// Never dropped, because the process's exit releases the node cache faster than its destructors do.
/// The handles that the shell's subcommands open later are dropped, and so close their files.
static FIRST_REPOSITORY: OnceLock<Repository> = OnceLock::new();

pub struct Context {
    directory: Option<PathBuf>,
    retry_timeout: Option<Duration>,
    pub output: Output,
}

impl Context {
    pub fn new(
        directory: Option<PathBuf>,
        retry_timeout: Option<Duration>,
        output: Output,
    ) -> Self {
        Self { directory, retry_timeout, output }
    }

    /// Returns the argument of `-C`, or the current directory.
    pub fn get_directory(&self) -> &Path {
        self.directory.as_deref().unwrap_or(Path::new("."))
    }

    pub fn create_options(&self) -> Result<Options> {
        Ok(Options {
            author: load_author()?,
            retry_timeout: self.retry_timeout,
            warnings: Some(self.output.create_warning_callback()),
            progress: self.output.create_progress_callback(),
            garbage_collector: GarbageCollector::External(Arc::new(spawn_garbage_collector)),
            ..Options::default()
        })
    }

    pub fn open_repository(&self) -> Result<Repository> {
        self.open_repository_with(self.create_options()?)
    }

    pub fn open_repository_with(&self, options: Options) -> Result<Repository> {
        let repository = Repository::open(self.get_directory(), options)?;
        FIRST_REPOSITORY.get_or_init(|| repository.clone());
        Ok(repository)
    }

    /// Delivers the output or reports the error, and returns the exit status.
    pub fn finish(self, result: Result<()>) -> ExitCode {
        self.output.finish(result, FIRST_REPOSITORY.get().is_some_and(Repository::has_written))
    }

    /// Returns a client of `remote`, which is a URL or the name of one of the clone's remotes. By
    /// default it is the remote of the current branch.
    pub fn connect_remote(&self, remote: Option<&str>) -> Result<Arc<RemoteClient>> {
        let Some(url) = remote.filter(|remote| remote.contains("://")) else {
            let repository = self.open_repository().map_err(|error| match error.code {
                ErrorCode::NotFound => error.with_hint("pass `--url URL` or `-C DIRECTORY`"),
                _ => error,
            })?;
            return Ok(repository.get_remote_client(remote)?);
        };
        let mut options = ClientOptions::default();
        options.retry_timeout = self.retry_timeout.unwrap_or(options.retry_timeout);
        Ok(Arc::new(RemoteClient::open(url.parse()?, options)?))
    }
}
