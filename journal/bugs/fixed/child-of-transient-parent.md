# A losing delete did not restore a child that it reached through a parent of the same commit

## Who found it

A model inferred it from the code, and a model tester reproduced it. Release 0.2.0 has it too.

## How it showed

One commit inserted an issue, moved an existing comment to it, and deleted the issue's project. When that delete lost, the project returned and the comment stayed deleted.
Only the project's delete was listed.

## Cause

The operation log dropped each link whose row the commit had inserted. The comment's delete therefore looked like a direct one, and was an operation by itself.

## Fix

The log keeps those links, and a deleted row without a net write connects the cause of its delete with its actions. The comment returns to the issue that it had before the commit.
Successive inserted rows can have one key, so each gets a name of its own when its statement's log is appended. Without that, two unrelated deletes would lose together.

## Cost

Appending a log to another looks up both rows of each link in the start's tree. Statements without a foreign key action do no more work.

## Children that the commit has inserted

A child that the commit of the delete had itself inserted stayed as the action left it: absent after `CASCADE`, and without its reference after `SET NULL`.
The commit had no write with the earlier state, so no amendment could restore it. A first fix only listed up to 1,000 such children, and not the rows below them.

Now a transaction divides its edits before each statement that deletes a committed row with an action on an uncommitted one. The earlier edits become a stashed commit, so the
children and all rows below them return like committed ones. `reset` keeps that division. A first version also divided the edits for a committed child under a new key, which changed the scope of a choice. No format changes. These options were weighed, and the second was built.

| Option | Drawback |
|---|---|
| Put the insert into the operation of the delete | The whole row would be discarded and listed, where today only its reference is missing. It does nothing for `CASCADE` |
| Stash the earlier writes as a commit of their own | A row that a commit inserts and deletes would then conflict with other clones' rows. A transaction would have to keep its intermediate snapshots |
| Record the earlier reference, and let the resolution write it | The resolution would need its own logic for later writes, migrations and opposite choices of that cell |
| Stash the working set only if the child's insert was an earlier transaction | The result would depend on how the statements are grouped, and one transaction would keep the bug |
| Derive an earlier commit that only inserts the children | Their other parents can be rows of the later commit, so the guard would report those references |

The second option's drawbacks are its cost. A snapshot is cheap to keep, and the edits conflict only as they would in two commits. A statement with foreign key actions looks up the rows of
its links, if the clone has uncommitted changes. Not timed.

## What stays open

The edits are not divided beyond 64 stashed commits, in a claim of which one part would exceed the limit on its rows, or in a transaction whose earlier state collides with another writer of the clone.
There a losing delete lists up to 1,000 inserted children, as before, and not the rows below them. Other claims, scripts on the remote and overlapping transactions were [fixed later](child-of-claim-stays-deleted.md).

## Tests

`merge/restored_grandparent_lacks_child_of_transient_parent` and `a_cascade_continues_through_a_parent_that_its_commit_has_inserted`.
`merge/restored_parent_lacks_child_that_its_delete_inserted`, `merge/losing_delete_lists_children_that_its_commit_inserted` and crates/client/tests/client/uncommitted_children.rs have the inserted children.
