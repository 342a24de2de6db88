//! The greatest disk use of directories during a run.

use std::fmt::{self, Display};
use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::driver::join_thread;
use crate::files::measure_disk_use;

/// A shorter peak can be missing.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DiskPeak {
    initial_bytes: u64,
    peak_bytes: u64,
}

impl Display for DiskPeak {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [initial, peak] = [self.initial_bytes, self.peak_bytes].map(|it| it as f64 / 1e6);
        write!(formatter, "{initial:.0} to {peak:.0} MB")
    }
}

/// Samples each of `directories` while `run` runs on this thread.
pub fn measure_disk_peaks<T>(
    directories: &[PathBuf],
    run: impl FnOnce() -> T,
) -> Result<(T, Vec<DiskPeak>)> {
    let create_peak = |bytes| DiskPeak { initial_bytes: bytes, peak_bytes: bytes };
    let initial_peaks = directories.iter().map(|it| measure_disk_use(it).map(create_peak));
    let mut peaks = initial_peaks.collect::<Result<Vec<_>>>()?;
    let (sender, receiver) = channel::<()>();
    let sample_until_disconnected = move || {
        while receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            for (peak, directory) in peaks.iter_mut().zip(directories) {
                peak.peak_bytes = peak.peak_bytes.max(measure_disk_use(directory)?);
            }
        }
        anyhow::Ok(peaks)
    };
    std::thread::scope(|scope| {
        let sampler = scope.spawn(sample_until_disconnected);
        // A panic of `run` drops the sender too.
        let result = {
            let _sender = sender;
            run()
        };
        Ok((result, join_thread(sampler)?))
    })
}
