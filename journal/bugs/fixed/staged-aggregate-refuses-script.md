# A staged aggregate refused a script of one row

## Who found it

The independent check of the cluster, by a model.

## How it showed

While a migration with `GROUP BY` over 200,000 rows was staged, a script that inserted one row into that table failed with `limit`. A push of the same row
succeeded (`clone/staged_aggregate_refuses_small_script`).

## Cause

The round merges a script's commit within a budget, which includes the propagation to the staged version. A push that exceeds it is prepared on another thread. A script had no such path.

## Fix

It has [one now](../../decisions/expensive-scripts.md).

## Cost

Such a script runs twice or three times, and the scripts of a branch recompute the group one after another. If a push changes one of its tables during the first
recomputation, the branch's pushes wait for the second.

## Tests

The script, and `scripts_that_recompute_a_staged_aggregate_take_each_issue_once_beside_pushes` in `client/tests/client/remote_scripts.rs`.
