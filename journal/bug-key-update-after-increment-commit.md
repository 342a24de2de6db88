# An increment is lost when the next commit changes the row's key (open)

## Who found it

An independent tester of the fixes in SQL, a model.

## How it showed

`key_update_in_later_commit_loses_update`. Two clones each commit `attempts = attempts + 1`, and then the same update of
the primary key. Both syncs succeed, and `attempts` is 1. With both statements in one commit they conflict.

## Cause

From reading `merge/row.rs`: once the newest writes to the old key are all deletes, its cells are not evaluated. The two
inserts under the new key are equal, and neither counts as having read the cell.

## Fix

None yet. The merge should still evaluate the cells of a key from which both sides moved the row.

## Attempts that failed

None in code. Carrying the reads of unpushed commits to the new key was rejected on paper: each key update would scan
them all, and on local branches an increment in a common ancestor would give a false conflict.

## Cost

None.

## Tests

None in `cargo test`. The script shows it.
