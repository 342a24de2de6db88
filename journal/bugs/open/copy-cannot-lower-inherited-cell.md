# A copy cannot lower a `MERGE MAX` cell of an inherited insert

## Who found it

[The test of the fixes of cursors, copies and claims](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md), by a model.

## How it shows

A clone with an uncommitted insert is copied, and the original pushes that insert with a further row. The copy lowers a `MERGE MAX` cell of the row. Its sync has a false conflict, and `ours` is refused with
"deleted on one side", although nothing was deleted. `clone/copy_cannot_lower_max_cell_of_inherited_insert` shows it. A commit before the copy avoids it.

## Cause

It was not traced, and no fix was tried. The build from before that day's fixes fails too. In a random history, `ours` was also refused after the original had reverted the insert.
