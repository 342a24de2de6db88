# `show` did not print the rows of a commit after a retirement

## Who found it

The report on the oracle, and the tester of the operator's tools, both models.

## How it showed

- `migration/show_omits_undeliverable_rows`: the error of `sync` says to print the lost rows with `show COMMIT`. It printed none if they had been
  uncommitted during `migrate`.
- `migration/show_fails_for_commit_after_retirement`: `show` of a pushed commit failed with a conflict that a later commit resolves.

## Cause

`show` read such a commit from the current branch, where a graft stands for its stashed changes. The command also checked the commit's rows out,
only to print its header.

## Fix

`show` adds the stashed changes that a keeping branch has, and prints the header without a merged state if there is none. It still prints the
delivered writes of a live version beside them, and only its JSON output has the version of each row.

## Attempts that failed

None.

## Cost

`show` reads the keeping branches.

## Tests

`show_lists_the_undeliverable_rows_that_were_uncommitted_during_the_migration` in `client/tests/client/retirement/reports.rs`, and the second script.
