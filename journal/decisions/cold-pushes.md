# The leader's part of one push

## Where the time goes

On 100 hosts with 60 million rows, before these changes, a merge took 2.5 ms on average and under 10 ms at the 99th percentile. An accepted
push took about 15 ms on the leader, so the rest was the commit on a quorum and the waking of threads. Those machines wake a thread
slowly, and their kernel evicts idle pages.

A warm merge of three rows takes 1.1 to 1.3 ms on one machine. In a profile without link-time optimization, hashing was about a fifth of it. Copying
nodes took as much, the allocator a little more, and the reference counts of in-memory children most of the rest. The roofline is the hashing
and one copy, about 0.4 ms. I left the remaining 0.7 ms, which is 2% of a sync on those hosts.

## Hand-offs

| Change | Wake-ups saved |
|---|---|
| A push that finds the pipeline idle runs its round on its connection's thread | 1. It applied to 299 of 300 pushes at 30 a second, and to 68 to 77% at 555 |
| A known clone's record is looked up without a blocking thread | 2 |
| A rehearsal submits its push itself, and the round adopts its result if the head has not moved | 2, and the second merge |

[The earlier study](leader-path.md) rejected the first because nothing bounded a merge. The [budget](merge-budget.md) does. These are counts:
the machine was too loaded to time each change by itself. The uncommitted rounds are now 8 instead of 3, because 555 pushes a second with a
commit of 6 ms need more than 3. That was calculated and not measured.

## Cold reads

At 60 million rows and 555 pushes a second, 87% of the pushes needed the disk, and a rehearsal took 2.9 ms on average. While a collection
ran with cold caches, it took 12 to 16 ms, and pushes took up to 0.8 s on average. **Cold is the normal case**, which I had not expected.

| Option | Outcome |
|---|---|
| Read in the round, as before | One disk read at a time for the whole node, unless the batch is large |
| **Rehearse on up to 32 threads** | Kept. The reads of different pushes overlap, and no push waits for another's |
| **Keep the internal nodes in the cache** | Kept. A lookup then reads one chunk instead of two or three, which a test counts |
| Rehearse the tables and trees of one push in parallel | Not built. About 6 serial reads instead of 14, but two more wake-ups for each phase |
| Start the reads of all written keys with `RWF_NOWAIT`, then merge | Not built. The keys of the indexes depend on the old rows, so it would overlap only the primary trees |

**The gain of preloading is not established.** With 3 million rows, evicted stores and 60 pushes, a rehearsal took 5.2 ms without it and
1.9 ms with it, but the machine's load differed between the two runs. With 300 pushes the medians were equal, because a small database's
internal nodes are soon cached anyway. It needs the comparison at 60 million rows.

## Restart, disk writes and memory

A follower that was killed at 555 pushes a second on 3 million rows served again after 6.5 s. **Wrong guess:** I blamed the log. It had no
checkpoint since the import 38 s earlier, because an import leaves nothing unwritten, and so it rebuilt the indexes. A checkpoint now follows a bulk entry or a switch
of a large branch. Replaying about 9,000 entries on 1.2 million rows took 1.8 s, so the default limit fell from 20,000 entries to 8,000.

An edit frees the written nodes of its own tree. Old versions, idle branches and the leader's staged run therefore kept theirs for ever, and no checkpoint
wrote the staged run at all. A checkpoint now frees them. I found this by reading, and did not measure it by itself.

**The counter of written bytes misleads.** `write_bytes` in `/proc` gave 37 to 43 MB a second at 555 pushes a second on 3 million rows. It counts a whole
folio for each append to the Raft log, and the zeros of a segment create folios of 256 KiB. In a small program, 200 appends counted 256 KiB each while their
block requests had 4 to 8 KiB. Runs with few syncs counted 6 to 8 MB a second, and the disks of the run with 60 million rows wrote 8 to 22.
With `cache_mib = 64` and `checkpoint_mib = 256`, the leader's peak memory in three runs of about a minute was 632 to 741 MiB. No longer run was made.

## What is left

- [A later change](cold-rollouts.md) overlaps the reads of one push, and rehearses pushes before their first round. Until then one cold push deferred its whole batch: on a machine
  with a load average above 200, 12,351 deferrals occurred among 30,600 pushes, and the leader reached only 409 a second.
- When every push is late, they pass through one queue. At 555 a second on eight busy cores their median was 38 ms, against 13 ms when rounds merged them, in one run each.
  Groups of eight or more have used the thread pool since.
