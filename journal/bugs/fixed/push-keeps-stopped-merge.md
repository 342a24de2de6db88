# A stopped sync outlived the push of its commits

## Who found it
The leads report, by a model.

## How it showed
A sync stopped at a conflict, the other side reverted its write, and `push` succeeded. `conflicts` still listed the conflict, and
`resolve --theirs` retracted the acknowledged write (`push_keeps_obsolete_stopped_merge`).

## Cause
Only a pull or a merge removed the record of a stopped merge.

## Fix
Whenever the remote accepts commits, from a push, a sync or a claim, a stopped pull of that branch is discarded. A stopped branch merge
stays, because its conflicts do not depend on the remote.

## Attempts that failed
None.

## Cost
None was measured. No format changed.

## Tests
`accepted_push_ends_the_stopped_sync_of_its_commits` in `crates/client/tests/client/conflicts.rs`.
