# `resolve --sql` wrote another row than it was shown

## Who found it

The independent check of merges, by a model.

## How it showed

After `resolve --ours` had given a key to Carol, an update of Bob made Carol an admin. A key update of a row that was shown under two keys
left two rows, and so did a key update followed by `resolve --ours`.

## Cause

The statements run on rows that show the remote under a conflicting key, and their result was copied to whichever row had the key after the
choice. A later choice could also discard the key change from which they had moved a row.

## Fix

The guard's test for the same row compares the shown row with the one that the writes in effect give, for each row that the
statements write or refer to. A later choice is refused if it changes the status of a write that they built on. See [the check of
statements](../../decisions/statements-and-the-guard.md).

## Cost

One more index of the incoming commits for each such command. Not timed.

## Tests

The scripts merge/sql_after_ours_updates_other_row.sh, merge/sql_key_update_under_both_keys_duplicates_row.sh and
merge/ours_after_sql_key_update_duplicates_row.sh, `row_that_has_lost_its_key_is_neither_written_nor_referred_to`, and
`statements_mixed_with_choices_keep_rows_and_parents`.
