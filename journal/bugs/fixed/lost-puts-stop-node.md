# A node never recovered from one failed sync

## Who found it

The cluster report, by a model.

## How it showed

`remote/node_never_recovers_from_failed_sync`. One `fdatasync` failed and its pages were gone. The follower then
acknowledged nothing until a restart.

## Cause

The store keeps the records of a failed sync in order to rewrite them. If they can no longer be read, every later sync
fails, which the node treated as transient.

## Fix

The node notices lost records and reports damage, so that it rejoins or reloads its checkpoint. Only then, when no state
refers to them, does the store forget them.

## Attempts that failed

None. Forgetting the records at the first failure was rejected, because another writer's sync would then succeed without
its chunks.

## Cost

A rejoin after such a failure.

## Tests

`syncs_resume_once_the_puts_that_a_failed_sync_lost_are_discarded` in `crates/store/tests/store/crashes.rs`, and the
script.
