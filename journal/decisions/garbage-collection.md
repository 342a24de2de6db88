# Garbage collection

## Problem

A collector must find every root while short-lived processes replace them. It may not block a writer,
because it can itself be paused.

## Protocols considered

These were compared by reasoning, and only the last was built.

| Protocol | Defect |
|---|---|
| Exclusive lock | A paused collector stops the host |
| Keep chunks younger than some age | Wrong for a process that is paused for longer |
| Read the roots at an instant with no write guard | Starves when guards overlap without a gap |
| Wait once for the guards that exist at the start | An old writer's result can be read by a new one and replaced before the scan |
| **Three grace periods and a barrier on references** | A paused guard holder delays the collection |

`crates/store/src/disk/gc/roots.rs` has the argument. A writer pays one lock test for each reference.

## Evidence that each part is needed

The interleaving test runs three writers between the collector's file operations, for 8,000 seeds. Each
part below was removed by itself.

| Removed | Failing test |
|---|---|
| The barrier | Interleavings |
| Any one of the three grace periods | Directed tests, see below |
| The collector test in `contains_chunk` | Interleavings |
| The sync of references before removal | Crash at every operation, pause at every operation |
| The sync of a pin whose writer was killed | None at first, so a test was added |

## A wrong assumption

The 8,000 seeds passed, but a run of 80,000 failed at seeds 8945, 30702, 51924, 66526 and 73246. The
argument assumed that a pin's later values derive from its current one. The test's writer could read its
pin, empty it, and restore the old roots under the same guard, and a scan between the two writes missed them.
Reading pins again does not help, since the writer can repeat the pattern. Recording all pins at the start
of each guard would, but puts file creation on the path of every command during a scan.

The protocol is unchanged, and the assumption is now part of the contract of `DiskStore`: a write to a pin
releases what only its previous state reached. With the test's writer restricted to that, the same 80,000
seeds pass. The restricted test no longer noticed a missing grace period, because it had done so only through
this pattern. Two directed tests now move a root, or start a collection, at every operation.

## Thresholds and cost

At first a collection was due at twice the live size. It rewrites segments that are under 70% live, which leaves at
most 1.43 times the live size. These figures are calculated from the goal of three times, not tuned.

On a loaded machine, with 1.5 million chunks in 2.5 GB that were not in the page cache, four runs:

| Case | Time | Copied |
|---|---|---|
| All live | 6.0 to 11.7 s | 0 |
| A third live | 6.2 to 11.6 s | 0.81 GB |
| 200 chunks, none live (median) | 0.6 to 8.1 ms | 0 |

`is_exhaustive` would copy all 2.4 GB in the first case and gain almost nothing, so it is off by default.

## Under sustained load

Two leaks were fixed: a follower kept removed segments open, and nothing made a collection due when the last clone left a
schema version. The threshold became 1.5 times the live size. These changes were not measured apart.

The calculation above leaves out growth during a collection. At 2,500 commits a second, `fleet soak` gave hosts peaks of 2.6 to
4.0 compact copies at 6 million rows, and 3.3 to 6.0 at 600,000.

I expected the limit of 100 MB/s on a host's collector to cause most of that. Three alternating runs of
`fleet soak --rows 1200000 --rate 2000 --commits 200000 --sync-rate 8` on 8 cores, where the median sync then takes 230 to 530 ms:

| Limit | Peak copies with a follower | Without | Sync p99 with a follower, ms |
|---|---|---|---|
| 100 MB/s | 5.5, 5.2, 5.5 | 5.1, 4.9, 5.2 | 1,552; 1,513; 1,394 |
| 400 MB/s | 5.0, 4.9, 4.9 | 4.8, 5.0, 3.8 | 1,540; 1,727; 1,162 |

Four times the limit saves about a tenth, and some store is still being collected during about 90% of the syncs. The limit stays,
because it exists for the latency of a lightly loaded host, which these runs cannot show.

## A p99 that seemed to grow with history

At 100 times the rate, on 8 cores with 32 GiB, the p99 was four times as high in the last third of a million commits. I blamed other
tenants of the host, but a second run did the same. Its disk served about 1,000 reads in each of the early tenths, and then 120,000,
420,000, 880,000, 1.5 million and 2 million: the five stores no longer fitted in the page cache beside the nodes and the driver. With
125 GiB the p99 of the last four tenths was 66, 62, 66 and 69 ms.

## A download during a collection

A host with 60 million rows, 555 commits a second and a throttled disk stalled for 25 s, and its daemon wrote 14 GB of garbage. During a collection, `contains_chunk`
writes a chunk of a sealed segment again. A copy of a tree difference asked it about every child of every changed node, before it had read the complete roots
to that depth. A download that replaced one leaf in each parent therefore read and rewrote nearly the whole tree. The copy now expands the complete roots by one level
before each level's lookups. In `copy_during_a_garbage_collection_writes_only_the_difference`, it wrote 6.2 MB before and writes under 1 MiB now.

The timing suggests that this collection was due by the count of segments, of which each compaction adds two, when only a fifth of the store was garbage. That count now grows with
the store. Its marking took 161 s of CPU time, and I suspect the probe of every segment for each of 3 million chunks. Trying only the previous chunk's segment would
be unsafe: a slot has a tag of 20 bits, so a false match would leave the real copy unmarked.

A profile confirmed the probes: 72% of the marking is the cache misses on index slots, one segment after the other. These are the user times of `gc --dry-run` in three rounds, on
a store of 1.3 GB and 14 to 18 segments that was being written, on a busy machine:

| Marking | Seconds | Peak memory |
|---|---|---|
| As before | 0.95, 1.42, 0.81 | 55 MB |
| **Each chunk's first slot is loaded in all segments before the probes** | 0.55, 1.18, 0.50 | The same |
| A set of the visited hashes, to skip the children that several states share | 0.87, 0.98, 1.32 | 68 MB |
| Both | 0.51, 0.75, 0.73 | 68 MB |

The set gained nothing that this noise shows, and its memory grows with the store, so that one line was not committed. The gain at 60 million rows was not measured.
