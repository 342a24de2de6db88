# A late delete does not conflict with a newer insert across a REKEY

This bug is open.

## Who found it

The tester of the core, a model.

## How it showed

Two clones delete one row. One of them then publishes a `REKEY` and inserts the same content again. The other's late delete
merges without a conflict, and the new row stays. With an unrelated migration it is an `existence` conflict. The script is
`late_delete_misses_insert_after_rekey`.

## Cause

The cause was read from the code, and not confirmed by a patch. The rules on existence follow a key back only to the last
migration that changed the keys of its table. The deleted row is in no base, so no lineage connects it with the new key.

## Fix

None. No write is lost: the row that the late commit deleted is gone, and the newer insert stands.

## Attempts that failed

None was built. The merge could derive the key by migrating the deleted row alone. The resolution also finds writes through the
lineage, so it would need the same derivation, or neither side could win the conflict.

## Cost

None.

## Tests

Only the script.
