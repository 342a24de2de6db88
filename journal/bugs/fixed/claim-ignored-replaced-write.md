# A claim ignored the constraints of a write that a later one replaced

## Who found it

[The test of the fixes of commit modes](../../checks/testing-the-fixes-of-commit-modes.md), by a model.

## How it showed

A claim inserted a user, deleted it again, and recorded that the name was free. It was acknowledged although the remote had a user with that name.

## Cause

The merge checks the last state of each row, and the guard had only [the writes that fail or are rolled back](claim-ignored-failed-write.md).

## Fix

When a transaction writes a row for the second time, it records what the constraints read for the state that it replaces.

| The second write | The claim depends on |
|---|---|
| Changes a unique value or a reference | The other holders of the replaced value, or its parent |
| Restores a referenced value that an earlier statement has removed | The children of that value |
| Deletes the row | The existence of its key |
| Changes a column of a `CHECK`, and so did an earlier update | All columns of that constraint in the row |

## Attempts that failed

Depending on the whole row, as after a rollback, was rejected on paper. A claim that takes a row and then increments its counter would be stale after every concurrent increment.

## Cost

A claim that changes a counter twice depends on its value if a `CHECK` reads it, so a concurrent increment makes it run again. Counters without a `CHECK`, and single increments, do not.
A transaction that records its reads keeps the keys of the updated rows for each changed column of a table with a `CHECK`, as at most 1,024 ranges. Not timed.

## Tests

remote/claim_ignores_constraints_of_undone_write.sh, and `claim_guards_the_constraints_of_a_write_that_a_later_one_replaces` in crates/client/tests/client/claims.rs.
