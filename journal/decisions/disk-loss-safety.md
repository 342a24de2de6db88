# Restarting a voter whose disk may have forgotten

## Problem

Raft assumes that a vote or an acknowledged entry is never forgotten. openraft documents an empty or
rolled-back voter as undefined, and has no switch that keeps a node from voting. The history to survive:
A and B hold an acknowledged write, C lags, A goes down, B restarts from an older disk. B and C are a
majority and neither has the write.

An empty or damaged disk is easy, because the node can see it. It takes a new random ID, and to Raft the
old ID is a node that crashed for good. Messages name their target ID, so the new node never answers for the
old one. The hard case is a rollback, which looks exactly like having been down for a while.

## Options

1. **A new ID at every restart.** Safe without further argument, but replacing an ID needs a leader, so the
   whole cluster could never restart.
2. **Detect the rollback against peers, then take a new ID.** This was the starting design. It is incomplete:
   only the leader knows what a follower acknowledged, and only in memory. After a restart of all nodes
   nobody can tell a rolled-back voter from a lagging one.
3. **Assume the worst at every restart.** Get an upper bound on what the node may have promised, and behave
   as if it had promised that. Chosen. Option 2 remains on top of it: when a leader does prove a rollback,
   the node takes a new ID, which keeps openraft out of its undefined case whenever possible.

## The protocol

A restarted node B handles no Raft message until it has done this (`recovery.rs`):

1. Probe the other voters for their vote, last log ID and membership. Take the membership from the greatest
   log, and probe the voters that it adds.
2. Wait until the voters that answered with their logs intersect every quorum without B, in each half of a
   joint membership, or until every address has answered.
3. If a voter did not answer, fence it (below).
4. Durably raise the vote to the greatest one reported. Take the greatest last log ID as the *floor*: until
   its own log reaches it, B votes for no candidate below it and does not campaign.

## Why it is safe

Assume that one node that counted in each quorum, other than B, still has its disk.

**Quorums that were complete before the probe.** If entry e was committed with B's acknowledgement, another
member of that quorum answered, so the floor is at least that member's last log ID. B now refuses every
candidate that it would have refused with e in its log, which is all that the proof of leader completeness
needs from B. If a leader was elected with B's vote, another voter of that quorum reported that vote or a
later one, so B accepts no earlier leader and never reuses a term in which it led.

**Quorums that complete after the probe.** My first argument stopped at the previous paragraph, as the
starting design does, and it was wrong for five voters:

> Leader X has B's acknowledgement of e. B restarts from an older disk and hears from C, D and E, none of
> which has e yet. Then e reaches C, and X commits it with X, B and C. X fails. B, D and E elect a leader
> without e.

The same happens with a vote that candidate X holds. Three answers of four intersect every quorum, but the
intersection has not acted yet. There are two cases.

- *Every voter answered.* The holder of B's forgotten reply is among them. A leader's log contains all that it
  sent, and a candidate saves its vote before it asks, so the bound covers the reply. With three voters this is
  the only case.
- *A voter X is silent.* B makes the others refuse X's current term before it reads their logs. Then each quorum
  of X's term that ever completes contains a node that acted before its answer, and the first argument applies.

**The fence.** B does not know X's term, so it jumps. The high 32 bits of a term are its *era*, and elections
never reach the next one. One jump is not enough, because X alone may have received an earlier fence that was
interrupted. So B raises the answering nodes to the greatest reported era m, then to m + 1, then to m + 2, each
step acknowledged by enough nodes. Any era in use therefore has its predecessor on a set that B's answers
intersect, X is at most in m + 1, and m + 2 overtakes it. The fence costs one election, so B first gives the
others about a second to answer. I considered attaching a vector of restart counts to every message instead. It
avoids the election, but needs more durable state, which can itself be rolled back.

**Membership changes.** If a later membership was committed, an answering node holds it, so B learns of it and
repeats the condition there. Two kinds of node outside the membership could hold a forgotten reply. A removed
leader goes on for a moment; B fences if the greatest vote belongs to a node that it did not probe. A removed
node may campaign until it learns that its removal is committed; voters that hold the removal refuse it.

**Liveness.** The node with the greatest log satisfies every floor, so a restart of all nodes elects it. A floor can
come from an uncommitted entry whose only holder then loses its disk. A node that hears no leader therefore probes
again and takes the new bound, which is valid by itself.

## Decisions at the edge

- **A node that answers "I have no log" counts only if every address has answered.** Then waiting can reveal nothing
  more, and a restart of all nodes with one bad disk recovers by itself. The price: if a second disk of three was
  rolled back at the same time, the write is lost without an error. No answer can tell that from a plain restart.
- **A log is discarded only after its replacement is committed.** Otherwise a bug that makes every node report
  damage at the same entry would erase the cluster.
- **The bootstrap marker only writes the first log entry.** The result is checked like any other log, so a marker
  that is deployed again is a rollback to the beginning, not a second cluster. The first start pays for this: it
  needs 3 of 3 voters.
- **Damage to the last batch** would look like a torn write. A seal after each sync, itself unsynced, tells them apart
  at the cost of one 16-byte write. If the seal is lost too, the case is a rollback.

## The witness

With three voters, one down and one restarted must wait. A counter of restarts outside the data directory does not
help, since it misses a copy taken during the last run. The witness must follow every acknowledgement. Syncing it
would put a second `fdatasync` on the push path, so it is written without a sync and tagged with the kernel's boot
ID: during that boot the page cache is exact. It is synced at start and at a clean shutdown. While a node has a floor,
the witness holds the floor, so a second restart cannot launder a rollback. It is off unless a path is given, because
it is unsound on a machine that is restored as a whole.

Release 0.2.0 changed that default, and closed gaps in the argument about membership changes. See
[old memberships](stale-membership.md) and [the simulation](consensus-simulation.md).

## Evidence

- The history above is a test, with and without a witness. With the probe removed it fails. A second test keeps C
  running and lets A answer B before it goes down again; it fails when only the floor is removed.
- 200 seeded schedules (seeds 4 to 203) of five faults each passed on three and five voters, half with a witness:
  partitions, restarts of one, two or all nodes, and one empty, rolled-back or damaged disk at a time. The first 56 ran
  before three small fixes from rereading the code. The author of the code also wrote this checker.
- The late-quorum history is argued, not reproduced. The tests show that the fence happens and that the cluster
  recovers from it. The protocol has not been model-checked.
