# Two deletes of one key conflict although both leave no row

## Who found it

The model tester of the merge guard, who ran hand-written histories with release 0.2.0 and with the guard.

## How it showed

Release 0.2.0 merges both histories. Now the sync stops with a conflict, and nothing is lost.

- `merge/deletes_of_equal_inserts_conflict`: two clones each insert one label and delete it in a later commit.
- `migration/deletes_conflict_after_joined_table_move`: a late delete meets a newer delete of the same row, and the migration copied that row
  from the second table of a join.

## Cause

Two deletes merge only if their authors had the same earlier writes to the key. In the first history, each author had only its own insert.
The second history merges if the join names the copied table first. Otherwise the guard does not take the two deletes for deletes of one row.

## Fix

None. `--theirs` finishes the first sync and leaves no row.

## Attempts that failed

None was built.

## Cost

None.

## Tests

The two scripts, which are expected failures.
