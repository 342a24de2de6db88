//! Stops an operation at each of its steps with each fault, and compares the recovery with a run
//! without faults.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_client::{Error, ErrorCode, Result, RootHash};
use itertools::Itertools;

use super::host::{Contents, FAULTLESS_SEED, Fault, Host, NEIGHBOR, VICTIM};

/// Returns the result of `function` for each of `items`, in any order.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let next_index = AtomicUsize::new(0);
    let take_item = || items.get(next_index.fetch_add(1, Ordering::Relaxed));
    let map_items = || std::iter::from_fn(take_item).map(&function).collect_vec();
    std::thread::scope(|scope| {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (0..thread_count).map(|_| scope.spawn(map_items)).collect_vec();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

pub struct Scenario<'a> {
    /// Returns the state before the operation, for a seed.
    pub prepare: &'a (dyn Fn(u64) -> Host<'a> + Sync),
    /// The operation on [`VICTIM`]. A user repeats it after a failure.
    pub operation: &'a (dyn Fn(&Host) -> Result<()> + Sync),
}

/// The results of a run without faults.
struct Expected {
    before: Option<Contents>,
    after: Option<Contents>,
    neighbor: Option<Contents>,
    remote_root: RootHash,
    unpushed_count: u64,
}

impl Scenario<'_> {
    /// Returns a description of each combination of step and fault that breaks a guarantee.
    pub fn list_failures(&self) -> Vec<String> {
        let host = (self.prepare)(FAULTLESS_SEED);
        let before = host.read_contents(VICTIM).unwrap();
        let step_count = host.count_steps(self.operation);
        let expected = Expected {
            before,
            after: host.read_contents(VICTIM).unwrap(),
            neighbor: host.read_contents(NEIGHBOR).unwrap(),
            remote_root: host.get_remote_root(),
            unpushed_count: host.open_clone(VICTIM).unwrap().count_unpushed(),
        };
        assert!(step_count > 0, "the operation writes nothing");

        let cases = (0..=step_count).cartesian_product(Fault::ALL).collect_vec();
        let failures = map_in_parallel(&cases, |&(step, fault)| {
            let seed = fault.derive_seed(step);
            let check = || self.check_recovery(&expected, seed, fault, step);
            let failure = match catch_unwind(AssertUnwindSafe(check)) {
                Ok(result) => result.err()?.to_string(),
                Err(panic) => panic.downcast_ref::<String>().cloned().unwrap_or_default(),
            };
            Some(format!("{fault:?} at step {step} of {step_count}, seed {seed}: {failure}"))
        });
        failures.into_iter().flatten().collect()
    }

    #[track_caller]
    pub fn assert_recovers(&self) {
        let failures = self.list_failures();
        assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    }

    fn check_recovery(
        &self,
        expected: &Expected,
        seed: u64,
        fault: Fault,
        step: u64,
    ) -> Result<()> {
        let mut host = (self.prepare)(seed);
        let result = host.run_with_fault(fault, step, self.operation);
        if let (Err(error), Fault::FullDisk | Fault::FailedSync) = (&result, fault) {
            let cause = if let Error::InDoubt(cause) = error { cause } else { error };
            assert_eq!(cause.get_code(), ErrorCode::DiskFull, "{error}");
        }
        // Nothing that the victim still needs may be unpinned while it is down.
        if host.remote.shares_store && seed.is_multiple_of(2) {
            host.open_clone(NEIGHBOR)?.collect_garbage(false)?;
        }
        // Only a clone whose creation was interrupted may need the remote to be readable.
        if expected.before.is_some() || result.is_ok() {
            let victim = host.open_clone(VICTIM)?;
            // The root hash of a lazy clone's work needs chunks that only its cache has.
            if !victim.get_status_without_root()?.is_lazy {
                victim.get_status()?;
            }
            assert_eq!(victim.get_bytes_received(), 0, "the clone had to repair itself");
        }
        let contents = host.read_contents(VICTIM)?;
        let is_unchanged = result.is_err() && contents == expected.before;
        assert!(is_unchanged || contents == expected.after, "{result:?} left {contents:?}");

        if result.is_err() {
            (self.operation)(&host)?;
        }
        host.process = host.process.lose_all_unsynced();
        let contents = host.read_contents(VICTIM)?;
        assert!(contents == expected.after, "a power loss after success left {contents:?}");
        let victim = host.open_clone(VICTIM)?;
        victim.collect_garbage(false)?;
        victim.verify()?;
        assert_eq!(victim.count_unpushed(), expected.unpushed_count, "unpushed commits");
        assert_eq!(victim.get_status()?.migrating_to, None, "the migration marker");
        assert_eq!(host.read_contents(NEIGHBOR)?, expected.neighbor, "the neighbor");
        assert_eq!(host.get_remote_root(), expected.remote_root, "the remote's root hash");
        Ok(())
    }
}
