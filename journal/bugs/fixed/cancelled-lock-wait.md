# A cancellation did not end a wait for the lock

## Who found it

The tester of the clients and connectors, and the admitted report, by models.

## How it showed

`shell_applies_cancelled_statement` deleted the rows after Ctrl-C, and `sql/statement_timeout_ignores_lock_wait` waited
eight times its timeout.

## Cause

Only a running query checked for an interrupt, and each statement began by forgetting it.

## Fix

The wait for the lock checks every 100 ms. In the shell, Ctrl-C holds for all that remains of the input.

## Attempts that failed

None.

## Cost

None.

## Tests

`control_c_cancels_a_statement_that_waits_for_the_lock` in the cli crate, and
`statement_timeout_ends_a_wait_for_the_lock` in the pgwire crate.
