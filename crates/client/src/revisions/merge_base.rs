//! The commits that two revisions share.

use std::collections::HashSet;

use anabranch_history::{Entry, EntryReference};

use super::ReadView;
use super::checkout::Checkout;
use super::entries::EntryReader;
use super::selection::Selection;
use crate::Result;

/// Returns the state with the commits of `right` that `left` has too.
pub(super) fn check_out_merge_base(
    view: &ReadView,
    left: &Checkout,
    right: &Checkout,
) -> Result<Checkout> {
    let read_entries = |checkout: &Checkout| {
        EntryReader::new(&view.connections, &view.workspace, &checkout.branch, &checkout.state)
    };
    let get_previous =
        |entry: Option<Entry>| entry.map_or(EntryReference::default(), |it| it.previous);
    let (mut left_entries, mut right_entries) = (read_entries(left)?, read_entries(right)?);
    let (mut left_entry, mut common) = (left.branch.get_tip(), right.branch.get_tip());
    // A merge copies an entry as a header, which has the ID of that entry.
    let mut left_ids = HashSet::new();
    while left_entry != common {
        if left_entry.index >= common.index {
            let entry = left_entries.next().transpose()?;
            left_ids.extend(entry.iter().flat_map(|it| &it.commits).map(|it| it.commit.id()));
            left_ids.insert(left_entry.id);
            left_entry = get_previous(entry);
        } else {
            common = get_previous(right_entries.next().transpose()?);
        }
    }
    let mut selection = Selection { entry: right.branch.get_tip(), ..Selection::default() };
    let mut entries = read_entries(right)?;
    while selection.entry != common
        && !left_ids.contains(&selection.entry.id)
        && let Some(entry) = entries.next().transpose()?
    {
        selection.prepend(&entry, |_, accepted| left_ids.contains(&accepted.commit.id()));
    }
    let versions = selection.commits.iter().map(|(_, commit)| commit.get_required_version());
    selection.version = versions.fold(right.branch.get_version_at(selection.entry.index), Ord::max);
    view.get_revision_reader().build_selection(right, selection)
}
