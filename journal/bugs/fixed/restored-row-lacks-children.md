# A row won against its delete, but lacked writes that the winner had

## Who found it

The model tester of the core.

## How it showed

After `sync --on-conflict ours` the row was back, but without:

1. A claim and a child that the clone had pulled after its last commit (`ours_drops_pulled_claim_and_child_of_restored_row`).
2. A child that had lost to the delete, if that was late for a migration which can move the parent (`restored_parent_lacks_child_that_lost_to_late_delete`).
3. All of its children, if the delete was at a retired version (`ours_against_retired_delete_drops_all_children`).

## Cause

1. A commit counted as the winner's only if one of the winner's commits descended from it.
2. The children were looked up at the last version that certainly keeps the parent's key.
3. A retired write cannot be retracted, and the resolution wrote only the conflicting row again.

## Fix

1. The search for defeated writes also accepts those in the entries that both logs have.
2. It follows the references of the retracted rows back to the delete, through the winner's lineage.
3. The choice is refused. Writing the children again would also restore those that a statement had deleted directly.

## Cost

In the third case an unattended `ours` now stops, also if a statement had deleted the child at that version. The second costs a lookup for each retracted row of the losing side. Speed was not measured.

## Tests

`crates/client/tests/client/restored_children.rs`.
