# Testing the fixes of inserts and types

A model that had not written them tested 9ab264d1, 64e8c150, 50aad2a9, ce3ad509, 2120eb8d and 5e8cc6be with unchanged binaries and one node. It then fixed some of its finds, and no other tester has tried those fixes.

## What ran

| Check | Result |
|---|---|
| 42 pairs of equal inserts, 6 of them in bulk, before and after the fixes | 17 pairs had gained a conflict. 6 of those join again, and 2 are the open bug of bulk writes. The other 9 count as computed by the manual |
| 13 further ways to compute a key | 5 became one row without a conflict. 2 are fixed |
| 39 migrations that d29060c, f550863, 96a49a3 and 7ea545e6 published, each with a late commit after the upgrade | The rows and root hashes were those that each release gave by itself |
| 7 scenarios of dialect 3, with a node or clone of 7ea545e6, aborts and late commits | The first and the last find below. A node of 7ea545e6 refuses the dialect, and a clone copies the result |

Imports from files, typed parameters and node faults were not tried.

## Finds

| Find | State |
|---|---|
| [Clones and nodes of 7ea545e6 could not sync with this release](../bugs/fixed/sync-reply-breaks-mixed-releases.md), since 69df1193 | Fixed |
| [A published cascade through a JSON key computed other rows](../bugs/fixed/json-foreign-key-leaves-orphan.md) | Fixed |
| [Upserts with a rule and rows from a staging table conflicted](../bugs/fixed/copied-integer-key-stops-equal-inserts.md) | Fixed |
| [A condition on the target table hid a counter](../bugs/fixed/condition-hides-counter-key.md) | Fixed |
| [`REPLACE` and grouping hide a counter](../bugs/fixed/counter-key-escapes-the-mark.md) | Fixed later |
| [One computed key marks a whole bulk write](../bugs/fixed/computed-key-marks-whole-bulk-write.md) | Fixed later |
| [A migration that 7ea545e6 aborted is refused from its file](../bugs/open/aborted-migration-of-earlier-dialect-is-refused.md) | Open |

`OR IGNORE`, `DO NOTHING` and upserts conflict if an earlier query of their transaction has searched for that row and read a cell without a rule. They did so before the fixes too.

## Verdicts on changed tests

| Change | Verdict |
|---|---|
| `sql/read_log.rs` removes the mark | As strict as before. The mark is no column, and each assertion still compares the same columns. The client's tests assert where it appears |
| `simulation/claim.rs` skips the mark | As strict as before. It skips one ID that has no column, as it does the other pseudocolumns |
| The PostgreSQL generator compares no two results of `->>` | Accepted. At 7ea545e6, `docs/postgresql.md` listed "a join with another `->>`". The generator omits that comparison within one row, which the list did not name, but which is the same expression. `docs/sql.md` now names it |

## The simulation's pinned counts

ce3ad509 raised the excused conflicts for an amended row from 18,404 to 18,408, and lowered the excused omissions from 190 to 183. A trial build without the mark gave the earlier counts.
The excuses differ only for the seeds 636, 1817 and 1860. Each has two concurrent inserts of one key that had both read their row, which is the intended conflict, so the new counts are pinned.
