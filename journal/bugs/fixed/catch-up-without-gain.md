# A store that did not gain on the fleet kept its low priority

## Who found it

The independent check of limits, by a model. It inferred this from the large rollout, and has no script.

## How it showed

Each pass of a catch-up covers the commits that arrived during the previous one. On a host that was slower than the fleet, the passes grew.

## Cause

The passes ran at low priority on a quarter of the threads. When one failed to halve, the store reported that it had finished, and left the whole lag to the first `migrate` after the switch.

## Fix

Such a pass is now followed by passes of normal priority on all threads, until one takes less than half a second. The switch stops waiting only if those do not halve either.
A store whose passes grow beyond 2 s after it has caught up gets the same priority.

## Attempts that failed

None.

## Cost

The switch can wait for one more pass. The store's syncs share the disk and the processors equally with those passes. Not timed, and not run on a throttled host.

## Tests

The tests of `catch_up.rs`, which simulate the durations.
