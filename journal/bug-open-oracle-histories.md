# Open differences between the engine and the oracle of the merge rules

[The oracle](merge-oracle.md) and the engine differ in 54 of 100,000 seeded histories at commit cd1f9e89. The goal was none. At commit 7c78e0cb they differed in 180 of the first 64,000 below,
and the engine missed a conflict in 74 of those. `EXPECTED_FAILURES` in `crates/history/tests/history/model/mod.rs` pins samples, and a test requires that each still fails.

| Generator | Seeds | Missed conflict or other rows | The newest side cannot win | False conflict |
|---|---|---|---|---|
| Hostile operations | 0 to 35,999 | 0 | 18 | 6 |
| Repeated resolutions | 0 to 19,999 | 0 | 5 | 1 |
| Tracker operations | 0 to 4,999 | 0 | 0 | 0 |
| Identical inserts | 0 to 2,999 | 0 | 0 | 0 |
| Short windows | 0 to 19,999 | 0 | 1 | 3 |
| Late moves | 0 to 15,999 | 0 | 18 | 2 |
| Hostile operations, not run before | 300,000 to 309,999 | 3 | 8 | 2 |

The fixes were made with most seeds of the first six rows, so only the last row estimates what remains. Two of its three missed conflicts have since been fixed.
Histories of 130 actions fail more often than these of 50. Their last search preceded most of the fixes.

## Missed conflicts

| Hostile seed | What happens |
|---|---|
| 307196 | In one batch of bulk commits, a late insert gives a ranked copy to another row, and a reference follows it. This misplaces a reference |
| 71452, 75029, and with 130 actions 200306, 201175, 201379, 210166 and 210792 | The oracle stops, and the engine merges. They involve a row that is dropped either way, equal inserts, or a moved `KEEP` row. Those that a model read lose no write, but the checker has not confirmed that |

Ranked copies have no lineage, so each of their rules is an approximation, and every search has found another case. Recording their sources would close the class.

## Explicit differences

- **The newest side cannot win.** That is `ours` in a pull or `theirs` in a branch merge, and `theirs` finished every sync. All 42 stop at a key that "may belong to another row because of a
  late commit". That conservative rule can still apply after the losing side's writes are discarded.
- **False conflicts.** Eight are losses in a migration, which only a reordered log reports. Three follow a late delete or key change among identical `KEEP` rows. In resolutions seed 17702 two equal
  updates conflict although only one read the cell, which is not diagnosed.

The 100,000 histories made 300,978 merges that needed a choice. The conservative rules added these conflicts: 4,605 for a dropped row, 429 for a late key redirect, 59 for a reused source, 58 for a
bulk write, 45 for a computed reference and 2 for equal inserts that refer to a copy without lineage.

## The size of the merge

The sources of `history` were to shrink from 23,737 lines to 20,000, and have grown to more than 26,000. Three candidates for deletion were read, and none was redundant. The redirects of references are the
only evidence for bulk writes and for commits of release 0.2.0. The value rules for provisional and resolving writes keep the rows of old logs. The shortcuts for counters and rebased rows bound the cost of a push.
No removal was run against the tests, except that of [the window's extensions](merge-oracle.md#testing-the-window).
