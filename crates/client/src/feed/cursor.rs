//! A position in the feed, with the part of the [`Overlap`] that follows it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anabranch_base::{ErrorCode, Record};
use anabranch_protocol::Cursor;

use super::overlap::Overlap;
use crate::{Error, Result};

/// The most bytes of an encoded overlap. A cursor must fit into a command's argument, and each line has one.
const MAX_OVERLAP_LENGTH: usize = 8 << 10;
/// No omitted commit and no adjusted row has a shorter encoding.
const MIN_ITEM_LENGTH: usize = 4;
const SEPARATOR: char = '.';
/// Stands for an overlap of more than [`MAX_OVERLAP_LENGTH`] bytes.
const OVERSIZED_SUFFIX: &str = "limit";

impl Record for Overlap {
    const NAME: &'static str = "cursor";
    const FORMAT_VERSION: u8 = 1;
}

/// The position from which another [`super::Watcher`] returns the same commits and changes, with any clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatchCursor {
    /// The position in the remote's log.
    pub position: Cursor,
    /// The text of the overlap, unless that is empty.
    pub(super) suffix: Option<Arc<str>>,
}

/// Returns the [`WatchCursor::suffix`] for `overlap`.
pub(super) fn encode_suffix(overlap: &Overlap) -> Option<Arc<str>> {
    let rows = overlap.replacements.values().flatten().map(drop);
    let mut items = overlap.known_commits.iter().map(drop).chain(rows);
    items.next()?;
    // Counting first bounds the work for each line.
    let bytes =
        items.nth(MAX_OVERLAP_LENGTH / MIN_ITEM_LENGTH).is_none().then(|| overlap.to_record());
    let bytes = bytes.filter(|bytes| bytes.len() <= MAX_OVERLAP_LENGTH);
    Some(bytes.map_or(OVERSIZED_SUFFIX.into(), |bytes| hex::encode(bytes).into()))
}

impl WatchCursor {
    pub(super) fn decode_overlap(&self) -> Result<Overlap> {
        let Some(suffix) = self.suffix.as_deref() else { return Ok(Overlap::default()) };
        if suffix == OVERSIZED_SUFFIX {
            return Err(Error::refuse_with_hint(
                ErrorCode::Limit,
                "the feed cannot continue from this cursor, because its clone had more commits or \
                 rows ahead of that position than a cursor can name",
                "run `anabranch pull`, read the rows again, and watch without --since",
            ));
        }
        let overlap = hex::decode(suffix).ok().and_then(|bytes| Overlap::from_record(&bytes).ok());
        overlap.ok_or_else(|| {
            let message =
                format!("{:.100?} is not the cursor of a line of `watch`", self.to_string());
            Error::refuse(ErrorCode::Usage, message)
        })
    }
}

impl From<Cursor> for WatchCursor {
    fn from(position: Cursor) -> Self {
        Self { position, suffix: None }
    }
}

impl fmt::Display for WatchCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.position)?;
        self.suffix.iter().try_for_each(|suffix| write!(formatter, "{SEPARATOR}{suffix}"))
    }
}

impl FromStr for WatchCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once(SEPARATOR);
        let position = parts.map_or(text, |(position, _)| position).parse()?;
        Ok(Self { position, suffix: parts.map(|(_, suffix)| suffix.into()) })
    }
}
