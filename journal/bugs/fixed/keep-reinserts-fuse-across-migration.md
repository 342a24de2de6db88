# Two reinserts of an identical row became one across a migration

## Who found it

The tester of the core, a model.

## How it showed

Under `ON DUPLICATE KEEP`, two clones each deleted an event and inserted an identical one. At one schema version that is a conflict. With
an unrelated migration between them, both synced and one event was left. The same happened across the `REKEY` itself.

## Cause

The newer insert had a base row underneath it, so `find_unfused_collision` took its author to have accepted the two rows as one. But the
author had seen the deleted row, and the base row was now the late insert.

## Fix

If unseen commits have removed the row underneath a reinsert, only a write whose author had the late insert counts as having seen the base
row. The merge then moves the newer row to another key, and the newer delete conflicts with the late insert, as within one version.

## Attempts that failed

None.

## Cost

Choosing the late side keeps both rows. If the late clone syncs second, `theirs` is refused with the hint to choose the other side. Within
one version, both choices succeed.

## Tests

`reinserts_of_an_identical_row_at_two_versions_stay_two_rows` in crates/client/tests/client/late_redirects.rs, and the script
migration/keep_reinserts_fuse_across_migration.sh.
