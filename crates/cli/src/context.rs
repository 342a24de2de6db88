//! What every command receives: the global options, the output, and the way to its clone or remote.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use anabranch_base::{ErrorCode, Timer};
use anabranch_client::{ClientFactory, GarbageCollector, Options, Repository};
use anabranch_protocol::{ClientOptions, RemoteClient};

use crate::arguments::CommandLine;
use crate::commands::spawn_collector;
use crate::config::load_author;
use crate::error::Result;
use crate::output::Output;

pub struct Context {
    directory: Option<PathBuf>,
    retry_timeout: Option<Duration>,
    silence_timeout: Option<Duration>,
    first_repository: OnceLock<Repository>,
    /// The later handles, until their outcomes are confirmed.
    later_repositories: Mutex<Vec<Repository>>,
    timer: Option<Timer>,
    /// The `ANABRANCH_AUTHOR` of a forwarded command.
    pub author: Option<String>,
    /// Supplies the credentials and the connections of a forwarded command.
    pub client_factory: Option<ClientFactory>,
    pub output: Output,
}

impl Context {
    pub fn new(command_line: &CommandLine) -> Self {
        Self {
            directory: command_line.clone_directory.clone(),
            retry_timeout: command_line.retry_timeout,
            silence_timeout: command_line.silence_timeout,
            first_repository: OnceLock::new(),
            later_repositories: Mutex::default(),
            timer: command_line.timing.then(Timer::start),
            author: None,
            client_factory: None,
            output: Output::new(command_line.json, command_line.color),
        }
    }

    /// Returns the argument of `-C`, or the current directory.
    pub fn get_directory(&self) -> &Path {
        self.directory.as_deref().unwrap_or(Path::new("."))
    }

    pub fn create_options(&self) -> Result<Options> {
        Ok(Options {
            author: if self.author.is_some() { self.author.clone() } else { load_author()? },
            client_factory: self.client_factory.clone(),
            retry_timeout: self.retry_timeout,
            silence_timeout: self.silence_timeout,
            // Another command may run in a sandbox with mounts of its own.
            defers_push_marks: self.client_factory.is_some(),
            defers_receipts: true,
            warnings: Some(self.output.create_warning_callback()),
            progress: self.output.create_progress_callback(),
            garbage_collector: GarbageCollector::External(Arc::new(spawn_collector)),
            ..Options::default()
        })
    }

    pub fn open_repository(&self) -> Result<Repository> {
        self.open_repository_with(self.create_options()?)
    }

    pub fn open_repository_with(&self, options: Options) -> Result<Repository> {
        let repository = Repository::open(self.get_directory(), options)?;
        self.record_repository(&repository);
        Ok(repository)
    }

    /// Makes `repository` the command's clone, unless it has one.
    pub fn record_repository(&self, repository: &Repository) {
        if let Err(later) = self.first_repository.set(repository.clone()) {
            self.later_repositories.lock().unwrap_or_else(PoisonError::into_inner).push(later);
        }
    }

    /// Lets the clone forget the outcomes that the output has delivered: those of the command's result if
    /// `is_success`, and else those of its error. The output must be flushed.
    pub fn confirm_outcomes(&mut self, is_success: bool) {
        let later = self.later_repositories.get_mut().unwrap_or_else(PoisonError::into_inner);
        for repository in self.first_repository.get().into_iter().chain(&std::mem::take(later)) {
            let receipt = repository.take_receipt(is_success);
            if !self.output.has_failed() {
                receipt.confirm();
            }
        }
    }

    pub fn get_first_repository(&self) -> Option<&Repository> {
        self.first_repository.get()
    }

    /// Delivers the output or reports the error, and returns the exit status.
    pub fn finish(&mut self, result: Result<()>) -> u8 {
        let has_written = self.first_repository.get().is_some_and(Repository::has_written);
        let status = self.output.finish(result, has_written);
        self.confirm_outcomes(status == 0);
        if let Some(timer) = self.timer.take() {
            let line = format!("{}\n", serde_json::json!({ "timing": timer.stop() }));
            std::io::stderr().write_all(line.as_bytes()).ok();
        }
        status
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
        Ok(Arc::new(RemoteClient::open(url.parse()?, self.create_client_options())?))
    }

    pub fn create_client_options(&self) -> ClientOptions {
        let mut options = ClientOptions::default();
        options.retry_timeout = self.retry_timeout.unwrap_or(options.retry_timeout);
        options.silence_timeout = self.silence_timeout.unwrap_or(options.silence_timeout);
        options
    }
}
