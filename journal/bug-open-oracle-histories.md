# Open differences between the engine and the oracle of the merge rules

[The oracle](merge-oracle.md) and the engine differ in 180 of 64,000 seeded histories at commit 7c78e0cb. The goal was none. `EXPECTED_FAILURES` in
`crates/history/tests/history/model/mod.rs` pins samples of them, and a test requires that each still fails.

| Generator | Seeds | Histories that differ |
|---|---|---|
| Hostile operations | 0 to 35,999 | 135 |
| Repeated resolutions | 0 to 19,999 | 43 |
| Tracker operations | 0 to 4,999 | 2, seeds 2270 and 2915, which are not diagnosed |
| Identical inserts | 0 to 2,999 | 0 |

The failure messages of the first two generators fall into four classes.

| Class | Histories | What is known |
|---|---|---|
| The engine merges what the oracle stops, or the rows differ | 72 | Most have a migration with a ranked copy or `ON DUPLICATE KEEP`. In some, a write was only overwritten with an equal value. In seeds 19793, 30566 and 35656 the oracle disagrees with its own checker. Most are not diagnosed, so each may be a silent loss |
| A choice restores a write that neither side had in effect | 44 | It is an increment that an earlier choice had discarded. The command lists it. The class appeared with the last changes of the choices |
| The engine reports a conflict that the oracle lacks, outside the conservative rules | 35 | No data is lost |
| The newest side cannot win | 27 | That is `ours` in a pull or `theirs` in a branch merge. `theirs` finished every sync |

Those two generators made 173,990 merges that needed a choice. The conservative rules added these conflicts: 1,588 for a dropped row, 444 for a late key
redirect, 59 for a reused source, 27 for a bulk write and 16 for a computed reference.

The first class comes first, because it alone can be silent. The rate of 0.3% is too low for the few hundred seeds of CI, which found two of these histories.
