# Each new child read all missed writes of its parent

## Who found it

The tester of the core, a model.

## How it showed

After a key update of another row, a push of 900 children of a parent with 10,000 missed increments stalled the pushes of all
databases.

An unpulled resolution in the table of the parent, or a reference to a UNIQUE column, did the same.

## Cause

The check for reused keys read the changes of the parent once for each child.

## Fix

It keeps those of up to 4,096 parents.

## Attempts that failed

None.

## Cost

The memory of those changes during the merge.

## Tests

`new_children_read_the_missed_writes_of_their_parent_once` in crates/history/tests/history/cost.rs, and the script
merge/key_update_makes_child_inserts_quadratic.sh.
