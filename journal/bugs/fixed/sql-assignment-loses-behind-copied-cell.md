# An assignment in `resolve --sql` lost to a newer write of a copied cell

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

The statements assigned 7 to a cell at version 1, and the merge completed with the 50 that version 2 had written before. The migration had rebuilt the table, moved
the column, or given it a merge rule. The same check refused every assignment to a `MERGE LATEST` cell with a newer write, although the release before accepted it
and kept its value.

## Cause

The check for newer writes looked at the same table and column, took the merge rule from the older version, and did not ask which write the rule prefers.

## Fix

It follows the cell into every column that the migrations derive from it, and uses the rule of the version that has the write. An update is accepted if the
column is a plain copy and `MAX`, `MIN` or `LATEST` prefers it to each newer write. Statements that imply a choice get no such exemption, because their value
may equal the restored one and then be no write.

## Cost

Each assigned column is traced once through each newer migration. Not timed.

## Tests

`merge/sql_assignment_loses_to_newer_write_of_copied_cell` and `merge/sql_assignment_of_latest_cell_is_refused`.
