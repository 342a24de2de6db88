# `merge before-recovery` succeeded without the lost rows

## Who found it

A tester of the remote's fixes, a model.

## How it showed

`remote/merge_of_before_recovery_reports_up_to_date`.

## Cause

A merge takes commits, and the commits that wrote those rows are in no log of the clone.

## Fix

A merge of a recovery branch that finds no commit fails if the two root hashes differ. The hint names the two ways to
deliver the rows.

## Attempts that failed

None. A commit with the difference would apply twice when an older clone recovers the originals.

## Cost

The merge also fails if the rows differ only through later writes. A merge that finds commits which the user made on
that branch still takes only those.

## Tests

`second_clone_with_a_short_log_keeps_the_rows_that_the_remote_still_lacks` in `crates/client/tests/client/backups.rs`.
`merging_the_recovery_branch_repeats_no_increment` expected the false success, and now expects the refusal.
