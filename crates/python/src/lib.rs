//! `anabranch._native`: the calls of `anabranch-client` that the Python package makes.
//!
//! The public interface, with its types and documentation, is in `python/anabranch`. No call holds the
//! GIL while it works or waits.

#![cfg(feature = "extension")]

mod blocking;
mod connection;
mod errors;
mod feed;
mod repository;
mod values;

use pyo3::prelude::*;

#[pymodule]
fn _native(module: &Bound<PyModule>) -> PyResult<()> {
    module.add("VERSION", env!("CARGO_PKG_VERSION"))?;
    module.add("ERROR_CODES", errors::list_error_codes())?;
    module.add_class::<connection::Connection>()?;
    module.add_class::<connection::QueryResult>()?;
    module.add_class::<feed::Changes>()?;
    module.add_class::<feed::Watcher>()?;
    module.add_class::<repository::Repository>()
}
