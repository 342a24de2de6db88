//! A clone, and its calls that need no SQL connection.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{
    self as client, CloneRequest, ConflictPolicy, Credentials, Error, ErrorCode, MigrationSource,
    Options, Result, Side, WatchOptions, WatchStart,
};
use anabranch_protocol::RemoteClient;
use pyo3::prelude::*;

use crate::blocking::{Delivery, run_on_thread};
use crate::connection::Connection;
use crate::errors::record_warning;
use crate::feed::Watcher;

/// The fields of `anabranch._connection.Settings`.
#[derive(FromPyObject)]
struct Settings {
    author: Option<String>,
    token: Option<String>,
    ca_file: Option<String>,
    retry_timeout: Option<Duration>,
}

impl From<Settings> for Options {
    fn from(Settings { author, token, ca_file, retry_timeout }: Settings) -> Self {
        let get_variable = move |name: &str| {
            let argument = match name {
                "ANABRANCH_TOKEN" => token.clone(),
                "ANABRANCH_CA_FILE" => ca_file.clone(),
                _ => None,
            };
            argument.or_else(|| anabranch_base::get_variable(name))
        };
        let create_client = move |url, options| {
            let credentials = Credentials::load_with(&url, &get_variable)?;
            RemoteClient::new(url, &credentials, options).map(Arc::new)
        };
        Self {
            author,
            retry_timeout,
            client_factory: Some(Arc::new(create_client)),
            warnings: Some(Arc::new(record_warning)),
            ..Self::default()
        }
    }
}

/// The fields of `anabranch._connection.CloneSettings`.
#[derive(FromPyObject)]
struct CloneSettings {
    lazy: bool,
    ephemeral: bool,
    store: Option<PathBuf>,
    branch: Option<String>,
    name: Option<String>,
}

/// Reports are returned as JSON text.
#[pyclass(frozen, weakref, module = "anabranch._native")]
pub struct Repository(client::Repository);

#[pymethods]
impl Repository {
    #[staticmethod]
    fn open(python: Python, directory: PathBuf, settings: Settings) -> PyResult<Self> {
        run_on_thread(python, move || {
            client::Repository::open(&directory, settings.into()).map(Self)
        })
    }

    #[staticmethod]
    fn clone_from(
        python: Python,
        url: String,
        directory: PathBuf,
        request: CloneSettings,
        settings: Settings,
    ) -> PyResult<Self> {
        run_on_thread(python, move || {
            let request = CloneRequest {
                store_directory: request.store.as_deref(),
                name: request.name.as_deref(),
                branch: request.branch.as_deref(),
                is_lazy: request.lazy,
                is_ephemeral: request.ephemeral,
                ..CloneRequest::default()
            };
            client::Repository::clone_from(&url, &directory, request, settings.into()).map(Self)
        })
    }

    fn get_directory(&self) -> std::ffi::OsString {
        self.0.get_directory().into()
    }

    /// Returns whether the clone pulls from a mirror in a shared store, which a fetch daemon can follow.
    fn has_shared_mirror(&self, python: Python) -> PyResult<bool> {
        self.run(python, |repository| {
            Ok(repository.get_daemon_target()?.is_some_and(|target| target.branch.is_some()))
        })
    }

    /// Returns the handle of one connection, which keeps its outcomes apart from those of others.
    fn create_session(&self, python: Python) -> PyResult<Self> {
        self.run(python, |repository| {
            let name = repository.get_options().author.as_deref().unwrap_or_default();
            repository.create_session(name).map(Self)
        })
    }

    fn close_session(&self) {
        self.0.close_session();
    }

    fn connect(&self, python: Python, shared_repository: Py<PyAny>) -> PyResult<Connection> {
        self.run(python, |repository| Connection::new(repository.clone(), shared_repository))
    }

    fn sync(&self, python: Python, on_conflict: String, should_migrate: bool) -> PyResult<String> {
        self.run(python, move |repository| {
            let policy = parse_policy(&on_conflict)?;
            if !should_migrate {
                return Ok(repository.sync(None, policy)?.to_json().to_string());
            }
            let (migration, report) = repository.migrate_and_sync(None, policy)?;
            let mut object = report.to_json();
            object["migration"] = migration.to_json();
            Ok(object.to_string())
        })
    }

    fn pull(&self, python: Python, on_conflict: String) -> PyResult<String> {
        self.run(python, move |it| {
            Ok(it.pull(None, parse_policy(&on_conflict)?)?.to_json().to_string())
        })
    }

    fn migrate(&self, python: Python) -> PyResult<String> {
        self.run(python, |it| Ok(it.migrate(MigrationSource::Remote, None)?.to_json().to_string()))
    }

    fn wait_for_commit(&self, python: Python, timeout: Duration) -> PyResult<bool> {
        self.run(python, move |repository| repository.wait_for_commit(None, timeout))
    }

    fn watch(
        &self,
        python: Python,
        table: Option<String>,
        since: Option<String>,
    ) -> PyResult<Watcher> {
        self.run(python, move |repository| {
            let start = since.as_deref().map_or(Ok(WatchStart::Clone), str::parse)?;
            let options = WatchOptions { remote: None, table: table.as_deref(), start };
            repository.watch(options).map(Watcher::new)
        })
    }
}

impl Repository {
    fn run<T: Send + 'static>(
        &self,
        python: Python,
        call: impl FnOnce(&client::Repository) -> Result<T> + Send + 'static,
    ) -> PyResult<T> {
        let repository = self.0.clone();
        run_on_thread(python, move || Ok(Delivery::new(&repository, call(&repository))))?
            .finish(python, Ok)
    }
}

fn parse_policy(name: &str) -> Result<ConflictPolicy> {
    match name {
        "stop" => Ok(ConflictPolicy::Stop),
        "ours" => Ok(ConflictPolicy::Choose(Side::Ours)),
        "theirs" => Ok(ConflictPolicy::Choose(Side::Theirs)),
        _ => {
            let message = format!("on_conflict is {name:?}, but must be stop, ours or theirs");
            Err(Error::refuse(ErrorCode::Usage, message))
        }
    }
}
