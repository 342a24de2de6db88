# One computed key marks all inserts of a bulk write

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones each inserted the same 10,500 rows with `OR IGNORE`, and changed the key of another row in that commit. The inserts conflicted, although they had joined before the mark existed.

## Cause

A bulk write has one list of read columns for all of its rows.

## Attempts that failed

None was built. A mark for each row needs a new format of the bulk metadata, and dropping the mark would lose rows.

## Tests

merge/key_update_stops_equal_bulk_inserts.sh is an expected failure.
