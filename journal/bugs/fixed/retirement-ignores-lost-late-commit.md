# A retirement ignored a late commit that a restore had lost

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/retirement_after_restore_strands_late_commit`. A clone had delivered a commit of version 1 after the backup. Its first
request after the restore let an unforced retirement succeed, and `push --recover` then could not deliver the commit.

## Cause

The clone regards the commit as pushed, so it reports no older work. That report replaced the record in the backup.

## Fix

Each report names the last entry that it takes as delivered. If the remote lacks that entry, it records the clone's older work as
unknown, which blocks an unforced retirement until the clone has recovered and synced.

## Attempts that failed

Recording unknown work only for a request that fails with `history_mismatch` was rejected on paper. `fetch` and `migrate` succeed
against a restored remote, and would replace that record.

## Cost

About 40 bytes and one lookup in the log for each request. Only the clone's current branch is covered.

## Tests

`retirement_waits_for_a_late_commit_that_a_restore_has_lost` in `crates/client/tests/client/backups.rs`.
