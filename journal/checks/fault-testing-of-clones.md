# Testing clones under faults

## Problem

A clone promises that every operation is atomic, that a reported success survives a power loss, and
that a rerun after any failure reaches the state of one clean run. The store had its own crash
tests, and they passed. They say nothing about how the clone orders its writes, nor about which
roots it pins in a shared store.

## Options

| Method | Covers | Bugs that it found |
|---|---|---|
| One test for each reported failure of other products, and for each migration shape | What someone thought of | 3 |
| Stop one operation at every write, sync and directory change, with five faults | Every step, from one starting state | 3 |
| Random sequences of 22 operations on three clones, with a fault in 30% of them | Interactions, at random steps | 6 |
| Real processes with `SIGKILL` and `SIGSTOP` | Kernel locks and background collections | 1 |

All four are kept, because no bug was found by two of them. The exhaustive test prepares a simulated
disk once and copies it for each case. An operation that changes the remote gets a new database for
each case instead.

The exhaustive test ends every recovery with a power loss that drops all unsynced writes. That step
found all three of its bugs: recovery by itself was right at every step.

## What was wrong

| Bug | Fix |
|---|---|
| A process killed between writing the state file and syncing it left its change in the page cache. The rerun found nothing to do and reported success, and a power loss then undid the commit or the migration | A writer without a change makes the current state durable. The state file's marker tells whether that is needed, so the usual case writes nothing |
| A killed `clone` left the name of its directory, or of its state file, unsynced, and the rerun did not sync what already existed (two bugs) | The rerun syncs both |
| After a failed `fsync`, Linux marks the page clean, so the collector's later `fsync` of a reference succeeded without writing it. A power loss restored a value whose chunks were gone. Pinned state files had the same hole | The collector rewrites references before it syncs them, and keeps the roots of both generations of a state file that is not marked durable |
| After a shared store was deleted, a clone whose chunks another clone had already restored passed verification and had no pin. The next collection removed its data | Opening checks the pin with two `stat` calls, and restores it and the chunks |
| Verification read pinned chunks through both stores, so it accepted a refilled shared store whose gaps a private store covered. The shared collector stops at such a gap and removed what lay below it | Pins are verified in the shared store alone. It took one history in 500 to show, because mirrors and other clones usually keep the same chunks, so the test now also collects a copy of the disk without them |
| Merging a branch pinned the private trees of its bulk commits. Pins count as complete in the shared store, so a migration result was published with holes | Only trees of published entries are pinned |
| An unpushed bulk commit could not be repaired once the clone had pulled or migrated, because its trees share chunks with a state that no longer exists anywhere | Repair computes that state again from the log. Trees are history-independent, so the same chunks result |
| Deleting a merged branch searched the whole log, which a clone rarely has, and was refused | The search ends at the commits' parents |
| When the remote's upgrade failed on rows that the admin had not pulled, the resolution was dropped if there was no other unpushed commit, and otherwise carried the unpublished version and could not be pushed first (two bugs) | A resolution takes the newest version that it writes or descends from |
| A published migration failed on a clone that lacked the commit that had corrected the rows | `migrate` pulls up to the upgrade and tries once more |
| `gc` failed while a background collection, which the user never saw, was running | It waits |

Longer searches found three more. Seeds 1600 to 2599 of the random sequences passed afterwards.

| Bug | Fix |
|---|---|
| `migrate abort` left carried changes on the branch, where `status` did not show them, when their commit did not fit the older schema (seed 1390) | An abort keeps carried changes with their commit |
| A checkout did not pin the bulk trees of pulled commits. The first fix also pinned those of unpushed commits, which the shared store lacks (seeds 1155 and 1805) | It pins the trees of pulled commits only |
| A background collection outlived the deletion of its store, and removed segments by name from a copy that had been put in its place. Seen once in a benchmark, as a missing chunk | Every removal first checks that the control file is still the inode that was opened |

## Wrong guesses

- Late commits across unusual migration shapes were expected to be the weak point. All 21 shapes
  passed on the first run, with the commit pushed before the upgrade, after it, and uncommitted.
- Searching a segment for a whole text value damaged nothing: LZ4 had made the value's last byte
  part of the next match. The tests damage the middle of a longer value.
