# A trial branch disabled the checks of every later switch

## Who found it

The independent check of migrations, by a model.

## How it showed

A migration was published on a branch first. `'01234'`, pushed to `main` before its own switch, then silently became 1234
(`migration/trial_branch_disables_lossless_conversion`). A NULL that broke a local statement passed too, and no other clone
could migrate (`migration/trial_branch_disables_local_statement_check`).

## Cause

The leader ran the strict conversion and the local statements only if no branch had the version. It took a check of other rows
for a check of these.

## Fix

Every switch runs the local statements and the strict conversion. A branch that follows `main` starts the strict plan from a
lenient run on the last entry that it shares with `main`, so it checks exactly the rows that it changed. If that run cannot be
computed, all rows are checked. The first version [kept a deleted row](following-branch-keeps-deleted-row.md).

## Attempts that failed

Two were rejected on paper. Checking only `main`, as the report suggested, leaves the same loss on every other branch. Checking all
rows of every branch refuses each branch that was created before `main` corrected a row, because it merges that correction only
after its switch.

## Cost

A following branch is rewound once, and propagated twice, if the migration converts text to a number. Its local statements
run on the leader if they read synced tables. Not timed.

## Tests

The two scripts, and the first two tests of `server/tests/remote/builds.rs`.
