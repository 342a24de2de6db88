# `ours` dropped a new child after its parent was reloaded and renamed

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/ours_rename_after_reload_drops_new_child`: we reloaded a table and changed a referenced UNIQUE value. `ours` deleted their new child
instead of cascading the value to it. So it did after a rename and the delete of several thousand other rows.

## Cause

Every `DELETE` logged `DELETED_PARENT`, which makes an update of its key a replacement. The mark stayed on an equal reinsert, and a large log
has it for the whole table.

## Fix

A `DELETE` logs nothing by itself. The insert of a row with another referenced value does. The mark of a delete whose
action changed a child counts only together with `UNEQUAL_INSERT`, which an insert logs if its cells differ from the committed row's.

## Attempts that failed

The first version marked an insert that differed in any cell, so a large reload still marked its table. The tester of the fixes, a model,
found that (`ours_rename_beside_bulk_reload_drops_new_child`). That script had a second cause, in every bulk write: the scan of the
constraints did not name the row that had a UNIQUE value, so no child could follow it. It now reads the difference once if there is such a violation.

## Cost

One lookup for each insert into a referenced table. A bulk write has no marks for single rows, so `ours` is
[refused](rename-beside-replacements-drops-child.md) if such a write replaces other rows.

## Tests

`new_child_follows_our_rename_after_a_reload` in crates/client/tests/client/reinserted_parents.rs, and the script.
