//! Merges the sorted runs of a stream within one key range, with a tournament tree.

use super::BulkContext;
use super::directory::SpillDirectory;
use super::segment::Segment;
use super::sort_buffer::{RecordSpan, get_key_window};
use crate::error::Result;
use crate::tree::KeyRange;

/// Returns the directory that holds a segment's file.
type FindDirectory<'a> = dyn Fn(&Segment) -> &'a SpillDirectory + 'a;

/// Reads one run: a chain of segments with ascending, disjoint keys.
struct RunReader<'a> {
    /// The segments that have unread blocks in the range, in reverse order, with those blocks.
    pending: Vec<(&'a Segment, std::ops::Range<usize>)>,
    /// Decompressed blocks.
    records: Vec<u8>,
    /// The current record, or `None` at the end of the run.
    span: Option<RecordSpan>,
}

impl RunReader<'_> {
    #[inline]
    fn get_record(&self) -> Option<(&[u8], &[u8])> {
        self.span.map(|span| span.get_record(&self.records))
    }
}

/// A run in the tournament, with a window of its current key that decides most comparisons.
#[derive(Clone, Copy)]
struct Contender {
    window: u128,
    run_index: usize,
}

/// The records of one key range of a stream, in ascending order of key, then of value.
pub struct SortedRecords<'a> {
    context: &'a BulkContext,
    find_directory: &'a FindDirectory<'a>,
    segments: &'a [Vec<Segment>],
    range: &'a KeyRange,
    /// The length of the prefix that all keys in the range share.
    window_offset: usize,
    /// The decompressed bytes that one run may buffer.
    read_size: usize,
    read_buffer: Vec<u8>,
    runs: Vec<RunReader<'a>>,
    /// Element 0 is the winner. Element `i` is the loser of the match between `2i` and `2i + 1`,
    /// where run `r` is at `runs.len() + r`.
    tournament: Vec<Contender>,
    /// Whether the winner's record has been returned.
    is_consumed: bool,
}

impl<'a> SortedRecords<'a> {
    pub(super) fn open(
        context: &'a BulkContext,
        find_directory: &'a FindDirectory<'a>,
        segments: &'a [Vec<Segment>],
        range: &'a KeyRange,
    ) -> Result<Self> {
        let create_reader = |run: &'a Vec<Segment>| {
            let blocks = run.iter().rev().map(|segment| (segment, segment.find_blocks(range)));
            let pending: Vec<_> = blocks.filter(|(_, blocks)| !blocks.is_empty()).collect();
            (!pending.is_empty()).then_some(RunReader { pending, records: Vec::new(), span: None })
        };
        let runs: Vec<_> = segments.iter().filter_map(create_reader).collect();
        let window_offset = match (&range.start, &range.end) {
            (Some(start), Some(end)) => start.iter().zip(end).take_while(|(a, b)| a == b).count(),
            _ => 0,
        };
        let read_size = context.get_merge_memory() / runs.len().max(1);
        let (read_buffer, tournament, is_consumed) = (Vec::new(), Vec::new(), false);
        let mut records = Self {
            context,
            find_directory,
            segments,
            range,
            window_offset,
            read_size,
            read_buffer,
            runs,
            tournament,
            is_consumed,
        };
        records.start_tournament()?;
        Ok(records)
    }

    /// Returns a second reader of the same records, from their start. It has buffers of its own.
    pub fn reopen(&self) -> Result<Self> {
        Self::open(self.context, self.find_directory, self.segments, self.range)
    }

    /// Returns the key range of these records.
    pub fn range(&self) -> &KeyRange {
        self.range
    }

    /// Returns the next key and value.
    #[expect(clippy::should_implement_trait, reason = "the item borrows from the reader")]
    #[inline]
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.skip_consumed()?;
        self.is_consumed = true;
        Ok(self.get_winner())
    }

    /// Returns what [`SortedRecords::next`] would return, without consuming it.
    #[inline]
    pub fn peek(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.skip_consumed()?;
        Ok(self.get_winner())
    }

    #[inline]
    fn get_winner(&self) -> Option<(&[u8], &[u8])> {
        let record = self.runs[self.tournament.first()?.run_index].get_record();
        record.filter(|(key, _)| self.range.end.as_deref().is_none_or(|end| *key < end))
    }

    /// Moves a run to its next record.
    #[inline]
    fn advance_run(&mut self, run_index: usize) -> Result<Contender> {
        let run = &mut self.runs[run_index];
        run.span = run.span.and_then(|span| RecordSpan::parse(&run.records, span.end));
        if run.span.is_none() {
            self.refill_run(run_index)?;
        }
        // A key past the range may lack the shared prefix, so its window would not be comparable.
        let key = self.runs[run_index].get_record().map(|(key, _)| key);
        let prefix = &self.range.start.as_deref().unwrap_or_default()[..self.window_offset];
        let window = key
            .filter(|key| prefix.is_empty() || key.starts_with(prefix))
            .map_or(u128::MAX, |key| u128::from_be_bytes(get_key_window(key, prefix.len())));
        Ok(Contender { window, run_index })
    }

    fn refill_run(&mut self, run_index: usize) -> Result<()> {
        self.context.check_cancellation()?;
        let run = &mut self.runs[run_index];
        let Some((segment, blocks)) = run.pending.last_mut() else { return Ok(()) };
        blocks.start = segment.read_blocks(
            (self.find_directory)(segment),
            blocks.clone(),
            self.read_size,
            &mut self.read_buffer,
            &mut run.records,
        )?;
        if blocks.start == blocks.end {
            run.pending.pop();
        }
        run.span = RecordSpan::parse(&run.records, 0);
        Ok(())
    }

    #[inline]
    fn is_before(&self, left: Contender, right: Contender) -> bool {
        if left.window != right.window {
            return left.window < right.window;
        }
        match (self.runs[left.run_index].get_record(), self.runs[right.run_index].get_record()) {
            (Some(left), Some(right)) => left < right,
            (left, _) => left.is_some(),
        }
    }

    fn start_tournament(&mut self) -> Result<()> {
        let (run_count, start) = (self.runs.len(), self.range.start.as_deref().unwrap_or_default());
        let mut winners = vec![Contender { window: 0, run_index: 0 }; run_count];
        self.tournament = winners.clone();
        for run_index in 0..run_count {
            let mut contender = self.advance_run(run_index)?;
            while self.runs[run_index].get_record().is_some_and(|(key, _)| key < start) {
                contender = self.advance_run(run_index)?;
            }
            winners.push(contender);
        }
        for index in (1..run_count).rev() {
            let (left, right) = (winners[2 * index], winners[2 * index + 1]);
            (winners[index], self.tournament[index]) =
                if self.is_before(right, left) { (right, left) } else { (left, right) };
        }
        if run_count > 0 {
            self.tournament[0] = winners[1];
        }
        Ok(())
    }

    #[inline]
    fn skip_consumed(&mut self) -> Result<()> {
        let Some(consumed) = self.tournament.first().filter(|_| self.is_consumed) else {
            return Ok(());
        };
        let mut winner = self.advance_run(consumed.run_index)?;
        let mut index = (self.runs.len() + winner.run_index) / 2;
        while index > 0 {
            let opponent = self.tournament[index];
            let is_beaten = self.is_before(opponent, winner);
            self.tournament[index] = if is_beaten { winner } else { opponent };
            winner = if is_beaten { opponent } else { winner };
            index /= 2;
        }
        self.tournament[0] = winner;
        self.is_consumed = false;
        Ok(())
    }
}
