# A replaced column hides that a different row has a parent's key

## Who found it

The model tester of the fixes.

## How it showed

A user was deleted, a migration replaced the column `name`, and another user was inserted under the same key. A concurrent child
of the first user then belonged to the second.

## Cause

The deleted and the inserted row are compared in the columns that both versions have.

## Fix

None yet.

## Attempts that failed

None was made, for lack of time.

## Cost

None.

## Tests

The script merge/replaced_column_hides_reinserted_parent.sh, which fails.
