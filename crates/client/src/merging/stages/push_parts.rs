//! Distributes a resolution over a series of commits that is too long for one push.
//!
//! The remote merges each batch of a push by itself, so it would refuse a batch whose conflicts only
//! the last commit resolves. Each batch is therefore followed by a part that makes the amendments of
//! the resolution which concern it. If writes resolve a conflict, the batch's conflicting writes are
//! retracted until the last commit restores them. The parts are not listed in the log.

use std::collections::HashSet;

use anabranch_history::resolve::ResolveOptions;
use anabranch_history::{
    Amendment, AmendmentKind, Branch, Commit, CommitContent, CommitKind, LogTimeline, MergeOutcome,
    MergeRequest, Side,
};

use crate::Result;
use crate::merging::draft::{Draft, DraftMerge};
use crate::pending::count_batch_commits;

/// Returns the incoming commits of `merge` with a part after each batch, then the parts of `draft`, and
/// last the stage's own commit. Returns `None` if the incoming commits are one batch.
pub(super) fn distribute_resolution(
    merge: &DraftMerge,
    draft: &Draft,
) -> Result<Option<Vec<Commit>>> {
    let mut rest = merge.request.commits;
    if count_batch_commits(rest) == rest.len() {
        return Ok(None);
    }
    let header = CommitContent {
        kind: CommitKind::Stashed,
        message: Commit::RESOLUTION_PART_MESSAGE.to_owned(),
        ..merge.header.clone()
    };
    let mut own_content = draft.resolution.to_commit_content(merge.header.clone());
    let mut undelivered = Vec::from_iter(draft.parts.iter().map(|it| CommitContent::clone(it)));
    undelivered.push(own_content.clone());
    let mut later_ids: HashSet<_> = rest.iter().chain(&draft.parts).map(Commit::id).collect();
    let mut remote = (!draft.parts.is_empty()).then(|| merge.start.clone());
    let (mut commits, mut parts, mut restorations) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        let batch = rest.split_off(..count_batch_commits(rest)).unwrap_or_default();
        if rest.is_empty() {
            commits.extend_from_slice(batch);
            break;
        }
        batch.iter().for_each(|commit| _ = later_ids.remove(&commit.id()));
        let first_index = commits.len();
        commits.extend_from_slice(batch);
        let create_part = |commits: &[Commit], content| {
            let request = MergeRequest { commits, ..merge.request };
            DraftMerge { request, ..*merge }.create_commit(&[], content)
        };
        for content in &mut undelivered {
            let is_due = |amendment: &mut Amendment| !later_ids.contains(&amendment.target);
            let amendments = Vec::from_iter(content.amendments.extract_if(.., is_due));
            let accepted_consequences = content.accepted_consequences.clone();
            if !amendments.is_empty() || !accepted_consequences.is_empty() {
                let part = CommitContent { amendments, accepted_consequences, ..header.clone() };
                let part = create_part(&commits, part)?;
                parts.push(commits.push_mut(part).clone());
            }
        }
        if let Some(remote) = &mut remote {
            let empty_part: Commit = create_part(&commits, header.clone())?;
            let header = CommitContent::clone(&empty_part);
            if let Some(part) = merge_batch(merge, remote, &commits[first_index..], header)? {
                restorations.extend(part.amendments.iter().filter_map(invert_amendment));
                parts.push(commits.push_mut(part).clone());
            }
        }
    }
    // A renumbering keeps its retraction, and a sealed part is concurrent with the parts above.
    if own_content.changesets.is_empty() && draft.parts.is_empty() {
        own_content.amendments = undelivered.swap_remove(0).amendments;
    }
    replace_amendments(&mut own_content.amendments, restorations);
    parts.extend_from_slice(&draft.parts);
    let own_commit = merge.create_commit(&parts, own_content)?;
    commits.extend(draft.parts.iter().cloned().chain([own_commit]));
    Ok(Some(commits))
}

/// Merges `batch` into `remote`, and returns the commit with `header` that retracts its conflicting writes.
fn merge_batch(
    merge: &DraftMerge,
    remote: &mut Branch,
    batch: &[Commit],
    header: CommitContent,
) -> Result<Option<Commit>> {
    let versions = remote.get_version().0 + 1..=header.schema_version.0;
    let upgrades = merge.request.upgrades.iter().filter(|it| versions.contains(&it.file.version.0));
    let upgrades = &Vec::from_iter(upgrades.cloned());
    let request = MergeRequest { commits: batch, upgrades, ..merge.request };
    let options = ResolveOptions {
        header: &header,
        incoming_side: Side::Ours,
        incoming_branch: None,
        is_unattended: false,
    };
    let timeline = LogTimeline::for_commits(merge.history, merge.head, batch);
    let resolved = merge
        .history
        .resolve_conflicts(remote, &timeline, request, &options, |_| Some(Side::Theirs))?;
    if let MergeOutcome::Merged(merged) = resolved.outcome {
        *remote = merged.branch;
    }
    Ok(resolved.commit)
}

/// Returns the amendment that gives the writes of `amendment` their earlier status.
fn invert_amendment(amendment: &Amendment) -> Option<Amendment> {
    let kind = match amendment.kind {
        AmendmentKind::Retract => AmendmentKind::Restore,
        AmendmentKind::Restore => AmendmentKind::Retract,
        AmendmentKind::Confirm => return None,
    };
    Some(Amendment { kind, ..amendment.clone() })
}

/// Adds `restorations` to `amendments`, and removes the confirmations of their commits, which the
/// earlier parts have made. A commit amends a write only once.
fn replace_amendments(amendments: &mut Vec<Amendment>, restorations: Vec<Amendment>) {
    let targets: HashSet<_> = restorations.iter().map(|amendment| amendment.target).collect();
    amendments.retain(|it| it.kind != AmendmentKind::Confirm || !targets.contains(&it.target));
    amendments.extend(restorations);
}
