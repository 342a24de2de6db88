# The second clone with a short log dropped the rows that were still lost

## Who found it

A tester of the remote's fixes, a model.

## How it showed

`remote/second_recovering_clone_drops_rows`. After `push --recover` and `sync`, no branch of the clone had all of its
310 rows.

## Cause

The clone saved `before-recovery` only if it had to send a graft. Another clone had already recovered its parents,
behind a graft.

## Fix

The status of a branch says whether its log has a graft whose commit is still absent. The clone then saves the branch.

## Attempts that failed

None was built. Saving it always would leave a branch in every recent clone after a complete recovery.

## Cost

One more field in the unreleased protocol version 3. A status request reads the entry of each graft.

## Tests

`second_clone_with_a_short_log_keeps_the_rows_that_the_remote_still_lacks` in `crates/client/tests/client/backups.rs`.
