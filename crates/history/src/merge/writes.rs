//! Reads the history of one row, with bulk writes expanded.

use anabranch_table::{Key, SchemaVersion, TableSchema};

use super::amended::{AmendedWrite, list_amended_writes, remove_retracted};
use super::cell::DecodedWrite;
use crate::base_view::{BaseView, LineageView};
use crate::stamp::Stamp;
use crate::timeline::{TimelineReader, WriteFilter};
use crate::{Branch, History, Result};

/// Every lookup returns writes in position order.
#[derive(Clone, Copy)]
pub(crate) struct WriteReader<'a> {
    pub history: &'a History,
    /// Supplies the migration chain.
    pub branch: &'a Branch,
    pub reader: &'a TimelineReader<'a>,
}

impl WriteReader<'_> {
    /// Returns the writes at `first_position` or later that are not retracted for an author who had
    /// the commits that `has_seen` accepts, and the writes that were amended since that position.
    pub fn list_live(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        first_position: u64,
        has_seen: impl Fn(&Stamp) -> bool,
    ) -> Result<(Vec<DecodedWrite>, Vec<AmendedWrite>)> {
        self.select_live(version, table, key, WriteFilter::from_position(first_position), has_seen)
    }

    /// Like [`Self::list_live`] with every commit seen, for a caller that uses only the newest values of
    /// each cell. Its memory does not grow with the large values that those have superseded.
    pub fn list_live_with_newest_values(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        first_position: u64,
    ) -> Result<(Vec<DecodedWrite>, Vec<AmendedWrite>)> {
        let filter = WriteFilter::from_position(first_position);
        self.select_live(
            version,
            table,
            key,
            WriteFilter { drops_superseded_values: true, ..filter },
            |_| true,
        )
    }

    fn select_live(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        filter: WriteFilter,
        has_seen: impl Fn(&Stamp) -> bool,
    ) -> Result<(Vec<DecodedWrite>, Vec<AmendedWrite>)> {
        let mut writes = self.select_all(version, table, key, filter)?;
        let amended = list_amended_writes(self.reader, version, table, key, filter.first_position)?;
        remove_retracted(&mut writes, &amended, has_seen);
        Ok((writes, amended))
    }

    /// Returns the writes that `filter` selects, retracted or not.
    pub fn select_all(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        filter: WriteFilter,
    ) -> Result<Vec<DecodedWrite>> {
        let listed = self.reader.list_row_writes(version, table, key, filter)?;
        let decode = |(stamp, write)| DecodedWrite::new(table, stamp, write, false);
        let mut writes = listed.into_iter().map(decode).collect::<Result<Vec<_>>>()?;
        for (stamp, bulk) in self.reader.list_bulk_writes(
            version,
            table.id,
            filter.first_position,
            filter.skipped,
        )? {
            if !(filter.is_included)(stamp.position, stamp.sequence) {
                continue;
            }
            let lineage = LineageView {
                bulk_lineage: Some(&bulk.lineage),
                ..LineageView::new(self.history, self.branch)
            };
            let base = BaseView { lineage, version, table, rows: bulk.base.clone().into() };
            if let Some(write) = bulk.find_write(&base, key)? {
                let index = writes.partition_point(|other| other.stamp.position < stamp.position);
                writes.insert(index, DecodedWrite::new(table, stamp, write, true)?);
            }
        }
        Ok(writes)
    }
}
