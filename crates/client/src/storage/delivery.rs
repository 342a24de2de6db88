//! What a clone knows about the delivery of its work, apart from each branch's [`PushProgress`].
//!
//! The transitions read no file and call no remote. Together they keep one invariant: a commit that a
//! remote has or may still receive is acknowledged, or in doubt, or on an unsettled branch.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::{DecodeError, decode, encode};
use anabranch_history::{Commit, CommitId};
use anabranch_store::ChunkHash;
use serde::{Deserialize, Serialize};

use super::{PushProgress, Upstream};

/// The annotation of a state whose own marks are the newest ones. No encoded mark is this short.
const UNCHANGED_MARK: &[u8] = &[0];

/// The most unreported commits of one upstream. At this number, a push sends no policy.
pub(crate) const MAX_UNREPORTED_COUNT: usize = 8;

/// The part of a clone's state that says what its remotes may have received.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeliveryState {
    /// The `Claim` object of a claim whose outcome is unknown.
    pub claim_in_doubt: Option<ChunkHash>,
    /// The object of a request to the leader whose outcome is unknown.
    pub request_in_doubt: Option<ChunkHash>,
    /// The `PushedCommits` object, unless it is empty.
    pub pushed_commits: Option<ChunkHash>,
    /// A `SavedBranches` object that has no unpushed commit of the current branch, so that a push need
    /// not read it.
    pub disjoint_branches: Option<ChunkHash>,
    /// The number of push requests, less those that certainly delivered nothing. A push learns from
    /// it whether another has started while it held no lock.
    push_count: u64,
    /// Whether `push_count` may lack a request whose mark was lost.
    may_have_uncounted_push: bool,
    /// By remote. It refuses pushes with a lower epoch, which settles commits that were in doubt.
    push_epochs: BTreeMap<String, u64>,
    /// The remote and the name of each branch that has taken another upstream while a push was in doubt.
    unsettled_branches: BTreeSet<(String, String)>,
    mark_storage: MarkStorage,
    /// The remote, the branch and the last commit of each unanswered push, oldest first. The remote may have
    /// resolved its conflicts, and no command has reported that. This outlasts the doubt.
    unreported_commits: Vec<(String, String, CommitId)>,
    /// The `Ledger` object with the outcomes that may not have reached their requesters, unless it is empty.
    pub outcomes: Option<ChunkHash>,
    /// The number of tickets that the clone has issued for outcomes.
    pub ticket_count: u64,
}

/// A [`DeliveryState`] in format version 4 of the clone's state, which has no outcomes.
#[derive(Deserialize)]
pub(super) struct DeliveryStateVersion4 {
    objects: [Option<ChunkHash>; 4],
    push_count: u64,
    may_have_uncounted_push: bool,
    push_epochs: BTreeMap<String, u64>,
    unsettled_branches: BTreeSet<(String, String)>,
    mark_storage: MarkStorage,
    unreported_commits: Vec<(String, String, CommitId)>,
}

impl From<DeliveryStateVersion4> for DeliveryState {
    fn from(old: DeliveryStateVersion4) -> Self {
        let [claim_in_doubt, request_in_doubt, pushed_commits, disjoint_branches] = old.objects;
        Self {
            claim_in_doubt,
            request_in_doubt,
            pushed_commits,
            disjoint_branches,
            push_count: old.push_count,
            may_have_uncounted_push: old.may_have_uncounted_push,
            push_epochs: old.push_epochs,
            unsettled_branches: old.unsettled_branches,
            mark_storage: old.mark_storage,
            unreported_commits: old.unreported_commits,
            ..Self::default()
        }
    }
}

/// Where the next push records that its commits are in doubt. See `journal/decisions/deferred-push-mark.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum MarkStorage {
    /// In a new state, which is synced.
    #[default]
    State,
    /// In the state's annotation, which is not. It is current only within the mount with this ID.
    Annotation { mount_id: u64 },
    /// In an annotation that is gone.
    Lost,
}

/// Identifies a push request, so that its marks can be withdrawn.
pub(crate) struct PushTicket {
    pub earlier_progress: PushProgress,
    /// The clone's push count, including this request.
    push_count: u64,
}

impl DeliveryState {
    /// Returns the state of an older format, which has counted `push_count` requests.
    pub(super) fn from_push_count(push_count: u64) -> Self {
        Self { push_count, ..Self::default() }
    }

    pub(super) fn list_roots(&self) -> impl Iterator<Item = ChunkHash> {
        [self.claim_in_doubt, self.request_in_doubt, self.pushed_commits, self.outcomes]
            .into_iter()
            .flatten()
    }

    /// Returns whether a push of this clone may ever have reached a remote.
    pub fn has_pushed(&self) -> bool {
        self.push_count > 0 || self.may_have_uncounted_push
    }

    /// Records that `commits`, the oldest unacknowledged ones of `progress`, are about to be sent.
    pub fn begin_push(&mut self, progress: &mut PushProgress, commits: &[Commit]) -> PushTicket {
        let earlier_progress = progress.clone();
        progress.mark_in_doubt(commits);
        self.push_count += u64::from(!commits.is_empty());
        PushTicket { earlier_progress, push_count: self.push_count }
    }

    /// Records that the request of `ticket`, which had commits, delivered nothing. Returns whether its
    /// marks may be withdrawn. They may not if they also cover a later request.
    pub fn withdraw_push(&mut self, ticket: &PushTicket) -> bool {
        let is_last_push = self.push_count == ticket.push_count;
        self.push_count -= u64::from(is_last_push);
        is_last_push
    }

    /// Records that the branch of `progress` has pulled all entries. A clone that has never pushed has
    /// doubts only as a copy, and no request of its own to fence.
    pub fn record_complete_pull(&self, progress: &mut PushProgress) {
        if !self.has_pushed() {
            progress.mark_settled();
        }
    }

    /// Records that the unanswered pushes of `progress` to `upstream` need a report.
    pub fn record_unreported_pushes(&mut self, upstream: &Upstream, progress: &PushProgress) {
        for &id in progress.list_marks() {
            let known = self.list_unreported_commits(upstream);
            if known.len() < MAX_UNREPORTED_COUNT && !known.contains(&id) {
                self.unreported_commits.push((
                    upstream.remote.clone(),
                    upstream.branch.clone(),
                    id,
                ));
            }
        }
        // A deleted branch never gets its report.
        let excess_count = self.unreported_commits.len().saturating_sub(4 * MAX_UNREPORTED_COUNT);
        self.unreported_commits.drain(..excess_count);
    }

    pub fn list_unreported_commits(&self, upstream: &Upstream) -> Vec<CommitId> {
        let own =
            self.unreported_commits.iter().filter(|it| Upstream::new(&it.0, &it.1) == *upstream);
        own.map(|(.., id)| *id).collect()
    }

    /// Records that a command reports the final outcome of the pushes to `upstream` that ended with `ids`.
    pub fn record_report(&mut self, upstream: &Upstream, ids: &[CommitId]) {
        self.unreported_commits.retain(|(remote, branch, id)| {
            !ids.contains(id) || Upstream::new(remote, branch) != *upstream
        });
    }

    /// Records that the clone's token may not push. Its doubts can then only end as those of a copy do.
    pub fn record_unauthorized_settlement(&mut self) {
        self.may_have_uncounted_push = false;
    }

    pub fn get_push_epoch(&self, remote: &str) -> u64 {
        self.push_epochs.get(remote).copied().unwrap_or(0)
    }

    /// Records that `remote` refuses the clone's pushes below `epoch`.
    pub fn advance_push_epoch(&mut self, remote: &str, epoch: u64) {
        if epoch > self.get_push_epoch(remote) {
            self.push_epochs.insert(remote.to_owned(), epoch);
        }
    }

    /// Records that the clone's pushes are from now on fenced under a new ID.
    pub(super) fn reset_push_epochs(&mut self) {
        self.push_epochs.clear();
    }

    /// Keeps the doubt of `progress`, which is about to be discarded, until `upstream` is fenced.
    pub fn detach_progress(&mut self, upstream: &Upstream, progress: &PushProgress) {
        if progress.has_commits_in_doubt() {
            self.record_unsettled_branch(&upstream.remote, &upstream.branch);
        }
    }

    /// Undoes [`Self::detach_progress`].
    pub fn reattach_progress(&mut self, upstream: &Upstream, progress: &PushProgress) {
        if progress.has_commits_in_doubt() {
            self.record_fence(upstream);
        }
    }

    pub(super) fn record_unsettled_branch(&mut self, remote: &str, branch: &str) {
        self.unsettled_branches.insert((remote.to_owned(), branch.to_owned()));
    }

    /// Records that no earlier push can reach the former `upstream` any more.
    pub fn record_fence(&mut self, upstream: &Upstream) {
        self.unsettled_branches.remove(&(upstream.remote.clone(), upstream.branch.clone()));
    }

    /// Returns the former upstreams that may still receive a push.
    pub fn list_unsettled_upstreams(&self) -> impl Iterator<Item = Upstream> {
        self.unsettled_branches.iter().map(|(remote, branch)| Upstream::new(remote, branch))
    }

    /// Returns whether a request that started in this state still means the same in `later`.
    pub fn is_continued_by(&self, later: &Self) -> bool {
        (&self.push_epochs, self.claim_in_doubt) == (&later.push_epochs, later.claim_in_doubt)
    }

    /// Lets pushes from the mount `mount_id` annotate this state, or with `None` makes them replace it.
    /// `get_current_id` returns the writer's mount. A mark that may be lost stays so.
    pub(super) fn select_mark_storage(
        &mut self,
        mount_id: Option<u64>,
        get_current_id: impl FnOnce() -> Option<u64>,
    ) {
        if !self.is_mark_lost(get_current_id) {
            let create_storage = |mount_id| MarkStorage::Annotation { mount_id };
            self.mark_storage = mount_id.map_or(MarkStorage::State, create_storage);
        }
    }

    /// Returns whether a push may annotate this state instead of replacing it.
    pub(super) fn permits_annotation(&self) -> bool {
        matches!(self.mark_storage, MarkStorage::Annotation { .. })
    }

    /// Returns the annotation with which this state must be written.
    pub(super) fn get_initial_annotation(&self) -> &'static [u8] {
        if self.permits_annotation() { UNCHANGED_MARK } else { &[] }
    }

    /// Returns the annotation that gives a state the marks of `progress` and this push count.
    pub(super) fn encode_mark(&self, progress: &PushProgress) -> Vec<u8> {
        encode(&(progress, self.push_count))
    }

    /// Applies the `annotation` of the stored state that has `self` and `progress`.
    pub(super) fn apply_annotation(
        &mut self,
        progress: &mut PushProgress,
        annotation: &[u8],
    ) -> Result<(), DecodeError> {
        match annotation {
            [] if self.permits_annotation() => self.mark_storage = MarkStorage::Lost,
            [] | UNCHANGED_MARK => {}
            mark => {
                let marked: PushProgress;
                (marked, self.push_count) = decode("push mark", mark)?;
                progress.copy_commits_in_doubt(&marked);
            }
        }
        Ok(())
    }

    /// Returns whether a push may have made a mark that a reader in the given mount does not see.
    pub(super) fn is_mark_lost(&self, get_current_id: impl FnOnce() -> Option<u64>) -> bool {
        match self.mark_storage {
            MarkStorage::State => false,
            MarkStorage::Annotation { mount_id } => get_current_id() != Some(mount_id),
            MarkStorage::Lost => true,
        }
    }

    /// Records that `progress` now has every mark that was possibly lost.
    pub(super) fn record_restored_mark(&mut self, progress: &PushProgress) {
        self.may_have_uncounted_push |= progress.has_commits_in_doubt();
        self.mark_storage = MarkStorage::State;
    }
}

#[cfg(test)]
mod tests {
    use anabranch_history::CommitContent;

    use super::*;

    fn create_commits() -> [Commit; 2] {
        [1, 2].map(|time| Commit::new(CommitContent { time, ..CommitContent::default() }))
    }

    #[test]
    fn only_the_last_push_is_withdrawn() {
        let (mut state, mut progress) = (DeliveryState::default(), PushProgress::default());
        let commits = create_commits();
        let first = state.begin_push(&mut progress, &commits[..1]);
        let second = state.begin_push(&mut progress, &commits);
        assert!(!state.withdraw_push(&first));
        assert!(state.withdraw_push(&second));
        assert!(second.earlier_progress.ends_push_in_doubt(commits[0].id()));
        state.record_complete_pull(&mut progress);
        assert!(progress.has_commits_in_doubt());
    }

    #[test]
    fn doubt_outlives_its_branch_until_the_upstream_is_fenced() {
        let (mut state, mut progress) = (DeliveryState::default(), PushProgress::default());
        let upstream = Upstream::new("origin", "topic");
        state.detach_progress(&upstream, &progress);
        assert_eq!(state.list_unsettled_upstreams().count(), 0);
        state.begin_push(&mut progress, &create_commits());
        state.detach_progress(&upstream, &progress);
        state.reattach_progress(&upstream, &PushProgress::default());
        assert!(state.list_unsettled_upstreams().eq([upstream.clone()]));
        state.record_fence(&upstream);
        assert_eq!(state.list_unsettled_upstreams().count(), 0);
    }

    #[test]
    fn a_newer_epoch_ends_a_request_and_an_older_one_is_ignored() {
        let mut state = DeliveryState::default();
        state.advance_push_epoch("origin", 2);
        let mut later = state.clone();
        later.advance_push_epoch("origin", 1);
        later.advance_push_epoch("other", 0);
        assert!(state.is_continued_by(&later));
        later.advance_push_epoch("origin", 3);
        assert!(!state.is_continued_by(&later));
    }

    #[test]
    fn an_annotation_is_trusted_only_if_it_is_present_and_in_its_mount() {
        let mut stored = DeliveryState::default();
        stored.select_mark_storage(Some(7), || Some(7));
        let (mut pushing, mut marked) = (stored.clone(), PushProgress::default());
        pushing.begin_push(&mut marked, &create_commits());
        let mark = pushing.encode_mark(&marked);
        for (annotation, mount_id, expected) in [
            (stored.get_initial_annotation(), Some(7), (false, false)),
            (&mark[..], Some(7), (false, true)),
            (stored.get_initial_annotation(), Some(8), (true, false)),
            (stored.get_initial_annotation(), None, (true, false)),
            (&[], Some(7), (true, false)),
        ] {
            let (mut state, mut progress) = (stored.clone(), PushProgress::default());
            state.apply_annotation(&mut progress, annotation).unwrap();
            // A writer that has not restored the marks must not hide their loss.
            state.select_mark_storage(mount_id, || mount_id);
            assert_eq!(
                (state.is_mark_lost(|| mount_id), progress.has_commits_in_doubt()),
                expected
            );
        }
    }

    #[test]
    fn a_pull_ends_the_doubt_of_a_lost_first_mark_only_without_a_write_token() {
        let (mut state, mut progress) = (DeliveryState::default(), PushProgress::default());
        progress.mark_in_doubt(&create_commits());
        state.record_restored_mark(&progress);
        state.record_complete_pull(&mut progress);
        assert!(progress.has_commits_in_doubt());
        state.record_unauthorized_settlement();
        state.record_complete_pull(&mut progress);
        assert!(!progress.has_commits_in_doubt());
    }
}
