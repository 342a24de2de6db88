# Testing the changes that speed up late merges

A model tested the builds of 374454da and 7b4b76bf under many late pushes, as separate processes. In 81 runs it made about 77,000 syncs,
7,400 late deliveries under load, 669 race trials and 175 node faults. It found one bug, which is older than those changes.

## Bug

**[A stale refusal discards a valid late write](../bugs/open/stale-refusal-discards-late-write.md).** A late push inserts a child of a deleted parent, and another clone
pushes a revert of that delete while the leader merges it. `sync --on-conflict theirs` then discards the insert and lists it, although its own merge has no conflict.
The tester's script failed in 6 of 6 runs on 7b4b76bf, and in 2 of 2 on an earlier build. It passed without the race.

## Runs

| | Late load | Serial differential |
|---|---|---|
| Writers | 12 late and 5 ordinary ones | 6 to 20 pushes that race with a slow late merge |
| Migrations | Up to three, with rekeys, key shifts, aggregates, table moves, `UNIQUE` and cascades | Also a staged one |
| Also | Claims, scripts, bulk commits, lazy clones, all policies, a switch, a forced retirement, killed or paused nodes | Reverts, unrelated tables |
| Check | The intended parents, the counters and the acknowledged writes; the root hashes of each node and of a second remote | A second database must accept the accepted pushes in log order, and get the same root hash |

Other mismatches came from the harness: hidden keys, different targets of reverts, and documented refusals of a retirement or a lazy clone.
Three more came from syncs that resolved twice against a moving head. Their logs suggest that this is legitimate, but they were not reduced.

## Not tested

- Late pushes to other branches than `main`, copied clones that push the same work, and more than 100,000 late rows.
- A garbage collection or a full disk during a preparation on a speculative head that is then discarded.
- Whether a stale refusal with `ours` can discard a write of the commit that removed its cause.
