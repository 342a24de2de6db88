# Store layout

## Problem

A process runs one command. It must open a store of millions of chunks in well under a millisecond, and
commit with one sync, while other processes write, pause or die. All figures are from a 32-core virtual
machine with ext4 whose disk and cores were shared with other builds (load average 20 to 45).

## Where the index lives

A model of one commit: 31 kB of records and 20 index sectors. p50 / p99 in µs, 300 interleaved samples.

| Layout | 64 KiB index | 8 MiB index | Other cost |
|---|---|---|---|
| One file for each commit, plus a directory sync | 874 / 1,515 | 559 / 1,245 | Open and lookup grow with the commit count |
| Separate index, also synced | 610 / 1,134 | 728 / 1,493 | |
| Separate index, never synced | 406 / 655 | 367 / 733 | Recovery, see below |
| **Index in the segment** | 471 / 842 | 605 / 1,212 | |

The first row has no index, so its two columns show the noise. The unsynced index was the starting plan,
and is faster by 0.07 to 0.24 ms. But no process can tell that power was lost, so any miss would have to
scan the tail of the data, and a layered store misses on most reads. With the index in the segment there
is no recovery code at all.

## Probing with `pread` or a mapping

Total µs for random probes of a cached 8 MiB index, including `mmap` and `munmap`.

| Probes | 4 | 64 | 256 | 1,024 | 8,192 |
|---|---|---|---|---|---|
| `pread` | 7 | 63 | 263 | 796 | 5,250 |
| Mapping | 65 | 417 | 868 | 974 | 764 |

The first version mapped after 64 probes, a guess that was too low by a factor of 16. It now maps after
1,024. Records are always read with `pread`, so an I/O error is an error and not a signal.

## A put does not deduplicate across segments

Skipping a chunk that another segment holds would make each put depend on that segment being durable, intact
and not condemned. Writing it again needs none of these checks, and repairs damage. Garbage collection
keeps one copy.

## Bulk writes

The first bulk writer indexed a 4 MiB batch and then wrote it. `strace` showed a median gap of 2.8 ms
between writes of 3.8 ms. The write now runs in a thread while the next batch is indexed. Three alternating
runs of 500,000 chunks:

| Version | GB/s to disk | p99 of a concurrent commit, ms |
|---|---|---|
| Serial | 0.36, 0.56, 0.31 | 61, 9, 70 |
| Overlapped | 0.78, 0.69, 0.90 | 14, 25, 14 |

`dd bs=4M oflag=direct` reached 0.42 to 1.0 GB/s on the shared disk in the same minutes, so the writer's
limit on an idle disk is not known. The latency column is too noisy to rank the versions.

## State files

Two slots alone have two defects. A damaged newest slot looks like a torn write, so the state silently rolls
back. And if a writer is killed before its sync, its successor overwrites the only durable slot. A marker
that is written after the sync solves both, and adds no sync. With the second check disabled, the
crash test loses an acknowledged state at seed 63.
