# `sync --migrate --on-conflict theirs` fails on an uncommitted row

## Who found it

The independent test of the fixes of merges, by a model.

## How it shows

`migration/theirs_does_not_finish_sync_with_failing_uncommitted_row`: an uncommitted row violates a constraint that the published migration adds. Every
attempt fails with `constraint`, `conflicts` lists nothing, and the clone's commits are not delivered. Nothing is lost. The error names the row, and the
sync finishes once that row is corrected or committed.

## Cause

A failed migration records conflicts only for commits, so the policy has nothing to resolve.

## What to try

Record the failures of uncommitted rows in the stage of a pull that merges those rows. It was not attempted.
