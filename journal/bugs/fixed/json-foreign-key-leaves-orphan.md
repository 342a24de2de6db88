# A migration left an orphan behind a JSON foreign key

## Who found it

The independent check of migrations, by a model.

## How it showed

A migration deleted one of two parents whose JSON keys were equal in value but not in text. The child stayed, and `verify` failed.

## Cause

Keys compare by their text, but the generated search for orphans used `=`, which compares JSON by value in dialect 2.

## Fix

In dialect 2, the generated conditions compare JSON keys as text.

## Attempts that failed

None.

## Cost

A published migration of dialect 2 that had met two such parents now computes other rows, and is then [irreproducible](../../../docs/upgrading.md#irreproducible-migrations).
`REKEY` and key updates through a JSON foreign key are still refused.

## Tests

migration/json_foreign_key_cascade_leaves_orphan.sh.
