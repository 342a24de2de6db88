# A JSON key depends on the spelling of a column's definition

## Who found it

It is the remainder of [a fix](../fixed/json-key-depends-on-spelling.md).

## How it showed

Two copies of a migration differ in the case of a column name in `CREATE TABLE`, and fill a table with `row_to_json` of that table. The chain hashes are equal, and the rows differ.

## Cause

The schema keeps a name as it was spelled, and not whether it was quoted.

## Attempts that failed

None was built. Refusing every column name with capitals would also refuse quoted names, which the hash covers and which PostgreSQL's users rely on.

## Tests

migration/row_to_json_depends_on_column_spelling.sh is an expected failure.
