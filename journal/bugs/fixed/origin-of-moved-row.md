# A commit did not tell which row a key update had moved

## Who found it

The testers of the fix for key updates, which are models.

## How it showed

- `row_replaced_under_temporary_key_takes_update`: a new row counted as the old one back under its key, and took a concurrent update.
- `theirs_drops_new_row_under_key_of_moved_row`: a new row counted as the moved one, and was retracted with the key update.
- `unrelated_delete_resolves_two_key_updates`: the delete of any new row ended that conflict, and the row stayed under both keys.
- `key_updated_back_conflicts_with_child`: a child conflicted although its parent was back under its key.

## Cause

The read log followed a moved row by its key, and missed that an insert had replaced it. The commit then dropped even that
knowledge, so later code guessed which old and new keys belong together.

## Fix

The log records an insert under a marked key, and a row write stores the key that its row had before the commit. Resolutions pair
keys by it, `resolve --sql` follows a deleted row back to the conflicting key, and the check of references follows the parent back.
If the new row is in a later commit than the retracted move, the resolution writes it again.

## Attempts that failed

Comparing the parent's cells before and after was rejected on paper, because different rows can have equal cells.

## Cost

One more key in each write of a moved row, which needs protocol 3. Beyond about 1,000 key updates the origin is unknown, and the earlier rules apply.

## Tests

`crates/client/tests/client/former_keys.rs`, `oracle/reference.rs` of the simulation, and the four scripts.
