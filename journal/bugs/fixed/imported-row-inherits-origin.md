# An imported row took the identity of a deleted row

## Who found it

The tester of the clients, a model.

## How it showed

`imported_row_inherits_origin_of_deleted_row`: row 1 moved to key 5 and was deleted, and an imported row 5 moved to key 1. A concurrent
update of the old row landed on the imported one.

## Cause

Only `INSERT` logged that a tracked key has a new row, so the log concluded that row 1 had returned.

## Fix

Every edit without SQL logs its inserts under tracked keys.

## Attempts that failed

None.

## Cost

An import looks up each key that an uncommitted key update has used. It was not timed.

## Tests

The script and `imported_row_does_not_take_the_writes_of_a_deleted_row`.
