# A new clone could not read a revision behind a late bulk commit

## Who found it

The independent check of the operator's tools, by a model.

## How it showed

In a new clone, `--as-of`, `diff`, `switch -c` and `reset` failed with "chunk is missing" for a commit that followed a bulk commit, if both were delivered after a migration.

## Cause

`build_selection` merges the commits after the revision's last whole entry. It pinned their bulk trees, but never downloaded them.

## Fix

It first downloads the trees whose roots the clone lacks. A clone that has them all does not contact the remote, so its offline reads still work.

## Cost

One lookup in the store for each bulk tree of those commits.

## Tests

migration/new_clone_cannot_read_revision_behind_late_bulk_commit.sh.
