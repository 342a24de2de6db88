# A second resolution against a retired delete discarded the first one's writes

## Who found it
The admitted report, by a model (K9).

## How it showed
A late delete was delivered and its version retired. Two clones had updated other cells of the row, and both chose `ours`. The second
resolution dropped the first clone's acknowledged increment (`retired_delete_resolution_discards_increment`).

## Cause
The delete cannot be retracted, so the first resolution wrote the whole row again. The second retracted that write. The first clone's update then
conflicted with the delete again, and the next round retracted it too.

## Fix
If the only insert or delete of the other side is such a write, `ours` keeps it, and writes that row with our updates applied by their rules.

## Attempts that failed
None.

## Cost
No format changed, and speed was not measured.

## Tests
`second_update_that_wins_against_a_retired_delete_keeps_the_first` in `crates/client/tests/client/permanent_moves.rs`.
