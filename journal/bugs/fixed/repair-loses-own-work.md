# A repair could not read the clone's own commits

## Who found it

The clone and operator reports, by models.

## How it showed

After the shared store was lost, every command failed with `missing`: `clone/repair_fails_with_unpushed_commit`, `download_fails_with_unpushed_commit`, `repair_fails_with_older_branch` and `repair_fails_after_release_upgrade`.

## Cause

A clone's log is a delta over the mirror's log tree, and a scan also reads the tree below. A download holds another window of 256 entries, so it never brought that tree back. Uncommitted changes after `reset --hard` had the same fault: they are deltas over the tables of a later entry than the one that is downloaded.

## Fix

The repair reads the clone's entries by point lookups, which end in the delta or on a path that the clone wrote, and builds a log of only those. Uncommitted edits are moved from the lost tree to the downloaded one without a diff. The trees of a bulk commit that came from a remote branch are downloaded. This needs no format change, so it also repairs clones that are already stuck.

## Attempts that failed

None. Eager log trees were rejected on paper, because they would not help existing clones.

## Cost

None outside a repair.

## Tests

`storage/repairs.rs`: a log of 260 entries with a split entry, earlier revisions, and a merged bulk commit.
