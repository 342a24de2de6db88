# `--ours` for a moved row discarded the other side's insert

## Who found it

The model tester of [the fix for doubled counters](equal-moves-double-counter.md), which caused it.

## How it showed

An independent insert of the new key lost its count (`ours_of_moved_row_drops_unrelated_insert`), and so did an increment in the
moving commit (`ours_of_equal_move_drops_increment_of_same_commit`). A third clone's increment conflicted, and its `--ours`
doubled the counter (`increment_after_equal_moves_doubles_counter`).

## Cause

Any insert of the new key was retracted if the loser had deleted the old one.

## Fix

`--ours` keeps the insert and subtracts the counts that it repeats. It is refused if the insert has other counts than the deleted
row. `--theirs` retracts our insert only if it has the same counts or is in the commit of the delete.

## Attempts that failed

Subtracting and refusing for both sides failed seed 221 of the history simulation: `--theirs` must always succeed, and only undo.

## Cost

That refusal.

## Tests

The three scripts, and `crates/client/tests/client/equal_moves.rs`.
