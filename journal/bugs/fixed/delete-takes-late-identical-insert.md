# A delete removes one of the identical rows that have replaced its row

Fixed by [the merge guard](../../decisions/merge-guard.md). A delete conflicts if a late commit has put another row under its key.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The tester of the core, a model.

## How it showed

After `REKEY id ON DUPLICATE KEEP`, one clone deletes an event. A late clone deletes the same event and inserts two identical ones. Both
sync without a conflict, and one event is left. If the first clone also inserts the event again, two of three are left.

## Cause

The late rows take the ordinals 0 and 1, and the newer delete addresses ordinal 0. A single late row passes its insert on to the new key,
which conflicts with the delete. Identical rows pass on no writes, and `find_move` skips a write whose origin was removed.

## Fix

None.

## Attempts that failed

Commit 45c95e93 gave a delete or a reinsert a `moved` conflict if its origin was removed and unseen identical rows had its key. A model
tester showed that a choice of the delete then [retracted every identical late
insert](winning-delete-retracts-identical-inserts.md): of 50 pushed rows none was left, against 49 without the rule. The rule also
reported histories that f550863 had acknowledged. It was reverted, with its oracle rule and its test
`delete_conflicts_with_identical_rows_that_replaced_its_row`. The choice must be fixed first.

## Cost

None.

## Tests

The script migration/delete_takes_late_identical_insert.sh is an expected failure.
migration/winning_delete_retracts_all_identical_late_inserts.sh fails with the reverted rule.
