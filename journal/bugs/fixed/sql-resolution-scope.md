# `resolve --sql` wrote cells that it did not assign, and ignored local tables

## Who found it
The merge report, by a model.

## How it showed
Two cells of one row conflicted. A statement that assigned one completed the merge, and the other took the remote's value
(`resolve_sql_discards_unwritten_cell`). Local tables read as empty and lost their writes, so a subquery published NULL
(`resolve_sql_ignores_local_tables`).

## Cause
The conflicting cells of a row were compared as one value and then written together. The statements ran on the merged rows, which have
the definitions of local tables but not their rows.

## Fix
Each cell is judged and written by itself. A conflicting counter needs a write of the whole row, so statements that write it without
the row's other conflicting cells are refused. A later choice of a side for the remaining cells keeps the written ones.

The statements run on a schema without local tables, and a use of one is refused with a hint, also through a view.

## Attempts that failed
None. Attaching the local rows was rejected without a trial: the conflict's version can be older than the only version they exist at.

## Cost
A resolution cannot use local tables. No format changed, and speed was not measured.

## Tests
The three `sql_…` tests of `crates/client/tests/client/resolution_scope.rs`.
