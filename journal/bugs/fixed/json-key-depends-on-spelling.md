# Equal chain hashes gave different rows

## Who found it

The independent check of migrations, by a model.

## How it showed

Two copies of a migration differed in the case of an alias that `row_to_json` turned into a JSON key.

## Cause

The chain hash ignores case and whitespace, and the JSON keys kept them.

## Fix

A new data statement that calls such a function is resolved again in lower case and with other whitespace. It is refused if the two queries differ.
Folding the keys, or hashing the spelling, would have changed published migrations.

## Attempts that failed

None.

## Cost

Such a statement is resolved twice. The check covers the names in the statement. A name that a `CREATE TABLE` spells in two ways was
[fixed later](json-key-depends-on-spelling-of-definition.md).

## Tests

migration/row_to_json_depends_on_spelling.sh.
