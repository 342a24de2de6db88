# SQL within the limits overflowed the stack or took gigabytes

## Who found it

The guards report and the clients report, by models.

## How it showed

`remote/glob_check_push_aborts_leaders`, `remote/like_pattern_aborts_all_nodes`, `remote/nested_query_overflows_stack`
and `sql/chained_subqueries_exceed_expansion_limit`.

## Cause

SQLite recurses once for each wildcard of a pattern. It also merges subqueries by copying the expression behind each use
of a column, and applies none of its limits to the result. A clone's main thread has 8 MiB of stack and a node's threads
have 2 MiB, so a clone accepted what aborted a node.

## Fix

Nothing is refused, because stored rows and published migrations must stay readable. The printer estimates the merged
statement. If that is too large or too deep, it gives the larger subqueries an `OFFSET`, which keeps SQLite from merging
them or copying conditions into them.

A query that is still deep, or has a pattern that is no short literal, is prepared and run on a stack of at least 16
MiB, whichever thread runs it.

An expression over one row, such as a `CHECK`, first runs on the thread's own stack with patterns limited to 500 bytes.
The search for collations behind a `FULL JOIN ... USING` had the same unbounded recursion, and is now a loop.

## Attempts that failed

The first fix mapped a new stack for each row of a `CHECK` with a computed pattern. An independent tester, a model,
measured 5.85 s instead of 0.94 s for 300,000 inserts (`check_with_computed_pattern_is_slow`). The first estimate also
multiplied the arms of joined compound views without SQLite's own bound, so a point query scanned 24 tables
(`joined_union_view_loses_index`).

Larger threads were rejected on paper, because the library also runs on its callers' threads.

## Cost

A deep query, or one with a computed pattern, maps a stack once for each execution. That time was not measured. No
format changes.

## Tests

`longest_pattern_needs_no_large_thread` and `chain_that_merges_into_a_deep_or_large_expression_runs` in the sql crate.

So are `full_join_over_a_long_chain_is_checked_for_collations` and `join_of_compound_views_still_searches_their_tables`.
