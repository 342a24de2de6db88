# A write that a script on the remote had undone beat a concurrent update

## Who found it

[The test of the fixes of cursors, copies and claims](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md), by a model.

## How it showed

A script changed a cell, deleted a parent with a new child, and changed the cell back. Under `MERGE LATEST` or `MERGE MAX`, that silently replaced another clone's update, which stands after a commit or a claim.

## Cause

[A divided script](child-of-claim-stays-deleted.md) recorded each part as it was, so the cell had two writes. That was known, and was thought to cause only a conflict.

## Fix

Before the parts are recorded, each cell without a net change gets its original value in all of them, if its row has kept its key throughout. If that would separate a foreign key action from its cause,
the linked cells keep their writes, as they do in a clone.

## Attempts that failed

The clone's retractions were not reused, because each needs a merge, and a round of scripts records its commits without one.

## Cost

A divided script compares each part with its start, twice if it has undone a cell. Other scripts do no more work. Not timed.
A row that a script inserts before the delete and removes afterward still has two writes, which can conflict with another clone's insert. So does one that it deletes and inserts again.
That was not tried, because other rows of the part can refer to such a row. `merge/undone_insert_of_script_conflicts` shows it.

## Tests

`merge/undone_write_of_script_overwrites_concurrent_update` and `update_that_a_divided_script_undoes_meets_no_concurrent_write`.
