# A late update was discarded as an obsolete conflict

## Who found it

The tester of the core, a model.

## How it showed

A late commit moved a comment to another issue. Another clone deleted the comment one version later, and a further version
rekeyed the issues. `sync` reported no conflict, and the comment was gone. Without the rekey, the sync conflicted.

## Cause

A conflict at an old version is resolved automatically if the row's newest writes are all deletes. `KeyWrites` leaves out the
updates of columns that any later migration computes or drops, so the late update did not count among the newest writes.

## Fix

`KeyWrites` lists those updates separately. Deletes, and inserts that follow them, settle a conflict only if they saw each of
them. An update of a column that is dropped unread before the delete still has no effect.

## Attempts that failed

None.

## Cost

None measured. The check runs only for a conflict at an old version.

## Tests

`late_update_conflicts_with_a_newer_delete_although_no_version_inherits_it` in crates/client/tests/client/reinserts.rs, and the
script merge/late_move_is_discarded_as_obsolete_conflict.sh.
