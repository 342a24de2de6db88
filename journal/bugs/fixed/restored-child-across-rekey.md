# Across a rekey, a restored child brought back a deleted parent

## Who found it

The tester of the core, a model, gave the lead.

## How it showed

The delete of an issue lost, and its comment returned. The author of the comment, deleted after a rekey of the users, returned
too.

## Cause

A cascaded child stays deleted if a newer version deletes its other parent, but that search ends where the parent's key changes.
The conflict at the newer version then undid the delete.

## Fix

If a child exists only because the resolution has restored it, the resolution applies the `ON DELETE` action of its deleted parent
at the version of that delete, and those of its descendants. It does not if that would delete a row which the winner has written.

## Attempts that failed

Applying the cascade also to a child that was deleted at the same version as its parent removed rows that had won a conflict.

## Cost

That delete is a write of the resolution, so it stays if the delete of the parent is reverted.

## Tests

`restored_child_does_not_restore_a_parent_that_was_deleted_after_a_rekey` in crates/client/tests/client/resolution_actions.rs, and
the script merge/restored_child_restores_parent_across_rekey.sh.
