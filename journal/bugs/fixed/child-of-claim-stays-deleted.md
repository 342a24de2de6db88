# The losing delete of a claim did not restore the children that the claim had inserted

## Who found it

The model that [divided the edits of ordinary transactions](child-of-transient-parent.md) named the cases that it had left.

## How it showed

A claim inserted a token and deleted its owner. When another clone's update of that owner won, the owner returned without the token. A script on the remote and a transaction that
overlapped another writer of its clone behaved alike.

## Cause

All three recorded only their net change, in which no write has the child's state from before the delete.

## Fix

All three are divided by the same code, which has moved to the `sql` crate.

- A claim sends its stashed commits in the request that has its guard, so the remote accepts all or none. Its record already had room for them. The guard now takes the origins of a row from all parts.
- A script on the remote yields one push with its stashed commits.
- An overlapping transaction rebases each part, as it does each savepoint.

A claim stays undivided if a part would be a bulk write, which a claim may not have. A transaction stays undivided if a part collides with the other writer although its net change does not.
Neither fails where it succeeded before.

## Attempts that failed

None.

## Cost

A divided claim is also lost to an unseen insert of a key that it has inserted and deleted again. A divided script retracted nothing, so a cell that it changed before the delete and
changed back afterward had two writes, which was [a bug](undone-write-of-script-wins.md). Each statement of a script with several copies the map of its tables' roots.
An overlapping transaction rebases twice more for each part. No format changes. Not timed.

## Tests

`merge/restored_parent_lacks_child_of_claim`, and the tests of claims, scripts and overlapping transactions in `client/tests/client/uncommitted_children.rs`.
