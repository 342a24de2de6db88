# A rollout at 833 commits a second

## Question

Does a rollout on 5 million rows switch under load, without a failed sync and in bounded disk space, if the leader is killed between the nodes' build and the switch?

**At `663d8dd0` the switch is prompt and no sync fails, but every node exceeds the disk limit. The kill missed that interval in all three runs, so that case is untested.**

## Method

The runs compare `7ea545e6` (old) with `663d8dd0` (new), alternately and without a warm-up, on an otherwise idle machine with 32 cores (AMD EPYC, virtual), 128 GiB of memory and ext4.
Three nodes, the store and the load share its disk. Each commit used its own `fleet`. All six runs are below; none failed or timed out, and each took 210 to 216 s.

```sh no_run
cargo build --release --locked --bins
target/release/fleet --rows 5000000 --clones 34 --stores 1 --rate 10000 --simulated-clones 10000 --background-rate 2990000 \
  --duration 160 --steady 40 --build-time 30 --kill-leader-at SECONDS --work-directory DIRECTORY --output DIRECTORY/output
```

`SECONDS` was 70 in each commit's first run. Both kills came after the switch, so a script chose the middle of that run's interval, in whole seconds, for the next run.
It ran `du -sB1` on each node's directory and on the store about every 2 s, so a shorter peak can be missing. Builds and switches are the nodes' log lines
`built a schema version` and `switching to a schema version`.

## Results

Times of events are seconds since the load started. Lists are in the order of the nodes. Version 2 is the rekey. Every run made 833 commits a second.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `--kill-leader-at` | 70 | 52 | 52 | 70 | 48 | 48 |
| Builds of version 2 end | 49.4, 49.5, 49.6 | 47.0, 46.9, 47.1 | 45.4, 51.0, 52.9 | 47.6, 47.8, 47.8 | 47.4, 47.7, 47.6 | 46.8, 46.7, 46.7 |
| Kill | 70.2 | 52.2 | 52.3 | 70.2 | 48.2 | 48.2 |
| Switch to version 2 | 54.5 | 52.4 | 52.9 | 47.9 | 47.7 | 46.9 |
| The kill came | After the switch | **Between the builds and the switch** | After two of three builds | After the switch | After the switch | After the switch |
| The restarted node's second build ends | None | 68.9 | 68.2 | None | None | None |
| `push --upgrade` to version 2, s | 14.5 | 12.4 | 13.0 | 8.1 | 7.9 | 7.1 |
| Last build of version 3 ends | 101.7 | 100.7 | 100.6 | 100.7 | 100.8 | 100.6 |
| Switch to version 3 | 110.3 | 102.1 | 102.1 | 110.5 | 102.0 | 102.0 |
| Measured syncs | 312 | 294 | 294 | 289 | 277 | 276 |
| Their p50, ms | 27 | 23 | 25 | 22 | 21 | 22 |
| Their p99, ms | 173 | 890 | 797 | 421 | 3,426 | 3,337 |
| Their maximum, ms | 2,041 | 1,976 | 1,968 | 5,217 | 4,344 | 4,303 |
| Simulated syncs | 89,497 | 86,566 | 87,073 | 84,564 | 83,525 | 82,752 |
| Their p50, p99 and maximum, ms | 7.0, 86, 5,236 | 6.7, 78, 4,312 | 6.8, 111, 4,411 | 6.7, 41, 4,107 | 6.6, 71, 5,476 | 6.9, 61, 5,060 |
| Failed syncs, measured or simulated | 0 | 0 | 0 | 0 | 0 | 0 |
| Failed checks | 0 of 13 | 0 of 13 | 0 of 13 | 0 of 14 | 0 of 14 | 0 of 14 |
| Peak disk use of the nodes, GB | 3.72, 3.78, 3.61 | 3.74, 3.86, 3.51 | 3.65, 4.04, 3.47 | 3.93, 3.67, 3.64 | 4.06, 3.50, 3.95 | 3.88, 3.78, 3.60 |
| Peak disk use of the store, GB | 4.32 | 4.67 | 4.55 | 4.07 | 3.74 | 3.80 |
| CPU time of the whole run, s | 1,760 | 1,748 | 1,788 | 1,675 | 1,655 | 1,688 |

Each node started at 0.91 to 0.99 GB. All peaks of disk use came after both switches, at 117 to 168 s.

## The conditions at `663d8dd0`

| Condition | Verdict |
|---|---|
| The command passes three times in a row | Holds |
| The leader is killed between the nodes' build and the switch | **Not tested.** The switch followed the last build within about 0.1 s, and `--kill-leader-at` takes whole seconds. The kills came 22.3, 0.5 and 1.3 s after it |
| The switch comes under load, within 15 s of the last build's end | Holds, without a kill in that interval: about 0.1 s for version 2, and 1.2 to 9.8 s for version 3. The old commit also met it on this machine |
| No sync fails | Holds |
| Each node peaks at 3.2 GB at most | **Does not hold:** 3.50 to 4.06 GB, against 3.47 to 4.04 GB before |
| A store that the administrator does not use peaks at 3.2 GB at most | **Not measured.** The command's only store also holds the administrator's clone and its rekey. It peaked at 3.74 to 4.07 GB, against 4.32 to 4.67 GB before |

The slowest measured sync takes 4.3 to 5.2 s at the new commit, against 2.0 s at the old one. Its p99 is also higher in each pair of runs, but is only the third or fourth slowest sample.
These runs do not show the cause.

`fleet --kill-leader-after-build` now triggers the kill from the log. [Later runs with it](../decisions/bounding-the-peak-size.md#measurements) failed no sync, and had a p99 of 121 to 791 ms.
At `4df88653` only the restarted node exceeded the disk limit, in two of three runs, and one switch came 19 s after the last build.

## The small rollout in CI

`remote/rollout_under_load_finishes_in_bounded_space` runs 60 s of load at 555 commits a second on 1.2 million rows. I ran its `fleet` command on an idle machine with 32 cores.
The last column is three runs at once on one disk, with 125 s of load and 16 codegen units. All seven runs passed `fleet`'s checks and failed no sync, and the nodes logged 4 builds of version 2 and 3 of version 3.

| | `f8e0d1bf`, one run | `ae2eb291`, two runs | `ae2eb291` on 8 cores | `5d028c50` on 6, 8 and 18 cores | Limit |
|---|---|---|---|---|---|
| Peak of a node, MB (about 250 at the start) | 801 to 932 | 751 to 831 | 781 to 846 | 906 to 1,111 | 2,000 |
| Peak of the store without the administrator, MB | 728 | 705, 728 | 788 | 898 to 997 | 2,000 |
| Collections of a node | 0 to 2 | 2 to 5 | 4 to 5 | 5 to 9 | 30, and at least 2 on all nodes together |
| Switch to version 2, s | 29.1 | 29.1, 35.0 | 38.8 | 69.4 to 71.2 | None |
| Time since the nodes' last build, s | 6.6 | 6.6, 12.6 | 13.1 | 0.9, 13.4, 27.0 | None |
| Switch to version 3, s | 38.0 | 38.0, 38.1 | 41.3 | 73.0 to 74.0 | None |

The limits detect repeated builds, continual or absent collections, and a peak of more than twice today's. **The earlier collector of `f8e0d1bf` meets them too**, because its peaks differ little at this size.

The script does not assert that the switches come under load. They did in all seven runs, but the load lasted only 1.5 to 1.7 times as long, and a slow machine would fail by chance.
The longer load did not widen that margin. Its switches came up to 27 s after the nodes' last build. [They waited for the stores](../decisions/syncs-beside-background-work.md#the-late-switch), whose builds the rate limit slowed.
