# Import

## Problem

The target is a million rows a second with indexes, all or nothing, with errors that name their lines.

## Design

- Threads take turns cutting a 1 MiB block of whole records from the stream, and parse in parallel. The serial part
  visits only quotes and line ends.
- The CSV parser is our own. The `csv` crate does not report whether a field was quoted, and that separates NULL
  from empty text.
- A row carries its line number through the sort, so a repeated primary key names both lines. For UNIQUE and
  foreign keys, a stream from key to line is written only if the table has such a constraint, and is read only if
  one fails.
- Index entries are emitted while the primary tree is built, which saves a scan.
- Small files use the same code: below 1 MiB the parser starts no thread, and a small sort stays in memory.

## Measurements

Four million events, a time-ordered content key, two indexes, disk store, fsync. The machine was never idle: the
load average was 30 to 42 on 32 cores.

| Run | Million rows a second |
|---|---|
| CSV, 32 threads | 0.94, 0.98, 0.70; after the change below 0.87, 0.80, 0.98 |
| JSON Lines, 32 threads | 0.64, 0.82, 1.27; later 0.95, 0.97, 1.04 |
| CSV with a CHECK constraint, 32 threads | 0.93 |
| CSV, 4 threads; 1 thread | 0.40; 0.18 |

Most runs miss the target. An import and export together use about 30 CPU-seconds, of which the export is about 4,
so a 4 s import kept only six or seven cores busy. How much of that is the other load and how much is waiting for
the disk was not separated. The profile is flat: the allocator 12%, LZ4 7%, SHA-256 4%, and no parsing function
above 2%.

Unescaping quotes into one allocation instead of `str::replace` changed the user time for a million rows on one
thread from 6.16, 6.63 and 6.53 s to 5.99, 6.83 and 5.92 s in alternating runs, which is within the noise.

## Files as people save them

99 generated variants of a CSV and a JSON Lines sample were imported. Ambiguous and malformed ones were refused with
their line, and text is stored as it is typed. Two ordinary forms differ from the clean file by choice:

- An unknown column is an error with a hint. Skipping it would lose the data under a misspelled header.
- In a file that quotes every field, `""` in a TEXT column is empty text, not NULL. The format defines it so, and
  a lossless round trip needs it.

## What an SQLite file's views and checks mean

Turning a `DATE` column into a TIMESTAMP changes its text, so `length(day) = 10` failed and `LIKE '2025-05-01 09:%'` matched
nothing. Rewriting such expressions cannot be complete. Never converting would leave every time as text, which `REKEY ... ORDERED
BY` refuses. Asking SQLite's authorizer which columns a view reads would keep all of them as text for a mere `SELECT *`.

A column now keeps its values if a view or a check names it. That rule cannot see collations, mixed types or differences of dialect,
so the import also runs each view in both databases and compares a digest of the rows. A step limit ends a view that is infinite.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Input | Result |
|---|---|
| Unquoted empty field | NULL, unless `--null` is given and the column is TEXT or BLOB |
| `""` | Empty TEXT or BLOB, also in a file that quotes every field; NULL in other types |
| Comma, semicolon, tab or bar | The delimiter is the one under which the header names the most columns |
| Title lines above the header | Skipped with a notice. The header must be among the first 32 records |
| Blank lines, rows of bare delimiters | Skipped. In a table without a primary key that can hold a row of NULLs, a record of exactly the header's width is such a row |
| Empty columns without a name | Skipped |
| A space after each delimiter | Skipped if the header has it too. Other spaces in TEXT are data |
| A quote inside an unquoted field | Data |
| Too few fields, more than 16,384, or a value without a column name | Error |

| In SQLite | In Anabranch |
|---|---|
| A column without a known type, or with values that its type cannot hold | The first of INTEGER, REAL, TEXT and BLOB that holds all its values. Without values, the type of its affinity, or else TEXT |
| A `NUMERIC` or `DECIMAL` column without a scale that holds only integers | INTEGER. Any other becomes REAL |
| A column that a view or a CHECK constraint names, and whose type would spell its values differently | The values stay as they are, so a `DATE` column becomes TEXT |
| `INTEGER PRIMARY KEY`, `AUTOINCREMENT` | The values are kept, but inserts must supply new ones; `REKEY` gives the table a content key |
| A primary key that holds NULL | A UNIQUE constraint |
| CR or CRLF in the name of a column | LF |
| A default whose value the column cannot hold | Left out |
| A generated column | An ordinary column with the present values |
| A foreign key with orphans, or between different types | Left out |
| Partial, expression and collated indexes; triggers; virtual tables and their rows | Left out |
| `COLLATE` other than `BINARY`, `ON CONFLICT`, `INITIALLY DEFERRED` | Left out |
| A foreign key that some rows satisfy only under a collation | Left out |
| The rowids of a table without a primary key | Left out, with a notice unless they are 1 to the number of rows |

Other `DATE` and `DATETIME` columns become TIMESTAMPs, and read back in the export spelling. At the end, the import runs
each view in both databases and names those whose rows differ.
