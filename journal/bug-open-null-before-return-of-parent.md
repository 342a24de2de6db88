# One choice restores a parent but leaves its reference NULL

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

`ours` restored an issue and its owner, but the issue had no owner (`ours_restores_parent_but_keeps_own_null`).

## Cause

An early round sets the reference to NULL. A later one restores the owner for another row.

## Fix

None yet.

## Attempts

`Choice::resolve` was made to postpone `write_nulls` while its round retracts any delete. That passed the script and the client tests.
It was ready too late for an independent test before the release, and is not included.

## Cost

None.

## Tests

Only the scripts named above, which fail.
