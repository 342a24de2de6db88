# Open faults of resolutions

## Who found it

The tester of the core, and for the last script the tester of the key update fixes, both models.

## How it showed

`child_of_losing_insert_survives_unrelated_cleanup` and `uncommitted_child_of_losing_insert_changes_parent` attach a child to
another row. `equal_sql_resolutions_of_counter_count_twice`, `keep_insert_of_sql_resolution_fuses` and
`losing_parent_delete_restores_directly_deleted_child` give wrong rows. `key_updated_back_conflicts_with_child` is a false
conflict that 39ea749 introduced; that fix stays, because the earlier bug changed other rows without a conflict.

## Cause

`Sides::find_last_version` stops at a migration that can drop rows of any table. A resolution retracts only the children that its
own side has committed. A commit marks cascaded deletes, but a delete without a mark can also be of an earlier format, so direct
deletes need a mark of their own.

## Fix

None yet.

## Attempts that failed

[A patch](replaced-parents.patch) on 389c853 addresses the first two scripts and the reuse of a referenced UNIQUE value. It was
not tested in time, and is not applied.

## Cost

None.

## Tests

Only the scripts, which fail. In the history simulation, `may_be_redirected` and `may_lose_cells` still excuse conflicts that it
used to forbid. Seeds 3075, 3564, 12390 and 12818 failed after 39ea749, and were neither diagnosed nor compared with earlier code.
