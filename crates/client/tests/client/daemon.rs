//! The fetch daemon's cost follows time, and not the number of entries.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anabranch_client::{Options, Progress, PushOptions};

use crate::support::{INCREMENT, Remote, assert_converged};

#[test]
fn daemon_applies_at_most_ten_batches_a_second_and_a_pull_misses_nothing() {
    let remote = Remote::start_tracker();
    let (writer, reader) = (remote.create_clone("writer"), remote.create_clone("reader"));
    let batch_count = Arc::new(AtomicU32::new(0));
    let counter = Arc::clone(&batch_count);
    let count_batch = move |progress: &Progress| {
        counter.fetch_add((progress.phase == "applying log entries").into(), Ordering::Relaxed);
    };
    let options = Options { progress: Some(Arc::new(count_batch)), ..remote.get_options() };
    let daemon = remote.open_clone("reader", options);
    let (should_stop, start_time) = (Arc::new(AtomicBool::new(false)), Instant::now());
    let stop_flag = Arc::clone(&should_stop);
    let thread = std::thread::spawn(move || daemon.follow(None, &stop_flag));
    while batch_count.load(Ordering::Relaxed) < 10 {
        assert!(start_time.elapsed() < Duration::from_secs(120), "the daemon applies no batches");
        for _ in 0..20 {
            writer.commit_sql(INCREMENT);
            writer.push(PushOptions::default()).unwrap();
        }
        assert_eq!(reader.try_pull().unwrap().pulled_commit_count, 20);
    }
    should_stop.store(true, Ordering::Relaxed);
    let interval_count = batch_count.load(Ordering::Relaxed) - 1;
    assert!(Duration::from_millis(100) * interval_count <= start_time.elapsed());
    thread.join().unwrap().unwrap();
    assert_converged(&remote, &[&writer, &reader]);
}
