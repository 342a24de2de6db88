//! Delays a switch while the stores of clients build the version.

use std::time::Duration;

use anabranch_protocol::UpgradeProgress;

use crate::builds::{Build, StoreCounts};
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::peer::PeerRequest;
use crate::state::UpgradeId;

/// The time in which a fetch daemon learns of an upgrade and sends its first report.
const DISCOVERY_TIME: Duration = Duration::from_secs(2);
/// A store migrates fewer rows than this in about the time that a sync takes.
const MIN_ROW_COUNT: u64 = 20_000;

/// Returns whether the switch of `build` should wait, and shows that in its progress. The migration
/// reads `row_count` rows.
pub(super) async fn should_wait_for_stores(
    cluster: &ClusterHandle,
    id: UpgradeId,
    build: &Build,
    row_count: u64,
) -> Result<bool> {
    if row_count < MIN_ROW_COUNT || build.get_timers().has_timed_out(Duration::ZERO) {
        return Ok(false);
    }
    let replies = cluster.ask_members::<StoreCounts>(&PeerRequest::CountStoreBuilds(id)).await?;
    let (mut done, mut total) = (0, 0);
    for counts in replies.into_iter().filter_map(|it| it.1).chain([build.count_stores()]) {
        done += counts.finished_count;
        total += counts.finished_count + counts.building_count;
    }
    *build.store_progress.lock() =
        (done < total).then(|| UpgradeProgress { phase: "waiting for stores".into(), done, total });
    Ok(done < total || build.start_time.elapsed() < DISCOVERY_TIME)
}
