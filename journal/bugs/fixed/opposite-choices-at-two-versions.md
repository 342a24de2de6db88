# A cell that had won at an older version could not lose at a newer one

## Who found it

The feature workload of `fleet faults`, in 2 of 21 schedules of one CI run. It picks a side at random for each conflict.

## How it showed

Both sides had written a cell at version 1, and one of them again at version 2. After `resolve --ours labels` at version 1, the conflict at version 2 showed both values, but
`resolve --theirs labels` was refused because an earlier choice had given the cell to the other side. Nothing was lost. One schedule also reported a wrong `MERGE LATEST` value.
That checker orders commits by the remote's log, which lacked the stopped clone's commit, so it is probably a consequence.

## Cause

The second choice must discard the version 1 write that the first had kept, and each cell could have only one losing side.

## Fix

A `cell` conflict can discard a cell of an older version whichever side had won it, unless that cell lost as part of a larger operation. Both older writes are then discarded and listed, and the newer one stands.

## Attempts that failed

The first guess was a regression of the rule that discards a cell at all versions. A binary from before that rule refused too. Sparing the cell that had won only moved the refusal to the next `resolve`.

## Cost

None.

## Tests

`merge/opposite_choices_at_two_versions_are_refused`.
