# The check of a parent without a primary key compared unrelated rows

## Who found it

A model tester, as a regression of [an earlier fix](keyless-parent-is-replaced.md).

## How it showed

- A new child conflicted with a `REPLACE` of its parent if the replacing clone had an unpushed delete of an earlier row with that value. `ours` deleted the child.
- It conflicted with two reloads of its parent if the second deleted more than 10,000 rows.
- A sync of 5,000 children against 200 `REPLACE` commits took 33 times the CPU time of one with another parent.

## Cause

For each child, the check read every unseen delete of the value and compared it with the next insert that it knew. That included rows which the child's
author had seen replaced. It did not know an insert whose row a bulk write had deleted.

## Fix

The check follows the inserted row backwards, from each insert to the last write that released the value. A delete that repeats a concurrent one is skipped.
The result does not depend on a child, and is computed once for each parent. The index of former holders has the deletes of bulk writes too.

## Attempts that failed

None. Accepting every insert that follows a bulk write was rejected on paper, because it hides a real reuse.

## Cost

If a new child refers to a concurrently inserted row of such a table, the merge also reads up to 131,072 changes of its unseen bulk writes. Beyond those, a
reuse can be missed and two reloads can still conflict. A rename is missed in a bulk write, and if the value has several columns.

## Tests

`child_merges_with_a_replace_after_deletes_of_rows_that_it_did_not_refer_to` and `parent_without_a_primary_key_is_followed_through_a_bulk_delete` in
crates/client/tests/client/reinserted_parents.rs, `merge/ours_deletes_child_of_replaced_keyless_parent`, `merge/keyless_parent_conflicts_after_bulk_reload`
and `merge/children_of_replaced_keyless_parent_are_quadratic`.
