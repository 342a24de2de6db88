# Resolving on the remote

## The problem

One sync in ten of the standard workload has a conflict, so that class decides the p99. Such a sync made three requests: a refused
push, a pull, and a second push. Of 48 clones that wrote one cell, each pushed about ten times, and some gave up after 20 pushes.

The first measurements had an empty backlog, and showed 2.2 times the latency of a plain sync. `fleet conflicts` gives each clone the
3,400 missed commits that it has in the fleet, and showed 5 to 6.5 times. The round trips were the smaller part. A clone has no index
of its log, so each attempt of its merge [decoded the whole backlog](merging-a-backlog.md).

## Options

| Option | Requests | The clone's work | Outcome |
|---|---|---|---|
| The refusal's entries are used | 2 | Two merges over the backlog | Kept. The reply had always had those entries, and the clone had dropped them |
| The clone first merges against its store's mirror | 1, if the mirror has the other write | The same, and one merge in every sync with a policy | Not built; see below |
| The clone sends such a resolution, and the leader uses it only if it finds the same conflicts | The same | The same | Not built. It is exact, but the leader then merges twice anyway |
| **The leader resolves, in the entry of the push** | 1 | None | Kept, for plain conflicts |

The plan had the merge against the mirror first. It was dropped for two reasons.

- A mirror is older than the sync. If the other side has reverted its write since, the conflict no longer exists, and `theirs` would
  discard a write for nothing. `conflict_that_has_ended_since_the_last_fetch_discards_nothing` keeps that out.
- The merge costs a sync without a conflict what the case `Uncommitted` costs below, which is far more than the round trip that it saves
  one sync in ten. Comparing the written rows first would avoid most of that, but would miss the conflicts of constraints, which are the
  only ones that the leader leaves.

## What the leader resolves

The leader runs `Resolution::choose_unattended`, as the clone does. It lacks the clone's rows, its recovery rules and its renumbering, so
it accepts its own result only if none of those can matter:

- Each conflict is between writes to one cell, or to one key that is no content key. Each discarded write is among the conflict's causes.
- The log has no graft of a restore in the commits' window.
- The resolution writes no older version than the push, or the push has the locks of a late one. [The pipeline hands it to that queue](../bugs/fixed/resolution-downloads-older-version.md) if it finds the need.
- The commit's amendments are exactly its report, with one row for each conflict.

The last rule needs no stored reply. The resolving commit follows the pushed ones in their entry, and its nonce is derived from the last
pushed ID. Any node finds it again after a failover, and the clone derives the report from the commit. Keys were added after cells, when
it turned out that their choice reads no row of the clone either.

Anything else is refused as before. The resolution runs inside the merge, so it counts against the [budget](merge-budget.md) of the
leader's thread. A prepared resolution is reused if it still merges, and made again otherwise. A policy with an author that the token may
not use is ignored. Refusing it would have failed pushes that have no conflict.

## Results

`fleet conflicts` with 6 million rows, TLS, a delay of 3 ms and files in memory, on an idle machine with 32 AMD EPYC cores. The commits alternated,
three runs each. Cells are the range of the medians, in ms. The earlier commit had a daemon started by hand, and 20 or 21 samples a case against 48.

| Case | fb40113a | Ratio | 3a845967 | Ratio |
|---|---|---|---|---|
| No conflict, no policy | 13.6 to 14.5 | | 12.3 to 13.3 | |
| No conflict, with a policy | 13.5 to 14.4 | 0.99 | 12.4 to 13.4 | 1.00 to 1.01 |
| One cell, `ours` | 85 to 94 | 6.2 to 6.5 | 12.8 to 14.0 | 1.02 to 1.06 |
| One cell, `theirs` | 69 to 76 | 4.9 to 5.2 | 12.3 to 14.0 | 1.00 to 1.05 |
| Two inserts of one key | 84 to 91 | 6.1 to 6.3 | 12.5 to 14.8 | 1.01 to 1.12 |
| `Reference`, which the clone resolves | 108 to 130 | 7.8 to 9.0 | 56 to 61 | 4.5 to 4.6 |
| `Uncommitted`, without a conflict | 53 to 59 | 3.9 to 4.1 | 31 to 35 | 2.5 to 2.6 |
| 48 clones on one cell | 612 to 861 | 11.4 to 12.4 pushes; 17 to 25 of 96 fail | 109 to 114 | 1 push; none of 192 fails |

The roofline of a plain conflict is the sync without one. The later commit also has unrelated changes of the daemon and the mirror, so the ratios
say more than the times. On a busy machine with 8 cores, the worst ratio of a plain conflict in two runs was 1.20.

Two steps were seen by themselves, in single runs with 600,000 rows on that busy machine. When the leader resolved only cells, `ours` fell from 126 to 20 ms.
Two inserts then still had only the refusal's entries, and took 159 ms against 126. So saving that request showed no gain above the noise, and is kept for its
count of requests alone. With keys resolved by the leader, that case took 21 ms.

**Still open.** A contended row can starve a sync that the clone must resolve. That no longer [depends on the size of the push](../bugs/fixed/contended-cell-starves-large-sync.md). A test under load also saw
it with about 65 late commits, and it is not known why the leader declined those. The latency of the 48 clones was not profiled.

## What went wrong

**A discard was never listed.** The first version stored nothing in the clone, and asked for resolutions only while commits were in doubt.
After a lost reply, `migrate`, `reset`, `switch -c` and `merge` end that doubt without a report. An independent test found it. Recording the
request before it leaves would have cost each sync with a policy the `fdatasync` that [the deferred mark](deferred-push-mark.md) saves.
Instead, a command that loads a state with commits in doubt copies their marks to a list that outlasts the doubt. Only a command whose
report is shown asks for them. `lost_reply_hides_resolution_of_leader.sh` has ten such sequences. It then found two more mistakes: `sync --migrate` listed
the write twice, and a clone that had merged the resolution took it for its own commit.

**A write was listed twice**, when the leader discarded it for the commits and the clone again for the uncommitted changes. The
differential test found that in 4 of 100 histories.

**A search became slower.** Finding a position from the end of the log by doubling suited the leader, but read one more chunk than a test
allows for a distant position. The first step is now the distance in commits, so a distant position is a plain bisection.

## Tests

`random_syncs_equal_the_resolutions_of_the_clones` copies a clone twice before each sync. One copy resolves in a pull. The other, whose
commits are in doubt, repeats the push or pulls afterwards. All three must have the same rows, conflict count and listed writes. The
histories have a lazy clone, a rekey, a backfill, reverts and uncommitted changes. In 200 of them the leader resolved 604 syncs, 372 of
those with late commits, and the clone 527. Other tests count requests, pushes and disk syncs, kill the leader, and restrict the token.
