# A delete removed one of the identical rows that had replaced its row

## Who found it

The tester of the core, a model.

## How it showed

After `REKEY id ON DUPLICATE KEEP`, one clone deleted an event. A late clone deleted the same event and inserted two identical ones. Both
synced without a conflict, and one event was left. If the first clone also inserted the event again, two of three were left.

## Cause

The late rows take the ordinals 0 and 1, and the newer delete addresses ordinal 0. A single late row passes its insert on to the new key,
which conflicts with the delete. Identical rows pass on no writes, and `find_move` skipped a write whose origin was removed.

## Fix

A delete or a reinsert has a `moved` conflict if its origin was removed, and identical rows that none of the newest writes saw have its key.
The oracle has the same rule. Writes of release 0.1.0 are exempt, so its histories replay as before.

## Attempts that failed

None.

## Cost

A conflict, although both sides meant to delete the same row. Choosing the late side keeps its rows. Choosing the other side retracts all
of the identical late inserts. The check needs the lineage, which a retirement of the older version releases; that case was not tested.

## Tests

`delete_conflicts_with_identical_rows_that_replaced_its_row` in crates/client/tests/client/late_redirects.rs, and the script
migration/delete_takes_late_identical_insert.sh.
