# A closed Python connection kept its outcome from the next one

## Who found it
The independent test of the fixes of clients, by a model.

## How it showed
In the `except` block of an error in doubt, an agent closed its connection and synced on a new one. That sync applied the script or the claim
and reported nothing, so the agent would repeat it.

## Cause
`close` only dropped a reference to the session. The exception's traceback had another, so the session kept the lock of the outcome.

## Fix
`close` calls `Repository::close_session`, which releases those locks, and also those of an interrupted call when that ends.

## Cost
None.

## Tests
`clone/python_close_keeps_outcome_from_next_connection`.
