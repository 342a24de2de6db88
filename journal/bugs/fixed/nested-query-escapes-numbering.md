# A subquery for the greatest key did not make later inserts computed

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

Two clones ran `SELECT coalesce((SELECT id FROM ledger ORDER BY id DESC LIMIT 1), 0) + 1`, and inserted equal rows with that key. The rows became one. So they did after a view or a common table with that order,
after `WHERE id = (SELECT max(id) ...)`, and after a `UNION ALL` with `ORDER BY 1 DESC LIMIT 1`.

## Cause

[The earlier fix](key-from-query-fuses.md) looked only at the order and the results of the outermost query, and did not resolve the position in the order of a compound one.

## Fix

The same test applies to every nested query, if the outer result has that table's key. A subquery that only fetches another cell of the newest row therefore stops no seed.

## Cost

Compiling a query walks it once more, and each nested query once. Not timed.

## Tests

`sql/key_from_nested_query_loses_insert` and `plain_inserts_conflict_once_their_clones_have_asked_for_the_greatest_key`.
