//! One simulated clone's commits, syncs and upgrades.

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, EntryReference, Parent};
use anabranch_protocol::PushStatus;
use anyhow::{Result, bail, ensure};

use super::Fleet;
use super::partial_clone::PartialClone;
use super::record::{SimulatedSync, SyncStatus, create_edit};
use crate::driver::host::COMPLETION_SEQUENCE;
use crate::time::{SECOND, get_time, sleep_for};
use crate::workload::schedule::{Action, Schedule};

/// The time within which the remote must accept a sync that follows an upgrade or ends the run.
const DELIVERY_TIMEOUT: u64 = 1800 * SECOND;

pub(super) struct Agent {
    clone: PartialClone,
    schedule: Schedule,
    pub sequence: u32,
    /// The entry that the last successful sync reached. New commits descend from it.
    tip: EntryReference,
    pub pending: Vec<Commit>,
}

impl Agent {
    pub fn new(clone: PartialClone, schedule: Schedule, tip: EntryReference) -> Self {
        Self { clone, schedule, sequence: 0, tip, pending: Vec::new() }
    }

    pub fn get_index(&self) -> u32 {
        self.clone.agent
    }

    /// Returns the time of the next action, or of the delivery that ends the run.
    pub fn find_next_time(&self, fleet: &Fleet) -> Option<u64> {
        let delivery_offset = (!self.pending.is_empty()).then(|| fleet.workload.get_duration());
        Some(fleet.start_time + self.schedule.get_next_offset().or(delivery_offset)?)
    }

    pub fn run_next_action(&mut self, fleet: &Fleet) -> Result<()> {
        let Some((offset, action)) = self.schedule.take_next() else {
            return self.upgrade_and_deliver(fleet);
        };
        match action {
            Action::CommitAndSync { .. } => drop(self.commit_and_sync(fleet, offset)?),
            Action::Upgrade { version } if self.clone.get_version() < version => {
                if self.clone.get_version() < fleet.clients.get_remote_version() {
                    self.upgrade_and_deliver(fleet)?;
                }
                self.schedule.add_retry(fleet.workload, fleet.get_offset(), action);
            }
            Action::Upgrade { .. } | Action::Claim { .. } => {}
        }
        Ok(())
    }

    /// `offset` is the time at which the commit was due.
    pub fn commit_and_sync(&mut self, fleet: &Fleet, offset: u64) -> Result<SyncStatus> {
        let Fleet { workload, factory, .. } = *fleet;
        self.sequence += 1;
        let (id, version) = ((self.clone.agent, self.sequence), self.clone.get_version());
        let edit = create_edit(workload, &factory.dataset, id, version, offset);
        let mut parents = vec![Parent::Entry(self.tip)];
        parents.extend(self.pending.last().map(Commit::to_parent));
        self.pending.push(factory.commit_edit(&mut self.clone, &edit, parents)?);
        self.run_sync(fleet, Some(offset))
    }

    pub fn commit_completion(&mut self, fleet: &Fleet) -> Result<()> {
        self.sequence = COMPLETION_SEQUENCE - 1;
        self.commit_and_sync(fleet, fleet.get_offset())?;
        self.upgrade_and_deliver(fleet)
    }

    pub fn upgrade_and_deliver(&mut self, fleet: &Fleet) -> Result<()> {
        let deadline = get_time() + DELIVERY_TIMEOUT;
        loop {
            fleet.factory.upgrade_clone(&mut self.clone, fleet.clients.get_remote_version())?;
            let status = self.run_sync(fleet, None)?;
            if status == SyncStatus::Accepted {
                return Ok(());
            }
            let agent = self.clone.agent;
            ensure!(
                get_time() < deadline,
                "the syncs of simulated clone {agent} end as {status:?}"
            );
            sleep_for(fleet.workload.get_retry_interval())?;
        }
    }

    /// `commit_offset` is that of the commit which directly precedes this sync, if there is one.
    pub fn run_sync(&mut self, fleet: &Fleet, commit_offset: Option<u64>) -> Result<SyncStatus> {
        let Fleet { endpoint, clients, daemon_clients, leader_hint, syncs, .. } = fleet;
        let (agent, version, start) =
            (self.clone.agent, self.clone.get_version(), fleet.get_offset());
        let hint = leader_hint.lock().clone();
        let client = match (agent as usize).checked_rem(daemon_clients.len()) {
            Some(store_index) => &daemon_clients[store_index],
            None => &endpoint.create_client(hint)?,
        };
        let chain_position = self.clone.get_chain_position();
        let (status, tip) = match clients.send_sync(client, agent, chain_position, &self.pending) {
            Err(error) if error.get_code() == ErrorCode::Unavailable => (SyncStatus::Failed, None),
            Err(error) => return Err(error.into()),
            Ok(reply) => match reply.push_status {
                Some(PushStatus::Accepted(entry)) => (SyncStatus::Accepted, Some(entry)),
                None if reply.chain.len() == version as usize => {
                    (SyncStatus::Accepted, Some(reply.tip))
                }
                None | Some(PushStatus::VersionMismatch) => (SyncStatus::Refused, None),
                Some(status) => bail!("a push of simulated clone {agent} ended as {status:?}"),
            },
        };
        if let Some(tip) = tip {
            (self.tip, self.pending) = (tip, Vec::new());
        }
        if let Some(hint) = client.get_leader_hint() {
            *leader_hint.lock() = Some(hint);
        }
        let (commit, end) = (commit_offset.map(|it| (self.sequence, it)), fleet.get_offset());
        syncs.lock().push(SimulatedSync { agent, version, commit, start, end, status });
        Ok(status)
    }
}
