# `import --sqlite` changed data without a notice

## Who found it

The clients, leads and guards reports, by models.

## How it showed

`sql/sqlite_import_quoted_collation`, `sql/sqlite_import_drops_rowids`, `sql/truncated_sqlite_file_imports_zeros` and
`sql/sqlite_import_fails_on_nocase_reference`.

## Cause

The import looked for two unquoted collation names, never read rowids, and counted orphans under SQLite's collations.
SQLite reads the rest of a partial last page as zeros.

## Fix

Any collation but BINARY has a notice, as do rowids other than 1 to N in a table without a key. A foreign key that holds
only under a collation is left out with a notice. A file that ends inside one of its pages is refused.

## Attempts that failed

The first search for collated references relied on the parent's index, and was quadratic if only that index had the
collation (`import_with_collated_key_is_quadratic`, by an independent tester, a model).

## Cost

One more scan of each table without a key, and of each child of a table that has a collation. No format changes. The
speed was not measured.

## Tests

The last two tests of `crates/transfer/tests/transfer/sqlite.rs`.
