# Upgrading the remote

**Superseded in part.** The nodes still upgrade in this way, and the switch now also waits for [the stores' builds](building-ahead.md).

## Problem

A rekey takes tens of seconds, pushes must continue meanwhile, and any node can fail at any moment.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| Run the migration while applying one Raft entry | Every push and pull waits for the whole run |
| The leader runs it and followers copy the chunks | Gigabytes cross the network, the leader's loss discards the work, and nothing checks determinism |
| Every node runs it on the same recorded input | A lagging or rejoining node must keep or fetch that input |
| **Every node runs it on whatever head it has, then propagates** | Chosen |

A run can be propagated to any other input, so the nodes need not agree on anything but the result.
The replicated state holds only the migration, an attempt ID and two flags. A new leader asks its
peers who has built and needs nothing from its predecessor.

## Details that took thought

- **Replaying the switch.** A node that restarts from a checkpoint before the switch needs its run
  again. The run's state file therefore outlives the upgrade until a later checkpoint. It is deleted
  when applying fails, or a wrong run would be loaded again after the rejoin.
- **A failure on a follower decides nothing.** Its head may have held a row that a later commit
  corrected. It retries on the next head. Only a failure on the very head that the leader switched on
  is damage.
- **Stragglers.** A quorum suffices, but a node that has not finished serves nothing from the switch
  until it has. The leader waits for reachable nodes for 2 s plus half the quorum's build time.
- **When pushes start to conflict.** The starting design says from the start of the upgrade. Before
  the run exists there is nothing to check a push against, so the check starts when the leader has
  built. An earlier offending push makes the upgrade fail with its rows, and the branch is unchanged.
- **Plans that need recomputation** are not checked for each push, which would repeat the bulk run
  each time. Their switch recomputes if the head has moved, and the pushes to that branch wait for that.

## Measurements

On a loaded machine, the first migration of an empty database took 66 ms from the request to the
switch on three nodes, of which 49 ms was the leader's build with its durable files. A large rekey on
the remote has not been timed.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

Once the leader has built it, a push that would make the migration fail is a conflict. That check
is skipped for a migration that needs full recomputation, whose switch also holds the pushes to its
branch for one recomputation. `push --upgrade` then switches with one log entry. An upgrade continues
through the loss of any node and of the client that started it.

Two checks run only at the switch, and a row that they reject fails the upgrade. The leader repeats a migration that
converts text to a number while pushes go on. It also runs the statements that fill local tables from
synced ones, and holds the pushes to the branch for that time.

`remote freeze` refuses pushes, upgrades, retirements and changes of branches until `unfreeze`. An upgrade that is
running stays staged, and `push --upgrade` must be repeated after the freeze.
