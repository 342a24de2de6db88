# The fault checker took a claim that had run again for a concurrent write

## Who found it

CI, in seed 0 of `fleet faults`.

## How it showed

Eleven reads had a `MERGE MAX` cell with the value of the last claim, where the checker expected the greatest of four concurrent writes.

## Cause

The checker was wrong. The claim's clone had pushed an earlier claim without pulling, and had missed two late commits. Such a claim is stale, so the clone pulls and runs it again, as the manual says.
The stored commit has the pulled values as its `before`, so it follows all four. The workload had recorded its ancestors from the read before the command. Three clones repeat that on the build 7ea545e too.

## Fix

The ancestors of a claim are the writes in the read that follows its command. That command pulls only before a rerun. If it ever pulled afterwards, the checker would expect too few concurrent writes, and still fail.

## Attempts that failed

The first suspect was a change of the merge from the same day. The `before` values of the commit ruled that out.

## Cost

None.

## Tests

The schedules of `fleet faults`. The interleaving is rare, and no seed forces it.
