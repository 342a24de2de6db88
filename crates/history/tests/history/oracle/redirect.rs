//! Defines the references that late commits redirect to another row.

use std::collections::BTreeSet;

use super::consequence::VersionedRow;

use super::row::find_heads;
use super::schema::{RowName, list_references};

use super::{Commit, CommitSet, Oracle, WriteKind};

impl Oracle {
    /// Returns each newest write of a foreign key, with its commit, whose parent is a copy of other
    /// rows than for its author. The rows of `commits` must have no conflict up to `newest`.
    pub fn list_redirected_references(
        &self,
        commits: &CommitSet,
        newest: u32,
    ) -> BTreeSet<(VersionedRow, usize)> {
        let mut redirected = BTreeSet::new();
        for version in 2..=newest {
            let schema = &self.schemas[version as usize];
            for (name, writes) in self.collect_writes(commits, version) {
                for &parent in schema.keys() {
                    for (_, column, _) in
                        list_references(schema, parent).iter().filter(|it| it.0 == name.0)
                    {
                        for head in find_heads(writes.iter().filter(|it| it.is_writing(*column))) {
                            let Some(value) = head.write.cells.get(column) else { continue };
                            let parent = (parent, vec![value.clone()]);
                            if head.write.kind != WriteKind::Delete
                                && !self.is_same_row(
                                    head.commit,
                                    commits,
                                    version,
                                    [&parent, &parent],
                                )
                            {
                                redirected.insert(((version, name.clone()), head.commit.number));
                            }
                        }
                    }
                }
            }
        }
        redirected
    }

    /// Follows `row` of `version` back through the key changes of `commits`.
    fn find_first_key(&self, commits: &CommitSet, version: u32, row: &RowName) -> RowName {
        let (writes, mut row, mut seen) =
            (self.collect_writes(commits, version), row.clone(), commits);
        loop {
            let earlier = writes.get(&row).into_iter().flatten();
            let earlier = earlier.filter(|it| {
                it.write.kind != WriteKind::Update && seen.contains(&it.commit.number)
            });
            let mut heads = find_heads(earlier).into_iter();
            let Some((key, commit)) =
                heads.find_map(|it| Some((it.write.former_key.clone()?, it.commit)))
            else {
                return row;
            };
            (row.1, seen) = (key, &commit.ancestors);
        }
    }

    /// Returns whether `seen` of `version`, as `author` had it, is `current` among `commits`.
    fn is_same_row(
        &self,
        author: &Commit,
        commits: &CommitSet,
        version: u32,
        [seen, current]: [&RowName; 2],
    ) -> bool {
        let (seen, current) = (
            &self.find_first_key(&author.list_seen(), version, seen),
            &self.find_first_key(commits, version, current),
        );
        if version == 1 {
            return seen == current;
        }
        let (observed, state) =
            (self.compute_observed_base(author, version), self.compute_state(commits, version));
        let [seen_sources, sources] = [(&observed, seen), (&state, current)]
            .map(|(state, row)| state.base.sources.get(row).cloned().unwrap_or_default());
        if seen_sources.is_empty() || sources.is_empty() {
            return seen == current;
        }
        itertools::iproduct!(&seen_sources, &sources).any(|(seen, current)| {
            self.is_same_row(author, commits, version - 1, [&seen.row, &current.row])
        })
    }
}
