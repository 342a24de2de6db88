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

## Attempts that failed

None. Larger threads were rejected on paper, because the library also runs on its callers' threads.

## Cost

Such a query maps a new stack for each execution, which for a `CHECK` is each row. No format changes.

## Tests

`longest_pattern_needs_no_large_thread` and `chain_that_merges_into_a_deep_or_large_expression_runs` in the sql crate.
