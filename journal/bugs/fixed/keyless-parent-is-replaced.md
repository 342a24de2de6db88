# A child passes to another row of a table without a primary key

## Who found it

It is a recorded cost of [an earlier fix](unique-reference-check.md).

## How it showed

One clone deletes a user, and inserts another with the same UNIQUE login in a later commit. A concurrent grant then belongs to the new user.

## Cause

`REPLACE` and reloads give a row a new hidden key, so the check takes every insert into such a table for the row that had the value before.

## Fix

The merge finds the rows that lost the value in the unseen log entries, and applies the rules of a primary key. The insert is another row if the former one
was renamed, or if an earlier commit deleted it and the two differ.

## Attempts that failed

The author marked each insert that replaced the committed holder of a referenced value, and only a marked insert kept concurrent children.
That was built, and reported this case. It was dropped for two faults that its runs showed. An equal row conflicted if a commit lay between
its delete and its insert, because the author no longer has the deleted row. A later `REPLACE` of the new row hid the reuse again.

Comparing the two rows in the merge was at first rejected for the cost below.

## Cost

If a new child refers to a concurrently inserted row of such a table, the merge reads the unseen log entries once for that foreign key, while other pushes
wait. It caused [three regressions](keyless-parent-check-reads-unrelated-deletes.md), whose entry has the present limits.

## Tests

`child_conflicts_with_another_row_that_takes_a_value_without_a_primary_key` and `child_merges_with_a_write_that_keeps_its_row_without_a_primary_key` in
crates/client/tests/client/reinserted_parents.rs, and `merge/child_passes_to_reinserted_keyless_parent`.
`merge/child_passes_to_keyless_parent_after_bulk_delete` covers a bulk delete.
