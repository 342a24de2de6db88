# One child of a reordered parent took quadratic time and memory on the node

## Who found it

The model tester of the fixes.

## How it showed

A push of one reference to a UNIQUE value stalled other databases if it had missed 1,000 key updates of its parent.

## Cause

The check followed each key update by a recursion, and each level read and held all writes of the former key.

## Fix

It follows them in a loop, and reads each former key once.

## Attempts that failed

None.

## Cost

The check of one foreign key holds up to about 131,000 writes.

## Tests

`new_child_reads_the_missed_key_updates_of_its_parent_once` in crates/history/tests/history/cost.rs, and the script
merge/child_of_reordered_parent_exhausts_server_memory.sh.
