# Push throughput

## Problem

The target is 10,000 acknowledged pushes a second on three nodes. `push-pipeline.md` found the merging thread to be the
limit, on a two-table schema. On the standard workload it gave 1,479 to 6,775 a second, depending on the machine's load and
on how hot the rows were.

`fleet throughput` has 3,400 clones take turns on 850 connections. Commits are made beforehand and sent through the
protocol library, so a clone's own commit and fsync are not included. Clones never pull. That is the worst case: every
commit is concurrent with all commits of other clones, and a hot row has thousands of unseen writes.

## Roofline

The budget is 100 µs of elapsed time for a push. A push has about 1 kB of log, which is 10 MB/s for the disk and the
network, and fsyncs are shared by a round. By estimate it rewrites 8 leaves of 4 KiB and some internal nodes, about 50 KiB
to copy and hash, or 40 µs at 1.3 GB/s; batching shares the hot leaves. Lookups and decoding come on top, so one thread
cannot reach the target with any margin. A follower, which does little but those edits, takes 120 to 240 µs of CPU. Eight
threads at that cost bound the rate at 33,000 to 66,000 a second.

## Changes, each by itself

`fleet throughput --rows 1200000 --commits 20`, one run each, no LTO. The 32 cores were shared at a load average of 95 to
135, so CPU time says more than the rate, and it too varies by about 30%. Each row includes those above it.

| Change | CPU for a push: leader, follower | Pushes a second |
|---|---|---|
| None | 758, 210 µs | 1,479 |
| History records found by hash, encoded once, and never copied when layers merge; lookups, validation and tables in parallel for rounds of 256 or more | 555, 158 µs | 4,209 |
| `SUM`, `MAX` and `MIN` updates merged from the current value, in constant time | 418, 127 µs | 4,226 |
| A pool of 8 threads that also divides small rounds and edits all trees in parallel | 316, 122 µs | 3,128 |

The last row ran at the highest load, so these runs do not show that the pool raises the rate. It also keeps rounds off
the global pool, which bulk validation fills.

The constant-time rule for `MAX` is not simply `max(current, written)`. A write supersedes what its author saw and may
lower the value. `merge/update.rs` has the conditions, and falls back to the full evaluation otherwise. It agreed with the
oracle on 20,000 histories.

## Result

With the defaults (6,000,000 rows, version 3, 170,000 pushes), and the final rows checked:

| Load | Pushes a second | p99 | Least-served connection | CPU: leader, follower | Follower lag at the end |
|---|---|---|---|---|---|
| 87 | 6,853 | 392 ms | 98% | 558, 242 µs | 14 ms |
| 99 | 7,077 | 332 ms | 94% | 482, 224 µs | 6 ms |
| 29 to 79 | 7,559 | 204 ms | 98% | 396, 168 µs | 11 ms |
| 30 to 65 | 7,442 | 232 ms | 97% | 420, 204 µs | 12 ms |

With `--commits 20` (68,000 pushes), one run gave 11,850 a second at load 32 to 36. The old code gave 6,775 at load 36 to 79,
with the same CPU time on the leader (479 against 473 µs): on this larger database rows are less hot, and the gain is
parallelism alone. With the defaults it gave 6,275 at load 37 to 65.

The target was reached only in that short run. Each parallel phase of a round waits for its slowest thread, which a
busy scheduler delays. The leader's CPU is 52% merging, 30% connections and 16% replication with checkpoints, and no
function has more than 6%.

On three otherwise idle virtual machines with 8 cores, each holding all three nodes and the clients, the defaults gave
4,494, 4,973 and 5,904 pushes a second, with 488 to 617 µs of leader CPU for a push.

## Not built

- Deferring secondary indexes until a checkpoint. Foreign key checks, propagation and clones all read them, so each would
  need to force them first. Editing them in parallel takes them off the critical path instead.
- Evaluating one round while the trees of the previous one are edited. It is the next step if a quiet machine shows the
  sequential phases to be the limit.
- A constant-time merge for cells without a rule. It needs a stored summary of the cell's heads.
