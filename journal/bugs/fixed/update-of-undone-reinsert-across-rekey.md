# An update of an undone reinsert changed the restored row across a REKEY

## Who found it

The command model, with seeds 166, 254 and 477.

## How it showed

A row was deleted, inserted again, rekeyed by a migration and then updated. A late commit restored the original row. The update
applied to that row without a conflict if its column had a merge rule, so a counter had the increments of both rows.

## Cause

An update conflicts with the undoing of an insert or a delete that its author had. That rule followed the key back only to the last
migration that changed keys. Beyond it, only deletes counted.

## Fix

The rule also follows the origins of the update (`find_undone_replacement` in `merge/reinsert.rs`). It leaves out key updates, after which a
migration can derive the same key. It also leaves out two commits that a remote has already accepted, so published histories merge as before.

## Attempts that failed

The first version exempted every pair of commits in the log. Seed 2768 of the history simulation restored such an update later.

## Cost

One more index lookup for each source of an updated row, if the update's author has missed a late commit.

## Tests

`update_of_an_undone_reinsert_does_not_pass_to_the_restored_row` in `crates/client/tests/client/migrated_reinserts.rs`, the script
`migration/update_of_undone_reinsert_passes_to_restored_row`, and the oracle of the history simulation.
