# A query with a row limit recorded no reads

## Who found it

The clients report, by a model.

## How it showed

`sql/row_limit_read_loses_update`. Two clones each read a counter with asyncpg's `fetchval` and wrote the next value.
Both syncs succeeded, and one increment was lost.

## Cause

A portal with a row limit runs on a thread of its own, in a copy of the transaction. The copy was read-only and so
recorded nothing.

## Fix

`Transaction::fork` shares a record of reads with its parent, which collects it before each DML statement and before a
claim. A statement that has ended contributes its exact reads.

A scan records its ranges only when it ends, and the client may have rows of a statement that is still running. Such a
statement contributes its columns for all rows.

## Attempts that failed

None. Counting whole columns for every limited query was rejected on paper: each `fetchval` would have made equal writes
to unrelated rows conflict.

## Cost

A write beside a cursor that is still running can conflict with an equal write of another clone, also in a row that the
cursor never reached. No format changes. The speed was not measured.

## Tests

`query_with_a_row_limit_counts_as_a_read` in the pgwire crate, and `reads_of_a_fork_count_for_its_transaction` in the
sql crate.
