# A message failed with an ordinary error and kept its remote write

## Who found it

The independent check of clients, by a model.

## How it showed

With `commit_mode = remote`, `UPDATE ...; SELECT ...` failed with `57014` when the query timed out. The remote had the update, so a retry applied it twice.

## Cause

The write commits by itself, and only `VC003` was converted after that.

## Fix

Every error that follows a remote write of the same message or pipeline is `08007`, and says that the write is committed.

## Attempts that failed

None. Refusing a write that a query follows would have taken away a use that works.

## Cost

None.

## Tests

remote/remote_mode_failed_message_keeps_write.sh, and `error_after_a_remote_write_of_the_same_message_invites_no_retry` in crates/pgwire/tests/pgwire/commit_modes.rs.
