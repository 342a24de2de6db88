# A child stays deleted if its two parents return concurrently

Fixed by [the merge guard](../../decisions/merge-guard.md). A child belongs to the operation of the delete that cascaded to it, and returns with that operation or conflicts.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

A resolution restored one parent of a comment, and a concurrent revert the other. The comment stayed deleted
(`concurrent_revert_lacks_child_of_two_parents`). Two concurrent resolutions do the same (`concurrent_resolutions_lack_child_of_two_parents`).

## Cause

Each of the two commits sees the other parent as absent, and a merge restores no row by itself.

## Fix

None yet. Pull before the revert.

## Attempts

A commit that leaves the child deleted was made to confirm the delete of its other parent, so that the two commits conflict. The winning revert or
resolution then restored the child, and the client tests passed.
A model tester showed that `ours` then deleted a user whom another clone had restored, and that a correct merge became a conflict
(`ours_deletes_user_that_other_clone_restored`, `confirmed_delete_drops_revert_of_both_parents`). It was undone.

## Cost

None.

## Tests

Only the script, which fails.
