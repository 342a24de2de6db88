//! Bounds the memory that clients' requests use at one time.
//!
//! A request is decoded under a limit, and then waits until the memory for processing it is free.
//! Small and large requests have separate budgets, so a small one never waits for a large one. The
//! transport bounds the encoded requests that wait here, and the replies that wait to be sent.

use std::sync::Arc;

use anabranch_base::{DecodeError, ErrorCode, Record};
use anabranch_protocol::{Change, MAX_CHUNK_BATCH_LENGTH, Request};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::assembly::get_core_count;
use crate::error::{Result, ServerError};

/// A request of at most this length reserves nothing. The limits on connections and on pending
/// pushes bound the number of these.
const MAX_UNRESERVED_LENGTH: usize = 2 << 10;
/// A longer request is large, and is decoded off the threads that serve connections.
const MAX_SMALL_LENGTH: usize = 64 << 10;
/// A request is also large if its decoded size exceeds its length by more than this factor.
const MAX_SMALL_EXPANSION: usize = 16;
/// The total decoded size of the small requests. A round merges only a bounded part of them.
const SMALL_BUDGET: usize = 128 << 20;
/// The peak memory of a push, as a multiple of its decoded size: the merged rows, their tree nodes,
/// the index records, the log entry and its copies for replication.
const PUSH_MEMORY_FACTOR: usize = 10;
/// The peak memory of compiling a migration, as a multiple of its length.
const MIGRATION_MEMORY_FACTOR: usize = 64;
/// An upload is in memory as its chunks, as the store's records, and as one write.
const UPLOAD_MEMORY_FACTOR: usize = 3;
/// The number of long chunks or entries that are read at one time, and of pages of migrations.
const MAX_LONG_READ_COUNT: usize = 2;

/// The memory of one request. It must live as long as anything that was decoded from the request.
pub(crate) struct Reservation {
    pub decoded_size: usize,
    _permit: Option<OwnedSemaphorePermit>,
}

pub(crate) struct Admission {
    small_kib: Arc<Semaphore>,
    large_kib: Arc<Semaphore>,
    large_budget: usize,
    /// Held from the decoding of a large request until it has its reservation.
    decoder: Arc<Semaphore>,
    long_reads: Arc<Semaphore>,
    migration_reads: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
}

impl Admission {
    /// `large_budget` is the memory of all large requests together, in bytes.
    pub fn new(large_budget: usize) -> Self {
        let create_semaphore = |permit_count| Arc::new(Semaphore::new(permit_count));
        Self {
            small_kib: create_semaphore(convert_to_kib(SMALL_BUDGET)),
            large_kib: create_semaphore(convert_to_kib(large_budget)),
            large_budget,
            decoder: create_semaphore(1),
            long_reads: create_semaphore(MAX_LONG_READ_COUNT),
            migration_reads: create_semaphore(MAX_LONG_READ_COUNT),
            downloads: create_semaphore(get_core_count().div_ceil(2).max(MAX_LONG_READ_COUNT)),
        }
    }

    /// Decodes `encoded` and reserves its memory. Fails with `limit` if that can never fit.
    pub async fn admit_request(&self, encoded: Bytes) -> Result<(Request, Reservation)> {
        if encoded.len() <= MAX_SMALL_LENGTH
            && let Some(admitted) = self.admit_small_request(&encoded).await?
        {
            return Ok(admitted);
        }
        let decoder = acquire_permits(&self.decoder, 1).await;
        let max_size = self.large_budget / PUSH_MEMORY_FACTOR;
        let decode = move || (Request::from_record_within(&encoded, max_size), decoder);
        let (decoded, _decoder) = tokio::task::spawn_blocking(decode).await?;
        let (request, decoded_size) = decoded.map_err(refuse_undecodable)?;
        let size = match get_upload_size(&request) {
            Some(upload_size) => decoded_size + upload_size * UPLOAD_MEMORY_FACTOR,
            None if matches!(request, Request::Change(_, Change::StartUpgrade { .. })) => {
                decoded_size * MIGRATION_MEMORY_FACTOR
            }
            None => decoded_size * PUSH_MEMORY_FACTOR,
        };
        let kib = convert_to_kib(size.min(self.large_budget));
        let permit = acquire_permits(&self.large_kib, kib).await;
        Ok((request, Reservation { decoded_size, _permit: Some(permit) }))
    }

    /// Reserves the memory of the largest request, for decoding an object that a client has uploaded.
    pub async fn reserve_max_size(&self) -> Reservation {
        let permit = acquire_permits(&self.large_kib, convert_to_kib(self.large_budget)).await;
        Reservation { decoded_size: self.large_budget / PUSH_MEMORY_FACTOR, _permit: Some(permit) }
    }

    /// Returns `None` if the request turns out to be large.
    async fn admit_small_request(&self, encoded: &[u8]) -> Result<Option<(Request, Reservation)>> {
        let max_size = encoded.len().max(MAX_UNRESERVED_LENGTH) * MAX_SMALL_EXPANSION;
        let permit = match encoded.len() > MAX_UNRESERVED_LENGTH {
            true => Some(acquire_permits(&self.small_kib, convert_to_kib(max_size)).await),
            false => None,
        };
        match Request::from_record_within(encoded, max_size) {
            Ok((request, decoded_size)) if get_upload_size(&request) <= Some(max_size) => {
                let permit = permit.and_then(|mut all| all.split(convert_to_kib(decoded_size)));
                Ok(Some((request, Reservation { decoded_size, _permit: permit })))
            }
            Ok(_) | Err(DecodeError::TooLarge { .. }) => Ok(None),
            Err(error) => Err(refuse_undecodable(error)),
        }
    }

    /// Waits for the turn to read a chunk or an entry that is too long for an ordinary page.
    pub async fn admit_long_read(&self) -> OwnedSemaphorePermit {
        acquire_permits(&self.long_reads, 1).await
    }

    /// Waits for the turn to read a page of a download. Downloads leave half of the processors to syncs.
    pub async fn admit_download(&self) -> OwnedSemaphorePermit {
        acquire_permits(&self.downloads, 1).await
    }

    /// Waits for the turn to read a page of migrations, which may have to be compiled.
    pub async fn admit_migration_read(&self) -> OwnedSemaphorePermit {
        acquire_permits(&self.migration_reads, 1).await
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize) -> OwnedSemaphorePermit {
    let permit = Arc::clone(semaphore).acquire_many_owned(count as u32).await;
    permit.expect("the semaphore is never closed")
}

fn convert_to_kib(size: usize) -> usize {
    size.div_ceil(1 << 10)
}

/// Returns the memory of the decompressed chunks, if `request` is an upload.
fn get_upload_size(request: &Request) -> Option<usize> {
    let Request::PutChunks { chunks } = request else { return None };
    // Unpacking stops when either the bytes or the list of the chunks exceeds the limit.
    Some(chunks.get_unpacked_size().min(2 * MAX_CHUNK_BATCH_LENGTH))
}

fn refuse_undecodable(error: DecodeError) -> ServerError {
    match error.get_code() {
        ErrorCode::Corrupt => ServerError::refuse(ErrorCode::InvalidInput, error.to_string()),
        code => ServerError::refuse(code, error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anabranch_store::{Chunk, PackedChunks};

    use super::*;

    const BUDGET: usize = 16 << 20;

    fn encode_request(length: usize) -> Bytes {
        Request::GetBackup { database: "x".repeat(length) }.to_record().into()
    }

    async fn is_admitted(admission: &Admission, encoded: Bytes) -> bool {
        let admit = admission.admit_request(encoded);
        tokio::time::timeout(Duration::from_millis(200), admit).await.is_ok()
    }

    #[tokio::test]
    async fn large_request_waits_for_memory_while_small_ones_pass() {
        let admission = Admission::new(BUDGET);
        let first = admission.admit_request(encode_request(1 << 20)).await.unwrap();
        assert!(!is_admitted(&admission, encode_request(1 << 20)).await);
        assert!(is_admitted(&admission, encode_request(60 << 10)).await);

        let chunks = PackedChunks::pack(&[Chunk::from_bytes(vec![0; 4 << 20].into()).unwrap()]);
        let upload = Request::PutChunks { chunks }.to_record();
        assert!(upload.len() < MAX_SMALL_LENGTH);
        assert!(!is_admitted(&admission, upload.into()).await);

        drop(first);
        admission.admit_request(encode_request(1 << 20)).await.unwrap();
        let error = admission.admit_request(encode_request(2 << 20)).await.err().unwrap();
        assert_eq!(error.get_code(), ErrorCode::Limit);
    }
}
