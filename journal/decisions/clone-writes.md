# The writes of a clone

**Superseded in part.** [The deferred mark](deferred-push-mark.md) replaced the unsynced in-doubt mark.

## Problem

A commit of one row waited for two `fdatasync` calls: the private store's segment, and then the state file. The sync
that followed waited for three: the in-doubt mark, the shared store, and the state. The job needs one for the commit and
two for the sync. Each command also read the state file five or six times, with five `pread` calls each.

## Measurement

`strace -f` of the development build, with a shared store and a table of 20,000 rows: `sql "UPDATE ..." --commit` and
then `sync`, three times, with eager trees and a sync that kept the lock. The machine was too loaded for timings, so these are counts; the highest
of the three is shown. About 100 calls of each command precede the opening of the clone.

| | Commit, before | Commit, after | Sync, before | Sync, after |
|---|---|---|---|---|
| `fdatasync` | 2 | 1 | 3 | 2 |
| `pwrite` | 9 | 2 | 15 | 13 |
| Bytes written | 9,086 | 17,148 | 10,410 | 9,481 |
| `pread` of the state file | 28 | 12 | 26 | 8 |
| Listings of `segments/` | 5 | 2 | 8 | 7 |
| All system calls | 257 | 198 | 326 | 290 |

The changes were built together. Each removes other calls, so the traces attribute the gains:

| Change | Commit | Sync |
|---|---|---|
| Inline chunks | One `fdatasync`, five or six segment writes, one listing | The private segment is not read |
| The unsynced mark | | One `fdatasync` and two writes |
| Both copies in one write | One write | One write |
| Reading the state once, and then only checking two headers | 16 reads | 18 reads |
| No test for due garbage after a write that grew no store | Two listings | |

The cost is in bytes: inline chunks are written twice, and again with each later state until a sync or a spill removes
them. That is at most 64 KiB in one sequential write.

Two later changes added calls: a command reads the state to look for a fetch daemon, and a sync takes the lock twice.
With both, the same commit makes 229 calls with 16 reads of the state file, and the sync makes 352 with 14.
Since the clone writes deltas instead of tree nodes, that commit writes 2,046 bytes instead of 17,169.

## Inline chunks

| Option | Result |
|---|---|
| Write the segment and the state, and sync both in parallel | Not built. The state could reach the disk first, so opening would need recovery |
| Append the state to the segment | Not built. Readers would have to find the last intact record, and a collection moves segments |
| A log of states in its own file | Not built. It writes no chunk twice, but needs truncation, and a reader's work grows with its length |
| The state record includes the new chunks | Chosen. One checksum covers the change, and the file's two copies also protect these chunks |

The collector needed no change, because the state's references list the stored chunks that inline ones refer to. The
converse must not occur, so after any large put or bulk write the next state spills all buffered chunks.

One buffer for each state is not enough. A transaction that began on an older state can refer to chunks in that state's
buffer, so the buffers of one handle read each other. An idle reader's buffer would then bring spilled chunks back into
every state. A spill therefore marks them in all buffers, but only once the state is written: before that, the stored
copies are garbage.

The second write of a commit is the marker, after the sync. Without it the next writer could not know that the sync had
completed, and would have to repeat it.

## Both copies in one write

The copies were 36 KiB apart. Putting the second at the next page boundary after the first would make a reader search for
it if the first header is damaged, and that search would run through users' rows. Instead the copies extend in both directions
from a fixed page boundary, with their headers next to it.

The first version read the marked slot before its successor. A reader that was descheduled between the two then returned
an older state than it had returned before, which the test with a concurrent writer found.

## The in-doubt mark

An unsynced write of the next slot does not help: the write after it would replace the only durable state, so it would
need the omitted sync first. The mark is instead part of the marker, which is one sector and never tears.

A reboot, a copy and a restore already change the clone's fingerprint. They now also make all unacknowledged commits in
doubt, so `reset`, `branch` and `migrate abort` need the remote once afterwards. Within one boot they work offline as before.
A claim, a new upstream, a new push epoch and a host without a boot ID still sync before the request.

## A limit that the tests showed

If a segment's `fdatasync` fails and the process is killed before its next write marks the segment, nothing records the
failure. A seeded test that combined the two faults lost a chunk at a later power loss. The likely path is that a repeated
put finds the record in the page cache and does not write it again. The test now injects one of the two faults in each process.

That hides an open fault, and the combined test must return with its fix. Writing a repeated record again in place did not
change the failure, so the put is not the only path. A collection and `contains_chunk` also trust such a record. A synced length
in the segment's header would cover all three.
