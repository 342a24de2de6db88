# Late rows rewrote the base and the lineage on every host

## Who found it

The rollout at ten times the fleet, in which late rows filled the hosts' disks. The independent check of limits, by a model, reproduced it on one machine.

## How it showed

`storage/late_rows_rewrite_base_and_lineage` and `clone/late_commits_rewrite_mirror_leaves`: a store that follows the newest version wrote about 5 kB for each late row,
28 to 66 times as much as for an ordinary one.

## Cause

Only the log and the newest head had deltas. A late entry also changes the base and the lineage, and replay checked their hash after each batch. Each row therefore rewrote a leaf and its path in each of those trees.

## Fix

Bases and lineages are layered trees, and a compaction verifies the base hash. [The decision](../../decisions/deltas-for-late-rows.md) has the options and the measurements.

## Attempts that failed

None.

## Cost

A branch with such deltas has format version 2. A wrong base is detected at the next compaction, as a wrong head is, and no longer at once.
A compaction still rewrites one leaf for each scattered row, but each leaf and each path only once for the whole tail.

## Tests

The two scripts, and `late_deltas` in the history's tests. Those compare commits, merges, rewinds and compactions over deltas with those over canonical trees, copy a mirror through
its chunk references, and plant a wrong delta in a base and in a lineage.
