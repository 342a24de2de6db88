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

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

Every expression has a type, and keeps it through aliases, subqueries, views and joins. `CASE`, `coalesce`,
`max` and a compound query have the type that all their alternatives share. If the alternatives differ, each
value is returned as SQLite holds it, so a `BOOLEAN` beside an `INTEGER` is 0 or 1. So is a comparison.

| Case | Meaning |
|---|---|
| `created_at > datetime('now', '-1 hour')` | The result of `date()` or `datetime()` compares as a time with a `TIMESTAMP` or a parameter. With other text it compares as text |
| `created_at >= '2026-03'` | A prefix of the canonical spelling compares with that spelling |
| `created_at < deadline`, where the text `deadline` is `2026-03-01 24:00:00` | It follows every time of its day. |
| `coalesce(closed_at, '2026-03-01')` | A literal, a parameter or a date function that is an alternative to a typed value takes its type. Text from a column stays as it is, except in `min` and `max`. So does a value that `INSERT ... UNION ALL` stores |
| `flag = 'yes'`, `WHERE 'true'` | A literal or parameter is a `BOOLEAN` beside one, and as a condition |
| `text_column = $1`, with a UUID as the parameter | The parameter is taken as its canonical text, so an index on the column serves |
| `text_column = uuid_column` | Any spelling matches, so the join builds a hash index. To use a stored index on the text, write `CAST(uuid_column AS TEXT)` |

SQLite would give these a misleading result, so they are refused:

| Refused | Write instead |
|---|---|
| Arithmetic on a `TIMESTAMP` and a number; `sum` or `avg` of a `TIMESTAMP` | `t + interval '1 day'`, `unixepoch(a) - unixepoch(b)` |
| A `RANGE` frame with an offset that is ordered by a `TIMESTAMP`, `date()` or `datetime()` | `ORDER BY unixepoch(t)` |
| A `TIMESTAMP` compared with a number, `time()` or `strftime('%s')` | The same function on both sides |
| A `TIMESTAMP` compared with a literal or parameter that is no time, such as `'now'` | `now()` |
| A `TIMESTAMP` compared with an invalid time of day as an alternative, as in `coalesce(closed_at, '2026-03-01 24:00:00')`, unless the comparison has a parameter | `'2026-03-01 23:59:59.999999'` |
| The result of `date()` or `datetime()` compared with a literal such as `'2026-03-01T10:00Z'` | `'2026-03-01T10:00Z'::TIMESTAMP` |
| A number from an operator or a function compared with a quoted number, as in `count(*) > '3'` | `count(*) > 3` |
| A `BOOLEAN` compared with a literal or parameter that is no boolean | `TRUE` or `FALSE` |
| `UNION`, `INTERSECT` or `EXCEPT` of a `TIMESTAMP`, `UUID` or `BOOLEAN` and text from a column | A cast on one side |
| A `BLOB` compared or concatenated with a literal that has a backslash, such as `'\x00ff'`; `'a\000'::bytea` | `X'00ff'` or `'\x00ff'::bytea` |
| A literal `'true'` as one alternative of a condition, as in `coalesce(n > 7, 'true')` | `TRUE` |
| `FULL JOIN ... USING` on a column that has a `COLLATE` | `ON` |
