# A roofline for each target

## Problem

A figure that meets its target may still be far from what the hardware allows. The first bounds, which are now the last two
sections, took the tree nodes and syncs of 0.1.0 as given. That was a mistake for syncs and pulls: a commit of 360 bytes was charged
with 16 to 60 kB of nodes, so a wasteful design looked close to its roofline. The next section counts only what the job needs.

All bounds count SQL, merging, sorting, allocation and scheduling as free, so none is attainable. They bound medians, and say
nothing of a p99.

## Bounds of a sync, from the job

The job is to make a commit durable on two nodes, and to make the entries that the store lacks durable on the host. These values
are for separate machines. The bounds are computed and not measured.

| Symbol | Meaning | Value | Source |
|---|---|---|---|
| R | Round trip | 2.7 ms | Median of a TCP echo |
| P | Start and exit of an empty process | 2.1 ms | Median on the same machines |
| F | Append and `fdatasync` | 1 ms | An upper estimate: PostgreSQL's commit took 7.4 ms there, and needs 2R + 2F |
| e | One commit on the wire | 362 bytes; 509 alone | Compressed in blocks of 64 |
| S(B) | Further round trips of TCP slow start for B bytes | ⌈log2(B / 14.6 kB + 1)⌉ − 1 | Ten initial segments at an MTU of 1,500. Jumbo frames remove most of it |
| A(B) | Decompress, hash and append B bytes | 8.7 ms for each MB | 125 MiB/s of a cloud disk, with H and U below |

| Measure | Formula | Bound | Target |
|---|---|---|---|
| Sync with a fetch daemon, at any rate | T = P + 2R + 2F | 9.5 ms | p99 of 25 ms; 50 ms at 2 million syncs an hour |
| Sync without a daemon, 100 commits behind | T + 2R + S(100e)·R + A(100e) | 18 ms | p99 of 50 ms |
| Sync on a private store, 3,400 commits behind | T + 2R + S(3,400e)·R + A(3,400e) | 42 ms | p99 of 250 ms |
| Pull of 3,400 commits | The same, less one F | 41 ms; 25 ms without slow start | 60 ms |
| The same on one machine | P + C + 2R + Fa + 3,400e × (1/N + 1/U + 1/H + 1/W), with the primitives below | 3.6 ms | |
| Write, commit and sync on an open connection | 2R + 3F | 8.4 ms, or 1.14 times PostgreSQL | 1.3 times |
| The same from a new process | P + 2R + 3F; without a daemon, 2R more | 10.5 ms; 15.9 ms | Half of `psql`, which took 27 ms without TLS |
| A host at 556 commits and 5.6 own syncs a second | 556 × 509 bytes, and one F for each own commit and sync | 0.28 MB and 11 syncs a second; 0.03% of a core | 10 MB, 300 writes, 15% |

- The two round trips are to the leader and from it to a follower. A pull needs the second one to confirm the leader. A new
  connection adds one for TCP and one for TLS.
- The syncs are the follower's log, the host's log and, for a write, the clone's commit. The leader's own sync overlaps replication.
  In one `sql --commit --sync`, the commit's sync could overlap the push too.
- A new process cannot take half of 27 ms unless a daemon holds the connection.
- With deltas in mirrors, which were never built, nearly all of a host's cost would be compaction, which the job does not require but reads do. Its bound depends on the backlog that reads
  tolerate: rewriting trees appended 27 kB for each commit in batches of 100, and 16 kB in batches of 3,400, or 15 and 9 MB a second.

## Primitives

`fleet roofline` prints these. The values are from one run of 9 s on 16 cores of a 32-core AMD EPYC virtual machine,
whose other cores were compiling. An earlier run, beside heavy disk traffic and with twice the file size, took 52 s and
was 1.2 to 3.4 times slower on every line. The host may cache direct reads.

| Symbol | Primitive | Value |
|---|---|---|
| n | Cores | 32 |
| P | Start and exit of an empty process | 0.70 ms |
| C, R | Loopback connect; round trip | 36 µs; 76 µs |
| N | Loopback transfer on one connection | 5,200 MB/s |
| H | SHA-256, one core | 1,570 MB/s |
| Z, U | LZ4 compression; decompression, one core | 650 MB/s; 2,430 MB/s |
| M | memcpy, one core. It is left out below, since it adds under 5% to Build | 11,000 MB/s |
| Fa, Fo | 4 KiB and `fdatasync`: append; overwrite | 0.37 ms; 0.15 ms |
| W, D | Sequential direct write; read | 1,500 MB/s; 2,000 MB/s |
| c, d | Random 4 KiB read: cached; direct | 1.1 µs; 72 µs |

Two costs recur, both in time of one core. With a cold page cache, d replaces c.

- **Load(k, B) = k·c + B/U** reads k nodes of B bytes in all.
- **Build(B) = B/H + B/Z** hashes and compresses B bytes of new nodes.

## Counts of 0.1.0

A temporary build counted in `Chunk::new`, `Chunk::from_bytes`, `Record::encode_all` and `Record::into_chunk`, during one
run of `fleet operations --rows 6000000` and on the data of `benchmarks/queries`. Repeated commands give their median,
and queries their mean. `strace` counted the client's syncs, on a small database.

| Command at 6 million rows | Nodes read, bytes | Nodes hashed, bytes | Written, compressed | Syncs |
|---|---|---|---|---|
| `sql --commit` | 32, 63 kB | 34, 62 kB | 52 kB | 2 |
| `sync` of one commit | 38, 68 kB | 31, 59 kB | 52 kB | 3 |
| `pull` of 51 commits | 437, 1.2 MB | 573, 1.6 MB | 1.3 MB | 3 |
| `pull` of 300 commits | 2,524, 7.8 MB | 2,648, 8.1 MB | 6.7 MB | |
| `pull` of 3,400 commits, 1.15 MB on the wire | 18,600, 63 MB | 20,200, 68 MB | 53 MB | |
| First `clone`, 955 MB on the wire | | 378,000, 1,372 MB | 1,081 MB | |
| Further `clone` | 5, 7 kB | None | None | 15 |
| Rekey of 5 million events | 233,000, 822 MB (649 MB compressed) | 377,000, 1,371 MB | 1,098 MB | |
| `import` of all tables | 49,000, 140 MB | 387,000, 1,390 MB | 1,097 MB | |
| Point select, first 300 of a process | 1.6, 5.4 kB | | | |
| Indexed range of 50 rows, likewise | 69, 243 kB | | | |
| Scan of events | 215,000, 785 MB | | | |

## Bounds of the design of 0.1.0

Targets 6 and 10 multiply the counts by ten for 60 million rows. The others use them as they are, although a larger
database has deeper trees and fewer shared leaves. The counts for 100 commits are interpolated.

| # | Measure | Formula | Bound |
|---|---|---|---|
| 1 | Sync with a follower | T1 = P + C + 2R + 3Fo + Fa + Load(38, 68 kB) + Build(59 kB) | 1.9 ms |
| | Without, 100 commits behind | T1 + max(2.5 MB/W, (Load(900, 2.6 MB) + Build(3 MB))/n) | 3.6 ms |
| 2 | Sync at 100 times the rate | T1, while the hosts keep up | 1.9 ms |
| 3 | Pushes a second, three nodes on one host | n·H / (3 × 27 kB) | 620,000 |
| | With one hashing thread on each node | H / 27 kB | 58,000 |
| 4 | Pull of 3,400 commits | P + C + R + Fa + 2Fo + max(53 MB/W, (Load(18,600, 63 MB) + Build(68 MB))/n) | 37 ms |
| 5 | Gap at a leader failure | None in the primitives | |
| 6 | Rekey, cold | T6 = max(6.5 GB/D + 11 GB/W, (8.2 GB/U + 7.9 GB/H + Build(13.7 GB))/n) | 10.6 s |
| 7 | Work repeated after a kill | None in the primitives | |
| 8 | Upgrade of a store's clones | T6 + T1, since the store runs the rekey once | 10.6 s |
| | Once the store has the version | P + Fa + Fo + T1, for `migrate` and `sync` | 3.1 ms |
| 9 | Bytes for the rekey | The migration's text and one root hash | 101 bytes |
| 10 | First clone | max(10.8 GB/W, 9.6 GB/N, 13.7 GB × (1/U + 1/H)/n) | 7.2 s |
| | Further clone | P + C + R + 3Fa, for a state file, its directory and a pin | 1.9 ms |
| 11 | Disk for a commit; for a host | The commit's compressed size on the wire; one compact copy | 340 bytes; 1 time |
| 12 | One-shot commit | P + Fa + Fo + Load(32, 63 kB) + Build(62 kB) | 1.4 ms |
| 13 | Point select of an uncached leaf | Load(1, 3.5 kB) | 2.5 µs |
| | Indexed range, the median of 45 rows | Load(46, 162 kB) | 0.12 ms |
| | Scan | Load(215,000, 785 MB) on one core; divided by n | 560 ms; 18 ms |
| 14 | Import, rows a second | 6,000,000 / max(1.1 GB/W, Build(1.39 GB)/n) | 8.2 million |

- **1.** The round trips are to the leader and from it to a follower. The syncs are the in-doubt mark, the Raft log, the
  new nodes and the state file.
- **2.** Every store applies all 556 commits a second. In batches of 51 that writes 14 MB/s for each store, so 100 stores
  on one host need all of W. The bound holds only if the stores are spread over hosts.
- **3.** A batch of 300 commits hashes 27 kB for each, as the pull shows. Nodes compress only at a checkpoint, and a round
  shares its sync.
- **5.** A paused leader is detected only by a timeout, which must exceed the longest ordinary stall. With the chosen
  timeouts the least gap is 550 ms (`../decisions/failover-timeouts.md`); the election itself needs about 3R + 2Fo, or 0.5 ms.
- **6.** The 7.9 GB are hashed for the content keys. The bound has no spill files, which 2 GiB of memory make necessary.
  The 15.4 GB of reads and 20.3 GB of writes that a full-size rekey was measured to make take 21 s.
- **7.** The repeated work is what lies between two checkpoints. Each costs a few syncs, so the hardware allows nearly 0.
- **10.** A node that reads from the same disk with a cold cache adds 10.8 GB/D, or 5.4 s.
