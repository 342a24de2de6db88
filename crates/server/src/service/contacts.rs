//! The record of which clones have called.
//!
//! A contact is not worth a Raft entry. Each node collects its own in memory, and the leader
//! gathers and replicates them periodically and before it reports them. A crash can therefore lose
//! the last few seconds.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{
    BranchPath, CloneId, CloneIdentity, CloneRecord, MAX_FORMER_ID_COUNT, PushRefusal,
};
use parking_lot::Mutex;

use crate::context::{Context, get_wall_time};
use crate::error::Result;
use crate::peer::PeerRequest;
use crate::pipeline::Round;
use crate::state::{Command, Contact, State};

/// Further contacts are dropped until the leader has taken these.
const MAX_PENDING_COUNT: usize = 65_536;
const MAX_NAME_LENGTH: usize = 128;
const MAX_WORK_VERSION_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct Contacts {
    /// By database name and clone ID.
    pending: Mutex<HashMap<(String, CloneId), Contact>>,
    /// Held from taking contacts until they are applied, so that a report misses none in transit.
    transfer_lock: tokio::sync::Mutex<()>,
}

impl Contacts {
    pub(super) fn record(
        &self,
        path: &BranchPath,
        clone: &CloneIdentity,
        refusal: Option<ErrorCode>,
    ) {
        let time = get_wall_time().as_secs();
        let work_versions = clone.work_versions.iter().rev().take(MAX_WORK_VERSION_COUNT);
        let record = CloneRecord {
            id: clone.id,
            name: clone.name.chars().filter(|c| !c.is_control()).take(MAX_NAME_LENGTH).collect(),
            branch: path.branch.clone(),
            version: clone.version,
            contact_time: time,
            last_refusal: refusal.map(|code| PushRefusal { time, code }),
            work_versions: Some(work_versions.copied().collect()),
            generation: clone.ancestry.generation,
        };
        let former_ids =
            clone.ancestry.former_ids.iter().copied().take(MAX_FORMER_ID_COUNT).collect();
        let key = (path.database.clone(), clone.id);
        let mut pending = self.pending.lock();
        let known = pending.remove(&key);
        if pending.len() < MAX_PENDING_COUNT {
            pending.insert(key, Contact { record, former_ids }.merge(known));
        }
    }

    pub fn take_all(&self) -> Vec<(String, Contact)> {
        let pending = std::mem::take(&mut *self.pending.lock());
        pending.into_iter().map(|((database, _), contact)| (database, contact)).collect()
    }
}

impl Context {
    /// Adds the contacts of all nodes that answer to the replicated state. Only the leader can.
    pub async fn replicate_contacts(&self) -> Result<()> {
        self.cluster.get_leadership()?;
        let _lock = self.contacts.transfer_lock.lock().await;
        let replies = self.ask_members::<Vec<_>>(&PeerRequest::TakeContacts).await?;
        let remote_contacts = replies.into_iter().filter_map(|(_, reply)| reply).flatten();
        let mut contacts = HashMap::<_, Vec<_>>::new();
        for (database, contact) in remote_contacts.chain(self.contacts.take_all()) {
            contacts.entry(database).or_default().push(contact);
        }
        if contacts.is_empty() {
            return Ok(());
        }
        let change = move |round: &mut Round| {
            contacts.retain(|database, _| round.state.databases.contains_key(database));
            contacts.into_iter().try_for_each(|(database, contacts)| {
                round.execute(Command::AddContacts { database, contacts })
            })
        };
        self.pipeline.submit_change(change).await
    }

    pub(super) async fn list_clones(
        self: &Arc<Self>,
        earlier: Arc<State>,
        database: String,
    ) -> Result<Vec<CloneRecord>> {
        self.replicate_contacts().await?;
        self.run_blocking(move |context| {
            let state = context.replica.get_successor(&earlier)?;
            state.get_database(&database)?.clones.list_records(context.storage.get_nodes())
        })
        .await
    }
}
