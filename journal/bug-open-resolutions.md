# Open faults of resolutions

## Who found it

The tester of the core, and for the last script the tester of the key update fixes, both models.

## How it showed

`equal_sql_resolutions_of_counter_count_twice`, `keep_insert_of_sql_resolution_fuses` and
`losing_parent_delete_restores_directly_deleted_child` give wrong rows.

## Cause

A commit marks cascaded deletes, but a delete without a mark can also be of an earlier format, so direct
deletes need a mark of their own.

## Fix

None yet.

## Attempts that failed

None.

## Cost

None.

## Tests

Only the scripts, which fail. In the history simulation, `may_be_redirected` and `may_lose_cells` still excuse conflicts that it
used to forbid. Seeds 3075, 3564, 12390 and 12818 failed after 39ea749, and were neither diagnosed nor compared with earlier code.
