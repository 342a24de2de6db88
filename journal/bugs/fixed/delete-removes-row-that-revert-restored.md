# A delete removed a row that a revert had returned two versions earlier

## Who found it

The independent check of merges, by a model.

## How it showed

`migration/delete_removes_row_that_revert_restored_two_versions_earlier`: a revert returned a row of version 1 to the key of an equal insert of version 2.
A concurrent delete at version 3 removed both.

## Cause

The delete was checked for inserts on its path that its author lacked. It had had this insert, together with the key change that is now discarded.

## Fix

A discarded removal on the path of the base row counts as a new row too.

## Attempts that failed

None.

## Cost

None was measured.

## Tests

The script.
