# A scan of all issues to order 50 of them

## Problem

The tracker's list query takes a page of 50 issues, joins six grouped subqueries, and ends with
`ORDER BY i.id`. In the query benchmark it took 47 ms in process, and `EXPLAIN` showed a scan of all 100,000
issues with a lookup in the page for each. Plain SQLite 3.40 chooses the same plan.

## Cause

My first guess was SQLite's star-query heuristic, but its source excludes outer joins. Varying the query
found the cause: with up to two subqueries the plan is right, and from three it is the scan. SQLite assumes
20 rows for each lookup in an automatic index, so it expects to sort 20 to the power of the number of
subqueries rows for each row of the page. A virtual table cannot change that estimate.

## Options

| Option | Result |
|---|---|
| `AS MATERIALIZED` on the page | The same plan, 53 ms |
| Never offer the order of a full scan in a join | Not built. `a JOIN b ORDER BY a.id LIMIT 10` would sort everything, and SQLite does not tell a virtual table in a join about the `LIMIT` |
| Rewrite to `ORDER BY +i.id` when three or more subqueries are joined and there is no `LIMIT` (chosen) | 4 ms against 56 ms, one run each with planning |

Afterwards the benchmark gave 10 ms (5.9 to 11 in three rounds), against 34 ms for both SQLite and
DoltLite. All of this ran under a load average above 60. The cost is a sort when such a join does return a
whole table. Only the outermost query is rewritten, and never a migration's.
