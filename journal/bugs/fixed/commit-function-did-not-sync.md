# `anabranch_commit` did not sync in a commit mode

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

With `commit_mode = sync`, a commit of earlier changes was not on the remote when the call succeeded.

## Cause

Only a transaction with a write applied the commit mode, and the call is no write.

## Fix

In every mode but `manual`, a transaction in which the call has made a commit syncs when it ends. A failure of that sync is `08007`.

## Attempts that failed

None.

## Cost

One sync for each such commit.

## Tests

remote/sync_mode_leaves_commit_function_unpushed.sh, and `commit_function_syncs_in_every_mode_but_manual` in crates/pgwire/tests/pgwire/commit_modes.rs.
