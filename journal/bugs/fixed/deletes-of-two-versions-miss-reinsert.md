# Deletes at two versions hid a reinsert across a REKEY

## Who found it

The command model, with seed 194.

## How it showed

Two clones deleted one row, before and after an unrelated migration. One of them then rekeyed the table and inserted the row
again. The other's late delete merged with that insert, although they conflict across any other migration.

## Cause

The [check of late deletes](late-delete-misses-insert-after-rekey.md) looked for the second delete only at the version of the first.

## Fix

It also covers a late delete of a row that the branch no longer has at the last version with that key.

## Attempts that failed

Including rows whose insert had been reverted gave a conflict that the oracle could not justify, in seed 140 of the history simulation.
One more row that the migration rejected then hid all others (seed 1455), so the trial is now repeated up to twice without such rows.

A model tester showed that the rule stopped `push --recover` of two such commits that the previous release had accepted, and that `theirs` then deleted
the row. Two commits of one lost log are now exempt (`delete_and_reinsert_that_a_lost_log_has_accepted_are_recovered` in
`crates/history/tests/history/moves.rs`, and `migration/recovery_of_released_history_drops_reinserted_row`).

## Cost

One more row lookup for each late delete in a table whose rows a migration moves.

## Tests

`late_delete_conflicts_with_a_reinsert_after_a_delete_at_another_version` in `crates/client/tests/client/migrated_reinserts.rs`, and the script
`migration/delete_of_other_version_misses_insert_after_rekey`.
