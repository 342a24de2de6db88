# A commit did not tell which deletes a cascade had made

## Who found it
The leads report and the admitted report (K7), by models.

## How it showed
- A commit moved a comment to an issue and deleted that issue. The delete lost, and the comment did not return
  (`ours_loses_child_moved_before_cascade`).
- A resolution returned a comment to its first issue, while a clone that had seen the move deleted the second. The comment was deleted without a
  conflict (`cascade_deletes_child_of_retracted_move`).
- One cell lost in a commit with 5,000 replaced rows, and a child that the commit had deleted directly returned (`large_replace_restores_deleted_child`).

## Cause
A commit holds net changes, so the effects of a delete were inferred from the former values of other deleted rows. A deleted parent was logged even
if it had no child, and a log of over 4,096 rows counts for the whole table.

## Fix
A delete that a cascade made lists the columns of its cascading foreign keys as read. Three rules use that mark:

- It conflicts with a concurrent amendment of an update of those columns. Older commits have no mark, so they merge as before.
- If the commit deleted none of the row's former parents, the row returns with a parent of that table.
- In a changeset with marks, an unmarked delete is no effect of a replacement.

A parent is logged only when its action changes a child.

## Attempts that failed
The first version also marked the children of a parent that was deleted and inserted again unchanged. That parent has no write, so they returned with any
undone delete of its table (`undone_delete_restores_children_of_reinserted_row`, found by a tester, a model). Such children now get no mark.

A new kind of write was rejected, because the list of read columns is unused in a delete and needs no new encoding.

## Cost
A cascaded delete grows by one byte or two for each column. A bulk write can list the pseudocolumn 2^32 - 3, which f550863 rejects as invalid. Speed
was not measured.

Above about 4,096 cascaded rows of one table, all of that table's deletes are marked. That adds conflicts only, except that a moved child does not
return from a commit that marks more than 256 rows of its table, and that a directly deleted child can still return with a replaced parent.

## Tests
`child_that_moved_to_its_deleted_parent_…`, `directly_deleted_child_…`, `cascade_conflicts_with_…` and `child_of_a_reinserted_row_…` in
`crates/client/tests/client/resolution_children.rs`.
