# A commit with a very long message could not be pushed

## Who found it

A model tester noted it, and a model reproduced it.

## How it showed

`anabranch_commit` accepted a message of 120 MB. Every later push failed with `limit`.

## Cause

A push cannot divide a commit, a request has at most 96 MiB, and nothing limited the message.

## Fix

A commit or a claim with a message above 1 MiB is refused with `limit` before anything changes.

## Attempts that failed

None.

## Cost

Messages between 1 MiB and about 96 MiB used to be delivered. Existing commits are not checked; for one that is too long, the hint of `push` names a `reset`.

## Tests

`commit_message_is_refused_above_the_limit_and_delivered_at_it` in crates/client/tests/client/sync.rs, and the script
remote/long_commit_message_blocks_pushes.sh.
