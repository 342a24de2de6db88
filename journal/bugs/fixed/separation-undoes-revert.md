# A second separation of identical inserts undid a revert

## Who found it

The model tester of [the fix for repeated rows](two-separations-repeat-edited-row.md), which caused it.

## How it showed

Two merges moved one row under `ON DUPLICATE KEEP`. One had an edit of the row, and the other also had the revert of that edit. When they met,
the reverted value stayed (`separation_undoes_revert_of_edit`).

## Cause

The copy that was made of fewer writes counted as the older one. A revert also leaves fewer writes.

## Fix

A copy is outdated if the other copy's commit had all of the same writes and amendments of the row, and more.

## Attempts that failed

None.

## Cost

One more read of the row's amendments for each pair of copies. This was not measured.

## Tests

The script, and `copy_with_a_reverted_edit_yields_to_the_concurrent_copy_without_it`.
