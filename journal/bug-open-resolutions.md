# Undiagnosed seeds of the history simulation

## Who found it

The history simulation.

## How it showed

Seeds 3075, 3564, 12390 and 12818 failed after 39ea749.

## Cause

They were neither diagnosed nor compared with earlier code.

## Fix

None yet.

## Attempts that failed

None.

## Cost

None.

## Tests

Only those seeds.
