# Component benchmarks on a loaded machine

Each component was timed by itself when it was written, while other work shared the machine. The figures give the order of
magnitude and the command. They are not in the manual because they do not describe the released code on an idle machine.

## Import and export

Four million events with a time-ordered content key, a JSON column and two indexes, into a store on disk with
fsync and a 1 GiB memory limit. Three runs each, on a 32-core AMD EPYC virtual machine that other work kept at a
load average of 31.

| Format | Bytes a row | Import, million rows a second | Export (one thread) | Peak memory |
|---|---|---|---|---|
| CSV | 173 | 0.80 to 0.98 | 0.88 to 1.19 | 860 MB |
| JSON Lines | 221 | 0.95 to 1.04 | 0.89 to 1.04 | 850 MB |

```text
cargo run --release -p anabranch-transfer --example import_file -- SCHEMA.sql TABLE FILE > /dev/null
```

## Merge histories

`ANABRANCH_HISTORY_SEEDS=0..100000 cargo test --release -p anabranch-history random_histories` passed in 6 minutes on 12
threads of a heavily loaded 32-core AMD EPYC machine, with 1.8 million commits and 2.5 million compared conflicts.

## SQL engine

`cargo run --release -p anabranch-sql --example benchmark` uses 1,000,000 rows with two indexes in an
in-memory chunk store. These are medians of three runs on a shared 32-core AMD EPYC virtual machine
with a load average of 10 to 25.

| Operation | Time |
|---|---|
| Engine start-up and first statement, in a new process | 0.56 ms |
| Point select | 7.1 µs |
| 50 scattered rows through an index | 0.18 ms |
| `count(*)` | 0.9 µs |
| Full scan with two aggregates | 0.36 s |
| Self-join on an unindexed column | 4.9 s |
| Point update, before it is written to the store | 31 µs |
| `INSERT ... SELECT` of all rows | 4.6 s |
| Update of all rows, with one index changing | 6.9 s |
| Delete of all rows | 3.1 s |

## Consensus

Three nodes ran in one process behind TCP proxies and shared one disk, in the dev profile, with a state
machine that appends 8-byte values. The machine, a 32-core AMD EPYC, had a load average of 14 to 23 from
other work. The gap is the time from the fault until a new leader acknowledges, in 10 trials each. It
excludes the time that a client needs to find that leader; [Testing](../../docs/internals/testing.md) has the gap that clients see.

```sh
cargo test -p anabranch-consensus --test cluster -- --ignored --nocapture --test-threads 1
```

| Leader | Median gap | Longest gap |
|---|---|---|
| Killed | 665 ms | 789 ms |
| Cut off | 632 ms | 660 ms |
| Can send but not receive | 707 ms | 741 ms |
| Can receive but not send | 675 ms | 733 ms |
| Shut down | 35 ms | 70 ms |

The time from a proposal until it is applied on the leader varied with the machine's load (load average 23
to 33). These are the best and the worst of three runs. One `fdatasync` alone took 0.2 ms at the median.

| Pending proposals | Proposals a second | p50 | p99 |
|---|---|---|---|
| 1 | 950 to 221 | 1.0 to 3.7 ms | 2.4 to 18 ms |
| 16 | 14,297 to 2,561 | 1.1 to 5.7 ms | 1.6 to 22 ms |
| 256 | 165,623 to 24,789 | 1.5 to 9.5 ms | 3.9 to 27 ms |

## Chunk store

```sh
cargo run --release -p anabranch-store --example store_benchmark -- /tmp/store-benchmark 1500000
```

The store has 1.5 million chunks of 3,000 bytes, in 2.5 GB and 10 segments. The host is a 32-core AMD EPYC
virtual machine with ext4. Other work shared its cores (load average 24) and its disk, on which
`dd bs=4M oflag=direct` reached 0.86 GB/s.

| Operation | p50 | p99 |
|---|---|---|
| Create a store | 3.2 ms | 8.7 ms |
| Open and get one cached chunk | 67 µs | 119 µs |
| Get from the page cache | 5.2 µs | 18 µs |
| Get from disk | 119 µs | 9.7 ms |
| Open a small store, put 20 chunks, sync | 0.83 ms | 4.7 ms |
| The same during a bulk write | 4.7 ms | 19 ms |
| Collect a store of 200 dead chunks | 0.78 ms | 4.1 ms |

The bulk write stored 1.13 GB/s of chunks, which is 0.62 GB/s on disk. A collection took 6.2 s when a third
of the chunks were live.
