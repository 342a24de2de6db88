# Two syncs of a store receive their entries even from a busy leader

## Problem

A reply omits its entries if there are more than 256, and while the leader is [busy](overload.md) if they have more than 32 commits. One process of the store then downloads them under the mirror's lock, and the others wait.
That protects a leader from the 34 waiting clones of each store.

At 555 commits a second a store lags by about 80 commits, and an ordinary burst makes the leader busy. A store then has about two syncs in flight, so the omission saves little, and adds a request at the worst moment.
In the second and third runs on separate machines, 9% and 3% of the syncs made further requests, and in the third run 34 of the 42 slowest did. A sync that waited for another one's download waited 120 to 400 ms.

## Limit

One request for each sync.

## Options

| Option | Outcome |
|---|---|
| A higher limit on the leader | Rejected on paper. The leader cannot tell an ordinary burst from 34 clones of each store, and those made it collapse |
| Every sync downloads the omitted entries by itself | Rejected on paper, for the same reason. It also keeps the second request |
| **A store has two permits, and a sync that holds one states no limit** | Kept. The host knows its own concurrency, and the protocol is unchanged |

A permit is a kernel lock, so a killed sync releases it. A paused one only leaves the others with the earlier behavior. Stores without a fetch daemon have no permits, since their pulls are long and are best downloaded once.

## Measurements

`fleet --rows 100000 --clones 68 --rate 15000 --simulated-clones 1000 --background-rate 1950000 --duration 41 --round-trip 120 --timing` makes the leader busy in each burst, by its long round trip.
Both builds ran at the same time on 8 reserved cores, and all checks passed. The later build also has ten minutes of unrelated commits. The figures omit syncs during their clone's own upgrade.

| Seed | Build | Syncs | With further requests | Mean wait for a lock, ms | p50, ms | p90 |
|---|---|---|---|---|---|---|
| 5 | Before | 96 | 34 | 136 | 436 | 1,863 |
| | After | 93 | 13 | 20 | 384 | 775 |
| 6 | Before | 102 | 33 | 132 | 427 | 1,747 |
| | After | 120 | 25 | 42 | 386 | 1,248 |
| 7 | Before | 109 | 13 | 25 | 347 | 695 |
| | After | 108 | 11 | 20 | 335 | 620 |

The third pair shows little gain, and the runs are too short for a p99. The remaining requests probably found both permits taken, or confirmed a mirror that had passed the reply; I did not count these apart. A test counts the requests with and without a free permit.

## Costs

- Under a lasting overload, the leader sends a store's entries up to three times instead of once. It was 34 times when it collapsed. `fleet overload` has simulated clones, which take no permits, so this was not measured.
- While a daemon catches up on a long backlog, two syncs at a time receive a page of up to 4 MiB that it is about to apply.
- Each sync opens, locks and closes one more file.
