# One migration kept a node from serving any database

## Who found it

It was entry K25 of the journal report. The report on admitted bugs, by a model, reproduced it and found that its
workaround fails.

## How it showed

`remote/node_does_not_start_after_release_upgrade` and `remote/neither_release_starts_after_failed_upgrade`. Release
0.1.0 staged a migration that it compiled wrongly, accepted a push to its input, switched, and was stopped before its
next checkpoint. The next release then served no database. Its error said to run 0.1.0 again, which refused the Raft log
that the newer node had extended meanwhile.

## Cause

The switch was only in the Raft log, which records the root hash of the result but not its rows. No run that the node
could compute had that hash. `wait_for_switch_run` reported this as `unsupported_format`, which counts as transient, so
the node retried that entry forever and applied no later one.

## Fix

The error is now permanent, so the node suspends that one database, as it does for a chunk that is lost on every node,
and keeps its later commands in the backlog. If another voter has the result, the node takes that voter's state.
Otherwise the operator deletes the database and restores the backup, and clones deliver the rest with `push --recover`.

Three more ways for one database to stop the others are closed. A panic in a build now fails that build, a panic in the
replay of a command suspends its database, and a branch whose runs cannot be refreshed no longer ends the refresh of the
following ones.

## Attempts that failed

None was built. Exiting before the first write to the Raft log would keep the earlier release usable, but would still
leave all other databases down. The rows cannot be recomputed without the old compiler, whose results depended on the
query plan.

## Cost

If no voter stored the result, that database needs a backup. The node retries the backlog in the background, for at most
a fifth of one thread's time, until the database is deleted. No format changed.

## Tests

`switch_that_cannot_be_replayed_suspends_only_its_database` in `crates/cli/tests/cli/irreproducible.rs`, on an archive
that 0.1.0 wrote.
