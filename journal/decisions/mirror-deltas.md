# Deltas in mirrors, and their compaction

## Problem

Every host applies every commit of the fleet, and each commit rewrote about six tree nodes. At 555 commits a second, a fetch daemon
used 42% of a core and made 1,968 disk requests and 37 MB a second, which is two thirds of a cloud disk's requests. A sync
competed with the daemon for the mirror's lock, rewrote the same nodes, and synced the shared segment before its own state file.

[Layered trees](deltas.md) existed, but only a clone's own edits used them. Replay skipped the root check for a head with
deltas, without saying so.

## Design

| Question | Options | Choice and reason |
|---|---|---|
| The root check over deltas | Skip it; compute it; defer it | `apply_entries` always computes it. Only `defer_entries` postpones it, and its name says so. Computing it for each batch costs as much as the whole tail |
| Which heads have deltas | All held versions; the newest | The newest. An older head is a migration's input, and only late commits change it |
| The log | A file of its own; deltas | Deltas. A merge reuses the full blocks of an appended tree, and pins and garbage collection apply unchanged |
| The commits that arrive during a compaction | Stop appending; replay them from the log; move their edits | `move_edits` takes the difference of two layered trees over one canonical tree. It decodes no entry and reads no index, and it keeps the rows whatever happened meanwhile. It runs twice, so that the writer's lock covers only the last batch |
| Who compacts without a daemon | The next pull; a process that sleeps until the age limit; `gc --auto` at once | `gc --auto` at once, which bounds the time without a lingering process. A pull of fewer than 32 commits is eager, as before |
| The age of a tail | The times in its entries; a field of the branch; a file beside the mirror | A file. A pull of 3,400 commits spans ten minutes of the remote's time, although the host has only just received them. A field would have changed the format of every record that embeds a branch |
| A wrong root | Recompute from the log; download | Remove the branch's mirrors, so that the next pull copies the differing chunks. The fault may be in the replay itself. A file names the tail, and each clone that continues it warns |
| The sync's own entries | Wait for the daemon; append under the lock; keep them in the clone | In the clone, as private deltas in its state file, up to 24 entries, and [later up to 256](private-extensions.md). The sync then takes no shared lock, waits for no other process and syncs one file. The daemon's registration no longer makes pulls yield, and that code is gone |
| Where a compaction writes | The open segment; a segment of its own | Its own from 2,000 edits on. In the open segment each chunk dirties an index page, and the next pull's `fdatasync` writes them all. Each new segment adds a probe to lookups, so the age limit is two minutes and not one |

## Measurements

`fleet mirror --nodes 1 --backlogs 3400,3400 --rates 555 --duration 90 --host-cores 28-31` at 47d4c84d, with 6 million rows, on an idle
32-core EPYC virtual machine, without link-time optimization. The node was on tmpfs and the host on an unthrottled disk, with a warm page cache. *Eager* is the same
commit with `TailPolicy::commit_count` set to 0, and ran for 10 s only, so it includes no garbage collection. The two ran alternately, three times each.

| | Eager | Deltas | Target |
|---|---|---|---|
| Pull of 3,400 commits on 4 cores, six samples | 184 to 231 ms | 86 to 97 ms | 60 ms |
| At 555 commits a second: daemon and collector | 17 to 19% of a core | 13 to 16% | 15% |
| The workers, which run the host's own commits and syncs | 11 to 12% | 6% | |
| Write requests a second | 3,539 to 3,563 | 263 to 270 | 300 |
| MB written a second | 41 | 10.2 to 12.5 | 10 |
| Sync p50 | 20 to 21 ms | 13 to 15 ms | |
| Sync p99, of 56 and 500 samples | 26 to 33 ms | 21 to 29 ms | 50 ms on a cloud disk |

A run of 90 s ends before the collector reaches a steady state, so the bytes are a lower bound. The private entries take a sync's `fdatasync` calls after the
reply from two to one, which a test counts. Their effect on latency was not measured by itself, and neither were the parallel packs and the shorter merges.

Seven queries ran alternately on a clone with a tail and on one without (`--queries`), on a busy machine. Each cell is the range of the ratios of their medians.

| Commits in the tail | From a new process | Through the library |
|---|---|---|
| 3,400 | 0.94 to 1.06 | 0.86 to 1.17 |
| 9,900 | 0.93 to 1.11 | 0.86 to 1.07 |
| 19,000, the five queries that use keys | 0.95 to 1.08 | 0.86 to 1.07 |
| 19,000, the search; the scan | 0.89; 1.48 | 1.31; 1.01 |

The last row has few samples and ran during a heavy load, which doubled both sides' times. It was not repeated. Tails above 19,000 commits were not measured.
A run at 2,800 commits a second gave no usable figure, because its node shared the busy machine and fell two minutes behind.

## Reads over a tail of many pulls

Each tail above came from one pull, and so had one delta for each tree. A daemon's tail grows in small batches, and deltas above 1 MiB are not merged until a tree has 16. `fleet mirror --tails`
builds such a tail. These are the ratios of the medians from a new process, against compacted trees with the same rows, at 6 million rows on tmpfs. Each row is one run.

| Commits in the tail | Cores | Point select | Indexed range | Latest events | Page with joins | Ready work | Search | Scan |
|---|---|---|---|---|---|---|---|---|
| 10,000 | Overloaded | 1.00 | 1.15 | 1.01 | 1.20 | 1.29 | 1.21 | 1.14 |
| 50,000 | Reserved | 1.07 | 1.19 | 1.02 | 1.42 | 1.28 | 1.11 | 1.01 |
| 199,000 | Reserved, but both sides took 2 to 9 times as long as in the row above | 1.30 | 1.42 | 1.02 | 1.51 | 1.10 | 1.21 | 1.00 |
| The same clones | Overloaded | 1.33 | 1.32 | 1.16 | 1.41 | 1.46 | 1.32 | 1.03 |

**The limit of 20% is missed**, already at the size at which a daemon compacts. A seek searches a block of every delta, and a new process reads 32 KiB for each: the page with joins read 716 kB instead of 116.
`clone/uncompacted_commits_slow_down_reads` pins it with a count of instructions, at 1.27.

| Remedy | Outcome |
|---|---|
| A lower hard limit than 200,000 commits | Rejected. No limit above the daemon's threshold meets the goal, and a limit of 20,000 stalled syncs for half a minute |
| Larger merges in the daemon's batches | Not tried. They run under the lock that half of the syncs take at 555 commits a second |
| Merging the large deltas on a background thread, with `move_edits`, as a compaction does | Not built. It would leave a few deltas at any size, and is the likely fix |

## What stands in the way

- **The pull.** Before its packs were built in parallel, it used 240 ms of CPU time on the busy machine, a third of it on the main thread. No function
  has more than a tenth. The rest is decoding entries into many small allocations, 16,000 page faults, and one leaf read for each updated row. Borrowing entries
  from the reply's buffer would be the next step.
- **The bytes.** A row with a random key costs a whole leaf at any batch size that reads can bear. A compaction of 10,000 commits writes about 125 MB at 6 million rows
  and 177 MB at 60 million, and the collector then copies the segments that it has thinned.
- **Cold reads.** At 60 million rows on a host with a cloud disk's limits, the store does not fit in the page cache. The host then made 1,200 to 2,600 requests a second, mostly
  reads of old rows and of the leaves that a compaction rewrites. A compaction took 15 s of each cycle of 22 s. Entries that carry their index edits would remove the first kind.
- **Syncs at a high rate.** At 555 commits a second, four syncs in five exceeded the 24 private entries and appended under the lock. [They no longer do](private-extensions.md).

## What went wrong

- **The first hard limit stalled hosts for half a minute.** A pull compacted by itself at twice the daemon's threshold, to bound the cost of reads. On a throttled
  disk at 60 million rows, a collection slowed the paced compaction until the tail reached that limit. The next sync compacted unpaced, under the writer's lock. The others
  took it as paused after 500 ms and did the same, five at once. The limit is now 20 times the threshold, which only a stopped compaction reaches. Reads are slower meanwhile.
- **Repair lost uncommitted changes that lay over a tail.** It had relied on a download restoring the very chunks that the
  clone's edits refer to. A tail's canonical layer belongs to an earlier entry, and its deltas depend on the batches, so no download has
  them. Running the whole client suite with tails (`ANABRANCH_TEST_TAILS=1`) found this before it shipped. A repair now compacts its base, and moves only
  the private deltas. My first two fixes assumed that the old head was a placeholder, while the repair had already replaced it.
- **The daemon spent a third of its time in the thread pool**, with 24 threads on a busy machine. Batches of 55 commits exceeded thresholds that were chosen for eager edits.
  Waking the threads cost more than the deltas did.
- **Transparent huge pages** cut the page faults of a pull of 3,400 commits from 16,300 to 1,900, but doubled its system time on this virtual machine.
- **Verifying without compacting**, to write less at a low rate, was rejected by arithmetic. Each check reads the leaves of the whole tail,
  where a compaction reads each leaf once.

## The client's tests with tails

Six tests failed with `ANABRANCH_TEST_TAILS=1`. One was the regression of `origin/main` under Costs. None of the others was a wrong answer. Three counted a second `fdatasync` or a wait for
the mirror's lock, which a short sync no longer has. Two expected a sync's entries in the store before any fetch: in the count that `fetch` reports, and in the bytes that a deleted clone releases. Each now states its
expectation for both modes.

## Costs

- The root hash of a clone with unpushed work costs as much as the tail's row edits. So does the first bulk write to a table, and a migration that
  the remote has not published. Those compact in the clone's private store.
- `rewind` in a clone checks no root, as before. `verify` now does, for the published entry.
- The last entries in a clone's state file are checked by the hash chain, and by `verify`. The compaction checks the daemon's copy of the same edits.
- While the remote is down, `origin/main` at first failed with `unavailable` if the daemon had not yet stored the clone's last sync. It now rewinds the local branch to that entry. An independent check then found that it moved back with a `reset`, which therefore gives those entries to the mirror first.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| The store has | A compaction starts in the background | A pull compacts by itself |
|---|---|---|
| A fetch daemon | At 10,000 commits or after 2 minutes, and when a schema version is staged or left | Only if that has stopped: at 200,000 commits or after 40 minutes |
| No fetch daemon | After each pull that leaves a tail | At the same limits, and if it brings fewer than 32 commits or at least 20,000 to a store without a tail |

On a disk that cannot keep up, the tail grows past 10,000 commits, and reads slow down.
Every 10 edited rows and index entries count as at least one commit, and so do every 2 KiB. In the library, `Options::tail_policy` sets the limits.

Beside a fetch daemon, a clone without other work keeps the last few entries of a sync in its own state file, until its next pull. It then
writes nothing to the shared store.

A clone's statements, commits and merges write private deltas. The clone builds a tree itself once that tree has 32,768
such edits or 8 MiB of them, and before a migration or a bulk write.
