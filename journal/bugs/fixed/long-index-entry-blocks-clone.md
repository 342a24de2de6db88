# An index entry over the size limit blocked a clone

## Who found it

The merge report and the report on leads, by models.

## How it showed

`merge/merged_index_entry_blocks_sync` and `migration/late_row_over_index_limit_blocks_migrate`: `sync` or `migrate` failed
with `limit`, without a row or a conflict.

## Cause

Both paths gave the index builder a row that was too large. The merge found the conflict but kept the merged row. A change of
the primary key skipped validation, although each index entry ends with that key.

## Fix

A conflicting row over a size limit keeps the branch's cells. A step that only changes keys checks the size limits, and
rejects the row by name.

If a published migration rejects the clone's commits, `migrate` also records the failures as the conflicts of a stopped pull, as
for a staged migration. `resolve --theirs` retracts those writes at the old version, and the next `migrate` succeeds.

## Attempts that failed

None.

## Cost

A change of the primary key sums the cell lengths of each row. It was not timed.

## Tests

`a_merged_row_whose_index_entry_is_too_long_is_a_conflict` and `a_late_row_whose_index_entry_a_rekey_makes_too_long_is_named`
in `client/tests/client/migrations/publication.rs`.
`a_late_row_that_a_published_migration_rejects_is_resolved_or_corrected` has the resolution. For a while the script of the late row
accepted a correcting commit instead. It is the original again.
