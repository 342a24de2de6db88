# `ours` gave the child of a deleted row to the next row with its key

## Who found it

The model tester of the fixes.

## How it showed

One commit deleted a user and inserted another with the same ID. `ours` changed a concurrent post of the first login to the
second.

## Cause

The commit records an update. It marked that as a replacement only if the delete had reached a child, so `ours` applied `ON UPDATE
CASCADE`.

## Fix

Every `DELETE` is marked if a foreign key with that action refers to columns of its table outside the primary key.

## Attempts that failed

None.

## Cost

`INSERT OR REPLACE` of a row without children still counts as an update.

## Tests

`child_of_a_deleted_parent_does_not_follow_the_unique_value_of_the_next_row_with_its_key` in
crates/client/tests/client/resolution_actions.rs, and the script merge/ours_gives_child_of_deleted_parent_to_new_row.sh.
