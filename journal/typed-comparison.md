# Comparing timestamps and UUIDs

## Problem

SQLite has no timestamp type. A stored `2026-03-01T10:22:08.000000Z` does not equal the text
`'2026-03-01 10:22:08'`, and sorts after every time of that day that is spelled with a space. The query
returns wrong rows and no error.

## Options

| Option | Finding |
|---|---|
| Convert the operand in the cursor | Right only when an index serves the condition, so adding an index would change answers. Not built |
| Expose integers | Breaks the date functions and `LIKE`. Not built |
| Rewrite literals next to timestamp columns | Needs name resolution, and misses parameters and joins. Not built |
| A collation on the column (0.1.0; [replaced](#conversions-replace-the-collation)) | SQLite applies it to `=`, `<`, `IN`, `BETWEEN`, row values and joins, through views and subqueries |

The collation compares the canonical spelling of each side, or the text itself if it is no timestamp. Comparing
a function of each operand is always transitive. "By time if both parse, otherwise as text" is not, and would
corrupt sorts. The cursor applies the same function to find key ranges, and locates a partial value such as
`'2026-03'` by binary search over the spellings.

The column is declared `TIMESTAMP TEXT`, because plain `TIMESTAMP` has numeric affinity. For the same reason
SQLite's `CAST('2026-03-01' AS TIMESTAMP)` is 2026, so such casts are translated to a function.

## What the collation misses

SQLite drops a collation at a function call, so `max(created_at) > '2026-03-01 11:00'` compared spellings.
The query rewriter adds it back after `min`, `max`, `coalesce`, `ifnull`, `nullif`, `now`, casts and compared scalar
subqueries. `CASE` and other expressions still yield plain text; `docs/sql.md` says to cast there.

## Cost

One comparison per row over 1,000,000 rows, one run on a loaded machine:

| Comparison | Time |
|---|---|
| Bytewise | 300 ms |
| Collation, canonical literal | 373 ms |
| Collation, other spelling (parsed for each row) | 461 ms |

## Affinity

The cursor receives operands before affinity is applied and is not told the comparison's affinity. It therefore
returns a superset and lets SQLite test every condition again. A differential test with mixed-type operands
agreed with unindexed SQLite on 400 seeds of 1,200 statements each.

## Conversions replace the collation

Adding the collation back after a call was the mistake. An explicit `COLLATE` propagates through every enclosing
function, so `strftime('%Y%m%d', max(created_at)) >= '202603'` compared as times. The column's own collation leaked
too, through `CAST(created_at AS TEXT)`. It was also missing wherever a `TEXT` column was the left operand.

With [resolved names](sql-front-end.md), the option that was rejected above became possible in a general form:

| Option | Finding |
|---|---|
| Keep the collation, and put an explicit one on each comparison | `ORDER BY`, `GROUP BY`, `DISTINCT`, `max` and `UNION` each need their own, and `COLLATE BINARY` is needed to stop each leak. Not built |
| Normalize the text that meets a typed value (chosen) | A typed expression always yields the canonical spelling, so every bytewise operation is right. Columns need no collation |

A literal is normalized when the statement is compiled and a parameter once per execution, so the two slower rows of
the table above no longer exist. Only text from a column or a function is converted for each row.

The first draft gave each expression one type or none. `CASE WHEN ... THEN created_at ELSE 'never' END` then had to
either compare as text or be described as a timestamp, and both are wrong. A type is now a set of kinds.

`datetime(x) < '2026-03-01T10:00Z'` still compares text, because no operand is typed and SQLite documents that result.
Against a parameter it compares times, because drivers choose the spelling of a bound time.

0.1.0 compared text that is no time with the canonical spelling, so `created_at < 'now'` matched every row. Such a
literal or parameter is now refused, unless it is a prefix of a canonical spelling.
