# The shape of a query hid the source of a copy

## Who found it

A tester of the fixes in migrations, a model.

## How it showed

If a migration copied rows through a common table and a join, a late commit could give an acknowledged update to another row
(`copy_with_lookup_redirects_update`) or remove an acknowledged row (`joined_deduplication_drops_row`), and `sync` exited
with 0. So could a change of a comma-separated list whose positions became keys (`split_text_position_redirects_update`).
A group with a backfilled count had false conflicts (`backfilled_count_causes_false_redirect`,
`late_insert_falsely_replaces_union_row`).

## Cause

The copies of a row without lineage were found by running the query on that row alone. A join or a recursion then yields
nothing or other values, and the missing copy passed for safety. `DISTINCT` and `UNION` yield the group, which passed for the
copy of each member. A shift of positions was recognized only by a `[` in the source.

## Fix

The analysis records which table references each result column is computed from (`analysis/provenance.rs`). Those behind the
key supply a row's identity, and the others are lookups (`identity.rs`). The query runs on its real input without the changed
rows, and then with each of them (`execute/attribution.rs`). A changed output row that depends on them is redirected unless it
has the same source before and after the merge. The probe for lost rows adds the other tables, and then the other rows, until it
finds the copy.

A position is a key of `json_each` or `json_tree`, a counter of a recursion, a number of a series, or a window over elements.
Its row is redirected if a cell that is computed from the element changes.

## Attempts that failed

Comparing the cells of a probe without the other tables gave a false conflict for `coalesce((SELECT ...), '')`. A mismatch now
repeats the probe with more rows.

## Cost

No format, plan or row changes. A late commit that changes or removes copies runs their query again, in both states: twice, and
up to twice more for each changed row. Once that would read more than 2^20 rows, it is twice for each bit of the number of
changed rows. In that case a row with several changed sources counts as redirected, which can be a false conflict. If the
migration drops the source table, an inner self-join or a recursion runs in full for each written row. No time was measured.

## Tests

`crates/client/tests/client/late_query_shapes.rs` merges late commits through 13 shapes of copy in both orders, and through five
ways to split a list and three kinds of group. It asserts the conflicts, their absence, and the rows.
