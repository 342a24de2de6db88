//! Delivering commits and migrations.
//!
//! A commit is durably marked as in doubt before it is sent, and stays so until a push status excludes
//! every earlier attempt. Pushing it again is always safe, because the remote skips known commits.

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, Conflict, VersionInfo};
use anabranch_mirror::VersionRange;
use anabranch_protocol::{
    PullRequest, PushStatus, Response, SyncReply, UpgradeProgress, UpgradeState,
};
use anabranch_table::SchemaVersion;

use super::claim::Claim;
use super::upstream::Attachment;
use super::{Exchange, PulledEntries};
use crate::pending::{PendingCommit, RequestSize};
use crate::remote::{require_common_chain, require_same_version};
use crate::revisions::record_sent_commits;
use crate::{Error, Result};

/// What a push does with migrations that the remote lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UpgradeMode {
    /// The push fails with a version error.
    #[default]
    Refuse,
    /// The remote builds the next version and keeps accepting the current one.
    Stage,
    /// The remote builds and switches to each version.
    Switch,
}

/// The settings of a push.
#[derive(Clone, Copy, Debug, Default)]
pub struct PushOptions<'a> {
    /// The remote. By default the branch's own.
    pub remote: Option<&'a str>,
    /// What to do with migrations that the remote lacks. Upgrading needs an admin token.
    pub upgrade: UpgradeMode,
    /// Whether to push again the commits that the remote lost in a restore from a backup.
    pub recovers_lost_commits: bool,
}

/// The outcome of a push that did not fail.
pub(super) enum PushResult {
    Accepted(Option<Box<PulledEntries>>),
    Conflicted(Vec<Conflict>),
    /// The remote can never accept one of the commits. A pull takes it out of the branch.
    Undeliverable,
}

impl Exchange<'_> {
    /// Delivers everything. With `should_pull`, the last request also asks for new entries.
    pub(super) fn push(&mut self, options: PushOptions, should_pull: bool) -> Result<PushResult> {
        let attachment =
            if options.recovers_lost_commits { Attachment::Recover } else { Attachment::Push };
        let is_remote_empty = self.attach_upstream(attachment)?;
        // The first push creates the database, with all of its versions.
        let mode = match options.upgrade {
            UpgradeMode::Refuse if is_remote_empty => UpgradeMode::Switch,
            mode => mode,
        };
        self.settle_outdated_claim()?;
        if mode != UpgradeMode::Refuse
            && let Some(result) = self.upgrade_remote(mode)?
        {
            return Ok(result);
        }
        if !is_remote_empty && mode == UpgradeMode::Refuse {
            self.verify_local_upgrade()?;
        }

        let pending = self.update.list_unacknowledged_commits()?;
        if let Some(claim) = self.update.read_claim()? {
            return self.push_claim(&pending, claim, None).map(|()| PushResult::Accepted(None));
        }
        if let Some(entry) = self.update.state.branch.get_last_upstream_entry()
            && pending.is_empty()
            && !should_pull
        {
            self.remote.require_entry(&self.update.stores, entry)?;
        }
        let range = self.update.get_pull_range([]);
        let mirrors = self.open_mirrors()?;
        let start = if should_pull { mirrors.prepare_pull(range)? } else { None };
        let pull = start.as_ref().map(|start| start.request.clone());
        let reply = match self.push_batches(&pending, None, pull.clone()) {
            // The mirror may have entries that the remote lost while the clone has none of them.
            Err(error) if error.get_code() == ErrorCode::HistoryMismatch && pull.is_some() => {
                self.push_batches(&self.update.list_unacknowledged_commits()?, None, None)?
            }
            reply => reply?,
        }
        .reply;
        self.update.state.branch.progress.upstream_version =
            SchemaVersion(reply.chain.len() as u32);
        match reply.push_status {
            Some(PushStatus::Conflicted(conflicts)) => Ok(PushResult::Conflicted(conflicts)),
            Some(PushStatus::RetiredVersion(_) | PushStatus::IrreproducibleMigration(_)) => {
                Ok(PushResult::Undeliverable)
            }
            Some(PushStatus::Accepted(_)) | None if should_pull && reply.pulled.is_some() => {
                // Without commits, an older clone still pulls up to the upgrade before it fails.
                if self.update.get_version() > self.update.state.branch.progress.upstream_version {
                    require_same_version(self.update.get_head(), &reply.chain)?;
                }
                let pulled = start.map(|pull| Box::new(PulledEntries { pull, range, reply }));
                Ok(PushResult::Accepted(pulled))
            }
            Some(PushStatus::Accepted(_)) => Ok(PushResult::Accepted(None)),
            None => require_same_version(self.update.get_head(), &reply.chain)
                .map(|()| PushResult::Accepted(None)),
            Some(_) => Err(self.create_version_error(&reply.chain)),
        }
    }

    pub(super) fn create_version_error(&self, chain: &[VersionInfo]) -> Error {
        require_same_version(self.update.get_head(), chain).err().unwrap_or_else(|| {
            Error::refuse(
                ErrorCode::Unavailable,
                "the remote switched schema versions during the push",
            )
        })
    }

    /// Before commits written on a locally computed version leave, checks that version against the
    /// remote's root hash. A store that has a mirror of the version has done so already.
    fn verify_local_upgrade(&mut self) -> Result<()> {
        let version = self.update.get_version();
        if self.update.state.branch.published_version == version {
            return Ok(());
        }
        let (mirrors, range) = (self.open_mirrors()?, VersionRange::from_version(version));
        if mirrors.get_catalog().read_mirror(range)?.is_none() {
            let chain = self.remote.request_status(&self.update.stores)?.chain;
            self.update.state.branch.progress.upstream_version = SchemaVersion(chain.len() as u32);
            require_same_version(self.update.get_head(), &chain)?;
            mirrors.fetch_mirror(range)?;
        }
        Ok(())
    }

    /// Pushes `pending` in order, and then `claim`, until a request is refused. Returns the last reply.
    pub(super) fn push_batches(
        &mut self,
        mut pending: &[PendingCommit],
        claim: Option<&Claim>,
        pull: Option<PullRequest>,
    ) -> Result<Response<SyncReply>> {
        let (mut size, mut conflicted) = (RequestSize::new(pending), None);
        loop {
            let (batch, rest) = pending.split_at(size.commit_count);
            let result = match rest.is_empty() {
                true => self.send(batch, claim, pull.clone()),
                false => self.send(batch, None, None),
            };
            let reply = match result {
                Err(error) if error.get_code() == ErrorCode::Limit => match conflicted {
                    None if size.try_shrink() => continue,
                    conflicted => return conflicted.ok_or(error),
                },
                result => result?,
            };
            match reply.reply.push_status {
                Some(PushStatus::Accepted(_)) if !rest.is_empty() => {
                    (pending, size, conflicted) = (rest, RequestSize::new(rest), None);
                }
                Some(PushStatus::Conflicted(_)) if size.try_grow(pending) => {
                    conflicted = Some(reply)
                }
                _ => return Ok(reply),
            }
        }
    }

    /// Sends one request and records its outcome. `claim` follows the commits of `batch`.
    fn send(
        &mut self,
        batch: &[PendingCommit],
        claim: Option<&Claim>,
        pull: Option<PullRequest>,
    ) -> Result<Response<SyncReply>> {
        let commits = batch
            .iter()
            .map(|pending| &pending.commit)
            .chain(claim.into_iter().flat_map(Claim::list_commits));
        let commits: Vec<Commit> = commits.cloned().collect();
        let progress = &mut self.update.state.branch.progress;
        let earlier_progress = progress.clone();
        progress.mark_in_doubt(&commits[..batch.len()]);
        let earlier_pushed_commits = self.update.state.pushed_commits;
        record_sent_commits(self.update, &commits[..batch.len()])?;
        self.update.save()?;

        let mut has_unanswered_attempt = false;
        let result = loop {
            let guard = claim.map(|claim| claim.guard.clone());
            let result =
                self.remote.exchange(&self.update.stores, commits.clone(), guard, pull.clone());
            has_unanswered_attempt |= match &result {
                Ok(response) => response.has_unanswered_attempt,
                Err(Error::Remote(error)) => error.may_have_been_delivered(),
                Err(_) => true,
            };
            let result = result.map(|response| response.reply);
            match (result.as_ref().map(|reply| &reply.push_status), &mut self.remote.identity) {
                (Ok(Some(PushStatus::Fenced { push_epoch })), Some(identity))
                    if *push_epoch > identity.push_epoch =>
                {
                    // A later settlement must cover this attempt, so the epoch is saved first.
                    identity.push_epoch = *push_epoch;
                    self.remote.record_contact(self.update);
                    self.update.save()?;
                }
                _ => break result,
            }
        };
        if let Ok(SyncReply { push_status: Some(PushStatus::Accepted(entry)), .. }) = &result {
            self.update.state.branch.progress.set_acknowledging_entry(*entry);
            self.update.mark_acknowledged(batch);
            let visible = commits.iter().filter(|commit| commit.is_visible());
            self.report.acknowledged_commits.extend(visible.map(Commit::id));
        } else if !has_unanswered_attempt {
            self.update.state.branch.progress.copy_commits_in_doubt(&earlier_progress);
            self.update.state.pushed_commits = earlier_pushed_commits;
        }
        let reply = result?;
        self.remote.database_id = Some(reply.database_id);
        self.report.dropped_rows.extend_from_slice(&reply.dropped_rows);
        Ok(Response { reply, has_unanswered_attempt })
    }

    /// Advances the remote to the clone's version. The commits written before each migration go
    /// first, since the migration may succeed only on the rows that they corrected. Returns a
    /// result if the push ends here.
    fn upgrade_remote(&mut self, mode: UpgradeMode) -> Result<Option<PushResult>> {
        let chain = self.remote.request_status(&self.update.stores)?.chain;
        let head = self.update.get_head().clone();
        require_common_chain(&head, &chain, "the remote")?;
        for (index, info) in head.get_chain().iter().enumerate().skip(chain.len()) {
            let (current, next) = (SchemaVersion(index as u32), SchemaVersion(index as u32 + 1));
            self.push_older_commits(current, head.get_version_info(current).unwrap_or_default())?;
            let file = self.update.get_history().get_migration(&head, next)?;
            if let Err(error) = self.update.get_history().compile_plan(&head, &file) {
                let hint = "an earlier release applied this migration; run `anabranch migrate abort`, \
                            correct the file, then migrate and push again";
                return Err(Error::refuse_with_hint(error.get_code(), error.to_string(), hint));
            }
            let options = self.update.storage.get_options();
            let mut report_progress = |progress: &UpgradeProgress| {
                options.report_progress(
                    &format!("remote: {}", progress.phase),
                    progress.done,
                    progress.total,
                );
            };
            let (name, should_switch) = (self.remote.get_name(), mode == UpgradeMode::Switch);
            match self.remote.client.upgrade(
                name,
                file,
                info.chain_hash,
                should_switch,
                &mut report_progress,
            )? {
                UpgradeState::Switched { .. } => self.report.upgraded_versions.push(next),
                UpgradeState::Staged => {
                    self.report.staged_version = Some(next);
                    return Ok(Some(PushResult::Accepted(None)));
                }
                UpgradeState::Failed(failure) => {
                    let message =
                        format!("migration {next} failed on the remote: {}", failure.message);
                    let hint = match failure.code {
                        ErrorCode::Corrupt | ErrorCode::Missing => {
                            "run `anabranch remote status`, repair the remote, then push again"
                        }
                        _ => {
                            "run `anabranch migrate abort` and `anabranch pull`, correct the rows \
                             with a commit, then migrate and push again"
                        }
                    };
                    return Err(Error::refuse_with_hint(failure.code, message, hint));
                }
                UpgradeState::Building(_) | UpgradeState::Absent => {
                    let message =
                        format!("the remote's upgrade to schema version {next} was cancelled");
                    return Err(Error::refuse(ErrorCode::Cancelled, message));
                }
            }
            self.update.state.branch.progress.upstream_version = next;
        }
        Ok(None)
    }

    /// Pushes the leading commits that were written at `version` or earlier, as a clone of that
    /// version would. If they are refused, they go with the later commits instead.
    fn push_older_commits(&mut self, version: SchemaVersion, info: VersionInfo) -> Result<()> {
        let mut pending = self.update.list_unacknowledged_commits()?;
        pending.truncate(
            pending.iter().take_while(|p| p.commit.get_required_version() <= version).count(),
        );
        // Carried changes leave only together with the commit that the user made of them.
        while pending
            .pop_if(|last| last.commit.kind == anabranch_history::CommitKind::Carried)
            .is_some()
        {}
        let Some(identity) = self.remote.identity.as_mut().filter(|_| !pending.is_empty()) else {
            return Ok(());
        };
        let own = (identity.version, identity.chain_hash);
        (identity.version, identity.chain_hash) = (version, info.chain_hash);
        let result = self.push_batches(&pending, None, None);
        if let Some(identity) = &mut self.remote.identity {
            (identity.version, identity.chain_hash) = own;
        }
        result.map(drop)
    }
}
