//! The builds that the stores of clients report for one upgrade.
//!
//! A fetch daemon reports with each pull, to whichever node serves it, and the leader gathers the
//! counts. They only delay a switch, so they are kept in memory.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anabranch_protocol::BuildReport;
use serde::{Deserialize, Serialize};

/// A store without a report for this long has stopped. A daemon reports about once a second.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A store whose reports show no progress for this long has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// The reports of further stores are ignored.
const MAX_STORE_COUNT: usize = 65_536;

#[derive(Default)]
pub(crate) struct StoreBuilds(HashMap<u64, StoreBuild>);

struct StoreBuild {
    report: BuildReport,
    report_time: Instant,
    progress_time: Instant,
}

/// The stores that are making progress, and those that have finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoreCounts {
    pub building_count: u64,
    pub finished_count: u64,
}

impl StoreBuilds {
    pub fn record_report(&mut self, report: BuildReport, time: Instant) {
        let previous = self.0.remove(&report.builder_id);
        let unchanged = previous.filter(|it| it.report.progress_count == report.progress_count);
        let progress_time = unchanged.map_or(time, |previous| previous.progress_time);
        if self.0.len() < MAX_STORE_COUNT {
            self.0
                .insert(report.builder_id, StoreBuild { report, report_time: time, progress_time });
        }
    }

    pub fn count_stores(&mut self, time: Instant) -> StoreCounts {
        self.0.retain(|_, build| time.duration_since(build.report_time) < REPORT_TIMEOUT);
        let mut counts = StoreCounts::default();
        for StoreBuild { report, progress_time, .. } in self.0.values() {
            let has_stalled = time.duration_since(*progress_time) >= STALL_TIMEOUT;
            counts.finished_count += u64::from(report.is_finished);
            counts.building_count += u64::from(!report.is_finished && !has_stalled);
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stores_that_report_progress_count_as_building() {
        let (mut builds, start_time) = (StoreBuilds::default(), Instant::now());
        let mut counts = Vec::new();
        for second in 0..=STALL_TIMEOUT.as_secs() {
            let time = start_time + Duration::from_secs(second);
            let mut report = |builder_id, progress_count, is_finished| {
                let chain_hash = Default::default();
                let report = BuildReport { builder_id, chain_hash, progress_count, is_finished };
                builds.record_report(report, time);
            };
            report(1, second, false);
            report(2, 0, false);
            report(3, 0, true);
            if second == 0 {
                report(4, 0, false);
            }
            let StoreCounts { building_count, finished_count } = builds.count_stores(time);
            counts.push((building_count, finished_count));
        }
        assert_eq!(
            [0, 9, 10, 119, 120].map(|it| counts[it]),
            [(3, 1), (3, 1), (2, 1), (2, 1), (1, 1)]
        );
    }
}
