//! The relay through which a store's clones reach a leader that is unreachable from their host, so that
//! not every command has to find it again. The file is advisory, so errors are ignored.

use std::path::PathBuf;

use anabranch_base::{decode_prefix, encode};
use anabranch_protocol::{Relay, RemoteClient};
use anabranch_store::OpenMode;

use super::leader_hint::get_hint_path;
use crate::storage::Stores;

/// The client accepts only a node of its URL, so another user of the store cannot divert a token.
pub(crate) fn apply_relay_hint(stores: &Stores, client: &RemoteClient) {
    read_relay_hint(stores, client).into_iter().for_each(|relay| client.adopt_relay(relay));
}

pub(super) fn write_relay_hint(stores: &Stores, client: &RemoteClient) -> Option<()> {
    let (relay, path) = (client.get_relay(), get_path(stores, client)?);
    if relay == read_relay_hint(stores, client) {
        return Some(());
    }
    let Some(relay) = relay else { return stores.file_system.remove_file(&path).ok() };
    let file = stores.file_system.open(&path, OpenMode::OpenOrCreate).ok()?;
    file.write_all_at(&encode(&relay), 0).ok()
}

fn read_relay_hint(stores: &Stores, client: &RemoteClient) -> Option<Relay> {
    let bytes = stores.file_system.read_file(&get_path(stores, client)?).ok()?;
    decode_prefix("relay hint", &bytes).ok()
}

fn get_path(stores: &Stores, client: &RemoteClient) -> Option<PathBuf> {
    get_hint_path(stores, client.get_url(), "relay")
}
