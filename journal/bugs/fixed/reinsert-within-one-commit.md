# Another clone's child stays with a key that one commit deletes and inserts

## Who found it

The tester of the clients, a model, found it [between transactions](uncommitted-reinsert.md).

## How it showed

One commit deletes the user `al` (Alice) and inserts another `al` (Albert). A concurrent grant for Alice then belongs to Albert.

## Cause

A commit records the net change, which is an update. Both releases document that rule.

## Fix

None: the rule stays. A commit between the delete and the insert gives a conflict.

The tests of the attempt showed another fault, which is fixed. If a reinsert in a later commit was undone, its concurrent children passed to
the former row through an equal UNIQUE value, because that check covered only references to a primary key.

## Attempts that failed

The insert marked the update if the rows differed, and the check of references took a marked update for a delete and an insert. That was
built, and gave the intended rows for either side, `--sql`, reverts and imports. It was undone because a reload by `DELETE` and `INSERT`
then conflicts with the new children of every changed row, and `theirs` discards one of the two. The same statements mean a new row to one
user and an update to another, and merge/uncommitted_reinsert_conflicts_with_child.sh requires the second meaning.

## Cost

If a table with a referenced UNIQUE value has concurrent key updates or amendments, each checked parent takes one more lookup.

## Tests

`child_merges_with_a_write_that_keeps_its_row` and `child_of_an_undone_reinsert_does_not_pass_to_the_former_row` in
crates/client/tests/client/reinserted_parents.rs.
