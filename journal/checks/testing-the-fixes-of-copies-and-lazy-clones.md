# Testing the fixes of copies and lazy clones

A model that had written none of them tested cf5b9682, cba15f78, 85800810 and d5361adb on unchanged binaries for about 15 minutes, with one node and no faults.
It fixed three bugs. Nobody else has checked those fixes.

## Runs

Each history of a copy ran twice: with inherited writes that are uncommitted or reset, and with the same writes committed before the copy. A history that
had no stop had to give the same rows. Of those that stopped with other rows, only a sample was read.

| Run | Result |
|---|---|
| 1,477 histories of copies, with bulk writes, key changes, lazy clones, branch merges, reverts, `migrate abort`, a rekey or a backfill | [**One lost update**](../bugs/fixed/migrated-copy-loses-update-under-merge-rule.md). After the fix, 328 histories that include it lost none |
| 452 histories in which the copy may write and pull before it commits, or the original reverts | The known [key change](../bugs/fixed/copy-rekeys-uncommitted-insert.md) and delete of an inherited insert. The other silent differences were reverts that also undid the original's further write, as they should |
| 281 histories of a lazy and a full clone across a forced retirement, with a migration that fills a local table | No clone was stuck. [**The local tables differed in the clone's unpushed work**](../bugs/fixed/lazy-local-table-lacked-own-work.md), and in nothing else unless `migrate` had asked for the backup branch |
| 10 merges of a deleted branch with an expired root, each in a lazy and a full clone: bulk writes, a revert, a claim, key changes, earlier merges, a rekey, a copy and `fetch --complete` | Nine gave equal rows. **After a pull of another clone's bulk write, `merge` fails with `root_expired`**, as it did before |

## Still open

- The pulled bulk write above. `log` and `show` still print the unpushed commits.
- If both copies commit an inherited key change and the original adds a write, the copy's edit of that row conflicts, and `ours` is refused. It merged before cf5b9682.
  Marking an equal key change as shared was not tried, because the check also guards the references to swapped keys.
- A copy's delete of an inherited insert is lost. Its key change still makes a second row, after one reported repetition, if another inherited write remains.
- A lazy clone that has missed a commit fills a local table without its unpushed work.

## Leads

- After a pull has left out a commit of inherited writes, `revert` refuses it as "a merge".
- The refusal of `ours` for these conflicts says that the row "was deleted on one side", although nobody deleted it.
- The retirement that overtakes a resolution (3899952b) was only read, and its script was run. Three copies, `MERGE LATEST`, content keys and mixed releases were not tried.
