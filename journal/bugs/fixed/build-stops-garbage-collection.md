# No garbage was collected while a version was built

## Who found it

The independent check of limits, by a model. Full disks in the rollout at ten times the fleet showed it first.

## How it showed

`storage/build_stops_garbage_collection`: a store of 49 MB grew to 488 MB while its daemon built a staged version.

## Cause

A build held a write guard from its start to its end, and each of its stages held another. It also made no collection due, and afterwards counted all growth of the store as live.
Nodes did the same, also while a build waited in their queue. So did `migrate` and `migrate --prepare`, also while they only waited for another process's run.

## Fix

The bulk run and each large propagation are [jobs that hold no guard](../../decisions/collecting-during-a-build.md), in daemons and on nodes. Both commands run the migration, or wait for it, in the same way.
Only a job's own segments count as live.

## Attempts that failed

None was built. The decision lists the designs that were rejected on paper.

## Cost

A daemon makes one more `fdatasync` for each propagation, to pin its input. A node saves its state file once or twice more before a large propagation, and first tries each one under a work budget.
A `migrate` that has to run the migration itself makes one more request to the remote. Not timed.

A command still holds its guards while it propagates the store's result, and a node while it scrubs a saved result after a restart.

## Tests

The script, `jobs.rs` of the store's tests, `no_command_stops_garbage_collection_while_it_runs_a_migration`, `node_collects_garbage_while_a_migration_runs` and
`collections_keep_what_a_waiting_or_running_build_needs`.

The script's first limit, three times the size after the clone, failed in 3 of 7 runs with the fix. Its updates replace every note while the build pins the old ones, so 99 MB are live, as `gc` shows.
The limit of 147 MB was thus below the 1.5 times the live size at which a collection is due. Automatic collections left 145 to 208 MB.

The script now allows three times the live size, as its control always did, and applies the first limit after a `gc` during the build. Its history and sizes are unchanged. The code before the fix leaves 489 MB and fails it.
Inserting the notes after the start of the build did not help, because the log then keeps the trees of that commit.
