# An update reached the row that an undeliverable commit had replaced

## Who found it

A model, with random histories through the command line. [The abort's bugs](abort-replays-reused-key.md) had shown that no model combines key changes with aborts, resets, claims or retirements.
So it drew key changes, reinserts and references among those commands on three clones, and checked by a token in each row that every cell and reference stayed with its row. One of the first 300 histories failed.

## How it showed

A clone deleted a row and inserted another under its key at version 1, migrated, and updated the new row. Version 1 was then retired by force. The sync said that the first commit could not be delivered,
and pushed the update, which changed the former row. The same happened after an undeliverable bulk exchange of keys.

## Cause

[The check](writes-after-undeliverable-key-change.md) asked whether the omitted writes could have changed the row's *key*. For a table that no migration rekeys, only the mark of a key update said yes.
A delete and an insert leave the key as it is, and a graft has no marks for a bulk write. The references already conflicted.

## Fix

If the base row differs from the one that the author saw, every omitted write to its key other than an update of cells is a conflict. That includes an insert whose key another clone has used.

## Cost

An undeliverable bulk write may have replaced any row. So a later write to a row that it has changed now conflicts, even if it only updated cells. `theirs` ends the conflict, and the write must be repeated.

## Tests

`migration/update_passes_to_row_that_undeliverable_commit_replaced`.
