# `verify` reported a loss after a power loss during a collection

## Who found it

A model that [tested the changes of garbage collection](../../checks/testing-the-fixes-of-space.md), by shutting down an ext4 file system during `gc`. Release 7ea545e6 has the bug too.

## How it showed

`verify` failed with `missing` until the clone's next write, although every row was right. `verify --repair` then claimed to have restored data.

## Cause

The marker that names a state file's durable generation is not synced. While it was in the page cache, the collector freed chunks of the previous state. The power loss undid the marker, so that state
counted as a root again. The collector ignores absent chunks, but `verify` reported those below a root that had survived.

## Fix

`verify` reads only the newest state of each pin. The collector still keeps the previous one while the marker is behind.

## Attempts that failed

None. The first guess, a race of `verify` with a background collector, was wrong: the error repeated on an idle clone, and a copy of that clone passed.

## Cost

If a writer was killed before its sync, `verify` does not check the chunks that only the previous state has.

## Tests

`storage/verify_reports_loss_after_power_loss.sh`. It writes the old marker back, so that it needs no loop device.
