//! Confines unrepairable damage, and a migration that cannot be replayed, to one database.
//!
//! A committed command cannot be refused. If applying it fails for good, the node suspends that
//! database and stores this command and all later ones in a backlog. Checkpoints include the
//! backlog, so no committed command is lost, and the other databases continue.

use std::sync::Arc;

use anabranch_base::Record;
use anabranch_history::{Branch, Entry, History};
use anabranch_protocol::{DatabaseId, TokenHash};
use anabranch_store::{Chunk, ChunkHash};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use super::command::RunSource;
use super::{Command, Database, State};
use crate::error::{Result, ServerError};
use crate::task::catch_panic;

impl Record for Command {
    const NAME: &'static str = "deferred command";
    const FORMAT_VERSION: u8 = 1;
}

/// A stored database: its object, and the commands that are not applied to that yet.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatabaseReference {
    pub id: DatabaseId,
    root: ChunkHash,
    /// The chunk of the newest deferred command, or `root`. The first reference of such a chunk is
    /// the previous value of this field, and the others are the command's dependencies.
    backlog: ChunkHash,
}

impl DatabaseReference {
    pub fn new(id: DatabaseId, root: ChunkHash) -> Self {
        Self { id, root, backlog: root }
    }

    /// Returns the chunk from which the object and the whole backlog are reachable.
    pub fn get_root(&self) -> ChunkHash {
        self.backlog
    }

    /// Returns the database, unless it has a backlog or its object is damaged.
    pub(super) fn load_if_current(&self, nodes: &NodeStore) -> Result<Option<Database>> {
        match (self.backlog == self.root).then(|| Database::load(nodes, &self.root)).transpose() {
            Err(error) if !error.is_transient() => Ok(None),
            result => result,
        }
    }

    fn defer_command(&mut self, nodes: &NodeStore, command: &Command) -> Result<()> {
        let references = [vec![self.backlog], command.list_dependencies()].concat();
        let chunk = Chunk::new(&references, &command.to_record());
        nodes.get_chunk_store().put_chunks(std::slice::from_ref(&chunk))?;
        self.backlog = chunk.hash();
        Ok(())
    }

    /// Returns the database `name` with its backlog applied.
    pub fn apply_backlog(&self, history: &History, name: &str) -> Result<Arc<Database>> {
        let (nodes, store) = (history.get_nodes(), history.get_nodes().get_chunk_store());
        let mut state = State::new(TokenHash::default());
        state.databases.insert(name.to_owned(), Arc::new(Database::load(nodes, &self.root)?));
        let (mut hashes, mut hash) = (Vec::new(), self.backlog);
        while hash != self.root {
            hashes.push(hash);
            hash = store.get_chunk(&hash)?.references()[0];
        }
        for hash in hashes.iter().rev() {
            let command = Command::from_record(store.get_chunk(hash)?.payload())?;
            let run_migration = |_, branch: &Branch, entry: &Entry| {
                let plan = history.compile_applied_plan(branch, &entry.upgrades[0])?;
                Ok(plan.run(history.get_context(), &history.get_head(branch)?)?)
            };
            catch_panic(|| state.apply_command(history, &command, &run_migration))?;
        }
        state.get_database(name).cloned()
    }
}

/// Applies the committed `command`, or defers it. After an error `state` must be discarded.
pub(crate) fn replay_command(
    state: &mut State,
    history: &History,
    command: &Command,
    get_run: RunSource,
) -> Result<()> {
    let Some(name) = command.get_edited_database() else {
        return state.apply_command(history, command, get_run);
    };
    let mut reference = match state.suspended.get(name) {
        Some(reference) => *reference,
        None => {
            let previous = state.databases.get(name).cloned();
            let error = match catch_panic(|| state.apply_command(history, command, get_run)) {
                Err(error) if !error.is_transient() => error,
                result => return result,
            };
            let reference = match (previous, command) {
                (Some(database), _) => persist_database(history.get_nodes(), &database)?,
                (None, Command::RestoreDatabase { root, .. }) => {
                    DatabaseReference::new(DatabaseId::default(), *root)
                }
                (None, _) => return Err(error),
            };
            tracing::error!(%error, database = name, "suspended a damaged database");
            state.databases.remove(name);
            reference
        }
    };
    reference.defer_command(history.get_nodes(), command)?;
    state.suspended.insert(name.to_owned(), reference);
    if let Command::SwitchVersion { path, .. } | Command::DeleteBranch { path } = command {
        state.set_upgrade(path, None);
    }
    Ok(())
}

/// A failure is transient, because this reads only write indexes, which are rebuilt if damaged.
fn persist_database(nodes: &NodeStore, database: &Database) -> Result<DatabaseReference> {
    let root = database.persist(nodes, &mut Default::default());
    let root = root.map_err(|error| ServerError::create_unavailable(error.to_string()))?;
    Ok(DatabaseReference::new(database.id, root))
}
