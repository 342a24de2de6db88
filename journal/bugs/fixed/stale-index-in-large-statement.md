# A statement above 32 MiB searched a stale index

## Who found it

The clients report, by a model.

## How it showed

`sql/large_replace_deletes_unrelated_row` and `sql/large_insert_skips_unique_check`.

## Cause

Such a statement leaves its non-unique indexes behind until its end. The search for a unique value asked for any index
that starts with its columns, and could get one of those.

## Fix

It searches the tree of the unique index itself. The only other search during a statement, that of foreign key actions,
brings the indexes up to date first.

## Attempts that failed

None.

## Cost

None is expected. No format changes. The speed was not measured.

## Tests

`unique_index_is_enforced_beside_a_deferred_index_of_its_column` in the sql crate.
