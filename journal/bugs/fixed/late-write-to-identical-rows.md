# A late write to one of many identical rows stalled all databases

## Who found it

A model. It is related to [an earlier stall](late-commit-evaluates-step-for-each-row.md).

## How it showed

`migration/late_write_to_identical_rows_stalls_all_pushes`: a migration gave 1,500 identical rows ordinals under `ON DUPLICATE KEEP`. While
the leader merged a late update of one of them, the sync of another database failed after 15 s.

## Cause

The lineage traces each of N identical rows to all N. The update renumbers all others, and the merge listed N targets for each of them, then
checked each pair. The work limit of the shared push round did not count any of this.

## Fix

- The check for affected rows follows a row to its exact source, and skips rows that only get another ordinal.
- Listing a group counts as work, so a large one moves the push to its own thread.
- A log entry lists at most 100,000 further targets. Beyond that it lists none, like the entry of a bulk commit.

## Attempts that failed

None.

## Cost

The script's longest sync takes 0.1 s in a debug build. Some checks still read the group once for each member, on the push's own thread. An entry
without listed targets makes a clone with concurrent writes download the older version. After a retirement it can make such a write
a `moved` conflict.

## Tests

`late_write_to_one_of_many_identical_rows_has_linear_work` in `crates/history/tests/history/late_work.rs`, and the script.
