# Pushes that one switch held made the leader refuse every database

## Who found it

The tester of rollouts at the limits, a model.

## How it showed

While the switch to a recomputed migration held 512 pushes of its branch, the idle leader answered the pushes of all other databases with `Busy`, until their clients gave up.

## Cause

A push counted as pending in the pacer before it waited for its branch's lock, so held pushes looked like a backlog.

## Fix

A push enters the pacer once it has the lock. Those that wait for a lock get at most a quarter of the pending slots, so that they cannot exhaust those either.

## Attempts that failed

My first version let held pushes share the slots of late pushes. A wave of late pushes takes all of those, so every brief exclusive lock would then have delayed ordinary pushes by a second.

## Cost

None on the ordinary path. Beyond 2,048 held pushes, further ones are answered `Busy`.

## Tests

`remote/held_pushes_refuse_other_databases` and `pushes_that_a_switch_holds_beyond_their_bound_are_retried_and_leave_slots_to_others`.
