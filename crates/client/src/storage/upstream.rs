//! The remote branch of a local one, and its encoding.

use anabranch_protocol::BranchId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The remote branch that a local branch pushes to and pulls from.
#[derive(Clone, Debug)]
pub(crate) struct Upstream {
    pub remote: String,
    pub branch: String,
    /// The ID of the branch that last had this name and the local branch's entries, if that is known.
    pub branch_id: Option<BranchId>,
}

impl Upstream {
    pub fn new(remote: &str, branch: &str) -> Self {
        Self { remote: remote.to_owned(), branch: branch.to_owned(), branch_id: None }
    }

    /// Returns whether this is known to be another branch than the one of its name that has `id`.
    pub fn differs_from(&self, id: Option<BranchId>) -> bool {
        self.branch_id.is_some() && self.branch_id != id
    }
}

/// Requests address a branch by its name, so only the names are compared.
impl PartialEq for Upstream {
    fn eq(&self, other: &Self) -> bool {
        (&self.remote, &self.branch) == (&other.remote, &other.branch)
    }
}

/// Up to clone state 3, an upstream was an optional pair of names, which has the encoding of the first
/// two variants.
#[derive(Serialize, Deserialize)]
enum StoredUpstream {
    None,
    Names(String, String),
    NamesAndId(String, String, BranchId),
}

pub(super) fn serialize<S: Serializer>(
    upstream: &Option<Upstream>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let stored = upstream.clone().map_or(StoredUpstream::None, |it| match it.branch_id {
        None => StoredUpstream::Names(it.remote, it.branch),
        Some(id) => StoredUpstream::NamesAndId(it.remote, it.branch, id),
    });
    stored.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Upstream>, D::Error> {
    let (remote, branch, branch_id) = match StoredUpstream::deserialize(deserializer)? {
        StoredUpstream::None => return Ok(None),
        StoredUpstream::Names(remote, branch) => (remote, branch, None),
        StoredUpstream::NamesAndId(remote, branch, id) => (remote, branch, Some(id)),
    };
    Ok(Some(Upstream { remote, branch, branch_id }))
}
