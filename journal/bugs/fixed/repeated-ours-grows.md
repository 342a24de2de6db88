# Repeated `--on-conflict ours` on one cell got slower without a bound

## Who found it

The independent check of the cluster, by a model.

## How it showed

Two clones took turns on one cell. The leader's CPU time for a sync grew from 8 ms to 232 ms within 300 syncs, and the log grew
quadratically (`remote/repeated_ours_slows_every_sync`).

## Cause

There were two. Each resolution undid the previous one, so it restored all earlier updates of its clone and retracted all of the
other's. And any restored write made the merge evaluate the row from its first write.

## Fix

A choice leaves an update discarded if eight standing ones supersede it. [The decision](../../decisions/restored-chains.md) has
the conditions. A restored update needs no evaluation if an incoming update of its cell descends from it.

## Cost

A revert of the eighth such update [has to restore the ninth](revert-skips-unrestored-update.md).

## Tests

The script, and `clones_that_keep_overruling_each_other_read_and_amend_a_constant_number_of_writes` in
`history/tests/history/leader_cost.rs`.
