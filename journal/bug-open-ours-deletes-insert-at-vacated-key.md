# `ours` deletes another clone's row under a key that our row had left

## Who found it

The model tester of the core gave the lead, and a fuzzer reproduced it.

## How it showed

Two clones inserted different rows with one key, and one of them moved its row to a free key. `ours` then deleted the other row,
although nothing needed its key.

## Cause

A key update conflicts with every concurrent write to the old key, and a choice retracts the losing writes.

## Fix

None yet. The conflict names the row that is discarded. Refusing `ours` has not been tried.

## Attempts that failed

`ours` wrote the remaining row again and kept both. A model tester showed that this was worse, so it was undone. The row that was
written again counted as a new one, so a concurrent child conflicted, and `ours` then lost the moved row and gave its children to the
other. A revert also had no effect on its cells with a rule, and two equal resolutions conflicted.

## Cost

None.

## Tests

`ours_keeps_both_inserts_of_a_key_if_one_row_has_moved` and the three scripts `merge/ours_deletes_insert_at_*` are expected failures.
