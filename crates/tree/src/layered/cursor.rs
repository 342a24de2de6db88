//! Iteration over a key range of a layered tree in either direction.
//!
//! The cursor counts how many entries of the canonical tree's leaf precede the next edit, and then
//! returns those without comparing keys.

use std::ops::Bound;

use bytes::Bytes;

use super::LayeredTree;
use super::block::Entry;
use super::merge::MergedDeltas;
use crate::cursor::{Cursor, Direction};
use crate::error::Result;
use crate::node_store::NodeStore;
use crate::tree::KeyRange;

/// The entries of a key range of a [`LayeredTree`]. Its methods are those of [`Cursor`].
pub struct LayeredCursor {
    canonical: Cursor,
    /// How many of the next entries are those of `canonical`.
    run_length: u64,
    /// Absent if the tree has no deltas.
    overlay: Option<Box<Overlay>>,
}

struct Overlay {
    tree: LayeredTree,
    /// Loaded by the first read.
    edits: Option<MergedDeltas>,
    state: State,
    /// Owns the current entry if it is from a delta.
    entry: Option<Entry>,
}

#[derive(PartialEq)]
enum State {
    NeedsSeek,
    Reading,
    Failed,
}

/// The origin of a cursor's next entry.
enum Layer<'a> {
    Canonical(&'a mut Cursor),
    Delta(Option<&'a Entry>),
}

impl LayeredTree {
    /// Returns a cursor over the entries between `start` and `end`. Nothing is read until its
    /// first [`LayeredCursor::next`].
    pub fn range(
        &self,
        nodes: &NodeStore,
        start: Bound<&[u8]>,
        end: Bound<&[u8]>,
        direction: Direction,
    ) -> LayeredCursor {
        let overlay = self.deltas.is_some().then(|| {
            Box::new(Overlay {
                tree: self.clone(),
                edits: None,
                state: State::NeedsSeek,
                entry: None,
            })
        });
        let canonical = self.canonical.range(nodes, start, end, direction);
        LayeredCursor { canonical, run_length: 0, overlay }
    }

    /// Returns a forward cursor over all entries.
    pub fn scan(&self, nodes: &NodeStore) -> LayeredCursor {
        self.scan_range(nodes, &KeyRange::default())
    }

    /// Returns a forward cursor over the entries in `range`.
    pub fn scan_range(&self, nodes: &NodeStore, range: &KeyRange) -> LayeredCursor {
        self.range(nodes, range.start_bound(), range.end_bound(), Direction::Forward)
    }
}

impl LayeredCursor {
    /// See [`Cursor::seek`].
    pub fn seek(&mut self, start: Bound<&[u8]>, end: Bound<&[u8]>, direction: Direction) {
        self.canonical.seek(start, end, direction);
        if let Some(overlay) = &mut self.overlay {
            (overlay.state, self.run_length) = (State::NeedsSeek, 0);
        }
    }

    /// See [`Cursor::stop_caching`].
    pub fn stop_caching(&mut self) {
        self.canonical.stop_caching();
    }

    /// See [`Cursor::next`].
    #[expect(clippy::should_implement_trait, reason = "the item borrows from the cursor")]
    #[inline]
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        match self.advance()? {
            Layer::Canonical(cursor) => cursor.next(),
            Layer::Delta(entry) => Ok(entry.and_then(|it| Some((it.key(), it.value()?)))),
        }
    }

    /// See [`Cursor::next_key`].
    #[inline]
    pub fn next_key(&mut self) -> Result<Option<&[u8]>> {
        match self.advance()? {
            Layer::Canonical(cursor) => cursor.next_key(),
            Layer::Delta(entry) => Ok(entry.map(Entry::key)),
        }
    }

    /// See [`Cursor::next_shared`].
    #[inline]
    pub fn next_shared(&mut self) -> Result<Option<(Bytes, Bytes)>> {
        match self.advance()? {
            Layer::Canonical(cursor) => cursor.next_shared(),
            Layer::Delta(entry) => {
                Ok(entry.and_then(|it| Some((it.share_key(), it.share_value()?))))
            }
        }
    }

    /// Converts the cursor to an iterator over [`LayeredCursor::next_shared`].
    pub fn into_entries(mut self) -> impl Iterator<Item = Result<(Bytes, Bytes)>> + use<> {
        std::iter::from_fn(move || self.next_shared().transpose())
    }

    #[inline(always)]
    fn advance(&mut self) -> Result<Layer<'_>> {
        if self.run_length == 0 {
            self.run_length = u64::MAX;
            if let Some(overlay) = &mut self.overlay {
                self.run_length = 0;
                self.run_length = overlay.find_run(&mut self.canonical)?;
                if self.run_length == 0 {
                    return Ok(Layer::Delta(overlay.entry.as_ref()));
                }
            }
        }
        self.run_length -= 1;
        Ok(Layer::Canonical(&mut self.canonical))
    }
}

impl Overlay {
    /// Returns how many of the next entries are those of `canonical`. If that is 0, the next one is
    /// `self.entry`.
    fn find_run(&mut self, canonical: &mut Cursor) -> Result<u64> {
        self.entry = None;
        let state = std::mem::replace(&mut self.state, State::Failed);
        if state == State::Failed || canonical.has_failed() {
            return Ok(0);
        }
        let edits = match &mut self.edits {
            Some(edits) => edits,
            None => {
                self.edits.insert(MergedDeltas::load(canonical.nodes(), self.tree.get_deltas())?)
            }
        };
        if state == State::NeedsSeek {
            let (start, end, direction) = canonical.get_range();
            edits.seek(canonical.nodes(), start, end, direction)?;
        }
        let run_length = loop {
            let Some(key) = edits.peek_key() else {
                break u64::MAX;
            };
            let run_length = canonical.count_or_skip_to(key)?;
            if run_length > 0 {
                break run_length as u64;
            }
            self.entry = edits.read_entry(canonical.nodes())?.filter(|it| it.value().is_some());
            if self.entry.is_some() {
                break 0;
            }
        };
        self.state = State::Reading;
        Ok(run_length)
    }
}
