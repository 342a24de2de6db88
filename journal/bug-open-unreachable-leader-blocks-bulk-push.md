# A leader that its followers cannot connect to blocks bulk pushes

## Who found it

The model tester of the cluster under load.

## How it showed

While only the followers' connections to the leader were silent, small pushes worked and bulk pushes failed with `unavailable`. Nothing was lost.

## Cause

The leader replicates over its own connections, but followers fetch a bulk commit's chunks over theirs.

## Fix

None. Repair the network, or stop that node.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

None.

## Tests

`remote/leader_unreachable_for_followers_blocks_bulk_push` is an expected failure.
