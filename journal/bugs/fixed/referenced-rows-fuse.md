# Two inserts became one row if one was edited and had a child

## Who found it
The journal of separating rows admitted it, and a model reproduced it.

## How it showed
`merge/keep_fuses_edited_parent`. Two clones inserted equal rows under `ON DUPLICATE KEEP`. One then raised a `MERGE MAX` cell and added a
child. The merge gave one row, and no conflict.

## Cause
A row does not move if its children would then refer to other content. The two rows merged by the ordinary rules instead, which report
nothing when the edited column has a merge rule.

## Fix
The first merge that meets both rows reports an `existence` conflict. A side wins with its row and its children. The check decides only
whether a merge is accepted, and changes no merged row. It skips rows that the branch or the merged log has already fused, so that
acknowledged commits do not conflict with each other.

## Attempts that failed
With the conflict alone, `theirs` attached our child to their row, because a choice takes two equal inserts for one row. It no longer
does under `KEEP`.

Moving the other row was not tried. It would keep both if it has no children, but would change the key of an
acknowledged row.

The exemption leaves two forms unreported, which were read from the code and not tested: an insert that a revert restores beside a row
of the same branch, and an insert in another branch's log that meets a migrated row.

## Cost
A merge that succeeded now stops, and the user must insert the losing row again to have both. Only a blocked move does additional work.
Speed was not measured. No format changed.

## Tests
`edited_rows_that_cannot_be_separated_conflict` and `rows_that_cannot_be_separated_conflict_across_versions` in
`crates/client/tests/client/duplicates.rs`.
