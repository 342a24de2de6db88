# `ours` was refused for a retired delete that followed a backfill

## Who found it

A model tester, as a regression of [an earlier fix](bug-backfill-omits-row-after-retirement.md).

## How it showed

An edit could not win against the retired delete of a comment. The message said that a backfill had not counted the comment, although it had.

## Cause

The refusal considered every migration, also those before the delete.

## Fix

It considers only the migrations after the version of the loser's oldest delete of the row.

## Attempts that failed

None.

## Cost

If a later migration has changed the keys of the row's table, the delete is not found, and every migration still counts.

## Tests

`row_is_written_again_if_its_retired_delete_followed_the_backfill` in crates/client/tests/client/retired_writes.rs, and
`merge/ours_is_refused_for_delete_after_backfill`.
