# A late commit lost a value in a migration that kept its row

## Who found it

A model that reviewed the manual, and a model tester.

## How it showed

`migration/late_commit_loses_leading_zero`: `'01234'` in a late commit became 1234, although the migration refuses it in an existing row.
`migration/late_commit_clears_cell_of_other_row`: a late commit took the address of account 5, and the deduplicating migration then cleared that account's.

## Cause

The check of late commits looked only for rows that are dropped or rekeyed.

## Fix

Both are consequences, which `ours` accepts and `theirs` retracts. They are checked once no row is lost.

For a conversion, the inputs of its step are compared between the runs before and after the merge. That finds text which an earlier statement computed, and does not
report text that the remote has accepted.

For a cell, the two bases are compared. A cell is overwritten if it equaled the input before the merge and differs afterwards, in a row that no late commit wrote.
Columns correspond by ID, or by name if the column or the table was rebuilt. NULL is exempt, and so is the default of a column that was added after the commit: a
backfill in a later file would otherwise conflict with every late comment. A late delete is not exempt.

Two cases were missed at first. A rebuild that also renames the column or its table left no column to compare with. A column that its table loses is now compared with
each output column that is computed from it, which the provenance of the steps tells. Comparing every column in the provenance was rejected on paper, because a backfilled count that happens to equal
the key which it reads would then count as overwritten. Text that is converted in a staging table without lineage, which the same file drops, had no row to name. The consequence is now each changed input row that has
the text, or all changed input rows if a statement has computed it.

## Attempts that failed

Running the strict plan on the late rows was rejected on paper. A large change reruns the step in full, which then fails on text that was accepted earlier, and lists only
1,000 failures. Comparing step by step for cells was rejected too, because it misses a table that is rebuilt.

## Cost

Each changed base row of a rewritten table is decoded once more. A late commit's own cell can still be overwritten, since that is what a migration does to a written row. One test had relied on the loss:
`late_commits_follow_a_lost_migration_again` now accepts it with `ours`.

## Tests

The scripts, and `crates/client/tests/client/late_values.rs`.
