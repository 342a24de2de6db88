# Retaining the roots of lazy clones

## Problem

A lazy clone holds the remote's trees at one entry by their hashes, and fetches nodes for as long as it reads that root. A node writes trees only at
checkpoints, and collects whatever its newest state does not reach. So the chunks of a root are usually never written, and otherwise soon deleted. Retention had to
need no setting, cost nothing without lazy clones, and outlast a failover and a restart.

## Options

Only the last one was built. The others were judged by an earlier measurement: a root for each commit writes 38 kB a commit ([eager or overlay](eager-or-overlay.md)).

| Option | Why not |
|---|---|
| Every node writes every root, behind a setting | A lazy clone would fail against a default cluster |
| The same, switched on by a Raft command at the first lazy request | One lazy laptop beside 555 commits a second would make each node write about 75 GB an hour, and followers could no longer batch |
| A node keeps only the roots that it has sent | After a failover, the survivors would rewind for thousands of clones at once, and replicas could serve no read |
| Pins in the replicated state | A Raft entry for each pull, and pins of discarded sandboxes to expire |
| **A node keeps the roots that any node has sent, and rebuilds an absent one** | Chosen |

Trees are canonical and entries can be undone, so a root is a cache. That removes the need for consensus: the notice to the peers may be lost, the list on
disk may be stale, and damage is answered by discarding all roots. A rebuild starts at the nearest retained root, forward or backward. Twenty consecutive roots
that lie 40 commits back cost 59 replayed or undone commits, against 610 from the end of the log each time.

The saved list is an object that a reference of the store names. The collector therefore keeps the old list's roots until the new list is durable, and a
restarted node never lists a root whose chunks were collected or not synced.

## Cost

`fleet soak --rows 600000 --commits 83000 --rate 555 --sync-rate 10`, with three nodes on one disk of a 32-core virtual machine. Each figure is from one run. The
host was oversubscribed: its virtual CPUs waited for 648 s in the first run and 1,302 s in the second, so the latencies overstate the difference.

| | No lazy client | `--lazy 100`: a root and a read for each push, retained for 30 s |
|---|---|---|
| Duration | 150 s | 181 s, so the rate was not held |
| CPU time of all nodes for each commit | 5.1 ms | 9.8 ms |
| A node's peak disk use | 691 MB, growing with the log | 3,628 MB, level from the sixth tenth on |
| A node's peak memory | 1,459 MiB | 2,321 MiB, level from the sixth tenth on |
| Sync of a full clone with a daemon, p50 and p99 | 44 and 170 ms | 245 and 768 ms |

No read found an expired or incomplete root while the nodes collected. That load is twenty times the commit rate of 10,000 sandboxes. The cause of the slower
syncs is not known. The roots' writes share a disk with three Raft logs, which is the first thing to check.

## Decisions that differ from the plan

- **Fetches keep the read barrier.** Without it, a node that is cut off would serve a revoked token, and a follower could be asked for an entry that it has not applied.
- **A root rides on the ordinary sync.** A separate request would have repeated claims, fences and scripts.
- **A root comes without the top nodes of its trees.** A path arrives in one request anyway, so they would save no round trip.
- **No clone's record expires.** A laptop that is off for a week must still block a retirement, so sandboxes say `--ephemeral`.
