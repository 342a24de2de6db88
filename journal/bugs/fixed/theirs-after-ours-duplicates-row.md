# `theirs` after `ours` duplicated a row whose key was updated

## Who found it

A fuzzer that follows rows by a token and answers each stop of `ours` with `resolve --theirs`.

## How it showed

`ours` undid or restored a key update, and stopped at an edit under the key that the row had left. `resolve --theirs` then left
the row under both keys. With a UNIQUE column it failed instead, and the hint did not say that the earlier choice still applied.

## Cause

The losing side had no write to that key, because the resolution itself had removed the row. The choice then wrote the winner's
row again, as it does after a delete at a retired version.

## Fix

That choice is refused, also for a child that an earlier choice has deleted, whose reference could lead to another row.
Every refusal that follows earlier choices says how to discard them.

## Attempts that failed

None. Withdrawing the earlier choice was rejected on paper, because a resolution does not record which of its writes belong to
which choice.

## Cost

To change sides in such a merge, the user aborts and repeats it.

## Tests

`opposite_choices_about_one_key_update_do_not_duplicate_its_row` in crates/client/tests/client/resolution_writes.rs, and the
script merge/theirs_after_ours_duplicates_rekeyed_row.sh.
