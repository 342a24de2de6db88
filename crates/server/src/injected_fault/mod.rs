//! Deliberate violations of the remote's guarantees, which show that a checker detects them.
//!
//! This module exists only with the cargo feature `injected-faults`. It wraps the consensus node and
//! the client service, so the code between them is that of a release. `ANABRANCH_INJECTED_FAULT`
//! selects one fault.

mod node;
mod service;

use std::sync::LazyLock;

pub(crate) use self::node::FaultyNode;
pub(crate) use self::service::FaultyService;

fn is_fault_selected(name: &str) -> bool {
    static SELECTED: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("ANABRANCH_INJECTED_FAULT").ok());
    SELECTED.as_deref() == Some(name)
}
