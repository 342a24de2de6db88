# Two equal resolutions insert their row twice under `KEEP`

Fixed by [the merge guard](../../decisions/merge-guard.md). Concurrent inserts of `resolve --sql` with one content key conflict.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The tester of the fixes, a model.

## How it showed

Two branches resolve one conflict with the same statements, which also insert an event. Their merge has two events.

## Cause

[An earlier fix](keep-insert-of-resolution-fuses.md) made such an insert an ordinary one.

## Fix

None yet.

## Attempts that failed

The insert got the kind of a moved row's copy, whose equal digests count once. The digest covered the conflicting commits, the resolved rows
and the inserted row. That was built and passed this case. It was undone because an independent tester, a model, found that other rules
recognize a new row by its kind. A second `resolve --sql` that wrote the row fused it with an unrelated one, which loses a row
(`second_resolve_step_fuses_keep_inserts`). A revert missed the row after it had moved (`revert_keeps_moved_insert_of_resolution`).

## Cost

None.

## Tests

The script merge/equal_sql_resolutions_insert_keep_row_twice.sh, which is an expected failure. The other two scripts pass.
