//! Deliberate violations of the remote's guarantees, which show that a checker detects them.
//!
//! Without the cargo feature `injected-faults`, every check below is the constant `false`.

/// A guarantee that `ANABRANCH_INJECTED_FAULT` can break.
#[derive(Clone, Copy)]
pub(crate) enum InjectedFault {
    /// The leader acknowledges a push as soon as it has merged it. The first push to a branch is
    /// exempt, so that a test can load its data.
    AcknowledgeBeforeQuorum,
    /// A node answers reads from its applied state without a read barrier.
    StaleRead,
    /// The leader merges the push of a client on an older schema version.
    AcceptOldClient,
}

impl InjectedFault {
    /// Returns whether this process commits the fault.
    pub fn is_active(self) -> bool {
        static SELECTED: std::sync::OnceLock<Option<String>> = std::sync::OnceLock::new();
        let name = match self {
            Self::AcknowledgeBeforeQuorum => "acknowledge-before-quorum",
            Self::StaleRead => "stale-read",
            Self::AcceptOldClient => "accept-old-client",
        };
        cfg!(feature = "injected-faults")
            && SELECTED.get_or_init(|| std::env::var("ANABRANCH_INJECTED_FAULT").ok()).as_deref()
                == Some(name)
    }
}
