# A retirement overlooked a clone after a node was killed

## Who found it

The report on admitted issues, by a model.

## How it showed

`migration/retirement_after_node_kill_strands_commit`: an unforced retirement succeeded, and the commit of a new clone was
undeliverable.

## Cause

A node kept the records of clones in memory for up to two seconds.

## Fix

The reply to the first request of a clone waits until its record is replicated, and asks the leader to do that at once. It
waits at most one second, so that a cluster which cannot write still serves reads.

## Attempts that failed

None.

## Cost

One Raft entry for each new clone, and a lookup in each sync. Neither was timed.

## Tests

`the_first_request_of_a_clone_is_recorded_before_its_reply` in `client/tests/client/migrations/publication.rs`.
