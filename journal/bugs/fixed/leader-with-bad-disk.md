# A leader with a full or hung disk kept leading

## Who found it

The cluster report, by a model.

## How it showed

`remote/leader_with_full_disk_keeps_leadership` and `remote/hung_leader_disk_blocks_pushes`. Small pushes worked, while
every bulk push failed or hung and an upgrade never finished, although both followers were healthy.

## Cause

Only a failed write of the Raft log transferred the leadership. That log is allocated in advance, and a sync that never
returns is no failure.

## Fix

Each node checks every second for free space, for a build that its disk stops, and for a one-byte sync that takes over
10 s. With any of those it is *impaired*: it votes, but hands the leadership to a voter that is not. A node whose disk
hangs and that does not lead fails its pending requests, so that their clients move on.

## Attempts that failed

None was built. Failing requests on any slow node was rejected, because a sole voter that is only slow must finish them.

## Cost

One small sync each second on each node; not measured. A leader whose disk is merely saturated for 10 s now loses the
leadership.

## Tests

`impaired_leader_hands_over_only_to_an_unimpaired_voter` in `crates/consensus/tests/cluster/membership.rs` covers the
transfer. The two scripts cover the detection.
