# `cluster recover` hung on a survivor that had lost a file

## Who found it

A model that tested the recovery of clusters.

## How it showed

The survivor with the newest log had lost a segment of its store. `cluster recover` gave no answer for ten minutes, even if the damage concerned only one of several databases.

## Cause

A node takes the request only after it has restored its checkpoint. That repairs missing chunks, and a chunk counts as lost only once a quorum of the voters has answered.
The recovery that would remove the dead voters from that quorum was waiting for the restore.

## Fix

While a request is pending, the repair asks only the members that have answered its probe. A chunk that none of them has is lost, so the node starts with the damage that it would report
in a healthy cluster. If an attempt to restore the checkpoint begins after the request and still fails, the request fails with that error and names the node. Without that node, the command
continues from an older log.

## Attempts that failed

Two were rejected without code. Starting the new generation before the restore would commit the cluster to a node that may never load its state. Choosing the older log automatically
would drop acknowledged entries that a copy of the missing file could still save.

## Cost

None outside a forced recovery.

## Tests

`remote/recover_hangs_on_survivor_with_lost_segment`, `remote/damaged_database_blocks_recovery_of_sole_survivor` and `remote/recovery_follows_hint_after_lost_checkpoint`.

The second script always deleted a segment of node 3. If that node had been the leader, the segment could also hold the checkpoint or the other database, and no fix can then serve that database:
5 of 32 such runs failed, three with the refusal and two with the other database suspended. It now takes a follower, whose copy of the bulk push is a segment of its own. Its assertion is unchanged.
It passed 24 of 24 runs, and the build before the fix fails it.
