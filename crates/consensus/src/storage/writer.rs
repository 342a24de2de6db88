//! Group commit: one thread writes all records that were submitted during its previous sync.
//!
//! A write error never fails a record. The thread repeats the same batch until it succeeds, and
//! the log reports itself as stalled meanwhile. Writing the bytes again, not only syncing again,
//! is what makes a retry after a failed `fdatasync` sound.

use std::sync::Arc;
use std::time::Duration;

use openraft::storage::IOFlushed;
use parking_lot::Mutex;

use super::image::{LogImage, LogRecord, Metadata, Position};
use super::rollback_detector::{RollbackDetector, WitnessedState};
use super::segments::Segments;
use crate::LogError;
use crate::types::{LogId, RaftTypes};

const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LogState {
    /// The result of every submitted record, durable or not.
    pub image: LogImage,
    unwritten_records: Vec<LogRecord>,
    pub callbacks: Vec<IOFlushed<RaftTypes>>,
    /// Whether the log and `floor` are known to cover every promise that this node ID has made.
    pub is_verified: bool,
    /// A log ID that this node may have acknowledged and does not hold yet.
    pub floor: Option<LogId>,
    pub is_closed: bool,
    /// The error that the writer is retrying.
    pub write_error: Option<String>,
    pub write_error_count: u64,
    pub sync_count: u64,
    pub written_bytes: u64,
}

impl LogState {
    pub fn new(image: LogImage, is_verified: bool) -> Self {
        Self { image, is_verified, ..Self::default() }
    }

    pub fn add_record(&mut self, record: LogRecord) {
        self.image.apply_record(&record);
        self.unwritten_records.push(record);
    }

    pub fn get_witnessed_state(&self) -> WitnessedState {
        let position = self.image.get_position();
        let floor = Position { leader_id: None, last_log_id: self.floor };
        let promised_position = self.is_verified.then(|| position.merge(floor));
        WitnessedState {
            promised_position,
            committed: self.image.get_committed_once_durable(),
            incarnation: self.image.metadata.get_own_incarnation(),
        }
    }
}

struct Batch {
    records: Vec<LogRecord>,
    callbacks: Vec<IOFlushed<RaftTypes>>,
    metadata: Metadata,
    witnessed: WitnessedState,
    /// The number of removals of the witness before the batch was taken.
    removal_count: u64,
}

/// What the writer's thread does after a step.
pub(crate) enum WriterStep {
    Continue,
    WaitForWork,
    RetryAfter(Duration),
    Exit,
}

pub(super) struct Writer {
    state: Arc<Mutex<LogState>>,
    segments: Segments,
    detector: Option<RollbackDetector>,
    failed_batch: Option<Batch>,
    /// The committed entry that the last batch names, and the one that the seal names.
    durable_committed: Option<LogId>,
    sealed_committed: Option<LogId>,
}

impl Writer {
    pub fn new(
        state: Arc<Mutex<LogState>>,
        segments: Segments,
        detector: Option<RollbackDetector>,
    ) -> Self {
        let (failed_batch, durable_committed) = (None, None);
        let sealed_committed = state.lock().image.metadata.committed;
        Self { state, segments, detector, failed_batch, durable_committed, sealed_committed }
    }

    /// Writes at most one batch.
    pub fn run_step(&mut self) -> WriterStep {
        let mut batch = match self.take_batch() {
            Ok(batch) => batch,
            Err(step) => return step,
        };
        if let Err(error) = self.write_batch(&mut batch) {
            let mut state = self.state.lock();
            state.write_error_count += 1;
            if state.write_error.replace(error.to_string()).is_none() {
                tracing::error!(%error, "cannot write the log; acknowledgements are suspended");
            }
            if state.is_closed {
                state.callbacks.clear();
                return WriterStep::Exit;
            }
            self.failed_batch = Some(batch);
            return WriterStep::RetryAfter(RETRY_DELAY);
        }
        if self.state.lock().write_error.take().is_some() {
            tracing::info!("the log is writable again");
        }
        self.sealed_committed = batch.metadata.committed;
        self.segments.write_seal(self.sealed_committed);
        batch.callbacks.into_iter().for_each(|callback| callback.io_completed(Ok(())));
        WriterStep::Continue
    }

    /// Returns the next batch, or else the step that an idle writer takes.
    fn take_batch(&mut self) -> Result<Batch, WriterStep> {
        if let Some(batch) = self.failed_batch.take() {
            return Ok(batch);
        }
        let removal_count = self.detector.as_ref().map_or(0, RollbackDetector::get_removal_count);
        let mut state = self.state.lock();
        let (committed, witnessed) = (state.image.metadata.committed, state.get_witnessed_state());
        if state.callbacks.is_empty() && committed == self.sealed_committed {
            assert!(state.unwritten_records.is_empty(), "a record has no callback");
            if !state.is_closed {
                return Err(WriterStep::WaitForWork);
            }
            drop(state);
            if let Some(detector) = &mut self.detector
                && let Err(error) = detector.write_durably(witnessed, true)
            {
                tracing::warn!(%error, "cannot close the witness file");
            }
            return Err(WriterStep::Exit);
        }
        let mut records = std::mem::take(&mut state.unwritten_records);
        if !records.is_empty() && committed != self.durable_committed {
            records.push(LogRecord::Committed(committed));
            self.durable_committed = committed;
        }
        let callbacks = std::mem::take(&mut state.callbacks);
        let metadata = state.image.metadata.clone();
        Ok(Batch { records, callbacks, metadata, witnessed, removal_count })
    }

    fn write_batch(&mut self, batch: &mut Batch) -> Result<(), LogError> {
        if !batch.records.is_empty() {
            let length = self.segments.append(&batch.records, &batch.metadata)?;
            batch.records.clear();
            let mut state = self.state.lock();
            state.sync_count += 1;
            state.written_bytes += length;
        }
        let Some(detector) = &mut self.detector else { return Ok(()) };
        detector.write_state(batch.witnessed)?;
        detector.restore_file(batch.removal_count)
    }
}
