//! Lets a lookup skip the commits that were copied from another log.
//!
//! A commit of that log has seen nothing that this log accepted by itself since the fork, so its
//! merge looks back to the fork. Nearly everything on the way is an earlier copy, which it has seen.
//! Reading those would make each batch of a push, and each repeated merge, slower than the last.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Layer, RecordBlock, list_commit_records, list_effect_records};
use crate::stamp::Stamp;
use crate::{Ancestors, Commit, CommitKind, Entry};

/// An entry with fewer copied commits is cheap enough to read whole.
const MIN_OMITTED_COUNT: usize = 4;

/// Returns each maximal range of positions in `entry` whose commits have one source, with that source.
pub(super) fn list_copied_ranges(entry: &Entry) -> impl Iterator<Item = (u64, Range<u64>)> {
    let mut end = entry.first_position;
    let groups =
        entry.commits.chunk_by(|a, b| a.relative_sequence.source == b.relative_sequence.source);
    groups.filter_map(move |group| {
        let start = end;
        end += group.len() as u64;
        Some((group[0].relative_sequence.source?, start..end))
    })
}

/// The sorted ranges of positions that each source has in an end of the log.
pub(super) struct CopiedRanges {
    pub first_position: u64,
    by_source: BTreeMap<u64, Arc<Vec<Range<u64>>>>,
}

impl CopiedRanges {
    /// `ranges` are those that start at `first_position` or later, in order.
    pub fn new(first_position: u64, ranges: Vec<(u64, Range<u64>)>) -> Self {
        let mut by_source = BTreeMap::<_, Arc<Vec<Range<u64>>>>::new();
        for (source, range) in ranges {
            let joined = Arc::make_mut(by_source.entry(source).or_default());
            let start =
                joined.pop_if(|last| last.end == range.start).map_or(range.start, |it| it.start);
            joined.push(start..range.end);
        }
        Self { first_position, by_source }
    }

    /// Returns copies that each of `sets` contains. Their source is one that `oldest` names.
    pub fn find_common<'a>(
        &self,
        oldest: &Ancestors,
        sets: impl Iterator<Item = &'a Ancestors>,
    ) -> Option<SkippedCopies> {
        let sources =
            oldest.list_sequences().filter_map(|(id, _)| self.by_source.get_key_value(&id));
        let (&source, ranges) = sources.max_by_key(|(_, ranges)| ranges.last().map(|it| it.end))?;
        let get_end = |set: &Ancestors| {
            set.find_last_position(source).map_or(set.get_prefix(), |last| last + 1)
        };
        let end_position = sets.map(get_end).min()?;
        Some(SkippedCopies::Source { source, end_position, ranges: Arc::clone(ranges) })
    }
}

/// The copied commits whose records a lookup does not need. A timeline may still return them.
pub(crate) enum SkippedCopies {
    None,
    /// The commits of `source` below `end_position`. `ranges` has only positions of that source.
    Source {
        source: u64,
        end_position: u64,
        ranges: Arc<Vec<Range<u64>>>,
    },
    /// The subject has no record that an [`Excerpt`] omits.
    All,
}

impl SkippedCopies {
    /// Returns the position below which the commits of `source` are skipped.
    pub(super) fn get_end_position(&self, source: u64) -> u64 {
        match self {
            Self::Source { source: skipped, end_position, .. } if *skipped == source => {
                *end_position
            }
            Self::All => u64::MAX,
            _ => 0,
        }
    }

    /// If `position` is skipped, returns the end of the skipped range that it is in.
    pub(super) fn find_range_end(&self, position: u64) -> Option<u64> {
        let Self::Source { end_position, ranges, .. } = self else { return None };
        let range = ranges.get(ranges.partition_point(|range| range.end <= position))?;
        (range.start..*end_position).contains(&position).then(|| range.end.min(*end_position))
    }
}

/// The records of an entry, without those of the commits that it copied from `source`. The log
/// stores it beside an entry that mostly consists of such commits.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpt {
    pub positions: Range<u64>,
    pub source: u64,
    /// The key and the value of each record.
    pub records: Vec<(Bytes, Bytes)>,
}

impl Excerpt {
    /// Returns the excerpt of `entry`, if it needs one.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let (source, _) =
            list_copied_ranges(entry).max_by_key(|(_, range)| range.end - range.start)?;
        let kept: Vec<_> =
            entry.list_stamped_commits().filter(|it| !is_omitted(source, it)).collect();
        // Only the whole entry tells whether its trees are present.
        if entry.commits.len() - kept.len() < MIN_OMITTED_COUNT.max(kept.len())
            || kept.iter().any(|(_, commit)| !commit.list_trees().is_empty())
        {
            return None;
        }
        let mut records = RecordBlock::default();
        kept.iter().for_each(|(stamp, commit)| list_commit_records(stamp, commit, &mut records));
        list_effect_records(entry, &mut records);
        let positions = entry.first_position..entry.get_end_position();
        let mut records: Vec<_> = Layer::new(records, positions.end).list_records().collect();
        records.sort();
        Some(Self { positions, source, records })
    }

    /// Appends the records that the excerpt of `entry` omits.
    pub(super) fn list_omitted_records(entry: &Entry, source: u64, records: &mut RecordBlock) {
        for (stamp, commit) in entry.list_stamped_commits().filter(|it| is_omitted(source, it)) {
            list_commit_records(&stamp, commit, records);
        }
    }
}

fn is_omitted(source: u64, (stamp, commit): &(Stamp, &Commit)) -> bool {
    stamp.sequence.source == Some(source) && !matches!(commit.kind, CommitKind::Graft { .. })
}
