# `ours` repeated a winning write where a retraction was needed

## Who found it
The merge report, by a model, and seed 8908 of the history simulation.

## How it showed
- After `sync --on-conflict ours`, our own later write to that cell, on another branch or uncommitted, conflicted with the resolution
  (`ours_conflicts_with_own_later_write`).
- One round wrote a winning cell over the other side's insert, and also retracted that insert as half of a key update. The update then lay over a
  deleted row, and the row's computed cell became NULL.

## Cause
In a sync, `ours` writes the winning value again. That write is concurrent with our later ones, and it relies on the row beneath it.

## Fix
If the clone has uncommitted changes or other branches, `ours` retracts the losing updates instead, as a branch merge does. No cell is written to a row whose
insert the same round undoes as the effect of another write; a conflict that remains is decided in the next round.

## Attempts that failed
None. Always retracting was not tried.

## Cost
No format changed, and speed was not measured. A branch that is created later from the winning commit still meets the repeated write, and that commit cannot be
reverted without a conflict.

## Tests
The two `winning_…` tests of `crates/client/tests/client/resolution_scope.rs`.
