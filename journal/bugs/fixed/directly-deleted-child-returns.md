# A child that was deleted directly returned with its parent

## Who found it

The tester of the core, a model.

## How it showed

One commit deleted a comment and then its issue. When the delete of the issue lost a conflict, the comment returned too.

## Cause

A commit marked only the deletes that a cascade made. A delete without that mark can be of an earlier format, so every deleted
child counted as an effect.

## Fix

A `DELETE` of a table with a cascading foreign key logs the pseudocolumn `DIRECT_DELETE`, and its row write keeps it. Such a
delete is no effect of another one. If a large log has both marks for a row, the cascade's mark counts, so that no child is lost.

## Attempts that failed

None. Deriving the mark when the commit is made was rejected on paper: uncommitted cascades of an earlier release would get it
too.

## Cost

A direct delete of such a child grows by five bytes. A commit that both deletes children directly and cascades to about 4,096 rows
of their table, or does both in a change of more than 10,000 rows, still restores all of them. So does a commit of an earlier
release.

## Tests

`directly_deleted_child_stays_deleted_when_the_delete_of_its_parent_loses` and the two tests after it in
crates/client/tests/client/resolution_actions.rs, and the script merge/losing_parent_delete_restores_directly_deleted_child.sh.
