# A rebooted voter that accepted no connections deposed every leader

## Who found it

The cluster report, by a model.

## How it showed

`remote/unreachable_rebooted_voter_deposes_leader`: 18 elections in 20 s with five voters, one of them down. With a fast
clock, the term once overflowed into its generation, and the healthy voters stayed without a leader.

## Cause

A node that hears no leader and has a floor renews that floor, in case no candidate can reach it. With a silent voter
that needs a fence, which causes an election. The node repeated it every second, even when a probed voter led a quorum.
Each fence uses 2 of the 65,536 eras of a generation, and nothing checked that bound.

## Fix

A running node does not fence while a probe finds a leader. A fence that would leave the generation is not made, and the
node waits for every voter instead.

## Attempts that failed

None.

## Cost

None in ordinary use. After 32,768 fences in one generation, a reboot needs all voters.

## Tests

`restarted_voter_that_accepts_no_connections_fences_only_once` in `crates/consensus/tests/cluster/disk_faults.rs`.
