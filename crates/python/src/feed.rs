//! The change feed. An interrupted call consumes no commit and no change.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{self as client, NamedRow, Result, RowDifference, Value, WatchedCommit};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyTuple};

use crate::blocking::{lock_interruptibly, run_inline, run_on_thread};
use crate::values::convert_value;

/// Larger batches live long enough to cause full runs of Python's garbage collector.
const BATCH_CHANGE_COUNT: usize = 2048;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Watcher(Arc<Mutex<client::Watcher>>);

impl Watcher {
    pub fn new(watcher: client::Watcher) -> Self {
        Self(Arc::new(Mutex::new(watcher)))
    }
}

#[pymethods]
impl Watcher {
    /// Waits up to `timeout`, and returns whether `take_commit` has a commit.
    fn receive_commits(&self, python: Python, timeout: Duration) -> PyResult<bool> {
        let watcher = Arc::clone(&self.0);
        run_on_thread(python, move || watcher.lock().receive_commits(timeout))
    }

    /// Returns the fields of `anabranch.Commit`, if a commit has been received.
    fn take_commit<'py>(&self, python: Python<'py>) -> PyResult<Option<Bound<'py, PyTuple>>> {
        let commit = self.0.try_lock().and_then(|mut watcher| watcher.take_commit());
        let Some(WatchedCommit { info, cursor, remote_schema_version, changes }) = commit else {
            return Ok(None);
        };
        // An author's clock beyond the range of `datetime` must not stop the feed.
        let time = convert_value(python, &Value::Timestamp(info.time))
            .or_else(|_| convert_value(python, &Value::Timestamp(0)))?;
        let (cursor, id) = (cursor.to_string(), info.id.to_string());
        let (version, remote_version) = (info.schema_version.0, remote_schema_version.0);
        (
            cursor,
            id,
            info.message,
            info.author,
            time,
            version,
            remote_version,
            info.is_part,
            Changes(changes),
        )
            .into_pyobject(python)
            .map(Some)
    }

    fn get_cursor(&self, python: Python) -> PyResult<String> {
        run_inline(python, || Ok(lock_interruptibly(&self.0)?.get_cursor().to_string()))
    }
}

/// The changes of a commit from some row on.
#[pyclass(frozen, module = "anabranch._native")]
pub struct Changes(client::Changes);

/// The fields of `anabranch.Change`.
type Change<'py> = (
    Bound<'py, PyString>,
    Bound<'py, PyDict>,
    Bound<'py, PyString>,
    Option<Bound<'py, PyDict>>,
    Option<Bound<'py, PyDict>>,
    u32,
);

#[pymethods]
impl Changes {
    /// Returns the first changes, and the others unless there are none.
    fn read_batch<'py>(&self, python: Python<'py>) -> PyResult<(Vec<Change<'py>>, Option<Self>)> {
        let mut changes = self.0.clone();
        let read = move || {
            let batch = changes.by_ref().take(BATCH_CHANGE_COUNT).collect::<Result<Vec<_>>>()?;
            let rest = (batch.len() == BATCH_CHANGE_COUNT).then_some(Self(changes));
            Ok((batch, rest))
        };
        let (batch, rest) = match self.0.is_received() {
            true => run_inline(python, read)?,
            false => run_on_thread(python, read)?,
        };
        let mut names = NameCache { python, strings: HashMap::new() };
        let convert = |change: RowDifference| {
            let (table, kind) =
                (names.get_string(&change.table), names.get_string(change.get_kind()));
            let key = names.convert_row(&change.key)?;
            let [before, after] = [&change.before, &change.after]
                .map(|row| row.as_ref().map(|it| names.convert_row(it)));
            Ok((table, key, kind, before.transpose()?, after.transpose()?, change.schema_version.0))
        };
        Ok((batch.into_iter().map(convert).collect::<PyResult<_>>()?, rest))
    }
}

/// Lets the changes of a batch share the strings of their table and column names.
struct NameCache<'py> {
    python: Python<'py>,
    strings: HashMap<String, Bound<'py, PyString>>,
}

impl<'py> NameCache<'py> {
    fn get_string(&mut self, name: &str) -> Bound<'py, PyString> {
        if let Some(string) = self.strings.get(name) {
            return string.clone();
        }
        self.strings.entry(name.to_owned()).or_insert(PyString::intern(self.python, name)).clone()
    }

    fn convert_row(&mut self, row: &NamedRow) -> PyResult<Bound<'py, PyDict>> {
        let cells = PyDict::new(self.python);
        for (name, value) in row {
            cells.set_item(self.get_string(name), convert_value(self.python, value)?)?;
        }
        Ok(cells)
    }
}
