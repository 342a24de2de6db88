# A promoted replica did not know that a voter had changed hosts

## Who found it

The tester of the remote's fixes, a model.

## How it showed

`promoted_replica_misses_incarnation`. A voter moved to a standby host, a replica replaced another voter, and the moved
voter returned to its old disk. Those two elected a leader without an acknowledged push.

## Cause

A start announces its incarnation to the voters only, and a node copied the numbers only if it had none. After a
membership change, the nodes that knew a number no longer intersected every quorum.

## Fix

Each node asks the voters for their numbers when it starts and after each membership entry that it receives. This is not
atomic with the change: a node that fails within that round trip, or whose probes are all lost, does not learn them
until its next probe.

## Attempts that failed

None. Replicating the numbers as log entries would close the remaining interval, and was not built.

## Cost

One round of probes for each node and membership change; not measured.

## Tests

`promoted_replica_knows_that_a_voter_has_run_on_another_host` in `crates/consensus/tests/cluster/membership.rs`. The
change from five voters to three has no test.
