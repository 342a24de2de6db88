# Running the fleet at full size

## Problem

3,400 clones of 60 million rows need 100 stores of 21 GB each during a rollout. The development machine has 80 GB.

## Options

| Option | Result |
|---|---|
| 100 hard-linked stores of 1.2 million rows on one machine | p50 101 to 156 ms before any upgrade. Each commit makes 100 followers sync about 30 scattered index pages each, on one disk that does about 27,000 writes a second. It measures that disk |
| One store of 20 million rows with 3,400 clones | p50 15 ms. The p99 of 60 ms comes from the 31 s in which three nodes rekey on the clients' disk. After the first 25 s, the slowest sync of every other 12-second interval took 13 to 37 ms |
| **100 virtual machines with 4 cores** | The real topology, but with a round trip of 4 ms. Its figures are the published ones |

All hosts cloning at once would have taken 26 minutes at the 640 MB/s that the nodes delivered. Hosts therefore start from a
copied store (`--seed-store`). One chain of hosts forwarded it at 55 MB/s; six chains in different orders took 99 s.

## Wrong guesses

- **A second mode of sync latency near 60 ms** held 0.9% of the samples, so it set the p99. It looked like a delayed TCP
  acknowledgement, but every socket has `TCP_NODELAY`. A plain echo between the same machines took 26 to 38 ms in 6 of about 1,900
  round trips, and a sync has two of them.
- **The checker reported stale pulls and early merges in three runs**, 60 of 4,210 reads in the first. The hosts' clocks had drifted
  154 ms apart in 40 minutes, and the check assumes 50 ms. In all ten printed violations, the two hosts differed by over 90 ms in
  the direction that explains it. The tolerance stayed. With the clocks set before each run, and within 6 ms after it, the same
  three workloads passed.
- **`fleet soak` fell to half its rate** and looked like a cost that grows with history. The nodes were nearly idle. The driver
  never persisted its mirror, so at 64 MiB each of its 200 connections wrote the same nodes.

## Repeated on the last commit

| Run on 100 hosts | Earlier: p50, p99 | Other machines, last commit |
|---|---|---|
| 60 million rows, with a follower | 27, 63 ms | 22, 52 ms |
| 6 million rows, 100 times the rate | 36, 204 ms | 35, 296 ms |

The round trip was 3 ms instead of 4. The second p99 comes from a few seconds of bursts and switches, and one clone had a tenth
of the samples above it. One run on each set of machines cannot tell a regression from their variance.

The comparison with `baseline` was also repeated. The first gave a sync p99 of 8,791, 2,530 and 3,357 ms against 489, 446 and 323 ms;
the second, 7,152, 770 and 1,208 ms against 503, 387 and 524 ms. So `baseline` varies far more than I had taken it to.

## Not built

- An unindexed tail in the open segment would make a small put one sequential write. `../decisions/store-layout.md` puts the gain at
  0.07 to 0.24 ms for a store on its own disk, which does not repay recovery code.
