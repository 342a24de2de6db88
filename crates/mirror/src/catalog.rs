//! The references under which a store keeps the latest mirror of each branch and version range.
//!
//! A restored backup keeps the ID of its database, so a name includes the remote's URL. The mirrors
//! of one branch and database ID under other URLs are its *siblings*. They may have another history.

use anabranch_base::{Hasher, compute_hash, format_hash};
use anabranch_history::{Branch, Entry};
use anabranch_migrate::Plan;
use anabranch_protocol::{DatabaseId, RemoteUrl};
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use crate::hint_file::HintFile;
use crate::lock::MirrorLock;
use crate::mismatch::record_wrong_tails;
use crate::{MirrorStore, Result, VersionRange};

pub(crate) const REFERENCE_PREFIX: &str = "mirror-";
/// The file whose value changes whenever a repair discards the mirrors.
const EPOCH_FILE: &str = "repair-epoch";

/// A state of a remote branch whose chunks are durable in the store.
#[derive(Clone)]
pub struct Mirror {
    /// The state.
    pub branch: Branch,
    /// The object that stores `branch`.
    pub hash: ChunkHash,
}

impl Mirror {
    /// Makes `branch` durable in `store`, without a reference to it.
    pub fn write(store: &MirrorStore, branch: &Branch) -> Result<Self> {
        let hash = store.history.get_nodes().put_object(branch, &[])?;
        store.chunks.sync()?;
        Ok(Self { branch: branch.to_stored()?, hash })
    }

    /// Returns the mirror under `reference`.
    pub(crate) fn read(store: &MirrorStore, reference: &str) -> Result<Option<Self>> {
        let Some(hash) = store.chunks.read_reference(reference)? else { return Ok(None) };
        Ok(Some(Self { branch: store.history.get_nodes().get_object(&hash)?, hash }))
    }

    /// Returns the index of the last entry.
    pub fn get_last_index(&self) -> u64 {
        self.branch.get_tip().index
    }
}

/// The stored mirrors of one remote branch. It never contacts the remote.
pub struct Catalog {
    pub(crate) store: MirrorStore,
    prefix: String,
    /// The start of `prefix` that the siblings share.
    sibling_prefix: String,
    /// The value of [`EPOCH_FILE`] before any mirror was read.
    epoch: Option<u64>,
}

/// Removes all mirrors, because they may be damaged. A writer that has read one no longer publishes its
/// successor, and a tail that is wrong is recorded for the clones that have read it.
pub fn discard_mirrors(store: &MirrorStore) -> Result<()> {
    record_wrong_tails(store)?;
    // A writer that starts in the new epoch finds no mirror, except one that the second pass removes.
    remove_mirrors(store, |_| true)?;
    HintFile::new(store, EPOCH_FILE).write(&store.chunks.get_file_system().generate_nonce());
    remove_mirrors(store, |_| true)
}

/// Removes the mirrors, of all branches, whose versions `is_removed` accepts.
pub fn remove_mirrors(
    store: &MirrorStore,
    is_removed: impl Fn(VersionRange) -> bool,
) -> Result<()> {
    for (name, _) in store.chunks.list_references(REFERENCE_PREFIX)? {
        if parse_range(&name).is_some_and(&is_removed) {
            store.chunks.delete_reference(&name)?;
        }
    }
    Ok(())
}

/// Removes each mirror that a sibling with the same versions has passed. No process advances the
/// mirrors of a URL that all clones have left.
pub fn remove_superseded_mirrors(store: &MirrorStore) -> Result<()> {
    let nodes = store.history.get_nodes();
    let mut mirrors = Vec::new();
    for (name, hash) in store.chunks.list_references(REFERENCE_PREFIX)? {
        // A damaged mirror is left to the repair.
        let Ok(branch) = nodes.get_object::<Branch>(&hash) else { continue };
        let siblings = (get_sibling_prefix(&name).to_owned(), parse_range(&name));
        mirrors.push((name, siblings, branch));
    }
    for (name, siblings, branch) in &mirrors {
        let tip = branch.get_tip();
        let has_passed = |later: &Branch| {
            later.get_tip().index > tip.index && later.contains_entry(nodes, &tip).unwrap_or(false)
        };
        if mirrors.iter().any(|(_, other, later)| other == siblings && has_passed(later)) {
            store.chunks.delete_reference(name)?;
        }
    }
    Ok(())
}

/// Returns the hashes of the mirrors of one branch of one database, under every URL.
pub fn list_branch_mirrors(
    store: &MirrorStore,
    database_id: DatabaseId,
    branch_name: &str,
) -> Result<Vec<ChunkHash>> {
    list_reference_hashes(store, &format_sibling_prefix(database_id, branch_name))
}

pub(crate) fn format_sibling_prefix(database_id: DatabaseId, branch_name: &str) -> String {
    let mut hasher = Hasher::with_domain("mirror");
    hasher.update(&database_id.0).update(branch_name.as_bytes());
    format!("{REFERENCE_PREFIX}{:.24}-", format_hash(&hasher.finalize()))
}

/// Returns the start of a mirror's `reference` that all mirrors of its branch and their siblings share.
pub(crate) fn get_sibling_prefix(reference: &str) -> &str {
    reference.match_indices('-').nth(1).map_or(reference, |(index, _)| &reference[..=index])
}

/// Returns the hashes of the mirrors of all branches.
pub(crate) fn list_all_hashes(store: &MirrorStore) -> Result<Vec<ChunkHash>> {
    list_reference_hashes(store, REFERENCE_PREFIX)
}

pub(crate) fn list_reference_hashes(store: &MirrorStore, prefix: &str) -> Result<Vec<ChunkHash>> {
    Ok(store.chunks.list_references(prefix)?.into_iter().map(|(_, hash)| hash).collect())
}

/// Returns the reference of the mirror that has only the newest version of the mirror `reference`.
pub(crate) fn narrow_reference(reference: &str) -> String {
    match reference.rsplitn(3, '-').collect_tuple() {
        Some((newest, _, prefix)) => format!("{prefix}-{newest}-{newest}"),
        None => reference.to_owned(),
    }
}

/// Parses the end of a mirror's reference name.
fn parse_range(name: &str) -> Option<VersionRange> {
    let (newest, oldest) = name.rsplit('-').map(str::parse).next_tuple()?;
    Some(VersionRange { oldest: SchemaVersion(oldest.ok()?), newest: SchemaVersion(newest.ok()?) })
}

impl Catalog {
    /// Returns the mirrors that `store` has of one branch of the database at `url`.
    pub(crate) fn new(
        store: &MirrorStore,
        url: &RemoteUrl,
        database_id: DatabaseId,
        branch_name: &str,
    ) -> Self {
        let addresses = url.get_addresses().iter().sorted().join(",");
        let location = format!("{addresses}/{}", url.get_database().unwrap_or_default());
        let location_hash = format_hash(&compute_hash(location.as_bytes()));
        let sibling_prefix = format_sibling_prefix(database_id, branch_name);
        let prefix = format!("{sibling_prefix}{location_hash:.16}-");
        let epoch = HintFile::new(store, EPOCH_FILE).read();
        Self { store: store.clone(), prefix, sibling_prefix, epoch }
    }

    pub(crate) fn get_reference_name(&self, range: VersionRange) -> String {
        format!("{}{}-{}", self.prefix, range.oldest, range.newest)
    }

    pub(crate) fn get_lock(&self, range: VersionRange) -> MirrorLock<'_> {
        MirrorLock { store: &self.store.chunks, reference: self.get_reference_name(range) }
    }

    /// Returns the mirror that holds exactly `range`.
    pub fn read_mirror(&self, range: VersionRange) -> Result<Option<Mirror>> {
        Mirror::read(&self.store, &self.get_reference_name(range))
    }

    pub(crate) fn list_ranges(&self) -> Result<Vec<VersionRange>> {
        let references = self.store.chunks.list_references(&self.prefix)?;
        Ok(references.iter().filter_map(|(name, _)| parse_range(name)).collect())
    }

    /// Returns the newest version that a mirror holds.
    pub fn find_newest_version(&self) -> Result<Option<SchemaVersion>> {
        Ok(self.list_ranges()?.iter().map(|range| range.newest).max())
    }

    /// Returns the last mirror before the migration `plan` and the upgrade entry after it, if the store
    /// has already passed that entry.
    pub fn find_upgrade(&self, plan: &Plan) -> Result<Option<(Mirror, Entry)>> {
        let read_version = |version| self.read_mirror(VersionRange::from_version(version));
        let (version, chain_hash) = (plan.schema().version, plan.schema().chain_hash);
        let next = read_version(version)?.filter(|it| it.branch.has_version(version, chain_hash));
        let Some((next, previous)) = next.zip(read_version(plan.previous_schema().version)?) else {
            return Ok(None);
        };
        let index = next.branch.get_version_info(version).unwrap_or_default().entry_index;
        let entry = next.branch.get_entry(self.store.history.get_nodes(), index).ok();
        Ok(entry.filter(|it| it.previous == previous.branch.get_tip()).map(|it| (previous, it)))
    }

    /// Returns the most recent mirror from which replay reaches `range`.
    pub fn find_start(&self, range: VersionRange) -> Result<Option<Mirror>> {
        if let Some(mirror) = self.read_mirror(range)? {
            return Ok(Some(mirror));
        }
        self.find_latest_start(&self.prefix, range)
    }

    /// Like [`Catalog::find_start`], among the siblings. The remote must confirm its last entry.
    pub(crate) fn find_sibling_start(&self, range: VersionRange) -> Result<Option<Mirror>> {
        self.find_latest_start(&self.sibling_prefix, range)
    }

    /// Returns the readable mirrors of the branch and of its siblings.
    pub(crate) fn list_sibling_branches(&self) -> Result<Vec<Branch>> {
        let hashes = list_reference_hashes(&self.store, &self.sibling_prefix)?;
        Ok(hashes
            .iter()
            .filter_map(|it| self.store.history.get_nodes().get_object(it).ok())
            .collect())
    }

    fn find_latest_start(&self, prefix: &str, range: VersionRange) -> Result<Option<Mirror>> {
        let mut candidates = Vec::new();
        for (name, hash) in self.store.chunks.list_references(prefix)? {
            if parse_range(&name)
                .is_some_and(|held| held.oldest <= range.oldest && held.newest <= range.newest)
            {
                let branch = self.store.history.get_nodes().get_object(&hash)?;
                candidates.push(Mirror { branch, hash });
            }
        }
        Ok(candidates.into_iter().max_by_key(Mirror::get_last_index))
    }

    /// Removes all mirrors of the branch. Pinned states stay readable.
    pub(crate) fn remove_all(&self) -> Result<()> {
        for range in self.list_ranges()? {
            self.store.chunks.delete_reference(&self.get_reference_name(range))?;
        }
        Ok(())
    }

    /// Makes `branch` durable, and records it unless the store has a later mirror of its versions.
    pub(crate) fn publish_branch(&self, branch: &Branch) -> Result<Mirror> {
        let mirror = Mirror::write(&self.store, branch)?;
        self.advance_reference(&mirror).map(|()| mirror)
    }

    /// Records `mirror` unless the store has a later mirror of its versions.
    pub(crate) fn advance_reference(&self, mirror: &Mirror) -> Result<()> {
        match self.read_mirror(VersionRange::from_branch(&mirror.branch)) {
            Ok(Some(existing)) if existing.get_last_index() > mirror.get_last_index() => Ok(()),
            _ => self.write_reference(mirror),
        }
    }

    /// Records `mirror`, unless a repair has discarded the mirrors from which it may derive.
    pub(crate) fn write_reference(&self, mirror: &Mirror) -> Result<()> {
        if HintFile::new(&self.store, EPOCH_FILE).read() != self.epoch {
            return Ok(());
        }
        let name = self.get_reference_name(VersionRange::from_branch(&mirror.branch));
        Ok(self.store.chunks.write_reference(&name, &mirror.hash)?)
    }
}
