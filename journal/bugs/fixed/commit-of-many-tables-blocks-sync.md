# A commit of many tables blocked every sync

## Who found it

A model that reproduced the admitted known issues.

## How it showed

A commit of 28 tables with 4 MB each, or of 60 tables with 10,000 rows each, succeeded. Every later sync failed with `limit`.

## Cause

The thresholds for storing a change as trees applied to each table, but the remote decodes a commit whole.

## Fix

A changeset lists at most about 40 MiB of decoded writes, and stores its further large tables as trees. If a limit refuses a single
commit, the error names it, and the hint says to reset and commit it again.

## Attempts that failed

None.

## Cost

The tables that are stored as trees merge like other bulk writes: a column that a statement read counts as read in every changed row.

## Tests

`commit_of_many_tables_lists_a_bounded_size`, and the scripts `merge/oversized_commit_blocks_sync` and `merge/small_rows_commit_exceeds_decode_limit`.
