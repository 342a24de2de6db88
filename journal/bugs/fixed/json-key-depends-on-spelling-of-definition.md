# A JSON key depended on the spelling of a column's definition

## Who found it

It is the remainder of [a fix](json-key-depends-on-spelling.md).

## How it showed

Two copies of a migration differed in the case of a column name in `CREATE TABLE`, and filled a table with `row_to_json` of that table. The chain hashes were equal, and the rows differed.

## Cause

The schema keeps a name as it was spelled, and not whether it was quoted.

## Fix

A new data statement that turns a row into JSON is also resolved with all columns of tables in lower case, and is refused if its keys then differ.

## Attempts that failed

None was built. Recording the quotes would change the stored schema.

## Cost

A quoted column name with capitals is refused there too, although the hash covers it. The hint's alias in double quotes gives the same rows. An unquoted alias with capitals in a view is still not checked.

## Tests

migration/row_to_json_depends_on_column_spelling.sh.
