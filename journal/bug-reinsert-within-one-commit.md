# Another clone's child passed to a row that one commit had deleted and inserted

## Who found it

The tester of the clients, a model, found it [between transactions](bug-uncommitted-reinsert.md). The merge had the same fault.

## How it showed

One commit deleted the user `al` (Alice) and inserted another `al` (Albert). A concurrent grant for Alice then belonged to Albert.

## Cause

The commit recorded the net change, which is an update.

## Fix

The update is marked with `REINSERTED_ROW` if the table is referenced, an earlier statement deleted the committed row, and the two rows differ
in a column without a rule. An import and a `reset` that joins a delete with an insert set the mark too. The check of references takes a marked
update for a delete and an insert, and a choice against it retracts all of its cells. The exemption for a reset counter is gone.

The new tests showed a second fault: if a reinsert was undone, its children passed to the former row through an equal UNIQUE value. That check
had covered only references to a primary key.

## Attempts that failed

The first version missed a marked update that was the last incoming write, because the check started only after a delete. It also missed
the children of an undone row that had reset a counter, because the stashed commit with the delete has them.

Stashing the delete, as for a reset counter, was rejected on paper. It needs a stashed commit for each pair of statements, and the equal rows
of a reloaded table would conflict with concurrent updates.

## Cost

One lookup for each insert into a referenced table. A reload by `DELETE` and `INSERT` conflicts with the concurrent children of the rows that
it changes; an upsert does not. A bulk write, or a log of several thousand marks, has the mark for all of its updates.

## Tests

crates/client/tests/client/reinserted_parents.rs, and the script merge/child_passes_to_reinsert_within_one_commit.sh.
merge/uncommitted_reinsert_conflicts_with_child.sh and its test in corrected_conflicts.rs asserted the old rule, and now reinsert a row that
differs only in its counter.
