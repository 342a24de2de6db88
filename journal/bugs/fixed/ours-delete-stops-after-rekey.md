# `--on-conflict ours` stopped at the second update of a deleted and rekeyed row

## Who found it

The model tester of the core.

## How it showed

We deleted a row that the other side updated before and after a `REKEY`. The policy won the first conflict, and stopped at the second.

## Cause

An undone update under an older key may have moved its row, so the second conflict counted as a side effect of the first choice.

## Fix

It does not if the winner has deleted the row of the decided conflict.

## Attempts that failed

None.

## Cost

None.

## Tests

`policy_completes_a_delete_against_updates_under_two_keys` in crates/client/tests/client/side_effects.rs, and the script
merge/ours_delete_stops_at_updates_of_two_versions.
