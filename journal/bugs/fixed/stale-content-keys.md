# A parent's REKEY left the content keys of its children stale

## Who found it

The migration report, by a model.

## How it showed

`migration/parent_rekey_duplicates_content_keys`. `labels` derives its key from `(issue_id, name)`. After a `REKEY` of `issues`,
`INSERT OR IGNORE` of an existing label added a second row, and so did the same label from a late and a newer clone.

## Cause

Rewriting a reference is a plain update, so every row of the child looked edited. A change of a source column's type did the same.

## Fix

A new file is refused unless it rekeys such a table afterwards, and the error has the statement to add. `ON DUPLICATE KEEP` is exempt,
because every insert is a row there.

Two cases keep stale keys: files that earlier releases published, and a table whose key covers a reference to itself, for which no key can
be derived from the new value. A later `REKEY` corrects the first.

## Attempts that failed

None was built. Deriving the keys automatically would change the result of published files, since a file records no compiler version.

## Cost

The author writes one more statement, and the child table is sorted once more.

## Tests

`a_content_key_of_converted_columns_must_be_derived_again` in `migrate/tests/migrate/references.rs`.
