# A leader that its followers could not connect to blocked bulk pushes

## Who found it

The model tester of the cluster under load.

## How it showed

While only the followers' connections to the leader were silent, small pushes worked and bulk pushes failed with `unavailable`. Nothing was lost.

## Cause

The leader replicates over its own connections, but followers fetch a bulk commit's chunks over theirs.

## Fix

If too few voters copy the chunks, and one of them answers that the leader is unavailable, the leader transfers the leadership. The client's retry
then reaches a node that they can connect to.

## Attempts that failed

None was built. Sending the chunks over the leader's connections would need a second copying protocol.

## Cost

A follower that fails a copy for another transient reason also causes a transfer, if no quorum remains.

## Tests

`remote/leader_unreachable_for_followers_blocks_bulk_push`.
