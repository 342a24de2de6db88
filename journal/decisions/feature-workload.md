# A second workload for the fault runs

## Problem

An audit compared the history checker with every promise in the manual. Its author wrote neither. The tracker workload has only
edits that commute, so no fault schedule had resolved a conflict, used a branch, `MERGE MIN` or `LATEST`, committed during a claim
in doubt, interrupted a bulk push, revoked a token or changed the membership. The audit found four more gaps:

- A node repairs a missing chunk or a diverged replay from its peers. A bug in its garbage collection or replay would pass.
- The final clone came from one node, and only that clone was verified.
- All agents had shared stores, and no pull was long enough to copy trees.
- With 6,000 rows, no node's store grew enough for a garbage collection to be due.

## Options

| Option | Assessment |
|---|---|
| More kinds of edit in the tracker workload | Not built. Its version vector cannot describe a commit on top of a claim in doubt, its SQLite replay needs commuting edits, and the measured schema would change |
| One fixed test for each feature | Most exist. They meet no fault and no other feature |
| **A small second database on the same cluster** | Each read lists its commits by name. That grows with the run, which is acceptable for some hundred commits |

Each write records what its clone had read before, so the checker knows the concurrent heads and can compute `MIN`, `MAX` and, with
the times in the final log, `LATEST`. A counter without a rule is resolved by counting the increments in the merged rows. It then
equals that count in every read, unless a conflict was missed.

A fixed range of kill delays reaches different phases on different machines. My first version adjusted the delay from one claim to
the next and left 17 claims in doubt in 12 schedules of 20 s. Killing claims in a row, each later than the last, left 181 in 30
schedules of 8 s. Other commands double their delay until they finish.

## Failures of the product

| Symptom | Cause | Fix |
|---|---|---|
| 18 of 30 schedules: the counter is below the number of increments, and nobody saw a conflict | A resolution recorded no reads. `resolve --sql 'UPDATE t SET n = n + 1'` therefore merged with a concurrent increment that gave the same value. The merge oracle has no SQL resolutions, so it agreed | Resolutions record the columns that they read. The same 30 schedules then passed |
| Seed 113, five voters, one of 432 schedules: `clone` fails with `disk_full`, and its repeat with "is already a clone" | The disk filled after the state file was created. The crash test accepted that refusal after any fault | A failed `init` or `clone` removes its unused state file |
| Review of that fix: a shell that had opened the failed clone reported a write that no other process saw | It locked the repeat's state file by path, and wrote to the removed one | Locking fails unless the path still leads to the open file |

## Failures of the test

The development machine was sometimes suspended for 30 to 50 s, which steps the wall clock. Two trial runs of `fleet resume` found
their schedule over. The same step could expire a deadline of `fleet faults`, which therefore uses the monotonic clock.

### Planted faults that were caught by luck

A batch of 40 seeds once missed `stale-read`. Planted runs had only the tracker workload, in which a sync pulls from the leader
that has just acknowledged its push, and a clone pushes a lost commit again. Both hide the fault. More seeds would only have made
the miss rarer.

| Change | Fault | Seeds of 20 that caught it |
|---|---|---|
| Planted runs include this workload, whose reader pulls from single nodes | `stale-read` | 0, then 15 |
| Clones that are deleted after one `sync` | `acknowledge-before-quorum` | 2, then 7, some falsely |
| They use `push`, and keep their own records | `acknowledge-before-quorum` | 14 |

An independent review of the second change found that it caught nothing. The pull of such a `sync` failed after the acknowledgement, so none
was recorded. The clone that inherited the record then marked it as acknowledged at its own final sync, which made the checker
report a loss. The next review found the same kind of fault in a writer that had failed on a branch, so a failed clone now takes no
final read, and a run without a final log is not checked against one.

### Flipped bytes that nobody read

432 schedules repaired only 18 chunks. A fault inverted at most four bytes in files chosen at random, and in 60 schedules 19 such
faults caused 4 repairs. Half of these faults now also invert 50 bytes in every segment of the store, and the same seeds repaired
79 chunks.

In that batch, the eight schedules that were running at one moment all missed their deadlines. The logs of all eight clusters have
gaps of 100 to 180 s in the same three minutes, and the virtual machine had lost 2,900 CPU seconds to its host, beside a benchmark
with 46 GB of memory. One schedule also reported lost commits, because no clone could still read the final log: its nodes, started
again, had all five that it printed. Another reported a wrong `LATEST` for a commit that was never delivered, and so had no time in
that log. The eight seeds passed on a machine that ran nothing else.

## Left out

- A whole node under a simulated power loss: the server opens its store on the real file system. Separate machines cover it.
- Power loss on the feature workload's own clones, retiring a version, backups and `migrate abort` under faults.
- A rolled-back disk is always the copy from before the run. The consensus tests have recent copies.
- A command that hangs until its timeout counts as interrupted. Only the deadline at the end of the run bounds it.
