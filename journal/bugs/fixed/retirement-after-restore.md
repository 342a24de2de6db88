# A retirement ignored the clones that held lost commits

## Who found it

The tester of the operator's tools, a model.

## How it showed

`retirement_ignores_clone_ahead_of_backup`. A clone that was made after the backup never appeared in `remote clones`,
and an unforced retirement made its commit undeliverable.

## Cause

A request that failed with `history_mismatch` was not recorded.

## Fix

It is recorded if it names the right database ID.

## Attempts that failed

None.

## Cost

None. A clone that has not called since the restore is still unknown.

## Tests

`retirement_waits_for_a_clone_that_is_ahead_of_the_restored_backup` in `crates/server/tests/remote/failover.rs`.
