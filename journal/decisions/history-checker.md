# Checking a fleet from outside

## Problem

The promises are about sets of commits ("in every later pull", "equal commits give equal roots"), but the command line
returns rows and hashes. The checker must learn which commits a clone holds, thousands of times in a run, at 60 million
rows, without using the product's merge or migration code.

## Which commits does a snapshot hold?

The first two options were rejected by reasoning and not built.

| Option | Assessment |
|---|---|
| `log` after each sync | Grows with history, and says what the clone believes, not what its rows contain |
| Read a marker row of every commit | Tests the rows, but each read grows with the run |
| **One row for each agent, updated by each of its commits** | One number for each agent. Row counts from the same statement tie the vector to the data |

The vector names the set only if an agent's commits become visible in order and none vanishes from the middle. A claim in
doubt can vanish, so an agent commits nothing until a sync settles it. Commits on top of a claim in doubt are therefore not
tested here. The cost is one of the 2 to 5 rows of each commit.

## Final rows

Edits commute by construction (MERGE rules, one writer for each plain cell, claims), so the replay needs no merge logic:
commits of version 1, migration 2, commits of version 2, and so on, in plain SQLite. `MERGE LATEST` is left out because its
result depends on commit times that the driver does not see.

SQLite holds only the touched rows. The others are regenerated and compared through sums of 128-bit row hashes in 1,024
buckets; on a mismatch a second pass over a few buckets names the rows.

Single runs on a 32-core machine that others were loading (load average about 14):

| Step, 60 million rows | Time |
|---|---|
| Generating all CSV to `/dev/null`, release build | 5.8 s (127 CPU seconds) |
| Replay of 340,000 commits, dev build | 17.4 s |
| Expected checksums of 50 million events, dev build | 1.8 s |

Parsing `export` at that size, which takes one thread, was not measured.

## Partitions

A one-way partition needs a proxy for each ordered pair of nodes, but a node advertises one address to all peers. The first
plan was to separate listen and advertised addresses, which still does not tell the proxy who is calling. Redirecting
`connect` in the `LD_PRELOAD` library that clock jumps and full disks need anyway does, and nodes run with their ordinary
configuration. The library sees only calls through libc: a write made by a raw system call or through a memory map does not
fail on its full disk.

## Backlog with fewer clones

With uniform traffic, a store's mean backlog equals the number of stores. 300 clones on 100 stores would give the real 100
commits, but each store keeps its own rekeyed copy of the events. Several commits for each sync would change the size of a
push. So unmeasured background agents, on a store of their own, write the missing commits.
