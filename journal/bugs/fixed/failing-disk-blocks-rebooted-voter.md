# A voter that could not write kept a rebooted voter out

## Who found it

The tester of the remote's fixes, a model.

## How it showed

`failing_disk_blocks_rebooted_voter`. The cluster stopped with two healthy voters of three. The introduction of
incarnation numbers caused this.

## Cause

A node stored a peer's new incarnation before it answered a probe, and the writer repeats a failed write forever.

## Fix

Such a node keeps the number in memory, removes its witness and answers. It acknowledges nothing before the number is
durable. If it restarts instead, it must hear from so many voters that one of them has the number.

## Attempts that failed

The first version waited for an error from the write, which never comes. Answering without removing the witness was
rejected, since a restart would forget the number.

## Cost

A start of that node before the number is durable needs the answers of a reboot.

## Tests

`voter_that_cannot_write_lets_a_voter_without_a_witness_resume` in `crates/consensus/tests/cluster/disk_faults.rs`.
