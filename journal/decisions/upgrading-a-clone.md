# Upgrading a clone that is behind

## Problem

The clones of one store share one run of a migration. Its input is the remote's state before the
upgrade entry, because that is the only state whose result the remote's root hash can verify. A
clone's own head is older than that input, often by thousands of commits, and has its own work on
top. Something has to bridge the two.

## Options

| Option | Work for each clone | Outcome |
|---|---|---|
| Run the migration on each clone's head | The whole table | Not built: the cost grows with the number of clones |
| Propagate the shared run backwards, to the clone's head | Every row that changed since its last pull, twice: the next sync applies the same commits again | The baseline |
| Pull up to the upgrade entry, then migrate, as two steps | Its own work | Withdrawn, see below |
| **Pull up to the upgrade entry and switch, in one update of the state file** | Its own work | Kept |

Propagating backwards looked cheap, because it follows the change and not the table. But a rekey
scatters the changed rows over the whole new tree, and the resulting state belongs to one clone, so
each clone wrote a private copy of every leaf that it touched. In the run of `baseline.md` this was,
by subtraction, about half of the 18 GB of growth.

Pulling as a step of its own changed what a failure means. If the clone's work conflicted with the
pulled commits, `migrate` failed, although the migration itself was sound. The kept form changes
nothing in that case, and falls back to propagating backwards. The next sync then reports the
conflict, as it would have without an upgrade. [Building ahead](building-ahead.md) has the cost of that case.

## Figures

One run each, on a machine shared with builds and tests. The two rollouts differ in profile and in
other code, so they show the direction and not the size of this one change.

| Case | Time |
|---|---|
| Baseline rollout, 6 million rows, 300 clones: upgrade start to acknowledgement | p50 68 s |
| Standard rollout of the same size, after the change | p50 4.6 s |
| `migrate` on a clone 3,400 commits behind, whose store has the version, 3 million rows | p50 152 ms, maximum 509 ms |

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

Without `--from`, `migrate` first pulls
the commits that precede the upgrade on the remote, unless they conflict with the clone's own work.
Readers and writers of the clone continue during the bulk work. A second `migrate` waits for the
first, and one that was killed resumes.

| Clone against remote branch | Local work | Pull | Push |
|---|---|---|---|
| Same version | yes | yes | yes, including commits written before it upgraded |
| Older | yes | up to the upgrade, then a version error | version error |
| Newer | yes | yes, propagated locally | version error, unless `--upgrade` |
| Same number, different migration | yes | version error | version error |

`migrate abort` returns an applied but unpublished migration to the previous version. It replays each of the
clone's own commits that fits the older schema and writes no column that the migration assigned. A replayed
commit merges with other clones' commits as the original did. Uncommitted changes stay uncommitted if they fit and
overwrite no cell of a commit that is not replayed.

The other work is kept on the branch `aborted-migration-N`, and so is a commit that another branch has. After
the same migration is applied again, merging that branch adds what was not replayed.
