# Deletes conflicted across a migration although no side had the row

## Who found it

The report on admitted bugs and the tester of the core, both models.

## How it showed

- `migration/obsolete_conflict_stops_after_rekey`: one side deleted a row. The other updated it, and deleted it after a `REKEY`.
- `migration/equal_deletes_conflict_after_one_to_many_migration`: one side deleted a derived row, and a late commit removed the same one.
- A late update of a dropped column conflicted with a delete, although such a write has no effect.

## Cause

The search for obsolete conflicts followed a row only under one key, and counted every update. A row whose source has other targets counts
as moved, because a write records only its own origin.

## Fix

The merge function is unchanged, and `resolution/obsolete/migrated_deletes.rs` resolves the three conflicts without a user. It follows a row
through the runs of the side that updated it, and confirms the deletes that it finds. A revert of one finds the provisional write through
its origins. A `moved` delete is repeated if every remaining target had the same source for the deleting side. A dropped column counts only
in a pull, where its migration is published.

## Attempts that failed

The first version took a swap of keys for a write to a dropped column if the rows differed only there. An independent tester, a model, showed
that the delete then removed the other row (`dropped_column_hides_key_swap_from_delete`).

A rule in the merge would need all targets that an author saw, which no write records.

## Cost

Such a sync makes a resolving commit. `push` alone still reports the conflict.

## Tests

`update_is_no_conflict_once_both_sides_have_deleted_its_row`, `delete_of_a_derived_row_merges_only_with_its_removal` and
`late_write_to_a_dropped_column_does_not_conflict_with_a_delete` in `client/tests/client/migrated_deletes.rs`.
