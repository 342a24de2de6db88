# A settlement hid from a clone that the remote had lost its commits

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/settlement_after_partial_recovery_drops_older_commits`. After a restore, a recent clone recovered the end of the log, with
a commit that was in doubt in an older clone. A `reset` in that clone settled the commit. Its next `sync` succeeded, and dropped
the only copy of the older acknowledged commits.

## Cause

The settlement made the restored remote's last entry the one that later requests require, without checking that this log has the
former one.

## Fix

The request for the last entry requires the former one. If the remote lacks that, the push is only fenced. Its commits stay
unacknowledged, as if a copy of the clone had delivered them, and `sync` still asks for `push --recover`.

## Attempts that failed

Failing the settlement with `history_mismatch` was rejected on paper. `migrate abort` settles first, and a clone whose lost
migration was replaced cannot recover before that abort.

## Cost

None.

## Tests

`settlement_does_not_hide_that_the_remote_lacks_the_ancestors_of_a_recovered_commit` in `crates/client/tests/client/backups.rs`.
