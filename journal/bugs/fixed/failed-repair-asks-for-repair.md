# A failed repair asked for a repair

## Who found it

A lead from the model testers.

## How it showed

`clone/failed_repair_asks_for_repair`. In a clone that had lost the segment with its unpushed commit, `verify --repair` failed
with the hint to run `verify --repair`. A small commit of release 0.1.0 was enough, while this release keeps small commits in the
state file.

## Cause

Every `missing` or `corrupt` error without a hint of its own got that one.

## Fix

A repair replaces that hint: it says what no remote has, and names a backup of the clone or a new clone. A row that violates a
constraint has its own hint too. The lost commit had no other copy, so nothing can restore it.

## Attempts that failed

None.

## Cost

None.

## Tests

`failed_repair_does_not_ask_for_a_repair` in `crates/client/tests/client/storage/repairs.rs`.
