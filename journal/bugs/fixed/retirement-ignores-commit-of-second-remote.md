# A retirement ignored a commit that only a second remote had

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/retirement_overlooks_commit_synced_to_second_remote`: after `sync mirror` and a `pull`, an unforced retirement on `origin`
made the clone's late commit undeliverable.

## Cause

The clone computed its report from the progress of its upstream, whichever remote that was.

## Fix

While its upstream is on another remote, the clone reports every older version to the default one. A pull or sync finds the common
entry, and then corrects the report.

## Attempts that failed

None.

## Cost

One more request in such a pull. Any local branch that follows a second remote blocks an unforced retirement on the default one
(`remote/retirement_overlooks_saved_branch_of_second_remote`). Retirements on other remotes are not covered.

## Tests

`retirement_waits_for_a_late_commit_that_only_a_second_remote_has` and
`retirement_waits_for_a_late_commit_that_a_saved_branch_has_synced_to_a_second_remote` in `crates/client/tests/client/sync/remotes.rs`.
