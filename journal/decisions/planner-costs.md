# Choosing an index without stored statistics

## Problem

A tracker's columns are skewed: a few percent of issues are open, and the hot queries ask for those.
Stored statistics would either enter the root hash or differ between clones, and they go stale. Trees count
their entries, so the size of any key range costs two descents.

## Options

| Option | Result |
|---|---|
| Fixed selectivities | Cannot tell `status = 'open'` from `status = 'closed'` |
| Count literals when planning; for an unknown operand, take the group of the median entry | **Failed.** SQLite shows neither parameters nor IN lists to the planner. For `status IN ('open', 'in_progress')` the median entry was a closed issue, so the query for ready work became a full scan. The tracker test caught it |
| Count at run time (chosen) | The plan lists every index that can serve a condition in the required order. The cursor counts their ranges once it has the operands |

Counting is skipped for a unique key, for an index whose conditions the best one also covers, and in a join
while the previous lookup read at most 16 rows. On 200,000 rows, a 50-row search took 134, 135 and 138 µs
with a second index to count, and 139, 138 and 141 µs without: no measurable cost when the nodes are cached.

Planning still needs estimates for the join order, and for the choice between an index that gives the order
and one that finds fewer rows. Only then are the trees probed, because a probe reads nodes that a short-lived
process may not need. An unknown operand is assumed to match at most 5% of the rows, so an index always beats
a full scan. The price is a lookup per row when a query does ask for the common value.

A cached plan is discarded when a table's size crosses a power of four.

Migrations use constant sizes and one index per reference. Their plans depend only on the schema and the text.

## count(*)

A virtual table cannot answer an aggregate. Counting 1,000,000 index entries took 69 ms, so
`SELECT count(*) FROM t` is rewritten to read the tree's count, which takes under 1 µs.
