# The sandbox fleet on separate machines

## Question

Do lazy clones keep their targets at 60 million rows, with a real round trip of 30 ms and a killed leader? One machine cannot hold three such nodes through a rekey. And was the
collapse of upgrades at three times the fleet's rate, which appeared when nodes and sandboxes shared 8 cores, caused by the nodes?

## Method

These are single runs of `67fb78ca` with TLS and default settings. Three nodes, the administrator and four drivers each had a virtual machine with 8 cores. An echo between a driver and a node took
30.7 ms at the median and 36.6 ms at p99. Every sandbox is a set of real processes with a lazy clone, and [`fleet sandboxes`](../../crates/fleet/README.md#sandboxes) checked every command and row.
All runs passed through a rekey and a backfill.

| Run | Options | Sandboxes alive | Fault |
|---|---|---|---|
| Full size | `--rows 60000000 --sandboxes 3200 --rate 20000 --lifetime 120`, and `--build-time 100` | About 670 | The leader was killed 26 s after the first switch, and restarted 5 s later |
| Small | `--rows 600000 --sandboxes 600 --rate 20000 --lifetime 30` | About 170 | None |
| Three times the rate | `--rows 6000000 --sandboxes 2000 --rate 60000 --lifetime 20` | About 330 | None |

The first has the sandbox fleet's rates of clones and commits, but its sandboxes live for 2 minutes instead of 30. It therefore does not show what 10,000 idle connections cost the nodes.

## Results

Times are p50, p99 and maximum in milliseconds. Round trips and kilobytes are p99.

| Run | Empty directory until an acknowledged claim | Round trips; kB | Sync | Round trips; kB | Upgrade until ten commits are acknowledged | Round trips; kB |
|---|---|---|---|---|---|---|
| Full size | 328, **687**, 952 (3,200 samples) | 12; 55 | 50, **98**, 515 (11,517) | 1; 9 | 440, **649**, 724 (1,283) | 9; 1,252 |
| Small | 326, 421, 648 (600) | 11; 50 | 49, 73, 185 (2,071) | 1; 7 | 389, 522, 559 (329) | 9; 788 |
| Three times the rate | 325, 551, 923 (2,000) | 11; 56 | 47, 85, 205 (7,342) | 1; 8 | 413, 558, 623 (658) | 9; 1,006 |

The median start does not depend on the size. Its p99 at full size is 1.6 times the small run's, which misses the limit of 1.5. That run also had minutes of rekey on the nodes and the killed leader, and I
did not separate the three. The collapse at three times the rate did not recur, so the shared cores had caused it.
