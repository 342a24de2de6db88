# A late delete did not conflict with a newer insert across a REKEY

## Who found it

The tester of the core, a model.

## How it showed

`migration/late_delete_misses_insert_after_rekey`: two clones delete one row. One of them then publishes a `REKEY` and inserts the same
content again. The other's late delete merged without a conflict. With an unrelated migration it is an `existence` conflict.

## Cause

The rules on existence follow a key back only to the last migration that changed the keys of its table. The deleted row is in no base, so
no lineage connects it with the new key.

## Fix

When a late delete meets a concurrent one, the merge passes the deleted row through the migrations in a trial, and records its keys as
redirects. An insert of such a key conflicts if its author missed one of the deletes, whichever arrives second. The conflict names the
incoming side's row, so `theirs` retracts that write. Like other redirects, this decides only acceptance.

Not covered are two deletes that both precede the upgrade while the inserting clone migrated without pulling, bulk deletes, and rows
that the migration rejects in the trial. No write is lost in those cases: the deleted row is gone, and the insert stands.

## Attempts that failed

The first version counted every write without a base row as an insert. Seed 1152 of the history simulation showed a false conflict with a
resolution that had restored the row against the first delete. It also ignored a first delete that had been retracted,
which seed 46 of the model test showed. And it blamed a merge for an insert and a delete that were both in the log (seed 1632).

## Cost

One more propagation for each migration, in a merge that has such a pair of deletes. It was not timed.

## Tests

`late_delete_conflicts_with_a_reinsert_under_the_new_key_in_both_orders` in `client/tests/client/migrated_deletes.rs`. The history
simulation accepts this conflict only where its oracle has a deleted row and a later insert that missed the delete.
