# A claim whose token was refused stayed in doubt

## Who found it

The guards report, by a model.

## How it showed

`clone/claim_with_invalid_token_in_doubt`: the claim ended with `in_doubt`, and a later sync delivered it.

## Cause

Every error after a request was written counted as an unanswered attempt, although a node checks the token before it reads.

## Fix

A connection that is refused as `unauthorized` has delivered nothing. A node closes the connections of a revoked token as `unavailable`, and the client's next attempt gets `unauthorized`.

## Attempts that failed

The first version changed only the client. That was unsound, because a revocation closed a connection with the same code while a request could be running.

## Cost

One more connection after a revocation.

## Tests

`sync/claims_in_doubt.rs`.
