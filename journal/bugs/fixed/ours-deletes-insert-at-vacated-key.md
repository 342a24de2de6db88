# `ours` deletes another clone's row under a key that our row had left

## Who found it

The model tester of the core gave the lead, and a fuzzer reproduced it.

## How it showed

Two clones inserted different rows with one key, and one of them moved its row to a free key. `ours` then deleted the other row,
although nothing needed its key.

## Cause

A key update conflicts with every concurrent write to the old key, and a choice retracts the losing writes.

## Fix

`ours` is refused if it would retract the insert of a new row under a key that our row has left. `theirs` keeps both inserts, because a row
cannot return to a key whose insert is retracted. The commits are resolved before the uncommitted changes, so the client checks
those separately, and its hint says to commit first. If a key update brought our row there, `theirs` would undo it with our later writes,
so that hint names `--sql`. A model tester found this (`hint_to_keep_both_rows_discards_uncommitted_cells`).

## Attempts that failed

`ours` wrote the remaining row again and kept both. A model tester showed that this was worse, so it was undone. The row that was
written again counted as a new one, so a concurrent child conflicted, and `ours` then lost the moved row and gave its children to the
other. A revert also had no effect on its cells with a rule, and two equal resolutions conflicted.

## Cost

`--on-conflict ours` stops in this case. `theirs` still retracts our insert if their row has moved: that is the conflicting write.

## Tests

`ours_does_not_delete_a_new_row_under_a_key_that_our_row_has_left` and the two tests after it in crates/client/tests/client/refused_choices.rs,
and the three scripts `merge/ours_deletes_insert_at_*`.
