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
