# `branch -d` deleted the only copy of lost rows

## Who found it

The tester of operator commands, a model.

## How it showed

`branch_d_deletes_before_recovery`.

## Cause

`branch -d` looks for unmerged commits, but the commits that wrote those rows are in no log.

## Fix

It refuses `before-recovery` and its numbered variants, and names `branch -D`.

## Attempts that failed

None.

## Cost

A user's own branch with such a name needs `-D` too.

## Tests

An assertion in `crates/client/tests/client/backups.rs`.
