# An import dropped a table that was named like the storage of an index

## Who found it

The tester of the clients and connectors, a model, gave the lead.

## How it showed

`import --sqlite` left out `page_stat` beside the FTS3 table `page`, without a notice.

## Cause

SQLite classifies such tables by name alone. An earlier fix made an exception only for `NAME_content`.

## Fix

The import creates each virtual table in an empty database in memory, and leaves out only the tables that this creates. If that
fails, the options `content`, `columnsize` and `matchinfo` decide.

## Attempts that failed

None.

## Cost

The `NAME_stat` table that FTS3 creates later for incremental merges is imported as an ordinary table.

## Tests

`table_that_is_named_like_the_storage_of_an_index_is_imported`.
