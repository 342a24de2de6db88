# A losing key update took the children of its row's UNIQUE value with it

## Who found it

The fuzzer that compares each sync of three clones with a three-way merge.

## How it showed

One side changed the primary key of an issue and added a link to its slug. When the key update lost, `theirs` discarded the link,
and `ours` was refused.

## Cause

The winner has the slug under the former key, which counted as another row.

## Fix

The row under the original key of a key update is the same row.

## Attempts that failed

None.

## Cost

None is known. After two key updates in separate commits, the row still counts as another one.

## Tests

`child_keeps_its_unique_value_when_the_key_update_of_its_parent_loses` in crates/client/tests/client/replaced_parents.rs, and the
script merge/losing_key_update_discards_child_of_unique_value.sh.
