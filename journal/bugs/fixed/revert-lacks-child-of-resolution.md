# A revert restored a parent without the children that a resolution had detached

## Who found it

The token model.

## How it showed

The delete of an issue lost a conflict while the user who watched it was deleted, so the watch stayed deleted. Reverting the
delete of the user did not restore it. A reference that a resolution had set to NULL stayed NULL in the same way.

## Cause

A revert retracted only the writes of its commit, which had never written that child.

## Fix

A revert that restores a parent also retracts the standing cascades of retracted deletes whose rows then have all of their
parents, and the NULLs that later resolutions wrote to references to that parent.

## Attempts that failed

None.

## Cost

Such a revert reads the log back to the retracted deletes. It also restores a reference that `resolve --sql` set to NULL. Commits
of format version 2 or older and bulk writes do not mark their cascades, so their children stay deleted.

## Tests

`cascaded_child_returns_when_the_later_delete_of_its_other_parent_is_reverted` and
`revert_of_a_delete_restores_a_reference_that_a_resolution_set_to_null` in crates/client/tests/client/resolution_actions.rs, and
the script merge/revert_lacks_child_of_two_deleted_parents.sh.
