# Joins on columns without an index

## Problem

SQLite builds an automatic index on its own tables, but not on virtual ones. An equality join without an index
rescans the inner table for each outer row.

## Options

| Option | Finding |
|---|---|
| Wrap the table in a materialized common table expression | Copies every used column, and needs the join analyzed before SQLite plans it. Not built |
| Offer the planner a cheap hash plan | The interface has a cost per lookup and none for set-up. A cheap plan would beat join orders that use stored indexes. Not built |
| Let the cursor decide (chosen) | The plan costs half a scan, so stored indexes still win. The cursor repeats the scan until it has read the table twice over, then builds a hash index |

A query that scans once pays nothing, and a join wastes at most about three scans. The same rule covers
correlated subqueries, and an index that exists but is not selective.

An entry is a 32-bit hash and a 32-bit rank in the primary tree, so 50 million rows need 400 MB. SQLite tests
each condition again, which makes hash collisions harmless. Storing keys would save one descent per match, at
several times the memory.

## Measurements

Self-join, in-memory chunk store, loaded machine, three runs each:

| Rows | Rescan | Hash index |
|---|---|---|
| 5,000 | 4.7, 5.2, 5.2 s | 12.1, 10.4, 9.7 ms |
| 1,000,000 | not run | 4.9, 4.9, 4.2 s |

The test counts SQLite instructions instead of time.

A join that looks up a number in a `TEXT` column stays quadratic, because `5` may equal `'5'`, `'5.0'` or `' 5'`.
