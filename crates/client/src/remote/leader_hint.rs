//! The address of a remote's leader, shared by the clones of a store. After a failover, only one
//! sync on each host then waits for the old leader. The file is advisory, so errors are ignored.

use std::path::PathBuf;

use anabranch_base::{compute_hash, decode_prefix, encode, format_hash};
use anabranch_protocol::{RemoteClient, RemoteUrl};
use anabranch_store::OpenMode;

use crate::storage::Stores;

/// Returns only an address of `url`, so that another user of the store cannot divert a token.
pub(crate) fn read_leader_hint(stores: &Stores, url: &RemoteUrl) -> Option<String> {
    let bytes = stores.file_system.read_file(&get_path(stores, url)?).ok()?;
    url.get_addresses().get(decode_prefix::<usize>("leader hint", &bytes).ok()?).cloned()
}

pub(super) fn write_leader_hint(stores: &Stores, client: &RemoteClient) -> Option<()> {
    let (url, leader) = (client.get_url(), client.get_leader_hint()?);
    let index = url.get_addresses().iter().position(|address| *address == leader)?;
    if read_leader_hint(stores, url) != Some(leader) {
        let file = stores.file_system.open(&get_path(stores, url)?, OpenMode::OpenOrCreate).ok()?;
        file.write_all_at(&encode(&index), 0).ok()?;
    }
    Some(())
}

/// Returns `None` if there is no other clone to tell, or no node to choose.
fn get_path(stores: &Stores, url: &RemoteUrl) -> Option<PathBuf> {
    get_hint_path(stores, url, "leader").filter(|_| stores.private.is_some())
}

/// Returns `None` if there is no node to choose.
pub(super) fn get_hint_path(stores: &Stores, url: &RemoteUrl, prefix: &str) -> Option<PathBuf> {
    let addresses = Some(url.get_addresses()).filter(|addresses| addresses.len() > 1)?;
    let name = format!("{prefix}-{:.24}", format_hash(&compute_hash(&encode(addresses))));
    Some(stores.shared.directory().join(name))
}
