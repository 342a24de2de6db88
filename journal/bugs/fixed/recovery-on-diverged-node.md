# `cluster recover` on a diverged node took over a healthy cluster

## Who found it

The tester of the operator's tools, a model.

## How it showed

`recover_on_diverged_node_deposes_leader`. The diverged node became the leader, and the two serving nodes stopped with
alarms.

## Cause

The command looked for a leader only among the nodes whose history matched its own.

## Fix

It is also refused if a node of another history leads. Without a leader, a node of another history counts as a candidate
if it has all of this node's proposals. That second rule comes from reading the code, and has no test of its own.

## Attempts that failed

None.

## Cost

None.

## Tests

`diverged_node_cannot_take_over_a_cluster_that_has_a_leader` in `crates/server/tests/remote/failover.rs`.
