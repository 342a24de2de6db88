# An error advised to repeat statements that had taken effect

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`retry_after_unavailable_repeats_revert`. The retry of a revert and a sync reverted the revert.

## Cause

Version control functions take effect at once, and a later failure kept its own class and hint. So did one after a
`COMMIT` in the same message.

## Fix

After a revert, a reset or a resolution in the same transaction or script, an error that would advise a retry is
`in_doubt` and names that call. `serve` does the same for `VC003` after a `COMMIT` in the same request.

## Attempts that failed

None.

## Cost

None.

## Tests

`failure_after_a_revert_does_not_advise_to_repeat_it` in the client crate, and
`failure_after_a_commit_in_the_same_message_permits_no_retry` in the pgwire crate.
