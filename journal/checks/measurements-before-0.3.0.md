# Measurements of releases 0.1.0 and 0.2.0, and of commits before 0.3.0

These were the performance pages until release 0.3.0. Their targets and numbering are those of release 0.1.0.
[Performance](../../docs/performance.md) has the current figures.

## Performance

Every figure comes from a release build with `fdatasync` on, and every run checks its answers. Latencies include process
start. [Testing](../../docs/internals/testing.md) defines the workload, the rollout and each measure. **The figures are those of release 0.1.0**, unless
their section names another commit.

| Name | Hardware |
|---|---|
| One machine | A 32-core AMD EPYC virtual machine with 125 GiB and one virtual disk that writes 0.9 to 1.1 GB/s. It runs all nodes and clients |
| 100 hosts | Virtual machines with the same processor family: 100 hosts with 4 cores and 16 GiB, and three nodes with 8 cores. TLS over tunnels that use those cores. A round trip takes 3 to 4 ms, and 0.3% take over 25 ms. Processor speeds differ by up to a factor of two |

The peer is DoltLite 0.51.3 on one machine, with the same schema and edits at 6 million rows. It runs in process, so its times
exclude process start. A [roofline](rooflines.md) counts only process start, round trips, syncs, hashing,
compression and disk transfers, and is compared with the median.

### Targets

Sizes are rows in the database. Commands are those of `fleet`.

| # | Measure | Target | Measured | Met | Command | Against the peer | Times the roofline |
|---|---|---|---|---|---|---|---|
| 1 | Sync p99, 60 million, with a fetch daemon | 25 ms | 52 ms on 100 hosts | **no** | [`host --follow`](#syncs-of-3400-clones) | Idle, on one machine: 18 against 510 ms, 28 times faster | 2.6, with that round trip |
| | Without | 100 ms | 293 ms on 100 hosts † | **no** | `host` | | 7.6, likewise |
| 2 | At 100 times the rate, 6 million | 100 ms | 296 ms on 100 hosts | **no** | `host --follow --rate 2000000` | It cannot | 4.2, likewise |
| 3 | Pushes a second, 6 million | 10,000 | 16,650 to 18,330 in three runs; 9,500 in one run on another such machine † | on two of three machines | `throughput` | 4.7 a second, with 4 of 5 clients starved: over 2,000 times more | 3.4, against one hashing thread |
| 4 | Pull of 3,400 commits | 250 ms, 3 MB | 329 to 353 ms at 60 million, 266 to 289 ms at 6 million; 1.4 MB | **time: no** | `operations` | 6.3 s and 287 MB: 23 and 210 times less | 9.0 |
| 5 | Gap at a leader failure | 1 s | 776 ms; 816 ms on separate machines †. [Failover](../../crates/fleet/README.md#failover) has the current figures | yes | `failover` | It has no replication | 1.5 times the timeout |
| 6 | Rekey of 50 million events | 30 s | [30.6 s; 40 s at the default priority](#import-and-rekey-performance) | **no** | `rekey --rows 60000000` | 127 s for 5 million: 41 times the rate | 2.9 |
| 7 | Work repeated after a kill | 10% | At most 3.9% of the transfers and 8.8% of the CPU time | yes | The same | It repeats all | |
| 8 | Upgrade to acknowledgement, 34 clones, 60 million | 60 s; then 1 s | 59 s; then 65 ms | yes | `operations --rows 60000000 --nodes 1` | It has no such path | 5.6; 18 |
| 9 | Bytes downloaded for the rekey | 1 MB | 15 kB | yes | The same | 1.8 GB: 120,000 times less | 150 |
| 10 | First clone, 60 million | 60 s | 16 to 22 s | yes | The same | At 6 million, 2.2 to 2.9 against 28 s | 2.2 to 3.1 |
| | A clone a week stale: 3.4 million commits | 60 s | 22 s, 8.6 GB | yes | The same with `--skip-upgrade --backlog 100`. The driver needs 100 GB of memory and 50 minutes | Not run | 3.9 |
| | A further clone | 20 ms, 100 kB | p50 15 to 21 ms, 25 kB | at the limit | `operations` | A lazy clone takes 14 ms | 8.5 |
| 11 | Disk for a commit, with its rows | 2 kB | 0.8 kB at 6 million, 1.6 kB at 60 million | yes | The same | 82 kB: 107 times less | 2.3 |
| | A host under load, against one copy | 3 times | Peaks of 2.0 to 2.6 times at 100 times the rate, and up to 4.0 at 450 times † | at 100 times | [`soak`](#a-million-commits) | | |
| 12 | `sql --commit`, p50 | 8 ms | 10 ms at 6 million, 10.5 and 12.5 ms at 60 million | **no** | `operations` | With nine indexes, on a faster machine, 7.6 against 78 ms | 7 to 9 |
| 13 | Point select; indexed range; scan | The peer's | 16 µs; 0.87 ms; 0.38 s | **only the scan** | [Query benchmark](#query-performance) | 1.5 and 1.1 times slower; 5.5 times faster | 6; 7; 21 |
| 14 | Import with indexes, rows a second | 1 million | 1.5 million for 60 million rows; 0.7 million for 6 million with nine indexes † | at full size | `rekey --rows 60000000` | 49,000: 14 times more | 5.3 |

Figures are from one machine unless stated. They were measured on `0b2103e`, ten commits before release 0.1.0, and those marked †
on earlier commits. They leave out conflicts and syncs during upgrades, which `fleet` now counts.

The peer's figures come from [`peer_sync.py`](../../benchmarks/peer_sync.py) and the [query benchmark](#query-performance).

```sh no_run
cargo run --release -p anabranch-fleet -- operations
python benchmarks/peer_sync.py /tmp/peer    # needs doltlite==0.51.3
```

### The default sync

These are single runs of `ab5c3f09` with default settings and TLS, on virtual machines like the 100 hosts above. They count conflicts and syncs during upgrades. The first passed every check, and the second was not checked because it did not converge. The limit is
two measured echoes, a process start and two disk syncs. [The journal](where-the-time-goes.md) has the options, the phases and the causes.

| Fleet | Rows | Syncs an hour | Samples | p50 | p99 | p99.9 | Limit: p50, p99 |
|---|---|---|---|---|---|---|---|
| 3,400 real clones on 100 hosts | 60 million | 20,000 | 3,448 | 19 ms | 106 ms | 159 s | 10.5, 33 ms |
| 204 real clones on 6 hosts with cloud disks, and 33,796 simulated ones; the leader is killed | 30 million | 2 million | 5,023 | 54 ms | 9.2 s | 18 s | 14, 60 ms |

Both miss their targets, a p99 of 25 and 50 ms, and neither had a standard rollout. In the first, the switch was forced after 450 s while eight slow hosts were still building, which
causes the p99.9. In the second, the leader was the bottleneck, and the switch came only after the load had ended.

### Syncs of 3,400 clones

One run each, through a whole rollout. The runs on 100 hosts use [`fleet host`](../../crates/fleet/README.md#several-machines) with
`--clones 3400 --stores 100`, and start with each store in the page cache.

| Hardware | `--rows` | `--stores` | `--rate` | `--follow` | `--duration` | p50, ms | p99, ms | Timed | Refused |
|---|---|---|---|---|---|---|---|---|---|
| 100 hosts, leader killed once | 60 million | 100 | 20,000 | yes | 560 | 22 | **52** | 2,321 | 814 |
| 100 hosts † | 60 million | 100 | 20,000 | no | 560 | 88 | **293** | 2,345 | 764 |
| 100 hosts † | 6 million | 100 | 20,000 | yes | 100 | 21 | 40 | 385 | 129 |
| 100 hosts † | 6 million | 100 | 200,000 | yes | 100 | 20 | 49 | 3,958 | 1,320 |
| 100 hosts | 6 million | 100 | 2,000,000 | yes | 100 | 35 | **296** | 40,702 | 12,901 |
| 100 hosts † | 6 million | 100 | 2,000,000 | yes | 100 | 36 | 204 | 40,088 | 13,636 |
| 100 hosts † | 6 million | 100 | 5,000,000 | yes | 100 | 73 | 2,417 | 105,170 | 30,067 |
| One machine † | 20 million | 1 | 20,000 | yes | 300 | 15 | 60 | 1,295 | 402 |
| One machine, `--link-stores` † | 1.2 million | 100 | 20,000 | yes | 240 | 217 | 6,180 | 763 | 510 |
| One machine † | 6 million | 1 | 2,000,000 | yes | 120 | 18,758 | 110,687 | 53,232 | 9,668 |

Runs with one store have `--backlog 0`. The last two overload the machine with the work of 100 hosts. In the last, 63 syncs
failed with a typed error; none failed in any other.

In the first run:

- **A fetch daemon** used 2.1% of one core, or 4 ms for each commit of the fleet. At 2,000,000 syncs an hour it uses half a core.
- **Clones could not push** for a median of 123 s and at most 284 s. That includes each clone's random delay of up to 224 s,
  and the rekey on a 4-core host. [Staging](../../docs/migrations.md#rolling-out) moves the rekey before the switch.

**The next factor of ten** is limited by the hosts. Every store applies every commit of the fleet, in one fetch daemon whose batches
grow with the rate, and a sync waits for the batch that holds its commit. At 5,000,000 syncs an hour the busiest clones are then
due more often than they can sync, while the nodes use under 55% of their cores between migrations. The limit after that is the
leader's merge, at about 34 million pushes an hour. Neither 34,000 clones nor 600 million rows have been run.

### Misses

| # | Bottleneck | Tried |
|---|---|---|
| 1, with a fetch daemon | The two round trips take 6 to 8 ms of the median, and the network's own outliers reach nearly 1% of syncs. On one machine, the p99 comes from three nodes that rekey on the clients' disk | [Lent connections](../decisions/connection-pool.md), [busy polling](../decisions/push-latency.md), [paced bulk work](../decisions/bulk-pacing.md) |
| 1 without, and 4 | Replay reads, rebuilds, hashes and compresses about six tree nodes for each commit. On 100 hosts it has four cores and starts with an empty cache | [Parallel edits and early writes](../decisions/large-pulls.md), [an overlay](../decisions/eager-or-overlay.md) |
| 2 | The workload's bursts of four times the rate, and the seconds after each switch, in which hosts migrate. In the other 5-second intervals, apart from the first, the p99 is 29 to 175 ms | [One download for each store](../decisions/waiting-for-a-mirror.md) |
| 3 | Each round of merges has sequential phases | [A parallel round](../decisions/push-throughput.md) |
| 6 | The disk: 2 GiB of memory force 36 GB of transfers | [Other codecs and more writers](../decisions/bulk-pacing.md) |
| 11, at 450 times the rate | The store keeps growing while a collection runs | [Its thresholds and a faster pace](../decisions/garbage-collection.md) |
| 12 | Process start and page faults. A command that selects one row takes 4 to 6 ms | [Static linking](../decisions/process-start.md) saves about 2 ms: `scripts/build-release --static` |
| 13 | Each query reads the state file, and a random key needs another leaf to be read and decompressed | [The read path](../decisions/read-path.md) |

### A host's cost

`fleet mirror --nodes 1 --backlogs 3400,3400 --rates 555 --duration 90` measures one host with 4 cores and 6 million rows, on one machine. The node is on tmpfs, the host's
disk is not throttled, and its page cache is warm. Each cell is the range of three runs at `47d4c84d`.

| Measure | With [deltas and compaction](../../docs/clones.md#compaction) | If each pull builds the trees |
|---|---|---|
| Pull of 3,400 commits without a daemon | 86 to 97 ms | 184 to 231 ms |
| Background CPU time at 555 commits a second | 13 to 16% of a core | 17 to 19% |
| Disk writes a second | 263 to 270, and 10.2 to 12.5 MB | About 3,550, and 41 MB |
| Sync p50 | 13 to 15 ms | 20 to 21 ms |

Queries over a tail of 9,900 commits took at most 11% longer than over compacted trees. A store that exceeds the page cache also reads from the disk, which
[dominates its requests](../decisions/mirror-deltas.md#what-stands-in-the-way).

### Pushes beside expensive work

`fleet throughput --rows 1200000 --rate 1500 --connections 400 --commits 9` times library pushes for 20 s, on one machine.
Each figure covers all ordinary pushes of a run, and is the median of three runs.

| Event | Option | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|
| None | | 2.1 | 5 | 15 |
| The remote rekeys, and all later commits are late | `--version 1 --upgrade` | 4.1 | 29 | 143 |
| A commit of 100,000 rows | `--bulk-rows 100000` | 2.2 | 35 | 127 |
| 9,000 late commits in 7 s | `--late-clones 3000` | 2.4 | 73 | 233 |
| A follower is killed and returns | `--restart follower` | 2.1 | 8 | 37 |
| The leader is killed and returns | `--restart leader` | 2.2 | 463 | 676 |

### A million commits

`fleet soak --rate 555 --sync-rate 8` writes at 100 times the standard rate to 6 million rows on one machine. Each figure is the
mean of three tenths of the run. Disk use is the peak, as a multiple of a compact copy with its history.

| | First 30% | Last 30% | Change |
|---|---|---|---|
| Sync p99 with a fetch daemon; without | 149; 189 ms | 66; 91 ms | Not comparable; see below |
| Memory of a node; of a fetch daemon | 2,215; 519 MiB | 2,644; 532 MiB | +19%; +3% |
| Disk of a host with a fetch daemon; without | 2.4; 2.3 | 2.2; 2.1 | -9%; -9% |
| Disk of a node | 2.5 | 2.4 | -5% |

Builds ran beside the first half, which raises its latencies. From 600,000 commits on, the p99 of each tenth was 62 to 69 ms with
a fetch daemon and 89 to 96 ms without, and within 22% of that during a garbage collection. History takes 389 bytes for each commit on a
host, and 1.6 kB on a node.

The goal is a change of at most 20%. Two other set-ups miss it:

| Set-up | Result |
|---|---|
| 8 cores and 32 GiB for all processes, `--rows 3000000`, two runs | The p99 with a fetch daemon rose from 58 to 216 ms, and from 52 to 428 ms. In the second run it stayed under 63 ms for 600,000 commits, and rose once the stores no longer fitted in the page cache. Hosts peaked at 3.2 copies |
| `--rate 2500`, 450 times the standard rate † | The p99 changed by -1% with a fetch daemon and +23% without, the median by +35%, and a node's disk by +24%. Hosts peaked at 4.0 copies, and at 6.0 with `--rows 600000` |

### Conflicts

`fleet conflicts --rounds 7 --contended-rounds 4 --work-directory /dev/shm` times `sync` on 48 clones of one store, with 6 million rows and TLS. A proxy
adds at least 3 ms to each round trip, and each clone has missed 3,400 commits. The table has the worst of three runs at commit 3a84596, on one virtual
machine with 32 AMD EPYC cores. A run has 48 samples of each case, and 192 of the last. Its files are in memory, so disk syncs cost nothing.

| Case | Pushes | p50, ms | Against no conflict |
|---|---|---|---|
| No conflict, without a policy | 1 | 13.3 | |
| No conflict, with a policy | 1 | 13.4 | 1.01 |
| One cell, `ours` | 1 | 14.0 | 1.06 |
| One cell, `theirs` | 1 | 14.0 | 1.05 |
| Two inserts of one key | 1 | 14.8 | 1.12 |
| A reference to a deleted row, which the clone resolves | 2 | 60.9 | 4.6 |
| No conflict, with an uncommitted change | 1 | 34.9 | 2.6 |
| 48 clones write one cell and sync at once with `ours`; none fails | 1 each | 114 | |

A conflict that [the leader resolves](../../docs/merging.md#resolving-on-the-remote) adds no request and no disk sync on the host. Where the clone merges, it
decodes every commit that it has missed, so those two cases grow with the backlog.

### Branch merges

`fleet branches --commits N --work-directory /dev/shm` lets 3,400 simulated clones push to `main`, two commits in each sync.
It then merges those commits into a branch, pushes the branch to three nodes, and merges it back. A day of the fleet is
480,000 commits. Each cell has the CPU time and the peak memory of the slower of two runs, with 600,000 initial rows. Each run
had its own 8-core machine, which held the nodes too. The code was a commit between release 0.1.0 and f550863.

| Commits | Merge, on the clone | Push, on the clone | Push, on the nodes | Merge back, on the clone |
|---|---|---|---|---|
| 30,000 | 9.4 s, 565 MiB | 3.0 s, 253 MiB | 35 s, 1,064 MiB | 4.8 s, 292 MiB |
| 120,000 | 22 s, 1,383 MiB | 12 s, 894 MiB | 103 s, 2,227 MiB | 16 s, 819 MiB |
| 480,000 | 77 s, 4,049 MiB | 42 s, 3,393 MiB | 417 s, 2,947 MiB | 63 s, 2,928 MiB |

The nodes' CPU time is the total of all three, and includes creating the branch. Their memory is that of the largest node,
with its cache. The merge of a day took 44 s and its push 113 s. A clone holds the commits of one merge in memory, so merge more
often on a small host. For the largest size, `fleet` itself needs 11 GB of memory.

### One write against PostgreSQL

`benchmarks/compare-write 3 --samples 150` inserts, commits and replicates one row, [in turn with PostgreSQL](../../crates/fleet/README.md#postgresql-as-a-peer). It ran with TLS
on eight cores and tmpfs, from a build without LTO. The proxy's timer lengthens each round trip to between 5 and 6 ms, which lowers the ratios. Each cell
lists the p50 of three runs, in ms.

| | Anabranch | PostgreSQL | Ratio |
|---|---|---|---|
| On an open connection | 16.3, 16.7, 17.0 | 12.2, 12.9, 12.2 | 1.34, 1.29, 1.39 |
| From a new process | 20.1, 20.7, 20.9 | 62.6, 64.0, 65.2 | 0.32, 0.32, 0.32 |

Both systems wait for two round trips. The target on an open connection is 1.3 times, and two of the three runs miss it.

### A queue

[`fleet queue`](../../crates/fleet/README.md#the-queue) lets 200 agents take 20,000 issues in strict order, with one request each. Everything ran on one virtual machine with
32 AMD EPYC cores, at commit 3e0f2eff. PostgreSQL used `SKIP LOCKED`, two standbys and a quorum commit. Each cell lists three runs in order. The machine's host
was busy during the last two.

| Agents | Claims a second | p50 and p99 of the first run, ms | Against PostgreSQL with 200 connections |
|---|---|---|---|
| PostgreSQL, 200 connections | 2,706, 2,669, 2,012 | 22, 776 | |
| PostgreSQL, 32 connections | 13,663, 12,414, 9,188 | 2.2, 4.9 | |
| 200 connections to one `serve` | 6,474, 5,289, 4,465 | 29, 58 | 2.4, 2.0, 2.2 |
| 200 connections to four | 6,409, 5,946, 5,450 | 31, 54 | 2.4, 2.2, 2.7 |
| 200 threads of one Python process | 2,649, 1,888, 2,219 | 18, 30 | 1.0, 0.7, 1.1 |
| 200 threads of four | 5,911, 3,847, 4,626 | 29, 45 | 2.2, 1.4, 2.3 |
| 200 command lines, 3,000 issues | 1,987, 1,535, 1,413 | 92, 179 | 0.7, 0.6, 0.7 |
| One connection to `serve`, 300 issues | 225, 193, 172 | 4.4, 5.7 | |
| PostgreSQL, also closing each of 10,000 issues | 6,943, 5,868, 4,950 | 8.1, 73 | |
| One `serve`, likewise | 3,588, 3,260, 2,746 | 26, 51 | 0.5, 0.6, 0.6 against the row above |

The target is twice PostgreSQL's rate. `serve` reaches about that, and the command line and a single Python process miss it. PostgreSQL is faster than all of them
with 32 connections, or when its agents also close their issues. The [journal](../decisions/queue-throughput.md) has the roofline and the options.

```sh no_run
benchmarks/compare-queue postgres 'postgres --agents 32' wire 'wire --clones 4' python 'command --issues 3000' \
  'postgres --close --issues 10000' 'wire --close --issues 10000'
```

### Release 0.2.0 against f550863

The two ran in turn on one otherwise idle machine with 32 AMD EPYC cores. The newer code was commit 90edf2f, shortly before the release.
Each cell lists three runs in order.

| | f550863 | 0.2.0 |
|---|---|---|
| Commit p50, ms | 5.3, 5.5, 7.7 | 6.3, 7.0, 6.9 |
| Commit p99, ms | 8.1, 8.3, 10.1 | 8.7, 10.2, 9.6 |
| Sync p50, ms | 8.2, 8.4, 10.7 | 9.6, 10.8, 10.7 |
| Sync p99, ms | 11.9, 12.2, 14.9 | 13.5, 17.0, 15.7 |
| Longest gap when the leader is killed, paused or cut off, ms | 671, 633, 703 | 728, 674, 697 |
| Rekey of 5 million events, s | 3.1, 3.1, 3.4 | 13.8, 14.8, 15.1 |
| Its CPU time, s | 28, 28, 30 | 27, 31, 30 |

The rekey of 0.2.0 takes longer because that release waited for the collection of the store inside its clone. The measurements were:

```sh no_run
fleet operations --rows 1200000 --skip-upgrade --stale-commits 0 --backlog 500
fleet failover --trials 1 --clones 50 --rate 500000
fleet rekey --rows 6000000 --priority normal --roots-only --kill-at
```

### Against the first working version

`fleet --profile baseline --rows 6000000 --clones 300`, in turn with the tag `baseline`. One 32-core machine holds three nodes and
ten stores without fetch daemons, and so runs 13 rekeys. Each cell lists three runs in order.

| | `baseline` | 0.1.0 |
|---|---|---|
| Sync p50, ms | 151, 63, 81 | 62, 45, 49 |
| Sync p99, ms | 7,152; 770; 1,208 | 503, 387, 524 |
| Commit p50, ms | 47, 14, 21 | 14, 11, 12 |
| Upgrade to acknowledgement p99, s | 64, 67, 67 | 64, 67, 67 |
| Disk on hosts afterwards, GB | 28.4, 28.8, 28.4 | 15.3, 15.3, 15.4 |
| CPU time, s | 1,841; 1,583; 1,555 | 1,135; 1,003; 1,065 |

The latencies of `baseline` vary by more than their distance from those of 0.1.0, so three runs do not establish the size of that gain.

## Import and rekey performance

The figures are those of release 0.1.0.

```sh no_run
cargo run --release -p anabranch-fleet -- rekey --rows 60000000
cargo run --release -p anabranch-fleet -- rekey --rows 30000000 --profile wide
```

`fleet rekey` imports the [tracker workload](../../docs/internals/testing.md) into one clone, then rekeys a fresh copy of it several
times, each with an empty page cache. It kills some rekeys and resumes them. It fails if two rekeys end at different
roots, if a command's resident memory exceeds `--memory-mib`, or if the last result differs from the generated rows.
It needs Linux, and about 35 GB of disk for 60 million rows. Between the runs it waits for garbage collection, which
takes up to a minute at that size.

### Results

A 32-core AMD EPYC virtual machine, whose disk writes 1.1 GB/s and reads 1.5 GB/s. The wide
profile ran on an earlier commit and a disk of 0.9 to 1.1 GB/s. Events have two indexes, and the memory limit is 2 GiB.
Each figure is one run. Nothing else ran, apart from a short build among the killed rekeys.

| | 50 million events | 25 million wide events |
|---|---|---|
| Import from CSV in the page cache | 29.2 s: 1.71 million rows a second | 64.9 s: 0.39 million rows a second |
| Rekey, `--priority normal` | 30.6 s | 74.4 s |
| Rekey, `--priority low` (the default) | 39.7 s | Not run |
| CPU time of a rekey | 323 to 334 s | 420 s |
| Disk reads and writes of a rekey | 15.4 and 20.3 GB | 31.0 and 33.6 GB |
| Peak resident memory | 1,741 MiB | 1,680 MiB |
| Repeated after a kill at 50% | 8.8% of the CPU time, 3.0% of the transfers | -2.1%, 0.5% |
| Repeated after a kill at 20%, 70% or 90% | At most 8.8%, 3.9% | Not run |

The rekey is bound by the disk: its CPU time would take 10 s on 32 cores. On the same kind of machine, earlier commits
took 39 s with a disk of 1 GB/s and 24 to 28 s with one of 1.7 GB/s. Resident memory excludes the page cache, which the runs did not limit.

### Priority

A small sync waits for the bytes that are queued at the disk, so the priority limits those bytes. It applies on
Linux. Reads are limited from Linux 6.5 on.

| `--priority` | Default for | Queued bytes | Nice value | Another clone's `sql --commit` during the rekey |
|---|---|---|---|---|
| No bulk work | | | | p50 9 ms, p99 14 ms |
| `low` | Migrations in clones and on nodes | 2 MiB | 5 | p50 11 ms, p99 27 ms |
| `normal` | Imports and all other bulk work | 64 MiB | Unchanged | p50 31 ms, p99 382 ms; 1,700 ms on the slower disk |

A fetch daemon that [builds a version ahead](../../docs/migrations.md#building-ahead) has the queue of `low`, and takes only idle processors. If a `migrate` needs that
version first, it takes over from the last checkpoint.

A cloud disk with a quota delays every sync by up to 100 ms once that quota is used up. Work of low priority, compactions and automatic collections therefore
measure the rate at which their transfers stall, and take 80% of it, but at least 24 MiB/s. `benchmarks/disk_interference.py DIRECTORY` shows how a disk behaves.

The limits are for each process, and a low-priority migration is much slower if
another process keeps a long queue at the same disk.

## Query performance

Ten operations of an issue tracker and four elementary queries, at 6.1 million rows, beside SQLite 3.40.1
and DoltLite 0.51.3. Every result is compared with SQLite's.

The figures are those of release 0.1.0, on an otherwise idle 32-core AMD EPYC virtual machine.

### Running it

```sh no_run
cargo build --release --bins --example replay
python3 -m venv target/benchmark
target/benchmark/bin/pip install doltlite==0.51.3 'psycopg[binary]'
target/benchmark/bin/python benchmarks/queries/run.py /tmp/queries
```

It needs about 9 GB, and loading DoltLite alone took five minutes. `--rows`, `--rounds` and `--steps` shorten it.

### Method

| Topic | Method |
|---|---|
| Data | `fleet generate`: 100,000 issues, 300,000 dependencies, 600,000 comments and 5,000,000 events, plus 100,000 labels. [Nine secondary indexes](../../benchmarks/queries/schema.sql). Keys are random text |
| SQL | [The same text](../../benchmarks/queries/workload.py) and seeded parameters for every engine |
| Rounds | Three, with the engines in turn. Each run starts a new process on a fresh copy that is in the page cache, and repeats an operation 2 to 300 times |
| Writes | One transaction, durable with fsync, without a version control commit |
| Peers | In process, through Python's `sqlite3`, after `ANALYZE`, with a cache of 256 MiB, as Anabranch has. SQLite uses WAL and `synchronous=FULL`. Their times include Python's overhead, and their `REGEXP` is a Python function |
| Library | In process, from Rust |
| Wire | psycopg over loopback, one round trip for each statement |
| Command line | One process for each operation, started from Python. Only its last result is compared |

### Queries

Milliseconds: the median of the rounds' medians, and their range.

| Query | SQLite | DoltLite | Library | Wire | Command line |
|---|---|---|---|---|---|
| 1 Show an issue | 0.25 (0.24-0.29) | 0.49 (0.49-0.52) | 0.64 (0.62-0.72) | 1.7 (1.6-2) | 6.1 (5.3-7.3) |
| 2 Ready work | 30 (29-50) | 12 (12-13) | 21 (17-26) | 17 (16-19) | 43 (40-46) |
| 3 List with six joins | 23 (23-23) | 22 (22-26) | 7 (6.3-9.4) | 7.7 (7.6-8.9) | 24 (21-26) |
| 4 Claim | 0.53 (0.47-0.57) | 0.88 (0.8-0.89) | 1.7 (1.6-1.9) | 3 (2.9-3.1) | 8.5 (6.9-9.5) |
| 5 Create | 0.7 (0.54-0.72) | 13 (12-13) | 2.7 (2.2-2.8) | 4.2 (4-4.3) | 9.7 (8.5-11) |
| 6 Close | 0.49 (0.44-0.59) | 8.9 (8.6-9.5) | 2.4 (2.3-2.5) | 3.1 (3-3.1) | 9.4 (7-10) |
| 7 Refresh blocked flags | 0.59 (0.46-0.61) | 1.2 (1.1-1.2) | 2.3 (2.3-2.8) | 3 (2.7-3.2) | 11 (8.6-11) |
| 8 Cycle check | 29 (29-29) | 1.4 (1.3-1.4) | 1.7 (1.4-2) | 2 (1.6-2.2) | 11 (8.6-11) |
| 9 Search | 81 (80-84) | 76 (74-87) | 110 (100-140) | 100 (90-120) | 140 (100-170) |
| 10 Page | 1 (0.96-1) | 2.2 (2.1-2.5) | 2.3 (2.2-2.7) | 2.7 (2.6-2.8) | 9.1 (7.3-11) |
| Point select | 0.013 (0.012-0.013) | 0.011 (0.011-0.027) | 0.016 (0.015-0.021) | 0.22 (0.21-0.28) | 3.8 (3.5-4.3) |
| Indexed range | 0.43 (0.4-0.43) | 0.8 (0.79-0.93) | 0.87 (0.85-1) | 1.2 (1-1.2) | 6.5 (5.3-6.7) |
| Scan | 760 (740-850) | 2100 (1900-2100) | 380 (370-390) | 390 (390-430) | 450 (380-510) |
| Unindexed join | 990 (920-1000) | 1000 (1000-1100) | 970 (930-1100) | 1100 (1000-1100) | 1200 (1100-1300) |

The indexed range reads the events of one issue, 50 on average. The scan filters all events, and the
unindexed join matches 100,000 issues with 600,000 comments. Among the ten operations, `EXPLAIN` shows a
full scan only of `issues` for the substring search, and of `leases` where the query reads all of it.

### Commit and import

| Measure | Anabranch | DoltLite | SQLite |
|---|---|---|---|
| Open, write 5 rows, commit and close | 7.6 ms (7.3-10), with process start | 78 ms (76-92), in process | 1.8 ms (1.8-2), unversioned |
| Import with indexes, rows a second, one run | 700,000 | 49,000 | 68,000 |

Anabranch's import includes parsing the CSV files and writes to the disk. The peers' imports exclude parsing, wrote to
tmpfs, and ran beside other work.

The largest gaps are to plain SQLite, on small writes and on reads of scattered rows. With random keys each row is in another
leaf, which must be found in the store, read, verified and decompressed. A point select also reads the
clone's state file, to see the writes of other processes.
