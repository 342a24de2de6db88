# An undone delete restored its row with the wrong cells and children

## Who found it
The model tester of the core.

## How it showed
- A delete won against a pushed update, and then lost against the next update by the same clone. The row returned without the first update or increment
  (`ours_restores_row_without_retracted_update`). Two opposite branch merges lost all but the newest update in the same way.
- A child that had lost to that delete stayed absent (`restored_parent_lacks_child_that_lost_to_its_delete`).
- `resolve --sql` kept a row that we had updated and then deleted. Our update replaced the assigned value, if that equaled the remote's
  (`sql_resolution_assignment_loses_to_update_before_delete`). Our increment was added to any assigned counter.

## Cause
A choice undid the delete and the writes that descend from it. A write that lost to the delete is concurrent with it, and its absence causes no further conflict.

The statements run on the remote's row, and only the cells that they changed were recorded. Retracting the delete then revealed the updates beneath it.

## Fix
`list_defeated_updates` restores an update that the winner has if it is concurrent with an undone delete and each of its retractions descends from that delete. The two cannot both be live,
so such a retraction is no revert, unless another delete had superseded the update. `list_defeated_children` does the same for the winner's references, and undoes a
`SET NULL` or `SET DEFAULT` that a resolution wrote for the delete.

`apply_sql` records an unchanged assignment if a revealed update writes that cell. An assigned counter replaces the revealed increments, unless its
new value reads the counter.

## Attempts that failed
The first version restored every such write. The token model showed a `SET NULL` that returned without its delete, one part of a shift of keys, and a child that attached to the loser's
own row under the same key. Those now stay retracted.

Restoring the updates that the winner had not pulled was undone. The revert of a retracted write [made no commit](revert-of-losing-write.md), so a model tester got back a reverted increment
that neither side had (`ours_restores_reverted_update`).

Telling increments from assignments by running the statements again failed if their `WHERE` read the counter (`guarded_sql_increment_drops_revealed_increments`).
Recording every unchanged assignment was rejected, because `SET title = title` would then conflict with the updates of other clones.

## Cost
One more lookup of writes for each undone delete and for each child that the winner has of it. Speed was not measured. A restored update can violate a constraint, which is then
listed as a further conflict. No format and no merge rule changed.

## Tests
The tests from `undone_delete_restores_the_updates_that_lost_to_it` on in `crates/client/tests/client/opposite_resolutions.rs`.
