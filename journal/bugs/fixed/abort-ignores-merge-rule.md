# `migrate abort` ignored a changed merge rule

## Who found it

The tester of the core, a model.

## How it showed

After `DROP MERGE`, the assignments 10 and 7 gave -3 (`migration/abort_of_dropped_sum_rule_writes_unassigned_value`). After a new `MERGE SUM`, the increments
10 and 1 gave 21 (`migration/abort_of_new_sum_rule_counts_skipped_increment_twice`). The tester compared aborts with direct publications.

## Cause

The conversion compared only the types of columns, but the merge rule decides whether a stored change is an increment or an assignment.

## Fix

An update of a column whose merge rule differs between the two versions is not converted, so its commit stays on the kept branch.

## Cost

Such commits need the merge of the kept branch.

## Tests

The two scripts, and `abort_keeps_an_update_of_a_column_whose_merge_rule_changes`.
