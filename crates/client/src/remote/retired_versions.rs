//! Keeps a branch from writing at a version that the default branch has retired.
//!
//! The remote would acknowledge such a commit on the branch, but could never merge it into the default one.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::Commit;
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::SchemaVersion;

use crate::connections::ConnectionCache;
use crate::storage::Update;
use crate::{Error, Options, Result};

/// The caller holds the clone's lock while it waits.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the oldest version that the default branch of the upstream's remote has not retired, or
/// version 0 if there is no such branch.
pub(crate) fn fetch_first_live_version(update: &Update) -> Result<SchemaVersion> {
    let Some(upstream) = &update.state.branch.upstream else { return Ok(SchemaVersion(0)) };
    let retry_timeout = Some(REQUEST_TIMEOUT);
    let options = Options { retry_timeout, ..Options::clone(update.storage.get_options()) };
    let remote =
        ConnectionCache::new(options.into()).get_remote_branch(update, Some(&upstream.remote))?;
    let branches = remote.client.get_database_status()?.branches;
    let main = branches.into_iter().find(|branch| branch.name == DEFAULT_BRANCH);
    Ok(main.map(|branch| branch.first_live_version).unwrap_or_default())
}

/// Returns the oldest version that `commits` write to.
pub(crate) fn find_oldest_written_version<'c>(
    commits: impl IntoIterator<Item = &'c Commit>,
) -> Option<SchemaVersion> {
    commits.into_iter().filter_map(Commit::get_oldest_written_version).min()
}

/// Fails unless a new commit may write at `version`. `alternative` tells the user what to do instead.
///
/// The default branch needs no answer from the remote, which would refuse its push.
pub(crate) fn require_live_version(
    update: &Update,
    version: SchemaVersion,
    alternative: &str,
) -> Result<()> {
    if version >= update.get_version() {
        return Ok(());
    }
    let subject = format!("the command would write at schema version {version}");
    match fetch_first_live_version(update) {
        Ok(first_live_version) if version < first_live_version => Err(Error::refuse_with_hint(
            ErrorCode::SchemaVersion,
            format!("{subject}, which the remote's branch {DEFAULT_BRANCH:?} has retired"),
            alternative,
        )),
        Err(error) if update.state.branch_name != DEFAULT_BRANCH => Err(Error::refuse_with_hint(
            error.get_code(),
            format!(
                "{subject}, and the remote has not confirmed that {DEFAULT_BRANCH:?} still accepts that: {error}"
            ),
            format!("repeat the command when the remote answers, or {alternative}"),
        )),
        _ => Ok(()),
    }
}
