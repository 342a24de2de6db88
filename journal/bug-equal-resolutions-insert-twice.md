# Two equal resolutions inserted their row twice under `KEEP`

## Who found it

The tester of the fixes, a model.

## How it showed

Two branches resolved one conflict with the same statements, which also inserted an event. Their merge had two events.

## Cause

[An earlier fix](bug-keep-insert-of-resolution-fuses.md) had made such an insert an ordinary one.

## Fix

The insert has the kind of a copy, whose equal digests count once. The digest covers the commits of both sides that cause the conflicts, the
resolved rows, and the inserted row with its key. Resolutions of different commits, or with different results, still insert a row each.

## Attempts that failed

The kind alone was rejected on paper: `migrate abort` and `revert` take a commit with a copy for an automatic one, and would drop or keep
it. The mark `RESOLVING_INSERT` prevents that.

## Cost

The writes of the conflicts are read once more. There are still two rows if the branches give the insert different ordinals, or if a
migration in between gives them different conflicts.

## Tests

`inserts_of_sql_resolutions_count_once_under_keep_only_if_the_resolutions_are_equal` and the test after it in
crates/client/tests/client/resolution_writes.rs, and the script merge/equal_sql_resolutions_insert_keep_row_twice.sh.
