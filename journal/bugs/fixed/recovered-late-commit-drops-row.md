# A recovered late commit dropped a row without a conflict

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/recovered_late_commit_silently_drops_row`. A late commit closed an issue, which a migration then deleted, and a restore
lost that commit. Another clone pushed a late comment on the issue. `push --recover` succeeded and deleted the comment.

## Cause

The header of a lost entry stated that its commits had passed the migration, so the remote did not check them. That check had not
seen the writes made after the restore.

## Fix

The header of an entry that the upstream has lost lists the migrations for which the entry was late. The remote and the clone's
pull check those again. The acceptances of the lost log are recovered with it, so they still hold.

## Attempts that failed

The repeated check alone gave a false conflict if the comment and the commit that accepted its loss were both recovered, with another
migration before the cleanup. The acceptance named the comment at that later version. It now also covers the written row.

## Cost

A recovery repeats the check of its late commits. One that release 0.1.0 accepted with a loss now conflicts there, and `ours`
gives the former rows. Commits that preceded the migration in the lost log stay exempt, as they do in the merge of a branch.

## Tests

`recovered_late_commit_conflicts_only_if_it_loses_a_row_that_nobody_has_accepted` in `crates/client/tests/client/backups.rs`.
