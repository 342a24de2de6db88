//! The consequences that the commits of a merge accept.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::SchemaVersion;

use super::{ConsequenceCheck, VersionedRow};
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::merge::writes::WriteReader;
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{Entry, Result};

/// An acceptance does not cover a concurrent write, because its author did not know of that loss.
pub(super) struct Acceptances<'a> {
    check: ConsequenceCheck<'a>,
    reader: &'a TimelineReader<'a>,
    /// The accepting commits.
    stamps: Vec<Stamp>,
    /// For each row, the indexes in `stamps` of the commits that accept it.
    stamp_indexes: BTreeMap<&'a VersionedRow, Vec<usize>>,
}

impl<'a> Acceptances<'a> {
    pub fn new(
        check: ConsequenceCheck<'a>,
        reader: &'a TimelineReader<'a>,
        entry: &'a Entry,
    ) -> Self {
        let (mut stamps, mut stamp_indexes) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (position, accepted) in (entry.first_position..).zip(&entry.commits) {
            let rows = &accepted.commit.accepted_consequences;
            for row in rows {
                stamp_indexes.entry(row).or_default().push(stamps.len());
            }
            stamps.extend((!rows.is_empty()).then(|| accepted.get_stamp(position)));
        }
        Self { check, reader, stamps, stamp_indexes }
    }

    /// Returns whether `row` is accepted, and each write to it or to a copy of it is covered.
    pub fn covers_row(&self, row: &VersionedRow) -> Result<bool> {
        let Some(indexes) = self.stamp_indexes.get(row) else { return Ok(false) };
        #[cfg(debug_assertions)]
        if self.check.history.mutation == Some(crate::Mutation::AcceptConcurrentLoss) {
            return Ok(true);
        }
        let stamps = indexes.iter().map(|&index| &self.stamps[index]);
        let first_position = stamps.clone().map(|it| it.ancestors.get_prefix()).fold(0, u64::max);
        let is_covered =
            |write: &Stamp| stamps.clone().any(|it| it.includes(write) || write.includes(it));
        let ConsequenceCheck { history, after, .. } = self.check;
        let writes = WriteReader { history, branch: after, reader: self.reader };
        for (version, id) in self.list_copies(row)? {
            let schema = history.get_schema(after, version)?;
            let table = get_table(&schema, id.table)?;
            let (live, _) = writes.list_live(version, table, &id.key, first_position, |_| true)?;
            if !live.iter().all(|write| is_covered(&write.stamp)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether `row` has successors that enter the checked migration, and each is covered.
    /// A commit accepts those instead of `row` if the log had the write of `row` already.
    pub fn covers_successors(&self, row: &VersionedRow) -> Result<bool> {
        if self.stamps.is_empty() {
            return Ok(false);
        }
        #[cfg(debug_assertions)]
        if self.check.history.mutation == Some(crate::Mutation::AcceptAnyOlderRow)
            && row.0.0 + 1 < self.check.version.0
        {
            return Ok(true);
        }
        let mut successors = self.list_copies(row)?;
        successors.retain(|(version, _)| version.0 + 1 == self.check.version.0);
        for successor in &successors {
            if !self.covers_row(successor)? {
                return Ok(false);
            }
        }
        Ok(!successors.is_empty())
    }

    /// Returns `row`, its sources and its successors at the versions before the checked migration.
    fn list_copies(&self, row: &VersionedRow) -> Result<BTreeSet<VersionedRow>> {
        let ConsequenceCheck { after, version, .. } = self.check;
        let (mut tracer, mut copies) = (self.check.create_tracer(after), BTreeSet::new());
        let mut pending = Vec::from_iter((row.0 < version).then(|| row.clone()));
        while let Some(copy) = pending.pop() {
            if copy.0 > after.first_live_version.max(SchemaVersion(1)) {
                let sources =
                    LineageView::new(self.check.history, after).list_sources(copy.0, &copy.1)?;
                if tracer.is_in_base(&copy)? {
                    let previous = SchemaVersion(copy.0.0 - 1);
                    pending.extend(sources.into_iter().map(|source| (previous, source.row)));
                }
            }
            copies.insert(copy);
        }
        for later in (row.0.0 + 1..version.0).map(SchemaVersion) {
            tracer.version = later;
            let successors = tracer.trace_row(row)?.into_iter().flat_map(|it| it.outputs);
            copies.extend(successors.map(|id| (later, id)));
        }
        Ok(copies)
    }
}
