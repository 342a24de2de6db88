# A parameter was appended to a BLOB as text

## Who found it

The tester of the clients, a model, gave the lead.

## How it showed

Through `serve`, `SET data = CAST(data || $1 AS BLOB)` with the untyped value `\x42` appended four bytes instead of one.

## Cause

`||` gave every parameter the type text.

## Fix

A parameter beside a BLOB, or beside a concatenation with one, is a BLOB. A literal with a backslash is refused there, as in a comparison.

## Attempts that failed

None.

## Cost

None. The result is still text, as in SQLite, and a BLOB column refuses it without the cast.

## Tests

`untyped_parameter_that_is_concatenated_with_a_blob_is_a_blob` in crates/pgwire, and the script
sql/blob_concatenation_appends_parameter_as_text.sh.
