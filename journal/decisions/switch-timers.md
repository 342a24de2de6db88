# Where the timers of a switch live

## Problem

The wait for nodes and stores [began again with each leader](../bugs/fixed/failover-restarts-switch-wait.md).

## Options

Only the last one was built.

| Option | Survives | Price |
|---|---|---|
| Deadlines in the replicated upgrade | Everything | A new Raft command, which nodes of the previous release cannot apply during a rolling upgrade. A new checkpoint format. Wall clocks of different nodes are compared |
| Each node notes when it applies "a quorum has built it" | A failover to a node that has not restarted | `--wait` still reaches only the leader |
| **Nodes exchange remaining durations, and keep the earlier deadline** | Any failure that leaves one node running | One request for each poll |

The merge is idempotent and a message's delay can only lengthen a wait, so the order of messages does not matter. A node of the
previous release refuses the request, which counts as no reply.

## What is left

A restart of all nodes at once starts the timers again. A command that still runs sends its `--wait` again.
