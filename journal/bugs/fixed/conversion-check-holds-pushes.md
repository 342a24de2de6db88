# The switch to a type change held all pushes of its branch

## Who found it

A model, as a lead without a script.

## How it showed

`ALTER COLUMN v TYPE INTEGER` on 2 million indexed rows was staged. A push during its switch waited for 1.6 of the switch's 1.8 s, in a debug build.

## Cause

[The check for lost digits](switch-accepts-rejected-rows.md) ran the whole migration after it had stopped the branch's pushes.

## Fix

The leader runs that check while pushes go on, and propagates the pushes of that time through the same plan. Only then does it hold
pushes back, and propagates the rest. The longest push of the same case takes 0.1 s.

## Attempts that failed

None. Statements that fill local tables from synced ones still run while pushes wait, because local steps cannot be propagated.

## Cost

Two propagations more for each such switch.

## Tests

`switch_verifies_a_conversion_before_it_holds_back_pushes` in `crates/server/tests/remote/upgrade.rs`. A script could only compare times.
