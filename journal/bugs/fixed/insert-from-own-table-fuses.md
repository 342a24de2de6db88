# Two appends to a ledger became one

## Who found it

The tester of the clients, a model.

## How it showed

`sql/insert_from_own_table_loses_update`: two clones each inserted `id + 1, balance - 10` from the last row, and one withdrawal vanished.

## Cause

A plain `INSERT` logged no reads of its own query, so that equal inserts merge.

## Fix

If the inserted values depend on the target table, all cells count as read. A condition such as `WHERE NOT EXISTS` does not count, because
it makes the insert idempotent.

## Attempts that failed

The analysis of `UPDATE` also counts join conditions and compound queries, so idempotent inserts conflicted. A model tester found that
(`guarded_equal_inserts_conflict`).

## Cost

Two clones that make the same copy of a row now conflict. Equal rows still fuse if the table has only key columns, or if the client
computed the key [in an earlier transaction](key-from-query-fuses.md).

## Tests

The script and `equal_inserts_conflict_only_if_they_are_computed_from_their_table`.
