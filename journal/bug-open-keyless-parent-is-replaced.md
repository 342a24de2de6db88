# A child passes to another row of a table without a primary key

## Who found it

It is a recorded cost of [an earlier fix](bug-unique-reference-check.md).

## How it showed

One clone deletes a user, and inserts another with the same UNIQUE login in a later commit. A concurrent grant then belongs to the new user.

## Cause

`REPLACE` and reloads give a row a new hidden key, so the check takes every insert into such a table for the row that had the value before.

## Fix

None yet. A primary key prevents it.

## Attempts that failed

The author marked each insert that replaced the committed holder of a referenced value, and only a marked insert kept concurrent children.
That was built, and reported this case. It was dropped for two faults that its runs showed. An equal row conflicted if a commit lay between
its delete and its insert, because the author no longer has the deleted row. A later `REPLACE` of the new row hid the reuse again.

Comparing the two rows in the merge was rejected on paper. The write index cannot find a deleted row by a value, so the leader would read
the log while other pushes wait.

## Cost

None.

## Tests

The script merge/child_passes_to_reinserted_keyless_parent.sh, which is an expected failure.
