# Open differences between the engine and the oracle of the merge rules

[The oracle](../../decisions/merge-oracle.md) and the engine differ in 14 of 30,000 fresh hostile histories. The goal was none. In each of them the engine stops. [A later search](../../checks/long-runs-of-the-merge.md) found two missed conflicts.
`EXPECTED_FAILURES` in `crates/history/tests/history/model/mod.rs` pins samples, and a test requires that each still fails.

| Generator | Seeds | Missed conflict or other rows | The newest side cannot win | False conflict |
|---|---|---|---|---|
| Hostile operations | 422,000 to 451,999 | 0 | 8 | 6 |
| Rankings | 3,000 to 6,999 | 0 | 43 [stops](../../decisions/proving-sources.md#cost-and-limits) | 0 |
| Late moves | 100,000 to 100,999 | 0 | 0 | 0 |
| Repeated resolutions | 100,000 to 100,999 | 0 | 0 | 1 |

No fix was made with these seeds. A quarter of the rankings ran before the last fix of equal bulk inserts. Histories of 130 actions fail more often than these of 50, and were not searched again.

## Earlier searches

| Code | Seeds | Missed conflict or other rows | The newest side cannot win | False conflict |
|---|---|---|---|---|
| Commit cd1f9e89 | 100,000 of six generators, with which its fixes were made | 0 | 42 | 12 |
| Commit cd1f9e89 | Hostile 300,000 to 309,999 | 3 | 8 | 2 |
| From commit b46ec1d5 on | Hostile 400,000 to 421,999 | 1 | 8 | 9 |

Ranked copies caused the three misses, and now [need a proof](../../decisions/proving-sources.md). The last miss was [another bug](../fixed/guard-misses-passed-references.md), hostile 409729. So a search of this size can still find one.

Of seven histories that the oracle stopped and the engine merged, two were bugs of the engine (hostile 75029 and resolutions 210792). Five were [errors of the oracle](../../decisions/merge-oracle.md#where-the-rules-changed).

## Explicit differences

- **The newest side cannot win.** That is `ours` in a pull or `theirs` in a branch merge, and `theirs` finished every sync. Those that were read stop at a key that "may belong to another row because of a
  late commit", after the losing side's writes are discarded. The winning side had accepted the write in a state that no commit records. For a remote branch its last header stands for that state, which
  ended hostile 10645. A clone has no such record, because it does not check its own reverts against late commits.
- **False conflicts.** Most are losses in a migration, which only a reordered log reports. Those of the others that were read follow a late delete or key change among identical `KEEP` rows. In resolutions seed 17702 two equal
  updates conflict although only one read the cell, which is not diagnosed. The fresh ones were not read.
  In hostile 176, which [a wide excuse had hidden](../../checks/restoring-weakened-checks.md#excuses-of-the-oracles), a reordered log reports that a `REKEY` would drop values of a row.

The 30,000 histories made 101,180 merges that needed a choice. The conservative rules added these conflicts: 1,672 for a dropped row, 172 for a late key redirect, 32 for a bulk write, 16 for a reused source and
16 for a computed reference.

## The size of the merge

The sources of `history` were to shrink from 23,737 lines to 20,000, and have grown to more than 28,000. Three candidates for deletion were read, and none was redundant. The redirects of references are the
only evidence for bulk writes and for commits of release 0.2.0. The value rules for provisional and resolving writes keep the rows of old logs. The shortcuts for counters and rebased rows bound the cost of a push.
Two removals were run against the tests, and both failed: that of [the window's extensions](../../decisions/merge-oracle.md#testing-the-window), and that of [the trials for copies](../../decisions/proving-sources.md#wrong-guesses-and-failed-attempts).
