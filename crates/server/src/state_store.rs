//! The one owner of a node's versions of the replicated state.
//!
//! On the leader a version is first the speculative *head*, then *proposed*, and *applied* once it
//! is committed. Other nodes have only the applied state. Invariants:
//!
//! - The applied state holds only committed commands.
//! - The head is the applied state at the start of a leadership plus that leadership's proposals,
//!   of which the consensus module applies a gapless prefix.
//! - The lock order is `head`, then `proposed`, then `head_copy`. `applied` is replaced only under the latter.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use anabranch_consensus::Leadership;
use anabranch_history::Upgrade;
use anabranch_migrate::MigrationRun;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::watch;

use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::state::{BranchLog, BranchLogId, State, Tokens, UpgradeId, Upgrades};

/// The built upgrades, propagated to the head. A push must not make one of them fail.
pub(crate) type StagedUpgrades = HashMap<UpgradeId, Upgrade>;

/// The result of a proposal of this node that is not applied yet.
pub(crate) struct ProposedState {
    pub proposal_id: u128,
    pub state: Arc<State>,
    /// Whether publishing it frees little memory and concerns no background work.
    pub is_small_change: bool,
}

pub(crate) struct StateStore {
    cluster: Arc<ClusterHandle>,
    head: Mutex<Option<Head>>,
    /// The value of `head`, for readers that must not wait for a round.
    head_copy: Mutex<Option<Head>>,
    /// Oldest first.
    proposed: Mutex<VecDeque<ProposedState>>,
    applied: watch::Sender<Arc<State>>,
    /// Parts of `applied` whose watchers must not wake for every push.
    tokens: watch::Sender<Arc<Tokens>>,
    upgrades: watch::Sender<Arc<Upgrades>>,
}

#[derive(Clone)]
struct Head {
    leadership: Leadership,
    state: Arc<State>,
    staged: StagedUpgrades,
    has_proposed: bool,
}

/// The right to advance the speculative head.
pub(crate) struct HeadGuard<'a> {
    store: &'a StateStore,
    head: MappedMutexGuard<'a, Head>,
}

/// The right to advance the applied state.
pub(crate) struct ApplyGuard<'a> {
    store: &'a StateStore,
    proposed: MutexGuard<'a, VecDeque<ProposedState>>,
    /// Dropped last, so that the replaced tree nodes are freed after the lock is released.
    _replaced: Arc<State>,
}

impl StateStore {
    pub fn new(cluster: Arc<ClusterHandle>, state: State) -> Self {
        Self {
            cluster,
            head: Mutex::default(),
            head_copy: Mutex::default(),
            proposed: Mutex::default(),
            tokens: watch::Sender::new(Arc::clone(&state.tokens)),
            upgrades: watch::Sender::new(Arc::clone(&state.upgrades)),
            applied: watch::Sender::new(Arc::new(state)),
        }
    }

    /// Returns the applied state, which may lack commands that other nodes have applied.
    pub fn get_applied(&self) -> Arc<State> {
        Arc::clone(&self.applied.borrow())
    }

    /// Returns the applied state, which includes every command of the applied state `earlier` and
    /// all that were applied since.
    pub fn get_successor(&self, earlier: &State) -> Result<Arc<State>> {
        self.get_applied_of(earlier.generation)
    }

    /// Like [`Self::get_successor`], for a caller that has kept only the earlier state's `generation`.
    pub fn get_applied_of(&self, generation: u64) -> Result<Arc<State>> {
        let state = Some(self.get_applied()).filter(|state| state.generation == generation);
        state.ok_or_else(|| ServerError::create_unavailable("the node has loaded a checkpoint"))
    }

    /// Returns a state that includes every command that was committed before this call.
    pub async fn read_current(&self) -> Result<Arc<State>> {
        let node = self.cluster.get_node()?;
        let earlier = self.get_applied();
        // A node that lags or is cut off gives up, and its client tries another.
        node.wait_for_read_barrier(node.get_reply_timeout()).await?;
        self.get_successor(&earlier)
    }

    /// Returns an applied state and the result of `check` on it. A refusal may only mean that this node
    /// lags, so it is returned only after `check` has also failed on a current state.
    pub async fn check_state<T>(
        &self,
        check: impl Fn(&State) -> Result<T>,
    ) -> Result<(Arc<State>, T)> {
        let state = self.get_applied();
        if let Ok(value) = check(&state) {
            return Ok((state, value));
        }
        let state = self.read_current().await?;
        check(&state).map(|value| (state, value))
    }

    pub fn watch_applied(&self) -> watch::Receiver<Arc<State>> {
        self.applied.subscribe()
    }

    pub fn watch_tokens(&self) -> watch::Receiver<Arc<Tokens>> {
        self.tokens.subscribe()
    }

    pub fn watch_upgrades(&self) -> watch::Receiver<Arc<Upgrades>> {
        self.upgrades.subscribe()
    }

    /// Locks the head of `leadership`. The first call discards what an earlier leadership left.
    pub fn lock_head(&self, leadership: Leadership) -> HeadGuard<'_> {
        let create_head = || {
            let mut proposed = self.proposed.lock();
            proposed.clear();
            Head {
                leadership,
                state: self.get_applied(),
                staged: HashMap::new(),
                has_proposed: false,
            }
        };
        let head = MutexGuard::map(self.head.lock(), |head| {
            head.take_if(|head| head.leadership != leadership);
            head.get_or_insert_with(create_head)
        });
        HeadGuard { store: self, head }
    }

    /// Locks the head of `leadership`, if that has made a proposal and no other thread holds the lock.
    pub fn try_lock_used_head(&self, leadership: Leadership) -> Option<HeadGuard<'_>> {
        let head = MutexGuard::try_map(self.head.try_lock()?, |head| {
            head.as_mut().filter(|head| head.leadership == leadership && head.has_proposed)
        });
        Some(HeadGuard { store: self, head: head.ok()? })
    }

    pub fn lock_applied(&self) -> ApplyGuard<'_> {
        ApplyGuard { store: self, proposed: self.proposed.lock(), _replaced: self.get_applied() }
    }

    /// Publishes the result of the proposal with `id` if that is the oldest one, is a small change,
    /// and needs no waiting for a lock. Returns whether it did.
    pub fn try_publish_proposed(&self, id: u128) -> bool {
        let Some(mut proposed) = self.proposed.try_lock() else { return false };
        let oldest = proposed.pop_front_if(|it| it.proposal_id == id && it.is_small_change);
        let Some(ProposedState { state, .. }) = oldest else { return false };
        let mut guard = ApplyGuard { store: self, proposed, _replaced: self.get_applied() };
        let has_new_upgrades = guard.publish_state(state);
        assert!(!has_new_upgrades, "the small proposal {id:x} has changed the upgrades");
        true
    }

    /// Returns the run that pushes are checked against for the upgrade with `id`.
    pub fn find_staged(&self, id: UpgradeId) -> Option<Upgrade> {
        self.find_head()?.1.remove(&id)
    }

    /// Returns the head of the current leadership, if that has made a proposal. This never waits for a round.
    pub fn find_head(&self) -> Option<(Arc<State>, StagedUpgrades)> {
        let leadership = self.cluster.get_leadership().ok()?;
        let head = self.head_copy.lock().clone().filter(|head| head.leadership == leadership)?;
        Some((head.state, head.staged))
    }

    /// Like [`Self::find_head`], with the applied state in place of an absent head.
    pub fn get_head(&self) -> (Arc<State>, StagedUpgrades) {
        self.find_head().unwrap_or_else(|| (self.get_applied(), StagedUpgrades::default()))
    }

    fn publish_head(&self, head: Option<&Head>) {
        // The previous nodes are freed after the lock is released.
        let _previous = std::mem::replace(
            &mut *self.head_copy.lock(),
            head.filter(|it| it.has_proposed).cloned(),
        );
    }

    /// Frees the head of a leadership that has ended, unless it is locked.
    pub fn release_stale_head(&self) {
        if let Some(mut head) = self.head.try_lock() {
            head.take_if(|head| self.cluster.get_leadership().ok() != Some(head.leadership));
            self.publish_head(head.as_ref());
        }
    }

    /// Returns the applied state and all that can become it without being computed again, and the
    /// runs of the staged upgrades.
    pub fn list_live_states(&self) -> (Vec<Arc<State>>, Vec<MigrationRun>) {
        let (head, proposed) = (self.head.lock(), self.proposed.lock());
        let speculative = head.iter().map(|head| &head.state);
        let states = speculative.chain(proposed.iter().map(|it| &it.state)).cloned();
        let staged = head.iter().flat_map(|head| head.staged.values());
        let runs = staged.map(|upgrade| upgrade.run.clone()).collect();
        (states.chain([self.get_applied()]).collect(), runs)
    }

    /// Changes how the applied state and the head represent the log `id`, not what it holds.
    pub fn amend_log(&self, id: BranchLogId, amend: &dyn Fn(&mut BranchLog)) {
        self.amend_states(&|state| state.amend_log(id, amend));
    }

    /// Like [`Self::amend_log`] for whole states. Pending proposals keep the old form.
    pub fn amend_states(&self, amend: &dyn Fn(&mut State)) {
        if let Some(head) = &mut *self.head.lock() {
            amend(Arc::make_mut(&mut head.state));
            self.publish_head(Some(&*head));
        }
        let mut guard = self.lock_applied();
        let mut state = self.get_applied();
        amend(Arc::make_mut(&mut state));
        guard.publish_state(state);
    }
}

impl HeadGuard<'_> {
    /// Returns a copy of the head for the next proposal to edit.
    pub fn copy_head(&self) -> (State, StagedUpgrades) {
        (State::clone(&self.head.state), self.head.staged.clone())
    }

    /// Returns whether this leadership has made no proposal yet.
    pub fn is_new(&self) -> bool {
        !self.head.has_proposed
    }

    /// Makes the result of the next proposal the head.
    pub fn add_proposal(&mut self, proposed: ProposedState, staged: StagedUpgrades) {
        (self.head.state, self.head.staged) = (Arc::clone(&proposed.state), staged);
        self.head.has_proposed = true;
        self.store.publish_head(Some(&self.head));
        self.store.proposed.lock().push_back(proposed);
    }
}

impl ApplyGuard<'_> {
    /// Returns the result of the proposal with `id`, if that is this node's oldest one.
    pub fn take_proposed(&mut self, id: u128) -> Option<Arc<State>> {
        self.proposed.pop_front_if(|oldest| oldest.proposal_id == id).map(|oldest| oldest.state)
    }

    /// Discards the results of all proposals, because another state will precede them.
    pub fn discard_proposed(&mut self) {
        self.proposed.clear();
    }

    /// Replaces the applied state, and returns whether its upgrades have changed.
    pub fn publish_state(&mut self, state: Arc<State>) -> bool {
        let previous = self.store.applied.send_replace(Arc::clone(&state));
        if !Arc::ptr_eq(&previous.tokens, &state.tokens) {
            self.store.tokens.send_replace(Arc::clone(&state.tokens));
        }
        let has_new_upgrades = !Arc::ptr_eq(&previous.upgrades, &state.upgrades);
        if has_new_upgrades {
            self.store.upgrades.send_replace(Arc::clone(&state.upgrades));
        }
        has_new_upgrades
    }
}
