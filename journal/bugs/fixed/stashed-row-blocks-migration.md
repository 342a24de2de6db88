# A migration failed on an uncommitted row that was already deleted

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

A clone inserted a child and deleted its parent, both uncommitted. A migration that adds a `CHECK` then failed on that child. Correcting any other row that had been
edited before the delete did not help either, and neither did `theirs`. Only a commit did.

## Cause

[The edits before such a delete are stashed](child-of-transient-parent.md). If a migration keeps the rows of the edited tables, it runs on the stashed changes and then on the later edits,
so the first run checked rows that the user could no longer see.

## Fix

If the stashed rows fail, the migration stashes the later edits too, and runs on the result.

## Attempts that failed

Always stashing them was rejected on paper. Edits that stay plain move to the new version, so a retirement cannot make them undeliverable.

## Cost

A migration that fails on the stashed rows propagates its run once more. Not timed.

## Tests

`migration/deleted_uncommitted_child_blocks_migration`.
