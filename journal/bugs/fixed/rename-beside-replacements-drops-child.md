# `ours` dropped a new child after a rename beside thousands of replacements

## Who found it

It was a recorded cost of [an earlier fix](rename-after-reload-drops-child.md).

## How it showed

One commit reloaded 12,000 users with new logins, and renamed another user. `ours` deleted that user's concurrent grant instead of cascading the login.

## Cause

A bulk write, and a log of more than about 4,000 rows, mark every update of the table as a replacement.

## Fix

`ours` is refused if it would delete a new child that `ON UPDATE` could keep, and the mark may not be exact. `resolve --sql` updates or deletes the child.

## Attempts that failed

None was built. Marks for single rows of a bulk write need a new commit format.

## Cost

`ours` also stops if the parent really was one of more than 1,000 replaced rows, and has another referenced value.

## Tests

`ours_is_refused_if_a_rename_cannot_be_told_from_many_replacements` in crates/client/tests/client/reinserted_parents.rs, and
`merge/ours_rename_beside_bulk_replacement_drops_new_child`.
