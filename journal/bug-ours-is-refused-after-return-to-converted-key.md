# `ours` was refused although our row had returned to its converted key

## Who found it

A model tester, as a regression of [an earlier fix](bug-ours-deletes-insert-at-converted-key.md).

## How it showed

Our row left its converted key, and returned to it after an unrelated migration. `ours` was refused, although it succeeds without that migration.

## Cause

The check ended at the first version at which the key was free.

## Fix

It follows the key to the newest version, whose state decides.

## Attempts that failed

None.

## Cost

A free key is not followed through a second conversion, so a return after that is still refused.

## Tests

`ours_wins_if_our_row_has_returned_to_its_converted_key_at_a_later_version` in crates/client/tests/client/former_keys.rs, and
`merge/ours_is_refused_after_return_to_converted_key`.
