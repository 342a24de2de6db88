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

A query of an earlier transaction stayed open for two rounds, on the argument that the inserting transaction equals a seed. It does, but the clone has also received the query.
The clone now [records each table whose greatest key a query has asked for](../../decisions/computed-inserts.md#a-query-of-an-earlier-transaction), and its plain inserts into that table are computed.

## What no rule can decide

After a plain `SELECT count(*)` or a listing of the table, `INSERT INTO t VALUES (2, 'x')` can be an append, or a seed that every clone makes once it has seen that the row is missing.
The clone receives the same statements, and the rules require two rows for one meaning and one row for the other. The same holds if the number comes from outside the clone.

## Attempts that failed

Counting every plain `INSERT` with an integer key as computed makes the case a conflict, but a choice between two equal seeds then discards one side's
children, updates and increments. See [the decision](../../decisions/computed-inserts.md#plain-inserts-with-integer-keys).

## Cost

Clones that list all integer keys and then insert equal missing rows in the same transaction conflict, as they did if they listed whole
rows. Either side gives the same rows. So do two clones that have each asked for a table's greatest key at any time, and insert equal seeds without a conflict clause.

The first such query for a table creates an empty file, without `fdatasync`. Each plain insert statement into a table with an integer key makes one `stat` call. Not timed.

## Tests

`equal_inserts_conflict_if_a_query_has_searched_for_the_greatest_key` in crates/client/tests/client/transactions.rs, and the script
sql/key_from_earlier_query_loses_insert.sh. sql/key_from_earlier_transaction_loses_insert.sh and
`plain_inserts_conflict_once_their_clones_have_asked_for_the_greatest_key` have the earlier transaction. sql/key_from_earlier_count_loses_insert.sh is an expected failure.
