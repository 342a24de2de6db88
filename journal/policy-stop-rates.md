# How often `--on-conflict` stops

A policy now stops with status 3 instead of discarding writes that no conflict names. Both binaries ran the same seeds against one node.
The histories edit two or three issues with key updates, deletes and cascades, so they conflict far more often than real work.

| Histories | Policy | Stops / syncs with conflicts, f550863 | The same, 2638b9e |
|---|---|---|---|
| Two clones, 2 to 5 commits each, seeds 0..500 | `ours` | 0 / 232 | 2 / 234 (0.9%) |
| | `theirs` | 0 / 232 | 0 / 234 |
| Three clones, 30 actions with reverts and uncommitted changes, seeds 0..200 | `ours` | 10 / 164 (6.1%) | 24 / 166 (14.5%) |
| | `theirs` | 0 / 352 | 0 / 360 |

In the histories of three clones, `sync --on-conflict theirs` succeeded after every stop. The commonest stop is an edit under a key whose update loses.

## Results of the fuzzers on 08dacdd

| Fuzzer | Seeds | Result |
|---|---|---|
| Resolution as a branch merge, across a migration, or with uncommitted changes | 200 | No difference. The same on 2638b9e |
| Resolution with bulk writes, and with a long backlog | 60, 10 | No difference |
| Resolution with the sides exchanged | 200 | 10 differences, the same on 2638b9e. In 8, `ours` lets a new child follow its renamed parent and `theirs` retracts it. In 1, `ours` keeps the counter of a losing insert, and in 1 it stops |
| Uncommitted changes against one commit | 150 | 1 difference: a bulk write restores a directly deleted child, which is a documented limit |
| Each sync of three clones against a three-way merge, without reverts | 200 | Only stops of `ours`. Two had a false cause: bug-losing-key-update-discards-child.md |
| Claims against a serial run | 20 of 40 claims | No difference |

The load test with node faults was not repeated.
