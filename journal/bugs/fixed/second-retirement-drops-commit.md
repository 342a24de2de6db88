# A second forced retirement dropped a commit without naming it

## Who found it

The report on the oracle, by a model.

## How it showed

`migration/second_retired_commit_is_dropped_silently`. A pull reported one undeliverable commit. After the next version was retired too, a sync
exited with 0 and left a second commit out. A user who followed the manual would then delete its only copy.

## Cause

A commit counted as reported if a keeping branch contained it, but such a branch is a copy of all commits, also those that were still deliverable.

## Fix

The branch's name already states the cause, so a commit counts as reported only if the name covers its own cause. `retired-version-N` now has the
newest retired version among the commits that it reports. No format changed, and a branch of an earlier release can only cause one more report.

## Attempts that failed

None was built. Storing the reported IDs would have needed a new format for the list of branches.

## Cost

Commits with different kinds of cause are reported in two errors.

## Tests

`a_second_retirement_names_the_commit_that_the_first_left_deliverable` in `client/tests/client/retirement/reports.rs`.
