# `ours` deleted their new row under a key that our row left after a conversion

## Who found it

A model tester.

## How it showed

Two clones inserted different rows with the key 7. A migration made it 107, and one clone moved its row to 108. Its `ours` left only that row.

## Cause

The refusal for a vacated key looks at undone inserts, up to the first migration that changes keys. Here `ours` superseded their cells at the old version,
and the key update had no conflict afterwards.

## Fix

Before a choice of `ours`, our row is followed through the migrations of our own branch, published or not. If a key update has left its converted key free,
the choice is refused.

## Attempts that failed

Following the key in the merged rows missed a migration that was not published. An earlier version was dropped because `theirs` then retracts our row.
It still does, so the message says that the row must be inserted again.

## Cost

Keeping both rows takes `theirs` and an insert. A row that a migration turns into several is not followed.

## Tests

`ours_keeps_their_insert_at_a_key_that_our_row_left_after_its_conversion` in crates/client/tests/client/former_keys.rs, and
`merge/ours_deletes_insert_at_key_vacated_after_rekey`.
