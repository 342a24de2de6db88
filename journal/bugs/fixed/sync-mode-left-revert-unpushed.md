# A commit mode left a revert unpushed

## Who found it

The independent check of clients, by a model.

## How it showed

With `commit_mode = sync`, `SELECT anabranch_revert('HEAD')` succeeded, and the remote kept the old rows.

## Cause

Only DML and DDL counted as writes of a transaction. `anabranch_merge` and the modes `claim` and `remote` had the same gap.

## Fix

Both functions sync before they return, in every mode but `manual`. A sync at the transaction's end would be skipped by a rollback, which cannot undo the call.
A refusal in `claim` and `remote` would have taken the functions from those connections.

## Cost

One sync for each call. `anabranch_resolve` and `anabranch_reset` do not sync.

## Tests

remote/sync_mode_leaves_revert_unpushed.sh.
