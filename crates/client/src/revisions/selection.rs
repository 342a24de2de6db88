//! Selects the commits of a log that a revision names.

use anabranch_history::{
    AcceptedCommit, Branch, Commit, CommitId, CommitKind, Entry, EntryReference,
};
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;

use super::entries::EntryReader;
use super::state_id::StateId;
use crate::Result;

/// A set of commits that is closed under ancestry: all up to `entry`, and `commits`.
#[derive(Default)]
pub(super) struct Selection {
    pub entry: EntryReference,
    /// With their positions, in order.
    pub commits: Vec<(u64, Commit)>,
    /// The roots of their bulk trees, each with the index of its entry.
    pub bulk_roots: Vec<(u64, ChunkHash)>,
    pub version: SchemaVersion,
    /// Whether it leaves out a commit that amends writes of the same entry. That commit may have
    /// moved or reverted one of two rows with one content key.
    pub omits_amendments: bool,
}

impl Selection {
    /// Selects all commits up to `entry`.
    pub fn new(entry: &Entry, version: SchemaVersion) -> Self {
        Self {
            entry: entry.compute_reference(),
            commits: Vec::new(),
            bulk_roots: Vec::new(),
            version,
            omits_amendments: false,
        }
    }

    /// Moves the selection's entry before `entry`, and adds the commits that `is_selected` accepts.
    pub fn prepend(&mut self, entry: &Entry, is_selected: impl Fn(u64, &AcceptedCommit) -> bool) {
        let commits = (entry.first_position..).zip(&entry.commits);
        self.omits_amendments |= commits.clone().any(|(position, accepted)| {
            !accepted.commit.amendments.is_empty() && !is_selected(position, accepted)
        });
        let selected = commits.filter(|(position, accepted)| is_selected(*position, accepted));
        let trees = selected.clone().flat_map(|(_, accepted)| accepted.commit.list_trees());
        self.bulk_roots
            .extend(trees.filter_map(|tree| Some((entry.get_index(), tree.root_hash()?))));
        self.commits
            .splice(..0, selected.map(|(position, accepted)| (position, accepted.commit.clone())));
        self.entry = entry.previous;
    }
}

/// Selects a commit of `entry` and its ancestors.
pub(super) fn select_ancestors(
    branch: &Branch,
    entry: Entry,
    offset: usize,
    older_entries: EntryReader,
) -> Result<Selection> {
    let tip = (entry.first_position + offset as u64, entry.commits[offset].clone());
    let version = tip.1.commit.schema_version;
    select_tips(branch, entry, older_entries, (0, &[tip]), version)
}

/// Selects the state with `id`, whose newest commit is `newest_commit`. Returns `None` if `branch`,
/// which `entries` reads, lacks a part of it.
pub(super) fn select_state(
    branch: &Branch,
    mut entries: EntryReader,
    id: StateId,
    newest_commit: CommitId,
) -> Result<Option<Selection>> {
    let (version, prefixes) = (id.get_version(), id.list_parent_prefixes());
    let Some(version_info) = branch.get_version_info(version) else { return Ok(None) };
    let mut parents = vec![None; prefixes.len()];
    let (mut start, mut prefix, mut tips) = (None, 0, Vec::new());
    while parents.contains(&None) {
        let Some(entry) = entries.next().transpose()? else { return Ok(None) };
        let mut record_parent = |id: CommitId| {
            let mut candidates = parents.iter_mut().zip(&prefixes);
            let found = candidates.find(|(it, prefix)| it.is_none() && id.0.starts_with(prefix));
            found.map(|(parent, _)| *parent = Some(id)).is_some()
        };
        if record_parent(entry.compute_reference().id) {
            prefix = prefix.max(entry.get_end_position());
        }
        let commits = (entry.first_position..).zip(entry.commits.iter());
        let commits = commits.filter(|(_, accepted)| record_parent(accepted.commit.id()));
        tips.extend(commits.map(|(position, accepted)| (position, accepted.clone())));
        if start.is_none() && parents.iter().any(Option::is_some) {
            start = Some((entry, entries.fork()?));
        }
    }
    let parents = Vec::from_iter(parents.into_iter().flatten());
    let is_match = StateId::new(newest_commit, version, version_info.chain_hash, &parents) == id;
    let select = |(entry, older)| select_tips(branch, entry, older, (prefix, &tips), version);
    start.filter(|_| is_match).map(select).transpose()
}

/// Selects the commits below the position `prefix`, and `tips` with their ancestors. None of them
/// follows `entry`.
fn select_tips(
    branch: &Branch,
    entry: Entry,
    older_entries: EntryReader,
    (prefix, tips): (u64, &[(u64, AcceptedCommit)]),
    version: SchemaVersion,
) -> Result<Selection> {
    let get_prefix = |(position, tip): &(u64, AcceptedCommit)| match tip.ancestors.get_prefix() {
        prefix if prefix == *position => prefix + 1,
        prefix => prefix,
    };
    let prefix = tips.iter().map(get_prefix).fold(prefix, u64::max);
    let mut selection = Selection::new(&entry, version);
    let mut entries = [Ok(entry)].into_iter().chain(older_entries);
    let mut end_position = u64::MAX;
    while (end_position > prefix || branch.get_version_at(selection.entry.index) > version)
        && let Some(entry) = entries.next().transpose()?
    {
        if entry.get_end_position() <= prefix && branch.get_version_at(entry.get_index()) <= version
        {
            break;
        }
        selection.prepend(&entry, |other_position, other| {
            other_position < prefix
                || tips.iter().any(|(position, tip)| {
                    other_position == *position || tip.descends_from(other, other_position)
                })
        });
        end_position = entry.first_position;
    }
    Ok(selection)
}

/// Selects what the log has before a commit of `entry`, without its stashed changes.
pub(super) fn select_earlier_commits(
    branch: &Branch,
    entry: Entry,
    offset: usize,
    older_entries: EntryReader,
) -> Result<Selection> {
    let version = branch.get_version_at(entry.get_index());
    let mut selection = Selection::new(&entry, version);
    let commit = entry.commits[offset].commit.clone();
    let mut end_position = entry.first_position + offset as u64;
    let mut entries = [Ok(entry)].into_iter().chain(older_entries);
    // Stashed changes lie directly before their commit, perhaps with upgrade entries in between.
    let has_commit_parent = commit.parents.len() > 1;
    let mut skipped_entries = Vec::new();
    while let Some(entry) = entries.next().transpose()? {
        let earlier = (entry.first_position..end_position).zip(&entry.commits).collect::<Vec<_>>();
        let is_stashed = |(_, accepted): &&(u64, &AcceptedCommit)| {
            accepted.commit.kind == CommitKind::Stashed
                && commit.parents.contains(&accepted.commit.to_parent())
        };
        let stashed_count = earlier.iter().rev().take_while(is_stashed).count();
        let is_exhausted = stashed_count == earlier.len();
        end_position -= stashed_count as u64;
        let is_cut = entry.get_end_position() > end_position;
        skipped_entries.push(entry);
        if is_cut {
            for entry in skipped_entries.drain(..) {
                selection.prepend(&entry, |position, _| position < end_position);
            }
        }
        if !is_exhausted || !has_commit_parent {
            break;
        }
    }
    Ok(selection)
}
