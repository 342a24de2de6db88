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
| Each sync of three clones against a three-way merge, without reverts | 200 | Only stops of `ours`. Two had a false cause: ../bugs/fixed/losing-key-update-discards-child.md |
| Claims against a serial run | 20 of 40 claims | No difference |

The load test with node faults was not repeated.

## The merge guard against release 0.2.0

The guard replaced the choice rules, so the count was repeated with release 0.2.0 (96a49a3), 05f549fb and 94890b78. Each binary ran the same
seeded histories on three clones and one node of its own. A sync draws `ours` or `theirs` with equal probability. After a stop, the clone
runs `merge --abort` and `sync --on-conflict theirs`. Each history ends with one sync of each clone under `theirs`.

An *ordinary* history has 50 actions on six issues, of which 30% are syncs and 5% are claims. The rest edit a title, a state or a comment, add a
comment with its counter, add an issue, a dependency or a `KEEP` event, add or remove a label, or delete a comment or an issue with its cascades.
One edit in ten stays uncommitted. No key changes, and nothing is reverted. The *dense* histories are those of three clones above.

| Histories | Policy | Stops / syncs with conflicts, 0.2.0 | The same, 05f549fb | The same, 94890b78 |
|---|---|---|---|---|
| Ordinary, seeds 0..200 | `ours` | 0 / 121 | 3 / 123 (2.4%) | 0 / 123 |
| | `theirs` | 0 / 215 | 0 / 215 | 0 / 215 |
| Dense, seeds 0..200 | `ours` | 24 / 166 (14.5%) | 34 / 168 (20.2%) | 25 / 168 (14.9%) |
| | `theirs` | 0 / 360 | 0 / 369 | 0 / 373 |

`theirs` finished after every stop. The stops of 05f549fb in ordinary histories led to `merge/losing_delete_drops_child_of_its_own_side`: a losing
delete also discarded the insert of a child that only its side had. The last column follows that fix, on the same seeds, and other changes lie between the two commits.

The binaries' rows can differ after a resolution, so later syncs of a history are not always the same merge. Of the 3,636 ordinary syncs up to
the first such difference, two had a conflict with 94890b78 and none with 0.2.0. In both, two clones deleted one issue, and the second had seen a write
that the first had discarded with `ours`.
