//! Copies the commits of an aborted schema version to the version before it.

use std::collections::{BTreeMap, HashSet};

use anabranch_history::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitContent, CommitId, CommitKind,
    Conflict, History, RowDelta, TableWrites, WriteKind,
};
use anabranch_table::{RowId, SchemaVersion};
use anabranch_tree::NodeStore;

use super::reassigned_keys::{ReassignedKeys, has_redirected_reference};
use crate::Result;
use crate::revisions::CommitRewriter;

/// A user's commit or uncommitted changes, after their stashed changes. It is copied whole
/// or not at all. An entry header is a group by itself.
pub(super) struct CommitGroup {
    pub commits: Vec<Commit>,
    pub is_skipped: bool,
    /// Whether a remote or another branch has one of its commits of the aborted version.
    is_shared: bool,
    /// Whether even its resolutions of older commits' conflicts are left out.
    is_dropped: bool,
    /// Whether its separating commits of the aborted version are left out, for the merge to redo.
    omits_separations: bool,
}

impl CommitGroup {
    pub fn new(commits: &[Commit], shared_ids: &HashSet<CommitId>, aborted: SchemaVersion) -> Self {
        let is_shared = commits.iter().any(|it| {
            it.schema_version >= aborted && !it.is_header() && shared_ids.contains(&it.id())
        });
        Self {
            commits: commits.to_vec(),
            is_skipped: is_shared,
            is_shared,
            is_dropped: false,
            omits_separations: false,
        }
    }

    /// Returns the ID of the user's commit, if it was made on the `aborted` version.
    pub fn find_aborted_commit(&self, aborted: SchemaVersion) -> Option<CommitId> {
        self.commits
            .last()
            .filter(|it| it.is_visible() && it.schema_version >= aborted)
            .map(Commit::id)
    }

    pub fn has_version(&self, version: SchemaVersion) -> bool {
        self.commits.iter().any(|commit| commit.schema_version == version)
    }

    /// Leaves the whole group out if it was made on the `aborted` version.
    pub fn drop_if_aborted(&mut self, aborted: SchemaVersion) {
        self.is_dropped = self.has_version(aborted);
        self.is_skipped |= self.is_dropped;
    }

    /// Returns those of `rows` that the group writes.
    pub fn select_written_rows(
        &self,
        history: &History,
        rows: &HashSet<&RowId>,
    ) -> Result<Vec<RowId>> {
        let (nodes, mut written) = (history.get_nodes(), Vec::new());
        for changeset in self.commits.iter().flat_map(|commit| &commit.changesets) {
            let listed = changeset.list_row_writes().map(|(row, _)| row);
            written.extend(listed.filter(|row| rows.contains(row)));
            for (table, writes) in &changeset.tables {
                let TableWrites::Bulk(write) = writes else { continue };
                for &row in rows.iter().filter(|row| row.table == *table) {
                    if write.before.get(nodes, &row.key)? != write.after.get(nodes, &row.key)? {
                        written.push(row.clone());
                    }
                }
            }
        }
        Ok(written)
    }

    /// Returns whether the group may overwrite a write of `earlier`. `branch` has both groups.
    pub fn overwrites(&self, history: &History, branch: &Branch, earlier: &Self) -> Result<bool> {
        let earlier_changesets = || earlier.commits.iter().flat_map(|commit| &commit.changesets);
        for changeset in self.commits.iter().flat_map(|commit| &commit.changesets) {
            let mut changeset = changeset.clone();
            changeset.remove_increments(&*history.get_schema(branch, changeset.version)?);
            for (table, writes) in &changeset.tables {
                let others = earlier_changesets().flat_map(|it| &it.tables);
                for (_, other) in others.filter(|(id, _)| id == table) {
                    if have_common_cell(history.get_nodes(), writes, other)? {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Copies less of the group if it writes one of `rows`. Returns whether that changed anything.
    fn skip_if_writing(&mut self, history: &History, rows: &HashSet<&RowId>) -> Result<bool> {
        let is_changed = !self.is_dropped && !self.select_written_rows(history, rows)?.is_empty();
        if is_changed {
            (self.is_dropped, self.is_skipped) = (self.is_skipped, true);
        }
        Ok(is_changed)
    }
}

/// Returns whether two sets of writes to one table may write the same cell.
fn have_common_cell(nodes: &NodeStore, left: &TableWrites, right: &TableWrites) -> Result<bool> {
    match (left, right) {
        (TableWrites::Bulk(_), TableWrites::Bulk(_)) => Ok(true),
        (TableWrites::Bulk(bulk), TableWrites::Rows(writes))
        | (TableWrites::Rows(writes), TableWrites::Bulk(bulk)) => {
            for write in writes {
                if bulk.before.get(nodes, &write.key)? != bulk.after.get(nodes, &write.key)? {
                    return Ok(true);
                }
            }
            Ok(false)
        }
        (TableWrites::Rows(left), TableWrites::Rows(right)) => Ok(left.iter().any(|write| {
            let index = right.binary_search_by(|other| other.key.cmp(&write.key));
            index.is_ok_and(|index| match (&write.delta, &right[index].delta) {
                (RowDelta::Update(cells), RowDelta::Update(others)) => {
                    cells.iter().any(|cell| others.iter().any(|other| other.column == cell.column))
                }
                _ => true,
            })
        })),
    }
}

/// Skips the commits of the `aborted` version that write a row of `conflicts`. Returns whether there
/// were any.
pub(super) fn skip_conflicting_groups(
    history: &History,
    groups: &mut [CommitGroup],
    conflicts: &[Conflict],
    aborted: SchemaVersion,
) -> Result<bool> {
    let rows: HashSet<_> = conflicts.iter().flat_map(|conflict| &conflict.rows).collect();
    // Rows that had one key at different versions now have it at the same version.
    let is_cause = |commit: &Commit| {
        commit.schema_version == aborted
            && commit.moves_rows()
            && commit
                .list_affected_changesets()
                .flat_map(Changeset::list_row_writes)
                .any(|(row, _)| rows.contains(&row))
    };
    if groups.iter().any(|it| !it.omits_separations && it.commits.iter().any(is_cause)) {
        groups.iter_mut().for_each(|group| group.omits_separations = true);
        return Ok(true);
    }
    let mut is_changed = false;
    for group in groups.iter_mut().filter(|group| group.has_version(aborted)) {
        is_changed |= group.skip_if_writing(history, &rows)?;
    }
    Ok(is_changed)
}

/// Copies groups, which are given to it ancestors first.
pub(super) struct Replay<'a> {
    history: &'a History,
    /// Makes the copies differ from those of an earlier abort.
    nonce: u64,
    rewriter: CommitRewriter,
    /// Those of the groups that are skipped so far.
    reassigned_keys: ReassignedKeys,
    /// The commits of those groups.
    skipped_ids: HashSet<CommitId>,
    /// The commits for the older version so far: the copies, and those that need no change.
    pub commits: Vec<Commit>,
    /// The retractions of the original writes that have a copy.
    pub retractions: Vec<Amendment>,
}

impl<'a> Replay<'a> {
    pub fn new(history: &'a History, nonce: u64) -> Self {
        let (rewriter, reassigned_keys, skipped_ids, commits, retractions) = Default::default();
        Self { history, nonce, rewriter, reassigned_keys, skipped_ids, commits, retractions }
    }

    /// Adds `group`, or marks it as skipped. `branch` has it, and its newest version is aborted.
    pub fn add_group(&mut self, branch: &Branch, group: &mut CommitGroup) -> Result<()> {
        if group.commits.iter().any(|it| self.depends_on_skipped_write(it, branch.get_version())) {
            group.drop_if_aborted(branch.get_version());
        }
        group.is_skipped |=
            self.reassigned_keys.is_used_by(self.history, branch, &group.commits)?;
        group.is_skipped =
            group.is_skipped || has_redirected_reference(self.history, branch, &group.commits)?;
        let mut converted = Vec::new();
        for commit in group.commits.iter().take_while(|_| !group.is_skipped) {
            let is_replayed = |id| self.rewriter.has_copy(id);
            let content = self.history.include_newer_writes(branch, commit, is_replayed)?;
            let changesets = self.convert_changesets(branch, &content.changesets)?;
            converted.push(changesets.map(|changesets| CommitContent { changesets, ..content }));
        }
        match converted.into_iter().collect::<Option<Vec<_>>>().filter(|_| !group.is_skipped) {
            Some(converted) => {
                let mut commits = group.commits.iter().zip(converted);
                commits.try_for_each(|(commit, content)| {
                    if group.omits_separations
                        && commit.schema_version == branch.get_version()
                        && commit.moves_rows()
                    {
                        self.omit_separation(commit);
                        return Ok(());
                    }
                    self.copy_commit(branch, commit, &content)
                })
            }
            None => {
                group.is_skipped = true;
                self.skipped_ids.extend(group.commits.iter().map(Commit::id));
                self.reassigned_keys.add_commits(self.history, branch, &group.commits)?;
                group.commits.iter().try_for_each(|it| self.skip_commit(branch, it, group))
            }
        }
    }

    /// Returns whether `commit` has resolved a conflict automatically because of a skipped write at the
    /// `aborted` version. Its provisional rows are no user's choice, so the conflict must return.
    fn depends_on_skipped_write(&self, commit: &Commit, aborted: SchemaVersion) -> bool {
        let mut writes = commit.changesets.iter().flat_map(Changeset::list_row_writes);
        commit.amendments.iter().any(|it| {
            it.kind == AmendmentKind::Confirm
                && it.writes.version == aborted
                && self.skipped_ids.contains(&it.target)
        }) && writes.any(|(_, write)| write.kind == WriteKind::Provisional)
    }

    fn convert_changeset(
        &self,
        branch: &Branch,
        changeset: &Changeset,
    ) -> Result<Option<Changeset>> {
        match changeset.version < branch.get_version() {
            true => Ok(Some(changeset.clone())),
            false => Ok(self.history.downgrade_changeset(branch, changeset)?),
        }
    }

    fn convert_changesets(
        &self,
        branch: &Branch,
        changesets: &[Changeset],
    ) -> Result<Option<Vec<Changeset>>> {
        let mut converted = Vec::<Changeset>::new();
        for changeset in changesets {
            let Some(changeset) = self.convert_changeset(branch, changeset)? else {
                return Ok(None);
            };
            // Only a resolution writes to both versions.
            let joined = match converted.pop_if(|last| last.version == changeset.version) {
                Some(older) => self.history.join_changesets(branch, &older, &changeset)?,
                None => changeset,
            };
            converted.push(joined);
        }
        Ok(Some(converted))
    }

    /// Returns the content of a copy. `converted` is that of its original, with the copy's changesets.
    fn describe_copy(&self, branch: &Branch, converted: &CommitContent) -> Result<CommitContent> {
        let mut content = self.rewriter.relink_commit(converted);
        for amendment in std::mem::take(&mut content.amendments) {
            let writes = self.convert_changeset(branch, &amendment.writes)?;
            content.amendments.extend(writes.map(|writes| Amendment { writes, ..amendment }));
        }
        content.accepted_consequences.retain(|(version, _)| *version < branch.get_version());
        let schema_version = SchemaVersion(branch.get_version().0 - 1);
        let chain_hash = branch.get_version_info(schema_version).unwrap_or_default().chain_hash;
        let nonce = content.nonce ^ self.nonce;
        Ok(CommitContent { schema_version, chain_hash, nonce, ..content })
    }

    fn copy_commit(
        &mut self,
        branch: &Branch,
        commit: &Commit,
        converted: &CommitContent,
    ) -> Result<()> {
        let is_header = !commit.is_visible() && commit.kind != CommitKind::Stashed;
        if is_header || commit.schema_version < branch.get_version() {
            let parents = self.rewriter.relink_commit(commit).parents;
            if parents == commit.parents && commit.schema_version < branch.get_version() {
                self.commits.push(commit.clone());
                return Ok(());
            } else if parents == commit.parents && commit.is_header() {
                // Pushed commits descend from it. Its version is no part of its ID.
                let schema_version = SchemaVersion(branch.get_version().0 - 1);
                let content = CommitContent { schema_version, ..CommitContent::clone(commit) };
                self.commits.push(Commit::new(content));
                return Ok(());
            } else if is_header {
                self.rewriter.remove_commit(commit, parents);
                return Ok(());
            }
        }
        let mut content = self.describe_copy(branch, converted)?;
        // The copy of a row must not outlive its skipped insert.
        if commit.moves_rows() && content.amendments.len() < commit.amendments.len() {
            self.omit_separation(commit);
            return Ok(());
        }
        // The copy of an exact copy is exact too, although its writes are to another version.
        let [old_digest, new_digest] =
            [&**commit, &content].map(|it| Some(it.compute_writes_digest()));
        for original in
            content.replaced_commits.iter_mut().filter(|it| it.writes_digest == old_digest)
        {
            original.writes_digest = new_digest;
        }
        self.commits.push(self.rewriter.replace_commit(commit.id(), content));
        self.retract_originals(commit, &commit.changesets);
        Ok(())
    }

    /// The commits that stay may need the amendments and the resolving writes of a skipped one.
    fn skip_commit(&mut self, branch: &Branch, commit: &Commit, group: &CommitGroup) -> Result<()> {
        if commit.moves_rows() {
            self.omit_separation(commit);
            return Ok(());
        }
        let is_kept = |changeset: &&Changeset| {
            !group.is_dropped
                && changeset.version < branch.get_version()
                && changeset.tables.iter().all(|(_, writes)| matches!(writes, TableWrites::Rows(_)))
                && changeset.list_row_writes().any(|(_, write)| write.kind.is_resolution())
        };
        let changesets: Vec<_> = commit.changesets.iter().filter(is_kept).cloned().collect();
        // The original can be merged without its retraction. Equal values count once, unlike
        // increments, and a resolution is copied whole or not at all.
        let mut has_increments = false;
        for changeset in changesets.iter().filter(|_| group.is_shared) {
            let mut values = changeset.clone();
            values.remove_increments(&*self.history.get_schema(branch, changeset.version)?);
            has_increments |= values != *changeset;
        }
        let content = self
            .describe_copy(branch, &CommitContent { changesets, ..CommitContent::clone(commit) })?;
        if has_increments
            || !commit.is_visible()
            || content.list_affected_changesets().next().is_none()
        {
            self.rewriter.remove_commit(commit, content.parents);
            return Ok(());
        }
        let copy = Commit::new(content);
        self.retract_originals(commit, &copy.changesets);
        self.rewriter.remove_commit(commit, vec![copy.to_parent()]);
        self.commits.push(copy);
        Ok(())
    }

    /// Leaves out a whole separating commit. Its retractions alone would remove the moved rows.
    fn omit_separation(&mut self, commit: &Commit) {
        let parents = self.rewriter.relink_commit(commit).parents;
        self.rewriter.remove_commit(commit, parents);
        // The kept branch must not have a replayed row and also the copy of its original.
        for changeset in &commit.changesets {
            let mut relinked = [changeset.clone()];
            self.rewriter.relink_copies(&mut relinked);
            let pairs = changeset.list_row_writes().zip(relinked[0].list_row_writes());
            let replayed: BTreeMap<_, _> = pairs
                .filter(|(old, new)| old.1.kind != new.1.kind)
                .map(|((row, write), _)| (row, write.clone()))
                .collect();
            if !replayed.is_empty() {
                self.retract_originals(
                    commit,
                    &[Changeset::from_rows(changeset.version, &replayed)],
                );
            }
        }
    }

    fn retract_originals(&mut self, commit: &Commit, changesets: &[Changeset]) {
        let retract = |writes| Amendment::new(commit.id(), AmendmentKind::Retract, writes);
        self.retractions.extend(changesets.iter().map(retract));
    }
}
