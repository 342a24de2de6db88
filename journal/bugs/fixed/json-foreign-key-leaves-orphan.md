# A migration left an orphan behind a JSON foreign key

## Who found it

The independent check of migrations, by a model.

## How it showed

A migration deleted one of two parents whose JSON keys were equal in value but not in text. The child stayed, and `verify` failed.

## Cause

Keys compare by their text, but the generated search for orphans used `=`, which compares JSON by value in dialect 2.

## Fix

In dialect 3, the generated conditions compare JSON keys as text, and a new file with such a cascade gets that dialect.

## Attempts that failed

The first fix compared the text in dialect 2. A migration that 7ea545e6 had published with two such parents then computed other rows, so clones
found it diverged and copied its result. [An independent test](../../checks/testing-the-fixes-of-inserts-and-types.md) confirmed that.

## Cost

A published migration of dialect 2 keeps its orphan.
`REKEY` and key updates through a JSON foreign key are still refused.

## Tests

migration/json_foreign_key_cascade_leaves_orphan.sh and release/migration_of_dialect_2_keeps_json_cascade.sh.
