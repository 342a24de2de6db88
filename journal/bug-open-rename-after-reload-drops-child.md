# `ours` drops a new child after its parent was reloaded and renamed

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/ours_rename_after_reload_drops_new_child`. f550863 has the same result.

## Cause

`DELETED_PARENT` stays on a row that was deleted and inserted again unchanged, so its rename counts as a replacement. The tester read this from the code.

## Fix

None yet.

## Attempts that failed

None were made.

## Cost

None.

## Tests

The scripts named above, which are expected failures.
