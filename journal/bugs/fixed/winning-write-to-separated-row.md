# A winning write to a moved row changed the row that had its old key

## Who found it
The merge report, by a model.

## How it showed
`merge/ours_after_separation_deletes_other_row`. Under `ON DUPLICATE KEEP`, the remote moved a pushed row to another key. Its author
deleted it before pulling and chose `ours`. That deleted another clone's acknowledged row, and left the author's own. An update overwrote
the other row in the same way.

## Cause
A choice undoes every write of the losing side to the conflicting key. After a separation, those are the move and the writes of a different
row.

## Fix
A choice is refused with the code `conflict` if it would restore an insert that the losing side has moved. The message names the new key.
The user chooses the other side and repeats the write. Under `KEEP`, the same holds if the losing side retracted the insert without a
copy, and has a concurrent insert of its own under that key.

## Attempts that failed
None. Applying the write to the copy was not tried: the copy can have later writes and children, and can have moved again.

A late row that a separation copies out of the base, so that an edited row keeps the key, has no insert to restore. The check does not
cover it, and that case was not tested.

## Cost
An unattended `--on-conflict ours` stops with status 3 in this case. A choice reads the index of copies once for each insert that it
restores in a table with a content key. Speed was not measured. No format changed.

## Tests
`write_to_a_moved_row_cannot_win_against_the_row_that_has_its_old_key` in `crates/client/tests/client/duplicates.rs`.
