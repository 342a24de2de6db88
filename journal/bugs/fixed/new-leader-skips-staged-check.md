# A new leader accepted a push that broke the staged migration

## Who found it

The cluster report, by a model.

## How it showed

`remote/new_leader_skips_staged_migration_check`. A push that the old leader had refused was accepted just after a
failover, and the upgrade failed.

## Cause

A leadership started without staged runs, and only the coordinator's poll added them. The pushes that had waited for the
election came first.

## Fix

The first round of a leadership stages every run that the node has. An expensive push waits for a round before it is
prepared.

## Attempts that failed

None.

## Cost

One empty Raft entry for each expensive push during an upgrade. A leader that has not built the version yet still skips
the check.

## Tests

`first_push_of_a_new_leader_is_checked_against_the_staged_migration` in `crates/server/tests/remote/failover.rs`.
Without the fix it fails only if a push wins the race in one of its four failovers.
