# Waiting late pushes could take every slot of the node

## Who found it

The independent check of limits, by a model, as a lead from reading.

## Cause

Late pushes bypass the pacer and wait longest, and each holds one of the 8,192 slots that all databases share. A wave after a switch
could therefore make every other push fail with `unavailable`.

## Fix

Late pushes get half of the slots. Further ones are answered with `Busy`, and their clients send them again after a second.

## Attempts that failed

The report suggested `Busy` beyond one second of queue. That was rejected on paper: a client retries for 10 s, while a wave can take a
minute to drain, so most syncs that now wait would fail.

## Cost

A late push fails with `unavailable` if 4,096 others are pending at each of its attempts for 10 s. It used to fail at once beyond 8,192.

## Tests

`late_pushes_beyond_their_bound_are_retried_and_leave_slots_to_other_pushes` in `server/tests/remote/scheduling.rs`.
