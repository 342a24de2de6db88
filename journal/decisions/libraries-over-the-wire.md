# Libraries through `serve`

## The problem

A model that tried the release as a new user found that plain statements worked and ORMs did not. SQLAlchemy could not connect, and Prisma could not count.
To see how much was missing, seven scripts made 281 ordinary calls against PostgreSQL 15 and against `serve`. PostgreSQL's log gave the SQL.
Nearly all failures needed one of five things: `OFFSET` alone, arrays, intervals, `LATERAL`, or more of the catalog.

## Arrays and intervals

| Option | Outcome |
|---|---|
| Recognize each library's queries by their text | Not built. SQLAlchemy alone sends about 15 for reflection, in two spellings, and changes them between releases |
| Rewrite `= ANY($1)` to `json_each` in the tokens | Not built. The elements need the type of the other operand, which only the resolver knows |
| New column types | Not built. No user asked to store them, and every encoding is permanent |
| Types that only expressions have, held as PostgreSQL's text | Chosen |

The text is what the wire needs anyway, and the command line prints it. The danger is that SQLite would sort `{10}` before `{9}`, or take `1 day` for 1. So the rule is the reverse of
that for other types: every operator and function refuses these types unless it is translated. Intervals compare through a key, because `1 mon` equals `30 days`.

`array_agg` and `json_agg` are `group_concat` over formatted elements. They thereby keep SQLite's `ORDER BY`, `FILTER` and windows, with no aggregate of our own.

Brackets quote a name in SQLite, and the chain hash of a migration covers its tokens. The lexer therefore could not change, and `serve` respells brackets before it.

## `LATERAL`

SQLite lets only the argument of a table-valued function read earlier FROM items. A lateral query becomes such an argument, a subquery that packs its rows into one text.
The first idea was a scalar subquery, but Drizzle writes `LIMIT $1`, so nothing shows that it has one row.

## `FOR UPDATE`

Django's `update_or_create` sends it. Ignoring it would silently drop an exclusion, and making the transaction serializable protects only one that writes.
The transaction takes the clone's lock instead, as DDL already did. That excludes more than PostgreSQL does, so `SKIP LOCKED` finds nothing to skip.

## Pools

A connection from before a migration failed forever, and pools kept it, because their health check is an empty query. Moving it to the new version would hide the migration from
a program, and leave its prepared statements with old types. Closing it at the first error would break the documented `SET schema_version`. It is closed at a health check or its second error.

## What the comparison found

- The columns of `LATERAL` and `unnest` had no affinity, so `l.priority = '2'` matched nothing. They are now read through a cast.
- `jsonb_agg` over a subquery's `->>` gave the number 10 for the text `"10"`. That is refused.
- asyncpg recursed without end. It looks up each array type with a query that itself takes and returns `oid[]`, which we had described as `int8[]`.
- The virtual table of a function copied its argument into every row, which was quadratic for a long list.

## Left out

Zones other than UTC, `DISTINCT ON`, `COPY` and automatic keys are refused.

Two clients check the types of catalog columns. SQLAlchemy on asyncpg needs `pg_index.indoption` as an `int2vector`, and the schema
engine of `prisma db pull` panics unless `contype` is a `"char"`. A type of that name in the type checker would need rules for every
comparison with TEXT. Both encode alike, so only the row description names it, for three columns of `pg_constraint`.
