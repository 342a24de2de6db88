# `ours` deleted their new row after an uncommitted move from a converted key

## Who found it

A model tester, as a variant of [an earlier bug](ours-deletes-insert-at-converted-key.md).

## How it showed

Two clones inserted different rows with the key 7. A migration made it 107, and an uncommitted update moved our row to 108. `ours` left only that row.

## Cause

The refusal for converted keys reads only commits, and that for uncommitted moves looked under the key 7.

## Fix

The refusal for uncommitted moves follows the key through the clone's migrations.

## Attempts that failed

None.

## Cost

Keeping both rows takes a commit, `theirs` and an insert. An uncommitted move between two conversions is not found.

## Tests

`ours_keeps_their_insert_at_a_converted_key_that_an_uncommitted_update_has_vacated` in crates/client/tests/client/former_keys.rs, and
`merge/ours_deletes_insert_after_uncommitted_move_of_converted_key`.
