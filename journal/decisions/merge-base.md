# The base of `diff A...B`

`diff main origin/triage-7` showed a later change of `main` as if the branch had undone it.

| Option | Outcome |
|---|---|
| Compare `A` with the merge of `A` and `B` | Not built. It fails on a conflict, which is when a reviewer needs it |
| Start from the last entry that both logs have | Not built. After `B` has merged `A`, it shows the commits of `A` as those of `B` |
| **Start from the commits that both have** | Kept. That set is closed under ancestry, so it is a state like any other revision |

The first version compared only the IDs of commits. A merge copies the entries of its source as headers, and the copied commits name those as parents, so `A...B` failed with
`descends from ..., which the branch lacks` once `A` had merged `B`. An entry of one log now equals its header in the other. A seeded test compares all pairs of three local and three remote branches after random merges,
syncs and a migration. It passed for 100 seeds.
