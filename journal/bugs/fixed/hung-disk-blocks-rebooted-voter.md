# A voter whose disk hung kept a rebooted voter out

## Who found it

A tester of the remote's fixes, a model.

## How it showed

`remote/hung_disk_blocks_rebooted_voter`. The cluster stopped with two healthy voters of three.

## Cause

A node answered a probe only after the peer's incarnation was durable or the write had failed. A write that hangs does
neither.

## Fix

The node waits for `election_timeout_max`, whatever delays the write. It then removes its witness and answers. The
removal is no longer synced, because a witness that was not closed is invalid after a power loss anyway.

## Attempts that failed

None.

## Cost

A voter with a write error answers after 350 ms instead of 50 ms, with the default timeouts. If a configured
`witness_file` is on a disk where even the removal hangs, the node still cannot answer.

## Tests

`voter_whose_disk_hangs_lets_a_voter_without_a_witness_resume` in `crates/consensus/tests/cluster/disk_faults.rs`.
