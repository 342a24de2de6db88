//! Keeps a resolution from deciding about rows that were separated because of that resolution.
//!
//! A choice can restore a row whose content key another row has taken. The commit that separates the two
//! then follows the resolving commit. A further choice joins the resolving commit, so it can neither amend
//! the separating commit nor address one of the rows: for it, both still have one key.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_history::{CommitContent, History, HistoryError, Resolution};

use crate::merging::stop::Stop;

impl Stop {
    /// Calls `extend` with `resolution`, the one of this stop. Fails and restores `resolution` if that
    /// amends a commit which follows the resolving one, or writes a row that such a commit moves.
    pub fn extend_resolution<T>(
        &self,
        history: &History,
        resolution: &mut Resolution,
        extend: impl FnOnce(&mut Resolution) -> Result<T, HistoryError>,
    ) -> Result<T, HistoryError> {
        let previous = self.has_later_separation().then(|| resolution.clone());
        let result = extend(resolution)?;
        if let Some(previous) = previous {
            let checked = self.check_separated_rows(history, &previous, resolution);
            checked.inspect_err(|_| *resolution = previous)?;
        }
        Ok(result)
    }

    /// Returns whether a separating commit follows the resolving commit.
    pub fn has_later_separation(&self) -> bool {
        self.resolving_commit.is_some_and(|id| self.commits.last().is_some_and(|it| it.id() != id))
    }

    /// Makes the check of [`Self::extend_resolution`] for the change from `previous` to `next`.
    pub fn check_separated_rows(
        &self,
        history: &History,
        previous: &Resolution,
        next: &Resolution,
    ) -> Result<(), HistoryError> {
        let contents = [previous, next].map(|it| it.to_commit_content(CommitContent::default()));
        let [old_writes, writes] = contents.each_ref().map(|content| {
            BTreeMap::from_iter(content.changesets.iter().flat_map(|changeset| {
                changeset.list_row_writes().map(|(row, write)| ((changeset.version, row), write))
            }))
        });
        let amended_ids = BTreeSet::from_iter(contents[1].amendments.iter().map(|it| it.target));
        let later =
            self.commits.iter().rev().take_while(|it| Some(it.id()) != self.resolving_commit);
        for commit in later {
            let is_amended = amended_ids.contains(&commit.id());
            let mut rows = commit.list_affected_changesets().flat_map(|changeset| {
                changeset.list_row_writes().map(|(row, _)| (changeset.version, row))
            });
            if let Some((version, row)) =
                rows.find(|row| is_amended || old_writes.get(row) != writes.get(row))
            {
                let schema = history.get_schema(&self.conflicted, version)?;
                let table = schema.require_table(row.table)?;
                return Err(HistoryError::RefusedChoice(format!(
                    "an earlier choice has given row {} of {} the content key of another row",
                    table.format_key(&row.key),
                    table.name
                )));
            }
        }
        Ok(())
    }
}
