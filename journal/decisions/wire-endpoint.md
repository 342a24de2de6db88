# The PostgreSQL endpoint

The engine blocks and pushes rows into a sink, and SQLite types values, not columns. PostgreSQL's protocol
lets the client pull rows and wants a type for each column first.

## Threads instead of the pgwire crate's handlers

The crate's server API is async and wants a `Stream` of rows. Each statement would cross to a blocking
thread and each batch would cross back, and implicit transactions need to see the message after the
current one, which its handlers cannot. I use its message codecs and SCRAM from one blocking thread for each
connection. I chose this by reading the API and did not build the async variant. The cost is one thread for
each of at most 100 connections.

## Portals with a row limit

| Option | Verdict |
|---|---|
| Run to the end, keep the rows in memory | Unbounded |
| Run to the end into a temporary file | Bounded, but the first 100 of 50 million rows wait for all. Kept for writes with `RETURNING`, so that the clone's lock never waits for a client |
| Make the engine a cursor | A self-referential SQLite statement, and one scope for each open portal |
| A thread with a fork of the transaction, writing to a pipe | Chosen. The test fetches from an endless query |

## Types

Sending every computed column as text makes `SELECT n + 1` a string in every driver. Giving comparisons
the type BOOLEAN inside the engine would change what migrations write to JSON columns, so the prediction is
separate and only `describe` uses it. psycopg and node-postgres describe the portal, which lets the
description wait for the first rows.

node-postgres sends every parameter as untyped text, and in SQLite `5 > '3'` is false. Guessing that
numeric text is a number gives the opposite wrong answer for text expressions, so a compared parameter
whose type cannot be inferred is refused when it looks like a number. The first node-postgres test hit that
refusal with `i + 1 > $1`, and inference now covers it.

## Catalog

Matching psql's query texts would break with each psql release and help no other tool. The catalog is
real tables instead. The exceptions are psql's queries about policies, publications, statistics and
inheritance, which use arrays and are answered with no rows.

## Version control functions

Registered as SQLite functions, they would run once for each row, be reachable from views, and wait for the
lock that their own statement holds. They are recognized as whole statements instead.

## What the driver tests found

- An idle transaction with one small uncommitted write held a write guard, so `gc` failed after its 120 s
  timeout. The guard is now kept between statements only once a statement has written chunks.
- psycopg sends `BEGIN` before `SET schema_version`. While `BEGIN` itself raised the version error, such a
  connection could never recover, so the check moved to the first statement that reads rows. This one came
  from writing the test, not from running it.

## Measurements

Streaming 3 million rows of 200 bytes to psycopg left the server's peak resident memory at 17 MB. Building
the system tables' definitions takes 24,000 of the 2.5 million instructions of a one-row `sql` command
(callgrind). SQLite's declaration of their columns is deferred until a statement names one.

## Parameters, compared with a real server

0.1.0 converted a `numeric` parameter to a double, which lost digits without an error. Binding every whole number as an
INTEGER keeps `id + $1` exact but makes `$1 / 2` truncate; binding it as a REAL does the reverse. The choice therefore follows
the statement: an INTEGER unless it has a division, text where the statement implies text, and a refusal if digits would be lost.

A matrix of operand forms, spellings and operators then ran on PostgreSQL 15 and on `serve`. Of the 23,660 cases that
PostgreSQL answered, the first run gave 20,513 equal, 911 refused, 2,084 with a difference that had been predicted, and 152
with another one. One of those was a fault: a date with an offset and no time, as JDBC sends it, compared as text. The others
are SQLite's rule that a quoted number is converted only beside a column, and three rare casts. They stay as listed
differences, because the dialect must also equal SQLite's.

## A write that is followed by Flush

Some drivers send `Execute`, `Flush` and only then `Sync`. That looked like a pipeline, so a lone `UPDATE` ran without the lock and
could fail with `40001`. Looking for `Sync` among the bytes already received would miss a driver that waits for the result first.
Holding the lock until `Sync` would let an idle client block every writer. The write now takes the lock, and gives it up if the
next message is not `Sync` or takes over a second.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A pipeline that starts with a write takes the lock, and keeps it for up to a second after that write. If its `Sync`
arrives in that time, it never conflicts. `BEGIN IMMEDIATE` and `BEGIN EXCLUSIVE` were the same as `BEGIN`, until [they took the lock](../bugs/fixed/begin-immediate-took-no-lock.md).

No update is lost at any level. Repeat a transaction after `40001`. `READ ONLY` and savepoints work. A
transaction that writes over a million rows without changing them commits as a `SERIALIZABLE` one does. A new reference can also
conflict with a plain update of its parent, if more than 32 referenced rows were deleted meanwhile and one was in the parent's table,
or if `reset --hard` has removed commits, or has discarded other changes of that table than up to 10,000 plain updates.

DDL, `FOR UPDATE` and `anabranch_commit` hold the clone's lock until the transaction ends, and other writers wait for
it for at most 60 seconds. A `COMMIT` that has waited that long fails with `40001`. After one of them, a
statement can also fail with `40001`, if it meets a row that another transaction has changed. An open transaction that has written more than about 32 MiB delays garbage
collection.

The type of a computed column is predicted from its expression. A client that describes a portal, or
sends a simple query, gets types that also fit the first 1,000 rows. A column of unknown type is `text`. A portal
that is not described has the types that were last described for its statement.
A value that does not fit its column fails with `42804`; cast the expression.

A parameter without a declared type takes that of the column or expression beside it, and is otherwise
text. A comparison, a condition or an alternative in `coalesce` or `CASE` also gives it a type through subqueries. The statement fails with `42P18` if a
value has two readings:

| The parameter | Its value | Write instead |
|---|---|---|
| Is text, and is compared with a computed number or a value of unknown type, or ordered against the result of `->>` | Looks like a number | `$1::int` or `$1::text` |
| Comes from a subquery, has only literal numbers as alternatives, and is sorted, grouped or deduplicated, as in `max(coalesce(column1, 0))` | Looks like a number | `$1::int` or `$1::float8` |
| Is text only because nothing gives it a type | Looks like a `bytea`, such as `\x00ff` | `$1::bytea` or `$1::text` |
| Is an integer, in a statement that divides | Has a fraction of zero, such as `100.0` | `$1::float8` |
| Takes another type first and is also used as text, as in `id = $1 OR code = $1` | Is not in its canonical spelling, such as `007` | Two parameters |
| Is a `numeric` that is used as text through a subquery, or also as a number | Is not in its canonical spelling, such as `1.10` | `$1::text` |
| Becomes a time, or is compared with one | Is a date with an offset other than zero and no time of day, as from JDBC's `setDate` | `$1::date` |

As in PostgreSQL, `||`, `::text` and functions such as `concat` convert a parameter that has taken another type, so they see its canonical spelling.

Rows stream in bounded memory. A portal with a row limit computes only a little more than was fetched.
A query returns the rows from when its portal was bound. If its transaction writes while it is still running,
the columns that it uses count as read in all rows.

| Case | Through the server |
|---|---|
| `LIKE` without `ESCAPE` | A backslash escapes the next character. DDL that has such a `LIKE` and a backslash is refused |
| A result column that is `metadata ->> 'key'` | It is sent as text, so a JSON `true` is `true` |
| `$1::timestamp`, `$1::date`, `t::date = $1` | The parameter's offset is ignored. Other text with an offset is refused in these casts |
| `$1::int` with a `numeric` parameter such as 2.5; a `BLOB` compared with a string literal | Refused |

| Setting | Values |
|---|---|
| `schema_version` | The clone's version |
| `branch` | The clone's current branch |
| `commit_mode`, `commit_message` | See commit modes |
| `statement_timeout` | A duration such as `500` or `2s`, checked every 50 ms |
| `application_name`, `client_min_messages`, `extra_float_digits`, `IntervalStyle`, `synchronous_commit` | Any; they have no effect |
| `client_encoding`, `TimeZone`, `DateStyle`, `search_path`, `standard_conforming_strings`, `bytea_output` and others | Only what the server already does: UTF-8, UTC, ISO, `public` |

`current_setting` and `set_config` work for the settings of the last row. `SHOW`, `RESET`, `DEALLOCATE`, `DISCARD ALL` and `CLOSE ALL` work. `UNLISTEN *` and `pg_advisory_unlock_all()`, with
which asyncpg's pools also reset a connection, do nothing. `ROLLBACK` does not undo a `SET`. A cancel request
or a timeout stops a query, a DML statement or their wait for the lock, but not DDL, a version control
function or a wait for the remote. A cancel request also stops the statements that follow in the same message or pipeline.

### Catalog

psql's `\dt`, `\dv`, `\di`, `\dn`, `\l` and `\d NAME` work; their `+` forms do not. The server reports
version 15.0.

| Schema | Tables |
|---|---|
| `information_schema` | `schemata`, `tables`, `views`, `columns`, `table_constraints`, `key_column_usage` |
| `pg_catalog` | `pg_class`, `pg_attribute`, `pg_attrdef`, `pg_index`, `pg_constraint`, `pg_namespace`, `pg_type`, `pg_am`, `pg_collation`, `pg_database`, `pg_tables`, `pg_views`, `pg_indexes` |

They have the commonly read columns. The catalogs of absent features, such as `pg_description` and `pg_sequence`, are empty. OIDs change with the schema version.
