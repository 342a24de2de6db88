# `import --sqlite` left out a table and valid views

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`sqlite_import_drops_external_content_table` and `sqlite_import_drops_view_on_later_view`.

## Cause

SQLite calls a table the storage of a full-text index by its name alone. Views were tried once, in the order of their
creation.

## Fix

`NAME_content` is imported if the index `NAME` has the option `content`. A view that fails is tried again after the
others.

## Attempts that failed

None.

## Cost

No format changes. The speed was not measured.

## Tests

`external_content_table_and_view_of_a_later_view_are_imported` in the transfer crate.
