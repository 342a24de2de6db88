# A late commit runs a window function or a recursion again in full

## Who found it

The model that [bounded the trials of late commits](../fixed/late-commit-evaluates-step-for-each-row.md).

## How it showed

A late update of one row that changes one row of a running total over 100,000 rows needs a preparation without a budget. The rows are right, and ordinary pushes do not wait.

## Cause

The compiler finds no incremental form for such a step.

## Options

None was tried. A window with `PARTITION BY` could be recomputed by partition, as a group is. A running total has no such bound.

## Tests

`migration/late_commit_reruns_window_function`, which fails.
