# One key change marked all inserts of a bulk write

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones each inserted the same 10,500 rows with `OR IGNORE`, and changed the key of another row in that commit. The inserts conflicted, although they had joined before the mark existed.

## Cause

A bulk write has one list of read columns for all of its rows.

Every key update logs the mark, because the executor does not know whether its row is committed.

## Fix

A bulk write gets the mark only from a row whose net write is a plain insert. The key change of a committed row is its own kind of write, and needs no mark.

## Attempts that failed

A mark for each row was rejected on paper. It needs a new format of the bulk metadata, which running nodes of the last release could not read.

## Cost

Up to three lookups for each of the at most 4,096 logged rows of the table. One computed insert still marks all inserts of its bulk write, and so do more than 4,096 key updates.
The manual's limits say that the reads of a bulk write are recorded for the whole change.

## Tests

merge/key_update_stops_equal_bulk_inserts.sh and `only_an_inserted_row_marks_the_inserts_of_a_bulk_write`.
