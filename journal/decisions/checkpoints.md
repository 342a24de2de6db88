# Checkpoints of a node

## Problem

A push of three rows changes several tree nodes in each of several trees. Writing them for each entry
would cost far more than the entry itself, and most are replaced within a second.

## Choice

The state is an immutable value whose new nodes are only in memory. A checkpoint captures it with one
reference count, and another thread writes what is still reachable. It starts after 256 MiB of
unwritten nodes, 32 MiB or 20,000 entries of log, or 60 s. Only the Raft log is synced for a push.

Nodes checkpoint at different entries, so one node's stored chunk may be only in another's memory.
That is why a download holds a lease on one node, and why a peer that is asked for a chunk to repair
writes its trees before it answers that it has none.

## Releasing memory

The first plan was to stop the pipeline after each checkpoint, write the remainder and reload the
state from its roots. Under load the remainder is as large as the checkpoint, so that would have
paused pushes. It is not needed: a tree edit drops its references to children that have been written.
Only the write index is handed back explicitly.

## Garbage collection

The store's protocol wants a moment at which no writer holds a guard. A guard for each round would
never allow one under load. A grace period in place of quiescence has a hole: work that starts during
the grace period can publish chunks of a state that is dead when the roots are read.

The pipeline and the replica therefore take no guard. Each derives its next state only from its
current one, under a lock, and the collector reads those states under the same locks. Everything that
starts from an older state (a checkpoint, a lease, a preparation, a migration run) holds a guard. A
long migration run thus postpones collection.

Uploads hold no guard either, or frequent bulk commits would starve the collector. They only postpone
its start. If it removes an uploaded chunk all the same, the leader names the chunk and the client
sends it again.

## Measurements

After a bulk commit of 1,000,000 rows and 101,000 pushes, each node's directory had 157 to 159 MB.
On a disk with a quota, each checkpoint stalled the Raft log for half a second or more, so [its writes are now paced](syncs-beside-background-work.md).

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Key | Default | Meaning |
|---|---|---|
| `limits.checkpoint_mib` | 256 | Unwritten tree nodes that start a checkpoint. At 8 times this the leader refuses pushes |
| `limits.checkpoint_entry_count` | 8000 | Raft entries that start a checkpoint, which bounds the replay after a restart. So do 32 MiB of entries, 60 s, and a bulk commit or an upgrade of a branch with 500,000 rows. Each node starts at a random 75% to 100% of a limit |
