# Acknowledged writes to identical rows conflicted after an upgrade

## Who found it

A model that tested the latest fixes of late commits.

## How it showed

Release f550863 had merged two deletes of different identical rows, or two reinserts of one, across `REKEY id ON DUPLICATE KEEP`. After the
upgrade, a merge of `main` into a branch, `push --recover` or another late insert reported a conflict between them.

## Cause

The rules of 9dd5aee4 and dc2717d5 exempted only the writes of release 0.1.0.

## Fix

Both rules skip two commits that a merged log has accepted together (`share_merged_log`). Two deletes in the branch's own log are skipped
too, unless an incoming commit amends their row.

## Attempts that failed

None.

## Cost

The rows of such a history stay as the earlier release merged them.

## Tests

`deletes_of_different_identical_rows_that_a_log_has_accepted_do_not_conflict` and
`reinserts_of_an_identical_row_that_a_log_has_accepted_do_not_conflict` in crates/history/tests/history/moves.rs. The script that showed the
bug passes; it needs the binary of f550863, which CI lacks.
