# A losing `REPLACE` of `resolve --sql` left its children deleted

## Who found it

The tester of the core, a model, gave the lead.

## How it showed

A resolution replaced an issue, which cascaded to its comments. That cell then lost a second conflict, and the comments did not
return.

## Cause

The kind of a write marks either a resolution or a replacement, and the writes of a resolution lost the marks of foreign key
actions.

## Fix

A resolving update keeps `DELETED_PARENT` among its read columns, and a resolving delete gets the same marks as any other.

## Attempts that failed

None.

## Cost

Five bytes for such an update. A resolution that writes the whole row, as it does for a conflicting counter, has no such mark.

## Tests

`losing_replace_of_an_sql_resolution_restores_its_children` in crates/client/tests/client/resolution_actions.rs, and the script
merge/losing_sql_replace_keeps_children_deleted.sh.
