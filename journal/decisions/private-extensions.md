# A sync applies its whole reply in the clone

## Problem

Beside a fetch daemon, a sync kept up to 24 entries of its reply as [private deltas](mirror-deltas.md), which the code calls an *extension*. With more, it advanced the store's mirror under that mirror's lock.
The [run at 555 commits a second on separate machines](../checks/ten-times-the-fleet-on-separate-machines.md#second-run-7431b6bc) showed that this was the usual case. These are its 4,203 syncs outside their own upgrade:

| ms | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|
| All time on the host | 21 | 65 | 220 | 1,175 |
| Waiting for a lock | 0 | 9 | 167 | 1,063 |
| Disk syncs | 0.9 | 5 | 73 | 615 |
| Computing | 11 | 24 | 45 | 122 |

82% of them synced the shared segment as well as their state file. A sync that found the lock taken waited for the holder's disk sync or download, which a build can delay by hundreds of milliseconds. The mirror had then
usually passed the sync's own reply, so it made a second request to confirm the mirror's last entry.

My first guess was that a bug fix had added the second disk sync. None had: the median reply has 24 kB, about 80 commits, and the build that needed 1.0 disk syncs was measured at 5.5 commits a second.

A second cause appears only during a rollout. An entry with a late commit was never applied privately, because bases and lineages could not have deltas when that rule was written. They can now.

## Limit

One request, no lock, one disk sync, and the time to apply the entries that the daemon has not stored yet.

## Options

| Option | Outcome |
|---|---|
| **Apply every reply privately. What exceeds the state file goes to the clone's own store** | Kept. It needs no new format, since a clone's commits spill in the same way |
| Advance the mirror if its lock is free, and apply privately otherwise | Not kept. Its trial was invalid: the threshold counted entries, which hold several commits under load, so nearly all syncs took the private path |
| Shorter batches of the daemon | Rejected by arithmetic. One disk sync for 90% of the syncs needs about 30 ms instead of 100, which triples the requests of every store to the nodes and the writes of every host |
| A larger state file | Not built. Its slots have fixed offsets, and every later commit would write the extension twice more |
| Store the reply unapplied, and apply it at the next read | Rejected on paper. The sync would have one disk sync and no reads, but the next command would pay for them, and every reader of the state would need the new case |
| Replies of up to 1,024 entries | Not kept. After a stall of the leader, every waiting sync would receive up to a megabyte, which is [the feedback loop](waiting-for-a-mirror.md) that the limit prevents |

An extension has at most 256 entries, 1 MiB and 8,192 changes, and no upgrade, retirement, bulk write or commit above 16 KiB. The rows that it updates have at most 256 KiB, and 512 bytes more for each change.
Any other reply advances the mirror as before, so a stopped daemon is still replaced by the syncs.

## Measurements

`fleet --rows 300000 --clones 68 --rate 50000 --simulated-clones 1000 --background-rate 1950000 --duration 25 --timing`, with a whole rollout, on 8 reserved cores of a busy machine and its shared disk.
The two builds ran alternately, with the seeds 2, 3 and 4, and all checks passed. Each cell has the three runs, of about 280 syncs each.

| | Before | After |
|---|---|---|
| Waiting for a lock, p99 in ms | 13, 23, 14 | 0, 0, 0; no sync waited |
| Syncs with one disk sync | 29%, 29%, 31% | 53%, 52%, 52% |
| Syncs with a second request | 0, 21, 4 | 0, 4, 0 |
| Computing, p50 in ms | 6.1, 6.1, 6.6 | 5.3, 5.6, 6.0 |
| All time on the host, p50 in ms | 14.8, 14.7, 17.6 | 12.8, 13.4, 16.9 |
| The same, p99 | 42, 54, 83 | 35, 67, 74 |
| A commit, p50 in ms | 10.2, 10.4, 11.9 | 9.9, 10.2, 12.8 |

This disk has no cap, so its lock waits were a tenth of those on separate machines, and the p99 here is that of the saturated cores. The longer replies and the late commits were not measured apart. A test counts the disk syncs of each.

A third run on separate machines had this change, together with others to the nodes and to the pacing of builds. Its 4,206 syncs waited 7 ms for a lock at p99 instead of 167, and spent 122 ms on the host instead of 220.
37% had one disk sync instead of 17%, and 3% made further requests instead of 9%.

## What went wrong

The first version also applied large commits privately. A client test that expects a pushed update of 3,000 rows in the shared store failed. Each clone that synced before the daemon's next batch would have written those rows again, so a commit above 16 KiB advances the mirror.

The second version limited only the encoded entries, so [updates of wide rows](../bugs/fixed/extension-copies-wide-rows.md) were still written by each clone.

## What stands in the way

| Cause | Measurement |
|---|---|
| The daemon's lag, which each sync applies | In that run a sync computed for 10 ms at the median and 38 ms at p99, against 3 and 8 ms at 5.5 commits a second. Bursts quadruple the lag |
| No peak in that work | In a profile at 1.2 million rows, applying the reply is about 40% of a sync's computing. Over half of that reads the old rows of updates, mostly by decompressing blocks of deltas. No function has more than 8%. A cache of deltas that outlives a worker's command could save about a tenth, by arithmetic, and was not built |
| Waits that the timing does not classify | 60 ms at p99. They are as long in syncs that read nothing from the disk, so reading leaves ahead would not remove them: syncs that read 256 kB to 4 MB waited only 3 ms more at the median. I did not find their cause. Writes that wait for the file system's journal, and time that the hypervisor takes, are the candidates |
| A conflict with another clone's late commit | The leader [declines](resolving-on-the-remote.md#what-the-leader-resolves) a resolution that writes an older version than the push. The clone then needs a mirror of several versions: 3 requests, 9 to 11 disk syncs and 40 to 140 ms of computing at 300,000 rows. By reading, that explains the 0 to 2 such syncs in each run of 280 |
| [Process start](process-start.md#linking-second-round) | 5 ms, of which 1.5 to 1.9 ms are the loading of the full program |

## Costs

- A sync with more than about 55 new commits writes them to the clone's store, about 1 kB each, and still has two disk syncs. The first such sync of a segment has three, which was 15% of these short runs.
  A collection removes that garbage after each 4 MiB.
- Syncs no longer advance the mirror for each other. If the daemon is paused, each one applies up to 256 entries, and the next one after that makes a second request for them.
- The rows of up to 256 entries instead of 24 are checked only by the hash chain and by `verify`, until the clone's next pull.
