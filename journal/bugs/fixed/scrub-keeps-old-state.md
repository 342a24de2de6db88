# A scrub kept the state at its start

## Who found it

A model, by reading, after the restarted node of a rollout had [peaked higher than the others](../../decisions/bounding-the-peak-size.md).

## How it showed

A restarted node did not free the versions that were retired during its first scrub, which takes hours on a large store.

## Cause

The scrub had a lease on the whole state, because it took an absent chunk for a lost one.

## Fix

A routine scrub [reads the chunks in the order of their hashes](../../decisions/scrubbing-without-a-lease.md), and has a lease only while it lists a batch.
If it finds damage, it requests the repairing scrub. That one still has a lease, and is ten times as fast.

## Cost

Each batch of 2^20 chunks reads all chunks with references once more, and takes some tens of MiB. It was not timed, and the rollout was not repeated.

## Tests

`storage/scrub_keeps_retired_versions`, and the tests in crates/server/src/integrity/inspection.rs.
