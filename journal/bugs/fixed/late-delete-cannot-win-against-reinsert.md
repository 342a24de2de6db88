# A late delete cannot win against a reinsert across a REKEY

## Who found it

A model tester of the migration fixes.

## How it showed

`ours` is refused for [that conflict](late-delete-misses-insert-after-rekey.md), and `resolve --sql` finds no row to delete.
Nothing changes. `theirs` and a second delete give the intended rows.

## Cause

The conflict names only the deleted row, at its old version. No lineage leads from there to the insert that would have to be retracted.

## Fix

The guard compares rows and not keys. Both deletes removed the same row, so they merge, and the later insert is another row that the late
delete never addressed. There is no conflict left to win.

## Attempts that failed

None.

## Cost

None.

## Tests

`migration/ours_delete_is_refused_against_reinsert_after_rekey`.
