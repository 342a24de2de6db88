# Dates and extracted fields

## The problem

Syntax that only PostgreSQL has must give its answer or be refused. A model that had not written the intervals and arrays ran about 360 expressions on PostgreSQL 15 and
through `serve`. Nearly all silent differences had one of two causes.

- A date was recognized by the syntax of its cast. In JSON, in an array, or behind a subquery or `max`, it was a timestamp again, and `max(d) - min(d)` gave an interval.
- `extract` was a `REAL`. `extract(year FROM t) || '-'` gave `2026.0-`, ties of `::int` went to the even number, and `%` dropped the fraction of a second.

## Options

| Option | Outcome |
|---|---|
| A marker bit for dates | Rejected. Types are united for `CASE` and `UNION`, so a date beside a timestamp would have stayed a date |
| Nested bit sets for a date, a time without a zone and a timestamp | Chosen. Their union is the type to which PostgreSQL promotes |
| A `date` and a `date[]` on the wire | Not built. A result column `t::date` has been a `TIMESTAMP` since 0.1.0. An array of dates is refused as a result or as text |
| Whole fields as `INTEGER` | Rejected. `extract(year FROM t) / 2` would divide as integers |
| Two kinds of `REAL`, for whole and for fractional fields | Chosen. The first has PostgreSQL's text. The text of the second depends on a scale, and is refused |

`greatest(n, 1.0) / 2` divided as integers, so its integers are now promoted. The first attempt then spelled `least(1, 1.5)` as `1.0`, which a pinned vector of the migration functions caught.
`(a) UNION (b) INTERSECT (c)` had SQLite's order of evaluation although SQLite lacks that syntax, and is refused.

## What still differs

A difference of two epochs is rounded, as every `REAL` is. `coalesce` and `UNION` keep SQLite's mixed types, so an integer beside a field still divides as one.
An interval rounds an exact half of a microsecond up.
