# Two appends became one if a separate query had computed their key

## Who found it

It was a recorded limit of [an earlier fix](../fixed/insert-from-own-table-fuses.md).

## How it showed

Two clones each ran `SELECT max(id)` and inserted an equal withdrawal under the next key. One of them vanished.

## Cause

A search counts as a read of the cells that it uses in a row that is then inserted, and this one uses only the key.

## Fix

If a query reads an integer in the last key column, and its search covers the new key and all greater numbers, the insert has read all of
its cells. Searches for listed keys and those of DML do not count, because they make an insert idempotent.

Two cases stay open, and no rule can decide them. After `SELECT count(*)` returned 0, `INSERT INTO t VALUES (1, 'x')` can be an append, or a
seed that every clone makes once. If the query ran in an earlier transaction, the inserting one equals such a seed too. The database
receives the same statements, and the rules require two rows for one meaning and one row for the other.

## Attempts that failed

Counting every plain `INSERT` with an integer key as computed makes the case a conflict, but a choice between two equal seeds then discards one side's
children, updates and increments. See [the decision](../../decisions/computed-inserts.md#plain-inserts-with-integer-keys).

## Cost

Clones that list all integer keys and then insert equal missing rows in the same transaction conflict, as they did if they listed whole
rows. Either side gives the same rows.

## Tests

`equal_inserts_conflict_if_a_query_has_searched_for_the_greatest_key` in crates/client/tests/client/transactions.rs, and the script
sql/key_from_earlier_query_loses_insert.sh. sql/key_from_earlier_transaction_loses_insert.sh is an expected failure.
