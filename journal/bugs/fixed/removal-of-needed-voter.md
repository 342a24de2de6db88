# `remove-node` removed a voter that the quorum needed

## Who found it

The cluster report and the operator report, by models.

## How it showed

`remote/remove_node_with_voter_down_stops_cluster`. With one of three voters down, the removal of a running one timed
out, and the cluster then served nothing. `add-node --replica` reported success in that state and only postponed the
demotion.

## Cause

A voter counted as up while its matched index was within 256 entries of the leader's. A dead voter keeps that index,
without limit on a quiet cluster. The joint membership takes effect before it is committed, and then needed the dead
voter.

## Fix

Before a removal or a demotion, the leader commits the unchanged membership, and requires a majority of the remaining
voters to acknowledge that entry. Promotions and postponed demotions also require a recent answer.

## Attempts that failed

None. A recent heartbeat alone was rejected, because a voter with a full disk answers heartbeats.

## Cost

One more Raft entry for each removal, and about 1 s until a refusal; not measured. A voter that fails between that entry
and the removal still stops the cluster until it returns.

## Tests

`voter_that_the_quorum_needs_cannot_leave` in `crates/consensus/tests/cluster/membership.rs`.
