# A late push ran the migration's query once for each row

## Who found it

The independent check of the fixes of limits, by a model. It padded random late commits to over 10,000 rows.

## How it showed

A migration copied the rows `WHERE (grp, id) IN (SELECT grp, max(id) ... GROUP BY grp)`. A late push of 1,000 rows then took 0.46 s of the leader's
CPU time, and one of 10,200 rows took 59 s. Before [up to 100,000 rows were traced](late-backlog-reads-all-writes.md), a similar push of 10,200 rows
took 0.6 s. Smaller pushes had the quadratic cost in 7ea545e too.

## Cause

The merge asked for the targets of each changed row separately. Each request ran the step's query for that row, and so the whole subquery.

## Fix

`Passage::prefetch_targets` evaluates each traced step once for 10,000 rows, and keeps the groups that each row joins. A row that it
has not reached is evaluated alone, as before. So is every row if the batch fails, or yields more than 200,000 keys. A migration
whose traced steps have no query is not prefetched.

## What is left

The search for redirected rows in `merge/consequence/redirects.rs` also traces rows one by one. That was read, and no test has shown it to be slow.

## Tests

`late_rows_share_the_query_that_traces_them` in `history/tests/history/leader_cost.rs` counts the work. The random migrations of
`migrate/tests/migrate/propagation.rs` compare the prefetched targets of every row with those of a single trace.
