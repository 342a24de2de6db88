# A losing delete does not restore a child that it reached through a parent of the same commit

## Who found it

A model inferred it from the code, and a model tester reproduced it. Release 0.2.0 has it too.

## How it showed

One commit inserts an issue, moves an existing comment to it, and deletes the issue's project. If that delete loses, the project returns and the comment stays deleted.
Only the project's delete is listed.

## Cause

A commit records its net change, which has no write to that issue. The comment's former parent still exists, so its delete looks like a direct one and is an operation by itself.

## Fix

None. The statement would have to record the cause of each cascaded delete. Insert the comment again.

## Tests

`merge/restored_grandparent_lacks_child_of_transient_parent` is an expected failure.
