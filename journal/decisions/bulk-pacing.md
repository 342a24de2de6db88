# Bulk work and the disk queue

## Problem

A rekey must be fast, and must not delay the syncs of other clones on the host.

## Roofline

A rekey of 20 million events took 114 CPU-seconds, read 6.5 GB and wrote 8.2 GB. For 50 million, that is 9 s on 32
cores and 21 s of a disk that transfers 1.7 GB/s. So the disk is the limit, and the flat profile (LZ4 18%, copying
10%, SHA-256 7%) hardly matters. The earlier guess that small spill reads were the bottleneck came from a disk that
other work was using: on an idle machine, no limit and eight writers took 6.7 s for 15 million events.

## What delays a sync

A 4 KiB write with `fdatasync`, beside direct I/O from a script, on a loaded machine:

| Other work | MB/s | Sync p50 |
|---|---|---|
| None | | 0.5 ms |
| One writer, 512 KiB at a time | 891 | 1.2 ms |
| One writer, 4 MiB | 863 | 3.6 ms |
| 32 writers, 1 MiB | 1,336 | 33 ms |
| 32 readers, 1 MiB | 1,847 | 46 ms |
| Removing 32 files of 32 MiB, with `discard` mounted | | 56 ms |

The delay follows the bytes in flight, not the rate, and reads and removals count too. A rate limit was therefore not
built. Bulk threads share a limit on the bytes in flight, and load their own 256 KiB read windows, because the
kernel's readahead was 8 MiB for each thread. Those windows also replace the ones that spill files had.

## Options

15 million events on an idle 32-core machine, one run each, with a commit in another clone due every 20 ms (idle:
p50 6.4 ms, p99 8.6 ms). The commit "Pace bulk transfers by the bytes in flight" has the switches.

| In flight | Chunk writers | Spill codec | Time | CPU | Read, written | Commit p50, p99 |
|---|---|---|---|---|---|---|
| No limit | 8 | LZ4 | 6.7 s | 77 s | 4.8, 6.4 GB | 40, 196 ms |
| 32 MiB | 2 | LZ4 | 7.4 s | 75 s | 4.8, 6.3 GB | 31, 258 ms |
| 8 MiB | 2 | LZ4 | 8.7 s | 76 s | 4.8, 6.4 GB | 12, 244 ms |
| 8 MiB | 2 | zstd 1 | 7.8 s | 96 s | 4.2, 5.8 GB | 13, 139 ms |
| 8 MiB | 4 | zstd 1 | 8.7 s | 98 s | 4.2, 5.7 GB | 16, 188 ms |

- **zstd** saves a tenth of the time for a quarter more CPU, which would be a loss with fewer cores or a faster disk.
  It was not kept.
- **Two writers** instead of eight may cost up to a tenth, but every later read probes fewer segments. With eight, an
  import of 20 million rows left 49.
- **The limit did not lower p99.** The stalls matched the removal of spill files at the end of a stage, which is
  now paced too.

With that, at 50 million events: 64 MiB took 27.7 and 23.6 s, and 2 MiB took 52.9 s with commits at p50 8.7 ms and
p99 19 ms. With 64 MiB, commits took about 21 ms, so at one every 20 ms they queued up to 5 s. The benchmark now
commits every 50 ms. Limits between 2 and 8 MiB were not measured.

## Other changes

| Change | Effect |
|---|---|
| Sort buffers reserve their share once instead of doubling, and the shares are smaller | Peak of an import of 15 million events with a 2,048 MiB limit: 2,037 to 1,394 MiB |
| Checkpoint commits neither hold the writer's lock during `fdatasync` nor wait for truncations, and the edges of parts are read in parallel before they are joined | Pauses between stages: 0.7 to 0.8 s, and 2.6 to 5 s at a load of 250, became 0.4 to 0.7 s at a load of 60. Not measured apart |
| The serial part of the CSV parser finds quotes 64 bytes at a time, and sort entries hold their length | Not measured apart |

## Mistakes

- **A low priority for all bulk work, at nice 10.** At a load of 70 to 100, a rekey took 131 s instead of about 30,
  and an import 53 s instead of 3. Only migrations are now low by default, at nice 5. That was not measured under load.
- **CPU time as the measure of repeated work.** On the shared machine it showed 2% to 65% repeated while the writes
  showed at most 1%, and identical uninterrupted runs differed by half. The benchmark reports transferred bytes too.
- **Blaming read windows for slow garbage collection.** The collection after an import of 60 million rows took 35 s
  on a bulk thread and 37 s on an ordinary one. Its cost is unexplained.

## What is left

The spill of the table is a third of the bytes, and the lineage and the spills of the indexes are another quarter.
An index whose entries arrive in order could skip its spill. Collection frees whole segments, which is not paced.

## A throttled disk

The conclusion above, that the delay follows the bytes in flight and not the rate, is wrong for a disk with a quota.
`benchmarks/disk_interference.py` on a virtual machine capped at 3,000 requests and 125 MiB a second gave these times for a small `fdatasync`:

| Other writes | MiB/s | p50, ms | p99, ms |
|---|---|---|---|
| None | | 0.5 | 1.4 |
| 1 MiB at a time, unlimited | 129 | 70 | 74 |
| 64 KiB, unlimited | 128 | 70 | 89 |
| 1 MiB, limited to 110 MiB/s | 107 | 0.8 | 4.5 |
| 256 KiB, limited to 80 MiB/s | 77 | 0.4 | 1.2 |

The disk grants a quota every 100 ms, and for reads and writes separately. Once it is used up, everything waits for the next period.

| Option | Outcome |
|---|---|
| Fewer bytes in flight | No effect, as the third row shows |
| A pause in proportion to each transfer's duration | Rejected without code. A pause saves up quota, so the rate settles at exactly the cap |
| A fixed rate | It wastes a fast disk, and still saturates a slower one |
| **80% of the rate of the last half second in which transfers stalled** | Kept, with a probe for more after 1 to 60 s |

In the simulation in `rate_control.rs`, transfers get 83% of the quota, and a sync would wait more than 5 ms during 0.35% of the time. A disk that stalls for half a
second in every 20 keeps 82% of its throughput. On the capped machine, beside a rekey of 60 million rows, writes held at 103 to 109 MB/s, and the
`fdatasync` calls of a sync took 1.6 to 2.6 ms together on average. Three other sources of bursts had to join the limit:

- A checkpoint's `fdatasync` wrote the segment's whole index, up to 8 MB, at once. A throttled thread now sends the dirty pages in parts first.
- The collector and the compaction read scattered chunks. With the 256 KiB windows of bulk threads they would read the whole store, so they read only the
  chunk, and each request counts as 48 KiB.
- The collector's fixed rates were 100 and 200 MiB/s. Both are now 90.

## Stalls that are not a quota

On 8 of 100 virtual hosts, that control fell to its floor of 24 MiB/s and delayed the switch by minutes (`../checks/where-the-time-goes.md`). Their hypervisor paused them, each pause
looked like a stall, and a limit that is never quite reached, because pauses take time too, never grew again.

I compared remedies in a simulation of 200 s, one seed each. The writer can produce 225 MiB/s, the quota is 130 MiB/s, and pauses are random with a mean of 20 ms. Cells are MiB/s, and in
parentheses the percentage of time in which a sync would wait for the quota.

| Control | Quota | Quota, 75% taken by others | Machine paused 30% | 50% | Disk paused 10% | 30% |
|---|---|---|---|---|---|---|
| None | 130 (36) | 92 (53) | 158 | 114 | 199 | 158 |
| The one above | 107 (0.3) | 39 (0.5) | 94 | 33 | 56 | 22 |
| Grow if a transfer had to wait, instead of at 80% of the limit | 107 (0.3) | 39 (0.5) | 106 | 54 | 56 | 22 |
| That, and 20 instead of 5 ms of credit for late wake-ups | 106 (0.4) | 41 (0.8) | 118 | 60 | 49 | 24 |
| That growth, and suspend the limit at its floor | 107 (0.3) | 39 (0.5) | 106 | 54 | 113 | 150 |
| That growth, and suspend it after 10 saturated windows without a gap of 5 s | 107 (0.3) | 39 (0.5) | 110 | 54 | 167 | 144 |
| **That growth, and suspend it after 8 without a gap of 10 s** | 107 (0.3) | 39 (0.5) | 137 | 89 | 180 | 148 |

The last is kept: a limit stays only while it ends the stalls. The simulation suspended it for 15 to 60 s, and the code does so for 30 s. The price is that a disk which other processes keep
saturated gets no relief from background work during that time. Under the load of a large fleet that suspension also began on disks with a quota, so
[the control has changed since](syncs-beside-background-work.md#the-rate-control).

Two ideas were rejected without code. Never going below half of the best rate fails when others take most of the quota, which needs about six reductions in a row. Subtracting the stolen time
that the kernel reports misses a paused disk. I had guessed that reaching the floor is a sufficient sign, but random pauses keep the limit low without reaching it.

## The bytes of a rekey

Counted with `strace` for 5 million events on four threads, in MiB:

| Written | Size | Needed by the format |
|---|---|---|
| Spill of the rows, also read back | 666 | no |
| Spills of two indexes, also read back | 234 | no |
| Rows and lineage | 798 | yes |
| Two indexes | 238 | yes |
| Segment indexes, at 32 checkpoints a stage | 83 and more through mappings | once |

The writes are 1.9 times the roofline of 1,036 MiB, and the spills are almost all of the excess. They cannot stay in memory, since 50 million events spill 9 GB and
a checkpoint needs them on disk. Checkpoints now come 16 times a stage, which halves the rewriting of segment indexes. By arithmetic that is 0.3 GB of 22 at full size; it
was not measured apart. The profile is still flat: LZ4 16%, copying 11%, SHA-256 8%.
