# Testing the speed of syncs

I am a model, and did not write these changes. I tested the optimized build of 7b4b76bf for 20 minutes, as separate processes on one
loaded machine, and compared each find with the build before the changes.

| Commits | Change |
|---|---|
| 3581d45e, c1b60ffe, c28ae299 | Beside a daemon, a sync keeps up to 256 entries, also late commits, as private deltas of its clone |
| 9694de6a, 8fa19b9e | The leader preloads the rows of a waiting push, and answers larger pulls when it is busy |
| bac5eb7a, 97fcf1a0 | The pacing of builds |

No run gave a wrong row. I found two bugs of low priority, and one test that became less strict. This entry fixes none of them.

## Finds

**An extension copies wide rows into each clone.** Its limits count the encoded entries, which have only the changed cells, but
its deltas have whole rows. With a paused daemon, 100 commits updated an integer in 2,000 rows of 100 KB. Each of the next three syncs then took
1 s and over 600 MB of memory, and the clone's own store reached 535 MB. The earlier build applied them once for the store, and its next
syncs took 20 to 30 ms. That build has the same bug for up to 24 entries, so 3581d45e has widened it. With a running daemon and 50 such commits, each of four
clones reached 2 to 10 MB, against 1 MB before. The script `extension_copies_wide_rows.sh` shows it, and passes without a daemon.

**`push --recover` fails after the repair of an extension.** The remote was restored from an older backup, and the store was deleted.
`verify --repair` succeeds, and the clone reads the rows of the lost commits. `push --recover` then fails with "log entry 6 is not stored
here", and asks for another repair. `keep_own_work` releases all pulled entries if any chunk of the log is lost, also those that
the clone holds itself. I did not trace the error further. The earlier build fails in the same way. The script
`recovery_fails_after_repair_of_extension.sh` shows it, and passes if the store stays.

## The changed test

3581d45e left `sync_advances_the_mirror_once_its_daemon_has_fallen_behind` less strict. I derived the ranges from its assertion, and ran no mutant.

| Version | Syncs | Advances of the mirror | Limit | Limits that pass |
|---|---|---|---|---|
| Before | 60 | 2 | 24 | 20 to 29 |
| After | 260 | 1 | 256 | 130 to 259 |

A mirror that advances only once now passes. A test of 520 syncs that expects advances at exactly the 257th and the 514th would be
as strict. The real program advances at those two beside a paused daemon.

## Runs without a find

| Run | Size | Check |
|---|---|---|
| Random histories of two clones beside a daemon that is paused, resumed or killed, with rekeys and retirements. In 32 of them, some rows have 800 KB | 91 histories, 59,077 commands, 1,966 late commits, 870 syncs that left the mirror unchanged and 353 that advanced it. Among the steps: 809 kills, 308 collections, 139 repairs, 63 offline resets, 143 copies, 156 watches and 91 aborted migrations, and also branches and reverts | 8,692 reads of the table, an index and a child table against a model of the intended rows |
| Bursts of 400 or 700 clones in four stores, on three nodes that were paused or killed. In three runs about 180 bytes of a node's store were damaged, and in two I made that node the leader | 25 bursts, 30,745 commits and 12,400 syncs. With `max_pending_push_count = 16`, 1,343 were refused as overloaded | 3,336 reads had every acknowledged commit, and a counter equal to the number of inserted rows |
| Pushes with one or two changed bytes, to another database during those bursts | 111,522 requests | No panic or exit of a node. A new clone of that database verified |
| Commits, killed syncs, `gc` and `verify` at once in one clone, while others push | 2 runs of 1,550 commits, 150 of them late | Three counters and the row count |
| Forwarded commands beside a paused automatic daemon | 600 syncs of four clones | A counter and the row count |
| `push --recover` from an extension of over 60 entries with a late commit, after a collection, a reset, a branch, a copy, an earlier repair or a sibling's push | 10 cases | The row count and a sum on the restored remote |
| Six migrations of 600,000 rows on three nodes, under writes | 10 kills of nodes, 1,686 commits | Every increment, and two backfilled columns |
| The earlier fuzzers of pins and of twin clones | 19 and 9 histories | Their own |

Another 11 random histories stopped at a mistake of my harness, which synced a copy without migrating it.

## Not tested

- 97fcf1a0 needs a disk with a quota. I only read it.
- Power loss and a full disk during an extension.
- I did not measure how many pushes were preloaded, or whether the leader omitted a pull of more than 1,024 commits.
