# Two separations of identical inserts repeated an edited row

## Who found it

A lead said that a superseded `MERGE MAX` value returns after a branch merge. A model reproduced it with random merges of three branches.

## How it showed

Two branches inserted the same row under `ON DUPLICATE KEEP`, and two merges moved one of the inserts independently. One merge also had an
edit of that row. When they met, the table had three rows, of which one had the value from before the edit
(`two_separations_repeat_edited_row`). Neither a merge rule nor a second schema version was needed.

## Cause

Of two copies of one row, a merge retracts one only if they have the same content, because an edit would otherwise be lost.

## Fix

A copy is also retracted if the other one was made of all its writes and more, and nobody has written it since. The amendments of the two
separating commits list those writes.

Both copies still stay if each has an edit that the other lacks, or if they differ and the row had already moved once.

## Attempts that failed

None.

## Cost

Such a merge reads the log back to the two separating commits. This was not measured.

## Tests

The script, and `copy_that_lacks_an_edit_yields_to_the_concurrent_copy_that_has_it`.
