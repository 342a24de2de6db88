# Two deletes of one key conflict although both leave no row

## Who found it

The model tester of the merge guard, who ran hand-written histories with release 0.2.0 and with the guard.

## How it showed

Release 0.2.0 merges both histories. The guard stopped both with a conflict, and nothing was lost.

- `merge/deletes_of_equal_inserts_conflict`: two clones each insert one label and delete it in a later commit.
- `migration/deletes_conflict_after_joined_table_move`: a late delete meets a newer delete of the same row, and the migration copied that row
  from the second table of a join.

## Cause

Two deletes merged only if their authors had the same earlier writes to the key. In the first history, each author had only its own insert.
The second history merges if the join names the copied table first. Otherwise the lineage leads to the row of the first table, and that row still being there looked like a move.

## Fix

Two deletes now merge unless a key change is among the writes to the key that only one author had. Without that exception, one side could move the row
away, reuse its key and delete the new row, and the other side's delete of the moved row would be lost. Rule 4 still requires that the deleting authors
together had every update. The oracle's checker passes the new rule.

An unchanged source that the migration always keeps is no longer taken for the moved row, unless an unseen commit has changed a key or amended a write. The joined row may then have another key, which the lineage does not tell.

## Attempts that failed

None was built.

## Cost

None.

## Tests

The two scripts, and `guard::delete_merges_with_the_delete_of_a_later_row_unless_the_first_has_moved`.
