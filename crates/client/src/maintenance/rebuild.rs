//! Merges a branch's own work into a downloaded state.
//!
//! The clone's log and tables are edits of trees in the shared store, and a download need not bring
//! the same trees. So only the edits are read.

use std::collections::{BTreeMap, HashSet};

use anabranch_history::{Branch, Commit, Parent};
use anabranch_mirror::{Downloader, MirrorStore, MissingHistory};
use anabranch_table::{Snapshot, TableId, TableTrees};
use anabranch_tree::{Direction, LayeredTree, Tree};

use super::sources::{Base, SourceFinder, is_permanent};
use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::merging::merge_into_state;
use crate::revisions::merge_selection;
use crate::storage::{Update, Workspace};

/// Merges the work of the current branch into `base` again, without its stored migration results.
pub(super) fn rebuild_on(finder: &SourceFinder, update: &mut Update, base: &Base) -> Result<()> {
    let (old_state, old_clean) = (update.state.branch.clone(), update.get_clean_branch().clone());
    let (published, mut head) = (old_state.published, update.get_head().clone());
    head.release_versions_below(head.get_version());
    head.release_entries_through(update.stores.get_nodes(), published.index)?;
    let mut own_commits = list_commits_after(update, &head, published.index)?;
    own_commits.extend_from_slice(update.get_working_set().get_stashed_commits());
    update.set_head(head);
    // Bulk trees come from the same remote branch as the base.
    let state = &mut update.state.branch;
    (state.upstream, state.pins) = (base.source.clone(), vec![base.mirror.hash]);
    for (index, commit) in own_commits.iter().enumerate() {
        if !commit.list_trees().is_empty() && !download_trees(finder, update, commit)? {
            rebuild_parent_state(finder, update, commit, &own_commits[..index])?;
        }
    }

    // On a later state, the uncommitted changes must be merged too.
    let has_same_rows = base.mirror.branch.get_tip() == published;
    let tables = has_same_rows.then(|| std::mem::take(&mut update.edit_working_set().tables));
    merge_into_state(update, finder.connections, &base.mirror, base.source.clone())?;
    if let Some(tables) = tables.filter(|tables| !tables.is_empty()) {
        let old_rows = match old_clean.is_placeholder() {
            true => Snapshot::default(),
            false => update.get_history().get_head(&old_clean)?,
        };
        restore_edited_tables(update, tables, &old_rows)?;
    }
    update.state.branch.upstream = old_state.upstream;
    Ok(())
}

/// Gives the clean `workspace` the uncommitted `tables`, which are edits of `old_rows`.
fn restore_edited_tables(
    workspace: &mut Workspace,
    mut tables: BTreeMap<TableId, TableTrees>,
    old_rows: &Snapshot,
) -> Result<()> {
    // This restores the chunks that a table without deltas shares with the head.
    workspace.store_objects()?;
    let (nodes, rows) = (workspace.stores.get_nodes(), workspace.get_snapshot()?);
    let replace_base = |tree: &LayeredTree, old: &LayeredTree, new| {
        // If the head was a mirror and is lost, `old_rows` are those of a download, which has no deltas.
        let lost = tree.get_shared_layers().filter(|_| old.get_shared_layers().is_none());
        tree.replace_base(nodes, lost.as_ref().unwrap_or(old), &new)
    };
    for (&table, trees) in &mut tables {
        let [old, new] = [old_rows, &rows].map(|rows| rows.get_table_trees(table));
        trees.rows = replace_base(&trees.rows, &old.rows, new.rows.clone())?;
        for (index, tree) in &mut trees.indexes {
            let [old, new] =
                [&old, &new].map(|it| it.indexes.get(index).cloned().unwrap_or_default());
            *tree = replace_base(tree, &old, new)?;
        }
    }
    workspace.edit_working_set().tables = tables;
    Ok(())
}

/// Downloads and pins the trees of a bulk `commit`. Returns false unless the upstream has them, as
/// it does those of a commit that was pushed, or merged from one of its branches.
fn download_trees(finder: &SourceFinder, update: &mut Update, commit: &Commit) -> Result<bool> {
    let Some(upstream) = &update.state.branch.upstream else { return Ok(false) };
    // Unpushed rows must not be copied from the private store to the shared one.
    let store = MirrorStore { local_source: None, ..update.stores.mirror_store.clone() };
    let downloader = Downloader { store: &store, remote: &finder.connect(upstream)?.to_log() };
    let roots: Vec<_> = commit.list_trees().iter().filter_map(Tree::root_hash).collect();
    match downloader.download_chunks(&roots, &update.state.branch.pins).map_err(Into::into) {
        Err(error) if is_permanent(&error) => Ok(false),
        result => {
            result?;
            let pin = update.stores.put_pins(&roots)?;
            update.add_pins([pin]).map(|()| true)
        }
    }
}

/// The trees of a bulk `commit` share chunks with the rows that its author saw. Trees depend
/// only on their rows, so computing that state again restores those chunks.
fn rebuild_parent_state(
    finder: &SourceFinder,
    update: &mut Update,
    commit: &Commit,
    earlier_commits: &[Commit],
) -> Result<()> {
    let entries = commit.parents.iter().filter_map(|parent| match parent {
        Parent::Entry(entry) => Some(*entry),
        Parent::Commit(_) => None,
    });
    let entry = entries.max_by_key(|entry| entry.index).unwrap_or_default();
    let (state, head) = (&update.state.branch, update.get_head());
    let load_state = |entry, version, missing| {
        finder.load_state(state.upstream.as_ref(), entry, version, missing)
    };
    let compute_state = || -> Result<Vec<_>> {
        // Ancestors that have been pushed since are in the remote's entries after `entry`.
        let missing =
            MissingHistory { first_index: Some(entry.index + 1), ..MissingHistory::default() };
        let published = load_state(state.published, state.published_version, missing)?;
        let candidates = list_commits_after(update, &published.branch, entry.index)?;
        let ancestors = select_ancestors(commit, [&candidates[..], earlier_commits].concat());
        let factory = CommitFactory::new(finder.connections.get_options());
        let mut missing = MissingHistory::default();
        loop {
            let mirror = load_state(entry, head.get_version_at(entry.index), missing)?;
            match merge_selection(
                &factory,
                update,
                &mirror.branch,
                head,
                &ancestors,
                commit.schema_version,
            ) {
                Ok((branch, pins)) => {
                    update.stores.get_nodes().put_object(&branch, &[])?;
                    return Ok(pins.into_iter().chain([mirror.hash, published.hash]).collect());
                }
                Err(error) => error.record_missing_history(&mut missing)?,
            }
        }
    };
    match compute_state() {
        // The base may have those chunks too. If it does not, the merge reports them.
        Err(error) if is_permanent(&error) => Ok(()),
        pins => update.add_pins(pins?),
    }
}

fn list_commits_after(workspace: &Workspace, branch: &Branch, index: u64) -> Result<Vec<Commit>> {
    let mut commits = Vec::new();
    let (nodes, indexes) = (workspace.stores.get_nodes(), index + 1..=u64::MAX);
    for entry in branch.read_entries(nodes, indexes, Direction::Forward)? {
        commits.extend(entry?.commits.into_iter().map(|accepted| accepted.commit));
    }
    Ok(commits)
}

/// Returns the `candidates`, given ancestors first, that `commit` descends from.
fn select_ancestors(commit: &Commit, candidates: Vec<Commit>) -> Vec<Commit> {
    let mut ids: HashSet<_> = commit.parents.iter().map(Parent::get_id).collect();
    let mut ancestors = Vec::new();
    for candidate in candidates.into_iter().rev() {
        if ids.contains(&candidate.id()) {
            ids.extend(candidate.parents.iter().map(Parent::get_id));
            ancestors.push(candidate);
        }
    }
    ancestors.reverse();
    ancestors
}
