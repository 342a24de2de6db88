# The rollout on one machine after the speed changes

At 625 commits a second, the sync's p99 was 176, 146 and 3,852 ms, against 642, 224 and 12,845 ms at 7ea545e6. **The goal of 150 ms in the worst of three runs is missed**, and so is that of 1 s from an upgrade to its
acknowledgement. The hypervisor withheld 31% of the processor time from the third run, but the first misses 150 ms too. At 25 commits a second, the p99 was 26 to 37 ms, against 62 to 73 ms in the first working version.

## Method

Each comparison ran on its own fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one ext4 disk, with default settings. Both commits were built with `cargo build --release --locked --bins`, and ran in turn, the older one first,
with the new seeds 9101, 9102 and 9103. Cells list the runs in that order. There was no warm-up, and no run was repeated or left out. All 12 passed every check that they exercised, and no sync failed.

```sh
# Against 7ea545e6, each commit with its own driver
target/release/fleet --rows 1200000 --clones 136 --duration 100 --rate 90000 --seed "$SEED"
# Against d3ea2ffc, both with the driver of the newer checkout
"$NEWER"/target/release/fleet --binary target/release/anabranch --profile baseline --backlog 0 \
    --rows 1200000 --clones 136 --duration 100 --rate 90000 --seed "$SEED"
```

The first command adds 600 background commits a second to the 25 of the measured clones. The second has none, and its profile is the only one that d3ea2ffc supports, so the two tables cannot be compared with each other.
Syncs that are refused for their version are in no percentile. "Withheld" is the time for which the virtual machine's cores waited for those of its host, summed over cores, during the whole command.

## Against 7ea545e6

| Times in ms | 7ea545e6 | 7b4b76bf |
|---|---|---|
| Processor time withheld, s | 1, 5, **1,808** | 93, 1, **1,518** |
| Checks passed; failed | 347,412; 335,913; 369,572; none failed | 341,524; 333,403; 346,661; none failed |
| Timed syncs | 2,493; 2,154; 2,430 | 2,154; 1,816; 2,367 |
| Version refusals | 76, 249, 0 | 415, 587, 63 |
| All syncs, p50 | 19.7, 18.5, 223 | 19.9, 15.8, 213 |
| All syncs, p99 | 642; 224; 12,845 | **176; 146; 3,852** |
| All syncs, maximum | 2,541; 1,353; 15,663 | 445; 242; 5,726 |
| Plain syncs, p50 | 19.3, 18.3, 141 | 19.7, 15.8, 193 |
| Plain syncs, p99 | 430; 187; 8,631 | 173; 149; 2,089 |
| Plain syncs, maximum | 1,390; 544; 13,055 | 289; 242; 5,001 |
| During the clone's own upgrade, samples | 34, 11, 549 | 10, 3, 211 |
| The same, p50 | 607; 272; 3,508 | 83; 93; 1,603 |
| The same, p99 | 2,541; 1,353; 14,391 | 445; 130; 5,284 |
| The same, maximum | 2,541; 1,353; 15,663 | 445; 130; 5,726 |
| Upgrade to acknowledgement, p50 | 289, 87, 62 | 63; 54; 2,211 |
| The same, p99 | 1,915; 1,325; 125 | **514; 247; 5,351** |
| The same, maximum | 2,216; 1,608; 148 | 677; 1,589; 5,828 |
| Commit, p50 | 8.4, 8.0, 48 | 9.3, 7.7, 68 |
| Commit, p99 | 50, 39, 918 | 92, 43, 391 |
| The remote's rekey, s | 52, 31, 212 | 17, 11, 49 |
| The remote's backfill, s | 3.2, 7.1, 3.0 | 2.1, 2.1, 4.9 |
| Disk writes during the rollout, MB a second | 199, 168, 71 | 151, 138, 126 |
| Disk on hosts afterwards, from 1.1 GB | 2.2, 2.3, 1.8 | 2.7, 2.7, 2.4 |
| Largest peak of a store; of a node, MB | Not reported by that driver | 953, 882, 859; 802, 826, 1,009 |

- The p99 is lower with each seed, but the ranges of the two commits overlap. The median is unchanged within the noise.
- The two third runs lost 21% and 31% of their 32 cores' time. They show the behavior on a starved machine, and compare the commits poorly.
- In its third run, 7ea545e6 switched only after the schedule had ended. So its upgrades, with a p99 of 125 ms, ran without load, and two kinds of check were not exercised.
- In the first two runs, plain syncs now have the same p99 as all syncs, so the clone's own upgrade no longer sets the tail. These runs had no `--timing`, and do not show what does.
- The newer commit refuses more syncs for their version, and leaves 0.3 to 0.6 GB more on the hosts. Its local commit has the higher p99 in the first two runs.

## Against the first working version

| Times in ms | d3ea2ffc | b93950e3 |
|---|---|---|
| Processor time withheld, s | 7, 0, 1 | 2, 2, 1 |
| Checks passed; failed | 34,465; 32,599; 33,252; none failed | 33,748; 31,984; 32,661; none failed |
| Timed syncs | 1,901; 1,681; 1,823 | 1,981; 1,781; 1,940 |
| Version refusals | 668, 722, 607 | 588, 622, 490 |
| All syncs, p50 | 20.8, 20.1, 20.0 | 9.4, 10.5, 9.9 |
| All syncs, p99 | 71, 62, 73 | **37, 28, 26** |
| All syncs, maximum | 1,716; 1,252; 1,453 | 111, 91, 125 |
| Plain syncs, p50 | 20.2, 19.7, 19.5 | 9.3, 10.5, 9.9 |
| Plain syncs, p99 | 60, 50, 54 | 32, 26, 26 |
| Plain syncs, maximum | 156, 75, 121 | 101, 91, 125 |
| During the clone's own upgrade, samples | 10, 10, 19 | 3, 3, 4 |
| The same, p50 | 82, 167, 104 | 40, 42, 19 |
| The same, p99 and maximum | 1,716; 1,252; 1,453 | 41, 54, 38 |
| Upgrade to acknowledgement, p50 | 90, 79, 78 | 33, 38, 33 |
| The same, p99 | 2,271; 1,770; 2,221 | **130, 129, 109** |
| The same, maximum | 2,500; 26,600; 2,375 | 143, 178, 154 |
| Commit, p50 | 8.4, 7.9, 8.0 | 6.5, 7.4, 6.9 |
| Commit, p99 | 27, 22, 26 | 17, 14, 13 |
| The remote's rekey, s | 2.1, 2.1, 2.2 | 7.7, 8.2, 9.1 |
| The remote's backfill, s | 0.1, 0.1, 0.1 | 2.1, 2.0, 2.0 |
| Disk writes during the rollout, MB a second | 53, 52, 53 | 42, 41, 41 |
| Disk on hosts afterwards, from 0.9 GB | 2.5, 2.4, 2.4 | 1.2, 1.2, 1.2 |
| Largest peak of a store; of a node, MB | 628, 617, 622; 629, 624, 636 | 611, 605, 606; 644, 630, 645 |

The median and the p99 are halved, and their ranges do not overlap. The remote's rekey takes four times as long, and its backfill 2 s longer. This profile leaves one kind of check unexercised with both commits.

## The limit

[The bound of a sync](rooflines.md#bounds-of-a-sync-from-the-job) is P + 2R + 2F. Right before each run, a Python loop timed 1,000 starts of `/usr/bin/true` (P) and 1,000 appends of 4 KiB with `fdatasync` (F) on the same, idle disk.
`fleet roofline` also measures these medians. R is the loopback round trip of 0.076 ms from that page, and was not measured again. The limit of the p99 adds the p99s of P and F.

| ms | 7ea545e6 | 7b4b76bf | d3ea2ffc | b93950e3 |
|---|---|---|---|---|
| P, p50 | 0.64, 0.83, 0.62 | 0.63, 0.62, 0.89 | 0.73, 0.64, 0.79 | 0.68, 0.67, 0.63 |
| P, p99 | 1.10, 1.20, 1.10 | 1.05, 1.02, 1.58 | 1.15, 1.09, 1.20 | 1.29, 1.15, 1.12 |
| F, p50 | 0.19, 0.19, 0.24 | 0.24, 0.19, 0.54 | 0.25, 0.19, 0.30 | 0.40, 0.23, 0.22 |
| F, p99 | 0.31, 0.30, 0.38 | 0.44, 0.33, 1.72 | 0.39, 0.34, 0.46 | 0.56, 0.34, 0.36 |
| Limit of the p50 | 1.2, 1.4, 1.3 | 1.3, 1.2, 2.1 | 1.4, 1.2, 1.5 | 1.6, 1.3, 1.2 |
| Limit of the p99 | 1.9, 2.0, 2.0 | 2.1, 1.8, 5.2 | 2.1, 1.9, 2.3 | 2.6, 2.0, 2.0 |

At 625 commits a second, the first two runs are at 14 to 16 times the limit of the median, and about 80 times that of the p99. At 25 commits a second, the factors are 6 to 8 and about 14.
The limit assumes an idle disk and a free core, whereas three nodes, four stores and all clients share both here.
