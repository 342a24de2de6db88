//! Copies the result of a claim, so that a sync can report it if the claim's own call does not.

use anabranch_sql::{ResultColumn, ResultSet, RowSink, SqlError};
use anabranch_table::Value;

/// The encoded length of the rows beyond which a result is not kept. A script on the remote has the same limit.
const MAX_RESULT_BYTES: usize = 64 << 10;

/// Passes a result on to `sink`, and replaces `copy` by it, or by `None` if it is too long.
pub(super) struct CopyingSink<'a> {
    sink: &'a mut dyn RowSink,
    copy: &'a mut Option<ResultSet>,
    byte_count: usize,
}

impl<'a> CopyingSink<'a> {
    pub fn new(sink: &'a mut dyn RowSink, copy: &'a mut Option<ResultSet>) -> Self {
        Self { sink, copy, byte_count: 0 }
    }
}

impl RowSink for CopyingSink<'_> {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        *self.copy = Some(ResultSet { columns: columns.to_vec(), rows: Vec::new() });
        self.sink.begin(columns)
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        if let Some(copy) = self.copy {
            self.byte_count += anabranch_base::encode(&row).len();
            copy.rows.push(row.to_vec());
            self.copy.take_if(|_| self.byte_count > MAX_RESULT_BYTES);
        }
        self.sink.push_row(row)
    }
}
