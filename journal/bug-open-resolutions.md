# Undiagnosed seeds of the history simulation

## Who found it

The history simulation.

## How it showed

Besides [the seeds that have a test](bug-open-model-failures.md), a run of the first 8,000 seeds failed for these:

| Seeds | Failure |
|---|---|
| 2247 | `theirs` leaves a redirect conflict of a group |
| 4098, 4888, 4924, 5784, 6380, 7122 | A side is refused without a cause in the model |
| 4891, 7016, 7091 | The merge and the oracle disagree on a conflict of a reference |
| 6157 | `theirs` writes a row, although it must only undo writes |

## Cause

They were not diagnosed. Of 2247, 4098, 4888, 4891, 5784, 6157, 7016 and 7091, only 4891 passes on 3c6f236. The others were not compared.

## Fix

None yet.

## Attempts that failed

None.

## Cost

None.

## Tests

Only those seeds.
