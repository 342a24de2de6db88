# `ours` subtracted a deleted child twice from a migrated count

## Who found it

A model, as a lead from deleted-orphan-subtracted-twice.md.

## How it showed

A late commit deleted the parent of a child that a migration had counted, and that a newer commit had deleted and subtracted. `ours` made the count -1.

## Cause

`ours` retracts the insert of the child, so the migration no longer counts it. The decrement is an unrelated write to the merge.

## Fix

An unattended `ours` stops before it discards the delete of a row that a migration has read. `theirs` and a repeated delete of the parent give the right count.
No commit records which decrement belongs to which delete, so a user who accepts the conflict has to correct the count.

## Attempts that failed

The first version compared only tables, so an unrelated counter stopped a policy. A model tester found that
(`unrelated_counter_stops_policy_after_count`).

## Cost

The conflict is also reported if that side updated the computed counter for another reason. It is not if a migration has changed the key of the child.

## Tests

`choice_does_not_silently_subtract_a_deleted_child_again` in crates/client/tests/client/side_effects.rs, and the script
merge/ours_subtracts_deleted_orphan_twice.
