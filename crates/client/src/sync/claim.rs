//! Claims, and settling commits that are in doubt.
//!
//! A claim stays outside the branch until the remote has acknowledged it, so discarding one leaves
//! no trace and no later commit can descend from it.

use std::collections::HashSet;

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_history::{ClaimGuard, Commit, CommitId, CommitKind, ConflictKind};
use anabranch_protocol::{PushStatus, Response};
use anabranch_sql::{ReadLog, ReadSet};
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::upstream::Attachment;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::pending::PendingCommit;
use crate::storage::{LocalTables, Update, Workspace};
use crate::{Error, Result, SyncReport};

/// A claim whose outcome is unknown.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The deletes of rows that the claim inserts again. They are accepted only with `commit`.
    carried: Vec<Commit>,
    pub commit: Commit,
    pub guard: ClaimGuard,
    /// The local tables before and after the claim's statements.
    local_tables: [LocalTables; 2],
}

impl Claim {
    /// Returns the commits to send, oldest first.
    pub fn list_commits(&self) -> impl Iterator<Item = &Commit> {
        self.carried.iter().chain([&self.commit])
    }
}

impl Record for Claim {
    const NAME: &'static str = "claim";
    const FORMAT_VERSION: u8 = 2;

    fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let (commit, local_tables) = decode(Self::NAME, body)?;
        Ok(Self {
            guard: ClaimGuard::from_guarded_columns(&commit),
            carried: Vec::new(),
            commit,
            local_tables,
        })
    }
}

impl VisitTrees for Claim {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.local_tables
            .iter()
            .flat_map(LocalTables::values)
            .for_each(|trees| trees.visit_trees(visit));
    }
}

impl Workspace {
    pub(crate) fn read_claim(&self) -> Result<Option<Claim>> {
        let object = self.state.claim_in_doubt;
        Ok(object.map(|hash| self.stores.get_nodes().get_object(&hash)).transpose()?)
    }

    /// Fails if a claim is in doubt. `action` names what the caller is about to do.
    pub(crate) fn require_no_claim(&self, action: &str) -> Result<()> {
        match self.state.claim_in_doubt {
            None => Ok(()),
            Some(_) => Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!("cannot {action} while the outcome of an earlier claim is unknown"),
                "run `anabranch sync` to settle that claim",
            )),
        }
    }
}

impl Update {
    /// Pushes the working set of `edited`, a copy of this clean workspace, as a claim. The clone
    /// takes its changes only if the remote acknowledges it. `matches` and `read_set` describe the
    /// transaction that made them. Also returns the commit, unless the claim matched no row.
    pub(crate) fn push_as_claim(
        self,
        connections: &ConnectionCache,
        edited: Workspace,
        matches: &ReadLog,
        read_set: ReadSet,
        message: &str,
    ) -> Result<(Option<CommitId>, SyncReport)> {
        let content = CommitFactory::new(self.storage.get_options()).describe_commit(
            edited.get_head(),
            CommitKind::Claim,
            message,
        );
        let commit = edited.create_commit(content)?;
        let carried = edited.get_working_set().get_carried_commits().to_vec();
        let commits = [&carried, std::slice::from_ref(&commit)].concat();
        if commits.iter().any(|commit| !commit.list_trees().is_empty()) {
            let message = format!(
                "a claim changes at most {} rows of a table",
                anabranch_history::BULK_ROW_COUNT
            );
            return Err(Error::refuse(ErrorCode::Limit, message));
        }
        let guard =
            ClaimGuard::new(self.get_history(), self.get_head(), &commits, matches, read_set)?;
        let claim = Claim {
            carried,
            commit,
            guard,
            local_tables: [self.get_local_tables(), edited.get_local_tables()],
        };
        let id = claim.guard.has_matched_rows.then(|| claim.commit.id());
        let report = Exchange::run(self, connections, None, |exchange| {
            exchange.update.state.claim_in_doubt =
                Some(exchange.update.stores.get_nodes().put_object(&claim, &[])?);
            let result = exchange.attach_upstream(Attachment::Push).and_then(|_| {
                exchange.push_claim(
                    &exchange.update.list_unacknowledged_commits()?,
                    claim,
                    Some(edited),
                )
            });
            // Any other error is a refusal of the whole request, so nothing was delivered.
            let is_open = |error: &Error| match error {
                Error::Remote(error) => {
                    error.may_have_been_delivered() || error.get_code() == ErrorCode::Unavailable
                }
                _ => true,
            };
            if result.as_ref().is_err_and(|error| !is_open(error)) {
                exchange.update.state.claim_in_doubt = None;
            }
            let may_have_won = exchange.update.state.claim_in_doubt.is_some()
                || id.is_some_and(|id| exchange.report.acknowledged_commits.contains(&id));
            result.map_err(|error| if may_have_won { error.into_in_doubt() } else { error })
        })?;
        Ok((id, report))
    }

    /// Learns from the remote which commits in doubt it has, and makes sure that it never accepts
    /// the others from an earlier attempt. Whatever discards commits does this first.
    pub(crate) fn settle_commits(&mut self, connections: &ConnectionCache) -> Result<()> {
        if !self.state.branch.progress.has_commits_in_doubt() && self.state.claim_in_doubt.is_none()
        {
            return Ok(());
        }
        let remote = connections.get_remote_branch(self, None)?;
        Exchange { update: self, connections, remote, report: SyncReport::default() }.settle()?;
        self.save()
    }
}

impl Exchange<'_> {
    /// Pushes `pending` and `claim` together. `edited` has the claim as its working set, if the
    /// branch has not changed since the claim was made.
    pub(super) fn push_claim(
        &mut self,
        pending: &[PendingCommit],
        claim: Claim,
        edited: Option<Workspace>,
    ) -> Result<()> {
        let Response { reply, has_unanswered_attempt } =
            self.push_batches(pending, Some(&claim), None)?;
        let refusal = match reply.push_status {
            Some(PushStatus::Accepted(_)) => None,
            Some(PushStatus::Conflicted(conflicts)) => Some(match conflicts.into_iter().next() {
                Some(first) if first.kind == ConflictKind::StaleRead => {
                    Error::ClaimStale(first.message)
                }
                first => Error::ClaimLost(first.map(|first| first.message).unwrap_or_default()),
            }),
            Some(PushStatus::RetiredVersion(_) | PushStatus::IrreproducibleMigration(_)) => {
                Some(Error::refuse_with_hint(
                    anabranch_base::ErrorCode::SchemaVersion,
                    "the claim follows a commit of an old schema version that cannot be delivered",
                    "run `anabranch sync`, then repeat the command",
                ))
            }
            _ => Some(self.create_version_error(&reply.chain)),
        };
        if let Some(refusal) = refusal {
            let has_earlier_attempt = has_unanswered_attempt || edited.is_none();
            if !has_earlier_attempt || !self.settle()?.contains(&claim.commit.id()) {
                self.update.state.claim_in_doubt = None;
                return Err(refusal);
            }
        }
        self.update.state.claim_in_doubt = None;
        let is_logged = claim.guard.has_matched_rows;
        self.report.acknowledged_commits.retain(|id| is_logged || *id != claim.commit.id());
        let Some(edited) = edited.filter(|_| is_logged) else {
            // The next pull brings the claim's rows, if it has any.
            self.accept_local_tables(claim)?;
            return Ok(());
        };
        *self.update.edit_working_set() = edited.get_working_set().clone();
        self.update.append_commit(claim.commit.clone())?;
        let end_position = self.update.get_head().get_end_position();
        self.update.mark_acknowledged(&[PendingCommit { commit: claim.commit, end_position }]);
        Ok(())
    }

    /// A claim is checked at its own version only, so one from before a migration is not sent again.
    pub(super) fn settle_outdated_claim(&mut self) -> Result<()> {
        let Some(claim) = self.update.read_claim()? else { return Ok(()) };
        if claim.commit.chain_hash == self.update.get_head().get_chain_hash()
            || self.settle()?.contains(&claim.commit.id())
        {
            return Ok(());
        }
        Err(Error::ClaimLost("the clone migrated before the remote received it".into()))
    }

    /// Returns the unacknowledged commits that the remote has, and the claim if it has that.
    fn settle(&mut self) -> Result<HashSet<CommitId>> {
        let claim = self.update.read_claim()?;
        let pending = self.update.list_unacknowledged_commits()?;
        let mut commits: Vec<_> =
            pending.iter().map(|pending| pending.commit.to_parent()).collect();
        commits.extend(claim.iter().map(|claim| claim.commit.to_parent()));
        let accepted = self.remote.settle_commits(&commits)?;
        self.remote.record_contact(self.update);

        if !accepted.is_empty() {
            let tip = self.remote.request_status(&self.update.stores)?.tip;
            self.update.state.branch.progress.set_acknowledging_entry(tip);
        }
        // A later commit can have arrived without the earlier ones, through another branch.
        let delivered =
            pending.iter().take_while(|pending| accepted.contains(&pending.commit.id()));
        let delivered = &pending[..delivered.count()];
        self.update.mark_acknowledged(delivered);
        let visible = delivered.iter().filter(|pending| pending.commit.is_visible());
        self.report.acknowledged_commits.extend(visible.map(|pending| pending.commit.id()));
        self.update.state.branch.progress.mark_settled();
        self.update.state.claim_in_doubt = None;
        if let Some(claim) = claim.filter(|claim| accepted.contains(&claim.commit.id())) {
            self.report.acknowledged_commits.push(claim.commit.id());
            self.accept_local_tables(claim)?;
        }
        Ok(accepted)
    }

    /// Applies the claim's changes of local tables, unless those tables have changed since.
    fn accept_local_tables(&mut self, claim: Claim) -> Result<()> {
        let [before, after] = claim.local_tables;
        let chain_hash = claim.commit.chain_hash;
        if chain_hash == self.update.get_head().get_chain_hash()
            && self.update.has_local_tables(before)?
        {
            self.update.set_local_tables(chain_hash, after);
        }
        Ok(())
    }
}
