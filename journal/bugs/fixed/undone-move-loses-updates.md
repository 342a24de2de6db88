# Undoing a move lost updates of the moved row

## Who found it
The model test (seeds 6870 and 9102, K2). The admitted report, by a model, reduced them to scripts.

## How it showed
- One resolution retracted an acknowledged claim in favor of a move, and a second one undid the move. The claim returned only if the second
  clone had pulled it (`undone_move_loses_acknowledged_claim`).
- After `ours`, `theirs` and `ours` in one merge, an increment was lost if an unrelated migration lay in between
  (`restored_move_depends_on_unrelated_migration`).

## Cause
Dependent writes were restored only together with a restored write, and not when the move that had defeated them was retracted.

The second fault was not in `permanent_moves.rs`, as the report supposed. The search for the cause of a move compares whole rows, because two
rows can exchange their keys. Across an unrelated migration it therefore took any update of the row's other key for the cause.

## Fix
Retracting a move restores the pushed updates that are concurrent with it, and that a descendant of it has retracted. The search ignores
an update of a conflicting row as long as all later migrations keep that table's keys.

## Attempts that failed
None.

## Cost
No format changed, and speed was not measured.

## Tests
Both histories of `crates/client/tests/client/model/fixed_histories.rs`, which were expected to fail, and the last two tests of
`crates/client/tests/client/resolutions.rs`.
