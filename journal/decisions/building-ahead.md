# Building a version before the switch

## Problem

After a plain `push --upgrade`, the first clone of each store ran the migration inside its own `migrate`, and could not push meanwhile.
On 100 hosts with 60 million rows that took 86 s on the median host and 201 s on the last, and the sync p99 was 25 s. Staging and
`migrate --prepare` avoided it, but somebody had to run them on every host.

## Who waits, and how the remote knows

| Option | Outcome |
|---|---|
| The client stages, polls the stores' progress and then requests the switch | Not built. An interrupted `push --upgrade` would never switch, unlike in earlier releases |
| The deadline is part of the replicated upgrade | Not built. It changes the format of checkpoints, for a value that affects only time |
| Each daemon reports to the leader on a thread of its own | Not built. A call to the leader would move all daemons' polls there |
| **A report rides on the daemon's pull, each node counts its own, and the leader gathers the counts** | Kept. It adds no client request, and a new leader needs nothing from the old one, although its 30 minutes start again |

A daemon polls at least once a second, so the leader allows 2 s for the first reports. It skips that below 20,000 rows.

The daemon propagates its result to the mirror's head every half second until the switch. Otherwise all commits since the start of the
build, up to half an hour of them, would be propagated by the first `migrate`.

## Each change by itself

`benchmarks/upgrade_latency.py` times `migrate` and the next sync, for clones that are 3,400 commits behind at each version. These are single runs on
tmpfs, on a machine whose other cores were overloaded, so only large differences count. The times are in ms.

| State of the code | Rows | Pending commit | Conflict before the switch | Conflict after it | Size of the conflicting clone |
|---|---|---|---|---|---|
| The daemon builds ahead | 6 million | 100 | 1,409 | 355 | 14 MB |
| With composed mirrors, and the run in the shared store | 3 million | 146 | 1,674 | 483 | 140 kB |
| With the leader's resolution of plain conflicts, and one merge of the pending commits | 2 million | 180 | 467 | 122 | 76 kB |

I expected the replay of the mirror of both versions to be most of the 1,409 ms, and built the composition for it. The second row shows that it was
not. A profile put two thirds of that sync in `extend_log`, which fetched the trees of the import for the clone's own resolution. The leader's
resolution removed that cost for plain conflicts only. The composition stays, because its gain is a count: such a merge no longer downloads and
applies every entry since the mirror's last use, and `migrate` no longer advances that mirror at all.

On the 100 hosts, the first row's code and the automatic daemon took the sync p99 from 25 s to 185 ms. A `migrate` that changed the version then had a
median of 111 ms and a p99 of 418 ms.

## The processors

Syncs on four cores while their daemon builds 6 million rows, with the node building on four others. Each cell has p50 / p90 / p99 in ms, from one
run of 230 to 500 syncs on tmpfs. The machine's load changed between the runs, so compare within a row.

| Build threads | Before the build | During it | Build, s |
|---|---|---|---|
| Nice 5, `SCHED_BATCH` | 10.4 / 11.2 / 12.5 | 12.6 / 25.5 / 38.1 | 18 |
| The same with slices of 100 ms, so that shorter ones preempt them | 11.8 / 13.6 / 16.3 | 15.8 / 25.0 / 35.1 | 19 |
| Fewer threads than cores | 12.8 / 14.6 / 18.7 | 12.7 / 17.4 / 28.2 | 38 |
| **`SCHED_IDLE`** | 15.4 / 28.9 / 46.8 | 16.6 / 28.7 / 48.3 | 23 |
| `SCHED_IDLE` and fewer threads | 11.7 / 12.7 / 15.3 | 12.1 / 16.2 / 21.0 | 36 |

An idle thread starves on a busy host, and cannot regain its priority. A command that needs the result therefore takes a lock, on which the daemon
suspends its run, and the command resumes from the checkpoints. Nodes stay at nice 5, because a node without the result cannot apply the switch.

## The collection after a build

A rekey doubles the store, which made a collection due. It freed nothing, and marked for 80 to 190 s at 1,600 to 3,000 disk requests a second, right at the switch. A
daemon's or a node's build now raises the threshold by what it has written. A command's own migration does not: without a remote, nothing requests a
collection when the old version goes, so a series of rekeys would never be collected.

## What is left

- **A clone with pending commits indexed every commit that it lacked**, at about 12 µs each. The daemon [now does that once](skipping-a-version.md).
- **A clone whose work conflicts with commits before the switch** cannot pull them, so the run is propagated backward over its backlog: 270 ms and 14 MB for
  3,400 commits. Above a sixteenth of a table's rows the step runs again in bulk. The shared store only lets clones at the same entry share those bytes.
  Showing the pulled rows under the clone's own writes would avoid it, but a later commit would then descend from both sides and hide the conflict. Deltas
  would need the base, the lineage and the run to be layered trees. `pull --on-conflict` before `migrate` avoids the cost.
- **A step that needs recomputation** is not followed, so the switch repeats it.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Case | Behavior |
|---|---|
| A store is still building when the nodes have finished | The switch waits for at most 30 minutes, or for `--wait DURATION`. `--wait 0s` does not wait. `push --upgrade` and `remote status` show how many stores have finished |
| A store has not reported for 10 seconds, or has made no progress for 2 minutes | The switch does not wait for it |
| The migration reads fewer than 20,000 rows | The switch waits for no store |
| A store lacks the disk space | Its daemon gives up with a warning, and the first `migrate` on the store does the work |
| A store has no daemon | `migrate --prepare` builds the version by hand. Otherwise the first `migrate` does |
| `push --upgrade` is interrupted | The upgrade continues. `remote cancel-upgrade` ends it, and the daemons then release what they have built |
| A clone's work conflicts with commits from before the switch | Its `migrate` cannot pull them, and takes about 0.1 ms for each commit that it lacks. Resolving with `pull` first avoids that |
| The switch has to happen at a chosen time | `push --upgrade --stage` builds the version without switching, and a later `push --upgrade` switches |
