# A recovered branch asked for an upgrade, or lacked inherited rows

## Who found it

Testers of the operator's tools, both models.

## How it showed

`push --recover` of a lost branch asked for `--upgrade` and an admin token although `main` had the migration again.
`remote/recovered_branch_lacks_rows_before_bulk_commit`: the branch lacked the rows that preceded a bulk commit of `main`.

## Cause

The branch starts again at the last common entry, which can precede lost migrations and bulk commits of `main`.

## Fix

The recovery applies the branch's published migrations if `main` has them, as it did for a branch that starts from the empty log.
The trees of the bulk commits come from the remote; see `recovery-without-bulk-trees.md`.

## Attempts that failed

None.

## Cost

One more request in such a recovery.

## Tests

`recovered_branch_gets_the_migrations_and_the_bulk_commits_that_main_has_again` in `crates/client/tests/client/backups.rs`.
