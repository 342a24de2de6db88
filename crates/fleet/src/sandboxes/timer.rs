//! A timer for the delaying proxy. Tokio's timers round up to whole milliseconds, which makes a round
//! trip of 3 ms take 5 to 6 ms.

use std::collections::BTreeMap;
use std::sync::Once;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// Dropping a sender wakes its task.
static SLEEPERS: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static FIRST_DEADLINE_CHANGED: Condvar = Condvar::new();

pub async fn sleep_until(deadline: Instant) {
    static THREAD: Once = Once::new();
    if deadline <= Instant::now() {
        return;
    }
    THREAD.call_once(|| drop(std::thread::spawn(wake_sleepers)));
    let (sender, receiver) = oneshot::channel();
    {
        let mut sleepers = SLEEPERS.lock();
        sleepers.entry(deadline).or_default().push(sender);
        if sleepers.keys().next() == Some(&deadline) {
            FIRST_DEADLINE_CHANGED.notify_one();
        }
    }
    _ = receiver.await;
}

fn wake_sleepers() {
    let mut sleepers = SLEEPERS.lock();
    loop {
        match sleepers.keys().next().copied() {
            None => FIRST_DEADLINE_CHANGED.wait(&mut sleepers),
            Some(deadline) if deadline <= Instant::now() => drop(sleepers.pop_first()),
            Some(deadline) => _ = FIRST_DEADLINE_CHANGED.wait_until(&mut sleepers, deadline),
        }
    }
}
